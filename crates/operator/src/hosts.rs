//! `cordon host`: the hosts by name.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cordon_ledger::{Chain, Fleet, HostId, LogIndex, Order};
use serde::Serialize;

use crate::Session;

/// How many items of a list a person would read.
pub(crate) const LISTED_MAX: usize = 20;
/// How long a member's removal waits for the seats of earlier ones to be filled.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Serialize)]
pub(crate) struct HostLine {
    id: HostId,
    name: String,
    address: SocketAddr,
    datacenter: String,
    eligible: bool,
    member: bool,
}

pub(crate) fn list(chain: &Chain) -> Vec<HostLine> {
    let fleet = chain.fleet();
    let line = |id| {
        Some(HostLine {
            id,
            name: fleet.name(id)?.into(),
            address: fleet.get(id)?.address(),
            datacenter: fleet.datacenter_name_of(id)?.into(),
            eligible: fleet.get(id)?.eligible(),
            member: chain.committee().has(id),
        })
    };
    fleet.hosts().filter_map(line).collect()
}

impl fmt::Display for HostLine {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { id, name, address, datacenter, eligible, member } = self;
        let role = match (member, eligible) {
            (true, _) => "member",
            (_, true) => "eligible",
            _ => "ordinary",
        };
        writeln!(f, "{id:>6}  {name:24}  {:21}  {datacenter:12}  {role}", address.to_string())
    }
}

/// The host that `text` names, by its id or its name.
pub(crate) fn find(fleet: &Fleet, text: &str) -> Result<HostId> {
    let host = text.parse().ok().map(HostId).or_else(|| fleet.named(text));
    host.with_context(|| format!("no host is named {text}; `cordon host list` shows them all"))
}

/// The names of the hosts that a command's output mentions, by id.
#[derive(Debug, Default, Serialize)]
pub struct Names(BTreeMap<HostId, String>);

impl Names {
    pub(crate) fn all(&self, hosts: &[HostId]) -> String {
        let names = hosts.iter().filter_map(|host| self.0.get(host).map(String::as_str));
        names.collect::<Vec<_>>().join(" ")
    }

    /// As many as a person would read.
    pub(crate) fn some(&self, hosts: &[HostId]) -> String {
        match hosts.split_at_checked(LISTED_MAX) {
            Some((first, rest @ [_, ..])) => format!("{} and {} more", self.all(first), rest.len()),
            _ => self.all(hosts),
        }
    }
}

impl Session {
    pub(crate) fn names<'a>(&self, hosts: impl IntoIterator<Item = &'a HostId>) -> Names {
        Names(hosts.into_iter().map(|&host| (host, self.history.name(host))).collect())
    }

    /// A member that has left cannot vote. So members leave one handover at a time where they can,
    /// and a script that removes many hosts does not use up the committee's tolerance of faults.
    pub(crate) fn remove_host(&mut self, host: HostId) -> Result<LogIndex> {
        let must_wait = |chain: &Chain| {
            let has_left = |member| chain.fleet().get(member).is_none();
            let is_under_way = !chain.nominees().is_empty();
            is_under_way
                && chain.committee().has(host)
                && chain.committee().others(host).any(has_left)
        };
        let deadline = Instant::now() + HANDOVER_PATIENCE;
        while must_wait(self.chain()) && Instant::now() < deadline {
            self.follow(|_, _, _| {});
        }
        self.order(Order::Leave(host))
    }
}
