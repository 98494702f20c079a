//! Spreads each certificate of confirmation, and each block of the log, from the committee to every
//! host, although some hosts are dead and some lie.
//!
//! Four mechanisms run at once, and each repairs what the faster ones before it have missed:
//!
//! 1. **Push.** Members send to a few hosts in every datacenter, and a tree carries the message on
//!    to every host.
//! 2. **Flood.** Each branch of the tree also passes the message to the next branch and its leaves. A leaf whose parent's
//!    copy is missing passes it to its 16 near neighbours, and they to six more. So a bad relay delays nobody.
//!    A block or a certificate whose signatures are enforced already is not flooded.
//! 3. **Pulse.** Twice a second, f+1 members' sealed progress goes down the tree too. It also tells a
//!    host whether it is current.
//! 4. **Repair.** A host whose pulse is late asks nearby hosts for it. It then polls members and
//!    peers. Both are within fixed budgets.
//!
//! A host that learns from either of the last two that it is behind *pulls* what it lacks. A
//! host checks the seals of a block or a certificate before it passes that on, so a forgery travels
//! one hop at most.
//!
//! Pushing down a tree and repairing lazily follows Plumtree (Leitão, Pereira and
//! Rodrigues, 2007). Plumtree learns its tree from traffic, which a liar could exploit, so here
//! every host derives the [`Overlay`] from the fleet's membership.
//!
//! The host calls [`Gossip`] with each [`Message`] and timer, and carries out each [`Output`]. The
//! crate does no I/O and checks only the seals of pulses itself. `pull` and `prefetch` fetch missing blocks,
//! `certificates` fetches and floods the newest certificate, `vouchers` does so for a lone signature's voucher, and `config` has every timing and
//! limit.

mod backlog;
mod certificates;
mod config;
mod flood;
mod gossip;
mod graft;
mod held;
mod message;
mod output;
mod overlay;
mod patience;
mod prefetch;
mod progress;
mod pull;
mod pulse;
mod repair;
mod vouchers;

pub use gossip::Gossip;
pub use message::{Answer, Message};
pub use output::Output;
pub use overlay::Overlay;
pub use pulse::{Beat, ChainEnds, Preimage, Proof, Pulse};
