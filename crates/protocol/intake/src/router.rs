//! Takes each message, and each replay that starts or ends, to the role that handles it.

use cordon_ledger::{BugId, Context, HostId, SignatureState};

use crate::admission::Seated;
use crate::intake::Intake;
use crate::message::Message::{
    self, Adopted, Ask, Busy, Candidate, Check, Detectors, Handoff, Offer, Report, Seek, Want,
    Willing,
};
use crate::output::{JobId, Output};
use crate::replays::{Rank, ReplayJob, Task};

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
            matches!(message, Offer(_) | Handoff { .. } | Check { .. } | Candidate(_) | Seek(_));
        match cx.chain.signature_state(signature) {
            SignatureState::Open => {}
            SignatureState::Ordered(_) | SignatureState::Revoked if is_request => {
                return out.push(Output::PeerIsBehind(from));
            }
            _ => return,
        }
        let is_member = cx.chain.committee().has(cx.me);
        if is_member
            && matches!(message, Offer(_) | Seek(_) | Candidate(_))
            && !seated.has_pooled(signature)
        {
            self.note_detector(cx, from, signature);
        }
        match message {
            // As a member. These arms come first, because aggregators get `Offer` too.
            Offer(_) | Candidate(_) if seated.has_pooled(signature) => {
                out.push(Output::reply(from, Adopted(signature)))
            }
            Offer(_)
                if seated.takes_candidate(signature, 0)
                    && !self.is_held_back(cx, from, signature)
                    && !self.has_candidate_from(from, signature) =>
            {
                out.push(Output::reply(from, Want(signature)))
            }
            Offer(_) if is_member => out.push(Output::reply(from, Busy(signature))),
            Candidate(candidate) => self.on_candidate(cx, seated, from, candidate, out),
            // This member passes its candidate to the others, so the seeker needs no witnesses.
            Seek(_) if seated.has_pooled(signature) => {}
            Seek(_) => self.introduce(from, signature, out),
            // As an aggregator.
            Offer(_) => self.on_offer(cx, from, signature, out),
            Handoff { .. } if self.submits(signature) => {}
            Handoff { input, .. } => {
                self.queue_replay(cx, from, Task::Handoff { signature, input }, out)
            }
            // As a witness. A member's report would not count towards a candidate.
            Check { .. } | Ask(_) if is_member => {}
            Check { input, .. } => self.on_check(cx, from, signature, input, out),
            Ask(_) => out.push(Output::reply(from, Willing(signature))),
            // As a submitter.
            Want(_) | Adopted(_) | Report { .. } | Busy(_) | Willing(_) | Detectors { .. } => {
                self.on_answer(cx, from, &message, out)
            }
        }
    }

    /// Starts as many of the queued replays as may run now. Call it after any other call.
    pub fn dispatch(&mut self, cx: Context, seated: &impl Seated, out: &mut Vec<Output>) {
        while let Some((job, place)) = self.replays.pop(cx.now, &mut self.rng) {
            let signature = job.task.signature();
            if !cx.chain.is_open(signature) {
                continue;
            }
            // The sender may have been found lying while the job waited.
            let rank = self.replays.demoted_rank(cx.now, &job);
            if rank != job.rank {
                self.enqueue(cx, ReplayJob { rank, ..job }, out);
                continue;
            }
            let task = match job.task {
                Task::Handoff { .. } if self.submits(signature) => None,
                Task::Candidate(_) if seated.has_pooled(signature) => {
                    out.push(Output::reply(job.from, Adopted(signature)));
                    None
                }
                Task::Candidate(candidate)
                    if rank != Rank::PROOF && self.is_held_back(cx, job.from, signature) =>
                {
                    self.counts.reports_refused += candidate.reports.len() as u64;
                    out.push(Output::reply(job.from, Busy(signature)));
                    None
                }
                Task::Candidate(candidate) => {
                    self.check_reports(cx, job.from, rank, candidate).map(Task::Backed)
                }
                task => Some(task),
            };
            let Some(task) = task else { continue };
            let input = task.input().clone();
            let job = self.replays.start(cx.now, ReplayJob { task, ..job }, place);
            self.counts.replays += 1;
            out.push(Output::Replay { job, signature, input });
        }
    }

    /// A replay has ended, and its input tripped `bugs`. If this host could not run the replay then
    /// `bugs` is `None`, and nobody is blamed.
    pub fn on_replayed(
        &mut self,
        cx: Context,
        job: JobId,
        bugs: Option<&[BugId]>,
        out: &mut Vec<Output>,
    ) {
        let finished = self.replays.finish(cx.now, job, bugs);
        let Some(((ReplayJob { from, rank, task }, took), bugs)) = finished.zip(bugs) else {
            return;
        };
        let signature = task.signature();
        match task {
            Task::Backed(backed) => {
                self.on_candidate_replayed(cx, from, rank, backed, (bugs, took), out)
            }
            _ if !bugs.contains(&signature.bug) => self.replays.bans.ban(cx.now, from, rank),
            Task::Check { input, .. } => self.report(cx, from, signature, &input, out),
            Task::Handoff { input, .. } => self.adopt(cx, from, signature, input, took, out),
            Task::Candidate(_) => unreachable!("`dispatch` checks the reports before the replay"),
        }
    }
}
