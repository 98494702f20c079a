//! The witness's role: replay a submitter's input, and seal a report if it trips the claimed bug.
//!
//! A `Check` goes straight to the scheduler, and this file answers it once the replay has run.
//! A witness does not keep the input or contact the committee. Both are the submitter's job.

use bytes::Bytes;
use cordon_ledger::{Context, Digest, HostId, Seal, Signature, Statement};

use crate::intake::Intake;
use crate::message::Message;
use crate::output::Output;
use crate::scheduler::Task;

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
        if !self.scheduler.has_from(from, is_same) {
            self.queue_replay(cx, from, Task::Check { signature, input }, out)
        }
    }

    /// A host that has replays waiting, or is at work for this submitter already, does not invite more.
    pub(crate) fn on_ask(&self, from: HostId, signature: Signature, out: &mut Vec<Output>) {
        let is_busy = self.scheduler.is_behind()
            || self.scheduler.has_from(from, |task| task.signature() == signature);
        let answer = if is_busy { Message::Busy } else { Message::Willing };
        out.push(Output::reply(from, answer(signature)));
    }

    /// `from` asks for a report on a signature in the log, to replace evidence that is lost.
    pub fn on_restoration(
        &mut self,
        cx: Context,
        from: HostId,
        (signature, input): (Signature, Bytes),
        out: &mut Vec<Output>,
    ) {
        if !self.scheduler.has_from(from, |task| task.signature() == signature) {
            self.queue_replay(cx, from, Task::Restoration { signature, input }, out)
        }
    }

    /// Seals a report on an input that has tripped its bug in this host's replay.
    pub(crate) fn report(&self, cx: Context, signature: Signature, input: &[u8]) -> Seal {
        let report = Statement::Report { signature, input: Digest::of_bytes(input) };
        self.identity.seal(cx.chain.fleet().id(), &report)
    }
}
