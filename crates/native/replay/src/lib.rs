//! Replays a transcript against the real server, in a sandbox.
//!
//! [`build()`] packs a server that was compiled with `cordon cc` into a [`Bundle`]. A [`Sandbox`] starts the
//! bundle, keeps a snapshot of it as it waits for its first client, and forks that for each replay.
//! [`minimise()`] cuts a detector's recording down to what its fault needs.
//!
//! The other half of the sandbox is the library in `runtime/replay`, which runs inside the server.
//! `journal/native-replay.md` gives the reasons for the design.

mod build;
mod bundle;
mod error;
mod minimise;
mod record;
mod sandbox;

pub use build::{Built, build};
pub use bundle::{BUNDLE_BYTES_MAX, BUNDLE_FORMAT, Bundle};
pub use error::Error;
pub use minimise::minimise;
pub use record::{Recorded, record};
pub use sandbox::Sandbox;
