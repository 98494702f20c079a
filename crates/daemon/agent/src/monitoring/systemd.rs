//! Tells systemd that the agent has started, and that its engine still turns. Without systemd it does nothing.

use std::time::{Duration, Instant};

use sd_notify::NotifyState;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::limits::SIGNS_OF_LIFE_PER_WATCHDOG_PERIOD;

/// Says that the store is read and the sockets are open. Returns the unit's watchdog, if it has one.
///
/// It does not wait until the host has caught up, since a machine must boot while its fleet is down.
pub fn announce_start(workers: Handle) -> Option<Watchdog> {
    let sending = send(&workers, NotifyState::Ready);
    let interval = sd_notify::watchdog_enabled()? / SIGNS_OF_LIFE_PER_WATCHDOG_PERIOD;
    Some(Watchdog { workers, interval, sending, sent_at: Instant::now() })
}

/// Sends the signs of life without which systemd restarts the agent.
pub struct Watchdog {
    workers: Handle,
    interval: Duration,
    sending: JoinHandle<()>,
    sent_at: Instant,
}

impl Watchdog {
    /// Call this only from the engine, so that the signs stop if it hangs.
    pub fn on_turn(&mut self) {
        if self.sent_at.elapsed() >= self.interval && self.sending.is_finished() {
            self.sending = send(&self.workers, NotifyState::Watchdog);
            self.sent_at = Instant::now();
        }
    }
}

/// A worker sends, because a send blocks while systemd's queue is full.
fn send(workers: &Handle, state: NotifyState<'static>) -> JoinHandle<()> {
    workers.spawn_blocking(move || {
        if let Err(error) = sd_notify::notify(&[state]) {
            tracing::warn!(%error, "cannot notify systemd");
        }
    })
}
