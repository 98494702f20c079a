//! Checks a connection whose attacks take several messages, as its bytes arrive.
//!
//! Only the new bytes go to the agent, which remembers the rest. But the agent tracks no connection
//! until the service has a signature, and it forgets them all when it restarts. So the proxy keeps
//! each connection's history, to send again when the agent asks for it.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use cordon_sandbox::REQUEST_BYTES_MAX;
use tokio::io::AsyncBufReadExt;

use crate::client::{Unchecked, Verdict};
use crate::connections::ConnectionSlot;
use crate::gate::Gate;
use crate::listener::{Reader, wait_for_guard};
use crate::proxy::Proxy;
use crate::refusal::Refusal;
use crate::spool::Spool;
use crate::upstream::Sender;

pub(crate) struct Session<'a> {
    proxy: &'a Arc<Proxy>,
    slot: &'a ConnectionSlot,
    /// The session's id at the agent. It is random, so that no other client of the agent can guess
    /// it.
    id: u128,
    bytes_sent: u64,
    /// All that the client has sent. `None` once that is more than the guard can check, or there is
    /// no room for it.
    history: Option<Spool<'a>>,
}

impl<'a> Session<'a> {
    pub fn new(proxy: &'a Arc<Proxy>, slot: &'a ConnectionSlot) -> Self {
        let history = Some(Spool::dispensable(slot, REQUEST_BYTES_MAX as u64));
        Self { proxy, slot, id: rand::random(), bytes_sent: 0, history }
    }

    /// Passes on whatever arrives, once the guard has allowed it, until either side closes.
    pub async fn forward(
        mut self,
        client: &mut Reader,
        server: &mut Sender,
        address: SocketAddr,
    ) -> Result<(), Refusal> {
        while let Ok(message @ [_, ..]) = client.fill_buf().await {
            let (message, proxy, slot) = (Bytes::copy_from_slice(message), self.proxy, self.slot);
            client.consume(message.len());
            let check = async { proxy.gate.decide(address, self.check(&message).await).await };
            wait_for_guard(client, slot, check).await?;
            slot.expect_reply();
            if server.send(message.into()).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn check(&mut self, message: &Bytes) -> Verdict {
        let Gate { agent, service, .. } = &self.proxy.gate;
        let offset = self.bytes_sent;
        self.bytes_sent += message.len() as u64;
        self.history.take_if(|history| history.append(message).is_err());
        let message = message.clone().into();
        match (agent.check_message(service, self.id, offset, message).await, &self.history) {
            (Verdict::Unchecked(Unchecked::NoHistory), Some(history)) => {
                agent.check_message(service, self.id, 0, history.contents()).await
            }
            (verdict, _) => verdict,
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        if self.bytes_sent > 0 {
            let (proxy, id) = (self.proxy.clone(), self.id);
            tokio::spawn(
                async move { proxy.gate.agent.end_session(&proxy.gate.service, id).await },
            );
        }
    }
}
