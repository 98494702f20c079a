//! Builds a service, and says which memory bugs a request or some evidence trips in a fresh copy of it.
//! Hosts use such replays to check each other's claims. `docs/signatures.md` describes the behaviour.
//!
//! [`build()`] runs on the service owner's machine, and writes one *module* file, named by its hash.
//! [`Program`] loads a module on each host. The protocol confirms bugs with [`Program::proves`], and the
//! guard checks requests with [`Program::screen`].
//!
//! `cordon-replay` packs and confines the program. This crate decides which replays a question needs, and
//! what their faults mean.

mod build;
pub mod cli;
mod error;
mod fault;
mod harness;
mod moves;
mod outcome;
mod program;
mod server;
mod trusted_copy;

pub use build::{Built, build, build_with_progress};
pub use cordon_replay::evidence::{
    EVIDENCE_BYTES_MAX, TRIMMED_HEADER_BYTES, trimmed_from, trimmed_header,
};
pub use cordon_replay::{AnyServer, Config, End, REQUEST_BYTES_MAX};
pub use error::Error;
pub use fault::{BugId, Fault};
pub use moves::Elsewhere;
pub use outcome::Outcome;
pub use program::{HEADINGS, Program};
pub use trusted_copy::TrustedCopy;
