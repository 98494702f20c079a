//! Reads and validates a service's `service.toml`.

use std::collections::BTreeMap;
use std::path::Path;

use cordon_replay::flags;
use serde::Deserialize;

use crate::Error;
use crate::instrument::Allocator;
use crate::limits::REQUEST_BYTES_MAX;
use crate::module::Budget;

const REQUEST_KINDS: [&str; 5] = ["http", "http-body", "line", "connection", "session"];
const CPP_ENDINGS: [&str; 7] = [".cc", ".cpp", ".cxx", ".c++", ".cp", ".C", ".CPP"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    pub sources: Vec<String>,
    #[serde(default)]
    pub include: Vec<String>,
    #[serde(default)]
    pub defines: Vec<String>,
    /// A compilation database, which gives each source further flags.
    pub compile_commands: Option<String>,
    #[serde(default)]
    pub(crate) allocators: Vec<Allocator>,
    pub max_request_bytes: usize,
    /// Maps each path that the program may read to the file in the service's folder that has its
    /// contents.
    #[serde(default)]
    pub files: BTreeMap<String, String>,
    /// Files and folders that `files` does not describe. Start-up finds nothing there, and the program
    /// may create files there. If this is given, start-up may use no other such path.
    pub unlisted: Option<Vec<String>>,
    /// Whether an input is all that a client has sent so far on one connection.
    #[serde(default)]
    pub session: bool,
    /// The `--request` of a proxy that gives the guard what the harness takes.
    pub request: Option<String>,
    /// Whether to block the requests that the guard cannot vouch for.
    #[serde(default)]
    pub block_unchecked: bool,
    /// If this is set, the guard reports faulting reads, except those that go no farther than this
    /// outside their object. Otherwise it reports no read.
    pub(crate) short_read_bytes: Option<u64>,
    /// A budget to use instead of the one that is derived from the benign requests.
    pub(crate) budget: Option<Budget>,
}

impl Config {
    pub fn read(service: &Path) -> Result<Config, Error> {
        let path = service.join("service.toml");
        let text = std::fs::read_to_string(&path).map_err(|cause| match cause.kind() {
            std::io::ErrorKind::NotFound => Error::NotAService(service.to_path_buf()),
            _ => Error::File { path: path.clone(), cause },
        })?;
        let config = toml::from_str::<Config>(&text).map_err(|error| error.to_string());
        let config = config.and_then(|config| config.checked(service));
        let config = config.map_err(|problem| Error::Config { path, problem })?;
        match config.sources.iter().find(|it| CPP_ENDINGS.iter().any(|end| it.ends_with(end))) {
            Some(source) => Err(Error::Cpp(source.clone())),
            None => Ok(config),
        }
    }

    /// Returns the compiler's flags for each of `sources`.
    pub(crate) fn flags(&self, service: &Path) -> Result<Vec<Vec<String>>, Error> {
        let Config { sources, include, defines, compile_commands: database, .. } = self;
        let flags = flags::for_sources(service, sources, database.as_deref(), include, defines)?;
        match sources.iter().zip(&flags).find(|(_, flags)| flags.is_cpp) {
            Some((source, _)) => Err(Error::Cpp(source.clone())),
            None => Ok(flags.into_iter().map(|flags| flags.words).collect()),
        }
    }

    /// Whether the service is a real server. A file that cannot be read is left to [`Config::read`],
    /// which says why.
    pub(crate) fn is_of_server(service: &Path) -> bool {
        let text = std::fs::read_to_string(service.join("service.toml")).unwrap_or_default();
        text.parse::<toml::Table>().is_ok_and(|keys| keys.contains_key("command"))
    }

    /// Checks that a service's name is safe to use in URLs and file names.
    pub fn check_name(name: &str) -> Result<(), String> {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        match plain && (1..=64).contains(&name.len()) && !name.starts_with('.') {
            true => Ok(()),
            false => {
                Err(format!("the name {name:?} must be 1 to 64 letters, digits, `-`, `_` or `.`"))
            }
        }
    }

    fn checked(self, service: &Path) -> Result<Config, String> {
        Config::check_name(&self.name)?;
        if !(1..=REQUEST_BYTES_MAX).contains(&self.max_request_bytes) {
            return Err(format!("max_request_bytes must be from 1 to {REQUEST_BYTES_MAX}"));
        }
        if self.request.as_deref().is_some_and(|kind| !REQUEST_KINDS.contains(&kind)) {
            return Err(format!("`request` must be one of {}", REQUEST_KINDS.join(", ")));
        }
        match self.sources.iter().find(|source| !service.join(source).is_file()) {
            Some(source) => Err(format!("`sources` names {source}, which is not a file")),
            None => Ok(self),
        }
    }
}
