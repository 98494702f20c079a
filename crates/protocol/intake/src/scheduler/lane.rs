//! One line of waiting jobs, with the places in which they run.

use std::collections::BTreeSet;

use cordon_ledger::Time;

use crate::config::{DEADLINE, LANE_JOBS_MIN, TRUSTED_REPLAYS_MAX};

/// What speaks for a job. Liars can fill any one of the lanes, so each has places of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// The roster assigned the hosts that it involves, or it is a proof.
    Trusted,
    /// Others than the sender say that the bug is real: f+1 hosts, or this host itself.
    Vouched,
    /// Nothing does, or its sender has lately wasted this host's time in another lane.
    Doubted,
}

/// A waiting job's position. The fields are compared in this order, and lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub is_no_proof: bool,
    /// See [`super::Scheduler::price`].
    pub price: u32,
    /// Zero, so that all members replay in the order of arrival, except while there is junk. Then it is random,
    /// so that each member tries different jobs. One that finds a true candidate passes it to the others.
    pub lot: u32,
    pub serial: u64,
}

pub(super) struct Lane {
    pub standing: Standing,
    pub waiting: BTreeSet<Position>,
    /// The total size of the waiting jobs' inputs.
    pub bytes: usize,
    pub running: usize,
    /// No job starts before this time. Only the doubted lanes pause, unless the host is starved.
    pub paused_until: Option<Time>,
    mean_replay: Time,
}

impl Lane {
    pub fn new(standing: Standing) -> Self {
        let (waiting, mean_replay) = (BTreeSet::new(), Time::ZERO);
        Self { standing, waiting, bytes: 0, running: 0, paused_until: None, mean_replay }
    }

    fn places(&self) -> usize {
        if self.standing == Standing::Trusted { TRUSTED_REPLAYS_MAX } else { 1 }
    }

    pub fn may_start(&mut self, now: Time) -> bool {
        self.paused_until.take_if(|until| *until <= now);
        self.paused_until.is_none() && self.running < self.places()
    }

    pub fn on_replayed(&mut self, took: Time) {
        self.running -= 1;
        self.mean_replay = (self.mean_replay * 3 + took) / 4;
    }

    /// Whether the last job would wait past the deadline, with this many `more`. A proof is worth having even then.
    pub fn is_too_long(&self, more: usize) -> bool {
        let jobs = self.waiting.len() + more;
        jobs > LANE_JOBS_MIN
            && self.mean_replay * (jobs / self.places()) as u32 > DEADLINE
            && self.waiting.last().is_some_and(|last| last.is_no_proof)
    }
}
