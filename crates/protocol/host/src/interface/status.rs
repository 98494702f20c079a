//! What a host says of itself to its operators.

use cordon_intake as intake;
use cordon_ledger::{Round, Time};
use serde::Serialize;

use super::message::Presence;

#[derive(Clone, Debug)]
pub struct Status {
    pub presence: Presence,
    pub not_ready: Option<NotReady>,
    /// Why this host cannot confirm anything, if it is a member and cannot.
    pub waiting: Option<Waiting>,
    /// The round that this host is in, if it is a member.
    pub round: Option<Round>,
    /// Whether this host leads that round.
    pub leads: bool,
    /// Entries that this member has checked and that are not in the log yet.
    pub pending: usize,
    pub queued: usize,
    pub submitting: usize,
    /// Candidates that this host should keep, and has yet to copy. For a member, that includes the
    /// candidates of signatures that are confirmed and not yet ordered.
    pub candidates_missing: usize,
    pub counts: intake::Counts,
    /// Signatures that this host enforces, and that are not in its log yet.
    pub unordered: usize,
    /// Certificates of confirmation from peers whose seals this host has checked.
    pub certificates_checked: u64,
    pub forged_blocks: u64,
    /// The committee is sitting beyond its term, because a draw could not fill its seats.
    pub rotation_stalled: bool,
}

/// Why a member is not voting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    /// It has started, and too few peers have confirmed that its log is whole.
    RecoveryQuery,
    /// Its log was once longer, and no host that it can reach has the rest.
    LogLost,
    /// More than f members have lost their disks, so it is asking every host for the log.
    Survey,
    /// Its disk has lost a vote on the next block, so the other members must certify that block.
    VoteLost,
    /// It is still loading the modules on its disk.
    NoModule,
    /// The key for its term is missing.
    NoKey,
    /// Fewer than 2f+1 members are in touch.
    NoQuorum,
    /// It cannot write its store, and a vote must be saved before it is cast.
    DiskFailing,
}

/// Why a host does not call itself ready. In every case it still blocks what it knows to block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NotReady {
    /// An operator has removed it from the fleet, so it will learn no further signature.
    Removed,
    /// It has started, and is not yet sure that it has the whole log.
    CatchingUp,
    /// It lacks the module of a service's active build.
    NoModule,
    /// Fewer than f+1 members have shown lately that this host has every signature.
    Isolated,
}

/// Whether a host is ready, and until when that holds unless it hears more.
///
/// A shell that gives verdicts on other threads asks its copy of the lease, by its own clock. Those threads
/// therefore stop vouching for requests when the host is cut off, and also when it has stopped running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// A reason for not being ready that does not depend on the time.
    pub(crate) lack: Option<NotReady>,
    /// The host has recent word from the committee until this time.
    pub current_until: Time,
}

impl Lease {
    /// The lease of a host that has just started.
    pub const AT_START: Self = Self { lack: Some(NotReady::CatchingUp), current_until: Time::ZERO };

    /// Why the host cannot be relied on at `now` to block what the fleet blocks, if it cannot.
    pub fn not_ready_because(self, now: Time) -> Option<NotReady> {
        match self.lack {
            None | Some(NotReady::NoModule) if now >= self.current_until => {
                Some(NotReady::Isolated)
            }
            lack => lack,
        }
    }

    /// The same lease with no time left, for a host that is stopping.
    pub fn ended(self) -> Self {
        Self { current_until: Time::ZERO, ..self }
    }
}
