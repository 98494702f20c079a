//! Finds the pool allocators that the program's `service.toml` lists.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::{env, fs};

use serde::Deserialize;

use crate::Error;

/// A function that returns blocks from a pool, or is given them. Each block is checked as an object of its own.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Entry")]
pub struct Allocator {
    /// In C++, the name with its namespaces and class, and without its parameters.
    pub function: String,
    /// The lines that tell the pass of it, and that a build records. Each has two words and then the function's name.
    pub settings: Vec<String>,
}

/// Arguments count from 1. In C++, `this` is the first.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    function: String,
    /// Which argument is the size of the block.
    size: Option<usize>,
    /// The size of every block.
    bytes: Option<NonZeroU32>,
    /// Whether callers may assume nothing of a new block's bytes, as with `malloc`. They are then not copied to its stand-in,
    /// which makes a server up to 3% faster. This is off because a pool may hand out zeros that it wrote long before. See
    /// `journal/decisions/armed-structure.md`.
    #[serde(default)]
    uninitialised: bool,
    /// Which argument is a block that the function frees.
    frees: Option<usize>,
    /// Which argument is a block whose place in the pool the function needs, as to resize it or to read its header.
    takes: Option<usize>,
}

impl TryFrom<Entry> for Allocator {
    type Error = String;

    fn try_from(entry: Entry) -> Result<Self, String> {
        let Entry { function, size, bytes, uninitialised, frees, takes } = entry;
        let positions = [("size", size), ("frees", frees), ("takes", takes)];
        if let Some((key, _)) = positions.iter().find(|it| it.1 == Some(0)) {
            return Err(format!("the `{key}` of {function} must count arguments from 1"));
        }
        let settings = [
            size.map(|size| format!("{size} {uninitialised} {function}")),
            bytes.map(|bytes| format!("={bytes} {uninitialised} {function}")),
            frees.map(|block| format!("frees {block} {function}")),
            takes.map(|block| format!("takes {block} {function}")),
        ];
        match &settings {
            [None, None, None, None] => {
                Err(format!("{function} needs `size`, `bytes`, `frees` or `takes`"))
            }
            [Some(_), Some(_), ..] => Err(format!("{function} has both `size` and `bytes`")),
            [.., Some(_), Some(_)] => Err(format!("{function} has both `frees` and `takes`")),
            _ => Ok(Self { function, settings: settings.into_iter().flatten().collect() }),
        }
    }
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
