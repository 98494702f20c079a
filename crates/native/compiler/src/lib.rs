//! `cordon cc` and `cordon c++`, which stand in for clang in any build.
//!
//! They run clang with the pass in `crates/native/pass`, and link the runtime in `crates/native/runtime`
//! into each executable. Both are built from embedded sources on first use, and kept in the user's cache.

mod allocators;
mod cache;
mod driver;
mod error;
mod exports;
mod harness;
mod link;
mod namesakes;
mod parts;
mod switches;
mod wraps;

pub use allocators::Allocator;
pub use cache::script_folder;
pub use driver::{Language, PACKAGE, command, exec};
pub use error::Error;
pub use harness::Unit;
pub use link::link_harness;
pub use parts::{replay_library, sources_digest};
