//! The one answer to whether a host is current, and to what it may therefore say of a request.
//!
//! [`crate::Host::lease`] puts it together from the recovery query, the pulse, the modules and the lifts. A shell
//! only reads it.

use cordon_ledger::Time;
use serde::Serialize;

/// Why a host does not call itself ready. In every case it still blocks what it knows to block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NotReady {
    /// An operator has removed it from the fleet, so it will learn no further signature.
    Removed,
    /// It has started, and is not yet sure that it has the whole log.
    CatchingUp,
    /// It lacks the module of the active build of a service that it needs. Its other services are not affected.
    NoModule,
    /// Fewer than f+1 members have shown lately that this host has every signature.
    Isolated,
    /// f+1 members have shown that, but not 2f+1. Either nothing is being confirmed, or they are traitors and a
    /// member that is cut off.
    NoQuorum,
}

/// Whether a host is ready, and until when that holds unless it hears more.
///
/// A shell that gives verdicts on other threads asks its copy of the lease, by its own clock. Those threads
/// therefore stop vouching for requests when the host is cut off, and also when it has stopped running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// A reason for not being ready that does not depend on the time.
    pub(crate) lack: Option<NotReady>,
    pub(crate) may_block: bool,
    /// The host has recent word from a quorum until this time.
    pub current_until: Time,
    /// The same from f+1 members.
    pub(crate) in_touch_until: Time,
}

impl Lease {
    pub fn at(self, now: Time) -> Standing {
        let not_ready = match self.lack {
            Some(NotReady::Removed | NotReady::CatchingUp) => self.lack,
            lack if now < self.current_until => lack,
            _ if now < self.in_touch_until => Some(NotReady::NoQuorum),
            _ => Some(NotReady::Isolated),
        };
        Standing { not_ready, may_block: self.may_block }
    }

    /// The same lease with no time left, for a host that is stopping.
    pub fn ended(self) -> Self {
        Self { current_until: Time::ZERO, in_touch_until: Time::ZERO, ..self }
    }
}

/// What a [`Lease`] says at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Why the host cannot be relied on to block what the fleet blocks, if it cannot.
    pub not_ready: Option<NotReady>,
    /// The host may not block while its log lacks a block that it has obeyed, and that may have lifted any signature.
    pub may_block: bool,
}

impl Standing {
    /// Whether the host has caught up since it started, and is still in the fleet.
    pub fn has_log(self) -> bool {
        !matches!(self.not_ready, Some(NotReady::CatchingUp | NotReady::Removed))
    }

    pub fn is_isolated(self) -> bool {
        self.not_ready == Some(NotReady::Isolated)
    }
}
