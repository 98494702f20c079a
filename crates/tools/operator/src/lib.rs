//! The `cordon` subcommands with which an operator founds a fleet, watches it and changes it.
//!
//! A fleet has no management server. Each subcommand opens a [`Session`], which is one more peer on
//! the encrypted link that hosts use among themselves. A session trusts no single host: it fetches
//! the log and verifies every certificate itself. To change anything, an operator seals a *command*,
//! and the committee orders it in the log. The subcommand returns once it has seen that certificate.
//!
//! Each folder uses only those in lower rows. `cli/run.rs` is the place to start reading.
//!
//! | Folder | Its part |
//! |---|---|
//! | `cli` | Parses the arguments, calls the folders below, and prints the result. |
//! | `monitoring` | Shows the fleet: `status`, `log`, `explain`, `events` and `dashboard`. |
//! | `commands` | Changes the fleet: its services, signatures, hosts, tokens and operators. |
//! | `audit` | Verifies the whole log again, and replays the evidence behind it. |
//! | `founding` | Makes keys and the roster of a new fleet: `keygen`, `init` and `roster`. |
//! | `join` | Turns a token into an enrolled host. It runs on the new host. |
//! | `client` | Talks to hosts, and verifies what they send. |
//!
//! `limits.rs` holds every timeout and limit, with its reason.

mod audit;
mod cli;
mod client;
mod commands;
mod file;
mod formats;
mod founding;
mod join;
mod limits;
mod monitoring;
mod output;
#[cfg(test)]
mod testing;
mod unknown;

pub use audit::{Audit, audit};
pub use cli::arguments::CliCommand;
pub use cli::run::run;
pub use client::config::Config;
pub use client::session::Session;
pub use commands::submit::rotate;
pub use formats::list_formats;
pub use join::token::TOKEN_PREFIX;
pub use unknown::Unknown;
