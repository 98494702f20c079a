//! One input that the host has accepted, and what is left to do for it.
//!
//! An input is *settled* once it has been replayed on every enrolled build of its service, and the log has
//! decided on each signature that those replays gave. Only a host that is current can tell. An older log may lack a
//! build, or show an entry that has since been revoked and allowed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_ledger::{BuildId, Context, Digest, Height, Signature, SignatureState, Time};

use crate::interface::{Detection, Finding};

pub(super) struct Capture {
    /// The input as it was handed in, with the bugs that it trips on the build that it came for.
    pub origin: Detection,
    /// The height of the log when the input was saved.
    saved_at: Height,
    /// Whether the host was current then, so that every later block is later than the detection too.
    was_current: bool,
    /// The signatures that are not settled, each with what to submit for it and how long that takes to replay.
    pub open: BTreeMap<Signature, (Bytes, Time)>,
    /// Whether the build of one of its signatures was retired before that was confirmed.
    pub has_lost_signature: bool,
    /// The builds on which the input has been replayed, or is being.
    pub tried: BTreeSet<BuildId>,
    /// How many replays in a row have failed, and when the next may start.
    pub retry: (u32, Time),
    /// The input is settled only under a lease that ends after this. See [`Capture::doubt_lease`].
    doubted_lease: Time,
}

impl Capture {
    pub fn new(first: Finding, saved_at: Height, was_current: bool) -> Self {
        let mut capture = Self {
            origin: first.detection.clone(),
            saved_at,
            was_current,
            open: BTreeMap::new(),
            has_lost_signature: false,
            tried: BTreeSet::from([first.detection.build]),
            retry: (0, Time::ZERO),
            doubted_lease: Time::ZERO,
        };
        capture.add(first);
        capture
    }

    /// Takes on the signatures that the input has on one build.
    pub fn add(&mut self, Finding { detection, trimmed, took, .. }: Finding) {
        let input = trimmed.unwrap_or_else(|| detection.input.clone());
        self.open.extend(detection.signatures().map(|it| (it, (input.clone(), took))));
    }

    /// Whether this capture will have `signature` ordered in a block that the log does not have yet.
    pub fn will_order(&self, cx: Context, signature: Signature) -> bool {
        self.open.contains_key(&signature) && cx.chain.ordered_in(signature) <= Some(self.saved_at)
    }

    /// Whether a block that is later than the detection has ordered `signature`, whatever became of it since.
    pub fn is_ordered_since(&self, cx: Context, signature: Signature) -> bool {
        self.was_current && cx.chain.ordered_in(signature) > Some(self.saved_at)
    }

    /// A detector has waited in vain, so the host may have been cut off although its lease has time left.
    pub fn doubt_lease(&mut self, current_until: Time) {
        self.doubted_lease = current_until;
    }

    /// Drops the signatures that need no more work.
    pub fn follow_log(&mut self, cx: Context, is_current: bool) {
        let mut open = std::mem::take(&mut self.open);
        open.retain(|&signature, _| {
            let is_overtaken = cx.chain.services().overtaken_by(signature).is_some()
                || cx.chain.signature_state(signature) == SignatureState::NoSuchBuild;
            if is_overtaken {
                // The other builds may have been relying on this signature.
                self.tried.clear();
                self.has_lost_signature |= !cx.is_confirmed(signature);
                return false;
            }
            let is_settled = (is_current && !cx.chain.takes_reports(signature))
                || self.is_ordered_since(cx, signature);
            !is_settled
        });
        self.open = open;
    }

    /// The enrolled builds on which the input has yet to be replayed, newest first, each with its module.
    pub fn untried(&self, cx: Context) -> impl Iterator<Item = (BuildId, Digest)> {
        enrolled_with(cx, self.origin.build).filter(|it| !self.tried.contains(&it.0))
    }

    /// Whether the loss of this host would leave no enrolled build open to the input.
    pub fn is_safe(&self, cx: Context, is_current: bool) -> bool {
        (self.was_current || is_current)
            && self.open.keys().all(|&it| is_decided(cx, it))
            && self.untried(cx).next().is_none()
    }

    pub fn is_settled(&self, cx: Context, current_until: Time) -> bool {
        cx.now.max(self.doubted_lease) < current_until
            && self.open.is_empty()
            && self.untried(cx).next().is_none()
    }
}

/// The enrolled builds of the service that `build` is or was of, newest first, each with its module.
pub(super) fn enrolled_with(
    cx: Context,
    build: BuildId,
) -> impl Iterator<Item = (BuildId, Digest)> {
    let services = cx.chain.services();
    let enrolled = services.build(build).map(|it| services.enrolled(&it.module.name));
    enrolled.into_iter().flatten().map(|(id, it)| (id, it.module.digest))
}

/// Whether `signature` is confirmed, ordered or revoked.
pub(super) fn is_decided(cx: Context, signature: Signature) -> bool {
    match cx.chain.signature_state(signature) {
        SignatureState::Ordered(_) | SignatureState::Revoked => true,
        SignatureState::Open => cx.is_confirmed(signature),
        SignatureState::NoSuchBuild => false,
    }
}
