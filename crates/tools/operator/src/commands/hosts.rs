//! `cordon host`: lists hosts, and changes their records.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cordon_agent::setup::{HostPublicKeys, read_toml};
use cordon_ledger::{Fleet, HostId, HostRecord};
use serde::Serialize;

use crate::client::session::Session;
use crate::founding::inventory::check_distinct;
use crate::limits;
use crate::monitoring::servers::FleetCensus;

#[derive(Serialize)]
pub(crate) struct HostRow {
    id: HostId,
    name: String,
    address: SocketAddr,
    datacenter: String,
    eligible: bool,
    member: bool,
    /// What the host says. It is null if the host does not answer.
    version: Option<String>,
}

pub(crate) fn list_hosts(session: &mut Session) -> Vec<HostRow> {
    let hosts = session.hosts();
    let census = FleetCensus::take(session, &hosts, limits::QUICK_PASSES);
    let (chain, fleet) = (session.chain(), session.chain().fleet());
    let line = |id| {
        Some(HostRow {
            id,
            name: fleet.name(id)?,
            address: fleet.get(id)?.address(),
            datacenter: fleet.datacenter_name_of(id)?.into(),
            eligible: fleet.get(id)?.eligible(),
            member: chain.committee().has(id),
            version: census.version(id).map(Into::into),
        })
    };
    fleet.hosts().filter_map(line).collect()
}

impl fmt::Display for HostRow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { id, name, address, datacenter, eligible, member, version } = self;
        let (address, version) = (address.to_string(), version.as_deref().unwrap_or("no answer"));
        let role = match (member, eligible) {
            (true, _) => "member",
            (_, true) => "eligible",
            _ => "ordinary",
        };
        writeln!(f, "{id:>6}  {name:24}  {address:21}  {datacenter:12}  {role:8}  {version}")
    }
}

/// The host that `text` names, by its id or its name.
pub(crate) fn find_host(fleet: &Fleet, text: &str) -> Result<HostId> {
    let host = text.parse().ok().map(HostId).or_else(|| fleet.named(text));
    host.with_context(|| format!("no host is named {text}; `cordon host list` shows them all"))
}

/// The options of `cordon host update`.
#[derive(clap::Args)]
#[group(required = true)]
pub struct HostChanges {
    /// The file that `cordon keygen host --renew` printed
    #[arg(long, value_name = "FILE")]
    card: Option<PathBuf>,
    /// The UDP address at which other hosts are to reach it
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// Refuse unless the host is in this datacenter. A host cannot move to another
    #[arg(long, value_name = "NAME")]
    datacenter: Option<String>,
    /// Whether the host may be drawn for the committee
    #[arg(long, value_name = "BOOL")]
    eligible: Option<bool>,
}

impl HostChanges {
    /// Returns the host's record with these changes.
    pub(crate) fn apply(&self, fleet: &Fleet, host: HostId) -> Result<HostRecord> {
        let old = fleet.get(host).context("that host is not enrolled")?;
        let datacenter = fleet.datacenter_name_of(host).unwrap_or_default();
        ensure!(
            self.datacenter.as_ref().is_none_or(|name| name == datacenter),
            "host {host} is in {datacenter}; to move it, have it leave and join again"
        );
        let card = match &self.card {
            Some(path) => read_toml(path, "`cordon keygen host` prints a card")?,
            None => HostPublicKeys {
                identity: old.identity().0,
                link: old.link(),
                first_term: old.first_term().0,
            },
        };
        let address = self.address.unwrap_or(old.address());
        Ok(card.record(address, old.datacenter(), self.eligible.unwrap_or(old.eligible())))
    }
}

/// Returns `record`, unless a host other than `id` has its card or its address.
pub(crate) fn distinct(fleet: &Fleet, id: HostId, record: HostRecord) -> Result<HostRecord> {
    let others = fleet.hosts().filter(|&other| other != id).filter_map(|other| fleet.get(other));
    check_distinct(others.chain([record])).map(|()| record)
}
