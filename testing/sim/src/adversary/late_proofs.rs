//! Traitors name true bugs in their prevotes and withhold the proofs, so that every member gives up
//! waiting. Then they prove one bug to each leader in turn, which proposes it in good faith.

use cordon_host::committee::{self, Ballot};
use cordon_ledger::{Batch, Entry, Phase, Round};

use crate::{World, sandbox};

/// How many rounds before it is proved each bug is named.
const ROUNDS_AHEAD: u32 = 4;

impl World {
    /// Acts once for each round that a correct member begins, while there are bugs left.
    pub(super) fn prove_late(&mut self, ballot: &Ballot) {
        let Some(&committee::Vote { round, .. }) = ballot.votes.last() else { return };
        let (height, spent) = (ballot.height, self.adversary.released);
        if spent >= self.adversary.tactics.late_proofs || round != Round(spent) {
            return;
        }
        let correct = Vec::from_iter(self.members().into_iter().filter(|&it| self.is_honest(it)));
        let [last, next] = [round, round.next()].map(|it| self.leader_among(&correct, it));
        let bug = self.release_bug(&[next]);
        // Round 2 takes what f+1 seats named in round 1. To split it, one member sees that of the first bug.
        let (first, shown) =
            if round == Round(1) { (bug - 1, vec![last]) } else { (bug, self.members()) };
        let entries: Vec<_> = (first..bug + ROUNDS_AHEAD)
            .map(|bug| Entry::Signature(sandbox::signature(bug)))
            .collect();
        for traitor in self.traitors(height) {
            let steps = [(round, Phase::Prevote, Batch::select(&entries))];
            let prevote = self.ballot_with(Vec::new(), traitor, height, &steps);
            self.say(traitor, &shown, &prevote);
        }
    }
}
