//! The subcommands that change a fleet.
//!
//! Most of them build one command, which `submit` seals and gets into the log: see `hosts`,
//! `tokens` and `operators`. An upgrade (`services` and `builds`) takes several. No command can add a signature,
//! so upgrades, imports and drills (`drill`) hand exploits to ordinary hosts as detections
//! (`exploits`).

pub mod approvers;
pub mod builds;
pub mod drill;
pub mod exploits;
pub mod hosts;
pub mod import;
mod last_copies;
pub mod observe;
pub mod observers;
pub mod operators;
pub mod outcome;
mod planning;
mod removal;
pub mod report;
pub mod retirement;
pub mod safely;
pub mod services;
pub mod submit;
pub mod tokens;
