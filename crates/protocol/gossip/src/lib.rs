//! Spreads each certificate of confirmation, and each block of the log, from the committee to every
//! host, although some hosts are dead and some lie.
//!
//! Five mechanisms run at once, and each repairs what the faster ones before it have missed:
//!
//! 1. **Push.** Members send to a few hosts in every datacenter, and a tree carries the message on
//!    to one host in 16.
//! 2. **Flood.** Each host passes the message to its 16 near neighbours, so a bad relay delays
//!    nobody.
//! 3. **Announce.** Half a second later, each host tells its 4 far neighbours what it has.
//! 4. **Sweep.** At about the same time, f+1 members tell each host of a new signature.
//! 5. **Poll.** Once a second, each host compares what it has with a peer that it chose in private.
//!
//! A host that learns from any of the last three that it is behind *pulls* what it lacks. A
//! host checks the seals of a block or a certificate before it passes that on, so a forgery travels
//! one hop at most.
//!
//! Pushing down a tree and repairing by announcements follows Plumtree (Leitão, Pereira and
//! Rodrigues, 2007). Plumtree learns its tree from traffic, which a liar could exploit, so here
//! every host derives the [`Overlay`] from the fleet's membership. The polls are the anti-entropy
//! of Demers et al. (1987).
//!
//! The host calls [`Gossip`] with each [`Message`] and timer, and carries out each [`Output`]. The
//! crate does no I/O and checks no seals itself. `pull` and `prefetch` fetch missing blocks,
//! `certificates` fetches and floods the newest certificate, and `config` has every timing and
//! limit.

mod announce;
mod certificates;
mod config;
mod flood;
mod gossip;
mod message;
mod output;
mod overlay;
mod poll;
mod prefetch;
mod progress;
mod pull;
mod sweep;

pub use gossip::Gossip;
pub use message::Message;
pub use output::Output;
pub use overlay::Overlay;
