//! Remembers a host's requests to move, from before they are sent until a `cordon join` has succeeded.
//!
//! Anyone who has overheard a request can send it again, until the host's record changes. So a run
//! that asks for another address must see to it that the record changes, even if the host stays.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use cordon_ledger::LogIndex;
use serde::{Deserialize, Serialize};

use crate::file::Format;

/// Each address that was asked for, with the latest `seen` of those requests.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Moves(BTreeMap<SocketAddr, LogIndex>);

impl Format for Moves {
    const FORMAT: cordon_ledger::Format = cordon_ledger::Format("moves", 1);
}

/// The file is in the key folder, because the data folder may be emptied.
const FILE: &str = "moves";

fn load(keys: &Path) -> Result<Moves> {
    let path = keys.join(FILE);
    if path.exists() { Moves::load(&path) } else { Ok(Moves::default()) }
}

/// Whether a request for another address than this one may still be granted.
pub(super) fn has_other(keys: &Path, address: SocketAddr) -> Result<bool> {
    Ok(load(keys)?.0.into_keys().any(|other| other != address))
}

/// Saves a request that is about to be sent. Returns the latest `seen` of those for other addresses.
pub(super) fn begin(keys: &Path, address: SocketAddr, seen: LogIndex) -> Result<Option<LogIndex>> {
    let mut moves = load(keys)?;
    let latest = moves.0.entry(address).or_default();
    *latest = seen.max(*latest);
    moves.save(&keys.join(FILE))?;
    moves.0.remove(&address);
    Ok(moves.0.into_values().max())
}

/// Forgets all requests. Those for other addresses are void, and the rest would change nothing.
pub(super) fn finish(keys: &Path) -> Result<()> {
    Ok(std::fs::remove_file(keys.join(FILE))?)
}
