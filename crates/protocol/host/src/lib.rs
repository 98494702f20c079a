//! One host as one state machine: intake, committee and gossip around one chain.
//!
//! A host does no I/O and has no clock. A *shell* (the daemon, or the simulator) gives it the time
//! and an [`Input`], and carries out the [`Action`]s that come back, in order.
//!
//! [`Host`] owns the chain, which is the state that the log builds; the blocks themselves are in the
//! shell's store. It also routes between its parts. Three parts are crates of their own:
//! [`gossip`], [`intake`] and [`committee`]. The others are modules of this crate, and each module
//! uses only those that are listed below it:
//!
//! | Module | What it does |
//! |---|---|
//! | `host` | Takes each input to the part that it is for, and each part's output to where it goes |
//! | `recovery` | Brings a host from a start to being ready, and to voting |
//! | `detections` | Answers detectors, and keeps each accepted input until the log has its bugs on every build |
//! | `membership` | Holds the seat on the committee, the keys for it and the clock of its term |
//! | `health` | Tracks the signs of trouble that a host reports to operators |
//! | `storage` | Decides what the disk keeps, copies and drops: checkpoints, old blocks, evidence and modules |
//! | `lookahead` | Enforces the certificates of a later committee while the log is still catching up |
//! | `serving` | Answers peers' requests for data, at a bounded rate |
//! | `outbox` | Collects what the parts have asked for during a step |
//! | `interface` | Defines what is exchanged with the shell, with peers and with the disk |
//! | `limits` | Gives every timing and limit, with its reason |

mod detections;
mod health;
mod host;
mod interface;
mod limits;
mod lookahead;
mod membership;
mod outbox;
mod recovery;
mod serving;
mod storage;

pub use cordon_committee as committee;
pub use cordon_gossip as gossip;
pub use cordon_intake as intake;

pub use host::{Host, Protocol, Setup};
pub use interface::*;
pub use limits::CHUNK_BYTES;
pub use recovery::Recovery;
