//! The witness's role: replay a submitter's input, and seal a report if it trips the claimed bug.
//!
//! A `Check` goes straight into the queue of replays, and this file answers it once the replay has run.
//! A witness does not keep the input or contact the committee. Both are the submitter's job.

use bytes::Bytes;
use cordon_ledger::{Context, Digest, HostId, Signature, Statement};

use crate::intake::Intake;
use crate::message::Message;
use crate::output::Output;
use crate::replays::Task;

impl Intake {
    /// A submitter asks again while a slow replay is still to come, and that needs no second one.
    pub(crate) fn on_check(
        &mut self,
        cx: Context,
        from: HostId,
        signature: Signature,
        input: Bytes,
        out: &mut Vec<Output>,
    ) {
        let is_same = |task: &Task| {
            matches!(task, Task::Check { .. })
                && (task.signature(), task.input()) == (signature, &input)
        };
        if !self.replays.has_in_hand(from, is_same) {
            self.queue_replay(cx, from, Task::Check { signature, input }, out)
        }
    }

    /// The input that `submitter` sent has tripped its bug in this host's replay.
    pub(crate) fn report(
        &mut self,
        cx: Context,
        submitter: HostId,
        signature: Signature,
        input: &[u8],
        out: &mut Vec<Output>,
    ) {
        self.replays.repeats.on_witnessed(submitter, signature);
        let report = Statement::Report { signature, input: Digest::of_bytes(input) };
        let seal = self.identity.seal(cx.chain.fleet().id(), &report);
        out.push(Output::reply(submitter, Message::Report { signature, seal }));
    }
}
