//! The guard's verdicts, and the result of a replay from which it reaches them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cordon_ledger::{BuildId, Digest, LogIndex, Signature};
use cordon_sandbox::{BugId, Outcome, Program};

use crate::guard::trim::trim;

/// Why a signature is enforced. Older signatures sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Basis {
    /// The log has the signature, at this index.
    Ordered(LogIndex),
    /// A certificate of confirmation lists the signature, and the log does not have it yet.
    Confirmed(BugId),
}

impl Basis {
    pub fn entry(self) -> Option<LogIndex> {
        match self {
            Self::Ordered(index) => Some(index),
            Self::Confirmed(_) => None,
        }
    }
}

/// Why the guard cannot vouch for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reason {
    TooLarge,
    /// The request waited too long behind other replays.
    Busy,
    /// The caller had no input that the guard could replay.
    NotReplayed,
    /// The replay could not be finished.
    OverBudget,
    /// A real server has accounts, customers' files or other programs, which a replay of one request lacks.
    PartialReplay,
    /// The machine could not give the replay the memory, the thread or the file that it needed.
    SandboxFailed,
    /// The request trips a fault that the guard would report, and the committee has not decided.
    Undecided,
    /// The request makes a faulting read that is not tolerated and has no signature.
    FaultingRead,
    /// The request's faults are excused, but its path depends on bytes that only the server has, or
    /// on how long the server has run.
    UnknownBytes,
    /// The host may have missed a signature, because it has no word from the committee or its engine is not running.
    Isolated,
    /// The request matches a signature that has been lifted, and this host's disk has not saved that.
    DiskFailing,
    /// The service was built for the WebAssembly engine, and `cordon upgrade` has yet to replace that build.
    RetiredEngine,
}

/// The guard's answer about one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Allow,
    Block(Basis),
    /// The request would be blocked on this basis, but observe-only mode or an override lets it
    /// pass.
    Observed(Basis),
    /// The guard cannot vouch for the request. `block` is the service's policy for such requests.
    Unchecked {
        block: bool,
        reason: Reason,
    },
    /// This host cannot give a verdict now: it may not know every signature yet, or it lacks the
    /// service's module. In both cases the client should ask again.
    CatchingUp,
    UnknownService,
}

impl Verdict {
    /// The verdict's label in the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Allow => "allow",
            Self::Block(_) => "block",
            Self::Observed(_) => "observed",
            Self::Unchecked { block: false, .. } => "unchecked_allow",
            Self::Unchecked { block: true, .. } => "unchecked_block",
            Self::CatchingUp => "catching_up",
            Self::UnknownService => "unknown_service",
        }
    }
}

/// A service's active build.
#[derive(Clone, Copy)]
pub(crate) struct ActiveBuild {
    pub build: BuildId,
    pub module: Digest,
    pub observe_only: bool,
}

/// The result of running a request in the sandbox. A held request gets a new verdict from it when
/// the signatures change, without running again.
pub(crate) struct Replay {
    pub build: BuildId,
    pub request: Bytes,
    pub took: Duration,
    pub(super) program: Arc<Program>,
    pub(super) outcome: Outcome,
    /// See [`Program::suspects`]. There are none unless the request's own bugs are all excused.
    pub(super) suspects: Option<Vec<BugId>>,
}

impl Replay {
    /// Every signature that would match the request, if it were enforced.
    pub fn signatures(&self) -> Vec<Signature> {
        self.outcome.names(|_| false).map(|bug| Signature { build: self.build, bug }).collect()
    }

    /// What to report for the request: itself, with its date if its bug needs that.
    pub fn evidence(&self) -> Bytes {
        self.outcome.evidence(&self.request).map_or_else(|| self.request.clone(), Into::into)
    }

    /// The work of trimming the evidence, for a worker thread. See [`trim`].
    pub fn trimming(&self) -> impl FnOnce() -> Option<(Bytes, Duration)> + use<> {
        let (program, evidence) = (self.program.clone(), self.evidence());
        move || trim(&program, &evidence)
    }

    /// The verdict if this request cannot be decided, by its service's policy.
    pub fn unchecked(&self, reason: Reason) -> Verdict {
        Verdict::Unchecked { block: self.program.blocks_unchecked(), reason }
    }
}

/// Runs an input in a program, and returns the input and its outcome. An error says why nothing may be run.
pub(crate) type RunInput<'a> =
    Result<&'a dyn Fn(&Arc<Program>) -> Result<(Bytes, Outcome), NotRun>, Reason>;

/// Why an input has no outcome.
#[derive(derive_more::From)]
pub(crate) enum NotRun {
    Skipped(Reason),
    #[from]
    Failed(cordon_sandbox::Error),
}
