//! The connections of the servers' sidecars. Whoever connects may have been taken over, so each is
//! limited in its memory, its rate of messages and its share of the connections.

use std::io;
use std::sync::Arc;

use cordon_native::link::{self, FRAME_BYTES_MAX, Hello, ToAgent, ToSidecar};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::limits::ACCEPT_RETRY;
use crate::locks::lock_mutex;
use crate::servers::counts::CountLog;
use crate::servers::limits::{
    SERVER_FRAME_PAUSE, SERVER_FRAME_TIMEOUT, SERVERS_MAX, SERVERS_PER_USER_MAX,
    SMALL_SERVER_FRAME_BYTES_MAX,
};
use crate::servers::{Group, Server, reports};
use crate::shared::Agent;

pub(super) async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(_) => sleep(ACCEPT_RETRY).await,
        }
    }
}

/// Serves `stream` and every later sidecar. One that is refused keeps its table, and tries again.
pub(super) async fn serve(agent: Arc<Agent>, listener: UnixListener, mut stream: UnixStream) {
    // Each connection holds its user's id, so that this list counts them.
    let mut users: Vec<Arc<u32>> = Vec::new();
    for id in 0.. {
        let user = stream.peer_cred().map_or(u32::MAX, |peer| peer.uid());
        users.retain(|user| Arc::strong_count(user) > 1);
        let of_user = users.iter().filter(|other| ***other == user).count();
        if users.len() < SERVERS_MAX && of_user < SERVERS_PER_USER_MAX {
            let (agent, user) = (agent.clone(), Arc::new(user));
            users.push(user.clone());
            tokio::spawn(async move { serve_sidecar(&agent, id, *user, stream).await });
        } else {
            agent.metrics.servers_refused.inc();
            drop(stream);
        }
        sleep(SERVER_FRAME_PAUSE).await;
        stream = accept(&listener).await;
    }
}

async fn serve_sidecar(agent: &Arc<Agent>, id: u64, user: u32, mut stream: UnixStream) {
    let (mut reader, writer) = stream.split();
    let hello = async {
        let length = read_length(&mut reader, 256).await?;
        read_message(&mut reader, length).await
    };
    let Ok(Ok(Hello::V1 { service, program, detect })) = timeout(SERVER_FRAME_TIMEOUT, hello).await
    else {
        return;
    };
    let (group, (outbox, tables)) = (agent.servers.group(service, user), watch::channel(None));
    let server =
        Server { group: group.clone(), program, detect, lot: rand::random(), armed: None, outbox };
    lock_mutex(&agent.servers.linked).insert(id, server);
    agent.servers.review();

    // A sidecar's last messages are read even if it can no longer be written to.
    let (answer, answers) = mpsc::channel(1);
    let writing = async {
        write_to_sidecar(writer, tables, answers).await.ok();
        std::future::pending().await
    };
    let ended = tokio::select! {
        ended = read_from_sidecar(agent, id, &group, reader, answer) => ended,
        never = writing => never,
    };
    let server = lock_mutex(&agent.servers.linked).remove(&id);
    agent.servers.review();
    if let (Err(error), Some(armed)) = (ended, server.and_then(|server| server.armed))
        && group.may_log()
    {
        let (service, pid) = (&group.service, armed.pid);
        tracing::warn!(service, pid, %error, "lost a server's sidecar; if the server still runs, restart it");
    }
}

async fn write_to_sidecar(
    mut writer: WriteHalf<'_>,
    mut tables: watch::Receiver<Option<(Arc<cordon_native::Table>, bool)>>,
    mut answers: mpsc::Receiver<bool>,
) -> io::Result<()> {
    loop {
        let message = tokio::select! {
            biased;
            Ok(()) = tables.changed() => {
                let Some((table, chosen)) = tables.borrow_and_update().clone() else { continue };
                ToSidecar::Table { table: Arc::unwrap_or_clone(table), chosen }
            }
            Some(submitted) = answers.recv() => ToSidecar::Answer { submitted },
            else => return Ok(()),
        };
        writer.write_all(&link::frame(&message)).await?;
    }
}

/// Returns `Ok` once the sidecar has said that its server has ended.
async fn read_from_sidecar(
    agent: &Arc<Agent>,
    id: u64,
    group: &Arc<Group>,
    mut reader: ReadHalf<'_>,
    answer: mpsc::Sender<bool>,
) -> io::Result<()> {
    let mut log = CountLog::default();
    loop {
        // Only a report is long, and there is no reason to take one for a service that is not enrolled.
        let is_enrolled = || agent.guard.active_build(&group.service).is_some();
        let length = read_length(&mut reader, FRAME_BYTES_MAX).await?;
        let mut turn = None;
        if length > SMALL_SERVER_FRAME_BYTES_MAX {
            if !is_enrolled() {
                let mut body = (&mut reader).take(length as u64);
                tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
                answer.try_send(false).ok();
                sleep(ACCEPT_RETRY).await;
                continue;
            }
            turn = Some(group.reports.turn().await);
        }
        let message = read_message(&mut reader, length);
        match timeout(SERVER_FRAME_TIMEOUT, message).await?? {
            ToAgent::Armed(armed) => {
                lock_mutex(&agent.servers.linked).entry(id).and_modify(|it| it.armed = Some(armed));
            }
            ToAgent::Counts(counts) => log.record(agent, group, &counts),
            ToAgent::Report { fault, transcript } => {
                let turn = if let Some(turn) = turn { turn } else { group.reports.turn().await };
                let (agent, group, answer) = (agent.clone(), group.clone(), answer.clone());
                tokio::spawn(async move {
                    reports::take(&agent, &group, fault, transcript, answer).await;
                    drop(turn);
                });
            }
            ToAgent::Ended => return Ok(()),
        }
        sleep(SERVER_FRAME_PAUSE).await;
    }
}

async fn read_length(reader: &mut ReadHalf<'_>, bytes_max: usize) -> io::Result<usize> {
    let length = reader.read_u32_le().await? as usize;
    (length <= bytes_max).then_some(length).ok_or(io::Error::other("a message is too long"))
}

async fn read_message<T: serde::de::DeserializeOwned>(
    reader: &mut ReadHalf<'_>,
    length: usize,
) -> io::Result<T> {
    let mut body = vec![0; length];
    reader.read_exact(&mut body).await?;
    link::parse(&body)
}
