//! The subcommands that show a fleet: `status`, `log`, `explain`, `events` and `dashboard`.
//!
//! What comes from the log or from a certificate is verified. Hosts' health, counts and times are
//! only what each host reports, and a liar can falsify its own.

pub mod activity;
pub mod archivists;
pub mod attacks;
pub mod crowding;
pub mod dashboard;
mod decided;
mod declared;
pub mod draft;
pub mod events;
pub mod explain;
mod harms;
pub mod health;
pub mod log;
pub mod lost_evidence;
mod past_entries;
pub mod servers;
pub mod status;
pub mod times;
mod unreproduced;
pub mod webhook;
