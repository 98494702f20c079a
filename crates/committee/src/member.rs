//! One term in one seat.

use std::collections::{BTreeSet, VecDeque};

use cordon_ledger::{
    Batch, Case, Committee, Context, Digest, Entry, Height, HostId, Installed, Order, Phase,
    Replayed, Round, Seat, SecretKey, Signature, Statement, Time,
};

use crate::agreement::Agreement;
use crate::motions::{BEAT_EVERY, Motions, Peers};
use crate::pool::{PROOFS_PER_ASK_MAX, Pool};
use crate::voice::BALLOT_VOTES_MAX;
use crate::{Ballot, Equivocation, Intent, Message, Note, Output, Proof, Spacing};

/// A member whose disk has been stuck this long stops beating, so that it gets replaced.
const DISK_STUCK_AFTER: Time = Time::from_secs(5);
const PARKED_ORDERS_MAX: usize = 8;

pub struct Member {
    seat: Seat,
    key: SecretKey,
    agreement: Agreement,
    pool: Pool,
    peers: Peers,
    motions: Motions,
    spacing: Spacing,
    /// Each seat's furthest ballot, kept for when this member gets to its round or height.
    ballots: Vec<Option<Ballot>>,
    /// When each outstanding sync was asked for, and for which height.
    syncs: VecDeque<(Time, Height)>,
    /// Orders to enrol a module that this member does not have yet.
    parked: VecDeque<(Digest, Entry)>,
    modules: BTreeSet<Digest>,
    forgetful_through: Height,
    beat_at: Time,
    now: Time,
}

/// What a member takes its seat with.
pub struct Term {
    pub seat: Seat,
    pub key: SecretKey,
    /// The last height at which it may have cast a first prevote that its disk does not show.
    pub forgetful_through: Height,
    pub spacing: Spacing,
}

impl Member {
    /// `notes` is what the disk holds for the next height.
    pub fn new(cx: Context, term: Term, notes: Vec<Note>, out: &mut Vec<Output>) -> Self {
        let Term { seat, key, forgetful_through, spacing } = term;
        let seats = cx.chain.committee().size();
        let mut member = Self {
            seat,
            key,
            agreement: Agreement::new(cx, seat),
            pool: Pool::default(),
            peers: Peers::new(seats, cx.now),
            motions: Motions::new(cx.now),
            spacing,
            ballots: vec![None; seats],
            syncs: VecDeque::new(),
            parked: VecDeque::new(),
            modules: BTreeSet::new(),
            forgetful_through,
            beat_at: cx.now,
            now: cx.now,
        };
        member.recall(cx, notes, out);
        member
    }

    fn recall(&mut self, cx: Context, mut notes: Vec<Note>, out: &mut Vec<Output>) {
        self.agreement.abstains = cx.chain.height() < self.forgetful_through;
        // Each start writes the notes again, so where one is damaged its copy comes out of turn.
        notes.sort_by_key(|note| match note {
            Note::Proof(..) => None,
            Note::Vote(vote) => Some((vote.round, vote.phase)),
            Note::Lock(polka) => Some((polka.round, Phase::Precommit)),
        });
        let (mut votes, mut lock) = (Vec::new(), None);
        for note in notes {
            // That a note was read does not show that it is durable: after a failed sync the kernel
            // serves pages that it will never write, and reports the next sync a success.
            out.push(Output::Save(cx.chain.height().next(), note.clone()));
            match note {
                Note::Proof(entry, proof) => self.check(cx, cx.me, entry, proof, out),
                Note::Vote(vote) => votes.push(vote),
                Note::Lock(polka) => {
                    let batch = Some(polka.batch.clone());
                    votes.push(Intent { round: polka.round, phase: Phase::Precommit, batch });
                    lock = Some(polka);
                }
            }
        }
        self.noting_syncs(cx, out, |member, out| member.agreement.restore(cx, votes, lock, out));
    }

    pub fn takes_cases(&self) -> bool {
        self.pool.has_room()
    }

    pub fn holds(&self, signature: Signature) -> bool {
        self.pool.holds(signature)
    }

    pub fn pending(&self) -> usize {
        self.pool.len()
    }

    pub fn round(&self) -> Round {
        self.agreement.round()
    }

    /// Whether it leads its round, as far as it knows.
    pub fn leads(&self, cx: Context) -> bool {
        self.agreement.leads(cx)
    }

    pub fn has_voted(&self) -> bool {
        self.agreement.has_voted()
    }

    /// Whether it has precommitted a block that fills the last seat. That may have been certified
    /// out of its hearing, and the next committee be at work already.
    pub fn may_have_handed_over(&self, cx: Context) -> bool {
        let Some(batch) = self.agreement.locked() else { return false };
        let accepts = |host| batch.entries().iter().any(|entry| is_acceptance(entry, host));
        let nominees = cx.chain.nominees();
        !nominees.is_empty() && nominees.iter().all(|n| n.key.is_some() || accepts(n.host))
    }

    /// Whether 2f+1 members, this one included, have been heard from lately.
    pub fn sees_quorum(&self, cx: Context) -> bool {
        let committee = cx.chain.committee();
        committee.seats().filter(|&seat| self.peers.is_present(cx.now, seat)).count()
            >= committee.quorum()
    }

    pub fn admit(&mut self, cx: Context, replayed: Replayed) {
        self.pool.admit(cx, replayed);
    }

    /// An operator's order or a nominee's acceptance.
    pub fn submit(&mut self, cx: Context, from: HostId, entry: Entry, out: &mut Vec<Output>) {
        // A nominee could seal any number of keys. One is enough.
        let again =
            matches!(&entry, Entry::Accept(accept) if has_accepted(&self.pool, accept.host));
        if !again && self.pool.has_room() {
            self.check(cx, from, entry, Proof::Inside, out);
        }
    }

    /// This host now has the module, and has checked it.
    pub fn on_module(&mut self, cx: Context, digest: Digest) {
        self.modules.insert(digest);
        for (_, entry) in self.parked.iter().filter(|parked| parked.0 == digest) {
            self.pool.admit_sealed(cx, entry.clone(), Proof::Inside);
        }
        self.parked.retain(|parked| parked.0 != digest);
    }

    /// The members that it knows to have lied.
    pub fn convicts(&self, committee: &Committee) -> Vec<HostId> {
        let seats = committee.seats().filter(|&seat| self.peers.lies(seat));
        seats.map(|seat| committee.host_of(seat)).collect()
    }

    /// The host says how long ago the last whole draw was. Call it before [`Member::advance`].
    pub fn set_term_age(&mut self, age: Time) {
        self.motions.term_age = age;
    }

    pub fn convict(&mut self, cx: Context, host: HostId) {
        if let Some(seat) = cx.chain.committee().seat_of(host).filter(|&seat| seat != self.seat) {
            self.peers.convict(cx.now, seat);
        }
    }

    fn check(
        &mut self,
        cx: Context,
        from: HostId,
        entry: Entry,
        proof: Proof,
        out: &mut Vec<Output>,
    ) {
        if self.pool.has(&entry) || cx.chain.admits(&entry).is_err() {
            return;
        }
        let sound = match (&entry, &proof) {
            (Entry::Signature(signature), Proof::Case(case)) if case.signature == *signature => {
                return out.push(Output::Replay { from, case: case.clone() });
            }
            (Entry::Draw { epoch, .. } | Entry::Replace { epoch, .. }, Proof::Motion(quorum)) => {
                cx.chain.verify_quorum(quorum, &Statement::Motion { epoch: *epoch, entry: &entry })
            }
            (Entry::Accept(accept), Proof::Inside) => accept.is_sealed(cx.chain),
            // The chain has checked an order's seals. A module must also be here to be voted for,
            // so that f+1 correct members can serve it.
            (Entry::Order(signed), Proof::Inside) => match &signed.order {
                Order::Enrol(module) if !self.modules.contains(&module.digest) => {
                    out.push(Output::Fetch { from, module: module.clone() });
                    self.parked.retain(|parked| parked.1 != entry);
                    self.parked.truncate(PARKED_ORDERS_MAX - 1);
                    return self.parked.push_front((module.digest, entry.clone()));
                }
                _ => true,
            },
            _ => false,
        };
        if sound {
            self.pool.admit_sealed(cx, entry, proof);
        } else if let Some(seat) = cx.chain.committee().seat_of(from) {
            self.pool.strike(&entry, seat);
        }
    }

    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Output>,
    ) {
        let Some(seat) = cx.chain.committee().seat_of(from) else { return };
        let next = cx.chain.height().next();
        match message {
            Message::Ballot(ballot) if is_well_formed(&ballot) && ballot.height >= next => {
                if ballot.height == next {
                    self.agreement.on_ballot(cx, seat, &ballot, &mut self.pool, &self.peers);
                } else {
                    out.push(Output::Heard(from, Height(ballot.height.0 - 1)));
                }
                let reach = |b: &Ballot| {
                    (b.height, b.votes.iter().map(|vote| (vote.round, vote.phase)).max())
                };
                let kept = &mut self.ballots[seat.index()];
                if kept.as_ref().is_none_or(|kept| reach(kept) < reach(&ballot)) {
                    *kept = Some(ballot);
                }
            }
            Message::Polka { height, polka } if height == next => {
                self.agreement.on_polka(cx, seat, &polka, &mut self.pool);
            }
            Message::Ticket { height, round, ticket }
                if height == next && !self.peers.lies(seat) =>
            {
                self.agreement.on_ticket(cx, seat, round, ticket);
            }
            Message::WantProofs(entries) => {
                for entry in entries.into_iter().take(PROOFS_PER_ASK_MAX) {
                    let proof = self.pool.proof(&entry).cloned();
                    out.extend(
                        proof.map(|proof| Output::Answer(from, Message::Proof(entry, proof))),
                    );
                }
            }
            Message::Proof(entry, proof) if self.pool.wants(&entry, seat) => {
                self.check(cx, from, entry, proof, out)
            }
            Message::Beat { height, motions } => {
                out.push(Output::Heard(from, height));
                self.on_beat(cx, seat, motions);
            }
            Message::Accuse(proof) if self.is_news(cx, &proof) && is_proved(cx, &proof) => {
                self.accuse(cx, proof, out)
            }
            _ => {}
        }
    }

    fn on_beat(&mut self, cx: Context, seat: Seat, motions: Vec<(Entry, cordon_ledger::Seal)>) {
        let is_motion =
            |entry: &&Entry| matches!(entry, Entry::Draw { .. } | Entry::Replace { .. });
        let entries: Vec<Entry> =
            motions.iter().map(|motion| &motion.0).filter(is_motion).cloned().collect();
        self.peers.on_beat(cx.now, seat, motions);
        for entry in entries.into_iter().take(cx.chain.committee().size() + 1) {
            if !self.pool.has(&entry)
                && let Some(quorum) = self.peers.carry(cx, &entry)
            {
                self.pool.admit_sealed(cx, entry, Proof::Motion(quorum));
            }
        }
    }

    fn is_news(&self, cx: Context, proof: &Equivocation) -> bool {
        proof.seat.index() < cx.chain.committee().size()
            && proof.seat != self.seat
            && !self.peers.lies(proof.seat)
    }

    fn accuse(&mut self, cx: Context, proof: Equivocation, out: &mut Vec<Output>) {
        if self.is_news(cx, &proof) {
            self.peers.convict(cx.now, proof.seat);
            out.push(Output::to_others(cx, Message::Accuse(proof)));
        }
    }

    pub fn on_synced(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.syncs.pop_front().is_some_and(|(_, height)| height == cx.chain.height().next()) {
            self.agreement.on_synced(cx, &self.key, out);
        }
    }

    /// The same committee has certified another block. The other arguments are as for `new`.
    pub fn on_installed(
        &mut self,
        cx: Context,
        installed: &Installed,
        notes: Vec<Note>,
        out: &mut Vec<Output>,
    ) {
        let batch = &installed.block.batch;
        self.pool.on_installed(cx, batch, out);
        let began = self.agreement.began.unwrap_or(cx.now);
        self.agreement = Agreement::new(cx, self.seat);
        self.agreement.begins = self.spacing.on_installed(began, batch);
        self.recall(cx, notes, out);
        if batch.entries().iter().any(nominates) {
            self.motions.on_nominated(cx.now);
        }
        self.read_ballots(cx);
    }

    /// The block has changed who may report. Returns the cases that are left, to be made again.
    pub fn give_up_cases(&mut self, installed: &Installed, out: &mut Vec<Output>) -> Vec<Case> {
        self.pool.save_proofs(installed.height, &installed.block.batch, out);
        self.pool.take_cases()
    }

    fn read_ballots(&mut self, cx: Context) {
        for (seat, ballot) in cx.chain.committee().seats().zip(&self.ballots) {
            if let Some(ballot) =
                ballot.as_ref().filter(|ballot| ballot.height == cx.chain.height().next())
            {
                self.agreement.on_ballot(cx, seat, ballot, &mut self.pool, &self.peers);
            }
        }
    }

    /// Does all that can be done now. Call it after any other call, and at [`Member::next_tick`].
    pub fn advance(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.now = cx.now;
        if self.beat_at <= cx.now {
            self.beat(cx, out);
        }
        self.noting_syncs(cx, out, |member, out| {
            while member.agreement.advance(cx, &mut member.pool, &member.peers, out) {
                member.read_ballots(cx);
            }
        });
        self.pool.ask(cx, out);
        for proof in self.agreement.take_equivocations() {
            self.accuse(cx, proof, out);
        }
    }

    fn noting_syncs(
        &mut self,
        cx: Context,
        out: &mut Vec<Output>,
        act: impl FnOnce(&mut Self, &mut Vec<Output>),
    ) {
        let before = out.len();
        act(self, out);
        let syncs = out[before..].iter().filter(|output| matches!(output, Output::Sync));
        self.syncs.extend(syncs.map(|_| (cx.now, cx.chain.height().next())));
    }

    fn beat(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.beat_at = cx.now + BEAT_EVERY;
        if self.syncs.front().is_some_and(|&(asked, _)| cx.now > asked + DISK_STUCK_AFTER) {
            return;
        }
        self.peers.on_beat(cx.now, self.seat, Vec::new());
        let accepted = |host| has_accepted(&self.pool, host);
        let motions = self.motions.review(cx, &self.peers, &self.key, accepted).to_vec();
        self.on_beat(cx, self.seat, motions.clone());
        out.push(Output::to_others(cx, Message::Beat { height: cx.chain.height(), motions }));
    }

    pub fn next_tick(&self) -> Time {
        let others = [self.agreement.next_tick(), self.pool.next_tick(self.now)];
        others.into_iter().flatten().fold(self.beat_at, Time::min)
    }
}

fn has_accepted(pool: &Pool, host: HostId) -> bool {
    pool.entries().any(|entry| is_acceptance(entry, host))
}

fn is_acceptance(entry: &Entry, host: HostId) -> bool {
    matches!(entry, Entry::Accept(accept) if accept.host == host)
}

fn nominates(entry: &Entry) -> bool {
    match entry {
        Entry::Draw { .. } | Entry::Replace { .. } => true,
        Entry::Order(signed) => matches!(signed.order, Order::Rotate { .. } | Order::Leave(_)),
        Entry::Signature(_) | Entry::Accept(_) => false,
    }
}

fn is_well_formed(ballot: &Ballot) -> bool {
    ballot.votes.len() <= BALLOT_VOTES_MAX
        && ballot.batches.len() <= BALLOT_VOTES_MAX
        && ballot.batches.iter().all(Batch::is_well_formed)
        && ballot
            .votes
            .iter()
            .filter_map(|vote| vote.batch)
            .all(|at| usize::from(at) < ballot.batches.len())
}

fn is_proved(cx: Context, proof: &Equivocation) -> bool {
    let Equivocation { seat, height, round, phase, votes } = *proof;
    let committee = cx.chain.committee();
    let sealed = |(head, seal)| {
        let vote = Statement::Vote { epoch: committee.epoch(), height, round, phase, head };
        cx.chain.verify_seal(committee.key_of(seat), &vote, seal)
    };
    votes[0].0 != votes[1].0 && votes.into_iter().all(sealed)
}
