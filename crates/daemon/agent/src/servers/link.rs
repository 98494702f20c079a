//! The connections of the servers' sidecars. Whoever connects may have been taken over, so each is
//! limited in its memory, its rate of messages and its share of the connections.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use cordon_ledger::{RateLimiter, Time};
use cordon_native::identity::Identity;
use cordon_native::link::{self, FRAME_BYTES_MAX, Hello, ToAgent, ToSidecar};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::clock::wall_clock_us;
use crate::limits::ACCEPT_RETRY;
use crate::locks::lock_mutex;
use crate::servers::counts::CountLog;
use crate::servers::limits::{
    CONFIRMATIONS_AWAITED_MAX, SEARCHES_QUEUED_MAX, SERVER_FRAME_BURST, SERVER_FRAME_COST,
    SERVER_FRAME_TIMEOUT, SERVERS_MAX, SERVERS_PER_USER_MAX, SMALL_SERVER_FRAME_BYTES_MAX,
};
use crate::servers::repeats::Repeats;
use crate::servers::{Group, Server, crashes, reports};
use crate::shared::Agent;

/// A sidecar that is refused has this long to say which server it has. Ten at most are waited for at a time.
const REFUSED_HELLO_TIMEOUT: Time = SERVER_FRAME_COST.saturating_mul(10);
/// A server counts as paused once its sidecar has given no sign of life for this long.
const PAUSED_AFTER: Time = link::SIGN_OF_LIFE_EVERY.saturating_mul(5);

struct User {
    uid: u32,
    messages: Mutex<RateLimiter>,
}

impl User {
    /// All of a user's connections share one rate, so that more of them do not delay arming more.
    async fn pay_for_message(&self, now: Time) {
        let allowed_from = {
            let mut messages = lock_mutex(&self.messages);
            messages.charge(now, SERVER_FRAME_COST);
            messages.allowed_from()
        };
        match allowed_from.checked_sub(now) {
            Some(wait) => sleep(wait).await,
            None => tokio::task::yield_now().await,
        }
    }
}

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
    // Each connection holds its user, so the references count the connections.
    let mut users: BTreeMap<u32, Arc<User>> = BTreeMap::new();
    let connections = |user: &Arc<User>| Arc::strong_count(user) - 1;
    for id in 0.. {
        users.retain(|_, user| connections(user) > 0);
        let in_all: usize = users.values().map(connections).sum();
        let uid = stream.peer_cred().map_or(u32::MAX, |peer| peer.uid());
        let messages = RateLimiter::new(SERVER_FRAME_BURST).into();
        let user = users.entry(uid).or_insert_with(|| Arc::new(User { uid, messages }));
        if in_all < SERVERS_MAX && connections(user) < SERVERS_PER_USER_MAX {
            let (agent, user) = (agent.clone(), user.clone());
            tokio::spawn(async move { serve_sidecar(&agent, id, &user, stream).await });
        } else {
            agent.metrics.servers_refused.inc();
            tokio::spawn(timeout(REFUSED_HELLO_TIMEOUT, note_refusal(agent.clone(), stream)));
        }
        sleep(SERVER_FRAME_COST).await;
        stream = accept(&listener).await;
    }
}

async fn read_hello(reader: &mut ReadHalf<'_>) -> io::Result<(String, Identity, link::Detect)> {
    let mut body = vec![0; read_length(reader, 256).await?];
    reader.read_exact(&mut body).await?;
    Hello::parse(&body)
}

/// Lets the census count a server for which there is no room.
async fn note_refusal(agent: Arc<Agent>, mut stream: UnixStream) {
    if let Ok((service, program, _)) = read_hello(&mut stream.split().0).await
        && !agent.label(&service).is_empty()
    {
        let build = agent.builds(&service, Some(program)).own;
        lock_mutex(&agent.servers.refused).insert((service, build), agent.started.elapsed());
    }
}

async fn serve_sidecar(agent: &Arc<Agent>, id: u64, user: &User, mut stream: UnixStream) {
    let (mut reader, writer) = stream.split();
    let hello = timeout(SERVER_FRAME_TIMEOUT, read_hello(&mut reader)).await;
    let Ok(Ok((service, program, detect))) = hello else { return };
    let (group, (outbox, tables)) =
        (agent.servers.group(agent.started.elapsed(), service, user.uid), watch::channel(None));
    let server = Server {
        group: group.clone(),
        program,
        detect,
        lot: rand::random(),
        armed: None,
        times: Default::default(),
        is_paused: false,
        slowing_key: None,
        outbox,
    };
    lock_mutex(&agent.servers.linked).insert(id, server);
    agent.servers.review();

    // A sidecar's last messages are read even if it can no longer be written to.
    let (answer, answers) = mpsc::channel(2 + SEARCHES_QUEUED_MAX + CONFIRMATIONS_AWAITED_MAX);
    let writing = async {
        write_to_sidecar(writer, tables, answers).await.ok();
        std::future::pending().await
    };
    let ended = tokio::select! {
        ended = read_from_sidecar(agent, (id, program), user, &group, reader, answer) => ended,
        never = writing => never,
    };
    let server = lock_mutex(&agent.servers.linked).remove(&id);
    agent.servers.review();
    if let (Err(error), Some(armed)) = (ended, server.and_then(|server| server.armed))
        && group.may_log(agent)
    {
        let (service, pid) = (&group.service, armed.pid);
        tracing::warn!(service, pid, %error, "lost a server's sidecar; restart the server unless it is back in the status");
    }
}

async fn write_to_sidecar(
    mut writer: WriteHalf<'_>,
    mut tables: watch::Receiver<Option<(Arc<cordon_native::Edition>, bool)>>,
    mut answers: mpsc::Receiver<ToSidecar>,
) -> io::Result<()> {
    loop {
        let frame = tokio::select! {
            biased;
            Ok(()) = tables.changed() => {
                let Some((edition, chosen)) = tables.borrow_and_update().clone() else { continue };
                ToSidecar::Table { table: edition.table.clone(), chosen }.frame(edition.serial)
            }
            Some(answer) = answers.recv() => link::frame(&answer),
            else => return Ok(()),
        };
        writer.write_all(&frame).await?;
    }
}

/// Returns `Ok` once the sidecar has said that its server has ended.
async fn read_from_sidecar(
    agent: &Arc<Agent>,
    (id, program): (u64, Identity),
    user: &User,
    group: &Arc<Group>,
    mut reader: ReadHalf<'_>,
    to_sidecar: mpsc::Sender<ToSidecar>,
) -> io::Result<()> {
    let (mut log, mut report) = (CountLog::default(), None::<Awaited>);
    // A server that is paused already will give no first sign of life.
    let (mut alive_until, repeats) = (Instant::now() + PAUSED_AFTER, Arc::new(Repeats::default()));
    loop {
        let next = read_length(&mut reader, FRAME_BYTES_MAX);
        let length = noting_pause(agent, id, alive_until, next).await?;
        // Only a transcript is long, and a group is asked for one at a time. That bounds their memory.
        let is_long = length > SMALL_SERVER_FRAME_BYTES_MAX;
        let mut wanted = if is_long { Some(asked_for(&mut report)?) } else { None };
        let message = read_message(&mut reader, length);
        let message = timeout(SERVER_FRAME_TIMEOUT, message).await??;
        lock_mutex(&agent.servers.linked).entry(id).and_modify(|it| note_time(it, &message));
        match message {
            ToAgent::Armed(armed) => {
                lock_mutex(&agent.servers.linked).entry(id).and_modify(|it| it.armed = Some(armed));
            }
            ToAgent::Counts(counts) => {
                if counts.is_empty() {
                    alive_until = Instant::now() + PAUSED_AFTER;
                    set_paused(agent, id, false);
                }
                log.record(agent, (id, program), group, &counts);
            }
            ToAgent::Report(fault) => {
                let (ask, asked) = oneshot::channel();
                // This drops any earlier report that still waits for its turn.
                report = Some(asked);
                tokio::spawn(reports::take(
                    agent.clone(),
                    group.clone(),
                    repeats.clone(),
                    (program, fault),
                    ask,
                    to_sidecar.clone(),
                ));
            }
            ToAgent::Transcript(bytes) => {
                wanted.take().map_or_else(|| asked_for(&mut report), Ok)?.send(bytes).ok();
            }
            ToAgent::Crash(crash) => crashes::record(agent, id, group, crash),
            ToAgent::Slowed(key) => {
                lock_mutex(&agent.servers.linked).entry(id).and_modify(|it| it.slowing_key = key);
            }
            ToAgent::Ended => return Ok(()),
        }
        user.pay_for_message(agent.started.elapsed()).await;
    }
}

fn note_time(server: &mut Server, message: &ToAgent) {
    let known = server.armed.map_or(0, |it| it.signatures);
    let time = match message {
        ToAgent::Report(_) => &mut server.times.reported_at_us,
        ToAgent::Transcript(_) => &mut server.times.recorded_at_us,
        ToAgent::Armed(armed) if armed.signatures > known => &mut server.times.armed_at_us,
        _ => return,
    };
    *time = Some(wall_clock_us());
}

/// Waits for a sidecar's `next` message, and meanwhile notes if its last sign of life runs out.
async fn noting_pause<T>(
    agent: &Agent,
    id: u64,
    alive_until: Instant,
    next: impl Future<Output = T>,
) -> T {
    let mut next = std::pin::pin!(next);
    if let Ok(outcome) = timeout_at(alive_until, &mut next).await {
        return outcome;
    }
    set_paused(agent, id, true);
    next.await
}

fn set_paused(agent: &Agent, id: u64, is_paused: bool) {
    let set =
        |server: &mut Server| std::mem::replace(&mut server.is_paused, is_paused) != is_paused;
    if lock_mutex(&agent.servers.linked).get_mut(&id).is_some_and(set) {
        agent.servers.review();
    }
}

/// Once a report's turn has come, this yields the channel for its transcript.
type Awaited = oneshot::Receiver<oneshot::Sender<Bytes>>;

fn asked_for(report: &mut Option<Awaited>) -> io::Result<oneshot::Sender<Bytes>> {
    let wanted = report.take().and_then(|mut asked| asked.try_recv().ok());
    wanted.filter(|it| !it.is_closed()).ok_or(io::Error::other("nobody asked for this transcript"))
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
