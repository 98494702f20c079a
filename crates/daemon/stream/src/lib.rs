//! Moves a build from one host's disk to another's, over QUIC.
//!
//! A *stream* is one connection for one build, with a thread and a socket at each end that last only as long as it does.
//! The host that wants the build sends a holder a [`Ticket`] over their authenticated link. The holder then dials that
//! host's usual port, so no further port need be open, and an operator behind NAT can be a holder too.
//!
//! The receiver writes the ranges that it wants, each as two 32-bit offsets, and the holder answers with their bytes. The
//! first range is the file's *tail*, which lists the pieces that the receiver may have in other builds. Every chunk is
//! checked against the digest in the log before it is written. `journal/decisions/moving-builds.md` has the alternatives.

mod connection;
mod controller;
mod file;
mod limits;
mod path;
mod receive;
mod send;
mod ticket;

pub use file::{BuildFile, Source};
pub use limits::SOCKET_BUFFER_BYTES;
pub use path::{Conditions, Path};
pub use receive::{LocalPiece, Receiver, receive};
pub use send::send;
pub use ticket::Ticket;
