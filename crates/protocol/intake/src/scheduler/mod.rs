//! Shares this host's replay time among the peers that ask for it.
//!
//! Each peer has an account, which is charged for every replay that it asks for, and far more for a lie. The job
//! with the lowest [price](Scheduler::price) goes first, and one that would wait past the deadline is refused.
//!
//! Accounts cannot tell thousands of liars from a true detector until each has lied once. So jobs wait in three
//! lanes, by what speaks for them. A replay cannot be interrupted, and its budget grows with its input, so large
//! inputs have three lanes of their own.

mod accounts;
mod job;
mod lane;
mod strikes;

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{BugId, HostId, RateLimiter, Signature, Time};
use rand::RngExt;
use rand::rngs::StdRng;

pub(crate) use accounts::Accounts;
pub(crate) use job::{Origin, ReplayJob, Task};
use lane::{Lane, Position, Standing};
use strikes::Strikes;

use crate::config::{
    ABSTENTION_FACTOR, DOUBTED_FROM, JUNK_REMEMBERED_FOR, LAGS_PER_TIMEOUT, LIE_CHARGE, Limits,
    PAUSE_FACTOR, PAUSE_MAX, PAUSE_MIN, URGENT_REPLAY_BURST, URGENT_REPLAY_GAP, expected_cost,
};
use crate::output::JobId;

const STANDINGS: [Standing; 3] = [Standing::Trusted, Standing::Vouched, Standing::Doubted];

/// Names a lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LaneId(usize);

struct Waiting {
    job: ReplayJob,
    is_vouched: bool,
    /// Where it waits, once it has been priced.
    spot: Option<(LaneId, Position)>,
}

pub(crate) struct Scheduler {
    limits: Limits,
    /// The lanes of small inputs, and then those of large ones.
    lanes: [Lane; 6],
    /// The waiting jobs by their serial numbers, with two indexes.
    waiting: BTreeMap<u64, Waiting>,
    by_sender: BTreeSet<(HostId, u64)>,
    by_signature: BTreeSet<(Signature, u64)>,
    running: BTreeMap<JobId, (Time, LaneId, ReplayJob)>,
    /// What each peer has cost in all, which decides its price.
    used: Accounts,
    /// Its replays with no verdict, and its lies, outside the doubted lanes. Either can keep it to those.
    wasted: Accounts,
    strikes: Strikes,
    /// Until then, this host counts as having junk among its jobs.
    junk_until: Time,
    /// Counts the replays that have ended lately. See [`URGENT_REPLAY_GAP`].
    urgency: RateLimiter,
    /// See [`crate::config::STARVED_FROM`].
    starvation: Time,
    serial: u64,
    rng: StdRng,
    /// How often a peer that was not doubted has been found lying.
    pub liars_found: u64,
}

/// Waiting.
impl Scheduler {
    pub fn new(limits: Limits, rng: StdRng) -> Self {
        Self {
            limits,
            lanes: std::array::from_fn(|nth| Lane::new(STANDINGS[nth % STANDINGS.len()])),
            waiting: BTreeMap::new(),
            by_sender: BTreeSet::new(),
            by_signature: BTreeSet::new(),
            running: BTreeMap::new(),
            used: Accounts::default(),
            wasted: Accounts::default(),
            strikes: Strikes::default(),
            junk_until: Time::ZERO,
            urgency: RateLimiter::new(URGENT_REPLAY_BURST),
            starvation: Time::ZERO,
            serial: 0,
            rng,
            liars_found: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The price of giving `sender` this much more time: the logarithm of all that it will then have had. Prices
    /// are coarse so that no liar can undercut a true input by a few bytes.
    pub fn price(&self, now: Time, sender: HostId, more: Time) -> u32 {
        (self.used.debt(now, sender) + more).as_millis().max(1).ilog2()
    }

    /// Adds `job`, and returns the jobs for which there is no room or no time. Those may include `job` itself.
    #[must_use]
    pub fn push(&mut self, now: Time, job: ReplayJob, is_vouched: bool) -> Vec<ReplayJob> {
        let (from, is_large) = (job.from, job.task.is_large());
        let is_alike = |serial: &u64| self.waiting[serial].job.task.is_large() == is_large;
        if self.serials_of(from).filter(is_alike).count() >= self.limits.jobs_per_sender {
            return vec![job];
        }
        self.serial += 1;
        self.by_sender.insert((from, self.serial));
        self.by_signature.insert((job.task.signature(), self.serial));
        self.waiting.insert(self.serial, Waiting { job, is_vouched, spot: None });
        self.reprice(now, from);
        let mut refused = Vec::new();
        while let Some(serial) = self.excess(is_large) {
            refused.extend(self.remove(serial));
        }
        refused
    }

    /// The last job of a lane that is too long, or else of the lane that holds the most, if a limit is passed.
    fn excess(&self, is_large: bool) -> Option<u64> {
        let lanes =
            self.lanes.iter().skip(STANDINGS.len() * usize::from(is_large)).take(STANDINGS.len());
        let fullest = |size: fn(&Lane) -> usize, limit| {
            let is_over = lanes.clone().map(size).sum::<usize>() > limit;
            lanes.clone().max_by_key(|lane| size(lane)).filter(|_| is_over)
        };
        let lane = (lanes.clone().find(|lane| lane.is_too_long(0)))
            .or_else(|| fullest(|lane| lane.waiting.len(), self.limits.jobs))
            .or_else(|| fullest(|lane| lane.bytes, self.limits.job_bytes))?;
        lane.waiting.last().map(|position| position.serial)
    }

    fn serials_of(&self, sender: HostId) -> impl Iterator<Item = u64> {
        self.by_sender.range((sender, 0)..=(sender, u64::MAX)).map(|it| it.1)
    }

    fn serials_for(&self, signature: Signature) -> impl Iterator<Item = u64> {
        self.by_signature.range((signature, 0)..=(signature, u64::MAX)).map(|it| it.1)
    }

    /// Puts each waiting job of `sender` where it now belongs. Each pays for those that came before it.
    fn reprice(&mut self, now: Time, sender: HostId) {
        let is_doubted =
            self.wasted.debt(now, sender) > DOUBTED_FROM || self.strikes.is_doubted(now, sender);
        let mut costs = [[Time::ZERO; 2]; 2];
        for serial in Vec::from_iter(self.serials_of(sender)) {
            let Waiting { job, is_vouched, spot } = &self.waiting[&serial];
            let standing = match job.origin {
                _ if is_doubted => Standing::Doubted,
                Origin::Proof | Origin::Assigned => Standing::Trusted,
                _ if *is_vouched => Standing::Vouched,
                _ => Standing::Doubted,
            };
            let (size, is_no_proof) =
                (usize::from(job.task.is_large()), job.origin != Origin::Proof);
            let cost = &mut costs[size][usize::from(is_no_proof)];
            *cost += expected_cost(job.task.input().len());
            let (price, lot) = (self.price(now, sender, *cost), spot.map_or(0, |it| it.1.lot));
            let lot = if now >= self.junk_until {
                0
            } else if lot == 0 {
                self.rng.random()
            } else {
                lot
            };
            let lane = LaneId(STANDINGS.len() * size + standing as usize);
            self.place(serial, Some((lane, Position { is_no_proof, price, lot, serial })));
        }
    }

    fn place(&mut self, serial: u64, spot: Option<(LaneId, Position)>) {
        let Some(waiting) = self.waiting.get_mut(&serial).filter(|it| it.spot != spot) else {
            return;
        };
        let bytes = waiting.job.task.input().len();
        if let Some((lane, position)) = std::mem::replace(&mut waiting.spot, spot) {
            self.lanes[lane.0].waiting.remove(&position);
            self.lanes[lane.0].bytes -= bytes;
        }
        if let Some((lane, position)) = spot {
            self.lanes[lane.0].waiting.insert(position);
            self.lanes[lane.0].bytes += bytes;
        }
    }

    fn remove(&mut self, serial: u64) -> Option<ReplayJob> {
        self.place(serial, None);
        let job = self.waiting.remove(&serial)?.job;
        self.by_sender.remove(&(job.from, serial));
        self.by_signature.remove(&(job.task.signature(), serial));
        Some(job)
    }

    /// Drops the waiting jobs that were only to get `signature` confirmed. A submitter that still needs one asks again.
    pub fn on_confirmed(&mut self, signature: Signature) {
        for serial in Vec::from_iter(self.serials_for(signature)) {
            if matches!(self.waiting[&serial].job.task, Task::Check { .. } | Task::Handoff { .. }) {
                self.remove(serial);
            }
        }
    }

    /// Enough hosts now vouch for `signature`.
    pub fn vouch_for(&mut self, now: Time, signature: Signature) {
        let mut senders = BTreeSet::new();
        for serial in Vec::from_iter(self.serials_for(signature)) {
            self.waiting.entry(serial).and_modify(|waiting| {
                waiting.is_vouched = true;
                senders.insert(waiting.job.from);
            });
        }
        senders.into_iter().for_each(|sender| self.reprice(now, sender));
    }

    /// Whether a task of `sender` that passes `test` is running or waiting.
    pub fn has_from(&self, sender: HostId, test: impl Fn(&Task) -> bool) -> bool {
        let waiting = self.serials_of(sender).map(|serial| &self.waiting[&serial].job);
        let running = self.running.values().map(|it| &it.2).filter(|job| job.from == sender);
        waiting.chain(running).any(|job| test(&job.task))
    }

    /// Whether an input for `signature` will soon be replayed, and there is no reason to think it false.
    pub fn expects_to_prove(&self, now: Time, signature: Signature) -> bool {
        let is_quick = |lane: LaneId| lane.0 < Standing::Doubted as usize;
        let mut spots = self.serials_for(signature).filter_map(|serial| self.waiting[&serial].spot);
        let mut running = self.running.values().filter(|it| it.2.task.signature() == signature);
        now >= self.junk_until
            && (running.any(|it| is_quick(it.1)) || spots.any(|it| is_quick(it.0)))
    }

    /// Whether a small job of `sender` would be refused for want of time, so that its input need not be fetched.
    pub fn would_refuse(&self, now: Time, sender: HostId, origin: Origin) -> bool {
        let standing =
            if origin == Origin::Fetched { Standing::Vouched } else { Standing::Trusted };
        let (lane, price) =
            (&self.lanes[standing as usize], self.price(now, sender, expected_cost(0)));
        now >= self.junk_until
            && lane.is_too_long(1)
            && lane.waiting.last().is_some_and(|last| last.price <= price)
    }

    /// Whether this host is replaying as an assigned witness, and has no reason to expect junk or a flood.
    pub fn is_witnessing(&self, now: Time) -> bool {
        let is_awaited = |(_, lane, job): &(Time, LaneId, ReplayJob)| {
            lane.0 == Standing::Trusted as usize && matches!(job.task, Task::Check { .. })
        };
        now >= self.junk_until.max(self.urgency.allowed_from())
            && self.running.values().any(is_awaited)
    }

    /// Whether trusted jobs are waiting for a place.
    pub fn is_behind(&self) -> bool {
        !self.lanes[Standing::Trusted as usize].waiting.is_empty()
    }
}

/// Running, and paying.
impl Scheduler {
    pub fn next_tick(&self) -> Option<Time> {
        self.lanes.iter().filter(|it| !it.waiting.is_empty()).filter_map(|it| it.paused_until).min()
    }

    /// The long pauses of a starved host end with its starvation.
    pub fn set_starvation(&mut self, starvation: Time) {
        if !std::mem::replace(&mut self.starvation, starvation).is_zero() && starvation.is_zero() {
            self.lanes.iter_mut().for_each(|lane| lane.paused_until = None);
        }
    }

    /// A starved witness or aggregator runs one such task at a time, and rests after each. That leaves shared cores
    /// to the members, who finish what has been begun.
    fn is_held_to_a_trickle(&self, task: &Task) -> bool {
        !self.starvation.is_zero() && !task.is_candidate()
    }

    /// Takes a job that may start now, if there is one. Unless there is junk, a job waits while a rival runs.
    pub fn pop(&mut self, now: Time) -> Option<(ReplayJob, LaneId)> {
        let (serial, lane) = (0..self.lanes.len()).find_map(|lane| {
            self.lanes[lane].may_start(now).then_some(())?;
            let has_rival = |serial: &u64| {
                let task = &self.waiting[serial].job.task;
                self.running.values().any(|(_, other, job)| {
                    self.lanes[other.0].standing != Standing::Doubted
                        && job.task.is_large() == task.is_large()
                        && job.task.is_rival_of(task)
                })
            };
            let mut serials = self.lanes[lane].waiting.iter().map(|position| position.serial);
            let serial = serials.find(|it| now < self.junk_until || !has_rival(it))?;
            let must_wait = self.lanes[lane].running > 0
                && self.is_held_to_a_trickle(&self.waiting[&serial].job.task);
            (!must_wait).then_some((serial, LaneId(lane)))
        })?;
        Some((self.remove(serial)?, lane))
    }

    pub fn start(&mut self, now: Time, job: ReplayJob, lane: LaneId) -> JobId {
        self.serial += 1;
        self.lanes[lane.0].running += 1;
        self.running.insert(JobId(self.serial), (now, lane, job));
        JobId(self.serial)
    }

    /// Charges the sender for a replay that has ended. Returns the job, its lane and how long it took.
    ///
    /// A replay with no verdict is no lie, but it must not be free, or costly junk would be.
    pub fn finish(
        &mut self,
        now: Time,
        id: JobId,
        bugs: Option<&[BugId]>,
    ) -> Option<(ReplayJob, LaneId, Time)> {
        let (started, lane, job) = self.running.remove(&id)?;
        let took = now - started;
        self.lanes[lane.0].on_replayed(took);
        if self.is_held_to_a_trickle(&job.task) {
            let until = &mut self.lanes[lane.0].paused_until;
            *until = Some(now + self.starvation).max(*until);
        }
        if self.urgency.allowed_from() < now + URGENT_REPLAY_BURST {
            self.urgency.charge(now, URGENT_REPLAY_GAP);
        }
        if !bugs.is_some_and(|bugs| bugs.contains(&job.task.signature().bug)) {
            self.on_junk(now, lane, took);
        } else if matches!(job.task, Task::Restoration { .. }) {
            // Any host can ask for this without end, with an exploit that is already blocked.
            self.pause(now, lane, took);
        }
        if bugs.is_none() && self.lanes[lane.0].standing != Standing::Doubted {
            self.wasted.charge(now, job.from, took * ABSTENTION_FACTOR);
        }
        self.charge(now, job.from, took);
        Some((job, lane, took))
    }

    /// Rests the doubted lane beside `lane`, in proportion to what a job `took`.
    fn pause(&mut self, now: Time, lane: LaneId, took: Time) {
        let doubted =
            &mut self.lanes[lane.0 - lane.0 % STANDINGS.len() + Standing::Doubted as usize];
        let pause =
            (took * PAUSE_FACTOR).clamp(PAUSE_MIN, PAUSE_MAX + self.starvation * LAGS_PER_TIMEOUT);
        doubted.paused_until = doubted.paused_until.max(Some(now + pause));
    }

    /// A job of `lane` has taken this long, and has proved nothing.
    pub fn on_junk(&mut self, now: Time, lane: LaneId, took: Time) {
        self.pause(now, lane, took);
        if std::mem::replace(&mut self.junk_until, now + JUNK_REMEMBERED_FOR) <= now {
            let senders = BTreeSet::from_iter(self.by_sender.iter().map(|it| it.0));
            senders.into_iter().for_each(|sender| self.reprice(now, sender));
        }
    }

    pub fn charge(&mut self, now: Time, host: HostId, time: Time) {
        self.used.charge(now, host, time);
        self.reprice(now, host);
    }

    /// `liar` sent or endorsed a false request in `lane`. Its reports stay valid, because it could otherwise
    /// spoil a correct submitter's candidate by witnessing it truthfully.
    pub fn charge_lie(&mut self, now: Time, liar: HostId, lane: LaneId) {
        self.liars_found += u64::from(self.used.debt(now, liar) < LIE_CHARGE / 4);
        if self.lanes[lane.0].standing != Standing::Doubted {
            self.strikes.add(now, liar);
        }
        self.charge(now, liar, LIE_CHARGE);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn neither_a_stranger_nor_junk_gets_a_witnesss_priority() {
        let (mut scheduler, now) =
            (Scheduler::new(Limits::default(), StdRng::seed_from_u64(0)), Time::ZERO);
        let signature = Signature { build: Default::default(), bug: [1; 16] };
        let mut check = |from, origin, bugs: &[BugId]| {
            let task = Task::Check { signature, input: "input".into() };
            assert!(
                scheduler
                    .push(now, ReplayJob { from: HostId(from), origin, task }, false)
                    .is_empty()
            );
            let (job, lane) = scheduler.pop(now).unwrap();
            let id = scheduler.start(now, job, lane);
            let was_witnessing = scheduler.is_witnessing(now);
            scheduler.finish(now, id, Some(bugs));
            assert!(!scheduler.is_witnessing(now));
            was_witnessing
        };
        assert!(!check(1, Origin::Unassigned, &[signature.bug]));
        assert!(check(2, Origin::Assigned, &[]));
        assert!(!check(3, Origin::Assigned, &[]), "the last one was junk");
    }

    #[test]
    fn a_witness_has_no_priority_in_a_flood_and_soon_regains_it() {
        let mut scheduler = Scheduler::new(Limits::default(), StdRng::seed_from_u64(0));
        let signature = Signature { build: Default::default(), bug: [1; 16] };
        let is_urgent = |ms: &u64| {
            let (now, task) = (Time::from_millis(*ms), Task::Check { signature, input: "".into() });
            let job = ReplayJob { from: HostId(1), origin: Origin::Assigned, task };
            let id = scheduler.start(now, job, LaneId(Standing::Trusted as usize));
            let was_witnessing = scheduler.is_witnessing(now);
            scheduler.finish(now, id, Some(&[signature.bug]));
            was_witnessing
        };
        let times = (0..60_000).step_by(10).chain([62_000]);
        assert_eq!(Vec::from_iter(times.filter(is_urgent)), [0, 10, 20, 30, 62_000]);
    }
}
