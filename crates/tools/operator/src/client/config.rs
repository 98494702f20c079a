//! `operator.toml`, which tells a subcommand which fleet to talk to, and with which key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use cordon_agent::peers::{self, PeersFile};
use cordon_agent::setup::read_toml;
use serde::{Deserialize, Serialize};

/// The contents of `operator.toml`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The roster's hash, in hex.
    pub fleet: String,
    pub roster: PathBuf,
    /// The file that holds this operator's secret key.
    pub key: PathBuf,
    /// Where copies of the log and of modules are kept. It may be deleted at any time.
    pub cache: PathBuf,
    /// Folders that may hold modules already. Others are fetched from hosts.
    #[serde(default)]
    pub modules: Vec<PathBuf>,
    /// Where else to look for the fleet, as `NAME:PORT` or `IP:PORT`. Tokens pass these on.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// How long the committee has to save a command, if the default of 30 s is too short.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub command_lifetime: Option<Duration>,
    /// By service, the names of the hosts that should run its server. They may have `*` and `?`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub runs: BTreeMap<String, Vec<String>>,
}

impl Config {
    /// Reads the file. Relative paths in it are relative to its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path, "give the operator's TOML file with --config")?;
        let base = path.parent().unwrap_or(Path::new(""));
        let Self { roster, key, cache, modules, .. } = &mut config;
        for path in [roster, key, cache].into_iter().chain(modules) {
            *path = base.join(&path);
        }
        Ok(config)
    }

    /// The saved addresses of hosts. They are kept beside the roster, since the cache may be
    /// deleted: without them, a fleet whose founding hosts are all gone can be found only through
    /// `seeds`.
    pub(crate) fn peers(&self) -> PeersFile {
        PeersFile::open(&self.roster.with_file_name(peers::FILE_NAME))
    }
}
