//! A bounded queue of replays, in which no sender's jobs hold up another's for long.
//!
//! Jobs are ordered by their [`Position`]. Liars who are numerous enough can outrank a true job in that
//! order, so there are two other ways to the front:
//!
//! - A *corroborated* job, whose signature several hosts vouch for, may also run in a place of its own.
//! - While trusted jobs turn out to be junk, every second one is drawn at random. Each member then
//!   tries different jobs, and one correct member that admits a candidate passes it to all the others.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{BugId, HostId, Signature, Time};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::job::ReplayJob;
use super::rank::{Class, Rank};
use crate::config::{
    CORROBORATED_KEPT_MAX, DRAW_AFTER_JUNK_FOR, Limits, PAUSE_FACTOR, PAUSE_MAX, PAUSE_MIN,
    RUNNING_MAX,
};
use crate::output::JobId;

/// A waiting job's position. The fields are compared in this order, and lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    class: Class,
    /// How many jobs of the same sender were waiting or running when this one came.
    turn: usize,
    rank: Rank,
    arrival: u64,
}

/// The kind of place in which a job runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Ordinary,
    Corroborated,
}

struct Running {
    started: Time,
    place: Place,
    job: ReplayJob,
}

#[derive(Default)]
pub(crate) struct Queue {
    waiting: BTreeMap<Position, ReplayJob>,
    by_sender: BTreeMap<HostId, Vec<Position>>,
    corroborated: BTreeSet<Position>,
    /// The total size of the waiting jobs' inputs.
    bytes: usize,
    running: BTreeMap<JobId, Running>,
    /// No untrusted job starts in an ordinary place before this time.
    paused_until: Time,
    /// Until then, every second trusted job is drawn at random.
    draws_until: Time,
    draws_next: bool,
    arrivals: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Adds `job`, and returns the jobs for which there is no room. Those may include `job` itself.
    #[must_use]
    pub fn push(&mut self, job: ReplayJob, corroborated: bool, limits: Limits) -> Vec<ReplayJob> {
        let waiting = self.by_sender.get(&job.from).map_or(0, Vec::len);
        if waiting >= limits.jobs_per_sender {
            return vec![job];
        }
        let turn = waiting + self.running.values().filter(|it| it.job.from == job.from).count();
        self.arrivals += 1;
        let position =
            Position { class: job.rank.class(), turn, rank: job.rank, arrival: self.arrivals };
        self.by_sender.entry(job.from).or_default().push(position);
        self.corroborated
            .extend((corroborated && position.may_be_corroborated()).then_some(position));
        self.bytes += job.task.input().len();
        self.waiting.insert(position, job);
        let mut refused = Vec::new();
        while (self.waiting.len() > limits.jobs || self.bytes > limits.job_bytes)
            && let Some(worst) = self.worst()
        {
            refused.extend(self.remove(worst));
        }
        refused
    }

    /// The job to push out. Only a few corroborated jobs are spared, since liars can corroborate junk.
    fn worst(&self) -> Option<Position> {
        let spared = CORROBORATED_KEPT_MAX.min(self.waiting.len() / 4);
        let mut last = self.waiting.keys().rev().take(spared + 1);
        let ordinary = last.find(|position| !self.corroborated.contains(position));
        ordinary.or(self.waiting.keys().next_back()).copied()
    }

    fn remove(&mut self, position: Position) -> Option<ReplayJob> {
        let job = self.waiting.remove(&position)?;
        self.corroborated.remove(&position);
        self.bytes -= job.task.input().len();
        match self.by_sender.get_mut(&job.from) {
            Some(positions) if positions.len() > 1 => positions.retain(|&other| other != position),
            _ => drop(self.by_sender.remove(&job.from)),
        }
        Some(job)
    }

    /// Enough hosts now vouch for `signature`.
    pub fn corroborate(&mut self, signature: Signature) {
        let jobs = self.waiting.iter().filter(|(_, job)| job.task.signature() == signature);
        let positions = jobs.map(|(&position, _)| position);
        self.corroborated.extend(positions.filter(Position::may_be_corroborated));
    }

    /// The jobs of `sender` that are running, or that wait with a trusted rank.
    pub fn in_hand(&self, sender: HostId) -> impl Iterator<Item = &ReplayJob> {
        let positions = self.by_sender.get(&sender).into_iter().flatten();
        let waiting = positions.filter(|it| it.rank.is_trusted()).map(|it| &self.waiting[it]);
        let running = self.running.values().map(|it| &it.job);
        waiting.chain(running.filter(move |job| job.from == sender))
    }

    fn running_in(&self, place: Place) -> usize {
        self.running.values().filter(|running| running.place == place).count()
    }

    /// When the best job may start, or `None` if there is none or it must wait for a replay to end.
    pub fn next_tick(&self) -> Option<Time> {
        let running = self.running_in(Place::Ordinary);
        match self.waiting.first_key_value()?.0.rank.is_trusted() {
            true => (running < RUNNING_MAX).then_some(Time::ZERO),
            false => (running == 0).then_some(self.paused_until),
        }
    }

    /// Takes a job that may start now, if there is one.
    pub fn pop(&mut self, now: Time, rng: &mut StdRng) -> Option<(ReplayJob, Place)> {
        let (position, place) = if self.next_tick().is_some_and(|start| start <= now) {
            (self.next_ordinary(now, rng)?, Place::Ordinary)
        } else if self.running_in(Place::Corroborated) == 0 {
            (self.next_corroborated(rng)?, Place::Corroborated)
        } else {
            return None;
        };
        Some((self.remove(position)?, place))
    }

    fn next_ordinary(&mut self, now: Time, rng: &mut StdRng) -> Option<Position> {
        let best = *self.waiting.keys().next()?;
        self.draws_next = !self.draws_next;
        if best.class != Class::Trusted || self.draws_until <= now || !self.draws_next {
            return Some(best);
        }
        let is_equal = |other: &&Position| (other.class, other.turn) == (best.class, best.turn);
        self.waiting.keys().take_while(is_equal).choose(rng).copied()
    }

    /// Draws a signature, and then one of its jobs. However many liars send junk for one signature,
    /// they then get only one share.
    fn next_corroborated(&self, rng: &mut StdRng) -> Option<Position> {
        let signature_of = |position| self.waiting[position].task.signature();
        let signatures = BTreeSet::from_iter(self.corroborated.iter().map(signature_of));
        let drawn = signatures.into_iter().choose(rng)?;
        self.corroborated.iter().filter(|&it| signature_of(it) == drawn).choose(rng).copied()
    }

    pub fn start(&mut self, now: Time, id: JobId, job: ReplayJob, place: Place) {
        self.running.insert(id, Running { started: now, place, job });
    }

    /// Returns the job, and how long its replay took. Untrusted jobs pause unless it tripped its bug.
    pub fn finish(
        &mut self,
        now: Time,
        id: JobId,
        bugs: Option<&[BugId]>,
    ) -> Option<(ReplayJob, Time)> {
        let Running { started, job, .. } = self.running.remove(&id)?;
        if !bugs.is_some_and(|bugs| bugs.contains(&job.task.signature().bug)) {
            self.paused_until = now + ((now - started) * PAUSE_FACTOR).clamp(PAUSE_MIN, PAUSE_MAX);
            if job.rank.is_trusted() {
                self.draws_until = now + DRAW_AFTER_JUNK_FOR;
            }
        }
        Some((job, now - started))
    }

    /// A candidate had a forged seal. No replay ran, but checking the seal took time too.
    pub fn on_forged(&mut self, now: Time) {
        self.paused_until = self.paused_until.max(now + PAUSE_MIN);
    }
}

impl Position {
    /// Proofs go first anyway, and nothing lifts a ban.
    fn may_be_corroborated(&self) -> bool {
        matches!(self.class, Class::Trusted | Class::Untrusted)
    }
}
