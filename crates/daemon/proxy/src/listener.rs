//! Accepts clients, within the limits that `connections.rs` enforces.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncWriteExt, BufReader, Interest};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::connections::{ConnectionSlot, Connections};
use crate::limits;

#[derive(clap::Args)]
pub(crate) struct ListenerOptions {
    /// A larger request is refused, whatever --fail says. The guard checks up to 16 MiB
    #[arg(long, value_name = "BYTES", default_value_t = 256 << 20)]
    pub max_request_bytes: u64,
    /// When this many connections are open, a new client evicts one that is idle or slow
    #[arg(long, value_name = "N", default_value_t = 4096)]
    max_connections: u64,
    /// The disk space, under TMPDIR, for large requests that wait to be checked
    #[arg(long, value_name = "BYTES", default_value_t = 2 << 30)]
    max_spool_bytes: u64,
}

pub(crate) type Reader = BufReader<OwnedReadHalf>;

/// The two directions of a connection, to a client or to the server.
pub(crate) struct Socket {
    pub from: Reader,
    pub to: OwnedWriteHalf,
}

pub(crate) struct Accepted {
    pub socket: Socket,
    pub address: SocketAddr,
    pub slot: ConnectionSlot,
}

impl ListenerOptions {
    /// Makes the table of connections. This raises the limit on open files as far as it can, and
    /// allows no more connections than that limit has room for.
    pub fn connections(&self) -> Result<Arc<Connections>> {
        tempfile::tempfile().context("cannot make a temporary file; set TMPDIR")?;
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let possible = files.saturating_sub(limits::FILES_RESERVED) / limits::FILES_PER_CONNECTION;
        if possible < self.max_connections {
            tracing::warn!(possible, "the limit on open files allows too few connections");
        }
        let connections_max = self.max_connections.min(possible).max(1);
        Ok(Connections::new(connections_max as usize, self.max_spool_bytes))
    }
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        stream.set_nodelay(true).ok();
        let (from, to) = stream.into_split();
        Self { from: BufReader::with_capacity(limits::SOCKET_BUFFER_BYTES, from), to }
    }

    /// Sends `final_response`, and discards what the client still sends. Closing with bytes unread
    /// would reset the connection, and the client could lose the response.
    pub async fn close(mut self, final_response: &[u8]) {
        let drain = async {
            self.to.write_all(final_response).await?;
            self.to.shutdown().await?;
            tokio::io::copy_buf(&mut self.from, &mut tokio::io::sink()).await
        };
        timeout(limits::DRAIN_TIMEOUT, drain).await.ok();
    }
}

/// Completes when the client closes its sending side, even if it has sent bytes that are unread.
pub(crate) async fn client_closes(client: &Reader, slot: &ConnectionSlot) {
    // The socket is not registered for priority data, so this waits only for the end of its input.
    client.get_ref().ready(Interest::PRIORITY).await.ok();
    slot.on_client_closed();
}

/// Waits for the guard, during which the client may be evicted only if it has closed.
pub(crate) async fn wait_for_guard<T>(
    client: &Reader,
    slot: &ConnectionSlot,
    check: impl Future<Output = T>,
) -> T {
    slot.wait_for_server();
    let watch = async {
        client_closes(client, slot).await;
        std::future::pending().await
    };
    tokio::select! {
        verdict = check => verdict,
        never = watch => never,
    }
}

pub(crate) fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(limits::LISTEN_BACKLOG)
    };
    let listener = listen().with_context(|| format!("cannot listen on {address}; use another"))?;
    tracing::info!(address = %listener.local_addr()?, "listening");
    Ok(listener)
}

/// Runs `handle` for each client, until it finishes or the client is evicted. This never returns.
pub(crate) async fn serve<F>(
    listener: TcpListener,
    connections: Arc<Connections>,
    handle: impl Fn(Accepted) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(limits::ACCEPT_RETRY_AFTER).await;
                continue;
            }
        };
        // While every slot is held by a request that is being served, clients wait in the backlog.
        let slot = loop {
            match connections.admit(address.ip()) {
                Some(slot) => break slot,
                None => sleep(limits::ADMIT_RETRY_AFTER).await,
            }
        };
        let evicted = slot.evicted.clone();
        let connection = handle(Accepted { socket: Socket::new(stream), address, slot });
        tokio::spawn(evicted.run_until_cancelled_owned(connection));
        // Yielding lets an evicted connection close its files before the next client is accepted.
        tokio::task::yield_now().await;
    }
}
