//! The member's role: admit a candidate once its f+1 reports and this member's own replay agree.
//!
//! The checks run from the cheapest to the most costly. A member counts the reporters when a candidate
//! arrives, checks their seals when it leaves the queue, and replays its input last. Junk that a
//! full queue refuses therefore costs no check of a seal.

use cordon_ledger::{BackedCandidate, BugId, Candidate, Context, HostId, Signature, Time};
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
    /// `from` says that it has an input for `signature`, which this member has not admitted.
    pub(crate) fn note_detector(&mut self, cx: Context, from: HostId, signature: Signature) {
        let committee = cx.chain.committee();
        let needed = committee.weak_quorum();
        if !committee.has(from)
            && from.as_operator().is_none()
            && self.detectors.note(cx.now, signature, from)
            && self.detectors.count(signature, needed + 1) == needed
        {
            self.replays.queues.iter_mut().for_each(|queue| queue.corroborate(signature));
        }
    }

    /// Whether a candidate of `from` for `signature` is about to be replayed, so that a second is of no use.
    pub(crate) fn has_candidate_from(&self, from: HostId, signature: Signature) -> bool {
        self.replays.has_in_hand(from, |task| {
            matches!(task, Task::Candidate(_) | Task::Backed(_)) && task.signature() == signature
        })
    }

    /// Whether `from` must wait until the committee has confirmed its earlier candidates. A signature that
    /// f+1 hosts vouch for never waits.
    pub(crate) fn is_held_back(&self, cx: Context, from: HostId, signature: Signature) -> bool {
        let needed = cx.chain.committee().weak_quorum();
        self.unconfirmed.holds_back(from) && self.detectors.count(signature, needed) < needed
    }

    pub(crate) fn forget_confirmed(&mut self, cx: Context) {
        let is_member = cx.chain.committee().has(cx.me);
        self.unconfirmed.retain(|it| is_member && cx.chain.is_open(it) && !cx.is_confirmed(it));
    }

    pub(crate) fn introduce(&self, seeker: HostId, signature: Signature, out: &mut Vec<Output>) {
        let hosts = self.detectors.introductions(signature, seeker);
        if !hosts.is_empty() {
            out.push(Output::reply(seeker, Message::Detectors { signature, hosts }));
        }
    }

    pub(crate) fn on_candidate(
        &mut self,
        cx: Context,
        seated: &impl Seated,
        from: HostId,
        candidate: Candidate,
        out: &mut Vec<Output>,
    ) {
        let reports = candidate.reports.len() as u64;
        if !seated.takes_candidate(candidate.signature, candidate.input.len())
            || self.is_held_back(cx, from, candidate.signature)
        {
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
        self.enqueue(
            cx,
            ReplayJob { from, rank: Rank::PROOF, task: Task::Candidate(candidate) },
            out,
        );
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
        let input_bytes = candidate.input.len();
        let sample = self.rng.random_range(0..candidate.reports.len());
        if candidate.are_sealed(cx.chain, &candidate.reports[sample..=sample])
            && let Ok(backed) = BackedCandidate::verify(candidate, cx.chain)
        {
            return Some(backed);
        }
        self.counts.reports_rejected += cx.chain.committee().weak_quorum() as u64;
        self.replays.bans.ban(cx.now, from, rank);
        self.replays.queue_for(input_bytes).on_forged(cx.now);
        None
    }

    pub(crate) fn on_candidate_replayed(
        &mut self,
        cx: Context,
        from: HostId,
        rank: Rank,
        backed: BackedCandidate,
        (bugs, took): (&[BugId], Time),
        out: &mut Vec<Output>,
    ) {
        match backed.replayed(bugs) {
            Ok(replayed) => {
                let Candidate { signature, input, .. } = replayed.candidate();
                if !cx.is_confirmed(*signature) {
                    self.unconfirmed.add(*signature, from, input.len(), took);
                }
                if rank != Rank::PROOF {
                    out.push(Output::reply(from, Message::Adopted(*signature)));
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
