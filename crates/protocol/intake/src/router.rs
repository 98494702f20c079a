//! Takes each message, and each replay that starts or ends, to the role that handles it.

use cordon_ledger::{BugId, Context, HostId, SignatureState};

use crate::admission::Seated;
use crate::intake::Intake;
use crate::message::Message::{
    self, Adopted, Ask, Busy, Candidate, Check, Claim, Handoff, Offer, Recruit, Report, Want,
    Willing,
};
use crate::output::{JobId, Output};
use crate::scheduler::{Origin, ReplayJob, Task};

impl Intake {
    pub fn on_message(
        &mut self,
        cx: Context,
        seated: &impl Seated,
        from: HostId,
        message: Message,
        out: &mut Vec<Output>,
    ) {
        let signature = message.signature();
        if let Candidate(candidate) = &message {
            self.counts.reports_received += candidate.reports.len() as u64;
        }
        let is_request =
            matches!(message, Offer(_) | Handoff { .. } | Check { .. } | Candidate(_) | Claim(_));
        match cx.chain.signature_state(signature) {
            SignatureState::Open if cx.chain.takes_reports(signature) => {}
            SignatureState::Ordered(_) | SignatureState::Revoked if is_request => {
                return out.push(Output::PeerIsBehind(from));
            }
            _ => return,
        }
        self.unconfirmed.follow_pool(cx.now, |it| seated.has_pooled(it));
        let is_member = cx.chain.committee().has(cx.me);
        match message {
            Handoff { .. } if from.as_operator().is_some() && self.submits(signature) => {}
            Handoff { input, .. } if from.as_operator().is_some() => {
                self.queue_replay(cx, from, Task::Handoff { signature, input }, out)
            }
            // As a member. A storm's detectors need no answer, since the certificate is about to reach them.
            Claim(claim) if seated.has_pooled(signature) => {
                let is_awaited = claim.has_candidate || cx.is_confirmed(signature);
                out.extend(is_awaited.then(|| Output::reply(from, Adopted(signature))));
            }
            Candidate(_) if seated.has_pooled(signature) => {
                out.push(Output::reply(from, Adopted(signature)))
            }
            Claim(claim) if is_member => self.on_claim(cx, seated, from, claim, out),
            Claim(_) => {}
            Candidate(candidate) => self.on_candidate(cx, seated, from, candidate, out),
            Handoff { input, .. } if is_member => {
                self.on_fetched(cx, seated, from, (signature, input), out)
            }
            // A member is no aggregator, and its report would not count towards a candidate.
            Offer(_) | Check { .. } | Ask(_) if is_member => {}
            // As an aggregator.
            Offer(_) => self.on_offer(cx, from, signature, out),
            Handoff { .. } if self.proven.has(cx.now, signature) => {}
            Handoff { input, .. } => {
                self.queue_replay(cx, from, Task::Handoff { signature, input }, out)
            }
            // As a witness.
            Check { input, .. } => self.on_check(cx, from, signature, input, out),
            Ask(_) => self.on_ask(from, signature, out),
            // As a submitter.
            Want(_) | Adopted(_) | Report { .. } | Busy(_) | Willing(_) | Recruit(_) => {
                self.on_answer(cx, from, &message, out)
            }
        }
    }

    /// Starts as many of the queued replays as may run now. Call it after any other call.
    pub fn dispatch(&mut self, cx: Context, seated: &impl Seated, out: &mut Vec<Output>) {
        self.start_rounds(cx, seated, out);
        while let Some((job, lane)) = self.scheduler.pop(cx.now) {
            let signature = job.task.signature();
            let is_restoration = matches!(job.task, Task::Restoration { .. });
            if !(cx.chain.takes_reports(signature) || is_restoration)
                || cx.chain.services().build(signature.build).is_none()
            {
                continue;
            }
            let task = match job.task {
                Task::Handoff { .. }
                    if job.from.as_operator().is_none() && self.proven.has(cx.now, signature) =>
                {
                    None
                }
                Task::Candidate(_) if seated.has_pooled(signature) => {
                    out.push(Output::reply(job.from, Adopted(signature)));
                    None
                }
                Task::Candidate(candidate)
                    if job.origin != Origin::Proof
                        && self.is_held_back(cx, job.from, signature) =>
                {
                    self.counts.reports_refused += candidate.reports.len() as u64;
                    out.push(Output::reply(job.from, Busy(signature)));
                    None
                }
                Task::Candidate(candidate) => self
                    .check_reports(cx, (job.from, job.origin, lane), candidate)
                    .map(Task::Backed),
                task => Some(task),
            };
            let Some(task) = task else { continue };
            let input = task.input().clone();
            let job = self.scheduler.start(cx.now, ReplayJob { task, ..job }, lane);
            self.counts.replays += 1;
            out.push(Output::Replay { job, signature, input });
        }
    }

    /// A replay has ended, and its input tripped `bugs`. If this host could not run the replay then
    /// `bugs` is `None`, and nobody is blamed, though the sender pays for the time.
    pub fn on_replayed(
        &mut self,
        cx: Context,
        job: JobId,
        bugs: Option<&[BugId]>,
        out: &mut Vec<Output>,
    ) {
        let finished = self.scheduler.finish(cx.now, job, bugs);
        let Some(((ReplayJob { from, origin, task }, lane, took), bugs)) = finished.zip(bugs)
        else {
            return;
        };
        let signature = task.signature();
        match task {
            Task::Backed(backed) => {
                self.on_candidate_replayed(cx, (from, origin, lane), backed, (bugs, took), out)
            }
            _ if !bugs.contains(&signature.bug) => self.scheduler.charge_lie(cx.now, from, lane),
            Task::Check { input, .. } => {
                let seal = self.report(cx, signature, &input);
                out.push(Output::reply(from, Report { signature, seal }))
            }
            Task::Restoration { input, .. } => out.push(Output::Restored {
                to: from,
                signature,
                seal: self.report(cx, signature, &input),
            }),
            Task::Handoff { input, .. } => {
                self.on_handoff_replayed(cx, from, signature, input, took, out)
            }
            Task::Candidate(_) => unreachable!("`dispatch` checks the reports before the replay"),
        }
    }
}
