//! Hosts' names, for output that lists hosts by id.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::HostId;
use serde::Serialize;

use crate::client::history::History;
use crate::limits;

/// The names of the hosts that a command's output mentions, by id.
#[derive(Debug, Default, Serialize)]
pub struct HostNames(BTreeMap<HostId, String>);

impl History {
    /// The names of a few of `hosts`, and how many more there are.
    pub fn some_names(&self, hosts: &[HostId]) -> String {
        HostNames::of(self, hosts.iter().take(limits::LISTED_MAX)).abridged(hosts)
    }
}

impl HostNames {
    pub(crate) fn of<'a>(history: &History, hosts: impl IntoIterator<Item = &'a HostId>) -> Self {
        let hosts = BTreeSet::from_iter(hosts.into_iter().copied());
        Self(hosts.into_iter().map(|host| (host, history.name(host))).collect())
    }

    pub(crate) fn all(&self, hosts: &[HostId]) -> String {
        let names = hosts.iter().filter_map(|host| self.0.get(host).map(String::as_str));
        names.collect::<Vec<_>>().join(" ")
    }

    /// Like [`Self::all`], but a long list is cut short.
    pub(crate) fn abridged(&self, hosts: &[HostId]) -> String {
        match hosts.split_at_checked(limits::LISTED_MAX) {
            Some((first, rest @ [_, ..])) => format!("{} and {} more", self.all(first), rest.len()),
            _ => self.all(hosts),
        }
    }
}
