//! The replays that peers have asked of this host, and the order in which they run.
//!
//! Each request gets a [`Rank`] from the roster, and the sender's record can then worsen that rank.

mod bans;
mod job;
mod queue;
mod rank;
mod repeats;

use cordon_ledger::{BugId, HostId, Time};
use rand::rngs::StdRng;

pub(crate) use job::{ReplayJob, Task};
use queue::{Place, Queue};
pub(crate) use rank::Rank;

use crate::config::LARGE_INPUT_BYTES;
use crate::output::JobId;

#[derive(Default)]
pub(crate) struct Replays {
    /// One queue for small inputs, and one for large ones. A replay cannot be interrupted, and its budget
    /// grows with its input, so a large input could otherwise keep a small one waiting for seconds.
    pub queues: [Queue; 2],
    pub bans: bans::Bans,
    pub repeats: repeats::Repeats,
    started: u64,
}

impl Replays {
    /// The rank that `job` has once its sender's lies and repeated requests are taken into account.
    pub fn demoted_rank(&self, now: Time, job: &ReplayJob) -> Rank {
        self.bans.demote(now, job.from, self.repeats.demote(job))
    }

    pub fn queue_for(&mut self, input_bytes: usize) -> &mut Queue {
        &mut self.queues[usize::from(input_bytes > LARGE_INPUT_BYTES)]
    }

    /// Whether a task of `sender` that passes `test` is running, or soon will be.
    pub fn has_in_hand(&self, sender: HostId, test: impl Fn(&Task) -> bool) -> bool {
        self.queues.iter().flat_map(|queue| queue.in_hand(sender)).any(|job| test(&job.task))
    }

    pub fn pop(&mut self, now: Time, rng: &mut StdRng) -> Option<(ReplayJob, Place)> {
        self.queues.iter_mut().find_map(|queue| queue.pop(now, rng))
    }

    pub fn start(&mut self, now: Time, job: ReplayJob, place: Place) -> JobId {
        self.started += 1;
        let id = JobId(self.started);
        self.queue_for(job.task.input().len()).start(now, id, job, place);
        id
    }

    /// Returns the job, and how long its replay took.
    pub fn finish(
        &mut self,
        now: Time,
        id: JobId,
        bugs: Option<&[BugId]>,
    ) -> Option<(ReplayJob, Time)> {
        self.queues.iter_mut().find_map(|queue| queue.finish(now, id, bugs))
    }
}
