//! A host's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cordon_host::gossip::PUSH_TIME;
use cordon_ledger::Time;
use serde::{Deserialize, Serialize};

use crate::setup::{read_toml, write_toml};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The roster's hash, in hex. It is all that the host takes on trust.
    pub fleet: String,
    pub roster: PathBuf,
    /// The host's keys. Never restore this folder from a backup.
    pub keys: PathBuf,
    /// The log. It may be lost or restored from a backup.
    pub data: PathBuf,
    /// The API's Unix socket.
    pub api: PathBuf,
    /// Needed only by a host that joined later or changed its keys, and so is not in the roster.
    pub host: Option<u32>,
    /// The UDP address to listen on, if not the roster's.
    pub listen: Option<SocketAddr>,
    /// Folders that may hold modules already. Others are fetched from peers into `data`.
    #[serde(default)]
    pub modules: Vec<PathBuf>,
    /// Where modules are compiled to, if not under `data`. Hosts on one machine may share it.
    pub code_cache: Option<PathBuf>,
    /// How many requests the guard can run at once. One, if not given.
    pub api_threads: Option<usize>,
    /// About how long a push takes to cross this datacenter, 20 if not given. Repairs, lazy writes
    /// and streams of blocks are paced by it. Where hosts share cores, allow 1 for each on a core.
    pub push_time_ms: Option<u16>,
    /// The guard counts what it would block, and allows it.
    #[serde(default)]
    pub observe_only: bool,
    /// The share of checked requests, from 0 to 1, that are also tried as detections.
    #[serde(default)]
    pub detect: f64,
}

impl Config {
    /// Paths in the file are relative to it.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path, "give the host's TOML file with --config")?;
        ensure!(
            (0.0..=1.0).contains(&config.detect),
            "fix {}: `detect` is from 0.0 to 1.0",
            path.display()
        );
        let base = path.parent().unwrap_or(Path::new(""));
        let Self { roster, keys, data, api, modules, code_cache, .. } = &mut config;
        for path in [roster, keys, data, api].into_iter().chain(modules).chain(code_cache) {
            *path = base.join(&path);
        }
        Ok(config)
    }

    pub(crate) fn push_time(&self) -> Time {
        self.push_time_ms.map_or(PUSH_TIME, |ms| Time::from_millis(ms.into()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }
}
