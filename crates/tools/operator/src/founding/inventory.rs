//! `cordon roster create`: founds a fleet from an inventory, a TOML file that lists every host's
//! card.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cordon_agent::setup::{HostPublicKeys, read_toml};
use cordon_ledger::{Genesis, HostRecord};
use serde::Deserialize;

use crate::founding::keys::read_operator_card;
use crate::founding::roster::{build_services, describe_roster, prepare_folder, write_roster};
use crate::founding::settings::{Settings, check_spelling};

const AGENT_TOML: &str = include_str!("../../../../../packaging/agent.toml");

/// `packaging/inventory.toml` explains each key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inventory {
    operators: Vec<PathBuf>,
    operators_needed: Option<u8>,
    #[serde(default)]
    viewers: Vec<PathBuf>,
    #[serde(flatten)]
    settings: Settings,
    #[serde(default)]
    services: Vec<PathBuf>,
    hosts: Vec<NewHost>,
}

impl Inventory {
    fn load(path: &Path) -> Result<Self> {
        let advice = "start from packaging/inventory.toml";
        // Flattening loses the line of a bad value, so the settings are first checked on their own.
        read_toml::<Settings>(path, advice)?;
        read_toml(path, advice)
    }

    fn genesis(&self, base: &Path) -> Result<Genesis> {
        // An operator is named after its card's file.
        let operator = |(position, path): (usize, &PathBuf)| {
            let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            Ok((name, read_operator_card(&base.join(path), position >= self.operators.len())?))
        };
        let operators = self.operators.iter().chain(&self.viewers).enumerate().map(operator);
        let names: BTreeSet<&String> = self.hosts.iter().map(|host| &host.datacenter).collect();
        names
            .iter()
            .try_for_each(|name| check_spelling(name, names.iter().map(|it| it.as_str())))?;
        Ok(self.settings.genesis(
            operators.collect::<Result<_>>()?,
            self.operators_needed.unwrap_or(1),
            names.into_iter().cloned().collect(),
        ))
    }
}

/// A host of an inventory, or the options of `cordon host join`.
#[derive(Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct NewHost {
    /// The host's name, which no other host may have [default: host-ID]
    #[arg(long)]
    pub(crate) name: Option<String>,
    /// The file that `cordon keygen host` printed
    #[arg(long, value_name = "FILE")]
    card: PathBuf,
    /// The UDP address at which other hosts reach the host
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    #[arg(long, value_name = "NAME")]
    datacenter: String,
    /// Whether the host may be drawn for the committee [default: true]
    #[arg(long, value_name = "BOOL")]
    eligible: Option<bool>,
}

impl NewHost {
    /// Reads the host's card, whose path is relative to `base`, and returns the host's record.
    pub(crate) fn record(&self, base: &Path, datacenters: &[String]) -> Result<HostRecord> {
        let card: HostPublicKeys =
            read_toml(&base.join(&self.card), "`cordon keygen host` prints a card")?;
        let datacenter = datacenters.iter().position(|name| *name == self.datacenter);
        let datacenter = datacenter.with_context(|| {
            format!("no datacenter is named {}; use one of {datacenters:?}", self.datacenter)
        })?;
        Ok(card.record(self.address, datacenter as u8, self.eligible.unwrap_or(true)))
    }
}

/// Writes a new fleet's files into `out`, and returns the text to print.
pub(crate) fn found_from_inventory(inventory: &Path, key: &Path, out: &Path) -> Result<String> {
    let base = inventory.parent().unwrap_or(Path::new(""));
    let inventory = Inventory::load(inventory)?;
    let mut genesis = inventory.genesis(base)?;
    let host = |host: &NewHost| Ok((host.name.clone(), host.record(base, &genesis.datacenters)?));
    let mut hosts = inventory.hosts.iter().map(host).collect::<Result<Vec<_>>>()?;
    hosts.sort_by_key(|(_, record)| record.datacenter());
    check_distinct(hosts.iter().map(|(_, record)| *record))?;
    prepare_folder(out)?;
    genesis.services = build_services(inventory.services.iter().map(|it| base.join(it)), out)?;
    let roster = write_roster(genesis, hosts, key, out)?;
    fs::write(out.join("agent.toml"), AGENT_TOML.replace("FLEET", &roster.id().to_string()))?;
    let line = |(id, host): (usize, &HostRecord)| format!("{id}\t{}\n", host.address());
    fs::write(
        out.join("hosts.tsv"),
        roster.hosts().iter().enumerate().map(line).collect::<String>(),
    )?;
    describe_roster(&roster)
}

/// Refuses hosts that share a key or an address, since one machine would count as two independent
/// reporters.
pub(crate) fn check_distinct(hosts: impl IntoIterator<Item = HostRecord>) -> Result<()> {
    let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for host in hosts {
        let address = host.address();
        ensure!(
            keys.insert(host.identity()) && addresses.insert(address),
            "the host at {address} has another's card or address; give each host its own"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_in_an_inventory_gives_the_key_or_its_line() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("inventory.toml");
        let load = |line: &str| {
            fs::write(&path, format!("operators = []\nhosts = []\nround_trip = '80ms'\n{line}"))
                .unwrap();
            Inventory::load(&path).map(drop).map_err(|error| format!("{error:#}"))
        };
        assert_eq!(load("committee = 4\nrotate_every = '2h'"), Ok(()));
        assert!(load("comittee = 4").unwrap_err().contains("unknown field `comittee`"));
        assert!(load("committee = 400").unwrap_err().contains("line 4"));
    }
}
