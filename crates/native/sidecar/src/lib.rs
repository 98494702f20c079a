//! `cordon run`, and the *sidecar*: a small process that links one protected server to its agent.
//!
//! ```text
//! agent <-- Unix socket --> sidecar --- table, which only the sidecar can write ---> server and
//!                                   <-- mailbox, for counts and reports ------------ its workers
//! ```
//!
//! A server may be idle, may have closed its descriptors, and may have given up the right to open
//! the agent's folder, so it cannot look for an agent by itself. It only maps two files in memory, at
//! its start. The sidecar keeps the rights that `cordon run` had, finds the agent whenever there is
//! one, and ends with the server. A standby replaces it if it is killed, and the server starts another
//! if both are. `journal/decisions/arming.md` gives the other designs.

mod crashes;
mod foster;
mod layout;
mod mailbox;
mod priority;
mod processes;
mod run;
mod saved;
mod sidecar;
mod signals;
mod standby;
mod successor;
mod table;
mod title;
mod unprotected;
mod unsent;
mod workers;

pub use priority::wake_promptly;
pub use run::Run;
pub use sidecar::Sidecar;
pub use unprotected::Unprotected;
