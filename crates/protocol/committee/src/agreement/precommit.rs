//! The rest of a round: precommitting, and deciding when to leave for the next round.
//!
//! Tendermint waits out a timeout whenever a step fails. Here an early round ends as soon as the votes
//! that are still to come can change nothing. That affects only speed, never safety.

use cordon_ledger::{Context, Phase, Round, Seat, Time};

use super::Agreement;
use crate::choice::{self, Choice};
use crate::peers::Peers;
use crate::pool::Pool;
use crate::rules::Step;

impl Agreement {
    /// Precommits the batch of this round's polka, whatever this member prevoted (Tendermint, line 36).
    /// Without a polka it precommits nil, on the timeout or as soon as a polka has become unlikely.
    pub(super) fn precommit(&mut self, cx: Context, pool: &Pool, peers: &Peers) {
        let round = self.round();
        let polka = self.rules.polka_of(round).and_then(|head| self.batches.get(head));
        match polka.map(|batch| choice::checked(cx, pool, batch)) {
            Some(Choice::Propose(batch)) => self.hand_to_driver(cx, &batch),
            Some(Choice::Wait(until)) => return self.wake_at(until),
            _ => {}
        }
        let Some(deadline) = self.pacemaker.vote_deadline(cx, Phase::Prevote) else { return };
        let most_prevotes = self.most_voted(round, Phase::Prevote).map_or(0, |(votes, _)| votes);
        let committee = cx.chain.committee();
        let nil_precommits =
            self.rules.votes(round, Phase::Precommit).filter(|vote| vote.1.is_none()).count();
        let hopeless = most_prevotes + self.yet_to_vote(cx, peers, Phase::Prevote)
            < committee.quorum()
            || nil_precommits >= committee.weak_quorum();
        if self.rules.step() == Step::Prevote
            && (hopeless || self.has_timed_out(cx, Phase::Prevote, deadline))
        {
            self.rules.give_up_step();
        }
    }

    /// How many seats have not voted in this phase of the round, and are worth waiting for.
    ///
    /// Traitors can make correct members seem slow or suspect. So a member that has followed a leader awaits their
    /// prevotes all the same, or a correct leader's round could fail.
    fn yet_to_vote(&self, cx: Context, peers: &Peers, phase: Phase) -> usize {
        let led =
            self.leader.and_then(|it| self.rules.vote_of(it, self.round(), Phase::Prevote)?.0);
        let awaits_all =
            phase == Phase::Prevote && led.is_some_and(|it| self.proposed.contains(&it));
        let expected = |&seat: &Seat| {
            seat == self.me
                || (peers.is_worth_awaiting(cx, seat)
                    && (awaits_all
                        || (self.pacemaker.awaits(cx, seat) && !self.is_suspect(cx, seat))))
        };
        cx.chain
            .committee()
            .seats()
            .filter(expected)
            .filter(|&seat| !self.pacemaker.has_passed(seat, phase))
            .count()
    }

    /// Whether this member has every seat's prevote and they make no polka, so that the precommits still to
    /// come can reveal no lock. Nil precommits would prove nothing, because traitors can always send them.
    fn knows_round_failed(&self, cx: Context, peers: &Peers) -> bool {
        let round = self.round();
        let known = self.rules.votes(round, Phase::Prevote).filter(|vote| !peers.lies(vote.0));
        known.count() == cx.chain.committee().size() && self.rules.polka_of(round).is_none()
    }

    pub(super) fn round_is_over(&mut self, cx: Context, peers: &Peers) -> bool {
        // A split in round 0 is the common failure, and leaving that round at once saves a one-way trip.
        // Later rounds wait, so that all members learn of any lock before the next round starts.
        let split_first = self.round() == Round(0) && self.rules.lock().is_none();
        if self.rules.step() == Step::Precommit
            && (split_first
                || (!self.pacemaker.is_late_round(cx) && self.knows_round_failed(cx, peers)))
        {
            return true;
        }
        let Some(deadline) = self.pacemaker.vote_deadline(cx, Phase::Precommit) else {
            return false;
        };
        // A quorum has precommitted. If this member knows the round's polka, the other precommits can reveal
        // no new lock. They still count towards a certificate if they arrive after the round is over.
        let nothing_to_learn = self.rules.polka_of(self.round()).is_some()
            && self.rules.step() == Step::Precommit
            || self.yet_to_vote(cx, peers, Phase::Precommit) == 0;
        // Late rounds run their full time. A committee that is half connected would otherwise race
        // through thousands of rounds, and store the votes of all of them.
        (nothing_to_learn && !self.pacemaker.is_late_round(cx))
            || self.has_timed_out(cx, Phase::Precommit, deadline)
    }

    /// Whether the deadline has passed. If it has not, the member will be woken for it.
    fn has_timed_out(&mut self, cx: Context, phase: Phase, deadline: Time) -> bool {
        if cx.now < deadline {
            self.wake_at(deadline);
        } else {
            self.pacemaker.on_timeout(phase);
        }
        deadline <= cx.now
    }
}
