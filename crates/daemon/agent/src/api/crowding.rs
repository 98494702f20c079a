//! Tells when a connection should make room, because the API is full.
//!
//! Checks and detections that wait would otherwise keep out every other client. Only a connection
//! that closes after one request, or whose body is cut short, can make room by ending its call.

use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::sleep;

use crate::limits::{CROWDED_QUEUE_TIMEOUT, LARGE_BODY_STALL_TIMEOUT};
use crate::shared::Agent;

/// Completes once a call has waited a while, and the API has no room for another connection.
pub(super) async fn keeps_others_out(agent: &Agent, keep_alive: bool) {
    if keep_alive {
        return pending().await;
    }
    loop {
        sleep(CROWDED_QUEUE_TIMEOUT).await;
        if agent.api_is_full.load(Relaxed) {
            return;
        }
    }
}

/// Completes when a large body that gets no further must give up its connection, even one that is kept alive.
pub(super) async fn large_body_stalls(agent: &Agent) {
    sleep(LARGE_BODY_STALL_TIMEOUT).await;
    keeps_others_out(agent, false).await
}

/// Like [`keeps_others_out`], but only at a moment when the client `has_stalled`. The first few such
/// clients are spared, so one that has merely lost its core for a moment is still served.
pub(super) async fn stalls(agent: &Agent, keep_alive: bool, has_stalled: impl Fn() -> bool) {
    keeps_others_out(agent, keep_alive).await;
    while !has_stalled() {
        keeps_others_out(agent, keep_alive).await;
    }
    if let Ok(_spared) = agent.stalled_clients.try_acquire() {
        pending().await
    }
}
