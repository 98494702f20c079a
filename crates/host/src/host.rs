//! The host's state, and what happens to it at a start, at a step and at each new block.

use std::collections::{BTreeMap, VecDeque};

use cordon_committee::{self as committee, Member, Note};
use cordon_gossip::Gossip;
use cordon_intake::{self as intake, Intake};
use cordon_ledger::{
    Block, Chain, Context, Entry, Epoch, Height, HostId, Installed, Order, PublicKey, Round,
    SecretKey, Signature, Time,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::allowance::Allowances;
use crate::archive::Archive;
use crate::catches::Catches;
use crate::modules::Modules;
use crate::roll::RollCall;
use crate::term::TermKeys;
use crate::vouch::Collector;
use crate::{
    Action, Catch, Input, Job, Message, Presence, Protocol, Record, Recovery, Reply, Stage, Ticket,
    Waiting,
};

/// What a host keeps outside its data folder.
#[derive(Clone)]
pub struct Setup {
    pub me: HostId,
    pub identity: SecretKey,
    pub term_keys: Vec<(Epoch, SecretKey)>,
    /// The last [`Action::HighWater`].
    pub high_water: Height,
    /// Whether the host has run before, as far as it knows.
    pub restarted: bool,
    /// About how long a push takes to cross this host's datacenter.
    pub push_time: Time,
    /// Fresh at each start, and secret.
    pub seed: [u8; 32],
}

#[derive(Clone, Debug)]
pub struct Status {
    pub presence: Presence,
    /// For a member that cannot confirm anything: why.
    pub waiting: Option<Waiting>,
    /// For a member: the round that it is in.
    pub round: Option<Round>,
    /// Entries that this member has checked and that are not in the log yet.
    pub pending: usize,
    pub queued: usize,
    pub pursuing: usize,
    pub counts: intake::Counts,
    pub forged_blocks: u64,
}

/// Why a sync was asked for.
pub(crate) enum AfterSync {
    Vote(Epoch),
    Reply(Vec<Ticket>),
    HighWater(Height),
    Erase(Vec<PublicKey>),
}

/// What the parts have asked for and the host has not yet done.
#[derive(Default)]
pub(crate) struct Outbox {
    pub gossip: Vec<cordon_gossip::Output>,
    pub intake: Vec<intake::Output>,
    pub committee: Vec<committee::Output>,
    pub actions: Vec<Action>,
}

pub struct Host {
    pub(crate) me: HostId,
    pub(crate) now: Time,
    pub(crate) chain: Chain,
    pub(crate) gossip: Gossip,
    pub(crate) intake: Intake,
    /// Present while this host holds a seat, has its key and is sure of its log.
    pub(crate) member: Option<Member>,
    pub(crate) roll: RollCall,
    pub(crate) collector: Collector,
    pub(crate) keys: TermKeys,
    pub(crate) catches: Catches,
    pub(crate) modules: Modules,
    pub(crate) archive: Archive,
    pub(crate) allowances: Allowances,
    pub(crate) syncs: VecDeque<AfterSync>,
    pub(crate) out: Outbox,
    pub(crate) rng: StdRng,
    identity: SecretKey,
    /// From the disk, and held back until the host is sure of its log.
    notes: BTreeMap<Height, Vec<Note>>,
    old_catches: Vec<Catch>,
    voted_through: Height,
    /// What the disk says of `roll.lost`.
    saved_lost: Option<bool>,
    /// The epoch for which the host last looked for its seat.
    seated_for: Option<Epoch>,
    /// When the host saw the last whole draw.
    drawn: Time,
    ready: bool,
    overridden: bool,
    forged_blocks: u64,
}

/// Borrows only the chain, so that a part can be changed while it is told the context.
macro_rules! cx {
    ($host:expr) => {
        cordon_ledger::Context { now: $host.now, me: $host.me, chain: &$host.chain }
    };
}
pub(crate) use cx;

impl Host {
    /// The first step does what there is to do at a start.
    pub fn new(now: Time, mut setup: Setup, mut disk: Recovery) -> Self {
        disk.check();
        let mut rng = StdRng::from_seed(setup.seed);
        let mut out = Outbox::default();
        let cx = Context { now, me: setup.me, chain: &disk.chain };
        setup
            .term_keys
            .retain(|(epoch, _)| *epoch > Epoch(0) || disk.first_committee.contains(&cx.me));
        let mut modules = Modules::default();
        modules.follow_log(cx, &mut out.actions);
        Self {
            me: setup.me,
            now,
            gossip: Gossip::new(cx, setup.push_time, StdRng::from_rng(&mut rng), &mut out.gossip),
            intake: Intake::new(setup.identity.clone(), StdRng::from_rng(&mut rng)),
            member: None,
            roll: RollCall::new(cx, &mut rng, setup.high_water, disk.lost, setup.restarted),
            collector: Collector::default(),
            keys: TermKeys::new(setup.term_keys),
            catches: Catches::default(),
            modules,
            archive: Archive::new(cx, disk.evidence),
            allowances: Allowances::default(),
            syncs: VecDeque::new(),
            out,
            rng,
            identity: setup.identity,
            notes: disk.notes,
            old_catches: disk.catches,
            voted_through: disk.voted_through,
            saved_lost: None,
            seated_for: None,
            drawn: now,
            ready: false,
            overridden: false,
            forged_blocks: 0,
            chain: disk.chain,
        }
    }

    pub fn id(&self) -> HostId {
        self.me
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn overlay(&self) -> &cordon_gossip::Overlay {
        self.gossip.overlay()
    }

    /// Whether it has caught up since it started. Once true, always true.
    pub fn is_ready(&self) -> bool {
        self.ready
    }

    pub fn status(&self) -> Status {
        let cx = cx!(self);
        let waiting = match &self.member {
            _ if !self.chain.committee().has(self.me) => None,
            Some(member) => (!member.sees_quorum(cx)).then_some(Waiting::NoQuorum),
            None => self.roll.waiting(cx).or(Some(Waiting::NoKey)),
        };
        let presence = Presence {
            height: self.chain.height(),
            entries: self.chain.last().0,
            epoch: self.chain.committee().epoch(),
            ready: self.ready,
            lost: self.roll.lost,
            voting: self.voted_through > self.chain.height()
                || self.member.as_ref().is_some_and(Member::has_voted),
            paused: waiting.is_some(),
            overridden: self.overridden,
            fetching: !self.modules.has_all(cx),
            run: self.roll.run,
        };
        Status {
            presence,
            waiting,
            round: self.member.as_ref().map(Member::round),
            pending: self.member.as_ref().map_or(0, Member::pending),
            queued: self.intake.queued(),
            pursuing: self.intake.pursuing(),
            counts: self.intake.counts(),
            forged_blocks: self.forged_blocks,
        }
    }

    fn on_input(&mut self, input: Input) {
        let cx = cx!(self);
        match input {
            Input::Tick => {
                self.gossip.on_tick(cx, &mut self.out.gossip);
                self.intake.on_tick(cx, &mut self.out.intake);
                self.modules.on_tick(
                    cx,
                    &self.gossip.overlay().neighbours,
                    &mut self.rng,
                    &mut self.out.actions,
                );
                self.archive.on_tick(cx, &mut self.modules, &mut self.out.actions);
                if let Some(tickets) = self.catches.take_overdue(self.now) {
                    self.sync(AfterSync::Reply(tickets));
                }
            }
            Input::Message { from, message } => self.on_message(from, message),
            Input::Caught { ticket, catch } => self.on_caught(ticket, catch),
            Input::Replayed { job: Job::Intake(job), bugs } => {
                self.intake.on_replayed(cx, job, bugs.as_deref(), &mut self.out.intake);
            }
            Input::Replayed { job: Job::Archive, bugs } => {
                self.archive.on_replayed(cx, &bugs.unwrap_or_default(), &mut self.out.actions);
            }
            Input::Replayed { job: Job::Other(_), .. } => {}
            Input::Overridden(overridden) => self.overridden = overridden,
            Input::Synced => self.on_synced(),
            Input::Served { to, message } => self.answer(to, message),
            Input::Signers { signature, signers } => {
                self.archive.on_signers(
                    cx,
                    signature,
                    &signers,
                    &mut self.rng,
                    &mut self.out.actions,
                );
            }
            Input::TermKey { epoch, key } => self.keys.add(epoch, key),
            Input::Module { digest, loaded } => {
                self.modules.on_loaded(self.now, digest, loaded);
                if let Some(member) = self.member.as_mut().filter(|_| loaded) {
                    member.on_module(cx, digest);
                }
            }
        }
    }

    fn on_caught(&mut self, ticket: Ticket, catch: Catch) {
        let open = match Catches::needs(cx!(self), &catch) {
            Ok(open) => open,
            Err(reply) => return self.out.actions.push(Action::Reply(ticket, reply)),
        };
        let new: Vec<Signature> =
            open.iter().copied().filter(|&s| !self.intake.pursues(s)).collect();
        let stuck = self.syncs.len() >= SYNCS_MAX;
        if stuck || !self.catches.has_room() || !self.intake.has_room(new.len(), catch.input.len())
        {
            return self.out.actions.push(Action::Reply(ticket, Reply::Busy));
        }
        if self.catches.note_saved(&open) {
            self.out.actions.push(Action::Save(Record::Catch(catch.clone())));
        }
        if new.len() == open.len() {
            self.catches.await_marshals(ticket, open);
        } else {
            self.sync(AfterSync::Reply(vec![ticket]));
        }
        for signature in new {
            self.out.actions.push(Action::Reached(signature, Stage::Caught));
            self.intake.on_caught(cx!(self), signature, catch.input.clone(), &mut self.out.intake);
        }
    }

    pub(crate) fn sync(&mut self, then: AfterSync) {
        self.syncs.push_back(then);
        self.out.actions.push(Action::Sync);
    }

    fn on_synced(&mut self) {
        let actions = &mut self.out.actions;
        match (self.syncs.pop_front(), &mut self.member) {
            (Some(AfterSync::Vote(epoch)), Some(member))
                if epoch == self.chain.committee().epoch() =>
            {
                member.on_synced(cx!(self), &mut self.out.committee);
            }
            (Some(AfterSync::Reply(tickets)), _) => {
                actions.extend(
                    tickets.into_iter().map(|ticket| Action::Reply(ticket, Reply::Reported)),
                );
            }
            (Some(AfterSync::HighWater(height)), _) => actions.push(Action::HighWater(height)),
            (Some(AfterSync::Erase(keys)), _) => {
                actions.extend(keys.into_iter().map(Action::EraseTermKey))
            }
            _ => {}
        }
    }

    /// Checks `blocks` and installs them. `from` is `None` for this member's own decision.
    pub(crate) fn extend(&mut self, from: Option<HostId>, blocks: &[Block]) {
        let before = self.chain.committee().clone();
        let (mut done, mut reporters_changed) = (0, false);
        while done < blocks.len() {
            // The first goes alone, so that a forged page costs one certificate and not hundreds.
            let end = if done == 0 { 1 } else { blocks.len() };
            let Ok(run) = self.chain.certify(&blocks[done..end]) else {
                let from = from.expect("a member checks each seal of its own certificate");
                self.forged_blocks += 1;
                self.gossip.on_forged(cx!(self), from, &mut self.out.gossip);
                break;
            };
            for certified in run {
                let draws = self.chain.draws();
                let installed = self.chain.install(certified);
                if draws != self.chain.draws() {
                    self.drawn = self.now;
                }
                reporters_changed |= self.on_installed(installed);
                done += 1;
            }
        }
        if done == 0 {
            return;
        }
        let cx = cx!(self);
        self.gossip.on_installed(cx, from, blocks[..done].to_vec(), &mut self.out.gossip);
        self.roll.on_installed(cx, self.keys.succession(cx, &before));
        self.intake.on_installed(cx);
        if reporters_changed {
            self.intake.on_handover(cx, &mut self.out.intake);
        }
        if blocks
            .iter()
            .flat_map(|block| block.batch.entries())
            .any(|entry| matches!(entry, Entry::Order(_)))
        {
            self.modules.follow_log(cx, &mut self.out.actions);
        }
        let replies = self.catches.on_installed(cx).into_iter();
        self.out.actions.extend(replies.map(|ticket| Action::Reply(ticket, Reply::Reported)));
        // The block goes out before the member's disk is troubled with it.
        self.route_gossip();
        if before.has(self.me) && self.syncs.len() < SYNCS_MAX {
            self.route_committee();
            self.sync(AfterSync::HighWater(self.chain.height()));
        }
    }

    /// Returns whether the block changed who may report.
    fn on_installed(&mut self, installed: Installed) -> bool {
        let cx = cx!(self);
        // This host's seal on a block that its disk has no vote for.
        if !self.roll.is_sure()
            && installed.height > self.voted_through
            && installed.signers().any(|s| s == self.me)
        {
            self.roll.lost = true;
        }
        let handover = installed.committee.epoch() != self.chain.committee().epoch();
        let changes_hosts = |entry: &Entry| matches!(entry, Entry::Order(signed) if matches!(signed.order, Order::Leave(_) | Order::Update { .. }));
        let reporters_changed =
            handover || installed.block.batch.entries().iter().any(changes_hosts);
        self.out.actions.push(Action::Install(installed.clone()));
        self.notes.remove(&installed.height);
        if let Some(member) = &mut self.member {
            if reporters_changed {
                for case in
                    member.give_up_cases(cx, &installed.block.batch, &mut self.out.committee)
                {
                    self.intake.inherit(cx, case, &mut self.out.intake);
                }
            }
            if handover {
                self.member = None;
            } else {
                let notes = self.notes.remove(&installed.height.next()).unwrap_or_default();
                member.on_installed(cx, &installed, self.drawn, notes, &mut self.out.committee);
            }
        }
        self.archive.on_installed(cx, &installed, self.member.is_some());
        reporters_changed
    }

    /// What follows from the host's standing: readiness, its seat, its keys.
    pub(crate) fn take_stock(&mut self) {
        let cx = cx!(self);
        self.roll.advance(cx, &mut self.rng, &mut self.out.actions);
        self.collector.advance(cx, &mut self.out.actions);
        if self.saved_lost.replace(self.roll.lost) != Some(self.roll.lost) {
            self.out.actions.push(Action::Save(Record::Lost(self.roll.lost)));
        }
        if !self.ready && self.roll.ready && self.modules.has_all(cx) {
            self.ready = true;
            for catch in std::mem::take(&mut self.old_catches) {
                for signature in Catches::needs(cx, &catch).unwrap_or_default() {
                    self.intake.on_caught(cx, signature, catch.input.clone(), &mut self.out.intake);
                }
            }
        }
        if !self.ready {
            return;
        }
        self.keys.accept(cx, &self.identity, &mut self.out.actions);
        let epoch = self.chain.committee().epoch();
        let seated = self.chain.committee().has(self.me);
        if (self.roll.is_sure() || !seated) && self.seated_for.replace(epoch) != Some(epoch) {
            let notes = self.notes.remove(&self.chain.height().next()).unwrap_or_default();
            let out = &mut self.out.committee;
            self.member = self.keys.seat(cx).map(|(seat, key)| {
                let forgetful =
                    if self.keys.is_old(&key) { self.roll.forgetful_through() } else { Height(0) };
                Member::new(cx, seat, key, self.drawn, forgetful, notes, out)
            });
            self.archive.on_seated(cx, self.member.is_some());
            if seated {
                self.out.actions.push(Action::Warm(self.chain.committee().hosts().collect()));
            }
            // Not before the handover is on this disk: until then the key may be needed again.
            let expired = self.keys.take_expired(cx);
            if !expired.is_empty() {
                self.sync(AfterSync::Erase(expired));
            }
        }
    }
}

/// Past this many unanswered syncs the disk is stuck, and detectors are told that the host is busy.
const SYNCS_MAX: usize = 1024;

impl Protocol for Host {
    fn step(&mut self, now: Time, input: Input, out: &mut Vec<Action>) {
        self.now = self.now.max(now);
        self.on_input(input);
        self.settle(out);
    }

    fn next_tick(&self) -> Time {
        let others = [
            self.intake.next_tick(),
            self.member.as_ref().map(Member::next_tick),
            self.roll.next_tick(cx!(self)),
            self.collector.next_tick(),
            self.keys.next_tick(),
            self.catches.next_tick(),
            self.modules.next_tick(),
            self.archive.next_tick(),
        ];
        others.into_iter().flatten().fold(self.gossip.next_tick(), Time::min)
    }

    fn host(&self) -> &Host {
        self
    }
}

impl Outbox {
    pub fn send(&mut self, to: Vec<HostId>, message: Message) {
        self.actions.push(Action::Send { to, message });
    }
}
