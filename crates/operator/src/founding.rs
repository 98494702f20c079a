//! From nothing to a signed roster: keys, cards and the inventory.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cordon_agent::KeyFolder;
use cordon_agent::setup::{Card, Secret, add_seal, module_path, read_toml, sign_roster};
use cordon_ledger::{
    Charter, DRAWS_PER_TERM_MAX, Digest, Fleet, HostId, HostRecord, LinkKey, Operator, PublicKey,
    Retention, Roster, candidates_per_draw, chance_of_capture,
};
use serde::{Deserialize, Serialize};

use crate::{Config, file, services};

const AGENT_TOML: &str = include_str!("../../../packaging/agent.toml");

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorCard {
    #[serde(with = "hex")]
    key: [u8; 32],
    #[serde(with = "hex")]
    link: LinkKey,
}

/// `packaging/inventory.toml` explains each key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inventory {
    operators: Vec<PathBuf>,
    operators_needed: Option<u8>,
    #[serde(default)]
    viewers: Vec<PathBuf>,
    committee: Option<u8>,
    #[serde(with = "humantime_serde")]
    round_trip: Duration,
    #[serde(default, with = "humantime_serde")]
    rotate_every: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    replace_after: Option<Duration>,
    checkpoint_every: Option<u32>,
    history_bytes: Option<u64>,
    #[serde(default)]
    services: Vec<PathBuf>,
    hosts: Vec<Listed>,
}

#[derive(Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// The file that `cordon keygen host` printed
    #[arg(long, value_name = "FILE")]
    card: PathBuf,
    /// The UDP address at which other hosts reach it
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    #[arg(long, value_name = "NAME")]
    datacenter: String,
    /// Whether it may be drawn for the committee [default: true]
    #[arg(long, value_name = "BOOL")]
    eligible: Option<bool>,
}

impl Listed {
    /// `base` is the folder that `card` is relative to.
    pub(crate) fn record(&self, base: &Path, datacenters: &[String]) -> Result<HostRecord> {
        let card: Card = read_toml(&base.join(&self.card), "`cordon keygen host` prints a card")?;
        let datacenter = datacenters.iter().position(|name| *name == self.datacenter);
        let datacenter = datacenter.with_context(|| {
            format!("no datacenter is named {}; use one of {datacenters:?}", self.datacenter)
        })?;
        Ok(card.record(self.address, datacenter as u8, self.eligible.unwrap_or(true)))
    }
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Changes {
    /// The file that `cordon keygen host --renew` printed
    #[arg(long, value_name = "FILE")]
    card: Option<PathBuf>,
    /// The UDP address at which other hosts are to reach it
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// Refuse unless the host is in this datacenter. A host cannot move to another
    #[arg(long, value_name = "NAME")]
    datacenter: Option<String>,
    /// Whether it may be drawn for the committee
    #[arg(long, value_name = "BOOL")]
    eligible: Option<bool>,
}

impl Changes {
    pub(crate) fn apply(&self, fleet: &Fleet, host: HostId) -> Result<HostRecord> {
        let old = fleet.get(host).context("that host is not enrolled")?;
        let datacenter = &fleet.charter().datacenters[usize::from(old.datacenter())];
        ensure!(
            self.datacenter.as_ref().is_none_or(|name| name == datacenter),
            "host {host} is in {datacenter}; to move it, have it leave and join again"
        );
        let card = match &self.card {
            Some(path) => read_toml(path, "`cordon keygen host` prints a card")?,
            None => Card {
                identity: old.identity().0,
                link: old.link(),
                first_term: old.first_term().0,
            },
        };
        let address = self.address.unwrap_or(old.address());
        Ok(card.record(address, old.datacenter(), self.eligible.unwrap_or(old.eligible())))
    }
}

/// Returns the card.
pub(crate) fn operator_key(path: &Path) -> Result<String> {
    if !path.exists() {
        Secret::random().save(path)?;
        fs::File::open(path)?.sync_all()?;
    }
    let Operator { key, link } = Secret::load(path)?.operator();
    Ok(toml::to_string(&OperatorCard { key: key.0, link })?)
}

/// Returns the card.
pub(crate) fn host_keys(folder: &Path, renew: bool) -> Result<String> {
    let (keys, secret) = (KeyFolder::at(folder), Secret::random());
    let card = if renew { keys.renew(&secret)? } else { keys.create(&secret, rand::random())? };
    keys.sync()?;
    Ok(toml::to_string(&card)?)
}

/// Writes the roster, the modules and both configuration files into `out`, and says what it did.
pub(crate) fn create(inventory: &Path, key: &Path, out: &Path) -> Result<String> {
    let path = out.join("roster");
    ensure!(
        !path.exists(),
        "{} exists, and a fleet is founded once; use another --out",
        path.display()
    );
    let base = inventory.parent().unwrap_or(Path::new(""));
    let inventory: Inventory = read_toml(inventory, "start from the example in docs/operating.md")?;
    let mut charter = inventory.charter(base)?;
    let records = inventory.hosts.iter().map(|host| host.record(base, &charter.datacenters));
    let mut records = records.collect::<Result<Vec<_>>>()?;
    records.sort_by_key(HostRecord::datacenter);
    check_distinct(&records)?;

    let modules = out.join("modules");
    fs::create_dir_all(&modules).with_context(|| format!("cannot make {}", modules.display()))?;
    for folder in &inventory.services {
        let (module, bytes) = services::build(&base.join(folder))?;
        fs::write(module_path(&modules, module.digest), bytes)?;
        charter.services.push(module);
    }
    let roster = sign_roster(charter, &records, &Secret::load(key)?)?;
    let fleet = roster.id().to_string();
    let line = |(id, host): (usize, &HostRecord)| format!("{id}\t{}\n", host.address());
    fs::write(out.join("hosts.tsv"), records.iter().enumerate().map(line).collect::<String>())?;
    fs::write(out.join("agent.toml"), AGENT_TOML.replace("FLEET", &fleet))?;
    let (key, modules) = (std::path::absolute(key)?, vec!["modules".into()]);
    Config { fleet, roster: "roster".into(), key, cache: "cache".into(), modules }
        .save(&out.join("operator.toml"))?;
    fs::write(path, roster.to_bytes())?;
    describe(&roster)
}

/// Adds a seal to a roster that another operator made.
pub(crate) fn sign(path: &Path, key: &Path) -> Result<String> {
    let mut roster = Roster::read(file::read(path)?.into())?;
    add_seal(&mut roster, &Secret::load(key)?)?;
    let permissions = fs::metadata(path)?.permissions();
    file::replace(path, &roster.to_bytes())?;
    fs::set_permissions(path, permissions)?;
    describe(&roster)
}

impl Inventory {
    fn charter(&self, base: &Path) -> Result<Charter> {
        let operators_needed = self.operators_needed.unwrap_or(1);
        ensure!(
            usize::from(operators_needed) <= self.operators.len(),
            "operators_needed is more than there are operators; list more, or lower it"
        );
        let mut operators = Vec::new();
        for (number, path) in self.operators.iter().chain(&self.viewers).enumerate() {
            let OperatorCard { key, link } =
                read_toml(&base.join(path), "`cordon keygen operator` prints a card")?;
            let twice = operators.iter().any(|other: &Operator| other.link == link);
            ensure!(!twice, "{} is listed twice; give each operator a key", path.display());
            // A viewer may ask but not order: the secret of its signing key is thrown away here.
            let signs = number < self.operators.len();
            let key = if signs { PublicKey(key) } else { Secret::random().operator().key };
            operators.push(Operator { key, link });
        }
        let names: BTreeSet<&String> = self.hosts.iter().map(|host| &host.datacenter).collect();
        let usual = Retention::default();
        Ok(Charter {
            operators,
            operators_needed,
            committee: self.committee.unwrap_or(31),
            seed: Digest(rand::random()),
            round_trip: self.round_trip,
            rotate_every: self.rotate_every.unwrap_or(Duration::from_secs(3600)),
            replace_after: self.replace_after.unwrap_or(Duration::from_secs(30)),
            retention: Retention {
                checkpoint_every: self.checkpoint_every.unwrap_or(usual.checkpoint_every),
                history_bytes: self.history_bytes.unwrap_or(usual.history_bytes),
            },
            datacenters: names.into_iter().cloned().collect(),
            services: Vec::new(),
        })
    }
}

/// One machine with two identities would count as two independent reporters.
pub(crate) fn check_distinct<'a>(hosts: impl IntoIterator<Item = &'a HostRecord>) -> Result<()> {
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

fn describe(roster: &Roster) -> Result<String> {
    let (charter, hosts) = (roster.charter(), roster.hosts());
    let (seats, datacenters) = (usize::from(charter.committee), charter.datacenters.len());
    let eligible = hosts.iter().filter(|host| host.eligible());
    let mut text = format!("fleet {}\n", roster.id());
    let (count, f) = (eligible.clone().count(), seats / 3);
    writeln!(text, "{} hosts in {datacenters} datacenters, {count} eligible", hosts.len())?;
    let substitutes = candidates_per_draw(charter.committee) - seats;
    writeln!(
        text,
        "A committee of {seats} withstands {f} bad. A draw also names {substitutes} substitutes, and \
         a term has {DRAWS_PER_TERM_MAX} draws at most.\n\
         The chance that more than {f} bad hosts can be seated, whoever is cut off or silenced:"
    )?;
    // The term that is under way when the year begins counts too.
    let terms_a_year = (365.25 * 86_400.0 / charter.rotate_every.as_secs_f64()).ceil() + 1.0;
    let draws_a_year = f64::from(DRAWS_PER_TERM_MAX) * terms_a_year;
    for percent in [1, 5, 10, 20] {
        let chance = chance_of_capture(charter.committee, f64::from(percent) / 100.0);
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
    if let Err(unsigned) = roster.check_seals() {
        writeln!(text, "{unsigned}, with `cordon roster sign`")?;
    }
    Ok(text)
}
