//! The results of a run: the violations that it recorded, and the reasons for which it can stop
//! early.

use serde::{Deserialize, Serialize};

use crate::layout::label;
use crate::limits::{RUNAWAY_ITERATIONS_MIN, ZERO_READS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Overrun,
    Underrun,
    UseAfterFree,
    DoubleFree,
    BadFree,
    Overlap,
    StaleVariable,
    StackExhausted,
    WildPointer,
    Division,
}

impl Kind {
    /// Returns the signal that a server gets for such a fault without a sanitizer, if it must get one.
    pub fn signal(self) -> Option<u32> {
        const SIGFPE: u32 = 8;
        const SIGSEGV: u32 = 11;
        match self {
            Kind::Division => Some(SIGFPE),
            Kind::WildPointer | Kind::StackExhausted => Some(SIGSEGV),
            _ => None,
        }
    }
}

/// The kind of a violation, and the line of the service on which it happened.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub site: u32,
    pub kind: Kind,
    pub write: bool,
}

/// All the failed checks of one request that have the same place, object and attribution.
#[derive(Clone, Copy)]
pub struct Violation {
    pub place: Place,
    pub label: u32,
    /// The site in the function, or of the field, that is held responsible.
    pub responsible: u32,
    /// The site that would be held responsible if no bad bound had been declared.
    pub accessor: u32,
    /// Whether the access was a call through a pointer.
    pub is_call: bool,
    pub extent: u64,
    /// The number of failed checks.
    pub checks: u64,
    /// How many of them went farther than any before.
    pub advances: u64,
    /// How far the run had got at the first of them.
    pub first: Progress,
}

/// What a run has done up to some point.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// A hash of the numbers on which its path has depended. See `instrument/rewrite/trace.rs`.
    pub trace: u64,
    pub failed_checks: u64,
    /// The bytes that it has read and whose value on a server is unknown: none, one, or 2 for more.
    pub unknown_bytes: u8,
    /// Whether it has read an object that is freed, out of scope or poisoned.
    pub has_read_freed: bool,
    /// Whether it has read its one unknown byte twice. On a server, that byte may have changed meanwhile.
    pub has_reread: bool,
}

impl Violation {
    /// Returns the site that created the object.
    pub fn object(&self) -> u32 {
        self.label & label::SITE_MASK
    }

    pub fn reads_request(&self) -> bool {
        self.label & label::REQUEST != 0 && !self.place.write
    }

    /// Returns whether the program only read memory that it may not. Working programs do that, and
    /// discard what they get.
    pub fn is_read(&self) -> bool {
        use Kind::{Overrun, StaleVariable, Underrun, UseAfterFree, WildPointer};
        matches!(self.place.kind, Overrun | Underrun | UseAfterFree | StaleVariable | WildPointer)
            && !self.place.write
            && !self.is_call
    }

    /// Returns whether the guard may report this without a detector, given the service's
    /// `short_read_bytes`. No replay can tell a harmless read from an attack, so a read is reported
    /// only if the service's owner has asked for that.
    pub fn is_reportable(&self, short_read_bytes: Option<u64>) -> bool {
        let leaves_object = matches!(self.place.kind, Kind::Overrun | Kind::Underrun);
        !self.is_read() || short_read_bytes.is_some_and(|max| !leaves_object || self.extent > max)
    }

    /// Records an overrun of this extent, and returns how far a search has got, or 0 if the reads
    /// do not look like a search. Scattered reads count as a search only once they outnumber the
    /// request's bytes.
    pub(super) fn advance(&mut self, extent: u64, size: u64, request_bytes: u64) -> u64 {
        self.advances += u64::from(extent > self.extent);
        self.extent = self.extent.max(extent);
        match self.checks > request_bytes + RUNAWAY_ITERATIONS_MIN {
            true => self.checks,
            false if self.advances > ZERO_READS => extent / size.max(1),
            false => 0,
        }
    }
}

/// Why a run ended early.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("the service exited")]
    Exit,
    #[error("the request needs more than the sandbox allows")]
    Exhausted,
    /// The field is the site of the function that was called.
    #[error("the service made a call that the sandbox does not support")]
    Unsupported(u32),
    /// The field is the address of a text that says what the service did.
    #[error("the service did something that the sandbox cannot follow")]
    Diverged(u32),
    #[error("the service may recover from a signal")]
    Handled,
    #[error("a taint run cannot show that the next instruction is the same on a server")]
    Uncertain,
    #[error("a check failed in the quick copy")]
    GaveUp,
    #[error("the request must be run again without distant pointers")]
    Restart,
}
