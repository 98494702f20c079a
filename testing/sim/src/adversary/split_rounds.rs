//! Traitors spend fresh, true bugs on every round, and show their prevotes to a few members only.
//! Whatever count of prevotes a rule asks for, some members then have it and others do not. That
//! splits every round which no correct member leads, and takes no fine timing.

use cordon_host::committee::Ballot;
use cordon_ledger::{Batch, Entry, Height, Phase, Round};
use rand::seq::IndexedRandom;

use crate::{World, sandbox};

#[derive(Default)]
pub(super) struct SplitRounds {
    /// The last round in which the traitors prevoted.
    through: (Height, Round),
    /// The bugs that they have spent on that height.
    spent: Vec<Entry>,
}

impl World {
    /// Acts once for each round, as the first correct member comes to it.
    pub(super) fn split_rounds(&mut self, ballot: &Ballot) {
        let Some(vote) = ballot.votes.last().filter(|_| self.adversary.tactics.splits_rounds)
        else {
            return;
        };
        let round = if vote.phase == Phase::Prevote { vote.round } else { vote.round.next() };
        let (height, through) = (ballot.height, self.adversary.split_rounds.through);
        if height != self.chain().height().next() || through >= (height, round) {
            return;
        }
        let traitors = self.traitors(height);
        let mut correct = self.members();
        correct.retain(|host| !traitors.contains(host));
        let few: Vec<_> = correct.sample(&mut self.rng, self.plan.f() * 2 / 3).copied().collect();
        // It takes two bugs, since members who follow a traitor's lead pass its bug on.
        let fresh =
            [(); 2].map(|()| Entry::Signature(sandbox::signature(self.release_bug(&traitors))));
        let split_rounds = &mut self.adversary.split_rounds;
        if through.0 != height {
            split_rounds.spent.clear();
        }
        let theirs = ballot.batches.iter().flat_map(Batch::entries);
        let cover: Vec<_> = theirs.chain(&split_rounds.spent).cloned().collect();
        split_rounds.through = (height, round);
        split_rounds.spent.extend(fresh.clone());
        for (traitor, bug) in traitors.into_iter().zip(fresh.iter().cycle()) {
            let batch = Batch::select(cover.iter().chain([bug]));
            let prevote = self.ballot(traitor, height, &[(round, Phase::Prevote, batch)]);
            self.say(traitor, &few, &prevote);
        }
    }
}

/// This took 7.5 s while each of their rounds lengthened the timeouts of the next.
#[test]
fn ten_traitors_who_lead_in_a_row_do_not_lengthen_the_timeouts() {
    use crate::deadlines::{Traitors, Trouble, stream};
    let run = stream(Traitors::SplittingRounds, Trouble::None, crate::ms(1000), 1).unwrap();
    assert!(run.worst().ordered < crate::ms(5500), "{:?}", run.worst());
}
