//! The operator client: how a subcommand talks to hosts, any of which may be dead or lying.
//!
//! [`session::Session`] owns the socket (`peer`) and a verified copy of the log (`history`).
//! `catch_up` brings that copy up to date, and `survey` asks many hosts one question. The other
//! modules are functions of a session: `evidence`, `retries`, `copies` and `originals` fetch
//! evidence, `unordered` lists the signatures that the log does not have yet, and `lookup` and
//! `names` translate between ids and what people type and read.

mod attempts;
mod away;
pub mod by_host;
pub mod catch_up;
pub mod config;
pub mod copies;
pub mod evidence;
pub mod history;
mod lanes;
pub mod lookup;
pub mod names;
pub mod originals;
pub mod peer;
pub mod retries;
pub(crate) mod serving;
pub mod session;
pub(crate) mod spent_modules;
pub mod survey;
pub mod unordered;
pub(crate) mod versions;
