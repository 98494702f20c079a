//! Relays a connection that is not HTTP. Replies flow freely, and only requests are held.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use tokio::io::{AsyncBufReadExt, sink};
use tokio::time::timeout;

use crate::connections::ConnectionSlot;
use crate::framing::{Framing, Request};
use crate::limits;
use crate::listener::{Accepted, Reader, wait_for_guard};
use crate::proxy::{Proxy, pass_replies_and_close};
use crate::refusal::Refusal;
use crate::session::Session;
use crate::upstream::Sender;

impl Proxy {
    pub(crate) async fn relay_stream(
        self: &Arc<Self>,
        client: &mut Accepted,
    ) -> Result<(), Refusal> {
        let Accepted { socket: client, address, slot } = client;
        // With `Connection`, the server is not contacted until the whole request has been allowed.
        // With any other framing it is contacted at once, since it may send a greeting.
        let mut first = None;
        if self.framing == Framing::Connection {
            first = self.next_allowed(&mut client.from, *address, slot).await?;
            if first.is_none() {
                return Ok(());
            }
        }
        let mut server = self.connect(slot).await?;
        let requests = async {
            let (from, to) = (&mut client.from, &mut server.to);
            let outcome = match self.framing {
                Framing::Session => Session::new(self, slot).forward(from, to, *address).await,
                _ => self.forward(first, from, to, *address, slot).await,
            };
            if outcome.is_err() {
                slot.wait_for_client();
            }
            server.to.shutdown().await;
            outcome
        };
        let replies = pass_replies_and_close(&mut server.from, &mut client.to, slot);
        let (mut requests, mut replies) = (pin!(requests), pin!(replies));
        let outcome = tokio::select! {
            outcome = &mut requests => outcome,
            has_ended = &mut replies => return if has_ended { requests.await } else { Ok(()) },
        };
        // The replies to the requests that were allowed still go out.
        match outcome {
            Ok(()) => replies.await,
            Err(_) => timeout(limits::DRAIN_TIMEOUT, replies).await.unwrap_or_default(),
        };
        outcome
    }

    /// Sends the server `first`, if the connection is that one request, or else each request as it
    /// is allowed.
    async fn forward(
        &self,
        first: Option<Request<'_>>,
        from: &mut Reader,
        server: &mut Sender,
        address: SocketAddr,
        slot: &ConnectionSlot,
    ) -> Result<(), Refusal> {
        if let Some(only) = first {
            slot.expect_reply();
            server.send(only.raw.contents()).await.ok();
            return Ok(());
        }
        while let Some(request) = self.next_allowed(from, address, slot).await? {
            slot.expect_reply();
            if server.send(request.raw.contents()).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// Reads and checks the next request. Returns `None` once the client has no more to send.
    async fn next_allowed<'a>(
        &self,
        from: &mut Reader,
        address: SocketAddr,
        slot: &'a ConnectionSlot,
    ) -> Result<Option<Request<'a>>, Refusal> {
        if from.fill_buf().await.map_or(true, <[u8]>::is_empty) {
            return Ok(None);
        }
        let bytes_max = self.options.max_request_bytes;
        let request = self.framing.read(from, &mut sink(), slot, bytes_max).await?;
        let check = self.gate.check(address, self.framing, &request);
        if self.framing == Framing::Connection {
            // This client closed its side to end its request, which does not show that it has gone.
            slot.wait_for_server();
            check.await?;
        } else {
            wait_for_guard(from, slot, check).await?;
        }
        Ok(Some(request))
    }
}
