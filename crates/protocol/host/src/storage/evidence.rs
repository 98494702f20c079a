//! Copies the evidence that this host should keep: the candidate behind each signature.
//!
//! Evidence must outlive the committee that ordered it. That committee's members keep it for
//! good. Each later member copies what it lacks, slowly, and checks and replays it as a signer
//! would. A few ordinary hosts for each signature, its evidence replicas, do the same in case every
//! member loses its disk. This applies to every signature that the log has ever held, since an
//! audit asks for them all.
//!
//! An input may be too racy or too slow for one host. That host keeps it once f+1 members have sent the same one, and
//! goes on trying to reproduce it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use cordon_fetch::Fetcher;
use cordon_ledger::{
    BugId, Candidate, Command, Context, Digest, Height, HostId, Installed, Signature,
    SignatureState, Time,
};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::hearsay::Hearsay;
use super::modules::Modules;
use crate::interface::{Action, Candidates, Copies, Job, Message, Record};
use crate::limits::{
    EVIDENCE_AFTER_BLOCK, EVIDENCE_AFTER_CATCH_UP, EVIDENCE_BYTES_PER_US, EVIDENCE_FETCH,
    EVIDENCE_FIRST_RETRY_AFTER, EVIDENCE_GIVES_WAY_EVERY, EVIDENCE_LISTED_MAX, EVIDENCE_PAUSE_MAX,
    EVIDENCE_RETRY_AFTER, EVIDENCE_START_AFTER, EVIDENCE_UNASKED_EVERY, EVIDENCE_WINDOW,
    EVIDENCE_WINDOW_EVERY,
};

pub(crate) struct EvidenceCopier {
    held: Candidates<()>,
    /// The signatures whose evidence this host should keep and lacks or has yet to reproduce, with how often it has
    /// asked for each.
    missing: BTreeMap<Signature, u8>,
    /// How far the current pass through `missing` has come.
    last_asked: Option<Signature>,
    /// A candidate that answers none of its requests is accepted only if its evidence seems to be lost.
    fetcher: Fetcher<Request>,
    /// The first is in the sandbox.
    replaying: VecDeque<Answer>,
    /// What has been heard about each of `missing` that cannot be replayed.
    hearsay: BTreeMap<Signature, Hearsay>,
    /// For each of `missing`, the digest of the last input from each member that did not trip the bug here.
    offered: BTreeMap<Signature, BTreeMap<HostId, Digest>>,
    /// Those of `hearsay` that may be holding inputs, of up to a message's size each.
    gathering: Vec<Signature>,
    due: Time,
    /// The hosts that have just sent a candidate unasked, each with the time at which it may send another.
    /// There are no more than this host can check in that interval.
    unasked: Vec<(HostId, Time)>,
    asked_at: Time,
    /// Nothing is asked for before this time, while a catch-up has its turn.
    gives_way_until: Time,
    /// Copying does not give way to another catch-up before this time.
    gives_way_from: Time,
    /// How often the fleet had changed by the last block that this host installed.
    fleet_changes: u64,
}

struct Answer {
    from: HostId,
    request: Option<Request>,
    /// The first of `copies`. Its reports are valid for the block at `height`.
    candidate: Candidate,
    height: Height,
    copies: Copies,
}

#[derive(PartialEq)]
struct Request {
    signature: Signature,
    /// The block that had last ordered the signature when the request was sent.
    height: Option<Height>,
    /// The members that handed over to that block's committee, if this host's store has the handover.
    outgoing: Option<Vec<HostId>>,
}

impl EvidenceCopier {
    /// `held` is what the disk has. An evidence replica whose disk has lost a candidate, or never
    /// got it, fetches it again.
    pub fn new(cx: Context, held: Candidates<()>) -> Self {
        let due = cx.now + EVIDENCE_START_AFTER;
        let mut copier = Self {
            held,
            missing: BTreeMap::new(),
            last_asked: None,
            fetcher: Fetcher::new(EVIDENCE_FETCH, cx.chain.fleet().genesis().round_trip),
            replaying: VecDeque::new(),
            hearsay: BTreeMap::new(),
            offered: BTreeMap::new(),
            gathering: Vec::new(),
            due,
            unasked: Vec::new(),
            asked_at: cx.now,
            gives_way_until: Time::ZERO,
            gives_way_from: Time::ZERO,
            fleet_changes: cx.chain.fleet().changes(),
        };
        copier.want_own(cx);
        copier
    }

    /// Looks through the whole log for the candidates that this host keeps without a seat.
    pub fn want_own(&mut self, cx: Context) {
        // Most hosts have never been members, and need not look up who ordered each signature.
        let has_ordered = cx.chain.has_ordered(cx.me);
        let is_own = |&signature: &Signature| match has_ordered {
            true => is_evidence_replica(cx, cx.me, signature),
            false => cx.chain.is_evidence_replica(cx.me, signature),
        };
        self.want(cx, cx.chain.services().ever_ordered().filter(is_own));
    }

    /// Saves a record. Every record that may hold a candidate must be saved here, so that `held`
    /// stays true.
    pub fn save(&mut self, cx: Context, record: Record, out: &mut Vec<Action>) {
        self.held.add(&record, ());
        let candidate = match &record {
            Record::Rivals(_, rivals) => rivals.all.first().map(|it| &it.0),
            _ => record.candidate().map(|it| it.1),
        };
        if let Some(candidate) = candidate.filter(|it| self.holds(cx, it.signature)) {
            self.missing.remove(&candidate.signature);
            self.hearsay.remove(&candidate.signature);
            self.offered.remove(&candidate.signature);
        }
        out.push(Action::Save(record));
    }

    /// Copies that may all be false count only once an upgrade has left their build behind.
    fn holds(&self, cx: Context, signature: Signature) -> bool {
        cx.chain.ordered_in(signature).is_some_and(|at| {
            self.held.get(at, signature).is_some()
                && !self.held.unreproduced().contains(&(at, signature))
                && !(self.held.is_doubtful(at, signature)
                    && cx.chain.services().live_build(signature.build).is_some())
        })
    }

    fn keeps_unreproduced(&self, cx: Context, signature: Signature) -> bool {
        let at = cx.chain.ordered_in(signature);
        at.is_some_and(|at| self.held.unreproduced().contains(&(at, signature)))
    }

    /// A member wants the evidence of every signature, and any other host only its own share.
    pub fn on_new_term(&mut self, cx: Context, seated: bool) {
        self.missing.retain(|&signature, _| is_evidence_replica(cx, cx.me, signature));
        if seated {
            self.want(cx, cx.chain.services().ever_ordered());
            self.gives_way_until = Time::ZERO;
        }
        self.hearsay.retain(|signature, _| self.missing.contains_key(signature));
        self.offered.clear();
        self.due = cx.now + EVIDENCE_START_AFTER;
    }

    /// Wants the evidence of a new block. Even a member may lack it, if the quorum did not include
    /// that member.
    pub fn on_installed(&mut self, cx: Context, installed: &Installed, seated: bool) {
        if self.missing.is_empty() {
            (self.due, self.last_asked) = (cx.now + EVIDENCE_AFTER_BLOCK, None);
        }
        // An archivist takes over from evidence replicas that have left.
        let may_have_left = installed.successor.is_some()
            || installed.block.batch.command().and_then(Command::leaver).is_some();
        let changes = cx.chain.fleet().changes();
        let may_take_over = may_have_left && changes > 0 && cx.chain.archivists().contains(&cx.me);
        let has_changed = std::mem::replace(&mut self.fleet_changes, changes) != changes;
        // This host's share may also have passed to another, and then no host would answer it.
        if (may_take_over || has_changed) && !cx.chain.committee().has(cx.me) {
            self.missing.retain(|&signature, _| is_evidence_replica(cx, cx.me, signature));
        }
        let may_be_spare = has_changed || (installed.successor.is_some() && changes > 0);
        if may_take_over || (may_be_spare && cx.chain.has_spare_replicas()) {
            self.want_own(cx);
        }
        let all = installed.block.batch.signatures();
        let keeps_all = seated || installed.committee.has(cx.me);
        // A signature that was revoked and is ordered again has new evidence, which others may have to keep.
        installed.block.batch.signatures().for_each(|it| _ = self.missing.remove(&it));
        self.want(cx, all.filter(|&it| keeps_all || cx.chain.is_evidence_replica(cx.me, it)));
    }

    /// Lets a catch-up finish first, if it has shown that much evidence is missing. Checking that costs
    /// more than checking the blocks, and only the blocks have a deadline.
    pub fn give_way_to_catch_up(&mut self, now: Time) {
        if self.missing.len() > EVIDENCE_WINDOW && self.gives_way_from <= now {
            self.gives_way_until = now + EVIDENCE_AFTER_CATCH_UP;
            self.gives_way_from = now + EVIDENCE_GIVES_WAY_EVERY;
        }
    }

    /// Notes each of `signatures` as missing, unless the disk has its evidence.
    fn want(&mut self, cx: Context, signatures: impl Iterator<Item = Signature>) {
        for signature in signatures {
            if self.holds(cx, signature) {
                self.missing.remove(&signature);
            } else {
                self.missing.entry(signature).or_default();
            }
        }
    }

    /// Begins to ask for the next window of missing candidates, by having the shell look up their
    /// signers.
    pub fn on_tick(&mut self, cx: Context, modules: &mut Modules, out: &mut Vec<Action>) {
        if self.next_tick().is_none_or(|due| cx.now < due) {
            return;
        }
        // Late answers and slow replays slow the copying down, since either may mean that cores are short.
        self.fetcher.expire(cx.now);
        let room =
            self.fetcher.room(cx.now).min(EVIDENCE_WINDOW.saturating_sub(self.replaying.len()));
        if room == 0 {
            return self.due = cx.now + EVIDENCE_WINDOW_EVERY;
        }
        let after = self.last_asked.map_or(Unbounded, Excluded);
        let window = self.missing.range((after, Unbounded)).take(room);
        let window: Vec<_> = window.map(|(&signature, _)| signature).collect();
        self.last_asked = window.last().copied();
        let pause = match self.last_asked {
            Some(_) => EVIDENCE_WINDOW_EVERY,
            None if self.missing.values().any(|&asks| asks <= 1) => EVIDENCE_FIRST_RETRY_AFTER,
            None => EVIDENCE_RETRY_AFTER,
        };
        (self.asked_at, self.due) = (cx.now, cx.now + pause);
        for signature in window {
            match cx.chain.ordered_in(signature).zip(cx.chain.services().build(signature.build)) {
                None => drop(self.missing.remove(&signature)),
                // A retired build's module is fetched for this alone, and then kept for audits.
                Some((_, build)) if !modules.has(build.module.digest) => {
                    modules.want(&build.module, None, out)
                }
                Some((height, _)) => {
                    self.missing.entry(signature).and_modify(|asks| *asks = asks.saturating_add(1));
                    out.push(Action::FindSigners { signature, height });
                }
            }
        }
    }

    /// Asks one of the block's signers for the candidate. Every answer is a whole input, so more
    /// hosts are asked only after a request has failed: a member of this term, one of the last
    /// term, one of the committee that ordered the signature, and an evidence replica.
    pub fn on_signers(
        &mut self,
        cx: Context,
        signature: Signature,
        (signers, outgoing): (&[HostId], Option<Vec<HostId>>),
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        if self.holds(cx, signature) {
            self.hearsay.remove(&signature);
            self.missing.remove(&signature);
        }
        let Some(asks) = self.missing.get_mut(&signature) else { return };
        let fetcher = &mut self.fetcher;
        let mut pick = |hosts: &mut dyn Iterator<Item = HostId>| {
            hosts.filter(|&host| host != cx.me && fetcher.may_ask(cx.now, host)).choose(rng)
        };
        let mut to = Vec::from_iter(pick(&mut signers.iter().copied()));
        if *asks > 1 || to.iter().all(|&host| fetcher.has_failed(host)) {
            to.extend(pick(&mut cx.chain.committee().hosts()));
            to.extend(pick(&mut cx.chain.outgoing().hosts()));
            to.extend(pick(&mut certifiers(cx, signature).iter().copied()));
            to.extend(pick(&mut cx.chain.evidence_replicas(signature).into_iter()));
        }
        to.sort_by_key(|&host| fetcher.has_failed(host));
        to.truncate(if *asks > 1 { to.len() } else { 1 });
        let mut hearsay = self.hearsay.get_mut(&signature);
        if let Some(hearsay) = &mut hearsay {
            to = hearsay.sources(cx, rng);
            to.retain(|&host| fetcher.may_ask(cx.now, host));
            // The first 2f+1 usually agree.
            to.truncate(if *asks > 2 { to.len() } else { cx.chain.committee().quorum() });
        }
        let height = cx.chain.ordered_in(signature);
        to.retain(|&host| {
            let request = Request { signature, height, outgoing: outgoing.clone() };
            fetcher.requests().all(|it| it != (host, &request))
                && fetcher.ask(cx.now, host, request)
        });
        if let Some(hearsay) = hearsay {
            to.iter().for_each(|&host| hearsay.on_asked(host));
        }
        // A first request that could not be sent is still to come.
        *asks -= u8::from(*asks == 1 && to.is_empty());
        out.push(Action::Send { to, message: Message::WantEvidence(signature) });
    }

    /// Whether the candidate's reports were valid when its signature was ordered.
    ///
    /// A host that lacks the handover before that block waits until it has fetched it. If the log has been
    /// pruned, it may never have it. It then takes any f+1 reporters, since it would otherwise drop evidence
    /// that was rightly inherited. Operators' tools have the whole log, and check the reporters exactly.
    fn is_backed(&self, cx: Context, candidate: &Candidate, answered: Option<&Request>) -> bool {
        let key = (candidate.signature, cx.chain.ordered_in(candidate.signature));
        let mut requests = answered.into_iter().chain(self.fetcher.unanswered());
        let Some(request) = requests.find(|it| (it.signature, it.height) == key) else {
            return candidate.backs_the_log(cx.chain);
        };
        let may_be_pruned =
            cx.chain.anchor().pruned_through > Height(0) && !cx.chain.keeps_whole_log(cx.me);
        let nobody = may_be_pruned.then_some(&[][..]);
        candidate.backs_the_log_after(cx.chain, request.outgoing.as_deref().or(nobody))
    }

    /// Whether this host is a member, and has asked for the evidence in vain.
    pub fn seems_lost(&self, cx: Context, signature: Signature) -> bool {
        self.missing.get(&signature).is_some_and(|&asks| asks > 2)
            && cx.chain.committee().has(cx.me)
    }

    /// Whether to check a candidate that was not asked for, which a later detection may have made.
    /// Each sender has its own turn, so that a liar cannot take them all.
    fn takes_unasked(&mut self, cx: Context, from: HostId, signature: Signature) -> bool {
        self.unasked.retain(|&(_, until)| cx.now < until);
        let takes = self.seems_lost(cx, signature)
            && self.unasked.iter().all(|&(sender, _)| sender != from);
        self.unasked.extend(takes.then_some((from, cx.now + EVIDENCE_UNASKED_EVERY)));
        takes
    }

    /// A few signatures in force whose evidence this host lacks, those asked for most often first.
    pub fn most_wanted(&self, cx: Context) -> Vec<Signature> {
        let is_in_force =
            |it: Signature| matches!(cx.chain.signature_state(it), SignatureState::Ordered(_));
        let mut wanted = Vec::from_iter(self.missing.iter().filter(|it| is_in_force(*it.0)));
        wanted.retain(|it| !self.keeps_unreproduced(cx, *it.0));
        wanted.sort_by_key(|&(_, &asks)| Reverse(asks));
        wanted.into_iter().take(EVIDENCE_LISTED_MAX).map(|it| *it.0).collect()
    }

    pub fn on_evidence(
        &mut self,
        cx: Context,
        from: HostId,
        copies: Copies,
        out: &mut Vec<Action>,
    ) {
        let Some(signature) = copies.signature(cx.chain) else { return };
        let is_repeat = |it: &Answer| it.from == from && it.candidate.signature == signature;
        let request = self.fetcher.on_answer(cx.now, from, |it| it.signature == signature);
        if (request.is_some() || self.takes_unasked(cx, from, signature))
            && !self.fetcher.is_banned(cx.now, from)
            && self.missing.contains_key(&signature)
            && self.replaying.len() < 2 * EVIDENCE_WINDOW
            && !self.replaying.iter().any(is_repeat)
            && let Some(candidate) = copies.first().cloned()
            && self.is_backed(cx, &candidate, request.as_ref())
            && let Some(height) = cx.chain.ordered_in(signature)
        {
            // The pause is bounded from the time of the request, or liars could put the next one
            // off for ever.
            let bytes: usize = copies.iter().map(|it| it.0.input.len()).sum();
            let pause = Time::from_micros(bytes as u64 / EVIDENCE_BYTES_PER_US);
            self.due = self.due.max((self.due + pause).min(self.asked_at + EVIDENCE_PAUSE_MAX));
            let answer = Answer { from, request, height, candidate, copies };
            // Every keeper answers at once, and one that the queue dropped would seem to be silent.
            if self.hearsay.contains_key(&signature) {
                return self.hear(cx, answer, out);
            }
            self.replaying.push_back(answer);
            if self.replaying.len() == 1 {
                self.replay_next(cx, out);
            }
        }
    }

    fn replay_next(&self, cx: Context, out: &mut Vec<Action>) {
        if let Some(Answer { candidate, .. }) = self.replaying.front()
            && let Some(build) = cx.chain.services().build(candidate.signature.build)
        {
            out.push(Action::Replay {
                job: Job::Evidence,
                module: build.module.digest,
                input: candidate.input.clone(),
                claim: Some(candidate.signature.bug),
            });
        }
    }

    /// `bugs` is `None` if the replay gave no verdict, which is not the sender's fault.
    pub fn on_replayed(&mut self, cx: Context, bugs: Option<&[BugId]>, out: &mut Vec<Action>) {
        let Some(Answer { from, height, candidate, copies, .. }) = self.replaying.pop_front()
        else {
            return;
        };
        if bugs.is_some_and(|bugs| bugs.contains(&candidate.signature.bug)) {
            self.replaying.retain(|it| it.candidate.signature != candidate.signature);
            self.save(cx, Record::Candidate(height, candidate), out);
            return self.replay_next(cx, out);
        }
        if bugs.is_some() {
            self.replaying.retain(|it| it.from != from);
            self.fetcher.ban(cx.now, from);
        }
        if matches!(copies, Copies::One(_)) {
            self.on_unreproduced(cx, from, (height, candidate), out);
        }
        self.replay_next(cx, out);
    }

    /// One of any f+1 members is correct, and so has only what some correct host has reproduced.
    fn on_unreproduced(
        &mut self,
        cx: Context,
        from: HostId,
        (height, candidate): (Height, Candidate),
        out: &mut Vec<Action>,
    ) {
        let (signature, committee) = (candidate.signature, cx.chain.committee());
        if !committee.has(from) || self.held.get(height, signature).is_some() {
            return;
        }
        let input = Digest::of("cordon unreproduced", &(height, &candidate.input));
        let offered = self.offered.entry(signature).or_default();
        offered.insert(from, input);
        offered.retain(|&host, _| committee.has(host));
        if offered.values().filter(|&&it| it == input).count() >= committee.weak_quorum() {
            self.offered.remove(&signature);
            self.save(cx, Record::Unreproduced(height, candidate), out);
        }
    }

    pub fn on_unreplayable(&mut self, cx: Context, out: &mut Vec<Action>) {
        self.replaying.pop_front().into_iter().for_each(|answer| self.hear(cx, answer, out));
        self.replay_next(cx, out);
    }

    fn hear(&mut self, cx: Context, answer: Answer, out: &mut Vec<Action>) {
        let Answer { from, request, height, candidate: Candidate { signature, .. }, copies } =
            answer;
        if !self.missing.contains_key(&signature) {
            return;
        }
        let new = || Hearsay::new(cx, signature, self.held.is_doubtful(height, signature));
        let mut hearsay = self.hearsay.remove(&signature).unwrap_or_else(new);
        self.gathering.retain(|it| self.hearsay.get(it).is_some_and(Hearsay::is_gathering));
        let has_room = self.gathering.len() < EVIDENCE_WINDOW;
        let is_backed = |it: &Candidate| self.is_backed(cx, it, request.as_ref());
        let kept = hearsay.on_copies(cx, (from, &copies), has_room, is_backed);
        self.gathering.push(signature);
        self.hearsay.insert(signature, hearsay);
        match kept {
            Some(Copies::One(it)) => self.save(cx, Record::Candidate(height, it), out),
            Some(Copies::Rivals(all)) => self.save(cx, Record::Rivals(height, all), out),
            None => {}
        }
    }

    /// Whether a candidate that is missing will have to be replayed on this module.
    pub fn needs_module(&self, cx: Context, digest: Digest) -> bool {
        let mut builds = self.missing.keys().filter_map(|it| cx.chain.services().build(it.build));
        builds.any(|build| build.module.digest == digest)
    }

    /// How many candidates this host should keep, and has no copy of.
    pub fn lacking(&self, cx: Context) -> usize {
        let is_missing = |&&(at, signature): &&(Height, Signature)| {
            self.missing.contains_key(&signature) && cx.chain.ordered_in(signature) == Some(at)
        };
        self.missing.len() - self.held.unreproduced().iter().filter(is_missing).count()
    }

    /// Whether it has them all, and has reproduced each.
    pub fn has_replayed_all(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn next_tick(&self) -> Option<Time> {
        (!self.missing.is_empty()).then_some(self.due.max(self.gives_way_until))
    }
}

/// Whether `host` keeps the candidate for good, with or without a seat. That includes the members
/// that ordered it. Even a signer may have to copy the candidate, because a power cut can tear it
/// and keep the precommit that was written after it.
pub(crate) fn is_evidence_replica(cx: Context, host: HostId, signature: Signature) -> bool {
    certifiers(cx, signature).contains(&host) || cx.chain.is_evidence_replica(host, signature)
}

pub(super) fn certifiers(cx: Context<'_>, signature: Signature) -> &[HostId] {
    cx.chain.services().ordered_at(signature).map_or(&[], |index| cx.chain.certifiers(index))
}
