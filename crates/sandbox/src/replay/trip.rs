//! What a run leaves to be judged, and why it may end early.

use serde::{Deserialize, Serialize};

use crate::layout::label;

/// Reads give zero this many times, which ends strings. Then they count up, which ends any search.
pub const ZERO_READS: u64 = 32;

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

/// What went wrong, and on which line of the service.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub site: u32,
    pub kind: Kind,
    pub write: bool,
}

/// All the failed checks of a request that have one place, object and culprit.
#[derive(Clone, Copy)]
pub struct Trip {
    pub place: Place,
    pub label: u32,
    /// The site in the function that is to blame.
    pub blamed: u32,
    /// The same, had nobody promised too much of the request.
    pub reader: u32,
    pub extent: u64,
    /// How many there were.
    pub checks: u64,
    /// How many of them went farther than any before.
    pub advances: u64,
}

impl Trip {
    /// The site that made the object.
    pub fn object(&self) -> u32 {
        self.label & label::SITE_MASK
    }

    pub fn reads_request(&self) -> bool {
        self.label & label::REQUEST != 0 && !self.place.write
    }

    /// Whether it is the sort of over-read that working programs make and discard.
    pub fn is_short_read(&self, bytes_max: u64) -> bool {
        let Place { kind, write, .. } = self.place;
        matches!(kind, Kind::Overrun | Kind::Underrun) && !write && self.extent <= bytes_max
    }

    /// Takes in an overrun, and says how far a search has got with it. Scattered reads are no
    /// search, and get zeros however many there are, unless they outnumber the request's bytes.
    pub(super) fn advance(&mut self, extent: u64, size: u64, request_bytes: u64) -> u64 {
        self.advances += u64::from(extent > self.extent);
        self.extent = self.extent.max(extent);
        match self.checks > request_bytes + 1024 {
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
    /// It holds the site of the function.
    #[error("the service made a call that the sandbox cannot honour")]
    Unsupported(u32),
    #[error("a check failed in the quick copy")]
    GaveUp,
    #[error("the request must be run with plain sums: see far.h")]
    Again,
}
