//! Answers detectors, and keeps each accepted input until the log has its bugs.
//!
//! A captured exploit cannot be recomputed, and any one host can be lost. So [`Reply::Reported`] waits
//! until the input's signatures are confirmed, which shows that f+1 correct members have synced an input
//! for each. The wait costs no message, since the certificate reaches every host anyway.
//!
//! | A detector is answered | When | By |
//! |---|---|---|
//! | `Covered`, `Revoked` or `Busy` | At once | `on_detected` |
//! | `Reported` | Its signatures are confirmed | `reply_to_confirmed` |
//! | `Kept` | That takes too long, and its input is synced here | `on_tick` |
//!
//! Intake does the submitting. This module hands it new detections, those that a restart found on
//! the disk, the candidates that a member had to give up, and the inputs whose build was
//! replaced by an upgrade of the service before the log had their bugs.

mod upgrades;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use cordon_intake::Intake;
use cordon_ledger::{BugId, Candidate, Context, Digest, Signature, SignatureState, Time};

use crate::health::is_removed;
use crate::interface::{Action, Detection, Record, Reply, RequestId, Stage};
use crate::limits::{CONFIRMATION_WAIT, WAITING_DETECTORS_MAX};
use crate::outbox::{AfterSync, Outbox};
use crate::storage::Modules;
use upgrades::Upgrades;

#[derive(Default)]
pub(crate) struct Detections {
    /// The open signatures for which the store has an input.
    saved: BTreeSet<Signature>,
    /// The open signatures that this host has accepted, in this run or an earlier one, each with its
    /// first input. Intake may be submitting a trimmed input, or an inherited one, instead.
    accepted: BTreeMap<Signature, Bytes>,
    /// The inputs for those of them whose detections have [`Detection::has_reads`].
    with_reads: BTreeMap<Signature, Bytes>,
    /// The detections that a restart found on the disk. They are not submitted until the host is
    /// ready, but they count towards intake's limits, or else each restart would double the backlog.
    unsubmitted: Vec<Detection>,
    /// The detectors that wait for a confirmation, oldest first.
    waiting: VecDeque<WaitingDetector>,
    upgrades: Upgrades,
}

struct WaitingDetector {
    request_id: RequestId,
    /// The input's signatures that are not confirmed yet.
    awaited: Vec<Signature>,
    until: Time,
}

/// Replies to detectors.
impl Detections {
    pub fn new(from_disk: Vec<Detection>) -> Self {
        Self { unsubmitted: from_disk, ..Self::default() }
    }

    /// Accepts a detection or refuses it. `trimmed` is submitted in place of its input, if it is given, and
    /// `took` is how long the shell's replay of what is submitted took.
    pub fn on_detected(
        &mut self,
        cx: Context,
        request_id: RequestId,
        detection: Detection,
        (trimmed, took): (Option<Bytes>, Time),
        intake: &mut Intake,
        out: &mut Outbox,
    ) {
        let needed: Vec<_> = detection.signatures().filter(|&it| is_needed(cx, it)).collect();
        if needed.is_empty() {
            return out.actions.push(Action::Reply(request_id, reply_if_known(cx, &detection)));
        }
        let new: Vec<_> = needed.iter().copied().filter(|&it| !intake.submits(it)).collect();
        if out.is_disk_stuck()
            || is_removed(cx)
            || self.waiting.len() >= WAITING_DETECTORS_MAX
            || !intake.has_room(new.len(), detection.input.len(), &self.reserved_sizes(cx, intake))
            || !intake.keeps_up_with(cx, new.len())
        {
            return out.actions.push(Action::Reply(request_id, Reply::Busy));
        }
        let is_saved = |signature| {
            self.saved.contains(signature)
                && (!detection.has_reads || self.with_reads.contains_key(signature))
        };
        if !needed.iter().all(is_saved) {
            self.saved.extend(&needed);
            self.accept(&detection);
            out.actions.push(Action::Save(Record::Detection(cx.chain.height(), detection.clone())));
            if let Some(trimmed) = &trimmed {
                let original = Record::Original(Digest::of_bytes(trimmed), detection.input.clone());
                out.actions.push(Action::Save(original));
            }
        }
        let (awaited, until) = (needed.clone(), cx.now + CONFIRMATION_WAIT);
        self.waiting.push_back(WaitingDetector { request_id, awaited, until });
        out.actions.extend(new.into_iter().map(|it| Action::Reached(it, Stage::Detected)));
        let input = trimmed.unwrap_or(detection.input);
        for signature in needed {
            intake.on_detected(cx, signature, input.clone(), took, &mut out.intake);
        }
    }

    fn accept(&mut self, detection: &Detection) {
        for signature in detection.signatures() {
            self.accepted.entry(signature).or_insert_with(|| detection.input.clone());
        }
        if detection.has_reads {
            self.with_reads.extend(detection.signatures().map(|it| (it, detection.input.clone())));
        }
    }

    pub fn has_unconfirmed(&self, cx: Context) -> bool {
        let unsubmitted = self.unsubmitted.iter().flat_map(Detection::signatures);
        self.accepted.keys().copied().chain(unsubmitted).any(|it| is_needed(cx, it))
    }

    /// The size of each input that is held back, or that is kept beside another for the same signature.
    fn reserved_sizes(&self, cx: Context, intake: &Intake) -> Vec<usize> {
        let is_spare = |&(&signature, own): &(&Signature, &Bytes)| {
            intake.submitted_input(signature).is_some_and(|input| input.as_ptr() != own.as_ptr())
        };
        let spare = self.accepted.iter().filter(is_spare);
        let mut sizes = BTreeMap::from_iter(spare.map(|(&signature, own)| (signature, own.len())));
        for detection in &self.unsubmitted {
            let open = detection.signatures().filter(|&it| cx.chain.takes_reports(it));
            sizes.extend(open.map(|signature| (signature, detection.input.len())));
        }
        sizes.into_values().collect()
    }

    /// Answers the detectors whose signatures are all confirmed or in the log by now. A signature whose
    /// build has been retired never is, so its detector is told to send the input again.
    pub fn reply_to_confirmed(&mut self, cx: Context, out: &mut Vec<Action>) {
        self.saved.retain(|&signature| cx.chain.takes_reports(signature));
        self.accepted.retain(|&signature, _| cx.chain.takes_reports(signature));
        self.with_reads.retain(|&signature, _| cx.chain.takes_reports(signature));
        let is_safe = |signature| match cx.chain.signature_state(signature) {
            SignatureState::Ordered(_) | SignatureState::Revoked => true,
            SignatureState::Open => cx.is_confirmed(signature),
            SignatureState::NoSuchBuild => false,
        };
        self.waiting.retain_mut(|WaitingDetector { request_id, awaited, .. }| {
            awaited.retain(|&signature| !is_safe(signature));
            out.extend(awaited.is_empty().then_some(Action::Reply(*request_id, Reply::Reported)));
            !awaited.is_empty()
        });
    }

    /// The record of a revoked signature's input will count as ordered, even if the signature is
    /// allowed again in the same step. So the next input must be saved afresh.
    pub fn on_revoked(&mut self, cx: Context) {
        self.saved.retain(|&signature| cx.chain.takes_reports(signature));
    }

    /// The host has skipped to a checkpoint, and so may have missed such a revocation.
    pub fn on_skipped(&mut self) {
        self.saved.clear();
    }

    /// Has the detectors that have waited long enough answered with [`Reply::Kept`], after a sync.
    pub fn on_tick(&mut self, now: Time, out: &mut Outbox) {
        let late = std::iter::from_fn(|| self.waiting.pop_front_if(|it| it.until <= now));
        let request_ids = Vec::from_iter(late.map(|it| it.request_id));
        if !request_ids.is_empty() {
            out.sync(AfterSync::Kept(request_ids));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.waiting.front().map(|it| it.until).into_iter().chain(self.upgrades.next_tick()).min()
    }
}

/// Inputs that the host has accepted earlier, to which no limit applies a second time.
impl Detections {
    /// The host is ready, so the detections from its disk can be submitted.
    pub fn on_ready(&mut self, cx: Context, intake: &mut Intake, out: &mut Outbox) {
        for detection in std::mem::take(&mut self.unsubmitted) {
            self.resume(cx, detection, intake, out);
        }
    }

    /// Submits a detection that comes from the disk, or from a replay on a new build.
    fn resume(&mut self, cx: Context, detection: Detection, intake: &mut Intake, out: &mut Outbox) {
        self.accept(&detection);
        for signature in detection.signatures() {
            let input = detection.input.clone();
            if cx.chain.takes_reports(signature) {
                intake.on_detected(cx, signature, input, Time::ZERO, &mut out.intake);
            } else {
                self.carry_over(cx, signature, input);
            }
        }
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

    /// If an upgrade has overtaken `signature`, queues its input for a replay on the new build.
    pub fn carry_over(&mut self, cx: Context, signature: Signature, input: Bytes) {
        if cx.chain.services().overtaken_by(signature).is_some() {
            // The submission may have had another host's input.
            if let Some(own) = self.with_reads.remove(&signature) {
                self.upgrades.add(signature, own, true);
            }
            if let Some(own) = self.accepted.get(&signature) {
                self.upgrades.add(signature, own.clone(), false);
            }
            self.upgrades.add(signature, input, false);
        }
    }

    pub fn replay_on_new_builds(&mut self, cx: Context, modules: &Modules, out: &mut Vec<Action>) {
        self.upgrades.advance(cx, modules, out);
    }

    /// Submits what the input trips on the new build.
    pub fn on_replayed_on_new_build(
        &mut self,
        cx: Context,
        bugs: Option<Vec<BugId>>,
        intake: &mut Intake,
        out: &mut Outbox,
    ) {
        let Some(detection) = self.upgrades.on_replayed(cx, bugs) else { return };
        out.actions.push(Action::Save(Record::Detection(cx.chain.height(), detection.clone())));
        self.resume(cx, detection, intake, out);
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
