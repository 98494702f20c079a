//! `cordon auth`: the guard's check, in the form that nginx's `auth_request` needs.
//!
//! The HTTP request that arrives is itself checked, and the response's status is the verdict: 204
//! or 403. This is not part of the agent's API, so that the agent never parses untrusted headers.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use tokio::io::AsyncWriteExt;

use crate::exchange::request_begins;
use crate::framing::Framing;
use crate::gate::Gate;
use crate::listener::{self, Accepted, ListenerOptions};
use crate::refusal::Refusal;

#[derive(clap::Args)]
pub struct Auth {
    /// Where nginx connects
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7481")]
    listen: SocketAddr,
    #[command(flatten)]
    gate: Gate,
    #[command(flatten)]
    options: ListenerOptions,
}

impl Auth {
    pub(crate) async fn run(self) -> Result<()> {
        let connections = self.options.connections()?;
        self.gate.serve_metrics(&connections)?;
        let (listener, auth) = (listener::bind(self.listen)?, Arc::new(self));
        listener::serve(listener, connections, |client| auth.clone().handle_client(client)).await;
        Ok(())
    }

    async fn handle_client(self: Arc<Self>, mut client: Accepted) {
        let refusal = self.answer_all(&mut client).await.err();
        self.gate.close(client, Framing::Http, refusal).await;
    }

    async fn answer_all(&self, client: &mut Accepted) -> Result<(), Refusal> {
        let Accepted { socket, address, slot } = client;
        while request_begins(&mut socket.from).await {
            let bytes_max = self.options.max_request_bytes;
            let request = Framing::Http.read(&mut socket.from, &mut socket.to, slot, bytes_max);
            let request = request.await?;
            slot.wait_for_server();
            self.gate.check(*address, Framing::Http, &request).await?;
            slot.wait_for_client();
            if socket.to.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.is_err() {
                break;
            }
        }
        Ok(())
    }
}
