//! Agreement on one block, by rounds of Tendermint.
//!
//! In each round a member prevotes a batch (`propose`), and precommits a batch once 2f+1 members have
//! prevoted it (`precommit`). 2f+1 precommits for one batch in one round are the block's certificate
//! (Tendermint, line 49). These are PBFT's prepare and commit phases.
//!
//! `Rules` wraps the Malachite library's *driver*, which decides which votes to cast. The driver votes
//! for a batch only once it has been handed that batch as a proposal. This file feeds it the other members' votes, and takes each of
//! its own through three steps in order: write it to the disk, seal it after the sync, and send it.

mod decision;
mod precommit;
mod propose;

use std::collections::BTreeMap;

use cordon_ledger::{Batch, Context, Digest, Phase, Round, Seal, Seat, SecretKey, Signature, Time};

use self::decision::Decision;
use crate::batches::Batches;
use crate::choice::NamedEntries;
use crate::config::{CONTESTED_SENDS_WITHOUT_POLKA, SENDS_WITHOUT_POLKA};
use crate::leaders::Lottery;
use crate::message::{Ballot, Equivocation, Message, Polka, Vote};
use crate::output::Output;
use crate::own_votes::{OwnVotes, Replays};
use crate::pacemaker::Pacemaker;
use crate::peers::Peers;
use crate::pool::Pool;
use crate::precedence::Precedence;
use crate::rules::{CastVote, Rules, Step};
use crate::suspects::Suspects;
use crate::wal::{UnsealedVote, WalRecord};

pub(crate) struct Agreement {
    me: Seat,
    rules: Rules,
    pacemaker: Pacemaker,
    named: NamedEntries,
    precedence: Precedence,
    suspects: Suspects,
    lottery: Lottery,
    /// The leader of the current round, if that round has one. It can change until this member has prevoted.
    leader: Option<Seat>,
    /// The leaders of this round for which this member has fetched proofs.
    fetched_for: Vec<Seat>,
    batches: Batches,
    /// The heads of the batches handed to the driver in this round.
    proposed: Vec<Digest>,
    own_votes: OwnVotes,
    decision: Decision,
    /// Whether this member has replayed every signature in the log, and has written each candidate down.
    pub has_all_evidence: bool,
    pub lag: Time,
    /// Whether this height has seen a nil vote, a second batch or another member's polka.
    contested: bool,
    /// When the current step's wait runs out.
    wake: Option<Time>,
    decided: bool,
    /// Whether this member prevotes nil in round 0, because it may have forgotten a prevote there. A second
    /// prevote could give the round two polkas, and lock correct members on different batches for good.
    pub abstains: bool,
    /// Before this time the member starts no round for signatures alone, unless f+1 seats have voted.
    pub earliest_start: Time,
    /// When this member first voted at this height, or saw that f+1 seats had.
    pub began: Option<Time>,
    /// Double votes that have been found, and not yet passed to the `Member`.
    equivocations: Vec<Equivocation>,
    /// The seats that have sent a forged vote or polka. Their later ones are ignored, since each takes time to check.
    forgers: Vec<Seat>,
}

impl Agreement {
    pub fn new(cx: Context, me: Seat) -> Self {
        let seats = cx.chain.committee().size();
        Self {
            me,
            rules: Rules::new(seats, me),
            pacemaker: Pacemaker::new(seats, cx.now),
            named: NamedEntries::default(),
            precedence: Precedence::default(),
            suspects: Suspects::default(),
            lottery: Lottery::default(),
            leader: None,
            fetched_for: Vec::new(),
            batches: Batches::default(),
            proposed: Vec::new(),
            own_votes: OwnVotes::default(),
            decision: Decision::default(),
            has_all_evidence: false,
            lag: Time::ZERO,
            contested: false,
            wake: None,
            decided: false,
            abstains: false,
            earliest_start: Time::ZERO,
            began: None,
            equivocations: Vec::new(),
            forgers: Vec::new(),
        }
    }

    /// The agreement on the next height. The log has just gained this height's block, which is of `round`.
    pub fn next(&mut self, cx: Context, round: Round, peers: &Peers) -> Self {
        let is_barred = |seat| self.suspects.include(seat) || peers.first_lied(seat).is_some();
        let lottery = std::mem::take(&mut self.lottery).next(cx.chain, round, is_barred);
        Self { lottery, ..Self::new(cx, self.me) }
    }

    /// Puts the driver back in the step and the lock that it had before a restart. The votes that the driver
    /// casts on the way are discarded. Only the `votes` from the disk count, and they are sealed again
    /// after a sync.
    pub fn restore(
        &mut self,
        cx: Context,
        votes: Vec<UnsealedVote>,
        lock: Option<Polka>,
        pool: &Pool,
        out: &mut Vec<Output>,
    ) {
        if let Some(polka) = &lock {
            let head = self.batches.remember(cx, polka.round, &polka.batch);
            self.rules.advance_to(polka.round);
            self.rules.add_polka(polka.round, head, &polka.prevotes);
            self.rules.propose(head);
        }
        if let Some((round, phase)) = votes.iter().map(|vote| (vote.round, vote.phase)).max() {
            self.rules.advance_to(round);
            let behind = |step| {
                step == Step::Propose || (step == Step::Prevote && phase == Phase::Precommit)
            };
            while self.rules.round() == round && behind(self.rules.step()) {
                self.rules.give_up_step();
            }
        }
        self.rules.take_casts();

        for vote in votes {
            let replays = Replays::of(&vote, pool, false);
            self.own_votes.unsynced.push_back((vote, replays));
            out.push(Output::Sync);
        }
    }

    pub fn round(&self) -> Round {
        self.rules.round()
    }

    pub fn leads(&self) -> bool {
        self.leader == Some(self.me)
    }

    pub fn has_voted(&self) -> bool {
        self.own_votes.has_voted()
    }

    /// The batch on which this member is locked, which is the last that it precommitted.
    pub fn locked(&self) -> Option<&Batch> {
        self.batches.get(self.rules.lock()?.1)
    }

    pub fn take_equivocations(&mut self) -> Vec<Equivocation> {
        std::mem::take(&mut self.equivocations)
    }

    /// Checks and counts the new votes in a ballot, and starts to fetch the proofs that they call for.
    pub fn on_ballot(
        &mut self,
        cx: Context,
        seat: Seat,
        ballot: &Ballot,
        pool: &mut Pool,
        peers: &Peers,
    ) {
        if self.forgers.contains(&seat) {
            return;
        }
        self.suspects.on_missed(cx.chain.committee(), seat, ballot.missed);
        for &ticket in &ballot.tickets {
            self.lottery.on_ticket(self.round(), seat, ticket);
        }
        for vote in &ballot.votes {
            self.pacemaker.on_vote(cx.now, seat, (vote.round, vote.phase));
        }
        for vote @ &Vote { round, phase, batch, seal, .. } in &ballot.votes {
            let batch = batch.map(|at| &ballot.batches[usize::from(at)]);
            let earlier = self.rules.vote_of(seat, round, phase);
            // A correct member's seal is the same whenever it repeats a vote, except that a restart can change
            // what it has replayed, and so its seal on a precommit.
            let is_repeat = |(head, known): (Option<Digest>, Seal)| {
                let is_same = |head| self.batches.get(head).is_none_or(|it| Some(it) == batch);
                known == seal || (phase == Phase::Precommit && head.is_some_and(is_same))
            };
            // Votes beyond the next round are not stored, which bounds memory. The `Member` keeps the ballot
            // and offers it again in each new round.
            if round > self.round().next()
                || earlier.is_some_and(|earlier| is_repeat(earlier) || peers.lies(seat))
            {
                continue;
            }
            // A head is costly during a handover, so each one must yield a new vote or expose its sender.
            let cast = CastVote { round, phase, head: batch.map(|it| self.batches.head(cx, it)) };
            let key = cx.chain.committee().key_of(seat);
            let statement =
                cx.chain.vote(round, phase, cast.head).except(cx.chain, &vote.unreplayed);
            if earlier.is_some_and(|(head, _)| head == cast.head)
                || !cx.chain.verify_seal(key, &statement, seal)
            {
                return self.forgers.push(seat);
            }
            if earlier.is_some() {
                return self.check_equivocation(cx, seat, cast, (seal, &vote.unreplayed));
            }
            if let Some(batch) = batch.filter(|_| !peers.lies(seat)) {
                pool.want(cx, seat, batch);
                // A vote of round 0 that arrives after that round adds nothing to the union. Other members have
                // already formed theirs, so an addition would only split the next round.
                if (round > Round(0) || self.round() == Round(0)) && !self.is_suspect(cx, seat) {
                    self.named.add(round, batch, |entry| pool.has_or_wants(entry));
                }
            }
            self.count(cx, seat, cast, batch, vote);
        }
    }

    /// Gives the driver a vote whose seal is known to be valid.
    fn count(
        &mut self,
        cx: Context,
        seat: Seat,
        cast: CastVote,
        batch: Option<&Batch>,
        vote: &Vote,
    ) {
        if cast.phase == Phase::Precommit {
            self.decision.add(seat, cast.head, vote.clone());
        }
        if let Some(batch) = batch {
            self.batches.remember(cx, cast.round, batch);
            if (cast.round, cast.phase) == (Round(0), Phase::Prevote) {
                self.precedence.on_first_prevote(cx.chain, seat, batch);
            }
        }
        self.contested |= batch.is_none() || self.batches.len() > 1;
        self.rules.add_vote(seat, cast, vote.seal);
    }

    /// Records a proof of equivocation if the seat has already cast a different vote in this step.
    fn check_equivocation(
        &mut self,
        cx: Context,
        seat: Seat,
        CastVote { round, phase, head }: CastVote,
        (seal, unreplayed): (Seal, &[Signature]),
    ) {
        if let Some(earlier) = self.rules.vote_of(seat, round, phase).filter(|vote| vote.0 != head)
        {
            let (height, votes) = (cx.chain.height().next(), [earlier, (head, seal)]);
            let first = (phase == Phase::Precommit).then(|| self.decision.unreplayed(round, seat));
            let unreplayed = [first.unwrap_or_default(), unreplayed.to_vec()];
            self.equivocations.push(Equivocation { seat, height, round, phase, votes, unreplayed });
        }
    }

    pub fn on_polka(&mut self, cx: Context, seat: Seat, polka: &Polka, pool: &mut Pool) {
        if self.rules.polka_of(polka.round).is_some()
            || !polka.batch.is_well_formed()
            || self.forgers.contains(&seat)
        {
            return;
        }
        let (round, phase, head) = (polka.round, Phase::Prevote, cx.chain.head(&polka.batch));
        if !cx.chain.verify_quorum(&polka.prevotes, &cx.chain.vote(round, phase, Some(head))) {
            return self.forgers.push(seat);
        }
        pool.want(cx, seat, &polka.batch);
        for (signer, seal) in polka.prevotes.iter() {
            self.check_equivocation(
                cx,
                signer,
                CastVote { round, phase, head: Some(head) },
                (seal, &[]),
            );
            self.pacemaker.observe(signer, (round, phase));
            pool.want(cx, signer, &polka.batch);
        }
        self.batches.remember(cx, round, &polka.batch);
        self.contested = true;
        self.rules.add_polka(round, head, &polka.prevotes);
    }

    /// The oldest vote that was waiting for its sync is now on the disk.
    pub fn on_synced(&mut self) {
        self.own_votes.synced = self.own_votes.unsynced.len().min(self.own_votes.synced + 1);
    }

    /// Seals the synced votes in order, and stops at a precommit for the batch `held_back`.
    pub fn seal_synced(
        &mut self,
        cx: Context,
        key: &SecretKey,
        held_back: Option<&Batch>,
        out: &mut Vec<Output>,
    ) {
        while self.own_votes.synced > 0
            && let Some((UnsealedVote { phase, batch, .. }, _)) = self.own_votes.unsynced.front()
            && (*phase == Phase::Prevote || held_back.is_none() || batch.as_ref() != held_back)
        {
            self.own_votes.synced -= 1;
            self.seal_oldest(cx, key, out);
        }
    }

    /// Seals and sends the oldest unsealed vote, which is on the disk. No vote is sealed anywhere else.
    fn seal_oldest(&mut self, cx: Context, key: &SecretKey, out: &mut Vec<Output>) {
        let Some((unsealed_vote, Replays { unreplayed, is_cumulative })) =
            self.own_votes.unsynced.pop_front()
        else {
            return;
        };
        let (round, phase) = (unsealed_vote.round, unsealed_vote.phase);
        let head = unsealed_vote.batch.as_ref().map(|batch| self.batches.head(cx, batch));
        let statement = cx.chain.vote(round, phase, head).except(cx.chain, &unreplayed);
        let seal = key.seal(cx.chain.fleet().id(), &statement);
        let cumulative = head.filter(|_| is_cumulative).map(|head| {
            key.seal(cx.chain.fleet().id(), &cx.chain.cumulative_precommit(round, head))
        });
        self.pacemaker.observe(self.me, (round, phase));
        self.lottery.on_voted(cx.chain, key, self.me, round);
        unsealed_vote.batch.iter().for_each(|batch| self.named.add(round, batch, |_| true));
        let vote = Vote { round, phase, batch: None, seal, cumulative, unreplayed };
        self.count(
            cx,
            self.me,
            CastVote { round, phase, head },
            unsealed_vote.batch.as_ref(),
            &vote,
        );
        out.extend(unsealed_vote.batch.clone().map(|batch| Output::Voted(phase, batch)));
        self.own_votes.on_sealed(vote, unsealed_vote.batch);
        self.broadcast(cx, head.is_some() && self.contested, out);
    }

    fn broadcast(&mut self, cx: Context, with_polka: bool, out: &mut Vec<Output>) {
        // A traitor can complete a polka at one member alone, which then locks without the others knowing.
        // Passing the polka on keeps that hidden lock from splitting the next round.
        let best = self.rules.polkas().max().filter(|_| with_polka);
        let height = cx.chain.height().next();
        if let Some(polka) = best.and_then(|(round, head)| self.polka(cx, round, head)) {
            out.push(Output::to_others(cx, Message::Polka { height, polka }));
        }
        let missed = self.missed(cx);
        self.suspects.on_missed(cx.chain.committee(), self.me, missed);
        let ballot = self.own_votes.ballot_to_send(cx, self.lag, missed, self.lottery.own.clone());
        out.push(Output::to_others(cx, Message::Ballot(ballot)));
    }

    /// See [`Ballot::missed`].
    fn missed(&self, cx: Context) -> u128 {
        let all = (1 << cx.chain.committee().size()) - 1;
        let seen = |round| {
            self.rules.votes(Round(round), Phase::Prevote).map(|it| 1 << it.0.0).sum::<u128>()
        };
        let rounds = if self.pacemaker.is_late_round(cx) { 0 } else { self.round().0 };
        (0..rounds).fold(0, |missed, round| missed | (all & !seen(round)))
    }

    fn is_suspect(&self, cx: Context, seat: Seat) -> bool {
        self.suspects.include(seat) && !self.pacemaker.is_late_round(cx)
    }

    fn polka(&self, cx: Context, round: Round, head: Digest) -> Option<Polka> {
        let counted = self.rules.votes(round, Phase::Prevote).filter(|vote| vote.1 == Some(head));
        let seals =
            counted.map(|(seat, _, seal)| (seat, seal)).chain(self.rules.polka_seals(round, head));
        let prevotes = cx.chain.committee().gather(seals)?;
        Some(Polka { round, batch: self.batches.get(head)?.clone(), prevotes })
    }

    /// Does all that can be done now. Returns early, with `true`, on entering a new round.
    pub fn advance(
        &mut self,
        cx: Context,
        pool: &mut Pool,
        peers: &Peers,
        out: &mut Vec<Output>,
    ) -> bool {
        self.pacemaker.lag = self.lag;
        self.wake = None;
        if self.decided {
            return false;
        }
        // The driver's pending votes are written first, because a new round may drop their batches.
        self.write_votes(cx, pool, out);
        let is_awaited = |seat| peers.is_worth_awaiting(cx, seat) && !self.suspects.include(seat);
        if let Some(block) = self.decision.block(cx, &self.batches, pool, is_awaited) {
            self.decided = true;
            self.own_votes.stop_resending();
            out.push(Output::Certified(block));
            return false;
        }
        self.rules.advance_to(self.pacemaker.round_of_weak_quorum(cx));
        if self.pacemaker.enter(cx, self.round()) {
            self.leader = None;
            self.fetched_for.clear();
            self.proposed.clear();
            let has_polka = |head| self.rules.polkas().any(|polka| polka.1 == head);
            self.batches.forget_old(self.rules.round(), has_polka);
            return true;
        }
        if self.rules.step() == Step::Propose {
            self.propose(cx, pool, peers);
        }
        if self.rules.step() == Step::Prevote {
            self.precommit(cx, pool, peers);
        }
        self.write_votes(cx, pool, out);
        if self.began.is_none() && (self.has_voted() || self.pacemaker.has_begun(cx)) {
            self.began = Some(cx.now);
        }
        if self.decision.next_tick().is_none() && self.round_is_over(cx, peers) {
            self.rules.advance_to(self.round().next());
            return true;
        }
        if self.own_votes.next_tick().is_some_and(|due| due <= cx.now) {
            let limit =
                if self.contested { CONTESTED_SENDS_WITHOUT_POLKA } else { SENDS_WITHOUT_POLKA };
            self.broadcast(cx, self.own_votes.times_sent() > limit, out);
        }
        false
    }

    /// The number of votes for the most popular batch in a step, and that batch's head.
    fn most_voted(&self, round: Round, phase: Phase) -> Option<(usize, Digest)> {
        let mut tally = BTreeMap::new();
        for head in self.rules.votes(round, phase).filter_map(|vote| vote.1) {
            *tally.entry(head).or_insert(0) += 1;
        }
        tally.into_iter().map(|(head, votes)| (votes, head)).max()
    }

    fn wake_at(&mut self, at: Time) {
        self.wake = Some(self.wake.map_or(at, |wake| wake.min(at)));
    }

    /// Writes each vote that the driver has cast, after the proofs of its batch, and asks for a sync.
    fn write_votes(&mut self, cx: Context, pool: &mut Pool, out: &mut Vec<Output>) {
        for CastVote { round, phase, head } in self.rules.take_casts() {
            let batch = head
                .map(|head| self.batches.get(head).expect("it was proposed in this round").clone());
            batch.iter().for_each(|batch| pool.save_proofs(cx.chain.height().next(), batch, out));
            let unsealed_vote = UnsealedVote { round, phase, batch };
            let replays = Replays::of(&unsealed_vote, pool, self.has_all_evidence);
            let wal_record = match (phase, head) {
                (Phase::Precommit, Some(head)) => WalRecord::Lock(
                    self.polka(cx, round, head).expect("the driver precommits only on a polka"),
                ),
                _ => WalRecord::Vote(unsealed_vote.clone()),
            };
            out.extend([Output::Save(cx.chain.height().next(), wal_record), Output::Sync]);
            self.own_votes.unsynced.push_back((unsealed_vote, replays));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        let others = [self.own_votes.next_tick(), self.decision.next_tick()];
        others.into_iter().flatten().chain(self.wake).min()
    }
}
