//! Delivers inputs to one thread's share of the crowd, and carries out its actions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cordon_host::{Action, Host, Input, Message, Protocol, Recovery, Setup};
use cordon_ledger::{Batch, Chain, Height, HostId, Signature, Time};
use cordon_store::Store;
use rand::RngExt;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Build, FIRST_MACHINE, SHARDS, locate, window_of};
use crate::adversary::Roles;
use crate::daemon::cores::{CERTIFICATE, DATAGRAM, REPLAY, WAKING};
use crate::daemon::{CHECK_TAKES, SYNC_TAKES, TICKS_AT_ONCE_MAX};
use crate::network::{Network, up_to};
use crate::seals::{KeyName, derive};
use crate::{FakeDisk, Plan, SimRng, sandbox};

/// The crowd notes when it enforces the bugs below this.
pub(crate) const TIMED_BUGS: u32 = u128::BITS;

/// A build leaves a host at 1 Gbit/s.
const BYTE: Time = Time::from_nanos(8);

/// What the shards read during a window.
pub(super) struct Surroundings<'a> {
    pub window: u64,
    pub network: &'a Network,
    pub roles: &'a Roles,
    pub plan: &'a Plan,
    pub archive: &'a Store<FakeDisk>,
    pub places: &'a [(u8, Option<u16>)],
    pub evidence: &'a FxHashMap<HostId, Vec<Signature>>,
    pub build: &'a Option<Build>,
}

pub(super) struct Due {
    pub at: Time,
    pub host: HostId,
    pub task: Task,
}

pub(super) enum Task {
    Start(Arc<Chain>),
    Packet(HostId, Arc<Message>),
    /// With a time, it is only for the process that started then.
    Input(Option<Time>, Box<Input>),
    Tick,
}

/// What the checker must see.
pub(super) enum Seen {
    Enforced(Signature),
    Installed(Height, Batch),
    Spinning,
}

/// One host of the crowd.
#[derive(Default)]
pub(crate) struct Resident {
    /// `None` while the host is down.
    pub process: Option<Box<dyn Protocol>>,
    /// Whether the host counts towards the time of an outbreak.
    pub is_timed: bool,
    /// A bit for each timed bug that it has enforced.
    bugs: u128,
    has_build: bool,
    started: Time,
    tick_at: Option<Time>,
    /// When its core has done the work so far. What it sends leaves no sooner.
    busy_until: Time,
}

pub(super) struct Shard {
    pub residents: Vec<Resident>,
    calendar: FxHashMap<u64, Vec<Due>>,
    pub incoming: Vec<Vec<Due>>,
    /// Packets for each shard.
    pub outgoing: [Vec<Due>; SHARDS],
    /// Packets for machines outside the crowd, with their times of arrival and their senders.
    pub leaving: Vec<(Time, HostId, usize, Arc<Message>)>,
    pub enforced: FxHashMap<u32, Vec<(Time, HostId)>>,
    pub seen: Vec<(HostId, Seen)>,
    /// How many messages of gossip its hosts have sent, by their kind.
    pub sent: BTreeMap<&'static str, usize>,
    /// What the checker has been shown already.
    shown: (FxHashSet<Signature>, BTreeMap<Height, Batch>),
    rng: SimRng,
}

impl Shard {
    pub fn new(hosts: usize, rng: SimRng) -> Self {
        let residents = (0..hosts).map(|_| Resident::default()).collect();
        let (calendar, incoming, outgoing, leaving, enforced, seen, sent, shown) =
            Default::default();
        Self { residents, calendar, incoming, outgoing, leaving, enforced, seen, sent, shown, rng }
    }

    pub fn schedule(&mut self, due: Due) {
        self.calendar.entry(window_of(due.at)).or_default().push(due);
    }

    /// About how many events the window has.
    pub fn load(&self, window: u64) -> usize {
        self.incoming.iter().chain(self.calendar.get(&window)).map(Vec::len).sum()
    }

    /// Takes the hosts one by one, so that each is in the cache for all its events in the window.
    pub fn run(&mut self, around: &Surroundings) {
        std::mem::take(&mut self.incoming).into_iter().flatten().for_each(|it| self.schedule(it));
        let Some(mut events) = self.calendar.remove(&around.window) else { return };
        events.sort_by_key(|due| (due.host, due.at));
        let (own, actions) = Default::default();
        let mut turn = Turn { shard: self, around, host: HostId(0), now: Time::ZERO, own, actions };
        let mut events = events.into_iter().peekable();
        while let Some(host) = events.peek().map(|due| due.host) {
            turn.host = host;
            turn.own.extend(std::iter::from_fn(|| events.next_if(|due| due.host == host)));
            turn.run();
        }
    }
}

/// One host's part of a window.
struct Turn<'a> {
    shard: &'a mut Shard,
    around: &'a Surroundings<'a>,
    host: HostId,
    now: Time,
    /// Its events, in order.
    own: VecDeque<Due>,
    actions: Vec<Action>,
}

impl Turn<'_> {
    fn resident(&mut self) -> &mut Resident {
        &mut self.shard.residents[locate(self.host).1]
    }

    fn run(&mut self) {
        let mut ticks = 0;
        while let Some(Due { at, task, .. }) = self.own.pop_front() {
            ticks = if at == self.now { ticks } else { 0 };
            self.now = at;
            match task {
                Task::Start(log) => self.start(&log),
                _ if self.resident().process.is_none() => {}
                _ if ticks > TICKS_AT_ONCE_MAX => self.shard.seen.push((self.host, Seen::Spinning)),
                Task::Packet(from, it) => {
                    self.step(Input::Message { from, message: Arc::unwrap_or_clone(it) })
                }
                Task::Input(Some(started), _) if started != self.resident().started => {}
                Task::Input(_, input) => self.step(*input),
                Task::Tick if self.resident().tick_at.take_if(|due| *due <= at).is_none() => {}
                Task::Tick => {
                    ticks += 1;
                    self.tick();
                }
            }
        }
    }

    fn start(&mut self, log: &Chain) {
        let (me, now, Surroundings { plan, roles, evidence, .. }) =
            (self.host, self.now, self.around);
        let setup = Setup {
            me,
            identity: derive(KeyName::Identity(me, 0)),
            term_keys: Vec::new(),
            high_water: Height(0),
            limits: plan.limits,
            seed: self.shard.rng.random(),
        };
        let mut disk = Recovery::new(log.clone());
        for &signature in evidence.get(&me).into_iter().flatten() {
            log.ordered_in(signature).into_iter().for_each(|at| disk.note_evidence(at, signature));
        }
        let host = Host::new(Time::ZERO, setup.clone(), disk).expect("it has no block to check");
        let process = Some(roles.wrap(host, &setup));
        *self.resident() = Resident { process, started: now, ..Resident::default() };
        self.step(Input::Date(now));
        self.step(Input::Tick);
    }

    fn next_tick(&mut self) -> Time {
        let Resident { process, started, .. } = self.resident();
        process.as_ref().map_or(Time::MAX, |it| started.saturating_add(it.next_tick()))
    }

    fn tick(&mut self) {
        if self.next_tick() <= self.now { self.step(Input::Tick) } else { self.schedule_tick() }
    }

    fn schedule_tick(&mut self) {
        let due = self.next_tick().max(self.now);
        if self.resident().tick_at.is_none_or(|set| due < set) {
            self.resident().tick_at = Some(due);
            self.schedule(due, Task::Tick);
        }
    }

    fn schedule(&mut self, at: Time, task: Task) {
        let due = Due { at, host: self.host, task };
        if window_of(at) > self.around.window {
            return self.shard.schedule(due);
        }
        self.own.insert(self.own.partition_point(|it| it.at <= at), due);
    }

    fn answer(&mut self, takes: Time, input: Input) {
        let started = self.resident().started;
        self.schedule(self.now + takes, Task::Input(Some(started), Box::new(input)));
    }

    fn answer_within(&mut self, most: Time, input: Input) {
        let takes = up_to(most, &mut self.shard.rng);
        self.answer(takes, input);
    }

    /// Returns when the work is done.
    fn work(&mut self, takes: Time) -> Time {
        let (awake, resident) = (self.now + WAKING, self.resident());
        resident.busy_until = resident.busy_until.max(awake) + takes;
        resident.busy_until
    }

    fn step(&mut self, input: Input) {
        let (now, mut actions) = (self.now, std::mem::take(&mut self.actions));
        if let Resident { process: Some(process), started, .. } = self.resident() {
            process.step(now - *started, input, &mut actions);
        }
        actions.drain(..).for_each(|action| self.act(action));
        self.actions = actions;
        self.schedule_tick();
    }

    fn act(&mut self, action: Action) {
        let (archive, host) = (self.around.archive, self.host);
        match action {
            Action::Send { to, message } => self.send(&to, &Arc::new(message)),
            Action::Enforce(signatures) => {
                let new = signatures.iter().filter(|&&it| self.shard.shown.0.insert(it));
                self.shard.seen.extend(new.map(|&it| (host, Seen::Enforced(it))));
                self.enforce(signatures.into_iter());
            }
            Action::Install(installed) => {
                let (height, batch) = (installed.height, installed.block.batch);
                self.enforce(batch.signatures());
                if self.shard.shown.1.get(&height) != Some(&batch) {
                    self.shard.shown.1.insert(height, batch.clone());
                    self.shard.seen.push((host, Seen::Installed(height, batch)));
                }
            }
            Action::Replay { job, module, input, .. } => {
                let bugs = Some(sandbox::replay_on(sandbox::build_of(module), &input));
                self.answer(REPLAY, Input::Replayed { job, bugs });
            }
            Action::CheckPage(page) => {
                self.answer_within(CHECK_TAKES, Input::PageChecked(page.check()))
            }
            Action::Sync => self.answer_within(SYNC_TAKES, Input::Synced),
            Action::NoteLift(lift) => self.answer_within(SYNC_TAKES, Input::LiftSynced(lift)),
            Action::Serve { to, query } => {
                let build = self.around.build.as_ref().filter(|_| self.resident().has_build);
                let part = build.and_then(|build| build.serve(&query));
                let (message, took) = (part.or_else(|| archive.reader().serve(query)), Time::ZERO);
                self.answer(took, Input::Served { to, message, took });
            }
            Action::FindSigners { signature, height } => {
                self.answer(Time::ZERO, archive.reader().find_signers(signature, height))
            }
            Action::LoadModule { module, fetched, .. } => {
                let is_large =
                    self.around.build.as_ref().is_some_and(|it| it.digest == module.digest);
                self.resident().has_build |= fetched.is_some();
                let loaded = !is_large || self.resident().has_build;
                self.answer(Time::ZERO, Input::Module { digest: module.digest, loaded })
            }
            // The rest are for a disk, a seat or a detector.
            _ => {}
        }
    }

    fn enforce(&mut self, signatures: impl Iterator<Item = Signature>) {
        let checked = self.work(CERTIFICATE);
        for bug in signatures.map(sandbox::number).filter(|&bug| bug < TIMED_BUGS) {
            let resident = self.resident();
            if resident.is_timed && resident.bugs & 1 << bug == 0 {
                resident.bugs |= 1 << bug;
                self.shard.enforced.entry(bug).or_default().push((checked, self.host));
            }
        }
    }

    fn send(&mut self, to: &[HostId], message: &Arc<Message>) {
        let (from, Surroundings { network, places, .. }) = (self.host, self.around);
        let end = |host: HostId| {
            let (datacenter, machine) = places[host.0 as usize];
            (machine.map_or(FIRST_MACHINE + host.0 as usize, usize::from), datacenter)
        };
        if let Message::Gossip(it) = &**message {
            *self.shard.sent.entry(it.into()).or_default() += to.len();
        }
        let cost = match &**message {
            Message::Module { bytes, .. } => BYTE * bytes.len() as u32,
            _ => DATAGRAM,
        };
        for &host in to.iter().filter(|it| (it.0 as usize) < places.len()) {
            let (leaves, ends) = (self.work(cost), (end(from), end(host)));
            for takes in network.carry(ends, message, &mut self.shard.rng).into_iter().flatten() {
                let (at, message) = (leaves + takes, message.clone());
                match ends.1.0 {
                    machine @ ..FIRST_MACHINE => {
                        self.shard.leaving.push((at, from, machine, message))
                    }
                    _ => {
                        let task = Task::Packet(from, message);
                        self.shard.outgoing[locate(host).0].push(Due { at, host, task });
                    }
                }
            }
        }
    }
}
