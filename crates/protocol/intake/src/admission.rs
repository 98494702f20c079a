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
use crate::scheduler::{LaneId, Origin, ReplayJob, Task};

/// What intake needs to know about this host's seat on the committee. On a host that is not acting
/// as a member, both answers are `false`.
pub trait Seated {
    /// Whether the member has room for a candidate for `signature`, with an input of so many `bytes`. It keeps a
    /// reserve for senders that have nothing waiting for the log, which counts too if the sender is not known yet.
    fn takes_candidate(&self, from: Option<HostId>, signature: Signature, bytes: usize) -> bool;
    /// Whether the member has already admitted a candidate for `signature`.
    fn has_pooled(&self, signature: Signature) -> bool;
}

impl Intake {
    /// Whether `from` must wait until the committee has confirmed its earlier candidates. A signature that
    /// f+1 hosts vouch for never waits.
    pub(crate) fn is_held_back(&self, cx: Context, from: HostId, signature: Signature) -> bool {
        self.unconfirmed.holds_back(from, signature) && !self.claims.vouch_for(cx, signature)
    }

    pub(crate) fn forget_confirmed(&mut self, cx: Context) {
        let is_member = cx.chain.committee().has(cx.me);
        self.unconfirmed.retain(|it| is_member && cx.chain.is_open(it) && !cx.is_confirmed(it));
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
        if !seated.takes_candidate(Some(from), candidate.signature, candidate.input.len())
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
            ReplayJob { from, origin: Origin::Proof, task: Task::Candidate(candidate) },
            out,
        );
    }

    /// Whether a likely candidate for `signature` is in a queue here. To fetch more copies would only lengthen that.
    pub fn has_queued(&self, cx: Context, signature: Signature) -> bool {
        self.scheduler.is_behind() && self.scheduler.expects_to_prove(cx.now, signature)
    }

    /// Checks the seals of a candidate that has left the queue, and charges the sender of a forgery.
    pub(crate) fn check_reports(
        &mut self,
        cx: Context,
        (from, origin, lane): (HostId, Origin, LaneId),
        candidate: Candidate,
    ) -> Option<BackedCandidate> {
        // A handover may have seated a reporter while the job waited, which is not the sender's fault.
        candidate.check_reporters(cx.chain).ok()?;
        // A forger can name the reporters that the roster assigns to it. One seal, chosen in private, usually exposes
        // the forgery for about a fifth of the cost of checking all the seals.
        let sample = candidate.reports[self.rng.random_range(0..candidate.reports.len())];
        if (Candidate { reports: vec![sample], ..candidate.clone() }).is_sealed(cx.chain)
            && let Ok(backed) = BackedCandidate::verify(candidate, cx.chain)
        {
            return Some(backed);
        }
        self.counts.reports_rejected += cx.chain.committee().weak_quorum() as u64;
        if origin == Origin::Fetched {
            // This member checked the reports as they came, so a reporter has changed its key since.
            self.claims.forget_reports();
        } else {
            self.scheduler.on_junk(cx.now, lane, Time::ZERO);
            self.scheduler.charge_lie(cx.now, from, lane);
        }
        None
    }

    pub(crate) fn on_candidate_replayed(
        &mut self,
        cx: Context,
        (from, origin, lane): (HostId, Origin, LaneId),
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
                let mut to = self.claims.take_awaited(*signature);
                to.extend((origin != Origin::Proof).then_some(from));
                out.push(Output::Send(to, Message::Adopted(*signature)));
                out.push(Output::Admitted { from, replayed });
            }
            // The sender and every reporter that sealed this very input probably lied, so their next replays wait. Since
            // an input can trip its bug by chance, that is no proof, and costs no member its seat. Nothing is held against
            // the signature, or liars could keep a real bug out by submitting a harmless input for it.
            Err(backed) => {
                let candidate = backed.candidate();
                self.counts.reports_rejected += candidate.reports.len() as u64;
                let is_endorsed = candidate.are_sealed(cx.chain, &candidate.reports[..1]);
                let accomplices = candidate.reporters().filter(|&host| is_endorsed && host != from);
                for liar in accomplices.chain([from]) {
                    self.scheduler.charge_lie(cx.now, liar, lane);
                }
            }
        }
    }
}
