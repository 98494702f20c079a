//! Builds a service's folder into a bundle.

mod binaries;
mod config;
mod elf;
mod flags;
mod harness;
mod keys;
mod pack;
mod programs;
mod rehearsing;
mod tree;
mod trial;
mod watching;
mod worker;

use std::path::{Path, PathBuf};

use crate::Error;
use crate::bundle::BUNDLE_BYTES_MAX;
pub use config::{Config, REQUEST_BYTES_MAX};
pub(crate) use keys::holds_private_key;
pub(crate) use pack::is_made_up;
pub use trial::benign_files;
pub(crate) use trial::{describe, every_site};
pub use watching::watch;

#[derive(Clone, Debug)]
pub struct Built {
    pub name: String,
    pub bundle: Vec<u8>,
    pub warnings: Vec<String>,
    /// For a harness, the files that it was built from, apart from `benign/`, and absent ones that would count.
    pub inputs: Vec<PathBuf>,
}

/// Builds the service in `dir`. It writes nothing there, and the
/// same inputs give the same bytes.
pub fn build(dir: &Path) -> Result<Built, Error> {
    let config = Config::read(&dir.join("service.toml"))?;
    let folder = dir.canonicalize().map_err(Error::file(dir))?;
    let (mut bundle, inputs, unlisted) = match config.is_harness() {
        true => pack::pack_harness(&folder, &config).map(|(it, inputs)| (it, inputs, None))?,
        false => pack::pack_server(&folder, &config).map(|(it, warning)| (it, vec![], warning))?,
    };
    let mut warnings = trial::run(&mut bundle, &folder, &config)?;
    warnings.extend(config.warnings().chain(unlisted));
    let bundle = bundle.encode()?;
    if bundle.len() > BUNDLE_BYTES_MAX {
        return Err(Error::service(dir, "its bundle would be over 256 MB"));
    }
    Ok(Built { name: config.name, bundle, warnings, inputs })
}
