//! The aggregator's role: let the first few submitters of a bug go ahead, and tell the rest to wait.
//!
//! An aggregator answers the first offers with `Want`, and those submitters hand it their inputs.
//! Once it has replayed one, it *adopts* the submission and answers every later offer with `Adopted`.
//! Because it says `Adopted` only for a bug that it will submit itself, liars who know a signature in
//! advance cannot make a true detection wait for submitters that do not exist.

use bytes::Bytes;
use cordon_ledger::{Context, HostId, Signature, Time};

use crate::intake::Intake;
use crate::message::Message;
use crate::output::Output;
use crate::submission::Submission;

impl Intake {
    /// An offer beyond the limit on `Want`s gets no answer, and its submitter will offer again.
    pub(crate) fn on_offer(
        &mut self,
        cx: Context,
        from: HostId,
        signature: Signature,
        out: &mut Vec<Output>,
    ) {
        if self.submits(signature) {
            out.push(Output::reply(from, Message::Adopted(signature)));
        } else if self.want_limiter.allows(cx, from, signature) {
            out.push(Output::reply(from, Message::Want(signature)));
        }
    }

    /// The input that `from` handed off has tripped its bug, in a replay that `took` this long.
    pub(crate) fn adopt(
        &mut self,
        cx: Context,
        from: HostId,
        signature: Signature,
        input: Bytes,
        took: Time,
        out: &mut Vec<Output>,
    ) {
        if !cx.chain.is_open(signature) || !self.has_room(1, input.len(), &[]) {
            return;
        }
        // An operator does not submit what it hands off, so there is no submitter to wait for.
        if from.as_operator().is_some() {
            return self.on_detected(cx, signature, input, took, out);
        }
        self.submissions.entry(signature).or_insert_with(|| {
            Submission::new(cx, &self.identity, self.search_secret, signature, input, took)
                .adopted(took, &mut self.rng)
        });
    }
}
