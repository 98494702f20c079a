//! Relays an HTTP connection, one request and its response at a time.
//!
//! A pipelined request is not sent until the response before it has ended. Otherwise the server
//! could find two requests in one read, and parse a run of bytes that the guard never saw together.

use std::future::pending;
use std::pin::pin;

use futures_util::FutureExt;
use tokio::io::{AsyncBufRead, AsyncBufReadExt};
use tokio::time::timeout;

use crate::client::{Unchecked, Verdict};
use crate::connections::ConnectionSlot;
use crate::framing::Request;
use crate::http::{AfterResponse, ResponseScanner};
use crate::limits;
use crate::listener::{Accepted, Socket, client_closes, wait_for_guard};
use crate::proxy::{Proxy, pass_all_replies, pass_replies, pass_replies_and_close};
use crate::refusal::Refusal;
use crate::upstream::Upstream;

impl Proxy {
    pub(crate) async fn relay_http(&self, client: &mut Accepted) -> Result<(), Refusal> {
        let Accepted { socket: client, address, slot } = client;
        let mut kept: Option<Upstream> = None;
        loop {
            tokio::select! {
                biased;
                begun = request_begins(&mut client.from) => if !begun { return Ok(()) },
                () = server_closes_or_sends(&mut kept) => return Ok(()),
            }
            let bytes_max = self.options.max_request_bytes;
            let request = self.framing.read(&mut client.from, &mut client.to, slot, bytes_max);
            let request = request.await?;
            let check = self.gate.check(*address, self.framing, &request);
            wait_for_guard(&client.from, slot, check).await?;
            // The server may have closed its idle connection while a slow upload was being held.
            let is_usable = server_closes_or_sends(&mut kept).now_or_never().is_none();
            let mut server = match kept.take().filter(|_| is_usable) {
                Some(server) => server,
                None => self.connect(slot).await?,
            };
            let after = exchange(request, client, &mut server, slot).await;
            slot.wait_for_client();
            match after {
                AfterResponse::KeepAlive => kept = Some(server),
                AfterResponse::Close => return Ok(()),
                AfterResponse::Unknown => {
                    pass_endless_response(client, &mut server, slot).await;
                    return Ok(());
                }
                AfterResponse::Tunnel => {
                    // The client no longer speaks HTTP, so a refusal is only a closed connection.
                    let verdict = Verdict::Unchecked(Unchecked::Tunnel);
                    if self.gate.decide(*address, verdict).await.is_ok() {
                        tunnel(client, &mut server, slot).await;
                    }
                    return Ok(());
                }
            }
        }
    }
}

/// Waits for a request's first byte, and returns `false` if the client closes or idles instead.
/// Blank lines before a request are dropped, as RFC 9112, section 2.2, advises.
pub(crate) async fn request_begins(from: &mut (impl AsyncBufRead + Unpin)) -> bool {
    let skip_blank_lines = async {
        loop {
            // Otherwise a flood of blank lines would keep other clients waiting.
            tokio::task::coop::consume_budget().await;
            match from.fill_buf().await {
                Ok([b'\r' | b'\n', ..]) => from.consume(1),
                read => return read.is_ok_and(|bytes| !bytes.is_empty()),
            }
        }
    };
    timeout(limits::IDLE_TIMEOUT, skip_blank_lines).await.unwrap_or(false)
}

/// Completes when an idle server closes its connection or sends unrequested bytes. Either makes the
/// connection unusable.
async fn server_closes_or_sends(server: &mut Option<Upstream>) {
    match server {
        Some(server) => drop(server.from.fill_buf().await),
        None => pending().await,
    }
}

/// Sends one request, and relays its response. The response is read while the request is written,
/// since a server may refuse an upload early.
async fn exchange(
    request: Request<'_>,
    client: &mut Socket,
    server: &mut Upstream,
    slot: &ConnectionSlot,
) -> AfterResponse {
    let method = request.head.as_ref().map(|head| head.method);
    let mut scanner = method.map(ResponseScanner::new).unwrap_or_default();
    let mut is_sent = false;
    let send = async {
        let sending = async {
            is_sent = server.to.send(request.raw.contents()).await.is_ok();
            drop(request);
        };
        tokio::join!(sending, client_closes(&client.from, slot));
        // A server that is slow to answer must learn that the client has gone.
        if !client.from.fill_buf().await.is_ok_and(|bytes| !bytes.is_empty()) {
            server.to.shutdown().await;
        }
        pending().await
    };
    let receive = pass_replies(&mut server.from, &mut client.to, slot, |piece| scanner.scan(piece));
    let after = tokio::select! {
        biased;
        never = send => never,
        after = receive => after,
    };
    match after {
        Some(AfterResponse::Unknown) => AfterResponse::Unknown,
        // Bytes after the response mean that the server saw more requests than the proxy did.
        Some(AfterResponse::KeepAlive) if !server.from.buffer().is_empty() => AfterResponse::Close,
        Some(after) if is_sent => after,
        _ => AfterResponse::Close,
    }
}

/// Relays a response whose end cannot be found, until the server closes. The server is told that no
/// request follows only once the client closes or sends more, since it may take that for a departure.
async fn pass_endless_response(client: &mut Socket, server: &mut Upstream, slot: &ConnectionSlot) {
    let close = async {
        server.to.finish().await.ok();
        client.from.fill_buf().await.ok();
        server.to.shutdown().await;
        pending().await
    };
    tokio::select! {
        never = close => never,
        () = pass_all_replies(&mut server.from, &mut client.to, slot) => {}
    }
}

/// Copies bytes both ways, unchecked, after the server has switched protocols.
async fn tunnel(client: &mut Socket, server: &mut Upstream, slot: &ConnectionSlot) {
    let send = async {
        server.to.copy_unchecked(&mut client.from).await;
        server.to.shutdown().await;
    };
    let replies = pass_replies_and_close(&mut server.from, &mut client.to, slot);
    let (mut send, mut replies) = (pin!(send), pin!(replies));
    tokio::select! {
        () = &mut send => { replies.await; }
        has_ended = &mut replies => if has_ended { send.await },
    }
}
