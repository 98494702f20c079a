//! The member's role: admit a candidate once its f+1 reports and this member's own replay agree.
//!
//! The checks run from the cheapest to the most costly. A member counts the reporters when a candidate
//! arrives, checks their seals when it leaves the queue, and replays its input last. Junk that a
//! full queue refuses therefore costs no check of a seal.

use cordon_ledger::{BackedCandidate, BugId, Candidate, Context, HostId, Signature};
use rand::RngExt;

use crate::intake::Intake;
use crate::message::Message;
use crate::output::Output;
use crate::replays::{Rank, ReplayJob, Task};

/// What intake needs to know about this host's seat on the committee. On a host that is not acting
/// as a member, both answers are `false`.
pub trait Seated {
    /// Whether the member has room for a candidate for `signature`, with an input of this size.
    fn takes_candidate(&self, signature: Signature, input_bytes: usize) -> bool;
    /// Whether the member has already admitted a candidate for `signature`.
    fn has_pooled(&self, signature: Signature) -> bool;
}

impl Intake {
    pub(crate) fn on_candidate(
        &mut self,
        cx: Context,
        seated: &impl Seated,
        from: HostId,
        candidate: Candidate,
        out: &mut Vec<Output>,
    ) {
        let reports = candidate.reports.len() as u64;
        if !seated.takes_candidate(candidate.signature, candidate.input.len()) {
            self.counts.reports_refused += reports;
            out.push(Output::reply(from, Message::Busy(candidate.signature)));
        } else if candidate.check_reporters(cx.chain).is_err() {
            self.counts.reports_rejected += reports;
        } else {
            self.queue_replay(cx, from, Task::Candidate(candidate), out);
        }
    }

    /// Queues a candidate that the member `from` has sent as the proof of a signature that it
    /// proposed. The committee is waiting for this replay, so it goes ahead of all others.
    pub fn on_proof(
        &mut self,
        cx: Context,
        from: HostId,
        candidate: Candidate,
        out: &mut Vec<Output>,
    ) {
        // The queue counts only the input, so the number of reports must be bounded first.
        if candidate.check_reporters(cx.chain).is_err() {
            return;
        }
        self.enqueue(ReplayJob { from, rank: Rank::PROOF, task: Task::Candidate(candidate) }, out);
    }

    /// Checks the seals of a candidate that has left the queue, and bans the sender of a forgery.
    pub(crate) fn check_reports(
        &mut self,
        cx: Context,
        from: HostId,
        rank: Rank,
        candidate: Candidate,
    ) -> Option<BackedCandidate> {
        // A handover may have seated a reporter while the job waited, which is not the sender's fault.
        candidate.check_reporters(cx.chain).ok()?;
        // A forger can name the best-ranked reporters. One seal, chosen in private, usually exposes
        // the forgery for about a fifth of the cost of checking all the seals.
        let sample = self.rng.random_range(0..candidate.reports.len());
        if candidate.are_sealed(cx.chain, &candidate.reports[sample..=sample])
            && let Ok(backed) = BackedCandidate::verify(candidate, cx.chain)
        {
            return Some(backed);
        }
        self.counts.reports_rejected += cx.chain.committee().weak_quorum() as u64;
        self.replays.bans.ban(cx.now, from, rank);
        self.replays.queue.on_forged(cx.now);
        None
    }

    pub(crate) fn on_candidate_replayed(
        &mut self,
        cx: Context,
        from: HostId,
        rank: Rank,
        backed: BackedCandidate,
        bugs: &[BugId],
        out: &mut Vec<Output>,
    ) {
        match backed.replayed(bugs) {
            Ok(replayed) => {
                if rank != Rank::PROOF {
                    out.push(Output::reply(from, Message::Adopted(replayed.candidate().signature)));
                }
                out.push(Output::Admitted(replayed));
            }
            // Replay is deterministic, so the sender and every reporter lied. Nothing is held against
            // the signature, or liars could keep a real bug out by submitting a harmless input for it.
            Err(backed) => {
                self.counts.reports_rejected += backed.candidate().reports.len() as u64;
                for liar in backed.candidate().reporters().chain([from]) {
                    self.replays.bans.ban(cx.now, liar, rank);
                }
                out.extend((rank == Rank::PROOF).then_some(Output::FalseProof { from }));
            }
        }
    }
}
