//! What traitors can do with their term keys, and with the seals that they have overheard.

use cordon_host::committee::{self, Ballot, Polka, Ticket, Vote};
use cordon_host::{Message, gossip};
use cordon_ledger::{
    Batch, Block, Digest, Entry, Epoch, Height, HostId, Phase, Quorum, Round, Seal, Seat,
    SecretKey, Statement,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustc_hash::FxHashMap;

use crate::seals::{KeyName, key};
use crate::{World, sandbox};

type Step = (Round, Phase, Option<Batch>);
pub(super) type Seals = FxHashMap<(HostId, Digest), Seal>;
pub(super) type Tickets = FxHashMap<(HostId, Height, Round), Option<Ticket>>;

impl World {
    pub(super) fn traitors(&self, height: Height) -> Vec<HostId> {
        self.checker.committee(height).hosts().filter(|&host| self.checker.lies(host)).collect()
    }

    /// The key that `host` sits with at `height`. It may have been made for an earlier term.
    pub(super) fn term_key(&self, host: HostId, height: Height) -> SecretKey {
        let committee = self.checker.committee(height);
        let public = committee.members().iter().find(|m| m.host == host).map(|m| m.key);
        let mut keys = (0..=committee.epoch().0).rev().map(|e| key(KeyName::Term(host, Epoch(e))));
        keys.find(|key| Some(key.public()) == public).unwrap_or(key(KeyName::Term(host, Epoch(0))))
    }

    fn seal_vote(&mut self, host: HostId, height: Height, (round, phase, batch): &Step) -> Seal {
        let logged = self.checker.log.get(height.0 as usize - 1);
        let head = batch.as_ref().map(|batch| match logged.map(|logged| &logged.installed) {
            None => self.chain().head(batch),
            Some(it) if it.block.batch == *batch => it.seats().head(batch.after(it.previous).1),
            Some(it) => batch.after(it.previous).1,
        });
        let epoch = self.checker.committee(height).epoch();
        let vote = Statement::Vote { epoch, height, round: *round, phase: *phase, head };
        let fleet = self.chain().fleet().id();
        let name = (host, vote.digest(fleet));
        let known = self.adversary.seals.get(&name).copied();
        let seal = known.unwrap_or_else(|| self.term_key(host, height).seal(fleet, &vote));
        *self.adversary.seals.entry(name).or_insert(seal)
    }

    /// A member's ticket for a round of the next height.
    fn ticket(&mut self, host: HostId, round: Round) -> Option<Ticket> {
        let (height, seat) =
            (self.chain().height().next(), self.chain().committee().seat_of(host)?);
        let known = self.adversary.tickets.get(&(host, height, round)).copied();
        let draw = || Ticket::draw(self.chain(), &self.term_key(host, height), seat, round);
        let ticket = known.unwrap_or_else(draw);
        *self.adversary.tickets.entry((host, height, round)).or_insert(ticket)
    }

    /// Who leads the first round from `round` on that has a leader, if `entrants` show their tickets.
    /// The adversary is lent their keys, so it knows that sooner than a real one could.
    pub(super) fn leader_among(&mut self, entrants: &[HostId], round: Round) -> HostId {
        let round = round.max(Round(3));
        let numbers =
            entrants.iter().filter_map(|&it| Some((self.ticket(it, round)?.number(), it)));
        let winner = numbers.min().map(|it| it.1);
        winner.unwrap_or_else(|| self.members()[committee::leaders(self.chain(), round)[0].index()])
    }

    pub(super) fn ballot(&mut self, host: HostId, height: Height, steps: &[Step]) -> Message {
        let last = steps.last().filter(|_| height == self.chain().height().next());
        let rounds = last.into_iter().flat_map(|step| [step.0, step.0.next()]);
        let tickets = rounds.filter_map(|round| self.ticket(host, round)).collect();
        self.ballot_with(tickets, host, height, steps)
    }

    pub(super) fn ballot_with(
        &mut self,
        tickets: Vec<Ticket>,
        host: HostId,
        height: Height,
        steps: &[Step],
    ) -> Message {
        let mut ballot =
            Ballot { height, batches: Vec::new(), votes: Vec::new(), missed: 0, tickets };
        for step in steps {
            let batch = step.2.as_ref().map(|_| ballot.batches.len() as u8);
            ballot.batches.extend(step.2.clone());
            let seal = self.seal_vote(host, height, step);
            // A cumulative seal that is false must not spoil the block's certificate.
            let cumulative = height.0.is_multiple_of(4).then_some(seal);
            ballot.votes.push(Vote {
                round: step.0,
                phase: step.1,
                batch,
                seal,
                cumulative,
                unreplayed: Default::default(),
            });
        }
        Message::Committee(committee::Message::Ballot(ballot))
    }

    /// Shows `member` alone two different votes of `traitor`'s for one step of the next height.
    pub fn vote_twice(&mut self, traitor: HostId, member: HostId) {
        let height = self.chain().height().next();
        let fake = Entry::Signature(sandbox::signature(sandbox::FIRST_FAKE));
        for batch in [None, Batch::select([&fake])] {
            let message = self.ballot(traitor, height, &[(Round(0), Phase::Prevote, batch)]);
            self.say(traitor, &[member], &message);
        }
    }

    pub(super) fn echo_vote(&mut self, member: HostId, ballot: &Ballot) {
        let Some(vote) = ballot.votes.last() else { return };
        let batch = vote.batch.map(|at| ballot.batches[usize::from(at)].clone());
        let steps = [(vote.round, vote.phase, batch)];
        for traitor in self.traitors(ballot.height) {
            let message = self.ballot(traitor, ballot.height, &steps);
            self.say(traitor, &[member], &message);
        }
    }

    /// Every seal that can be had for `step`, the traitors' first.
    fn seals_for(&mut self, height: Height, step: &Step) -> Vec<(Seat, Seal)> {
        let mut seals: Vec<_> = self
            .traitors(height)
            .into_iter()
            .map(|t| (t, self.seal_vote(t, height, step)))
            .collect();
        let overheard = self.checker.tallies[height.0 as usize - 1].seals.get(step);
        seals.extend(overheard.into_iter().flatten().map(|(&host, &seal)| (host, seal)));
        let committee = self.checker.committee(height);
        seals
            .into_iter()
            .filter_map(|(host, seal)| Some((committee.seat_of(host)?, seal)))
            .collect()
    }

    pub(super) fn reveal(&mut self, height: Height) {
        let steps = self.checker.tallies[height.0 as usize - 1].seals.keys();
        let complete =
            steps.filter(|step| step.2.is_some() && self.checker.can_gather(height, step));
        let Some(step) = complete.choose(&mut self.rng).cloned() else { return };
        let mut seals = self.seals_for(height, &step);
        seals.truncate(2 * self.plan.f() + 1);
        self.show(height, step, seals);
    }

    /// Sends `seals` to some hosts as a polka or a certificate, whether or not they make one.
    fn show(&mut self, height: Height, (round, phase, batch): Step, mut seals: Vec<(Seat, Seal)>) {
        let traitor = self.traitors(height).choose(&mut self.rng).copied();
        let (Some(batch), Some(traitor)) = (batch, traitor) else { return };
        seals.sort();
        let signers = seals.iter().fold(0, |signers, (seat, _)| signers | 1 << seat.0);
        let quorum = Quorum::new(signers, seals.into_iter().map(|(_, seal)| seal).collect());
        let (audience, message) = if phase == Phase::Prevote {
            let polka = Polka { round, batch, prevotes: quorum };
            (self.members(), Message::Committee(committee::Message::Polka { height, polka }))
        } else {
            let blocks = vec![Block::new(batch, round, quorum)];
            let page = gossip::Message::Blocks { first: height, blocks, more: false };
            (self.hosts(), Message::Gossip(page))
        };
        let to = self.some_of(&audience);
        self.say(traitor, &to, &message);
    }

    /// A batch that members have voted for at this height, or one with a bug of the adversary's own.
    pub(super) fn some_batch(&mut self, height: Height) -> Option<Batch> {
        let steps = self.checker.tallies[height.0 as usize - 1].seals.keys();
        let seen = steps.filter_map(|step| step.2.clone()).choose(&mut self.rng);
        let fake = Entry::Signature(sandbox::signature(sandbox::FIRST_FAKE));
        match self.rng.random_range(0..4) {
            0 => None,
            1 => Batch::select(seen.iter().flat_map(Batch::entries).chain([&fake])),
            2 => Batch::select(seen.iter().flat_map(Batch::entries).take(1)),
            _ => seen,
        }
    }

    /// Sends a polka or a certificate that breaks one rule.
    pub(super) fn forge_quorum(&mut self) {
        let (height, quorum) = (self.chain().height().next(), 2 * self.plan.f() + 1);
        let seen = self.checker.tallies[height.0 as usize - 1].seals.keys();
        let seen = seen.choose(&mut self.rng).cloned();
        let mut step =
            seen.unwrap_or_else(|| (Round(0), Phase::Precommit, self.some_batch(height)));
        let mut seals = self.seals_for(height, &step);
        seals.truncate(quorum);
        let Some(&first) = seals.first() else { return };
        match self.rng.random_range(0..5) {
            0 => seals.truncate(quorum - 1),
            1 => seals.resize(quorum, first),
            2 => {
                let absent =
                    (0..self.plan.seats).map(Seat).filter(|&s| seals.iter().all(|x| x.0 != s));
                seals.extend(
                    absent.take(quorum - seals.len()).map(|s| (s, first.1)).collect::<Vec<_>>(),
                );
            }
            3 => step.1 = Phase::Precommit,
            _ => step.0 = step.0.next(),
        }
        self.show(height, step, seals);
    }

    /// The outgoing committee certifies the next block. All its keys are lent for this: they are
    /// worth nothing at a height after the handover.
    pub(super) fn forge_as_outgoing(&mut self, liar: HostId) {
        let Some(last) = self
            .checker
            .log
            .iter()
            .rev()
            .map(|logged| &logged.installed)
            .find(|last| last.committee.epoch() < self.chain().committee().epoch())
        else {
            return;
        };
        let (chain, round) = (self.chain(), Round(0));
        let (epoch, height) = (last.committee.epoch(), chain.height().next());
        let batch = fake_batch();
        let head = Some(chain.head(&batch));
        let vote = Statement::Vote { epoch, height, round, phase: Phase::Precommit, head };
        let seal = |host| self.term_key(host, last.height).seal(chain.fleet().id(), &vote);
        let seals = last.committee.seats().zip(last.committee.hosts().map(seal));
        let certificate = last.committee.gather(seals).expect("every seat gave a seal");
        let blocks = vec![Block::new(batch, round, certificate)];
        let page = gossip::Message::Blocks { first: height, blocks, more: false };
        self.say(liar, &self.hosts(), &Message::Gossip(page));
    }

    /// Hosts that are retired, or were broken into after their term, offer another block for
    /// `height`. Each seals it with every key that it still has.
    pub fn offer_other_history(&mut self, height: Height, to: HostId) {
        let batch = fake_batch();
        let logged = &self.checker.log[height.0 as usize - 1].installed;
        let (committee, head) = (logged.committee.clone(), Some(batch.after(logged.previous).1));
        let (epoch, round, phase) = (committee.epoch(), Round(0), Phase::Precommit);
        let vote = Statement::Vote { epoch, height, round, phase, head };
        let mut seals = Vec::new();
        for (seat, member) in committee.seats().zip(committee.members()) {
            let machine = &self.machines[self.home(member.host)];
            let found = machine.term_keys.iter().find(|(_, key)| key.public() == member.key);
            let key = match found {
                _ if self.checker.lies(member.host) => self.term_key(member.host, height),
                Some((_, key)) => key.clone(),
                None => key(KeyName::Identity(member.host, machine.key_changes)),
            };
            let seal = key.seal(self.chain().fleet().id(), &vote);
            seals.push((key.public() != member.key, seat, seal));
        }
        seals.sort();
        let best =
            seals.into_iter().take(2 * self.plan.f() + 1).map(|(_, seat, seal)| (seat, seal));
        let certificate = committee.gather(best).expect("every seat gave a seal of some kind");
        let blocks = vec![Block::new(batch, round, certificate)];
        let page = Message::Gossip(gossip::Message::Blocks { first: height, blocks, more: true });
        committee.hosts().for_each(|member| self.say(member, &[to], &page));
    }
}

pub(super) fn fake_batch() -> Batch {
    Batch([Entry::Signature(sandbox::signature(sandbox::FIRST_FAKE))].into())
}
