//! The formats of a host's two folders, which cover every file in them that has no number of its own.
//!
//! A folder is of format 1 unless it has a file named `format` that says otherwise. A version that
//! changes any of those files must first write that one, so that this version leaves the folder alone.

use std::path::Path;

use anyhow::{Context, Result};
use cordon_ledger::Format;

pub const KEYS: Format = Format("keys", 1);
pub const DATA: Format = Format("data", 1);

/// Every format that a host reads, apart from that of modules.
pub const ALL: [Format; 5] = [
    Format("wire", cordon_link::WIRE_VERSION as u32),
    cordon_ledger::Roster::FORMAT,
    cordon_store::FORMAT,
    DATA,
    KEYS,
];

/// Fails if `folder` says that it has another format. A file that cannot be read or understood counts
/// as damage, which never keeps a host from starting.
pub fn check_folder(folder: &Path, format: Format) -> Result<()> {
    let file = std::fs::read(folder.join("format")).unwrap_or_default();
    format.body(&file).map(drop).with_context(|| format!("cannot use {}", folder.display()))
}
