//! The promises, checked against every action of every host.
//!
//! The checker counts its own quorums and keeps its own record of who sealed what. It asks the code
//! under test only what an entry does to the roster and the committee, and checks that too.

mod checkpoints;
mod confirmations;
mod crossings;
mod leases;
mod lifts;
mod log;
mod membership;
mod revocations;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use cordon_ledger::{
    BugId, BuildId, Chain, Committee, Confirmation, Context, Height, HostId, Installed, PublicKey,
    Sequence, Signature, SignedCommand, Time,
};

use crate::FakeDisk;
use confirmations::{Confirmations, Evidence};
pub(crate) use votes::Tally;
use votes::Voter;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// No two certificates for one height can be put together, and every log is one gap-free log.
    OneLog,
    /// What is installed has the precommits of 2f+1 distinct members of its own epoch, and what is
    /// enforced sooner has their confirmations, from after any revocation.
    Certified,
    /// A correct member votes for and confirms only what it has replayed and f+1 ordinary hosts have reported.
    /// So no fake is installed, and no command that the operator did not give.
    Verified,
    /// A correct member's vote is on its disk before it is sealed, and so is the candidate for what it
    /// confirms. No certificate drops a signature that an earlier one had, and no handover or upgrade does.
    Durable,
    /// A correct member votes once a step, precommits only on a polka, and keeps its lock.
    Consistent,
    /// A host that is ready has all that was saved before it started.
    CaughtUp,
    /// A host that has allowed a request because of a revocation never blocks by an older log.
    Lifted,
    /// A checkpoint is of the state that the log builds. A host that starts from one has checked
    /// the certificate of each signature that it enforces, and whoever can be seated keeps the whole log.
    Checkpoints,
    /// Seats go to distinct, eligible hosts, and a replacement changes only the failed ones.
    /// At most 4f+2 hosts sit under one draw, and failed seats lead to one draw in a term at most.
    Seats,
    /// A host is enrolled only by a command, or once and on the terms of a token that is still live.
    Membership,
    /// Signers, members and evidence replicas keep each signature's candidate, and nobody offers a stale one.
    Evidence,
    /// Once faults stop, all that is owed gets done.
    Progress,
    /// Confirmed in 1 s and installed everywhere in 2 s, unless the faults excuse it.
    Deadline,
    NoPanic,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Broken {
    pub promise: Promise,
    pub how: String,
}

pub type Verdict = Result<(), Broken>;

impl Promise {
    pub fn broken(self, how: String) -> Broken {
        Broken { promise: self, how }
    }

    pub(crate) fn holds(self, holds: bool, how: impl FnOnce() -> String) -> Verdict {
        if holds { Ok(()) } else { Err(self.broken(how())) }
    }
}

impl fmt::Debug for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.how)
    }
}

/// A block of the one log, as the first host installed it.
pub struct Logged {
    pub at: Time,
    pub installed: Installed,
}

/// What the checker has seen of one host.
#[derive(Default)]
struct HostState {
    lies: bool,
    height: Height,
    /// How much of its log is synced.
    synced: Height,
    /// The height that had been saved when the host last started, and the certificate that had been.
    must_reach: Height,
    must_have: Sequence,
    /// The unordered signatures that a quorum or an earlier committee had, when it last started.
    /// Each is settled by a block that has it above the height that it comes with.
    must_enforce: BTreeMap<Signature, Height>,
    /// The signatures that it has enforced since it started, and that its log does not have, likewise.
    enforcing: BTreeMap<Signature, Height>,
    /// The newest certificate on its disk.
    certificate: Sequence,
    list: Option<Confirmation>,
    evidence: Evidence,
    /// The signatures of the log whose candidates the checker has found on its disk since it last started.
    found_on_disk: BTreeSet<(Height, Signature)>,
    /// The signatures that it has sealed or has said that it holds, on this disk or an earlier one.
    confirmed: BTreeSet<Signature>,
    /// The vouchers that it has written, on this disk or an earlier one.
    vouched: BTreeSet<(Signature, cordon_ledger::Epoch)>,
    /// The handovers that were open when the host last started.
    may_finish: BTreeSet<Height>,
    /// How often each peer has answered this start's recovery query, and the shortest log that it
    /// showed.
    answers: BTreeMap<HostId, (u32, Height)>,
    /// After the loss of its disk, the host counts among the f until it has synced this height again.
    forgot_through: Height,
    has_lost_a_disk: bool,
    /// Whether the notes beside its keys have ever gone with a disk. It cannot then know what it lost.
    has_lost_its_notes: bool,
    /// The revocations on whose strength it may have allowed a request, each with its height.
    obeyed: BTreeMap<Signature, Height>,
    replayed: BTreeSet<Signature>,
    /// The identity keys that the log gave it before its latest block.
    identities: Vec<PublicKey>,
    /// The blocks whose certificates it has checked and saved, since it last lost its disk or before.
    checked: BTreeSet<Height>,
    /// The signers that it has named for blocks without a certificate, until the block that covers them.
    awaits_cover: Option<Vec<HostId>>,
    voter: Voter,
}

pub(crate) struct Checker {
    pub chain: Chain,
    pub log: Vec<Logged>,
    /// How many of those blocks are from before the run.
    history: usize,
    pub certified: BTreeMap<Signature, Time>,
    pub confirmations: Confirmations,
    pub decisions: revocations::Decisions,
    /// The newest certificate that has been on the disks of 2f+1 members.
    saved_certificate: Sequence,
    /// The bugs whose detectors were told that their detection was safe.
    pub owed: BTreeSet<(HostId, u32)>,
    pub commands: Vec<SignedCommand>,
    pub transfers: u32,
    /// Whether a disk has been lost while no other member said that it had all the evidence.
    pub has_risked_evidence: bool,
    /// How many blocks correct hosts have taken without certificates of their own.
    pub covered: u32,
    /// How often a host has enforced a certificate of a committee that its log had not reached.
    pub looked_ahead: u32,
    pub membership: membership::Membership,
    /// The votes at each height, from 1.
    pub tallies: Vec<Tally>,
    hosts: Vec<HostState>,
    /// The longest log that has been on the disks of 2f+1 members.
    pub saved: Height,
    /// When each greater height was first on the disks of 2f+1 correct members.
    held: Vec<(Time, Height)>,
    /// Handovers that are certified, but have never been on the disks of 2f+1 outgoing members. To a
    /// member that lacks such a block it looks unfinished, so that member must vote on it, whatever the
    /// next committee has saved.
    open_handovers: BTreeSet<Height>,
    /// Who has been replaced or has left since the last handover. `None` after a whole draw.
    unseated: Option<BTreeSet<HostId>>,
    /// The nominees that have been eligible since they were nominated.
    nominated: BTreeSet<HostId>,
    /// Everyone who has sat under the draw that the committee came from.
    sat: BTreeSet<HostId>,
    /// Whether a failed seat has already led to a draw in this term.
    redrawn: bool,
}

impl Checker {
    pub fn new(chain: Chain) -> Self {
        Self {
            sat: chain.committee().hosts().collect(),
            nominated: BTreeSet::new(),
            redrawn: false,
            chain,
            log: Vec::new(),
            history: 0,
            certified: BTreeMap::new(),
            confirmations: Confirmations::new(),
            decisions: Default::default(),
            saved_certificate: Sequence::default(),
            owed: BTreeSet::new(),
            commands: Vec::new(),
            transfers: 0,
            has_risked_evidence: false,
            covered: 0,
            looked_ahead: 0,
            membership: Default::default(),
            tallies: vec![Tally::default()],
            hosts: Vec::new(),
            saved: Height(0),
            held: Vec::new(),
            open_handovers: BTreeSet::new(),
            unseated: Some(BTreeSet::new()),
        }
    }

    pub fn add_host(&mut self) {
        self.hosts.push(HostState::default());
    }

    fn host_state(&mut self, host: HostId) -> &mut HostState {
        &mut self.hosts[host.0 as usize]
    }

    pub fn mark_liar(&mut self, host: HostId) {
        self.host_state(host).lies = true;
    }

    pub fn lies(&self, host: HostId) -> bool {
        self.hosts.get(host.0 as usize).is_some_and(|host| host.lies)
    }

    pub fn is_faulty(&self, host: HostId, disk: &FakeDisk) -> bool {
        let host_state = &self.hosts[host.0 as usize];
        host_state.lies
            || host_state.synced < host_state.forgot_through
            || self.has_lost_a_candidate(host, disk)
    }

    pub fn has_lost_a_disk(&self, host: HostId) -> bool {
        self.hosts[host.0 as usize].has_lost_a_disk
    }

    /// The committee that certifies the block at `height`, which may be the next.
    pub fn committee(&self, height: Height) -> &Arc<Committee> {
        let logged = self.log.get(height.0 as usize - 1);
        logged.map_or(self.chain.committee(), |logged| &logged.installed.committee)
    }

    fn f(&self) -> usize {
        (usize::from(self.chain.fleet().genesis().committee) - 1) / 3
    }

    /// Whether the members who pass `test`, with every traitor's help, are 2f+1.
    fn could_be_quorum(&self, height: Height, test: impl Fn(HostId) -> bool) -> bool {
        let members = self.committee(height).hosts();
        members.filter(|&member| self.lies(member) || test(member)).count() > 2 * self.f()
    }

    /// The length of the log that `host` has installed.
    pub fn height_of(&self, host: HostId) -> Height {
        self.hosts[host.0 as usize].height
    }

    pub fn on_replayed(&mut self, host: HostId, build: BuildId, bugs: &[BugId]) {
        let signatures = bugs.iter().map(|&bug| Signature { build, bug });
        self.host_state(host).replayed.extend(signatures);
    }

    pub fn on_reported(&mut self, host: HostId, bug: u32) {
        if !self.lies(host) {
            self.owed.insert((host, bug));
        }
    }

    /// The fleet no longer owes this host's detections, since its disk may have held the only copies.
    pub fn excuse(&mut self, host: HostId) {
        self.owed.retain(|&(detector, _)| detector != host);
        self.decisions.promised.retain(|&(detector, ..)| detector != host);
    }

    /// A member is still held to its binding votes, unless the notes beside its keys are lost too, or
    /// more than f members are faulty.
    pub fn on_disk_lost(&mut self, host: HostId, notes_too: bool) {
        self.excuse(host);
        let host_state = self.host_state(host);
        host_state.has_lost_a_disk = true;
        (host_state.evidence, host_state.certificate, host_state.list) = Default::default();
        let held = std::mem::take(&mut host_state.synced);
        host_state.has_lost_its_notes |= notes_too;
        host_state.forgot_through =
            host_state.forgot_through.max(held).max(host_state.voter.forget_first_prevotes());
        if notes_too {
            host_state.obeyed.clear();
            host_state.voter.forget_all();
        }
        let is_behind = |it: &HostState| it.synced < it.forgot_through;
        let members = self.chain.committee().hosts().map(|it| &self.hosts[it.0 as usize]);
        if members.filter(|it| it.lies || is_behind(it)).count() > self.f() {
            self.hosts.iter_mut().filter(|it| is_behind(it)).for_each(|it| it.voter.forget_all());
        }
    }

    pub fn has_lost_its_notes(&self, host: HostId) -> bool {
        self.hosts[host.0 as usize].has_lost_its_notes
    }

    pub fn on_synced(&mut self, host: HostId, height: Height, newest: Option<Confirmation>) {
        let certificate = newest.as_ref().map(|it| it.sequence).unwrap_or_default();
        self.on_synced_list(host, newest);
        let host_state = self.host_state(host);
        (host_state.synced, host_state.certificate) = (height, certificate);
        let has_it = |member: HostId| {
            self.hosts.get(member.0 as usize).is_some_and(|it| it.certificate >= certificate)
        };
        if certificate > self.saved_certificate
            && certificate.number > 0
            && self.could_be_quorum(height.next(), has_it)
        {
            self.saved_certificate = certificate;
        }
        if height > self.saved && self.is_on_a_quorum(height) {
            self.saved = height;
        }
        let open = self.open_handovers.iter().filter(|&&height| !self.is_on_a_quorum(height));
        self.open_handovers = open.copied().collect();
    }

    fn is_on_a_quorum(&self, height: Height) -> bool {
        self.could_be_quorum(height, |member| {
            self.hosts.get(member.0 as usize).is_some_and(|member| member.synced >= height)
        })
    }

    pub fn on_answer(&mut self, host: HostId, from: HostId, height: Height) {
        let (count, lowest) = self.host_state(host).answers.entry(from).or_insert((0, height));
        (*count, *lowest) = (*count + 1, height.min(*lowest));
    }

    /// Whether `height` is an open handover, and 2f fellow members who lack it have answered `host` twice.
    fn must_finish(&self, host: HostId, height: Height) -> bool {
        let host_state = &self.hosts[host.0 as usize];
        let lacks = |member: &HostId| {
            host_state.answers.get(member).is_some_and(|&(count, has)| count > 1 && has < height)
        };
        host_state.may_finish.contains(&height)
            && self.committee(height).others(host).filter(lacks).count() >= 2 * self.f()
    }

    pub fn on_ready(&mut self, host: HostId, cx: Context) -> Verdict {
        self.check_saved(host, cx)?;
        let (height, certificate) = (cx.chain.height(), cx.sequence());
        let HostState { lies, must_reach, must_have, .. } = *self.host_state(host);
        let mut saved =
            self.confirmations.proposed.values().filter(|it| it.list.sequence == must_have);
        let is_in_its_log = saved.any(|it| {
            let is_settled = |&signature: &Signature| {
                !cx.chain.is_open(signature)
                    || cx.chain.ordered_in(signature) > Some(it.list.height)
            };
            it.is_certifiable && it.list.signatures.iter().all(is_settled)
        });
        Promise::CaughtUp.holds(lies || certificate >= must_have || is_in_its_log, || {
            format!(
                "h{host} is ready with {certificate}, and {must_have} was saved before it started"
            )
        })?;
        Promise::CaughtUp.holds(lies || height >= must_reach, || {
            format!("h{host} is ready at #{height}, and #{must_reach} was saved before it started")
        })
    }
}
