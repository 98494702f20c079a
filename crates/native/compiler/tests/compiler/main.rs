//! Builds the programs in `tests/programs` with `cordon cc`, arms them, and looks at their faults.

mod builds;
mod corpus;
mod faults;
mod known_bugs;
mod names;
mod ordinary;
mod overruns;
mod rig;
