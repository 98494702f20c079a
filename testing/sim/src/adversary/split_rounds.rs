//! Traitors spend fresh, true bugs on every round, and show their prevotes to a few members only.
//! Whatever count of prevotes a rule asks for, some members then have it and others do not. That
//! splits every round which no correct member leads, until the other members say whose prevotes they miss.

use std::collections::BTreeMap;

use cordon_host::Message;
use cordon_host::committee::Ballot;
use cordon_ledger::{Batch, Entry, Height, HostId, Phase, Round};
use rand::seq::IndexedRandom;

use crate::{World, sandbox};

#[derive(Default)]
pub(super) struct SplitRounds {
    /// The last round in which the traitors prevoted.
    through: (Height, Round),
    /// The bugs that they have spent on that height.
    spent: Vec<Entry>,
    /// The last leader's prevote. All get it once it is too late, so that its sender is not suspected, and can win again.
    withheld: Option<(HostId, Message)>,
    /// Who will be the steward, if the height ends in each round.
    heirs: BTreeMap<Round, HostId>,
    steward: Option<HostId>,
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
        correct.retain(|host| !few.contains(host));
        // It takes two bugs, since members who follow a traitor's lead pass its bug on.
        let fresh =
            [(); 2].map(|()| Entry::Signature(sandbox::signature(self.release_bug(&traitors))));
        let winners = (round >= Round(3))
            .then(|| [round, round.next()].map(|it| self.leader_among(&self.members(), it)));
        let last_round = self.log().last().map(|it| it.installed.block.round).unwrap_or_default();
        let split_rounds = &mut self.adversary.split_rounds;
        if through.0 != height {
            let steward = split_rounds.heirs.get(&last_round).copied().or(split_rounds.steward);
            *split_rounds = SplitRounds { steward, ..SplitRounds::default() };
        }
        let heir = winners.map(|it| it[usize::from(split_rounds.steward.is_some())]);
        split_rounds.heirs.extend(heir.map(|it| (round, it)));
        let steward = split_rounds.steward.filter(|_| round == Round(2));
        let theirs = ballot.batches.iter().flat_map(Batch::entries);
        let cover: Vec<_> = theirs.chain(&split_rounds.spent).cloned().collect();
        split_rounds.through = (height, round);
        split_rounds.spent.extend(fresh.clone());
        if let Some((traitor, prevote)) = split_rounds.withheld.take() {
            self.say(traitor, &self.members(), &prevote);
        }
        let leader = winners.map(|it| it[0]).or(steward);
        for (traitor, bug) in traitors.into_iter().zip(fresh.iter().cycle()) {
            let batch = Batch::select(cover.iter().chain([bug]));
            let prevote = self.ballot(traitor, height, &[(round, Phase::Prevote, batch)]);
            self.say(traitor, &few, &prevote);
            if self.adversary.tactics.hides_splits && Some(traitor) != leader {
                let harmless = self.ballot(
                    traitor,
                    height,
                    &[(round, Phase::Prevote, Batch::select(cover.first()))],
                );
                self.say(traitor, &correct, &harmless);
            } else if self.adversary.tactics.hides_splits {
                self.adversary.split_rounds.withheld = Some((traitor, prevote));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use crate::deadlines::{Traitors, Trouble, stream};
    use crate::ms;

    #[test]
    fn traitors_who_lead_in_a_row_do_not_make_the_log_late() {
        (0..16).into_par_iter().for_each(|seed| {
            let run = stream(Traitors::SplittingRounds, Trouble::None, ms(3000), seed).unwrap();
            assert!(run.worst().ordered <= ms(1000), "seed {seed}: {:?}", run.worst());
        });
    }

    /// A stream of bugs splits round 0 of most heights. Without a steward, each of those needs a lot.
    #[test]
    fn once_a_correct_member_has_led_traitors_get_no_more_lots() {
        let led_by_steward = (0..3).into_par_iter().map(|seed| {
            let run =
                stream(Traitors::SplittingUnseen, Trouble::Stream(20), ms(3000), seed).unwrap();
            let count =
                |rounds: fn(u32) -> bool| run.rounds.iter().filter(|it| rounds(it.0)).count();
            assert_eq!(count(|it| it > 2), 1, "seed {seed}: {:?}", run.rounds);
            count(|it| it == 2)
        });
        assert!(led_by_steward.sum::<usize>() >= 4, "the control");
    }

    #[test]
    fn traitors_cannot_hold_the_log_for_two_seconds_by_their_choice_of_seats() {
        (0..8).into_par_iter().for_each(|seed| {
            let run = stream(Traitors::SplittingUnseen, Trouble::None, ms(1), seed).unwrap();
            assert!(
                run.worst().ordered <= ms(2000),
                "committee-14: seed {seed}: {:?}",
                run.worst()
            );
        });
    }

    #[test]
    fn ten_traitors_who_give_themselves_away_one_at_a_time_cost_one_short_round_each() {
        (0..4).into_par_iter().for_each(|seed| {
            let run = stream(Traitors::SplittingUnseen, Trouble::None, ms(1000), seed).unwrap();
            let worst = run.worst();
            assert!(run.rounds.iter().all(|it| it.0 <= 3 + 10), "seed {seed}: {:?}", run.rounds);
            assert!(
                worst.ordered < ms(3000) && worst.enforced < ms(1000),
                "seed {seed}: {worst:?}"
            );
        });
    }
}
