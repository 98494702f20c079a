//! Runs requests in a module's WebAssembly, and records the faults that they trip.

mod access;
mod annex;
mod cache;
mod code;
mod detour;
mod ending;
mod imports;
mod incremental;
mod instance;
mod memory;
mod metering;
mod numbers;
mod recorder;
mod region;
mod runner;
mod snapshot;
mod trip;

pub use cache::map;
pub use detour::Attempt;
pub use incremental::{Image, Progress};
pub use instance::Run;
pub use numbers::is_math;
pub use recorder::TRIPS_MAX;
pub use runner::Runner;
pub use trip::{Kind, Place, Trip};
