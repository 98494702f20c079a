//! `cordon proxy`: holds each request until the guard has allowed it. Replies pass straight back.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::connections::ConnectionSlot;
use crate::framing::Framing;
use crate::gate::Gate;
use crate::limits;
use crate::listener::{self, Accepted, ListenerOptions};
use crate::refusal::Refusal;
use crate::upstream::Upstream;

#[derive(clap::Args)]
pub struct Proxy {
    /// Where clients connect
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The server. Let nothing but the proxy reach it
    #[arg(long, value_name = "IP:PORT")]
    upstream: SocketAddr,
    /// What a request is: the same thing that the service's harness takes
    #[arg(long = "request", value_name = "KIND")]
    pub(crate) framing: Framing,
    #[command(flatten)]
    pub(crate) gate: Gate,
    #[command(flatten)]
    pub(crate) options: ListenerOptions,
}

impl Proxy {
    pub(crate) async fn run(self) -> Result<()> {
        let connections = self.options.connections()?;
        self.gate.serve_metrics(&connections)?;
        let (listener, proxy) = (listener::bind(self.listen)?, Arc::new(self));
        listener::serve(listener, connections, |client| proxy.clone().relay(client)).await;
        Ok(())
    }

    pub(crate) async fn relay(self: Arc<Self>, mut client: Accepted) {
        let outcome = match self.framing.is_http() {
            true => self.relay_http(&mut client).await,
            false => self.relay_stream(&mut client).await,
        };
        self.gate.close(client, self.framing, outcome.err()).await;
    }

    pub(crate) async fn connect(&self, slot: &ConnectionSlot) -> Result<Upstream, Refusal> {
        Upstream::connect(self.upstream, slot).await.map_err(|_| Refusal::NoServer)
    }
}

/// Passes the server's bytes to the client until `scan` finds their end, and returns what it found.
/// `scan` also says how much of each piece to pass. `None` if either side closes or stalls first.
pub(crate) async fn pass_replies<T>(
    from_server: &mut (impl AsyncBufRead + Unpin),
    to_client: &mut (impl AsyncWrite + Unpin),
    slot: &ConnectionSlot,
    mut scan: impl FnMut(&[u8]) -> (usize, Option<T>),
) -> Option<T> {
    loop {
        let piece = from_server.fill_buf().await.ok().filter(|piece| !piece.is_empty())?;
        let (length, end) = scan(piece);
        slot.set_writing(true);
        timeout(limits::CLIENT_TIMEOUT, to_client.write_all(&piece[..length])).await.ok()?.ok()?;
        slot.set_writing(false);
        from_server.consume(length);
        if end.is_some() {
            return end;
        }
    }
}

/// Passes the server's bytes to the client until either of them closes.
pub(crate) async fn pass_all_replies(
    from_server: &mut (impl AsyncBufRead + Unpin),
    to_client: &mut (impl AsyncWrite + Unpin),
    slot: &ConnectionSlot,
) {
    pass_replies(from_server, to_client, slot, |piece| (piece.len(), None::<()>)).await;
}

/// Like [`pass_all_replies`], but passes the server's close on too, and returns whether it did. A
/// server that has closed only its sending side must still get what the client sends.
pub(crate) async fn pass_replies_and_close(
    from_server: &mut (impl AsyncBufRead + Unpin),
    to_client: &mut (impl AsyncWrite + Unpin),
    slot: &ConnectionSlot,
) -> bool {
    pass_all_replies(from_server, to_client, slot).await;
    matches!(from_server.fill_buf().await, Ok([])) && to_client.shutdown().await.is_ok()
}
