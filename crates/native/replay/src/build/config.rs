//! Reads and validates the `service.toml` of a server.

use std::collections::BTreeMap;
use std::path::Path;

use cordon_compiler::Allocator;
use serde::Deserialize;

use crate::Error;

const REQUEST_BYTES_DEFAULT: u32 = 1 << 20;
const REQUEST_BYTES_MAX: u32 = 16 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    /// The program and its arguments. It starts in the service's folder.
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
}

fn default_request_bytes() -> u32 {
    REQUEST_BYTES_DEFAULT
}

impl Config {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        let config = toml::from_str(&text).map_err(|error| error.to_string());
        config.and_then(Self::checked).map_err(|problem| Error::service(path, problem))
    }

    fn checked(self) -> Result<Self, String> {
        let name = &self.name;
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !plain || !(1..=64).contains(&name.len()) || name.starts_with('.') {
            return Err(format!(
                "the name {name:?} must be 1 to 64 letters, digits, `-`, `_` or `.`"
            ));
        }
        if !(1..=REQUEST_BYTES_MAX).contains(&self.max_request_bytes) {
            return Err(format!("max_request_bytes must be from 1 to {REQUEST_BYTES_MAX}"));
        }
        if self.command.is_empty() || self.command.iter().any(|word| word.contains('\0')) {
            return Err("`command` must list the program and its arguments".into());
        }
        match self.allocators.iter().find(|allocator| allocator.size == 0) {
            Some(it) => Err(format!("the `size` of {} must count arguments from 1", it.function)),
            None => Ok(self),
        }
    }
}
