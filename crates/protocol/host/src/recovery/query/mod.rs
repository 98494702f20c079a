//! The recovery query, with which a host that has started learns how much of the log it needs.
//!
//! The query is sent many times. Each sending is a *call*, and has a nonce of its own. (The message
//! `Call` is a different thing: in it, one member relays many hosts' calls to the others.) An
//! answer counts only once this host's log is as long as the answer says, so a lie about a height
//! spoils only that answer. A nominee that will need a query for its seat calls the other nominees
//! before the handover, so that it can vote as soon as it is seated.
//!
//! Safety depends on the rules in [`RecoveryQuery::conclude`] and [`RecoveryQuery::on_installed`].
//! The models `recovery_query`, `handover` and `ready` in `testing/models` were written from them,
//! and must change with them.

mod calls;

use std::collections::{BTreeMap, BTreeSet};

use cordon_committee::Recall;
use cordon_ledger::{Anchor, Context, Digest, Height, HostId, Sequence, Signature, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use super::answers::Answers;
use super::old_disk::OldDisk;
use super::query_schedule::QuerySchedule;
use super::search::LogSearch;
use crate::interface::freshness::FreshnessCertificate;
use crate::interface::{Action, Presence, Waiting};
use crate::membership::Succession;

/// What this host has learned from the committee at the end of its log. A handover can set this
/// back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Knowledge {
    Unsure,
    /// The logs of 2f+1 members were no longer than this host's, so it may vote. But the next block
    /// may have been under way when the host started. The host may have voted on that block, and
    /// the block may be a handover.
    Sure,
    /// The host also knows that no block after this height was under way when it started.
    Settled(Height),
}

/// The most that the query has shown since the start. Nothing sets this back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RecoveryProgress {
    Started,
    /// The host has been sure, though perhaps on the answers of a committee that had handed over.
    HasBeenSure,
    /// The host has all that was saved before it started. It is ready once it has its modules too.
    HasNeededLog,
}

/// What the host finds of its earlier runs, on its disk and beside its keys.
pub(crate) struct EarlierRuns {
    /// The height that its log once had, by the note beside its keys.
    pub high_water: Height,
    /// The last height for which its disk has a vote.
    pub voted_through: Height,
    /// The last height at which it has precommitted a batch.
    pub locked_through: Height,
    /// The height of a binding vote that its disk has lost, by the note beside its keys.
    pub forgotten_vote: Option<Height>,
    /// Whether its disk shows evidence of a loss.
    pub lost: bool,
    /// Whether an earlier start found that this loss was of a block or a vote.
    pub has_forgotten: bool,
    /// Its anchor. The keys of earlier committees may have leaked, so their word shows nothing.
    pub anchor: Anchor,
    /// The date on which it last added a block to its disk.
    pub last_logged: Option<Time>,
}

pub(crate) struct RecoveryQuery {
    /// A random number that names this start of the host.
    run: u64,
    past: EarlierRuns,

    schedule: QuerySchedule,
    /// Whether the handover that is under way will need another query, which has therefore begun.
    calls_nominees: bool,
    answers: Answers,
    search: LogSearch,
    pub recall: Recall,
    pub old_disk: OldDisk,
    /// The members that have been asked for a freshness certificate. Each request allows one check
    /// of a certificate, which bounds the work that a traitor can cause.
    asked: BTreeSet<HostId>,
    /// For each member, a freshness certificate that it has sent. Reaching any one will do. They are
    /// kept apart because a traitor may name the lowest height together with a certificate of
    /// confirmation that it never gives out.
    attested: BTreeMap<HostId, FreshnessCertificate>,
    /// When the host asked for the newest of those that it has reached, if that was recently.
    attested_at: Option<Time>,
    /// The greatest height in any of those that it has reached.
    pub attested_height: Height,
    /// The members' clocks in the newest, until gossip has taken them.
    pub attested_clocks: Vec<(HostId, u64)>,

    knowledge: Knowledge,
    progress: RecoveryProgress,
    may_have_voted_through: Height,
    /// Whether the host has evidence that its disk lost something, and has not yet recovered.
    lost: bool,
    /// Whether that evidence is of a block or a vote. Damage alone is not, since a power cut leaves it too.
    has_forgotten: bool,
    /// Whether the host will vote again where it has forgotten a vote, because more than f members have.
    has_given_up_vote: bool,
}

/// What the host learns. [`calls`] has what it asks.
impl RecoveryQuery {
    pub fn new(cx: Context, rng: &mut StdRng, past: EarlierRuns) -> Self {
        let has_forgotten = past.has_forgotten
            || past.forgotten_vote.is_some()
            || cx.chain.height() < past.high_water;
        Self {
            run: rng.random(),
            answers: Answers::new(rng.random()),
            schedule: QuerySchedule::new(cx.now, Digest(rng.random())),
            calls_nominees: false,
            search: LogSearch::new(cx.now),
            recall: Recall::default(),
            old_disk: OldDisk::new(cx, past.last_logged),
            asked: BTreeSet::new(),
            attested: BTreeMap::new(),
            attested_at: None,
            attested_height: Height(0),
            attested_clocks: Vec::new(),
            knowledge: Knowledge::Unsure,
            progress: RecoveryProgress::Started,
            may_have_voted_through: Height(0),
            lost: past.lost || has_forgotten,
            has_forgotten,
            has_given_up_vote: false,
            past,
        }
    }

    pub fn run(&self) -> u64 {
        self.run
    }

    pub fn voted_through(&self) -> Height {
        self.past.voted_through
    }

    pub fn is_sure(&self) -> bool {
        self.knowledge != Knowledge::Unsure
    }

    fn is_settled(&self) -> bool {
        matches!(self.knowledge, Knowledge::Settled(_))
    }

    pub fn has_been_sure(&self) -> bool {
        self.progress >= RecoveryProgress::HasBeenSure
    }

    pub fn has_needed_log(&self) -> bool {
        self.progress == RecoveryProgress::HasNeededLog
    }

    pub fn attested_at(&self) -> Option<Time> {
        self.attested_at
    }

    pub fn is_lost(&self) -> bool {
        self.lost
    }

    /// Whether the host has lost what it had synced, so that it counts towards a survey.
    pub fn has_certain_loss(&self) -> bool {
        self.lost && self.has_forgotten
    }

    /// Whether the disk has lost a binding vote on the next block.
    pub fn has_forgotten_vote(&self, cx: Context) -> bool {
        self.past.forgotten_vote == Some(cx.chain.height().next())
    }

    /// Whether the host must leave the next block to the other members, because any vote on it
    /// might contradict one that it has forgotten.
    pub fn sits_out(&self, cx: Context) -> bool {
        self.has_forgotten_vote(cx) && !self.has_given_up_vote
    }

    /// The last height at which this host may have cast a prevote that it has forgotten.
    pub fn may_have_voted_through(&self) -> Height {
        self.may_have_voted_through
    }

    /// Why the query does not yet let the host vote, if it does not.
    pub fn waiting(&self, cx: Context) -> Option<Waiting> {
        match self.is_sure() {
            true => self.sits_out(cx).then_some(Waiting::VoteLost),
            false if cx.chain.height() < self.past.high_water => Some(Waiting::LogLost),
            false if self.search.is_survey() => Some(Waiting::Survey),
            false => Some(Waiting::RecoveryQuery),
        }
    }

    /// Whether the query still sends calls and takes answers.
    fn is_open(&self, cx: Context) -> bool {
        !self.has_needed_log()
            || self.calls_nominees
            || (is_seated(cx) && (!self.is_sure() || self.lost || !self.recall.is_done))
    }

    /// Whether a handover calls for a query of the new committee (section 3 of `docs/safety.md`).
    /// The old committee cannot speak for the new one, which may have voted already. If the seat is
    /// new to this host, those who answered may even be long retired, and all be liars.
    fn needs_another_query(&self, succession: Succession) -> bool {
        match succession {
            Succession::OldKey => true,
            Succession::KeptKey => !self.is_settled(),
            Succession::SameCommittee | Succession::Clean => false,
        }
    }

    /// Notes a peer's answer. Returns false if it answers no call, or the query is over.
    pub fn on_present(
        &mut self,
        cx: Context,
        from: HostId,
        nonce: u64,
        (presence, unordered): (Presence, Vec<Signature>),
    ) -> bool {
        let first = self.answers.get(from).is_none();
        if from == cx.me || !self.is_open(cx) || !self.answers.add(from, nonce, presence) {
            return false;
        }
        self.old_disk.on_answer(cx, from, &presence);
        if let Some(up) =
            self.answers.up_until(from, nonce).filter(|_| cx.chain.committee().has(from))
        {
            self.recall.on_answer(from, up, presence.height, unordered);
        }
        if first && presence.height > cx.chain.height() {
            self.search.extend_grace(cx);
        }
        true
    }

    /// Returns the height and the certificate of confirmation that this host must reach, if
    /// `certificate` was made for this host and is sound.
    pub fn on_freshness_certificate(
        &mut self,
        cx: Context,
        from: HostId,
        certificate: &FreshnessCertificate,
    ) -> Option<(Height, Sequence)> {
        let expected = !self.has_needed_log()
            && self.past.anchor.trusts_committee(cx.chain)
            && certificate.epoch == cx.chain.committee().epoch()
            && certificate.nonces.iter().any(|&nonce| self.answers.has_called(nonce))
            && self.asked.remove(&from);
        if !expected || !certificate.verify(cx.chain) {
            return None;
        }
        // The lower one is kept, unless the host has come that far and holds a rival certificate.
        let needed = certificate.highest();
        let is_better = |known: &FreshnessCertificate| {
            let is_ahead = !known.progress.iter().all(|it| it.is_counted_up_to(cx));
            known.epoch == certificate.epoch && known.highest() < needed && is_ahead
        };
        if !self.attested.get(&from).is_some_and(is_better) {
            self.attested.insert(from, certificate.clone());
        }
        Some(needed)
    }

    /// The log has this host's seal on a block that its disk has no vote for.
    pub fn on_forgotten_seal(&mut self) {
        self.lost |= !self.is_sure();
        self.has_forgotten |= !self.is_sure();
    }

    /// The log has grown. `succession` says what the new blocks did to this host's seat.
    pub fn on_installed(&mut self, cx: Context, succession: Succession) {
        let handover = succession != Succession::SameCommittee;
        if self.needs_another_query(succession) || (handover && !self.has_needed_log()) {
            self.knowledge = Knowledge::Unsure;
        }
        if self.needs_another_query(succession) {
            self.recall = Recall::default();
        } else if handover {
            self.recall.finish();
        }
        self.settle(cx);
        if self.is_open(cx) {
            self.search.extend_grace(cx);
            if handover {
                self.schedule.on_handover(cx.now);
            }
        }
    }

    /// Records that no block beyond the log can have been under way at the start, if the host is
    /// sure. Installing a block shows that, and so does an idle quorum.
    fn settle(&mut self, cx: Context) {
        if self.knowledge == Knowledge::Sure {
            self.knowledge = Knowledge::Settled(cx.chain.height());
        }
    }

    /// Draws conclusions, and sends the calls that are due. `next` is what the handover that is
    /// under way will mean for this host. `candidates_missing` is given only if it may lack nothing else.
    pub fn advance(
        &mut self,
        cx: Context,
        next: Succession,
        candidates_missing: Option<u64>,
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        let calls_nominees = self.needs_another_query(next);
        if calls_nominees && !self.calls_nominees {
            self.schedule.due = cx.now;
        }
        self.calls_nominees = calls_nominees;
        if !self.is_open(cx) {
            self.answers.clear();
            self.asked.clear();
            self.attested.clear();
            // A host that is still lost here has no seat, and so has no vote left to cast twice.
            self.lost = false;
            return;
        }
        self.conclude(cx);
        self.give_up_vote_beyond_f(cx);
        self.lost &= !self.has_recovered(cx, candidates_missing);
        if self.is_open(cx) {
            self.ask(cx, rng, out);
        }
    }

    /// Moves `knowledge` and `progress` on, as far as the answers so far allow.
    ///
    /// For a host with no seat only `attested` matters. Once its log has reached what a freshness
    /// certificate names, one pass makes it sure and settled, with the log that it needs. All the other
    /// conditions are for a member, which may have voted before it started.
    fn conclude(&mut self, cx: Context) {
        let (height, seated) = (cx.chain.height(), is_seated(cx));
        let attested = height >= self.past.high_water
            && self.attested.values().any(|it| it.is_reached(cx))
            && !self.doubts_disk(cx);
        let is_current =
            !self.is_sure() && if seated { self.member_is_current(cx) } else { attested };
        let becomes_sure = is_current && self.past.anchor.trusts_committee(cx.chain);
        if becomes_sure {
            self.knowledge = Knowledge::Sure;
            self.progress = self.progress.max(RecoveryProgress::HasBeenSure);
            // A member now asks for its freshness certificate.
            self.schedule.due = cx.now;
        }
        // A forgotten vote can matter only up to the next height, and only if voting there had
        // begun.
        if self.knowledge == Knowledge::Sure && (!seated || self.quorum_is_idle(cx)) {
            self.settle(cx);
        }
        // Answers are enough to vote on, or a committee that restarted all at once could never resume. They
        // cannot make a host ready, since the hosts of a retired committee could give them too. A freshness
        // certificate needs term keys, which correct members erase.
        if self.is_sure() && attested {
            let is_first_time = !self.has_needed_log();
            self.progress = RecoveryProgress::HasNeededLog;
            let reached = self.attested.values().filter(|it| it.is_reached(cx));
            self.attested_height =
                reached.clone().map(|it| it.highest().0).max().unwrap_or_default();
            let dated = reached.filter_map(|it| Some((self.schedule.asked_at(&it.nonces)?, it)));
            let newest = dated.max_by_key(|&(asked, _)| asked);
            self.attested_at = newest.map(|it| it.0);
            if is_first_time {
                self.attested_clocks = newest.map(|it| it.1.clocks(cx.chain)).unwrap_or_default();
            }
        }
        // The member prevotes nil in round 0 of the heights at which it may have voted before. Even
        // a fleet's first start counts, since a restored disk looks the same. Unless the member is
        // settled, the next block may already be certified, and it may have voted on the one after.
        if becomes_sure {
            self.may_have_voted_through =
                if self.is_settled() { height.next() } else { height.next().next() };
        }
    }

    fn doubts_disk(&self, cx: Context) -> bool {
        !self.has_needed_log() && self.old_disk.is_doubted(cx)
    }

    /// Whether a host that has lost something is whole again, so that another may lose its disk.
    fn has_recovered(&self, cx: Context, candidates_missing: Option<u64>) -> bool {
        let last = match self.knowledge {
            Knowledge::Settled(last) => last,
            Knowledge::Sure if self.has_given_up_vote => cx.chain.height(),
            Knowledge::Sure | Knowledge::Unsure => return false,
        };
        // A quorum must hold the last block on which the member may have voted. It must also have
        // the evidence again, except for as much as a quorum lacks too, which may be gone for good.
        let forgotten = self.past.forgotten_vote.filter(|&height| height <= cx.chain.height());
        let last = last.max(forgotten.unwrap_or_default());
        let is_whole = |missing| {
            self.quorum_says(cx, |it| it.height >= last && it.candidates_missing >= missing)
        };
        let has_all = self.recall.is_done && candidates_missing.is_some_and(is_whole);
        !is_seated(cx) || (!self.sits_out(cx) && has_all)
    }

    /// If more than f members sat out one height, it could never end. That is beyond f, so they
    /// vote again, once a survey of the fleet has not found the block.
    fn give_up_vote_beyond_f(&mut self, cx: Context) {
        if !self.is_sure() || !self.sits_out(cx) {
            return;
        }
        let committee = cx.chain.committee();
        let forgot = |it: &Presence| it.forgot_vote && it.height == cx.chain.height();
        if 1 + self.answers.count_simultaneous(committee.hosts(), forgot) >= committee.weak_quorum()
        {
            self.search.begin_survey(cx);
            self.has_given_up_vote = self.search.is_wide_enough(cx, &self.answers)
                && !self.search.awaits_a_claim(cx, &self.answers);
        }
    }

    /// Whether the answers make a member sure of its log. Also begins or ends a survey.
    fn member_is_current(&mut self, cx: Context) -> bool {
        // A host that has caught up has all that was saved before it started, whatever others have
        // lost.
        if self.has_needed_log() {
            self.search.end_survey();
        } else {
            self.search.count_losses(cx, &self.answers, self.has_certain_loss());
        }
        let height = cx.chain.height();
        height >= self.past.high_water
            && self.search.is_wide_enough(cx, &self.answers)
            && self.quorum_says(cx, |it| it.height <= height && it.sequence() <= cx.sequence())
            // A host that has been sure has heard a quorum, so a liar's claim need not hold up its
            // new committee.
            && (self.has_been_sure() || !self.search.awaits_a_claim(cx, &self.answers))
    }

    /// Whether the answers show that the next block cannot have been certified. A quorum and that
    /// block's signers may have only f traitors and this member in common. So the member counts
    /// itself as idle only if its disk shows no precommit for the block, and has lost none.
    fn quorum_is_idle(&self, cx: Context) -> bool {
        let (committee, height) = (cx.chain.committee(), cx.chain.height());
        let idle = |a: &Presence| a.height < height || (a.height == height && !a.voting);
        let itself =
            usize::from(self.past.locked_through <= height && !self.has_forgotten_vote(cx));
        itself + self.answers.count_simultaneous(committee.hosts(), idle) >= committee.quorum()
    }

    /// Whether 2f other members, all up at one moment, gave answers that pass `test`. With this
    /// member they are a quorum.
    fn quorum_says(&self, cx: Context, test: impl Fn(&Presence) -> bool) -> bool {
        let committee = cx.chain.committee();
        1 + self.answers.count_simultaneous(committee.hosts(), test) >= committee.quorum()
    }
}

fn is_seated(cx: Context) -> bool {
    cx.chain.committee().has(cx.me)
}
