//! A service's `lab.toml`, which says how to run its real server and how to talk to it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    #[serde(default)]
    pub transport: Transport,
    /// The port that the service's folder names. Each server gets its own in place of it.
    pub port: u16,
    /// The files that name it, besides the commands.
    #[serde(default)]
    pub port_in: Vec<PathBuf>,
    /// The folders in which workers write after they have become another user.
    #[serde(default)]
    pub writable: Vec<PathBuf>,
    pub back_end: Option<BackEnd>,
    /// Each line of a request gets a line in reply, so a client can see for itself that it was stopped.
    #[serde(default)]
    pub answers_each_line: bool,
    /// A request that follows every input, and must get some reply. It may reset the server's state.
    #[serde(default, with = "hex::serde")]
    pub probe: Vec<u8>,
    pub bystander: Bystander,
    /// The service's folder.
    #[serde(skip)]
    pub dir: PathBuf,
    /// The `command` of its service.toml.
    #[serde(skip)]
    pub command: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    #[default]
    Tcp,
    Tls,
    Udp,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackEnd {
    pub command: Vec<String>,
    /// It listens here, on the server's port.
    pub address: std::net::Ipv4Addr,
}

/// Another client of the server, which must be answered after every input.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bystander {
    #[serde(default)]
    pub transport: Transport,
    #[serde(with = "hex::serde")]
    pub request: Vec<u8>,
    /// The reply is whole once it has these bytes.
    #[serde(with = "hex::serde")]
    pub ending: Vec<u8>,
    /// It keeps one connection open through every input.
    pub stays: bool,
}

impl Recipe {
    /// Returns `None` for a service that has no `lab.toml`.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Service {
            command: Vec<String>,
        }
        let path = dir.join("lab.toml");
        let read = || -> Result<Self> {
            let recipe: Self = toml::from_str(&std::fs::read_to_string(&path)?)?;
            let service = std::fs::read_to_string(dir.join("service.toml"))?;
            let Service { command } =
                toml::from_str(&service).context("it is only for a server")?;
            ensure!(!command.is_empty(), "service.toml has an empty `command`");
            ensure!(!recipe.bystander.ending.is_empty(), "the bystander's `ending` is empty");
            Ok(Self { dir: dir.canonicalize()?, command, ..recipe })
        };
        path.exists().then(read).transpose().with_context(|| format!("in {}", path.display()))
    }

    pub fn program(&self) -> PathBuf {
        self.dir.join(&self.command[0])
    }
}
