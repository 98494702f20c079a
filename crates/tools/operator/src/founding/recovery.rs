//! The recovery key: a second founding operator, in a folder that has all that it needs to give commands.
//!
//! The log knows it only as an operator with this name, so it needs no format of its own.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cordon_agent::setup::Secret;
use cordon_ledger::{Operator, Roster};

use crate::founding::keys::make_operator_key;
use crate::founding::roster::write_operator_files;

pub(crate) const NAME: &str = "recovery";
const KEY_FILE: &str = "recovery.key";

/// Makes the key in `folder`, unless an interrupted run has. `own` is the first operator's folder.
pub(crate) fn make_key(folder: &Path, own: &Path) -> Result<(String, Operator)> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}", folder.display()))?;
    ensure!(
        !folder.join("roster").exists() && folder.canonicalize()? != own.canonicalize()?,
        "{} is an operator's folder; give --recovery a folder of its own",
        folder.display()
    );
    make_operator_key(&folder.join(KEY_FILE))?;
    Ok((NAME.to_owned(), Secret::load(&folder.join(KEY_FILE))?.operator()))
}

/// Adds the new fleet's files to the folder. Returns the text to print.
pub(crate) fn complete(folder: &Path, roster: &Roster) -> Result<String> {
    write_operator_files(roster, KEY_FILE.into(), folder).with_context(|| {
        format!("the fleet is founded, but {} lacks its roster and operator.toml", folder.display())
    })?;
    Ok(format!(
        "Move the folder {} off this machine, and keep it secret. Its key can give any command, and \
         replaces yours if you lose it.\n",
        folder.display()
    ))
}
