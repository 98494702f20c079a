//! The log as correct hosts showed it, and when each began to enforce it.

use std::collections::{BTreeMap, HashMap};

use crate::history::{Entry, HostId, Line, Micros, Record};

#[derive(Default)]
pub struct Log<'a> {
    /// The first version seen of each entry, and who showed it.
    pub entries: BTreeMap<u64, (HostId, &'a Entry)>,
    /// The index of the first signature for each service and bug.
    signatures: HashMap<(&'a str, &'a str), u64>,
    /// For each index that an outbreak needs, when each host first enforced it.
    enforced: HashMap<u64, HashMap<HostId, Micros>>,
    /// The heights that the lab saw each host's guard at, and by when, in order of time.
    glances: HashMap<HostId, Vec<(u64, Micros)>>,
}

impl<'a> Log<'a> {
    pub fn new(lines: &'a [Line]) -> Self {
        let mut log = Self::default();
        for line in lines {
            match &line.record {
                Record::Entry { host, entry } => {
                    log.entries.entry(entry.index).or_insert((*host, entry));
                    if let Some(signature) = entry.signature() {
                        let first = log.signatures.entry(signature).or_insert(entry.index);
                        *first = entry.index.min(*first);
                    }
                }
                Record::Reading(reading) => {
                    for &(index, at) in &reading.enforced {
                        log.enforced.entry(index).or_default().entry(reading.host).or_insert(at);
                    }
                }
                Record::Enforcing { hosts, height } => {
                    for host in hosts {
                        log.glances.entry(*host).or_default().push((*height, line.t));
                    }
                }
                _ => {}
            }
        }
        log
    }

    pub fn index_of(&self, service: &str, bug: &str) -> Option<u64> {
        self.signatures.get(&(service, bug)).copied()
    }

    /// When `host` enforced the last of `indexes`, if it enforced them all.
    pub fn enforced(&self, host: HostId, indexes: &[u64]) -> Option<Micros> {
        let times = indexes.iter().map(|index| self.enforced.get(index)?.get(&host).copied());
        times.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// A host that lost an entry in a power cut gives the time at which it fetched it again.
    /// The lab may have seen it earlier, but that never stands in for showing the entry at all.
    pub fn first_enforced(&self, host: HostId, indexes: &[u64]) -> Option<Micros> {
        let (own, last) = (self.enforced(host, indexes)?, indexes.iter().max()?);
        let seen = self.glances.get(&host).into_iter().flatten().find(|(height, _)| height >= last);
        Some(seen.map_or(own, |(_, by)| own.min(*by)))
    }

    /// The indexes that outbreaks need, each with when any host first enforced it.
    pub fn needed(&self) -> Vec<(u64, Micros)> {
        let first = |index: &u64| Some((*index, self.enforcers(*index).map(|(_, at)| at).min()?));
        self.enforced.keys().filter_map(first).collect()
    }

    pub fn enforcers(&self, index: u64) -> impl Iterator<Item = (HostId, Micros)> {
        self.enforced.get(&index).into_iter().flatten().map(|(host, at)| (*host, *at))
    }

    pub fn certificate_count(&self) -> u64 {
        self.entries.values().filter_map(|(_, entry)| entry.certificate).max().unwrap_or(0)
    }

    pub fn signature_count(&self) -> usize {
        self.entries.values().filter(|(_, entry)| entry.signature().is_some()).count()
    }
}
