//! Builds a server's folder into a bundle.

mod config;
mod elf;
mod keys;
mod pack;
mod tree;
mod trial;

use std::path::Path;

use crate::Error;
use crate::bundle::BUNDLE_BYTES_MAX;
use config::Config;
pub(crate) use trial::describe;

#[derive(Clone, Debug)]
pub struct Built {
    pub name: String,
    pub bundle: Vec<u8>,
    pub warnings: Vec<String>,
}

/// Builds the service in `dir`, whose `service.toml` has a `command`. It writes nothing there, and the
/// same inputs give the same bytes.
pub fn build(dir: &Path) -> Result<Built, Error> {
    let config = Config::read(&dir.join("service.toml"))?;
    let folder = dir.canonicalize().map_err(Error::file(dir))?;
    let mut bundle = pack::pack(&folder, &config)?;
    let warnings = trial::run(&mut bundle, &folder)?;
    let bundle = bundle.encode()?;
    if bundle.len() > BUNDLE_BYTES_MAX {
        return Err(Error::service(dir, "its bundle would be over 64 MB"));
    }
    Ok(Built { name: config.name, bundle, warnings })
}
