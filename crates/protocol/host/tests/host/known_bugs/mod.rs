//! Open bugs. Each test is expected to panic at its last assertion, and so fails if its control does
//! or once the bug is gone. See `testing/known-bugs/README.md`.

mod lone_detector;
mod long_pauses;
pub mod world;
