//! Everything that a host saves: one append-only file of its blocks, votes, evidence and
//! detections, and a snapshot of its latest checkpoint.
//!
//! With a single file, one sync covers both a vote and the evidence that the vote relies on, and
//! there is no order of writes between files to get wrong. Nothing in the file is ever overwritten.
//! Each record is in an authenticated frame, so a reader can skip damage and find the next record.
//! Once a checkpoint has made enough of the file obsolete, the file is *pruned*: a copy of the
//! records that are still needed takes its place.
//!
//! A host uses the store as follows:
//!
//! 1. At a start, [`Store::recover`] reads back what the host had saved.
//! 2. [`Store::append`] adds a record to a buffer in memory.
//! 3. [`Store::flush`] returns a [`Flush`], which can write and sync the buffer on another thread.
//! 4. [`Store::on_flushed`] takes the resulting [`Flushed`]. A record is durable only once a flush
//!    has synced it.
//!
//! [`Reader::serve`] answers peers that are catching up. The daemon and the simulator run this same
//! code, each with its own [`Disk`]. `crates/protocol/README.md` specifies the formats.

mod disk;
mod flush;
mod frame;
mod index;
mod limits;
mod newest_certificate;
mod notes;
mod prune;
mod reader;
mod serve;
mod snapshot;
mod store;
mod unordered;

pub use disk::{Disk, SideFile};
pub use flush::{Flush, Flushed};
pub use frame::FORMAT;
pub use notes::first_anchors;
pub use reader::Reader;
pub use store::{Records, Store};
