//! Runs requests in a module's WebAssembly, and records the faults that they trip.

mod access;
mod annex;
mod clues;
mod code;
mod detour;
mod imports;
mod instance;
mod memory;
mod metering;
mod numbers;
mod recorder;
mod region;
mod runner;
mod trip;

pub use code::map;
pub use detour::Attempt;
pub use instance::Run;
pub use numbers::is_math;
pub use recorder::TRIPS_MAX;
pub use runner::Runner;
pub use trip::{Kind, Place, Trip};
