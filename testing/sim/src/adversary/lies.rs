//! Messages that are almost right: small changes find more bugs than noise does (ByzzFuzz).

use cordon_host::committee::{self, Ballot, Proof};
use cordon_host::gossip::Message::{Answer, Beat, Have, Poll, WantPulse};
use cordon_host::{Message, freshness, gossip, intake};
use cordon_ledger::{
    Accept, Applicant, Batch, Candidate, Command, Digest, Entry, Height, HostId, Join, Phase,
    Quorum, Report, Round, Statement, Time, encode,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::FIRST_OWN_BUG;
use crate::seals::{KeyName, key};
use crate::{World, sandbox};

impl World {
    pub(super) fn mutate(&mut self, liar: HostId, mut message: Message) -> Vec<u8> {
        let top = self.chain().height().0;
        let other_height = Height(
            *[0, top.saturating_sub(1), top + 1, u64::MAX].choose(&mut self.rng).expect("four"),
        );
        match &mut message {
            _ if self.rng.random_ratio(1, 8) => return self.flip_bits(&message),
            Message::Committee(committee::Message::Ballot(ballot)) => {
                message = self.mutate_ballot(liar, ballot);
            }
            Message::Committee(committee::Message::Heartbeat { height, sequence, .. })
            | Message::Gossip(
                Have(height, sequence)
                | Poll(height, sequence)
                | WantPulse { height, sequence, .. },
            ) => (*height, sequence.number) = (other_height, other_height.0),
            Message::Gossip(Answer(answer)) => {
                (answer.height, answer.sequence.number) = (other_height, other_height.0);
                answer.clock = answer.clock.map(|clock| self.other_clock(clock));
            }
            Message::Gossip(Beat(epoch, beat)) => {
                (beat.height, beat.clock) = (other_height, self.other_clock(beat.clock));
                let key = self.term_key(liar, Height(top).next());
                beat.seal = key.seal(self.chain().fleet().id(), &beat.statement(*epoch));
            }
            Message::Gossip(gossip::Message::Pull { first: height })
            | Message::Gossip(gossip::Message::Blocks { first: height, .. }) => {
                *height = other_height
            }
            Message::Present { presence, .. } => {
                (presence.height, presence.certificate) = (other_height, other_height.0);
                (presence.ready, presence.lost) = (true, self.rng.random_ratio(1, 4));
                presence.voting = self.rng.random_ratio(1, 4);
            }
            Message::Freshness(freshness::Message::HeightAttestation {
                callers,
                progress,
                seal,
            }) => {
                (progress.height, progress.number) = (other_height, other_height.0);
                let attestation = freshness::attestation(self.chain(), *progress, *callers);
                let key = self.term_key(liar, Height(top).next());
                *seal = key.seal(self.chain().fleet().id(), &attestation);
            }
            Message::Freshness(freshness::Message::FreshnessCertificate(freshness_certificate)) => {
                let progress = freshness::Progress { height: other_height, ..Default::default() };
                freshness_certificate.progress.fill(progress)
            }
            Message::Intake(said @ intake::Message::Want(_)) => {
                *said = intake::Message::Adopted(said.signature());
            }
            Message::Intake(said @ intake::Message::Adopted(_)) => {
                *said = intake::Message::Want(said.signature());
            }
            Message::Submit(Entry::Accept(accept)) => **accept = self.accept(liar, liar),
            _ => return self.flip_bits(&message),
        }
        encode(&message)
    }

    fn other_clock(&mut self, clock: u64) -> u64 {
        let near = [clock.saturating_sub(3000), clock, clock.saturating_add(400)];
        *[&near[..], &[0, u64::MAX]].concat().choose(&mut self.rng).expect("five")
    }

    /// Adds fakes to an answer to a recovery query, before and after the true signatures. Drops other messages.
    pub(super) fn name_false_unordered(&mut self, at: usize, to: &[HostId], message: Message) {
        let Message::Present { nonce, presence, mut unordered } = message else { return };
        let count = self.adversary.tactics.false_unordered;
        let first = self.rng.random_range(sandbox::FIRST_FAKE..u32::MAX - count);
        unordered.extend((first..first + count).map(sandbox::signature));
        unordered.rotate_right(count as usize / 2);
        self.transmit(at, to, &encode(&Message::Present { nonce, presence, unordered }));
    }

    fn flip_bits(&mut self, message: &Message) -> Vec<u8> {
        let mut bytes = encode(message);
        let at = self.rng.random_range(0..bytes.len());
        bytes[at] ^= 1 << self.rng.random_range(0..8);
        bytes
    }

    fn mutate_ballot(&mut self, liar: HostId, ballot: &Ballot) -> Message {
        let (mut height, top) = (ballot.height, self.chain().height().next());
        let of = |at: u8| ballot.batches.get(usize::from(at)).cloned();
        let mut steps: Vec<_> =
            ballot.votes.iter().map(|v| (v.round, v.phase, v.batch.and_then(of))).collect();
        height = height.clamp(Height(1), top);
        if let Some(step) = steps.last_mut() {
            match self.rng.random_range(0..8) {
                0 => step.0 = step.0.next(),
                1 => step.0 = Round(step.0.0.saturating_sub(1)),
                2 => step.0 = Round(self.rng.random()),
                3 => {
                    step.1 =
                        if step.1 == Phase::Prevote { Phase::Precommit } else { Phase::Prevote }
                }
                4 => height = top,
                _ => step.2 = self.some_batch(height),
            }
        }
        self.ballot(liar, height, &steps)
    }

    /// An acceptance in `host`'s name with a key of the adversary's, sealed by `liar`.
    fn accept(&mut self, liar: HostId, host: HostId) -> Accept {
        let other = KeyName::Identity(liar, self.rng.random_range(100..104));
        self.accept_with(liar, host, other)
    }

    fn accept_with(&self, liar: HostId, host: HostId, name: KeyName) -> Accept {
        let (epoch, public) = (self.chain().committee().epoch().next(), key(name).public());
        let statement = Statement::Accept { epoch, key: public };
        let seal = key(KeyName::Identity(liar, 0)).seal(self.chain().fleet().id(), &statement);
        Accept { host, epoch, key: public, seal }
    }

    /// A lying nominee's true acceptance reaches every member now, whatever the adversary's tactics.
    pub(crate) fn accept_seat(&mut self, liar: HostId) {
        let name = KeyName::Term(liar, self.chain().committee().epoch().next());
        let entry = Entry::Accept(Box::new(self.accept_with(liar, liar, name)));
        self.say(liar, &self.members(), &Message::Submit(entry));
    }

    /// A candidate with reports by these hosts, who need not have replayed anything.
    fn candidate(&self, bug: u32, mut reporters: Vec<HostId>) -> Candidate {
        let (signature, input) =
            (sandbox::active_signature(self.chain(), bug), sandbox::input(bug, 0));
        let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
        let name = |host| KeyName::Identity(self.machines[self.home(host)].identity, 0);
        let seal = |host| key(name(host)).seal(self.chain().fleet().id(), &statement);
        reporters.sort();
        let reports = reporters.into_iter().map(|host| Report { host, seal: seal(host) }).collect();
        Candidate { signature, input, reports }
    }

    /// The adversary gives a true bug of its own to these members alone. Returns the bug.
    ///
    /// Any ordinary host would witness it if asked, so the adversary is lent their reports.
    pub fn release_bug(&mut self, to: &[HostId]) -> u32 {
        self.adversary.released += 1;
        let bug = FIRST_OWN_BUG + self.adversary.released;
        let mut reporters = self.ordinary();
        reporters.truncate(self.plan.f() + 1);
        let candidate = Message::Intake(intake::Message::Candidate(self.candidate(bug, reporters)));
        if let Some(&liar) = self.adversary.liars.choose(&mut self.rng) {
            self.say(liar, to, &candidate);
        }
        bug
    }

    pub(crate) fn forge(&mut self) {
        let Some(&liar) = self.adversary.liars.choose(&mut self.rng) else { return };
        let (height, members) = (self.chain().height().next(), self.members());
        for host in self.hosts() {
            if self.checker.height_of(host).next() < self.chain().height() {
                self.strip_certificates(liar, host);
            }
            let epoch = self.checker.committee(self.checker.height_of(host).next()).epoch();
            if epoch < self.chain().committee().epoch() {
                self.forge_later_certificate(liar, &[host]);
            }
        }
        let (entry, proof) = match self.rng.random_range(0..8) {
            0 if self.chain().committee().epoch().0 > 0 => return self.forge_as_outgoing(liar),
            0..3 => return self.forge_quorum(),
            3..6 => {
                let candidate = self.forge_candidate();
                self.say(
                    liar,
                    &members,
                    &Message::Intake(intake::Message::Candidate(candidate.clone())),
                );
                (Entry::Signature(candidate.signature), Proof::Candidate(candidate))
            }
            6 => self.forge_reconfiguration_vote(),
            _ => (self.forge_submission(liar), Proof::SelfContained),
        };
        // The traitors vote for it, and then offer the proof that they will be asked for.
        let steps = [(Round(0), Phase::Prevote, Batch::select([&entry]))];
        let proof = Message::Committee(committee::Message::Proof(entry, proof));
        for traitor in self.traitors(height) {
            let ballot = self.ballot(traitor, height, &steps);
            self.say(traitor, &members, &ballot);
            self.say(traitor, &members, &proof);
        }
    }

    /// A fake that f+1 liars may back, or a true bug that too few or the wrong hosts do.
    fn forge_candidate(&mut self) -> Candidate {
        let (needed, mut liars) = (self.plan.f() + 1, self.adversary.liars.clone());
        liars.sort_by_key(|&liar| self.chain().committee().has(liar));
        let kind = self.rng.random_range(0..5);
        match kind {
            0 | 1 => liars.truncate(needed),
            2 => liars.truncate(needed - 1),
            3 => liars = vec![liars[0]; needed],
            _ => liars = liars.into_iter().rev().take(needed).collect(),
        }
        self.candidate(if kind < 2 { sandbox::FIRST_FAKE } else { FIRST_OWN_BUG }, liars)
    }

    /// The traitors alone call for a draw, or for a correct member's seat.
    fn forge_reconfiguration_vote(&mut self) -> (Entry, Proof) {
        let (height, committee) = (self.chain().height(), self.chain().committee().clone());
        let (epoch, draw) = (committee.epoch(), self.chain().draws());
        let entry = match committee.hosts().find(|&host| self.is_honest(host)) {
            Some(host) if self.rng.random() => Entry::Replace { epoch, draw, host },
            _ => Entry::Draw { epoch, draw },
        };
        let (statement, mut quorum) =
            (Statement::ReconfigurationVote { epoch, entry: &entry }, Quorum::default());
        for traitor in self.traitors(height.next()) {
            let seal =
                self.term_key(traitor, height.next()).seal(self.chain().fleet().id(), &statement);
            quorum.signers |= committee.seat_of(traitor).map_or(0, |seat| 1 << seat.0);
            quorum.seals.push(seal);
            let (sequence, reconfiguration_votes) =
                (Default::default(), vec![(entry.clone(), seal)]);
            let heartbeat = committee::Message::Heartbeat {
                height,
                sequence,
                reconfiguration_votes,
                unlisted: Vec::new(),
            };
            self.say(traitor, &self.members(), &Message::Committee(heartbeat));
        }
        (entry, Proof::ReconfigurationVote(quorum))
    }

    /// A liar speaks for a nominee, a new host or the operators, or gives a false checkpoint.
    fn forge_submission(&mut self, liar: HostId) -> Entry {
        if let Some(mut checkpoint) = self.chain().due_checkpoint() {
            match self.rng.random() {
                true => checkpoint.state = Digest::default(),
                false => checkpoint.pruned_through = checkpoint.height,
            }
            return Entry::Checkpoint(checkpoint);
        }
        if let Some(mut join) = self.checker.membership.requests.choose(&mut self.rng).cloned()
            && self.rng.random()
        {
            // It repeats a true request, or else puts its own host in one, without the token.
            if self.rng.random() {
                let own = key(KeyName::Identity(liar, u8::MAX));
                let applicant = Applicant { identity: own.public(), ..join.applicant };
                join = Join::new(applicant, self.chain().fleet().id(), &own, &own);
            }
            return Entry::Join(Box::new(join));
        }
        if let Some(nominee) = self.checker.chain.nominees().choose(&mut self.rng).copied() {
            return Entry::Accept(Box::new(self.accept(liar, nominee.host)));
        }
        let mut signed = self.chain().draft(Command::Rotate { entropy: Digest::default() });
        let keys = self.stolen_keys().unwrap_or(vec![(0, KeyName::Identity(liar, 0))]);
        let (fleet, all) = (self.chain().fleet().id(), Vec::from_iter(keys.iter().map(|it| it.0)));
        for (number, name) in keys {
            signed.approve_with_expiries(fleet, number, &key(name), Time::MAX, Vec::new(), &all);
        }
        Entry::Command(Box::new(signed))
    }
}
