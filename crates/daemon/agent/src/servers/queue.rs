//! Gives a group's reports one turn at a time, with rests that pay for those that came to nothing.

use std::sync::Mutex;
use std::time::Instant;

use cordon_ledger::{RateLimiter, Time};
use tokio::time::sleep;

use crate::guard::lanes::{Lane, Turn};
use crate::locks::lock_mutex;
use crate::servers::limits::{FUTILE_REPLAY_BURST, FUTILE_REPLAY_COST};
use crate::shared::Agent;

pub(super) struct Queue {
    lane: Lane,
    futile: Mutex<RateLimiter>,
}

impl Queue {
    pub fn new() -> Self {
        Self { lane: Lane::new(1), futile: RateLimiter::new(FUTILE_REPLAY_BURST).into() }
    }

    pub async fn turn(&self, agent: &Agent) -> Turn {
        let turn = self.lane.turn().await;
        let allowed_from = lock_mutex(&self.futile).allowed_from();
        sleep(allowed_from.saturating_sub(agent.started.elapsed())).await;
        turn
    }

    pub fn charge(&self, agent: &Agent, began: Instant) {
        let (now, took) = (agent.started.elapsed(), began.elapsed());
        lock_mutex(&self.futile).charge(now.saturating_sub(took), took * FUTILE_REPLAY_COST);
    }

    pub fn owes(&self, now: Time) -> bool {
        lock_mutex(&self.futile).allowed_from() > now.saturating_sub(FUTILE_REPLAY_BURST)
    }
}
