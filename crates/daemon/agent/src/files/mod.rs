//! The files that a host keeps: its configuration, its keys and its store.
//!
//! The data folder (`disk`) may be lost or restored from a backup. The key folder (`key_folder`,
//! `peers`, `overrides`) holds everything that must survive that.

mod clock_notes;
pub mod config;
pub mod disk;
pub mod formats;
pub(crate) mod hashed;
pub mod key_folder;
pub(crate) mod key_writes;
pub(crate) mod latest;
pub(crate) mod old_modules;
pub mod overrides;
pub mod peers;
pub mod previous_agent;
pub mod replace;
pub mod setup;
pub(crate) mod used_services;
