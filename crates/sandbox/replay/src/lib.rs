//! Replays a transcript against the real server, in a sandbox.
//!
//! [`build()`] packs a server that was compiled with `cordon cc` into a [`Bundle`]. A [`Sandbox`] starts the
//! bundle, keeps a snapshot of it as it waits for its first client, and forks that for each replay.
//! [`minimise()`] cuts a detector's recording down to what its fault needs. A libFuzzer [`Harness`] is compiled
//! and packed in the same way, and is called with each request.
//!
//! The other half of the sandbox is the library in `runtime/replay`, which runs inside the server.
//! `journal/decisions/native-replay.md` gives the reasons for the design.

mod build;
mod bundle;
mod comparing;
mod error;
pub mod evidence;
mod harness;
mod minimise;
mod pieces;
mod record;
mod rehearsal;
mod sandbox;
mod site_table;

pub use build::{Built, Config, REQUEST_BYTES_MAX, benign_files, build, watch};
pub use bundle::{BUNDLE_BYTES_MAX, BUNDLE_FORMAT, Bundle};
pub use cordon_compiler::sources_digest;
pub use error::Error;
pub use harness::{FIXED_DATE, Harness};
pub use minimise::{Clients, last_client, minimise};
pub use pieces::{PIECE_LIST_BYTES_MAX, Piece, pieces};
pub use record::{Recorded, record};
pub use sandbox::{
    AnyServer, Called, Cost, End, Finished, Judged, Keep, Kept, Mode, Request, SEARCH_CORES,
    Sandbox, Unknown, check_machine, may_damage, own_time, reserve_descriptors, set_real_time,
};
pub use site_table::{Binary, SiteTable};
