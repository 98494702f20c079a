//! `operator.toml`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use cordon_agent::setup::{read_toml, write_toml};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The roster's hash, in hex.
    pub fleet: String,
    pub roster: PathBuf,
    /// This operator's secret.
    pub key: PathBuf,
    /// Where copies of the log and of modules are kept. It may be deleted at any time.
    pub cache: PathBuf,
    /// Folders that may hold modules already. Others are fetched from hosts.
    #[serde(default)]
    pub modules: Vec<PathBuf>,
}

impl Config {
    /// Paths in the file are relative to it.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path, "give the operator's TOML file with --config")?;
        let base = path.parent().unwrap_or(Path::new(""));
        let Self { roster, key, cache, modules, .. } = &mut config;
        for path in [roster, key, cache].into_iter().chain(modules) {
            *path = base.join(&path);
        }
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }
}
