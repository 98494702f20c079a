//! Runs requests in a module's WebAssembly, and records the violations that they cause.
//!
//! `runner` keeps instances of the quick and thorough copies, which `snapshot` restores after each
//! request. A failed check calls the host through `imports`. `recorder` then records a violation,
//! and `failure_oblivious` lets the program continue. `incremental` is a separate interpreter for
//! sessions, and `taint` is one that follows the bits whose value on a server is unknown.

mod access;
mod cache;
mod code;
mod failure_oblivious;
mod imports;
mod incremental;
mod instance;
mod memory;
mod metering;
mod numbers;
mod out_of_bounds;
mod recorder;
mod region;
mod resident;
mod runner;
mod shadow;
mod snapshot;
mod taint;
mod termination;
mod top_bytes;
mod violation;

pub use cache::{TrustedCopy, with_note};
pub use failure_oblivious::Attempt;
pub use incremental::{Image, IncrementalRun};
pub use instance::{Conditions, Run};
pub use numbers::is_math;
pub use runner::Runner;
pub use violation::{Kind, Place, Progress, Violation};
