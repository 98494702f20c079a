//! A host's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::files::formats::{self, check_folder};
use crate::files::setup::read_toml;

/// The contents of `agent.toml`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The roster's hash, in hex. Everything else that the host trusts is checked against it.
    pub fleet: String,
    /// The roster file.
    pub roster: PathBuf,
    /// The folder of the host's keys. Never restore it from a backup.
    pub keys: PathBuf,
    /// The folder of the store and of fetched modules. It may be lost, or restored from a backup.
    pub data: PathBuf,
    /// The API's Unix socket.
    pub api: PathBuf,
    /// The host's id. It is needed only if the host's key is not in the roster, because the host
    /// joined later or changed its keys.
    pub host: Option<u32>,
    /// The UDP address to listen on, if not the roster's.
    pub listen: Option<SocketAddr>,
    /// The address that the host last joined with. Unlike `listen`, it gives way to the log's: it
    /// is used only while the log has no address for this host, or one that cannot be bound.
    pub joined_at: Option<SocketAddr>,
    /// A TCP address at which to serve `/metrics` too, for Prometheus.
    pub metrics: Option<SocketAddr>,
    /// Where else to look for the fleet, as `NAME:PORT` or `IP:PORT`, when no known host answers.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// Folders that may hold modules already. Others are fetched from peers into `data`.
    #[serde(default)]
    pub modules: Vec<PathBuf>,
    /// Where modules are compiled to, if not under `keys`. Hosts on one machine may share it. The
    /// host runs what it finds there as native code, so it must not be under `data`.
    pub code_cache: Option<PathBuf>,
    /// How many requests the guard may run at once. The default is half of the cores, up to four.
    pub api_threads: Option<usize>,
    /// The memory for sandboxes that stay warm. The default is 384, or an eighth of the machine's if that is less.
    pub sandbox_memory_mb: Option<u64>,
    /// The same while the host is a member. The default is 7,168, or a quarter of the machine's if that is less.
    pub member_sandbox_memory_mb: Option<u64>,
    /// How many process ids those sandboxes may take. The default is 256, and a member has at least 2,048.
    pub sandbox_threads: Option<u64>,
    /// How many megabytes of other hosts' builds a host holds on average, as their witness. The default is 384. It
    /// should be the same on every host, since each works out from its own who the witnesses are.
    pub witnessed_builds_mb: Option<u32>,
    /// Whether the host only counts the requests that it would block, and allows them. This is off because it leaves the
    /// host unprotected. Turn it on to try Cordon on one host's traffic. See `journal/decisions/rare-operations.md`.
    #[serde(default)]
    pub observe_only: bool,
    /// Whether the guard reports an undecided fault, and holds the request until the committee
    /// decides. The default is true.
    pub hold: Option<bool>,
    /// It has no effect. A file of 0.1.0 may have it.
    pub session_memory_mb: Option<usize>,
    /// The share of checked requests, from 0 to 1, that are also tried as detections. This finds a harness's bugs with no
    /// other detector. It is off because each costs a replay, and a harmless fault that `benign/` lacks would be signed. Turn
    /// it on for a few hosts once `benign/` covers real traffic. See `journal/bugs/burst-skips-samples.md`.
    #[serde(default)]
    pub detect: f64,
}

impl Config {
    /// Reads and validates the file. Relative paths in it start from the file's own folder.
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
        ensure!(
            !resolve(&config.code_folder()).starts_with(resolve(&config.data)),
            "fix {}: compiled code must not be kept under `data`; move `code_cache` or `keys`",
            path.display()
        );
        config.check_formats()?;
        Ok(config)
    }

    /// Fails if the key folder or the data folder has a format that this version does not know.
    pub fn check_formats(&self) -> Result<()> {
        check_folder(&self.keys, formats::KEYS)?;
        check_folder(&self.data, formats::DATA)
    }

    pub(crate) fn code_folder(&self) -> PathBuf {
        self.code_cache.clone().unwrap_or_else(|| self.keys.join("code"))
    }
}

/// Resolves the symbolic links and `..` in the part of `path` that exists.
fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_path_buf());
    let resolved = path
        .ancestors()
        .find_map(|start| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?)));
    resolved.unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::setup::write_toml;

    #[test]
    fn native_code_is_never_taken_from_the_data_folder() {
        let home = tempfile::tempdir().unwrap();
        std::fs::create_dir(home.path().join("data")).unwrap();
        std::os::unix::fs::symlink("data", home.path().join("link")).unwrap();
        let load = |keys: &str, code_cache: Option<&str>| {
            let (keys, data, code_cache) = (keys.into(), "data".into(), code_cache.map(Into::into));
            let path = home.path().join("agent.toml");
            std::fs::remove_file(&path).ok();
            let config = Config { keys, data, code_cache, ..Config::default() };
            write_toml(&path, &config).unwrap();
            Config::load(&path).map(|config| config.code_folder())
        };
        assert_eq!(load("keys", None).unwrap(), home.path().join("keys/code"));
        assert_eq!(load("keys", Some("shared")).unwrap(), home.path().join("shared"));
        for (keys, cache) in [("keys", Some("data/code")), ("keys", Some("link")), ("data/k", None)]
        {
            assert!(load(keys, cache).unwrap_err().to_string().contains("under `data`"));
        }
    }
}
