//! Finds the pool allocators that the program's `service.toml` lists.

use std::path::{Path, PathBuf};
use std::{env, fs};

use serde::Deserialize;

use crate::Error;

/// A function that returns blocks from a pool. Each block is checked as an object of its own.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allocator {
    /// In C++, the name with its namespaces and class, and without its parameters.
    pub function: String,
    /// Which argument is the size of the block, counting from 1. In C++, `this` is the first.
    pub size: usize,
    /// Whether callers may assume nothing of a new block's bytes, as with `malloc`. They are then not copied to its stand-in.
    #[serde(default)]
    pub uninitialised: bool,
}

/// `cordon service build` judges the file's other keys.
#[derive(Deserialize)]
struct Service {
    #[serde(default)]
    allocators: Vec<Allocator>,
}

fn service_file(folder: &Path) -> Option<PathBuf> {
    match env::var_os("CORDON_SERVICE").map(|named| folder.join(named)) {
        Some(named) if named.is_dir() => Some(named.join("service.toml")),
        Some(named) => Some(named),
        None => {
            folder.ancestors().map(|above| above.join("service.toml")).find(|file| file.is_file())
        }
    }
}

/// Reads the file that `CORDON_SERVICE` names, or else the nearest one at or above `folder`.
pub(crate) fn listed(folder: &Path) -> Result<Vec<Allocator>, Error> {
    let Some(path) = service_file(folder) else { return Ok(Vec::new()) };
    let text = fs::read_to_string(&path).map_err(Error::file(&path))?;
    match toml::from_str::<Service>(&text) {
        Ok(service) => Ok(service.allocators),
        Err(error) => Err(Error::Service { path, reason: error.to_string() }),
    }
}
