//! When each recent signature passed each stage on this host. It lives in memory only.

use std::collections::{BTreeMap, VecDeque};
use std::time::{SystemTime, UNIX_EPOCH};

use cordon_host::Stage;
use cordon_ledger::{Signature, Time};

const SIGNATURES_MAX: usize = 512;

pub(crate) type Stages = BTreeMap<Stage, u64>;

#[derive(Default)]
pub(crate) struct Timeline {
    stages: BTreeMap<Signature, Stages>,
    oldest_first: VecDeque<Signature>,
}

impl Timeline {
    pub fn mark(&mut self, signature: Signature, stage: Stage) {
        if !self.stages.contains_key(&signature) {
            self.oldest_first.push_back(signature);
        }
        self.stages.entry(signature).or_default().entry(stage).or_insert_with(wall_clock_us);
        if self.oldest_first.len() > SIGNATURES_MAX {
            self.oldest_first.pop_front().map(|oldest| self.stages.remove(&oldest));
        }
    }

    pub fn of(&self, signature: Signature) -> Option<Stages> {
        self.stages.get(&signature).cloned()
    }
}

/// The time since 1970, by the system's clock.
pub fn wall_clock() -> Time {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub(crate) fn wall_clock_us() -> u64 {
    wall_clock().as_micros() as u64
}
