//! Builds a new fleet's services, and seals, saves and describes its roster.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cordon_agent::setup::{Secret, add_seal, module_of, module_path};
use cordon_ledger::{
    DRAWS_PER_TERM_MAX, Genesis, HostId, HostRecord, Module, Roster, chance_of_capture,
    hosts_per_draw,
};

use crate::client::config::Config;
use crate::file;
use crate::founding::room::lack_of_room;

/// Makes the folder for a new fleet's files.
pub(crate) fn prepare_folder(out: &Path) -> Result<()> {
    let (roster, modules) = (out.join("roster"), out.join("modules"));
    ensure!(
        !roster.exists(),
        "{} exists, and a fleet is founded once; use another folder",
        roster.display()
    );
    fs::create_dir_all(&modules).with_context(|| format!("cannot make {}", modules.display()))
}

/// Builds each service, and saves its module under `out`.
pub(crate) fn build_services(
    folders: impl IntoIterator<Item = PathBuf>,
    out: &Path,
) -> Result<Vec<Module>> {
    let build = |folder: PathBuf| {
        let (module, bytes) = build_service(&folder)?;
        file::write(&module_path(&out.join("modules"), module.digest), &bytes, 0o644, true)?;
        Ok(module)
    };
    folders.into_iter().map(build).collect()
}

/// Seals the roster, and writes it and `operator.toml` into `out`. `hosts` must be sorted by
/// datacenter.
pub(crate) fn write_roster(
    genesis: Genesis,
    hosts: Vec<(Option<String>, HostRecord)>,
    key: &Path,
    out: &Path,
) -> Result<Roster> {
    let (names, records): (Vec<_>, Vec<_>) = hosts.into_iter().unzip();
    let mut roster = Roster::draft(genesis, &records)?;
    if names.iter().any(Option::is_some) {
        let name = |(id, name): (u32, Option<String>)| name.unwrap_or(HostId(id).default_name());
        roster = roster.with_names(&Vec::from_iter((0..).zip(names).map(name)))?;
    }
    add_seal(&mut roster, &Secret::load(key)?)?;
    write_operator_files(&roster, std::path::absolute(key)?, out)?;
    Ok(roster)
}

/// Writes what an operator needs beside the `key`: the roster and `operator.toml`.
pub(crate) fn write_operator_files(roster: &Roster, key: PathBuf, out: &Path) -> Result<()> {
    // A folder that holds its key can then be moved or restored anywhere.
    let key = key.strip_prefix(std::path::absolute(out)?).map_or(key.clone(), Path::to_owned);
    let config = Config {
        fleet: roster.id().to_string(),
        roster: "roster".into(),
        key,
        cache: "cache".into(),
        modules: vec!["modules".into()],
        ..Config::default()
    };
    file::write(&out.join("operator.toml"), toml::to_string(&config)?.as_bytes(), 0o644, true)?;
    file::write(&out.join("roster"), &roster.to_bytes(), 0o644, true)?;
    file::sync_parent(out)
}

/// `cordon roster sign`: adds a seal to a roster that another operator made.
pub(crate) fn seal_roster(path: &Path, key: &Path) -> Result<String> {
    let mut roster = Roster::read(file::read(path)?.into())?;
    add_seal(&mut roster, &Secret::load(key)?)?;
    file::write(path, &roster.to_bytes(), fs::metadata(path)?.mode(), true)?;
    describe_roster(&roster)
}

/// Describes a new fleet, with the chance that bad hosts get more than f seats on a committee.
pub(crate) fn describe_roster(roster: &Roster) -> Result<String> {
    let (genesis, hosts) = (roster.genesis(), roster.hosts());
    let (seats, datacenters) = (usize::from(genesis.committee), genesis.datacenters.len());
    let eligible = hosts.iter().filter(|host| host.eligible());
    let mut text = format!("fleet {}\n", roster.id());
    let (count, f) = (eligible.clone().count(), seats / 3);
    let plural = if datacenters == 1 { "" } else { "s" };
    writeln!(text, "{} hosts in {datacenters} datacenter{plural}, {count} eligible", hosts.len())?;
    let substitutes = hosts_per_draw(genesis.committee) - seats;
    writeln!(
        text,
        "A committee of {seats} withstands {f} bad. A draw also names {substitutes} substitutes, and \
         a term has {DRAWS_PER_TERM_MAX} draws at most.\n\
         The chance that more than {f} bad hosts can be seated, whoever is cut off or silenced:"
    )?;
    // The term that is under way when the year begins counts too.
    let terms_a_year = (365.25 * 86_400.0 / genesis.rotate_every.as_secs_f64()).ceil() + 1.0;
    let draws_a_year = f64::from(DRAWS_PER_TERM_MAX) * terms_a_year;
    for percent in [1, 5, 10, 20] {
        let chance = chance_of_capture(genesis.committee, f64::from(percent) / 100.0);
        let yearly = -(draws_a_year * (-chance).ln_1p()).exp_m1();
        let share = format!("{percent:2}% of each datacenter's eligible hosts bad");
        writeln!(text, "  {share}: {chance:.1e} a draw, {yearly:.1e} in a year of draws")?;
    }
    writeln!(text, "`cordon rotate` begins another term, and so may removing a member.")?;
    let seated: BTreeSet<u8> = eligible.map(HostRecord::datacenter).collect();
    if seats.div_ceil(seated.len().max(1)) > f {
        writeln!(
            text,
            "warning: one datacenter holds over {f} seats, so losing it pauses confirmation"
        )?;
    }
    if let Some(lack) = lack_of_room(seats, hosts.len()) {
        writeln!(text, "warning: {lack}")?;
    }
    if let Err(unsigned) = roster.check_seals() {
        writeln!(text, "{unsigned}, with `cordon roster sign`")?;
    }
    Ok(text)
}

/// Builds the sandboxed copy of the service in `folder`, and returns its module and the module's
/// bytes.
pub(crate) fn build_service(folder: &Path) -> Result<(Module, Bytes)> {
    let built = cordon_sandbox::build(folder)?;
    built.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok((module_of(&built)?, file::read(&built.path)?.into()))
}
