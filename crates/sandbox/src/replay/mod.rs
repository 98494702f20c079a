//! Runs requests in a module's WebAssembly, and records the faults that they trip.

mod code;
mod imports;
mod instance;
mod memory;
mod numbers;
mod recorder;
mod runner;

pub use code::map;
pub use instance::Run;
pub use numbers::is_math;
pub use recorder::{Kind, Place, TRIPS_MAX, Trip};
pub use runner::Runner;
