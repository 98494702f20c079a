//! What a protected server, its sandbox and the agent share.
//!
//! A check inside a server finds a [`Fault`], whose [`BugName`] is what a signature holds. The evidence
//! for it is a [`Transcript`], and a replay of that ends in a [`Verdict`]. The code inside a server
//! declares the same layouts in `runtime/include/cordon_formats.h`, and a test compares the two.
//! `journal/decisions/native-contract.md` gives the reasons.

mod arming;
pub mod customers;
mod fault;
pub mod identity;
pub mod link;
mod name;
mod sites;
mod transcript;
mod verdict;

pub use arming::{Edition, TABLE_FORMAT, Table};
pub use fault::{FAULT_BYTES, Fault, SHORT_READ_BYTES, Sides, Tolerated};
pub use name::{BugId, BugName, Class, SiteKey};
pub use sites::{Site, Sites, SitesError};
pub use transcript::{
    Clock, Event, TRANSCRIPT_BYTES_MAX, TRANSCRIPT_EVENTS_MAX, TRANSCRIPT_FORMAT, Transcript,
    TranscriptError,
};
pub use verdict::{Abstention, Verdict};
