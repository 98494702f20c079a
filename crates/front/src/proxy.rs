//! `cordon proxy`: holds each request until the guard has allowed it. Answers pass straight back.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::client::{Client, Verdict};
use crate::framing::{Framing, Refusal};

/// From a request's first byte to its last, and from a connection to its first request.
const REQUEST_PATIENCE: Duration = Duration::from_secs(60);
/// How long earlier answers have to go out before a refusal, and the client to take it.
const DRAIN_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Failure {
    /// Pass the request on unchecked
    Open,
    /// Refuse the request
    Closed,
}

#[derive(clap::Args)]
pub struct Proxy {
    /// The enrolled service that the server runs
    service: String,
    /// Where clients connect
    #[arg(long, value_name = "IP:PORT")]
    pub(crate) listen: SocketAddr,
    /// The server. Let nothing but the proxy reach it
    #[arg(long, value_name = "IP:PORT")]
    upstream: SocketAddr,
    /// What a request is: the same thing that the service's harness takes
    #[arg(long)]
    request: Framing,
    /// What to do when the agent gives no verdict
    #[arg(long)]
    fail: Failure,
    /// A request is held in memory until it is whole, so a larger one is refused
    #[arg(long, value_name = "BYTES", default_value_t = 1 << 20)]
    max_request_bytes: u32,
    #[command(flatten)]
    agent: Client,
}

type Incoming = BufReader<TcpStream>;

impl Proxy {
    pub(crate) async fn relay(self: Arc<Self>, client: TcpStream) -> io::Result<()> {
        // Two handles, because reading a request may mean writing `100 Continue`.
        let client = client.into_std()?;
        let mut outgoing = TcpStream::from_std(client.try_clone()?)?;
        let mut incoming = BufReader::new(TcpStream::from_std(client)?);
        if let Err(refusal) = self.converse(&mut incoming, &mut outgoing).await {
            if refusal == Refusal::Blocked {
                tracing::info!(service = self.service, client = %outgoing.peer_addr()?, "blocked");
            }
            outgoing.write_all(self.request.answer(refusal).as_bytes()).await?;
        }
        outgoing.shutdown().await?;
        // Closing with bytes unread would reset the connection, and could lose the answer.
        timeout(DRAIN_PATIENCE, tokio::io::copy(&mut incoming, &mut tokio::io::sink())).await??;
        Ok(())
    }

    async fn converse(
        &self,
        incoming: &mut Incoming,
        outgoing: &mut TcpStream,
    ) -> Result<(), Refusal> {
        // A server of lines may speak first. Any other is left in peace until a request is allowed.
        let mut next = Some(Bytes::new());
        if self.request != Framing::Line {
            timeout(REQUEST_PATIENCE, incoming.fill_buf())
                .await
                .map_err(|_| Refusal::TooSlow)?
                .ok();
            next = self.next_allowed(incoming).await?;
        }
        if next.is_none() {
            return Ok(());
        }
        let mut server = TcpStream::connect(self.upstream).await.map_err(|_| Refusal::NoServer)?;
        server.set_nodelay(true).ok();
        let (mut from_server, mut to_server) = server.split();
        let requests = async {
            let outcome = self.forward(next, incoming, &mut to_server).await;
            to_server.shutdown().await.ok();
            outcome
        };
        let mut answers = std::pin::pin!(tokio::io::copy(&mut from_server, outgoing));
        let outcome = tokio::select! {
            outcome = requests => outcome,
            _ = &mut answers => return Ok(()),
        };
        let patience = if outcome.is_ok() { Duration::MAX } else { DRAIN_PATIENCE };
        // An answer that is still going out must not have a refusal spliced into it.
        timeout(patience, answers).await.map_or(Ok(()), |_| outcome)
    }

    async fn forward(
        &self,
        mut next: Option<Bytes>,
        incoming: &mut Incoming,
        server: &mut (impl AsyncWrite + Unpin),
    ) -> Result<(), Refusal> {
        while let Some(request) = next
            && server.write_all(&request).await.is_ok()
        {
            next = self.next_allowed(incoming).await?;
        }
        Ok(())
    }

    /// `None` once the client has no more to send.
    async fn next_allowed(&self, incoming: &mut Incoming) -> Result<Option<Bytes>, Refusal> {
        if incoming.fill_buf().await.map_or(true, <[u8]>::is_empty) {
            return Ok(None);
        }
        let read = self.request.read(incoming, self.max_request_bytes as usize);
        let request = timeout(REQUEST_PATIENCE, read).await.map_err(|_| Refusal::TooSlow)??;
        match self.agent.check(&self.service, request.checked).await {
            Verdict::Block => Err(Refusal::Blocked),
            Verdict::Unavailable if self.fail == Failure::Closed => Err(Refusal::Unavailable),
            Verdict::Allow | Verdict::Unavailable => Ok(Some(request.raw)),
        }
    }
}
