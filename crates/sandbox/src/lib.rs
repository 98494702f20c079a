//! Builds a C service into a sandboxed copy, and replays requests against it.
//!
//! [`build()`] compiles the sources, puts a check on every access (`instrument`) and packs the result
//! into a content-addressed module. [`Program`] loads one, runs a request in it (`replay`), and
//! names the bugs that the request tripped (`bug`). `docs/signatures.md` explains the rules.

mod bug;
mod build;
pub mod cli;
mod error;
mod instrument;
mod layout;
mod module;
mod program;
mod replay;
mod session;
mod sites;

pub use bug::{BugId, Fault};
pub use build::{Built, Config, build, build_with_progress};
pub use error::Error;
pub use program::{Outcome, Program, REQUEST_BYTES_MAX};
pub use replay::TRIPS_MAX as BUGS_MAX;
pub use session::Session;
