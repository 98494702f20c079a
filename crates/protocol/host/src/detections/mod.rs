//! Answers detectors, and keeps each accepted input until the log has its bugs.
//!
//! A captured exploit cannot be recomputed, so [`Reply::Reported`] means that the input is safe:
//! either it is synced here, or its signatures are confirmed. If the aggregators say that other
//! hosts are submitting the same bug, this host waits a moment for that confirmation instead of
//! syncing. What the aggregators say is not enough by itself, since they may lie or lose power.
//!
//! | A detector is answered | When | By |
//! |---|---|---|
//! | `Covered`, `Revoked` or `Busy` | At once | `on_detected` |
//! | `Reported` | Its signatures are confirmed | `reply_to_confirmed` |
//! | `Reported` | Its input is synced: this host submits the bug, or has tired of waiting | `reply_to_synced` |
//!
//! Intake does the submitting. This module hands it new detections, those that a restart found on
//! the disk, the candidates that a member had to give up, and the inputs whose build was
//! replaced by an upgrade of the service before the log had their bugs.

mod upgrades;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_intake::Intake;
use cordon_ledger::{BugId, Candidate, Context, Digest, Signature, SignatureState, Time};

use crate::health::is_removed;
use crate::interface::{Action, Detection, Record, Reply, RequestId, Stage};
use crate::limits::{DETECTION_SYNC_AFTER, LEAVE_NOTICE_LASTS, WAITING_DETECTORS_MAX};
use crate::outbox::{AfterSync, Outbox};
use crate::storage::Modules;
use upgrades::Upgrades;

#[derive(Default)]
pub(crate) struct Detections {
    /// The open signatures for which the store has an input.
    saved: BTreeSet<Signature>,
    /// The open signatures that this host has accepted, in this run or an earlier one, each with its
    /// first input. Intake may be submitting a trimmed input, or a peer's, instead.
    accepted: BTreeMap<Signature, Bytes>,
    /// The inputs for those of them whose detections have [`Detection::has_reads`].
    with_reads: BTreeMap<Signature, Bytes>,
    /// Until when an operator's notice holds that this host is about to be removed.
    leave_notice_until: Time,
    /// The detections that a restart found on the disk. They are not submitted until the host is
    /// ready, but they count towards intake's limits, or else each restart would double the backlog.
    unsubmitted: Vec<Detection>,
    /// The detectors that wait for the aggregators' answer on these signatures, or for confirmation.
    waiting: BTreeMap<RequestId, Vec<Signature>>,
    /// When to stop waiting for either, and sync instead.
    sync_at: Option<Time>,
    upgrades: Upgrades,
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
        // New submissions will say whether a sync is needed, once their aggregators answer. One that
        // is already under way may be past that point, so the input is synced at once.
        if new.len() == needed.len() {
            self.waiting.insert(request_id, needed.clone());
            self.sync_at.get_or_insert(cx.now + DETECTION_SYNC_AFTER);
        } else {
            out.sync(AfterSync::Reply(vec![request_id]));
        }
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

    /// An operator is about to remove this host, so for a while its disk makes no detection safe.
    /// Returns how many of the bugs that it has accepted are not confirmed yet.
    pub fn on_leave_notice(&mut self, cx: Context) -> usize {
        self.leave_notice_until = cx.now + LEAVE_NOTICE_LASTS;
        let needed = self.accepted.keys().filter(|&&it| is_needed(cx, it)).count();
        needed + self.unsubmitted.len() + self.upgrades.len()
    }

    /// The size of each input that is held back, or that is kept beside another for the same signature.
    fn reserved_sizes(&self, cx: Context, intake: &Intake) -> Vec<usize> {
        let is_spare = |&(&signature, own): &(&Signature, &Bytes)| {
            intake.submitted_input(signature).is_some_and(|input| input.as_ptr() != own.as_ptr())
        };
        let spare = self.accepted.iter().filter(is_spare);
        let mut sizes = BTreeMap::from_iter(spare.map(|(&signature, own)| (signature, own.len())));
        for detection in &self.unsubmitted {
            let open = detection.signatures().filter(|&it| cx.chain.is_open(it));
            sizes.extend(open.map(|signature| (signature, detection.input.len())));
        }
        sizes.into_values().collect()
    }

    /// This host submits `signature` itself, so its detectors are answered after a sync.
    pub fn on_went_ahead(&mut self, signature: Signature, out: &mut Outbox) {
        out.sync(AfterSync::Reply(self.take_waiting_for(signature)));
    }

    fn take_waiting_for(&mut self, signature: Signature) -> Vec<RequestId> {
        let concerned = self.waiting.extract_if(.., |_, awaited| awaited.contains(&signature));
        let request_ids = concerned.map(|(request_id, _)| request_id).collect();
        self.sync_at.take_if(|_| self.waiting.is_empty());
        request_ids
    }

    /// Answers the detectors whose signatures are all confirmed by now, or no longer open. The
    /// input of a confirmed signature is safe, because f+1 correct members have synced it.
    pub fn reply_to_confirmed(&mut self, cx: Context, out: &mut Vec<Action>) {
        self.saved.retain(|&signature| cx.chain.is_open(signature));
        self.accepted.retain(|&signature, _| cx.chain.is_open(signature));
        self.with_reads.retain(|&signature, _| cx.chain.is_open(signature));
        let safe = self.waiting.extract_if(.., |_, awaited| {
            awaited.retain(|&signature| is_needed(cx, signature));
            awaited.is_empty()
        });
        out.extend(safe.map(|(request_id, _)| Action::Reply(request_id, Reply::Reported)));
        self.sync_at.take_if(|_| self.waiting.is_empty());
    }

    /// Answers the detectors whose inputs a sync has just made durable.
    pub fn reply_to_synced(&self, cx: Context, request_ids: Vec<RequestId>, out: &mut Vec<Action>) {
        // A copy on this disk is not safe if the host is about to be shut out of the fleet.
        let fleet = cx.chain.fleet();
        let stays = fleet.get(cx.me).is_some()
            && !fleet.is_leaving(cx.me)
            && cx.now >= self.leave_notice_until;
        let reply = if stays { Reply::Reported } else { Reply::Busy };
        out.extend(request_ids.into_iter().map(|request_id| Action::Reply(request_id, reply)));
    }

    /// The record of a revoked signature's input will count as ordered, even if the signature is
    /// allowed again in the same step. So the next input must be saved afresh.
    pub fn on_revoked(&mut self, cx: Context) {
        self.saved.retain(|&signature| cx.chain.is_open(signature));
    }

    /// The host has skipped to a checkpoint, and so may have missed such a revocation.
    pub fn on_skipped(&mut self) {
        self.saved.clear();
    }

    pub fn on_tick(&mut self, now: Time, out: &mut Outbox) {
        if self.sync_at.take_if(|at| *at <= now).is_some() {
            out.sync(AfterSync::Reply(std::mem::take(&mut self.waiting).into_keys().collect()));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.sync_at.into_iter().chain(self.upgrades.next_tick()).min()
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
            if cx.chain.is_open(signature) {
                intake.on_detected(cx, signature, input, Time::ZERO, &mut out.intake);
            } else {
                self.carry_over(cx, signature, input, out);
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
        let (open, closed): (Vec<_>, _) =
            candidates.into_iter().partition(|candidate| cx.chain.is_open(candidate.signature));
        intake.inherit(cx, open, &mut out.intake);
        closed.into_iter().for_each(|it| self.carry_over(cx, it.signature, it.input, out));
    }

    /// If an upgrade has overtaken `signature`, queues its input for a replay on the new build.
    pub fn carry_over(
        &mut self,
        cx: Context,
        signature: Signature,
        input: Bytes,
        out: &mut Outbox,
    ) {
        if cx.chain.services().overtaken_by(signature).is_some() {
            // The submission may have had another host's input.
            if let Some(own) = self.with_reads.remove(&signature) {
                self.upgrades.add(signature, own, true);
            }
            if let Some(own) = self.accepted.get(&signature) {
                self.upgrades.add(signature, own.clone(), false);
            }
            self.upgrades.add(signature, input, false);
            let request_ids = self.take_waiting_for(signature);
            if !request_ids.is_empty() {
                out.sync(AfterSync::Reply(request_ids));
            }
        }
    }

    /// Queues the input for a replay on the build that is about to replace the signature's.
    pub fn replay_on_staged(&mut self, signature: Signature, input: Bytes) {
        let has_reads = self.with_reads.get(&signature) == Some(&input);
        self.upgrades.add(signature, input, has_reads);
    }

    pub fn replay_on_new_builds(&mut self, cx: Context, modules: &Modules, out: &mut Vec<Action>) {
        self.upgrades.advance(cx, modules, out);
    }

    /// Submits what the input trips on the new build, and returns that.
    pub fn on_replayed_on_new_build(
        &mut self,
        cx: Context,
        bugs: Option<Vec<BugId>>,
        intake: &mut Intake,
        out: &mut Outbox,
    ) -> Option<Detection> {
        let detection = self.upgrades.on_replayed(cx, bugs)?;
        out.actions.push(Action::Save(Record::Detection(cx.chain.height(), detection.clone())));
        self.resume(cx, detection.clone(), intake, out);
        Some(detection)
    }
}

/// Whether `signature` has yet to be confirmed, and still can be.
fn is_needed(cx: Context, signature: Signature) -> bool {
    cx.chain.is_open(signature) && !cx.is_confirmed(signature)
}

/// The reply to a detection of which no signature is needed.
fn reply_if_known(cx: Context, detection: &Detection) -> Reply {
    let mut reply = Reply::Revoked;
    for signature in detection.signatures() {
        match cx.chain.signature_state(signature) {
            // The build was replaced while the input was being replayed, so the detector must ask again.
            SignatureState::NoSuchBuild => return Reply::Busy,
            SignatureState::Ordered(index) => return Reply::Covered(Some(index)),
            // An open signature that is not needed is confirmed.
            SignatureState::Open => reply = Reply::Covered(None),
            SignatureState::Revoked => {}
        }
    }
    reply
}
