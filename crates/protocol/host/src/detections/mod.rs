//! Answers detectors, and owns each accepted input until it is [settled](capture) on every enrolled build.
//!
//! A captured exploit cannot be recomputed, and any one host can be lost. So [`Reply::Reported`] waits
//! until the input's signatures are confirmed, which shows that f+1 correct members have synced an input
//! for each. A voucher is not enough for that, since this host may have the only copy.
//!
//! | A detector is answered | When | By |
//! |---|---|---|
//! | `Covered`, `Revoked` or `Busy` | At once | `on_detected` |
//! | `Reported` | Its signatures on every build are confirmed | `advance` |
//! | `Kept` | That takes too long, and this very input is synced here | `on_tick` |
//!
//! Intake does the submitting, with one input for each signature. Two inputs for one signature may trip different
//! bugs on another build, so this module keeps both. The inputs come from detectors, from the disk at a start, and
//! from submissions and pools whose build was retired before the log had their bugs.

mod capture;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use cordon_intake::Intake;
use cordon_ledger::{Candidate, Context, Digest, Signature, SignatureState, Time};

use crate::health::is_removed;
use crate::interface::{
    Action, Detection, Finding, Record, Reply, RequestId, SavedDetection, Stage,
};
use crate::limits::{
    CONFIRMATION_WAIT, FOLLOW_RETRY_AFTER, FOLLOW_RETRY_DOUBLINGS, INPUTS_PER_SIGNATURE_MAX,
    REMOVAL_NOTICE_MAX, SPARE_ROOM, WAITING_DETECTORS_MAX,
};
use crate::outbox::{AfterSync, Outbox};
use crate::storage::Modules;
use capture::{Capture, enrolled_with, is_decided};

#[derive(Default)]
pub(crate) struct Detections {
    /// By [`Detection::id`]. They count towards intake's limits.
    captures: BTreeMap<Digest, Capture>,
    /// The detections that a restart found on the disk. They are not submitted until the host is
    /// ready, but they count towards intake's limits, or else each restart would double the backlog.
    unsubmitted: Vec<SavedDetection>,
    /// The detectors that wait for a confirmation, oldest first.
    waiting: VecDeque<WaitingDetector>,
    /// The capture that the shell is replaying, and the build on which it is.
    following: Option<(Digest, cordon_ledger::BuildId)>,
    /// When a replay that has failed may be repeated.
    retry_at: Option<Time>,
    /// When the host's lease ends, as of the last step.
    current_until: Time,
    /// Whether anything else that the captures depend on has changed since that step.
    has_news: bool,
    /// Until this time, a command of which an operator has given notice may remove the host.
    may_leave_until: Time,
    /// A notice from before this start lasts until this date, or until this time in case the clock has gone back.
    earlier_notice: (Time, Time),
}

struct WaitingDetector {
    request_id: RequestId,
    awaits: Awaited,
    until: Time,
}

enum Awaited {
    Capture(Digest),
    /// The host had no room for the input, and is submitting others for all these signatures.
    Signatures(Vec<Signature>),
}

/// Replies to detectors.
impl Detections {
    pub fn new(now: Time, from_disk: Vec<SavedDetection>, (ends, lasts): (Time, Time)) -> Self {
        Self {
            unsubmitted: from_disk,
            earlier_notice: (ends, now.saturating_add(lasts)),
            ..Self::default()
        }
    }

    /// Accepts a detection or refuses it.
    pub fn on_detected(
        &mut self,
        cx: Context,
        request_id: RequestId,
        found: Finding,
        intake: &mut Intake,
        out: &mut Outbox,
    ) {
        let detection = &found.detection;
        let needed: Vec<_> = detection.signatures().filter(|&it| is_needed(cx, it)).collect();
        if needed.is_empty() {
            return out.actions.push(Action::Reply(request_id, reply_if_known(cx, detection)));
        }
        let new: Vec<_> = needed.iter().copied().filter(|&it| !intake.submits(it)).collect();
        let (bytes, reserved) = (detection.input.len(), self.reserved_sizes(cx, intake));
        let has_room = intake.has_room(new.len().max(1), bytes, &reserved);
        if out.is_disk_stuck()
            || is_removed(cx)
            || self.waiting.len() >= WAITING_DETECTORS_MAX
            || !(has_room || new.is_empty())
            || !intake.keeps_up_with(cx, new.len())
        {
            return out.actions.push(Action::Reply(request_id, Reply::Busy));
        }
        let id = detection.id();
        let is_saved = |it: &Capture| needed.iter().all(|&signature| it.will_order(cx, signature));
        let awaits = if self.captures.get(&id).is_some_and(is_saved) {
            Awaited::Capture(id)
        } else if has_room && (!new.is_empty() || self.has_room_for_variant(cx, &needed, bytes)) {
            let was_current = cx.now < self.current_until;
            out.actions.push(Action::Save(Record::Unsettled { id, was_current }));
            save(cx, &found, &mut out.actions);
            self.captures.insert(id, Capture::new(found, cx.chain.height(), was_current));
            self.has_news = true;
            Awaited::Capture(id)
        } else {
            Awaited::Signatures(needed)
        };
        let until = cx.now + CONFIRMATION_WAIT;
        self.waiting.push_back(WaitingDetector { request_id, awaits, until });
        out.actions.extend(new.into_iter().map(|it| Action::Reached(it, Stage::Detected)));
        self.captures.get(&id).into_iter().for_each(|it| submit(cx, it, intake, out));
    }

    /// Whether to keep a further input for signatures that are being submitted already. Variants of one bug
    /// must leave room for other bugs.
    fn has_room_for_variant(&self, cx: Context, needed: &[Signature], bytes: usize) -> bool {
        let inputs = |&it| self.captures.values().filter(|kept| kept.will_order(cx, it)).count();
        let fewest = needed.iter().map(inputs).min().unwrap_or(0);
        fewest == 0 || (fewest < INPUTS_PER_SIGNATURE_MAX && self.has_spare_room(bytes))
    }

    fn has_spare_room(&self, bytes: usize) -> bool {
        let kept_bytes: usize = self.captures.values().map(|it| it.origin.input.len()).sum();
        self.captures.len() < SPARE_ROOM.0 && kept_bytes + bytes <= SPARE_ROOM.1
    }

    /// Whether the loss of this host could leave a build without a signature that an input here would give it.
    pub fn has_unconfirmed(&self, cx: Context) -> bool {
        let mut unsubmitted = self.unsubmitted.iter().flat_map(|it| it.detection.signatures());
        unsubmitted.any(|it| is_needed(cx, it))
            || self.captures.keys().any(|&id| !self.is_safe(cx, id))
    }

    fn is_safe(&self, cx: Context, id: Digest) -> bool {
        self.following.is_none_or(|it| it.0 != id)
            && self.captures.get(&id).is_some_and(|it| it.is_safe(cx, cx.now < self.current_until))
    }

    /// The size of each input that is kept here, and that intake should count but does not. While there is spare room,
    /// an input that only waits for its turn, a build or a lease keeps out no new bug.
    fn reserved_sizes(&self, cx: Context, intake: &Intake) -> Vec<usize> {
        let has_spare_room = self.has_spare_room(0);
        let is_submitted = |signature, input: &Bytes| {
            intake.submitted_input(signature).is_some_and(|it| it.as_ptr() == input.as_ptr())
        };
        let is_spare = |Capture { origin, open, .. }: &&Capture| {
            !open.keys().any(|&it| is_submitted(it, &origin.input))
                && (!has_spare_room || open.iter().any(|(&it, own)| is_submitted(it, &own.0)))
        };
        let spare = self.captures.values().filter(is_spare).map(|it| it.origin.input.len());
        let held_back = self.unsubmitted.iter().flat_map(|SavedDetection { detection, .. }| {
            let open = detection.signatures().filter(|&it| cx.chain.takes_reports(it));
            std::iter::repeat_n(detection.input.len(), open.count().max(1))
        });
        spare.chain(held_back).collect()
    }

    /// Answers the detectors that have waited long enough. [`Reply::Kept`] waits for a sync.
    pub fn on_tick(&mut self, now: Time, out: &mut Outbox) {
        let mut request_ids = Vec::new();
        while let Some(late) = self.waiting.pop_front_if(|it| it.until <= now) {
            if let Awaited::Capture(id) = late.awaits
                && let Some(capture) = self.captures.get_mut(&id)
            {
                capture.doubt_lease(self.current_until);
                request_ids.push(late.request_id);
            } else {
                out.actions.push(Action::Reply(late.request_id, Reply::Busy));
            }
        }
        if !request_ids.is_empty() {
            out.sync(AfterSync::Kept(request_ids));
        }
    }

    /// The `answer` waits for a sync, so that a power cut cannot undo the promise. A host whose disk has failed
    /// gives none, and is removed like one that is down.
    pub fn on_notice_of_removal(
        &mut self,
        now: Time,
        date: Time,
        within: Time,
        answer: AfterSync,
        out: &mut Outbox,
    ) {
        let within = within.min(REMOVAL_NOTICE_MAX);
        self.may_leave_until = self.may_leave_until.max(now + within);
        if !out.is_disk_stuck() {
            out.actions.push(Action::Save(Record::NoticeOfRemoval { date, within }));
            out.sync(answer);
        }
    }

    /// Whether the host may answer [`Reply::Kept`]. Nobody listens to a host once it is removed, so one that may soon
    /// be leaves the input with its detector. It still saves and submits its own copy.
    pub fn can_keep(&self, cx: Context, date: Time) -> bool {
        !is_removed(cx)
            && !cx.chain.fleet().is_leaving(cx.me)
            && cx.now >= self.may_leave_until
            && (date >= self.earlier_notice.0 || cx.now >= self.earlier_notice.1)
    }

    /// Whether a detector waits for a confirmation.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.waiting.front().map(|it| it.until).into_iter().chain(self.retry_at).min()
    }

    /// The answer for a detector that need wait no longer. After `Busy`, its next attempt is judged afresh.
    fn reply_to(&self, cx: Context, awaited: &Awaited) -> Option<Reply> {
        match *awaited {
            Awaited::Capture(id) => self.is_safe(cx, id).then(|| {
                if self.captures[&id].has_lost_signature { Reply::Busy } else { Reply::Reported }
            }),
            Awaited::Signatures(ref all) => all.iter().all(|&it| is_decided(cx, it)).then(|| {
                let is_only_build = enrolled_with(cx, all[0].build).all(|it| it.0 == all[0].build);
                let is_safe = is_only_build && cx.now < self.current_until;
                if is_safe { Reply::Reported } else { Reply::Busy }
            }),
        }
    }
}

/// Inputs that the host has accepted, to which no limit applies a second time.
impl Detections {
    /// The host has a new block, certificate or module.
    pub fn on_news(&mut self) {
        self.has_news = true;
    }

    /// Does all that the inputs need by now. The host is current until `current_until`.
    pub fn advance(
        &mut self,
        cx: Context,
        current_until: Time,
        modules: &mut Modules,
        intake: &mut Intake,
        out: &mut Outbox,
    ) {
        self.has_news |= std::mem::replace(&mut self.current_until, current_until) != current_until;
        self.has_news |= self.retry_at.take_if(|at| *at <= cx.now).is_some();
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        for capture in self.captures.values_mut() {
            capture.follow_log(cx, cx.now < current_until);
            submit(cx, capture, intake, out);
            // The input may have to be tried on the service's other builds.
            if let Some(build) = cx.chain.services().build(capture.origin.build) {
                modules.set_used(build.module.name.to_string(), true);
            }
        }
        if cx.now < current_until {
            self.replace_unwitnessed(cx, intake, out);
        }
        for detector in std::mem::take(&mut self.waiting) {
            match self.reply_to(cx, &detector.awaits) {
                Some(reply) => out.actions.push(Action::Reply(detector.request_id, reply)),
                None => self.waiting.push_back(detector),
            }
        }
        let settled = self.captures.keys().copied().filter(|&id| self.is_settled(cx, id));
        for id in Vec::from_iter(settled) {
            self.captures.remove(&id);
            out.actions.push(Action::Save(Record::Settled(id)));
        }
        if self.following.is_none() {
            self.follow_next(cx, modules, &mut out.actions);
        }
    }

    /// The builds on which the kept inputs were detected.
    pub fn builds(&self) -> impl Iterator<Item = cordon_ledger::BuildId> {
        self.captures.values().map(|it| it.origin.build)
    }

    /// An input may be too slow or too racy for any witness. So the inputs for a signature that finds none take turns.
    fn replace_unwitnessed(&self, cx: Context, intake: &mut Intake, out: &mut Outbox) {
        let mut inputs = BTreeMap::<_, Vec<_>>::new();
        for (&signature, input) in self.captures.values().flat_map(|it| &it.open) {
            inputs.entry(signature).or_default().push(input);
        }
        for (signature, inputs) in inputs {
            let submitted = intake.submitted_input(signature).map(|it| it.as_ptr());
            let at = inputs.iter().position(|it| Some(it.0.as_ptr()) == submitted);
            let (next, took) = inputs[at.map_or(0, |at| (at + 1) % inputs.len())];
            if Some(next.as_ptr()) != submitted {
                intake.offer_other_input(cx, signature, next, *took, &mut out.intake);
            }
        }
    }

    fn is_settled(&self, cx: Context, id: Digest) -> bool {
        self.following.is_none_or(|it| it.0 != id)
            && self.captures.get(&id).is_none_or(|it| it.is_settled(cx, self.current_until))
    }

    /// Has the shell replay one input on one more build. An input whose replay fails holds up no other.
    fn follow_next(&mut self, cx: Context, modules: &Modules, out: &mut Vec<Action>) {
        let possible = self.captures.iter_mut().filter_map(|(&id, capture)| {
            let target = capture.untried(cx).find(|it| modules.has(it.1))?;
            Some((id, capture, target))
        });
        let Some((id, capture, (build, module))) = possible.min_by_key(|it| it.1.retry.1) else {
            return;
        };
        if cx.now < capture.retry.1 {
            return self.retry_at = Some(capture.retry.1);
        }
        capture.tried.insert(build);
        self.following = Some((id, build));
        let submitted = capture.open.keys().map(|it| it.bug).collect();
        out.push(Action::Follow { origin: capture.origin.clone(), build, module, submitted });
    }

    /// Takes what the input trips on that build, or `None` if the replay failed.
    pub fn on_followed(&mut self, cx: Context, found: Option<Finding>, out: &mut Vec<Action>) {
        let Some((id, build)) = self.following.take() else { return };
        let capture = self.captures.get_mut(&id).expect("none is settled during its replay");
        self.has_news = true;
        let Some(mut found) = found else {
            let pause = FOLLOW_RETRY_AFTER * (1 << capture.retry.0.min(FOLLOW_RETRY_DOUBLINGS));
            capture.retry = (capture.retry.0.saturating_add(1), cx.now + pause);
            capture.tried.remove(&build);
            return;
        };
        found.detection.bugs.retain(|&bug| !capture.is_ordered_since(cx, Signature { build, bug }));
        // Even with no bugs, this record tells a later start that a member's overtaken candidate has been dealt with.
        let is_overtaken = |it| cx.chain.services().overtaken_by(it).is_some();
        if !found.detection.bugs.is_empty() || capture.origin.signatures().any(is_overtaken) {
            save(cx, &found, out);
        }
        if found.has_more && !found.detection.bugs.is_empty() {
            capture.tried.remove(&build);
        }
        capture.add(found);
    }

    /// The host is ready, so the detections from its disk can be submitted.
    pub fn on_ready(&mut self) {
        for SavedDetection { detection, saved_at, was_current, .. } in self.unsubmitted.split_off(0)
        {
            self.resume(Capture::new(detection.into(), saved_at, was_current));
        }
    }

    fn resume(&mut self, capture: Capture) {
        self.captures.entry(capture.origin.id()).or_insert(capture);
        self.has_news = true;
    }

    /// Submits candidates that this host replayed as a member, and may have confirmed, but cannot
    /// propose now. It goes on until the log has them, whether or not it still has a seat.
    pub fn resubmit(
        &mut self,
        cx: Context,
        candidates: impl IntoIterator<Item = Candidate>,
        intake: &mut Intake,
        out: &mut Outbox,
    ) {
        let (open, closed): (Vec<_>, _) = candidates
            .into_iter()
            .partition(|candidate| cx.chain.takes_reports(candidate.signature));
        intake.inherit(cx, open, &mut out.intake);
        closed.into_iter().for_each(|it| self.carry_over(cx, it.signature, it.input));
    }

    /// If an upgrade has overtaken `signature`, takes its input over for the builds that are left.
    pub fn carry_over(&mut self, cx: Context, signature: Signature, input: Bytes) {
        if cx.chain.services().overtaken_by(signature).is_some() {
            let is_own =
                |it: &Capture| it.open.contains_key(&signature) && it.origin.input == input;
            if !self.captures.values().any(is_own) {
                let Signature { build, bug } = signature;
                let detection = Detection { build, bugs: vec![bug], input, has_reads: false };
                self.resume(Capture::new(detection.into(), cx.chain.height(), true));
            }
        }
    }
}

fn save(cx: Context, Finding { detection, trimmed, .. }: &Finding, out: &mut Vec<Action>) {
    out.push(Action::Save(Record::Detection(cx.chain.height(), detection.clone())));
    if let Some(trimmed) = trimmed {
        out.push(Action::Save(Record::Original(
            Digest::of_bytes(trimmed),
            detection.input.clone(),
        )));
    }
}

/// Hands intake the capture's signatures. It ignores those that it is submitting already.
fn submit(cx: Context, capture: &Capture, intake: &mut Intake, out: &mut Outbox) {
    for (&signature, (input, took)) in &capture.open {
        if cx.chain.takes_reports(signature) {
            intake.on_detected(cx, signature, input.clone(), *took, &mut out.intake);
        }
    }
}

/// Whether `signature` has yet to be confirmed, and still can be.
fn is_needed(cx: Context, signature: Signature) -> bool {
    cx.chain.takes_reports(signature) && !cx.is_confirmed(signature)
}

/// The reply to a detection of which no signature is needed.
fn reply_if_known(cx: Context, detection: &Detection) -> Reply {
    let mut reply = Reply::Revoked;
    for signature in detection.signatures() {
        match cx.chain.signature_state(signature) {
            // The build was replaced while the input was being replayed, so the detector must ask again.
            SignatureState::NoSuchBuild => return Reply::Busy,
            SignatureState::Open if !cx.is_confirmed(signature) => return Reply::Busy,
            _ if matches!(reply, Reply::Covered(Some(_))) => {}
            SignatureState::Ordered(index) => reply = Reply::Covered(Some(index)),
            SignatureState::Open => reply = Reply::Covered(None),
            SignatureState::Revoked => {}
        }
    }
    reply
}
