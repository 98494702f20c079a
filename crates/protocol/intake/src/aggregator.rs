//! The aggregator's role: let the first few submitters of a bug go ahead, and tell the rest to wait.
//!
//! An aggregator answers the first offers with `Want`, and those submitters hand it their inputs. It answers
//! later offers with `Adopted` while it replays one, and for a while after one has tripped the bug. Liars who
//! know only a signature therefore cannot make its true detectors wait. Liars who have an exploit, or who are
//! aggregators, can. Those detectors then turn to the members in time for the deadline.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use cordon_ledger::{Context, HostId, Signature, Time};

use crate::config::{PROVEN_KEPT_FOR, PROVEN_MAX};
use crate::intake::Intake;
use crate::message::Message;
use crate::output::Output;

/// The bugs that a handed-off input has lately tripped here, oldest first, and the same as a set.
#[derive(Default)]
pub(crate) struct Proven(VecDeque<(Time, Signature)>, BTreeSet<Signature>);

impl Proven {
    pub fn has(&mut self, now: Time, signature: Signature) -> bool {
        while let Some(&(at, oldest)) = self.0.front()
            && (at + PROVEN_KEPT_FOR <= now || self.0.len() > PROVEN_MAX)
        {
            self.0.pop_front();
            self.1.remove(&oldest);
        }
        self.1.contains(&signature)
    }

    /// A bug that is revoked and allowed again needs a new submitter.
    pub fn forget_closed(&mut self, cx: Context) {
        self.1.retain(|&signature| cx.chain.takes_reports(signature));
        self.0.retain(|(_, signature)| self.1.contains(signature));
    }

    fn add(&mut self, now: Time, signature: Signature) {
        if self.1.insert(signature) {
            self.0.push_back((now, signature));
        }
    }
}

impl Intake {
    /// An offer beyond the limit on `Want`s gets no answer, and its submitter will offer again.
    pub(crate) fn on_offer(
        &mut self,
        cx: Context,
        from: HostId,
        signature: Signature,
        out: &mut Vec<Output>,
    ) {
        if cx.enforces(signature)
            || self.proven.has(cx.now, signature)
            || self.scheduler.expects_to_prove(cx.now, signature)
        {
            out.push(Output::reply(from, Message::Adopted(signature)));
        } else if self.want_limiter.allows(cx, from, signature) {
            out.push(Output::reply(from, Message::Want(signature)));
        }
    }

    /// The input that `from` handed off has tripped its bug, in a replay that `took` this long.
    pub(crate) fn on_handoff_replayed(
        &mut self,
        cx: Context,
        from: HostId,
        signature: Signature,
        input: Bytes,
        took: Time,
        out: &mut Vec<Output>,
    ) {
        // An operator does not submit what it hands off, so this host does.
        if from.as_operator().is_none() {
            self.proven.add(cx.now, signature);
        } else if cx.chain.takes_reports(signature) && self.has_room(1, input.len(), &[]) {
            self.on_detected(cx, signature, input, took, out);
        }
    }
}
