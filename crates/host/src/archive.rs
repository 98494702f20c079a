//! Evidence outlives the committee that signed it: those who signed keep it for good, and each
//! new member copies what it lacks, slowly, checking it as a signer would. So do a few ordinary
//! hosts for each signature, its custodians, in case every member loses its disk.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use cordon_ledger::{BugId, Case, Context, HostId, Installed, LogIndex, Signature, Standing, Time};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::{Action, Job, Message, Record};

/// Copying must outrun the loss of disks, and yet not trouble an outbreak: so many cases at a
/// time, and a pause that grows with the bytes that come back.
const WINDOW: usize = 16;
const PACE: Time = Time::from_millis(40);
const BYTES_PER_US: u64 = 2;
const PAUSE_MAX: Time = Time::from_secs(2);
/// A case is welcome until this many others have been asked for.
const ASKED_MAX: usize = 8 * WINDOW;
/// A member that has just sat down has better things to do.
const START_AFTER: Time = Time::from_secs(1);
/// Gossip goes first.
const INSTALL_PAUSE: Time = Time::from_millis(300);
const PASS_AGAIN: Time = Time::from_secs(2);

pub(crate) struct Archive {
    held: BTreeSet<Signature>,
    /// What this host should keep, as a member or a custodian, and does not.
    missing: BTreeSet<Signature>,
    /// Where this pass through `missing` has got to.
    last_asked: Option<Signature>,
    /// Newest first.
    asked: VecDeque<Signature>,
    /// The first is in the sandbox.
    replaying: VecDeque<Case>,
    due: Time,
}

impl Archive {
    /// A custodian whose disk has lost a case, or never got it, fetches it again.
    pub fn new(cx: Context, held: BTreeSet<Signature>) -> Self {
        let lacks =
            |&signature: &Signature| is_custodian(cx, signature) && !held.contains(&signature);
        let (missing, due) = (certified(cx).filter(lacks).collect(), cx.now + START_AFTER);
        Self {
            held,
            missing,
            last_asked: None,
            asked: VecDeque::new(),
            replaying: VecDeque::new(),
            due,
        }
    }

    pub fn on_saved(&mut self, signature: Signature) {
        self.missing.remove(&signature);
        self.held.insert(signature);
    }

    pub fn on_seated(&mut self, cx: Context, seated: bool) {
        self.missing.retain(|&signature| is_custodian(cx, signature));
        if seated {
            self.missing.extend(certified(cx).filter(|signature| !self.held.contains(signature)));
        }
        self.due = cx.now + START_AFTER;
    }

    /// A member may have been left out of the quorum.
    pub fn on_installed(&mut self, cx: Context, installed: &Installed, seated: bool) {
        if self.missing.is_empty() {
            (self.due, self.last_asked) = (cx.now + INSTALL_PAUSE, None);
        }
        let all = installed.block.batch.entries().iter().filter_map(|entry| entry.signature());
        let mine = all.filter(|&signature| seated || is_custodian(cx, signature));
        self.missing.extend(mine.filter(|signature| !self.held.contains(signature)));
    }

    pub fn on_tick(&mut self, cx: Context, out: &mut Vec<Action>) {
        if self.next_tick().is_none_or(|due| cx.now < due) {
            return;
        }
        let after = self.last_asked.map_or(Unbounded, Excluded);
        let window: Vec<_> = self.missing.range((after, Unbounded)).take(WINDOW).copied().collect();
        self.last_asked = window.last().copied();
        self.due = cx.now + if self.last_asked.is_some() { PACE } else { PASS_AGAIN };
        for signature in window {
            self.asked.truncate(ASKED_MAX - 1);
            self.asked.push_front(signature);
            match index_of(cx, signature) {
                Some(index) => out.push(Action::FindSigners { signature, index }),
                None => drop(self.missing.remove(&signature)),
            }
        }
    }

    /// Asks one signer, and in case the signers are long gone, a member of this term, one of the
    /// last, and a custodian.
    pub fn on_signers(
        cx: Context,
        signature: Signature,
        signers: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        let members = [cx.chain.committee(), cx.chain.outgoing()]
            .map(|committee| committee.members().choose(rng).map(|member| member.host));
        let to = signers
            .choose(rng)
            .copied()
            .into_iter()
            .chain(members.into_iter().flatten())
            .chain(cx.chain.fleet().custodians(signature).choose(rng).copied())
            .filter(|&host| host != cx.me)
            .collect();
        out.push(Action::Send { to, message: Message::WantEvidence(signature) });
    }

    pub fn on_evidence(&mut self, cx: Context, case: Case, out: &mut Vec<Action>) {
        if !self.asked.contains(&case.signature) {
            return;
        }
        let pause = Time::from_micros(case.input.len() as u64 / BYTES_PER_US);
        self.due = (self.due + pause).min(self.due.max(cx.now + PAUSE_MAX));
        let whole = case.reports.len() == cx.chain.committee().plurality()
            && case.reports.is_sorted_by(|a, b| a.host < b.host);
        if self.missing.contains(&case.signature)
            && self.replaying.len() < 2 * WINDOW
            && self.replaying.iter().all(|other| other.signature != case.signature)
            && whole
            && case.is_sealed(cx.chain)
        {
            self.replaying.push_back(case);
            if self.replaying.len() == 1 {
                self.replay_next(cx, out);
            }
        }
    }

    fn replay_next(&self, cx: Context, out: &mut Vec<Action>) {
        if let Some(case) = self.replaying.front()
            && let Some(build) = cx.chain.services().build(case.signature.build)
        {
            out.push(Action::Replay {
                job: Job::Archive,
                module: build.module.digest,
                input: case.input.clone(),
            });
        }
    }

    pub fn on_replayed(&mut self, cx: Context, bugs: &[BugId], out: &mut Vec<Action>) {
        if let Some(case) =
            self.replaying.pop_front().filter(|case| bugs.contains(&case.signature.bug))
        {
            self.on_saved(case.signature);
            out.push(Action::Save(Record::Evidence(case)));
        }
        self.replay_next(cx, out);
    }

    pub fn next_tick(&self) -> Option<Time> {
        (!self.missing.is_empty()).then_some(self.due)
    }
}

fn is_custodian(cx: Context, signature: Signature) -> bool {
    cx.chain.fleet().custodians(signature).contains(&cx.me)
}

/// Revoked ones too: theirs is the evidence that somebody is most likely to ask for.
fn certified(cx: Context) -> impl Iterator<Item = Signature> {
    cx.chain.services().live().flat_map(|(build, state)| {
        state.enforced.keys().chain(state.revoked.keys()).map(move |&bug| Signature { build, bug })
    })
}

fn index_of(cx: Context, signature: Signature) -> Option<LogIndex> {
    match cx.chain.standing(signature) {
        Standing::Enforced(index) => Some(index),
        Standing::Revoked => {
            cx.chain.services().build(signature.build)?.revoked.get(&signature.bug).copied()
        }
        Standing::Open | Standing::NoSuchBuild => None,
    }
}
