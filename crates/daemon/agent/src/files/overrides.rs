//! The local override: what this host allows whatever the log says. It needs no quorum or network.
//!
//! It is set by a file in the key folder, and not by a call to the API. The guarded service can
//! reach the API, and a service that has been broken into must not be able to turn off its guard.

use std::collections::BTreeSet;
use std::{fs, io};

use anyhow::{Context, Result};
use cordon_ledger::LogIndex;
use serde::{Deserialize, Serialize};

use crate::files::config::Config;
use crate::files::replace::replace_file;
use crate::files::setup::parse_toml;

const FILE: &str = "override.toml";

/// The requests that the guard only counts, and does not block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Overrides {
    pub everything: bool,
    pub services: BTreeSet<String>,
    /// Single signatures, by the index of their entries in the log. Each also covers the signatures
    /// that upgrades have carried over from it.
    pub entries: BTreeSet<LogIndex>,
}

/// What an override can name on a host, by that host's own log.
#[derive(Serialize, Deserialize)]
pub struct Guarded {
    pub services: BTreeSet<String>,
    /// The entries that stand for a signature of an enrolled service.
    pub entries: BTreeSet<LogIndex>,
}

impl Overrides {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn covers(&self, service: &str) -> bool {
        self.everything || self.services.contains(service)
    }

    pub fn load(config: &Config) -> Result<Self> {
        let path = config.keys.join(FILE);
        let advice = || format!("cannot use {}; run `cordon override --clear`", path.display());
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => parse_toml(&text.with_context(advice)?).with_context(advice),
        }
    }

    pub fn save(&self, config: &Config) -> Result<()> {
        // The file is readable by all, because root may write it and the agent's user must read it.
        let (path, text) = (config.keys.join(FILE), toml::to_string(self)?);
        replace_file(&path, text.as_bytes(), 0o644, true).with_context(|| {
            format!(
                "cannot write in {}; run this as root or as the agent's user",
                config.keys.display()
            )
        })
    }
}
