//! The first step of a round: picks the rule of `choice` that applies, and prevotes its batch.

use cordon_ledger::{Batch, Context, Digest, Phase, Round, Seat};

use super::Agreement;
use crate::choice::{self, Choice};
use crate::peers::Peers;
use crate::pool::Pool;

impl Agreement {
    pub(super) fn propose(&mut self, cx: Context, pool: &mut Pool, peers: &Peers) {
        let is_barred = |seat| self.suspects.include(seat) || peers.lies(seat);
        // Traitors can make a correct seat suspect, so that must not unseat a steward.
        let steward = self.lottery.steward(self.round()).filter(|&seat| !peers.lies(seat));
        // A traitor could otherwise leave one entry out of every block of the term.
        let steward = steward.filter(|_| !pool.has_passed_over(cx));
        self.leader = steward.or(self.lottery.leader(cx.chain, self.rules.round(), is_barred));
        self.fetch_for_led_round(cx, pool);
        let deadline = self.pacemaker.proposal_deadline(cx);
        let choice = match self.choose(cx, pool, peers) {
            Choice::Propose(batch)
                if !cx.chain.nominees().is_empty() && !self.has_polka(&batch) =>
            {
                Choice::Propose(choice::without_early_handover(cx, pool, batch))
            }
            choice => choice,
        };
        match choice {
            Choice::Propose(_) if self.abstains && self.round() == Round(0) => {
                self.rules.give_up_step()
            }
            Choice::Propose(batch) => self.hand_to_driver(cx, &batch),
            Choice::Wait(until) => self.wake_at(until),
            // An idle committee stays in round 0, with no timers and no votes.
            Choice::Nothing if self.round() == Round(0) => {}
            // After a restart it can be idle in a later round, and then waits there for an entry.
            Choice::Nothing if self.is_idle(cx, pool) => {}
            // If the height was begun for entries that have all expired, it rests in this round too.
            Choice::Nothing if pool.len() > 0 && pool.expired() == pool.len() => {}
            Choice::Nothing if cx.now < deadline => self.wake_at(deadline),
            Choice::Nothing => self.rules.give_up_step(),
        }
    }

    /// Whether this member has nothing to order, and no correct member need have voted in this round.
    fn is_idle(&self, cx: Context, pool: &Pool) -> bool {
        let committee = cx.chain.committee();
        let has_voted = |&seat: &Seat| self.pacemaker.has_passed(seat, Phase::Prevote);
        pool.len() == 0
            && self.rules.polkas().next().is_none()
            && committee.seats().filter(has_voted).count() < committee.weak_quorum()
    }

    /// Whether f+1 seats have prevoted for a command that has expired. With the traitors' prevotes that
    /// may be a polka, which would stay good for as long as this height lasts.
    pub fn has_stranded_command(&self, cx: Context, pool: &Pool) -> bool {
        let is_stranded = |round| {
            let backed =
                choice::named_by(cx.chain.committee().weak_quorum(), self.prevoted(Round(round)));
            backed.into_iter().any(|entry| entry.command().is_some() && pool.has_expired(entry))
        };
        pool.expired() > 0 && (0..=self.round().0).any(is_stranded)
    }

    fn has_polka(&self, batch: &Batch) -> bool {
        self.rules.polkas().any(|(_, head)| self.batches.get(head) == Some(batch))
    }

    /// Fetches the proofs that a led round needs: a leader asks for what f+1 seats prevoted in the last
    /// round, and the others ask for the leader's batch. This restarts the wait for those proofs, so it is
    /// done only once for each leader. Traitors could otherwise keep restarting that wait.
    fn fetch_for_led_round(&mut self, cx: Context, pool: &mut Pool) {
        let round = self.round();
        let leader = self.leader.filter(|leader| !self.fetched_for.contains(leader));
        let Some(leader) = leader else { return };
        if leader == self.me {
            self.fetched_for.push(leader);
            let before = self.heeded(cx, Round(round.0 - 1));
            pool.fetcher
                .ask_everyone(cx, choice::named_by(cx.chain.committee().weak_quorum(), before));
        } else if let Some((Some(head), _)) = self.rules.vote_of(leader, round, Phase::Prevote)
            && let Some(batch) = self.batches.get(head)
        {
            self.fetched_for.push(leader);
            pool.fetcher.ask_leader(cx, leader, batch, self.pacemaker.grace(cx));
        }
    }

    fn choose(&self, cx: Context, pool: &Pool, peers: &Peers) -> Choice {
        let (round, highest_polka) = (self.round(), self.rules.polkas().max());
        let follow = |head| match self.batches.get(head) {
            None => Choice::Nothing,
            Some(batch) if self.rules.polkas().any(|polka| polka.1 == head) => {
                choice::checked(cx, pool, batch)
            }
            Some(batch) => choice::led(cx, pool, batch),
        };
        let has_polka_now = highest_polka.is_some_and(|(polka_round, _)| polka_round == round);
        let (leader, deadline) = (self.leader, self.pacemaker.leader_deadline(cx));
        if let Some(leader) = leader.filter(|&leader| leader != self.me && !has_polka_now) {
            match self.rules.vote_of(leader, round, Phase::Prevote) {
                Some((Some(head), _)) if self.is_censored(cx, head) => {}
                Some((Some(head), _)) if !matches!(follow(head), Choice::Nothing) => {
                    return follow(head);
                }
                // A leader is awaited even if it is marked as slow, since it may only have been waiting
                // for the previous leader.
                None if cx.now < deadline && peers.is_worth_awaiting(cx, leader) => {
                    return Choice::Wait(deadline);
                }
                _ => {}
            }
        }
        let entered = self.pacemaker.entered();
        match highest_polka {
            Some((_, head)) => follow(head),
            None if round == Round(0)
                && let Some(at) = pool.signatures_wait(cx, self.earliest_start)
                && !self.pacemaker.has_begun(cx) =>
            {
                Choice::Wait(at)
            }
            None if round == Round(0) => choice::own(cx, pool),
            None if leader == Some(self.me) => {
                choice::lead(cx, pool, self.heeded(cx, Round(round.0 - 1)), entered)
            }
            None if round == Round(2)
                && let Some(choice) = choice::common(
                    cx,
                    pool,
                    &self.precedence,
                    self.heeded(cx, Round(1)),
                    entered,
                ) =>
            {
                choice
            }
            None => self.named.union(cx, pool, &self.precedence, round, entered),
        }
    }

    /// Whether the leader's batch leaves out an entry that a quorum prevoted in the round before, though
    /// the entry would have fitted. Late rounds take any batch, so that a correct leader which cannot fetch
    /// such an entry still ends the height.
    fn is_censored(&self, cx: Context, head: Digest) -> bool {
        let Some(proposed) = self.batches.get(head) else { return false };
        let before = self.heeded(cx, Round(self.round().0 - 1));
        let required = choice::named_by(cx.chain.committee().quorum(), before);
        // Members differ on which signatures are oldest, so the leader may choose any that fill its batch.
        let is_left_out = |signature| !proposed.has_signature(signature);
        let both = Batch::select_by(required.into_iter().chain(proposed.entries()), is_left_out);
        let has_polka = self.rules.polkas().any(|polka| polka.1 == head);
        both.as_ref() != Some(proposed) && !has_polka && !self.pacemaker.is_late_round(cx)
    }

    /// The batches that were prevoted in `round`, once for each seat that prevoted one.
    fn prevoted(&self, round: Round) -> impl Iterator<Item = &Batch> {
        self.rules.votes(round, Phase::Prevote).filter_map(|vote| self.batches.get(vote.1?))
    }

    /// The same, without the prevotes of suspects.
    fn heeded(&self, cx: Context, round: Round) -> impl Iterator<Item = &Batch> {
        let prevotes =
            self.rules.votes(round, Phase::Prevote).filter(move |it| !self.is_suspect(cx, it.0));
        prevotes.filter_map(|vote| self.batches.get(vote.1?))
    }

    /// Makes `batch` a proposal of this round. The member must have checked every entry in it.
    pub(super) fn hand_to_driver(&mut self, cx: Context, batch: &Batch) {
        let head = self.batches.remember(cx, self.round(), batch);
        if !self.proposed.contains(&head) {
            self.proposed.push(head);
            self.rules.propose(head);
        }
    }
}
