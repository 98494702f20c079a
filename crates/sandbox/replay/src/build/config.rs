//! Reads and validates the `service.toml` of a server, which has a `command`, or of a harness, which has `sources`.

use std::collections::BTreeMap;
use std::path::Path;

use cordon_compiler::Allocator;
use cordon_native::customers::CustomerFiles;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::worker::Worker;
use crate::Error;
use crate::bundle::PROGRAMS_MAX;

const REQUEST_BYTES_DEFAULT: u32 = 1 << 20;
/// The largest request that the sandbox runs, for any service.
pub const REQUEST_BYTES_MAX: usize = 16 << 20;
const SERVER_KEYS: [&str; 10] = [
    "name",
    "command",
    "throwaway_keys",
    "files",
    "allocators",
    "max_request_bytes",
    "worker",
    "logins",
    "programs",
    "customer_files",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    /// The program and its arguments. It starts in the service's folder.
    #[serde(default)]
    pub command: Vec<String>,
    /// Files with private keys that are not secret.
    #[serde(default)]
    pub throwaway_keys: Vec<String>,
    /// Maps a path that the program opens to the file or folder that stands in for it.
    #[serde(default)]
    pub files: BTreeMap<String, String>,
    #[serde(default)]
    pub allocators: Vec<Allocator>,
    #[serde(default = "default_request_bytes")]
    pub max_request_bytes: u32,
    pub(super) worker: Option<Worker>,
    /// Files with what a client sends to log in to an account that exists only in the sandbox.
    #[serde(default)]
    pub(super) logins: Vec<String>,
    /// The service's further programs.
    #[serde(default)]
    pub(super) programs: Vec<FurtherProgram>,
    #[serde(default)]
    pub(super) customer_files: Vec<CustomerFiles>,

    /// This key and those after it are only for a harness. [`crate::Harness`] describes some.
    #[serde(default)]
    pub sources: Vec<String>,
    #[serde(default)]
    pub include: Vec<String>,
    #[serde(default)]
    pub defines: Vec<String>,
    /// A compilation database, which gives each source further flags.
    pub compile_commands: Option<String>,
    /// Paths that the program may look for, although `files` lacks them.
    pub unlisted: Option<Vec<String>>,
    /// Blocks requests that the guard cannot vouch for, so that an exploit cannot hide by being costly. This is off because
    /// it blocks such legitimate requests too. Turn it on if none is near a limit. See `journal/decisions/far-pointers.md`.
    #[serde(default)]
    pub block_unchecked: bool,
    /// Has the guard report reads that go farther than this outside their object, so that they get signatures. This is off
    /// because many programs over-read harmlessly. Set it if real traffic does not. See `journal/decisions/holding.md`.
    pub short_read_bytes: Option<u64>,
    /// A budget to use instead of the one that is derived from the benign requests.
    pub budget: Option<Budget>,
    /// Version 0.1 had these two for its proxy.
    session: Option<IgnoredAny>,
    request: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FurtherProgram {
    pub command: Vec<String>,
    #[serde(default)]
    pub logins: Vec<String>,
    #[serde(default)]
    pub worker: Worker,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    pub steps: u64,
    pub steps_per_byte: u64,
}

fn default_request_bytes() -> u32 {
    REQUEST_BYTES_DEFAULT
}

impl Config {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        let config = toml::from_str(&text).map_err(|error| error.to_string());
        let (keys, folder) = (text.parse().unwrap_or_default(), path.parent().unwrap_or(path));
        let config = config.and_then(|config| Self::checked(config, &keys, folder));
        config.map_err(|problem| Error::service(path, problem))
    }

    pub(crate) fn warnings(&self) -> impl Iterator<Item = String> {
        let keys = [self.session.and(Some("session")), self.request.and(Some("request"))];
        let warn = |key| {
            format!("`{key}` was for the proxy, and has no effect. Remove it from service.toml")
        };
        let of_workers = (self.worker.is_some() || !self.programs.is_empty()).then(|| {
            let names = Vec::from_iter(self.commands().map(|it| &*it[0])).join(" and ");
            format!(
                "only bugs in {names} can be signed, and not those of the service's other programs. Start the master \
                 with `cordon run`, and a `--worker` for each"
            )
        });
        keys.into_iter().flatten().map(warn).chain(of_workers)
    }

    /// The command of each of the service's programs.
    pub(super) fn commands(&self) -> impl Iterator<Item = &Vec<String>> {
        [&self.command].into_iter().chain(self.programs.iter().map(|it| &it.command))
    }

    pub fn is_harness(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Checks that a service's name is safe to use in URLs and file names.
    pub fn check_name(name: &str) -> Result<(), String> {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !plain || !(1..=64).contains(&name.len()) || name.starts_with('.') {
            return Err(format!(
                "the name {name:?} must be 1 to 64 letters, digits, `-`, `_` or `.`"
            ));
        }
        Ok(())
    }

    fn checked(self, keys: &toml::Table, folder: &Path) -> Result<Self, String> {
        Self::check_name(&self.name)?;
        if !(1..=REQUEST_BYTES_MAX).contains(&(self.max_request_bytes as usize)) {
            return Err(format!("max_request_bytes must be from 1 to {REQUEST_BYTES_MAX}"));
        }
        let strays = keys.keys().map(String::as_str).filter(|key| !SERVER_KEYS.contains(key));
        let strays = Vec::from_iter(strays).join("`, `");
        if !strays.is_empty() && keys.contains_key("command") {
            return Err(format!(
                "unknown field `{strays}` for a service with a `command`; remove what is only for a harness"
            ));
        }
        let of_servers = ["worker", "logins", "programs", "customer_files"];
        if let Some(key) = of_servers.iter().find(|it| self.is_harness() && keys.contains_key(**it))
        {
            return Err(format!("`{key}` is only for a service with a `command`"));
        }
        if self.programs.len() >= PROGRAMS_MAX {
            return Err(format!("a service may have {PROGRAMS_MAX} programs"));
        }
        if let Some(source) = self.sources.iter().find(|source| !folder.join(source).is_file()) {
            return Err(format!("`sources` names {source}, which is not a file"));
        }
        if let Some(source) =
            self.files.values().find(|it| self.is_harness() && folder.join(it).is_dir())
        {
            return Err(format!(
                "`files` names the folder {source}. A harness must list each file"
            ));
        }
        if (self.command.is_empty() && !self.is_harness())
            || self.programs.iter().any(|it| it.command.is_empty())
            || self.commands().flatten().any(|word| word.contains('\0'))
        {
            return Err(
                "`command` must list the program and its arguments, or `sources` a harness's files"
                    .into(),
            );
        }
        Ok(self)
    }
}
