//! One replay that a peer has asked for, and what speaks for it.

use bytes::Bytes;
use cordon_ledger::{BackedCandidate, Candidate, Context, HostId, Signature};

use crate::assign::{aggregators, witnesses};
use crate::config::{LARGE_INPUT_BYTES, NEAR_WITNESSES, TRUSTED_PLACE};

pub(crate) struct ReplayJob {
    pub from: HostId,
    pub origin: Origin,
    pub task: Task,
}

/// How a job came to this host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A member sent it as the proof of a signature that it proposed. The committee is waiting for it.
    Proof,
    /// This member asked a detector for the input, and added the reports itself.
    Fetched,
    /// The sender asked for it, and the roster assigns the sender to the hosts that it involves.
    Assigned,
    Unassigned,
}

/// The input to replay, and the role in which this host replays it.
pub(crate) enum Task {
    /// As a witness.
    Check { signature: Signature, input: Bytes },
    /// As a witness, for a signature in the log whose evidence is said to be lost.
    Restoration { signature: Signature, input: Bytes },
    /// As an aggregator, or for an operator.
    Handoff { signature: Signature, input: Bytes },
    /// As a member, while the job waits. The reports' seals have not been checked yet.
    Candidate(Candidate),
    /// As a member, while the job runs. The seals have been checked.
    Backed(BackedCandidate),
}

impl Task {
    fn parts(&self) -> (Signature, &Bytes) {
        match self {
            Self::Check { signature, input }
            | Self::Restoration { signature, input }
            | Self::Handoff { signature, input } => (*signature, input),
            Self::Candidate(candidate) => (candidate.signature, &candidate.input),
            Self::Backed(backed) => (backed.candidate().signature, &backed.candidate().input),
        }
    }

    pub fn signature(&self) -> Signature {
        self.parts().0
    }

    pub fn input(&self) -> &Bytes {
        self.parts().1
    }

    pub fn is_large(&self) -> bool {
        self.input().len() > LARGE_INPUT_BYTES
    }

    pub fn is_candidate(&self) -> bool {
        matches!(self, Self::Candidate(_) | Self::Backed(_))
    }

    /// Whether a replay of either task that trips the bug makes the other needless.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        self.signature() == other.signature()
            && self.is_candidate() == other.is_candidate()
            && ![self, other]
                .iter()
                .any(|task| matches!(task, Self::Check { .. } | Self::Restoration { .. }))
    }

    /// How many reports came with a waiting task, for the metrics.
    pub fn unchecked_reports(&self) -> u64 {
        if let Self::Candidate(candidate) = self { candidate.reports.len() as u64 } else { 0 }
    }

    /// The origin of a task that `sender` has asked for.
    pub fn origin(&self, cx: Context, sender: HostId) -> Origin {
        let is_assigned = match self {
            Self::Check { signature, .. } => witnesses(cx.chain, sender, signature.build)
                .take(NEAR_WITNESSES)
                .any(|host| host == cx.me),
            Self::Restoration { .. } => false,
            Self::Handoff { signature, .. } => {
                sender.as_operator().is_some()
                    || aggregators(cx.chain, sender, *signature).contains(&cx.me)
            }
            Self::Candidate(candidate) => has_assigned_reporters(cx, sender, candidate),
            Self::Backed(backed) => has_assigned_reporters(cx, sender, backed.candidate()),
        };
        if is_assigned { Origin::Assigned } else { Origin::Unassigned }
    }
}

/// Any f+1 liars can seal reports for junk. But the roster fixes each host's list of witnesses, and a
/// liar cannot move its accomplices to the top of its own list.
fn has_assigned_reporters(cx: Context, sender: HostId, candidate: &Candidate) -> bool {
    // After a handover, members pass on the candidates that they held, whose reporters come from
    // the original submitter's list.
    if cx.chain.outgoing().has(sender) || cx.chain.committee().has(sender) {
        return true;
    }
    let list = [sender].into_iter().chain(witnesses(cx.chain, sender, candidate.signature.build));
    let list = Vec::from_iter(list.take(NEAR_WITNESSES));
    let place = |host| list.iter().position(|&other| other == host).unwrap_or(NEAR_WITNESSES);
    candidate.reporters().map(place).sum::<usize>() < TRUSTED_PLACE * candidate.reports.len()
}
