//! The shipping [`cordon_host::Host`] and [`cordon_store::Store`] in virtual time.
//!
//! A [`World`] is a fleet on a fake network, with fake disks and a fake sandbox. A script drives
//! it: the tests' by hand, [`random_run`]'s from a seed. The checker sees every action of every host, and
//! ends the run at the first broken promise. Nothing reads a clock or the system's randomness, so
//! a seed replays exactly: `cordon-sim trace --seats 4 --seed 17`.
//!
//! | Module | Purpose |
//! |---|---|
//! | `world` | the queue of events, and what a script can do |
//! | `daemon` | what the daemon does for a host, on the fakes |
//! | `network`, `disk`, `sandbox`, `seals` | the fakes |
//! | `operator` | signed commands, sent until the log has them |
//! | `joining` | new hosts, who ask with a token until the log has them |
//! | `adversary` | traitors and lying hosts, who see everything and act as one |
//! | `checker`, `evidence` | the promises: at every step, and at the end |
//! | `random_run`, `sweep` | one random script, and many |
//! | `deadlines` | how long confirmation and ordering take when traitors keep members split |
//! | `handover` | how long it takes when the committee changes under it |
//! | `large_fleet` | how long it takes to reach 40,000 hosts, most of which may be silent |
//! | `crowd`, `globe` | hosts without disks, on many threads, and how long it takes to reach 500,000 of them |

mod adversary;
mod checker;
mod crowd;
mod daemon;
pub mod deadlines;
mod disk;
mod evidence;
pub mod globe;
pub mod handover;
mod joining;
pub mod large_fleet;
mod network;
mod operator;
mod plan;
pub mod random_run;
pub mod sandbox;
mod seals;
pub mod sweep;
mod trace;
mod world;

pub use adversary::Tactics;
pub use checker::{Broken, Logged, Promise, Verdict};
pub use daemon::{SandboxConditions, Work};
pub use disk::{DiskFault, FakeDisk, Loss};
pub use network::NetworkConditions;
pub use plan::Plan;
pub use world::World;

use cordon_ledger::Time;

/// Everything random in a run comes from one of these, seeded once.
pub(crate) type SimRng = rand::rngs::Xoshiro256PlusPlus;

pub const fn ms(milliseconds: u64) -> Time {
    Time::from_millis(milliseconds)
}
