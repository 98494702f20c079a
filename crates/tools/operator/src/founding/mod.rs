//! Founds a fleet, by making its roster: the sealed list of its first hosts and its fixed settings.
//!
//! There are two ways to collect the hosts' public keys. `init` waits for the hosts to run `cordon
//! join`, and `inventory` reads the keys from files, with no network. Both take `settings`, and end
//! in `roster`.

pub mod init;
pub mod inventory;
pub mod keys;
pub(crate) mod recovery;
pub(crate) mod room;
pub mod roster;
pub mod settings;
