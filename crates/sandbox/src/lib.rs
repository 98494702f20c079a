//! Builds a C service into a sandboxed copy, and replays requests against that copy to find which
//! memory bugs they trip. Every host gets the same answer for the same module and request, so hosts
//! can use a replay to check each other's claims. `docs/signatures.md` describes the behaviour.
//!
//! [`build()`] runs once, on the service owner's machine. It compiles the service, our C library
//! (`runtime/libc`) and the checks (`runtime/checks`) to LLVM IR. The `instrument` module links
//! them and puts a check before every memory access. The result is compiled to WebAssembly twice:
//! the *quick copy* stops at the first failed check, and the *thorough copy* records each failure
//! and continues. `build` then replays the owner's benign requests to learn a step budget and which
//! faults to tolerate, and writes everything into one *module* file, named by its hash.
//!
//! [`Program`] loads a module on each host. The `replay` module runs a request in Wasmtime,
//! starting from a snapshot of the program's memory after start-up, and records the failed checks
//! as *violations*. The `bug` module gives each violation a [`BugId`], which is what a signature
//! names. The protocol confirms bugs with [`Program::run`] and [`Program::proves`], and the guard
//! checks traffic with [`Program::screen`], or with a [`Session`] if a connection has many
//! messages.
//!
//! A service with a `command` has no twin. `cordon-replay` packs and replays the real program, and
//! `server.rs` gives its verdicts the same form, so [`Program`] and [`build()`] serve both.
//!
//! To read the code, start with `layout.rs`, which explains how a pointer identifies its object,
//! and `limits.rs`, which lists the limits and budgets. In this crate, "the host" is the Rust code
//! that runs the WebAssembly, and "natively" means as the service would run on a server.

mod bug;
mod build;
pub mod cli;
mod engines;
mod error;
mod evidence;
mod guesses;
mod harness;
mod instrument;
mod layout;
mod limits;
mod module;
mod moves;
mod outcome;
mod program;
mod replay;
mod server;
mod session;
mod sites;

pub use bug::{BugId, Fault};
pub use build::{Built, Config, build, build_with_progress};
pub use engines::{HEADINGS, Program};
pub use error::Error;
pub use evidence::{TRIMMED_HEADER_BYTES, trimmed_from, trimmed_header};
pub use limits::{EVIDENCE_BYTES_MAX, REQUEST_BYTES_MAX};
pub use moves::Elsewhere;
pub use outcome::Outcome;
pub use replay::TrustedCopy;
pub use session::Session;
