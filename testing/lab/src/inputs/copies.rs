//! Many services made from `depot`, for a fleet that has more builds than any host needs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cordon_fixtures::depot;
use cordon_ledger::WitnessShare;
use rand::Rng;
use rayon::prelude::*;

use super::{Inputs, copy_folder};
use crate::fleet::layout::Layout;
use crate::scenario::{Action, Scenario};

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
    let mut ballast = vec![0; ((scenario.copies.ballast_mb as usize) << 20).max(16)];
    scenario.rng(name, version).fill_bytes(&mut ballast);
    fs::write(folder.join(".ballast"), ballast)?;
    Ok(folder)
}

/// Each build has dozens of holders, and these hosts all share one disk.
pub fn check_room(scenario: &Scenario, inputs: &Inputs, layout: &Layout) -> Result<()> {
    let Some(first) = scenario.copies.names.first() else { return Ok(()) };
    let deploys = scenario.steps.iter().filter(|it| matches!(it.action, Action::Deploy(_))).count();
    let (builds, bytes) =
        (scenario.copies.names.len() + deploys, fs::metadata(&inputs.0[first].built.path)?.len());
    let (hosts, reports) = (scenario.hosts as usize, scenario.committee as usize / 3 + 1);
    let share =
        WitnessShare::new((scenario.copies.witnessed_mb, builds as u64 * bytes), reports, hosts);
    let users = scenario.count(scenario.servers) + scenario.count(scenario.detectors);
    let held = (share.fraction() + users as f64 / hosts as f64) * (builds * hosts) as f64;
    let copies = (held as usize + deploys * scenario.count(scenario.eligible)).min(builds * hosts);
    let needed_mb = ((copies * layout.local().len() / hosts) as u64 * bytes) >> 20;
    let disk = nix::sys::statvfs::statvfs(&layout.dir)?;
    let free_mb = (disk.blocks_available() * disk.fragment_size()) >> 20;
    ensure!(
        needed_mb <= free_mb / 2,
        "the hosts may fetch {needed_mb} MB of builds, which is over half of the {free_mb} MB that are free: \
         give fewer hosts or `copies`, or `--work` on a larger disk"
    );
    Ok(())
}
