//! Real hosts in virtual time, beside liars that a test plays by hand. Unlike the simulator's, a replay
//! here takes as long as its input says. There is no loss, and by default every host has cores to spare.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cordon_host::*;
use cordon_ledger::*;

/// A committee that does not rotate while a test runs.
pub const HOUR: Time = Time::from_secs(3600);

pub const fn ms(millis: u64) -> Time {
    Time::from_millis(millis)
}

pub fn key(label: &str, host: HostId, epoch: u64) -> SecretKey {
    SecretKey::from_seed(Digest::of(label, &(host, epoch)).0)
}

pub fn signature(bug: u16) -> Signature {
    Signature { build: BuildId(0), bug: u128::from(bug).to_be_bytes() }
}

/// The replay of an input for this bug gives no verdict.
pub const ABSTAINS: u16 = u16::MAX;

/// An input that trips `bug`, or nothing if that is 0, in a replay of `replay_ms`.
pub fn input(bug: u16, replay_ms: u16, bytes: usize) -> Bytes {
    [&bug.to_be_bytes()[..], &replay_ms.to_be_bytes(), &vec![0; bytes]].concat().into()
}

fn replay(input: &[u8]) -> (Vec<BugId>, Time) {
    let [bug, takes] = [0, 2].map(|at| u16::from_be_bytes([input[at], input[at + 1]]));
    (Vec::from_iter((bug > 0).then(|| signature(bug).bug)), ms(takes.into()))
}

/// No liar here forges a seal, so checking them would only take time.
struct Credulous;

thread_local! {
    static SEALS_CHECKED: Cell<usize> = const { Cell::new(0) };
}

impl Verifier for Credulous {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        SEALS_CHECKED.set(SEALS_CHECKED.get() + claims.len());
        true
    }
}

/// 31 seats and 12 datacenters, 80 ms between the farthest.
pub fn genesis(hosts: u32, rotate_every: Time) -> Chain {
    genesis_with(hosts, rotate_every, Vec::new(), 1)
}

/// The same with further `services`, and with one host in `per_eligible` eligible.
pub fn genesis_with(
    hosts: u32,
    rotate_every: Time,
    mut services: Vec<Module>,
    per_eligible: u32,
) -> Chain {
    services.insert(0, Module { name: "toy".into(), digest: Digest::default(), bytes: 1 });
    let genesis = Genesis {
        operators: vec![Operator { key: Some(key("", HostId(0), 0).public()), link: [0; 32] }],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: 31,
        seed: Digest::default(),
        round_trip: ms(80),
        rotate_every,
        replace_after: Time::from_secs(3600),
        retention: Default::default(),
        datacenters: (0..12).map(|number| format!("dc{number}")).collect(),
        services,
    };
    let record = |id: u32| {
        let [identity, term] = ["identity", "term"].map(|label| key(label, HostId(id), 0).public());
        let address = ([127, 0, 0, 1], 1).into();
        HostRecord::new(
            identity,
            [0; 32],
            term,
            address,
            (id * 12 / hosts) as u8,
            id.is_multiple_of(per_eligible),
        )
    };
    let roster = Roster::draft(genesis, &Vec::from_iter((0..hosts).map(record))).unwrap();
    Chain::new(Arc::new(roster), Arc::new(Credulous))
}

/// Whether the host is among a random `percent` of the fleet, and has no seat.
pub fn lies(chain: &Chain, host: HostId, percent: u64) -> bool {
    !chain.committee().has(host) && Digest::of("lies", &host).word(0) % 100 < percent
}

/// Gets each message that reaches a liar: the world, the liar, the sender and the message.
pub type Liars = Box<dyn FnMut(&mut World, HostId, HostId, Message)>;

/// A core for which hosts queue. In its turn a host reads all its messages, and then its timers fire.
#[derive(Default)]
pub struct Core {
    pub hosts: BTreeSet<HostId>,
    pub turn_takes: Time,
    pub turns: usize,
    free_at: Time,
    next_turns: BTreeMap<HostId, Time>,
}

impl Core {
    /// When a host gets to an input that has come `now`. As in the agent, a branch goes first.
    fn turn(&mut self, now: Time, host: HostId, is_branch: bool) -> Time {
        let turn = self.next_turns.entry(host).or_default();
        if *turn + Time::from_nanos(1) < now {
            self.free_at = self.free_at.max(now) + self.turn_takes;
            *turn = if is_branch { now + self.turn_takes } else { self.free_at };
            self.turns += 1;
        }
        *turn
    }
}

pub struct World {
    now: Time,
    genesis: Chain,
    /// The correct hosts. Every other host is a liar, and is silent unless `liars` speaks for it.
    pub hosts: BTreeMap<HostId, Host>,
    pub liars: Option<Liars>,
    /// These hosts reach each other, and no one else.
    pub cut_off: BTreeSet<HostId>,
    /// These hosts get no core until that time.
    pub stalled: (BTreeSet<HostId>, Time),
    /// These hosts share one core, on which they take turns.
    pub crowded: Core,
    /// These hosts hear nothing, and are still heard.
    pub deaf: BTreeSet<HostId>,
    /// The size of all the inputs that have been sent to members in candidates.
    pub candidate_bytes: usize,
    /// How many requests for blocks or a certificate ordinary hosts have sent to the first committee.
    pub pulls_from_members: usize,
    /// How long each ordinary host takes to get a message out, as if it had to wait for a core.
    pub relay_takes: Time,
    /// How much longer a proof takes to arrive, as if it waited in a queue, and how many have been sent.
    pub proof_takes: Time,
    pub proofs: usize,
    /// The processor time that a host is said to have spent on reading each page that it serves.
    pub page_takes: Time,
    /// How many pages hosts have read.
    pub page_reads: u32,
    /// How many requests for a part of a module have been granted.
    pub module_reads: usize,
    /// The file of a module that only `holders` have, and the bytes of it that each host has sent.
    pub file: Option<(Bytes, Vec<Digest>)>,
    pub holders: BTreeSet<HostId>,
    /// The hosts that have been shown its first chunk, which counts as its head.
    pub heads: BTreeSet<HostId>,
    pub module_bytes: BTreeMap<HostId, usize>,
    /// These members get no candidate but as a proof.
    pub miss_candidates: BTreeSet<HostId>,
    /// Whether every ballot is lost, so that nothing is ordered.
    pub loses_ballots: bool,
    /// How many messages of each of intake's kinds correct hosts have sent.
    pub sent: BTreeMap<&'static str, usize>,
    /// How many messages each host has been sent.
    pub received: BTreeMap<HostId, usize>,
    /// How many seals each host has checked, apart from those in aggregates.
    pub seals_checked: BTreeMap<HostId, usize>,
    /// How many messages of each of gossip's kinds each host has sent.
    pub gossiped: BTreeMap<(HostId, &'static str), usize>,
    /// These hosts have no core. Their inputs wait here, until the test [gives them a turn](Self::give_turn).
    pub late: BTreeMap<HostId, Vec<Input>>,
    /// These hosts run 0.3.0, as far as gossip goes: they neither read nor send its newer kinds of message.
    pub released: BTreeSet<HostId>,
    /// How many of the messages held blocks.
    pub pages_received: BTreeMap<HostId, usize>,
    /// How many held a certificate, for all hosts together.
    pub certificates_sent: usize,
    /// How much longer each message from a member to an ordinary host takes, by its serial number.
    pub member_takes: fn(u64) -> Time,
    /// How many replays hosts have run for their peers, and how many detections were answered as busy.
    pub replays: usize,
    pub busy_replies: usize,
    /// If there are any, all replays share these cores. Each is busy until the given time.
    pub cores: Vec<Time>,
    /// The messages for each of these hosts wait here, until the test has it [read](Self::step) them.
    pub sockets: BTreeMap<HostId, Vec<(HostId, Message)>>,
    logs: BTreeMap<HostId, Vec<Block>>,
    ticks: BTreeMap<HostId, Time>,
    events: BTreeMap<(Time, u64), (HostId, Input)>,
    serial: u64,
}

impl World {
    /// Starts the correct hosts, and waits until they are ready.
    pub fn start(genesis: &Chain, is_correct: impl Fn(HostId) -> bool) -> Self {
        let mut world = Self::switch_on(genesis, is_correct);
        let ready = world.wait(ms(60_000), |world| world.hosts.values().all(Host::is_ready));
        assert!(ready < ms(60_000), "the world did not start");
        world
    }

    /// Starts the correct hosts, and lets no time pass.
    pub fn switch_on(genesis: &Chain, is_correct: impl Fn(HostId) -> bool) -> Self {
        let (now, genesis) = (Time::ZERO, genesis.clone());
        let (hosts, cut_off, candidate_bytes, logs, ticks, events) = Default::default();
        let mut world = Self {
            now,
            genesis,
            hosts,
            liars: None,
            cut_off,
            stalled: Default::default(),
            crowded: Core::default(),
            deaf: BTreeSet::new(),
            candidate_bytes,
            pulls_from_members: 0,
            relay_takes: Time::ZERO,
            proof_takes: Time::ZERO,
            proofs: 0,
            page_takes: Time::ZERO,
            page_reads: 0,
            module_reads: 0,
            file: None,
            holders: BTreeSet::new(),
            heads: BTreeSet::new(),
            module_bytes: BTreeMap::new(),
            miss_candidates: BTreeSet::new(),
            loses_ballots: false,
            sent: BTreeMap::new(),
            received: BTreeMap::new(),
            seals_checked: BTreeMap::new(),
            gossiped: BTreeMap::new(),
            late: BTreeMap::new(),
            released: BTreeSet::new(),
            pages_received: BTreeMap::new(),
            certificates_sent: 0,
            member_takes: |_| Time::ZERO,
            replays: 0,
            busy_replies: 0,
            cores: Vec::new(),
            sockets: BTreeMap::new(),
            logs,
            ticks,
            events,
            serial: 0,
        };
        for me in Vec::from_iter(world.genesis.fleet().hosts().filter(|&host| is_correct(host))) {
            world.start_host(me);
        }
        world
    }

    /// Starts or restarts a host, with an empty log.
    pub fn start_host(&mut self, me: HostId) {
        self.start_with_note(me, Height(0));
    }

    /// Restarts a host with an empty disk. The note beside its keys tells it of the loss.
    pub fn wipe_host(&mut self, me: HostId) {
        self.logs.remove(&me);
        self.start_with_note(me, self.hosts[&me].chain().height());
    }

    fn start_with_note(&mut self, me: HostId, high_water: Height) {
        let setup = Setup {
            me,
            identity: key("identity", me, 0),
            term_keys: vec![(Epoch(0), key("term", me, 0))],
            high_water,
            limits: Default::default(),
            seed: Digest::of("seed", &(1u64, me)).0,
        };
        let host = Host::new(self.now, setup, Recovery::new(self.genesis.clone())).unwrap();
        self.hosts.insert(me, host);
        self.post(me, Time::ZERO, Input::Date(self.now));
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// The correct hosts that were not on the first committee.
    pub fn ordinary(&self) -> Vec<HostId> {
        self.hosts.keys().copied().filter(|&host| !self.genesis.committee().has(host)).collect()
    }

    fn post(&mut self, to: HostId, after: Time, input: Input) {
        self.serial += 1;
        self.events.insert((self.now + after, self.serial), (to, input));
    }

    /// Sends a message once `after` has passed.
    pub fn send(&mut self, from: HostId, to: HostId, after: Time, message: Message) {
        let is_member = |host| self.genesis.committee().has(host);
        self.certificates_sent += usize::from(matches!(
            message,
            Message::Gossip(gossip::Message::Certificate(_) | gossip::Message::Voucher(_))
        ));
        if let Message::Gossip(gossip::Message::Pull { .. } | gossip::Message::PullCertificate) =
            message
        {
            self.pulls_from_members += usize::from(is_member(to) && !is_member(from));
        }
        let joined = |it| self.hosts[&from].chain().fleet().datacenter_of(it);
        let site = |it| self.genesis.fleet().datacenter_of(it).or_else(|| joined(it)).unwrap();
        let [here, there] = [from, to].map(site);
        let way = Time::from_micros(250) + ms(40) * u32::from(here.abs_diff(there)) / 11;
        if let Message::Module { bytes, .. } = &message {
            *self.module_bytes.entry(from).or_default() += bytes.len();
        }
        let is_proof = matches!(message, Message::Committee(committee::Message::Proof(..)));
        let queued = self.proof_takes * u32::from(is_proof);
        let is_outward = is_member(from) && !is_member(to);
        let queued = queued + (self.member_takes)(self.serial) * u32::from(is_outward);
        self.proofs += usize::from(is_proof);
        *self.received.entry(to).or_default() += 1;
        if let Message::Gossip(message) = &message {
            *self.gossiped.entry((from, message.into())).or_default() += 1;
        }
        if let Message::Gossip(gossip::Message::Blocks { .. }) = message {
            *self.pages_received.entry(to).or_default() += 1;
        }
        self.post(to, after + queued + way, Input::Message { from, message });
    }

    pub fn send_as_operator(&mut self, to: HostId, message: Message) {
        self.post(to, Time::ZERO, Input::Message { from: HostId::of_operator(0), message });
    }

    pub fn detect(&mut self, host: HostId, input: Bytes) {
        let ((bugs, takes), request_id) = (replay(&input), RequestId(self.serial));
        let took = self.on_a_core(takes);
        let detection = Detection { build: BuildId(0), bugs, input, has_reads: false };
        self.post(host, Time::ZERO, Input::Detected { request_id, detection, trimmed: None, took });
    }

    /// How long it is from now until work that `takes` this long is done.
    fn on_a_core(&mut self, takes: Time) -> Time {
        let Some(core) = self.cores.iter_mut().min() else { return takes };
        *core = self.now.max(*core) + takes;
        *core - self.now
    }

    pub fn enforces(&self, host: HostId, bug: u16) -> bool {
        let cx = self.hosts[&host].context();
        cx.enforces(signature(bug)) || cx.chain.ordered_in(signature(bug)).is_some()
    }

    /// Has the first f+1 correct, ordinary hosts detect bug 1. Returns the time to confirm it, or 3 s.
    pub fn outbreak(&mut self, input: &Bytes) -> Time {
        self.ordinary().into_iter().take(11).for_each(|host| self.detect(host, input.clone()));
        self.wait_until_confirmed(1, ms(3000))
    }

    /// How long it takes from now until some host enforces `bug`, or `limit`.
    pub fn wait_until_confirmed(&mut self, bug: u16, limit: Time) -> Time {
        self.wait(limit, |world| world.hosts.keys().any(|&host| world.enforces(host, bug)))
    }

    /// How long it takes from now until `done`, to 5 ms, or `limit`.
    pub fn wait(&mut self, limit: Time, done: impl Fn(&Self) -> bool) -> Time {
        let began = self.now;
        while !done(self) && self.now < began + limit {
            self.run(ms(5));
        }
        self.now - began
    }

    pub fn run(&mut self, time: Time) {
        let end = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (to, input)) = next.remove_entry();
            self.now = at;
            match input {
                Input::Message { .. } if self.deaf.contains(&to) => {}
                Input::Message {
                    from,
                    message:
                        Message::Gossip(
                            gossip::Message::HashedBeat(..)
                            | gossip::Message::HashedPulse(..)
                            | gossip::Message::Voucher(_)
                            | gossip::Message::HandBack(_)
                            | gossip::Message::DoNotHold
                            | gossip::Message::Foster,
                        ),
                } if self.released.contains(&from) || self.released.contains(&to) => {}
                Input::Message { from, .. }
                    if self.cut_off.contains(&from) != self.cut_off.contains(&to) => {}
                Input::Message {
                    message: Message::Intake(intake::Message::Candidate(_)), ..
                } if self.miss_candidates.contains(&to) => {}
                Input::Message {
                    message: Message::Committee(committee::Message::Ballot(_)),
                    ..
                } if self.loses_ballots => {}
                Input::Message { from, message } if self.sockets.contains_key(&to) => {
                    self.sockets.entry(to).or_default().push((from, message))
                }
                Input::Tick if self.late.contains_key(&to) => {}
                input if self.late.contains_key(&to) => {
                    self.late.entry(to).or_default().push(input)
                }
                Input::Tick if self.ticks.get(&to) != Some(&at) => {}
                input if at < self.stalled.1 && self.stalled.0.contains(&to) => {
                    // The hosts get their turns in no useful order, and each reads its socket before its timers fire.
                    let turn = self.stalled.1
                        + Time::from_micros(Digest::of("turn", &to).word(0) % 20_000);
                    self.put_off(to, turn, input)
                }
                input
                    if self.crowded.hosts.contains(&to)
                        && let is_branch = !self.hosts[&to].overlay().leaves.is_empty()
                        && let turn = self.crowded.turn(at, to, is_branch)
                        && at < turn =>
                {
                    self.put_off(to, turn, input)
                }
                input if self.hosts.contains_key(&to) => self.step(to, input),
                Input::Message { from, message } => {
                    let mut liars = self.liars.take();
                    liars.iter_mut().for_each(|liars| liars(self, to, from, message.clone()));
                    self.liars = liars;
                }
                _ => {}
            }
        }
        self.now = end;
    }

    /// A late host does all that it can without waiting. As in the agent, it reads 64 messages at a time.
    pub fn give_turn(&mut self, host: HostId) {
        let mut inputs = self.late.insert(host, Vec::new()).unwrap().into_iter();
        while inputs.len() > 0 {
            inputs.by_ref().take(64).for_each(|input| self.step(host, input));
            if self.hosts[&host].has_unchecked_certificate() {
                self.step(host, Input::Tick);
            }
        }
        while self.hosts[&host].next_tick() <= self.now {
            self.step(host, Input::Tick);
        }
    }

    fn put_off(&mut self, host: HostId, turn: Time, input: Input) {
        let is_tick = matches!(input, Input::Tick);
        self.ticks.extend(is_tick.then_some((host, turn + Time::from_nanos(1))));
        self.post(host, turn + Time::from_nanos(is_tick.into()) - self.now, input)
    }

    pub fn step(&mut self, me: HostId, input: Input) {
        if matches!(input, Input::Tick) {
            self.ticks.remove(&me);
        }
        let (host, mut actions) = (self.hosts.get_mut(&me).unwrap(), Vec::new());
        SEALS_CHECKED.set(0);
        host.step(self.now, input, &mut actions);
        *self.seals_checked.entry(me).or_default() += SEALS_CHECKED.get();
        let due = host.next_tick().max(self.now);
        if self.ticks.get(&me).is_none_or(|&set| due < set) {
            self.ticks.insert(me, due);
            self.post(me, due - self.now, Input::Tick);
        }
        for action in actions {
            match action {
                Action::Send { to, message } => {
                    if let Message::Intake(intake::Message::Candidate(candidate)) = &message {
                        self.candidate_bytes += to.len() * candidate.input.len();
                    }
                    if let Message::Intake(message) = &message {
                        *self.sent.entry(message.into()).or_default() += to.len();
                    }
                    let after = self.relay_takes * u32::from(!self.genesis.committee().has(me));
                    to.into_iter().for_each(|to| self.send(me, to, after, message.clone()))
                }
                Action::Install(it) => self.logs.entry(me).or_default().push(it.block),
                Action::Serve { to, query: Query::Blocks { first, last } } => {
                    self.page_reads += 1;
                    let log = &self.logs[&me][first.0 as usize - 1..last.0 as usize];
                    let blocks = fill_page(log.iter().cloned());
                    let page =
                        gossip::Message::Blocks { first, more: blocks.len() < log.len(), blocks };
                    self.post(
                        me,
                        Time::ZERO,
                        Input::Served {
                            to,
                            message: Some(Message::Gossip(page)),
                            took: self.page_takes,
                        },
                    );
                }
                Action::Serve { to, query } if self.holders.contains(&me) => {
                    let (file, hashes) = self.file.as_ref().unwrap();
                    let message = match query {
                        Query::ModuleHashes(digest) => {
                            transfer::Message::ModuleHashes(digest, hashes.clone()).into()
                        }
                        Query::Module { digest, offset } => {
                            let bytes = file.slice(
                                offset as usize..file.len().min(offset as usize + CHUNK_BYTES),
                            );
                            Message::Module { digest, offset, bytes }
                        }
                        _ => continue,
                    };
                    self.post(
                        me,
                        Time::ZERO,
                        Input::Served { to, message: Some(message), took: Time::ZERO },
                    );
                }
                Action::Serve { query: Query::Module { .. }, .. } => self.module_reads += 1,
                Action::Replay { job, input, .. } => {
                    let (bugs, takes) = replay(&input);
                    let takes = self.on_a_core(takes);
                    self.replays += 1;
                    let bugs = (bugs != [signature(ABSTAINS).bug]).then_some(bugs);
                    self.post(me, takes, Input::Replayed { job, bugs });
                }
                Action::Reply(_, Reply::Busy) => self.busy_replies += 1,
                Action::CheckPage(page) => self.post(me, ms(10), Input::PageChecked(page.check())),
                Action::Sync => self.post(me, ms(4), Input::Synced),
                Action::MakeTermKey(epoch) => {
                    self.post(me, ms(4), Input::TermKey { epoch, key: key("term", me, epoch.0) })
                }
                Action::LoadHead { module, .. } => {
                    self.heads.insert(me);
                    self.post(me, Time::ZERO, Input::Head(module.digest))
                }
                Action::LoadModule { module: Module { digest, .. }, fetched, .. } => {
                    self.holders.extend(fetched.map(|_| me));
                    let loaded = digest == Digest::default() || self.holders.contains(&me);
                    self.post(me, Time::ZERO, Input::Module { digest, loaded })
                }
                _ => {}
            }
        }
    }
}
