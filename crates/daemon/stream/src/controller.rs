//! A congestion controller that keeps queues short, so that votes on the same link do not wait behind a build.
//!
//! The library's Cubic fills every queue, and crawls on a link with random loss. This one sizes its window once in each
//! round trip, by the delay, as TCP Vegas and LEDBAT do. It takes only heavy loss for congestion.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use crate::limits::{
    QUEUE_TARGET, RANDOM_LOSS_BYTES, RANDOM_LOSS_MAX, WINDOW_BYTES_MAX, WINDOW_BYTES_MIN,
    YIELDING_RATE_MIN,
};

const STEP_MIN: f64 = 0.125;

pub(crate) struct ShortQueues;

impl ControllerFactory for ShortQueues {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Window::new(now))
    }
}

#[derive(Clone)]
struct Window {
    bytes: f64,
    /// The window doubles in each round until this ends, at the first sign of a queue.
    is_starting: bool,
    /// The share by which it grows after a round with no queue. That doubles while such rounds follow each other, since
    /// the last sign may have been false, unless a queue has been so short that it overflowed.
    step: f64,
    has_overflowed: bool,
    /// The shortest round trip so far, which is taken to have met no queue.
    base: Duration,
    round: Round,
}

/// What has happened since the window was last sized. It ends when a packet that was sent since then is acknowledged.
#[derive(Clone)]
struct Round {
    began: Instant,
    /// The longer round trips may only show that a thread waited for its core.
    shortest: Duration,
    acked: f64,
    lost: f64,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, shortest: Duration::MAX, acked: 0.0, lost: 0.0 }
    }

    fn is_congested(&self) -> bool {
        self.lost > RANDOM_LOSS_MAX * self.acked + RANDOM_LOSS_BYTES
    }
}

impl Window {
    fn new(now: Instant) -> Self {
        let (bytes, base) = (WINDOW_BYTES_MIN as f64, Duration::MAX);
        Self {
            bytes,
            is_starting: true,
            step: 1.0,
            has_overflowed: false,
            base,
            round: Round::new(now),
        }
    }

    fn set(&mut self, bytes: f64) {
        self.bytes = bytes.clamp(WINDOW_BYTES_MIN as f64, f64::from(WINDOW_BYTES_MAX / 2));
    }

    fn on_acked(&mut self, now: Instant, sent: Instant, bytes: f64) {
        let took = now.saturating_duration_since(sent);
        self.base = self.base.min(took);
        self.round.shortest = self.round.shortest.min(took);
        self.round.acked += bytes;
        if sent >= self.round.began {
            let round = std::mem::replace(&mut self.round, Round::new(now));
            self.end(&round);
        }
    }

    fn end(&mut self, round: &Round) {
        let queue = round.shortest - self.base;
        // This is the window that would have kept the queue at its target.
        let fitting = self.bytes * (self.base + QUEUE_TARGET).div_duration_f64(round.shortest);
        self.is_starting &= queue < QUEUE_TARGET && !round.is_congested();
        self.has_overflowed |= round.is_congested();
        let step = std::mem::replace(&mut self.step, STEP_MIN);
        if round.is_congested() {
            self.set(0.7 * self.bytes);
        } else if queue > QUEUE_TARGET {
            let floor = (YIELDING_RATE_MIN * self.base.as_secs_f64()).max(self.bytes / 2.0);
            self.set(fitting.max(floor).min(self.bytes));
        } else if round.acked >= self.bytes / 3.0 {
            // A window that is not being used has not been tried, and so does not grow.
            let is_clear = queue < QUEUE_TARGET / 4 || self.is_starting;
            let least = if is_clear { (1.0 + step) * self.bytes } else { self.bytes };
            self.set(fitting.clamp(least, 2.0 * self.bytes));
            if is_clear && !self.has_overflowed {
                self.step = (2.0 * step).min(1.0);
            }
        }
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.on_acked(now, sent, bytes as f64);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, is_persistent: bool, lost: u64) {
        self.round.lost += lost as f64;
        if is_persistent {
            self.set(0.0);
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.bytes as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        WINDOW_BYTES_MIN
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 60 round trips on a link of `rate` bytes a second, with room for `queue_ms`. Returns the share of the
    /// link that the last 40 used, and their longest queue in milliseconds.
    fn run(rate: f64, base_ms: f64, queue_ms: f64, loss: f64) -> (f64, f64) {
        let mut now = Instant::now();
        let (mut window, mut carried, mut spent, mut longest) = (Window::new(now), 0.0, 0.0, 0f64);
        // The handshake meets no queue.
        window.base = Duration::from_secs_f64(base_ms / 1e3);
        for round in 0..60 {
            let took_ms = (1e3 * window.bytes / rate).clamp(base_ms, base_ms + queue_ms);
            let acked = window.bytes.min(rate * took_ms / 1e3) * (1.0 - loss);
            let sent = now;
            now += Duration::from_secs_f64(took_ms / 1e3);
            window.on_congestion_event(now, sent, false, (window.bytes - acked) as u64);
            window.on_acked(now, sent, acked);
            if round >= 20 {
                (carried, spent) = (carried + acked, spent + took_ms / 1e3);
                longest = longest.max(took_ms - base_ms);
            }
        }
        (carried / spent / rate, longest)
    }

    #[test]
    fn it_fills_a_link_and_not_its_queue_whatever_the_distance_and_the_random_loss() {
        for (rate, base_ms) in [(12e6, 1.0), (12e6, 80.0), (125e6, 0.2), (125e6, 80.0)] {
            for loss in [0.0, 0.02] {
                let (used, queue_ms) = run(rate, base_ms, 200.0, loss);
                assert!(used > 0.95 && queue_ms < 5.0, "{rate} {base_ms}: {used} {queue_ms}");
            }
        }
    }

    #[test]
    fn it_backs_off_from_a_queue_that_is_too_short_to_measure() {
        let (used, _) = run(125e6, 20.0, 0.5, 0.0);
        assert!((0.7..0.99).contains(&used), "{used}");
    }
}
