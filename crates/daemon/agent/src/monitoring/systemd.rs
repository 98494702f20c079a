//! Tells systemd that the agent has started, and that its engine still turns. Without systemd it does nothing.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use sd_notify::NotifyState;

use crate::limits::SIGNS_OF_LIFE_PER_WATCHDOG_PERIOD;
use crate::workers::Workers;

/// Says that the store is read and the sockets are open. Returns the unit's watchdog, if it has one.
///
/// It does not wait until the host has caught up, since a machine must boot while its fleet is down.
pub fn announce_start(workers: Workers) -> Option<Watchdog> {
    let sent = send(&workers, NotifyState::Ready);
    let interval = sd_notify::watchdog_enabled()? / SIGNS_OF_LIFE_PER_WATCHDOG_PERIOD;
    Some(Watchdog { workers, interval, sent, sent_at: Instant::now() })
}

/// Sends the signs of life without which systemd restarts the agent.
pub struct Watchdog {
    workers: Workers,
    interval: Duration,
    sent: Arc<OnceLock<()>>,
    sent_at: Instant,
}

impl Watchdog {
    /// Call this only from the engine, so that the signs stop if it hangs.
    pub fn on_turn(&mut self) {
        if self.sent_at.elapsed() >= self.interval && self.sent.get().is_some() {
            self.sent = send(&self.workers, NotifyState::Watchdog);
            self.sent_at = Instant::now();
        }
    }
}

/// A worker sends, because a send blocks while systemd's queue is full. The result is set once it has ended.
fn send(workers: &Workers, state: NotifyState<'static>) -> Arc<OnceLock<()>> {
    let sent = Arc::new(OnceLock::new());
    let mark = sent.clone();
    workers.spawn(move || {
        if let Err(error) = sd_notify::notify(&[state]) {
            tracing::warn!(%error, "cannot notify systemd");
        }
        mark.set(())
    });
    sent
}
