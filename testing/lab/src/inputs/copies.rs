//! Many services made from `depot`, for a fleet that has more builds than any host needs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use cordon_fixtures::depot;
use rand::Rng;
use rayon::prelude::*;

use super::copy_folder;
use crate::scenario::Scenario;

/// Makes a folder under `scratch` for each of the scenario's copies.
pub fn make_all(scenario: &Scenario, scratch: &Path) -> Result<Vec<PathBuf>> {
    if scenario.copies.names.is_empty() {
        return Ok(Vec::new());
    }
    super::compile_server(&depot::SERVICE.unpack(&scratch.join("copies"))?)?;
    scenario.copies.names.par_iter().map(|name| make(scenario, scratch, name, 0)).collect()
}

/// Makes a folder for one version of a copy. Versions differ in a file that cannot be compressed, and
/// have the same program. So a signature holds for all, and servers need no restart.
pub fn make(scenario: &Scenario, scratch: &Path, name: &str, version: u64) -> Result<PathBuf> {
    let original = scratch.join("copies").join(depot::SERVICE.name);
    let folder = original.with_file_name(format!("{name}.{version}"));
    copy_folder(&original, &folder, &|_| true)?;
    let mut settings: toml::Table = fs::read_to_string(original.join("service.toml"))?.parse()?;
    settings.extend(toml::toml! { name = name  files = { "/ballast" = ".ballast" } });
    fs::write(folder.join("service.toml"), settings.to_string())?;
    let mut ballast = vec![0; (scenario.copies.ballast_mb as usize) << 20];
    scenario.rng(name, version).fill_bytes(&mut ballast);
    fs::write(folder.join(".ballast"), ballast)?;
    Ok(folder)
}
