//! The `straddle` traitor: it uses true bugs to split every round that no correct member leads.
//!
//! In each round the traitors prevote for what the others have proposed plus a fresh bug, and show
//! that prevote to only a few correct members. Whatever count of prevotes a rule asks for, some
//! members then reach it and others do not.
//!
//! Traitors on different machines must pick the same bugs and the same few members without
//! communicating. Both choices therefore depend only on the log, the height and the round.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use cordon_host::committee::{self, Ballot, Proof};
use cordon_host::{Message, intake};
use cordon_ledger::{
    Batch, Digest, Entry, Height, HostId, Phase, Round, Signature, SignatureState,
};

use super::votes;
use crate::Context;
use crate::forge::Endorsers;

/// Half of the traitors name each of a round's bugs. With a single bug, the correct members that
/// adopt it would bring it to f+1 prevotes, and then every member would propose it.
const BUGS_PER_ROUND: u32 = 2;
/// The bugs of a height's last two rounds may be known without being in the log yet, so they are
/// skipped.
const BUGS_SKIPPED_PER_HEIGHT: u32 = 2 * BUGS_PER_ROUND;
/// How many bugs ahead a traitor searches for one that is already in the log.
const BUGS_SEARCHED: u32 = 32;

pub(super) struct Straddle {
    /// The fresh bugs that are left. Once they run out, the traitor only withholds its votes.
    unspent: Range<u32>,
    /// The exploits that this traitor has looked up, by bug number.
    exploits: BTreeMap<u32, (Signature, Bytes)>,
    height: Height,
    /// The first round of `height` in which this traitor has not prevoted.
    round: Round,
    /// Every entry that has been proposed at `height`, by correct members or by the traitors.
    proposed: BTreeSet<Entry>,
}

impl Straddle {
    pub fn new(bugs: Range<u32>) -> Self {
        let (exploits, height, round, proposed) = Default::default();
        Self { unspent: bugs, exploits, height, round, proposed }
    }

    /// Opens each new height by giving a few members a bug, so that the first round is split too.
    pub fn follow(&mut self, cx: &mut Context) {
        let chain = cx.chain();
        if std::mem::replace(&mut self.height, chain.height().next()) == self.height {
            return;
        }
        let logged =
            |signature| matches!(chain.signature_state(signature), SignatureState::Ordered(_));
        while let Some(last) = (self.unspent.clone().take(BUGS_SEARCHED as usize).rev())
            .find(|&bug| self.exploit(cx, bug).is_some_and(|(signature, _)| logged(signature)))
        {
            self.unspent.start = last + 1 + BUGS_SKIPPED_PER_HEIGHT;
        }
        self.exploits.retain(|&bug, _| bug + BUGS_SEARCHED >= self.unspent.start);
        (self.round, self.proposed) = Default::default();
        if let Some((signature, input)) = self.exploit(cx, self.unspent.start) {
            let candidate =
                Endorsers::witnesses(cx, signature.build).endorse(chain, signature, input);
            let few = self.few(cx, None);
            cx.lie(few, Message::Intake(intake::Message::Candidate(candidate)));
        }
    }

    /// Prevotes in each round as soon as another member's ballot shows that the round is starting.
    pub fn on_ballot(&mut self, cx: &mut Context, ballot: &Ballot) {
        let Some(vote) = ballot.votes.last().filter(|_| ballot.height == self.height) else {
            return;
        };
        self.proposed.extend(ballot.batches.iter().flat_map(Batch::entries).cloned());
        let round = if vote.phase == Phase::Prevote { vote.round } else { vote.round.next() };
        if round >= self.round {
            self.prevote(cx, round);
        }
    }

    /// Proves this traitor's bugs to any member that asks. The bugs are true, so the proofs are
    /// valid.
    pub fn prove(&self, cx: &mut Context, asker: HostId, entries: &[Entry]) {
        for (signature, input) in self.exploits.values() {
            let entry = Entry::Signature(*signature);
            if entries.contains(&entry) {
                let candidate = Endorsers::witnesses(cx, signature.build).endorse(
                    cx.chain(),
                    *signature,
                    input.clone(),
                );
                let proof = committee::Message::Proof(entry, Proof::Candidate(candidate));
                cx.send(vec![asker], Message::Committee(proof));
            }
        }
    }

    fn prevote(&mut self, cx: &mut Context, round: Round) {
        self.round = round.next();
        let first = (self.unspent.start + 1).saturating_add(BUGS_PER_ROUND.saturating_mul(round.0));
        let fresh = (first..first.saturating_add(BUGS_PER_ROUND))
            .map(|bug| Some(Entry::Signature(self.exploit(cx, bug)?.0)));
        let Some(fresh) = fresh.collect::<Option<Vec<_>>>() else { return };
        let rank = cx.members().0.iter().filter(|&&traitor| traitor < cx.me()).count();
        let own = &fresh[rank % fresh.len()];
        let batch = Batch::select(self.proposed.iter().chain([own]));
        let Some(ballot) = votes::seal(cx, (round, Phase::Prevote), batch) else { return };
        cx.lie(self.few(cx, Some(round)), votes::message(ballot));
        self.proposed.extend(fresh);
    }

    /// Two thirds of f correct members, drawn anew for a height's opening and for each round.
    fn few(&self, cx: &Context, round: Option<Round>) -> Vec<HostId> {
        let (_, mut few) = cx.members();
        few.sort_by_cached_key(|host| Digest::of("cordon straddle", &(self.height, round, host)));
        few.truncate(((cx.chain().committee().weak_quorum() - 1) * 2 / 3).max(1));
        few
    }

    fn exploit(&mut self, cx: &Context, bug: u32) -> Option<(Signature, Bytes)> {
        if self.unspent.contains(&bug) && !self.exploits.contains_key(&bug) {
            self.exploits.insert(bug, cx.state.env.exploit(cx.chain(), bug)?);
        }
        self.exploits.get(&bug).cloned()
    }
}
