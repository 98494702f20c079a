//! The log as correct hosts showed it, and when each host enforced and logged each signature.

use std::collections::{BTreeMap, HashMap};

use crate::history::{Entry, HostId, Line, Micros, Record, Signature, WantedId};

/// The two things that a host does with a signature. Installing a block does both at once, unless a
/// certificate of confirmation has come first.
#[derive(Clone, Copy, PartialEq)]
pub enum Event {
    Enforced,
    Logged,
}

#[derive(Default)]
pub struct Log<'a> {
    /// The first version seen of each entry, and the host that showed it.
    pub entries: BTreeMap<u64, (HostId, &'a Entry)>,
    /// The index of the first entry for each service and bug.
    indexes: HashMap<(&'a str, &'a str), u64>,
    /// The signatures that outbreaks need, in ascending order.
    pub wanted: &'a [Signature],
    /// By wanted signature, then by event, then by host: the first time that the host gave.
    reported: Vec<[Vec<Option<Micros>>; 2]>,
    /// The time by which the lab had seen each host's guard enforce each wanted signature.
    seen_enforcing: HashMap<(HostId, WantedId), Micros>,
    /// The heights that the lab saw each host's log reach, each with its time, in order of time.
    seen_heights: HashMap<HostId, Vec<(u64, Micros)>>,
}

impl<'a> Log<'a> {
    /// `lines` are in order of time.
    pub fn new(hosts: u32, lines: &'a [Line]) -> Self {
        let mut log = Self::default();
        for line in lines {
            match &line.record {
                Record::Wanted { signatures } => {
                    log.wanted = signatures;
                    log.reported = vec![Default::default(); signatures.len()];
                }
                Record::Entry { host, entry } => {
                    log.entries.entry(entry.index).or_insert((*host, entry));
                    if let Some(signature) = entry.signature() {
                        let first = log.indexes.entry(signature).or_insert(entry.index);
                        *first = entry.index.min(*first);
                    }
                }
                Record::Reading(reading) if reading.host < hosts => {
                    for &(id, enforced, logged) in &reading.times {
                        let events = log.reported.get_mut(id).into_iter().flatten();
                        for (times, at) in events.zip([Some(enforced), logged]) {
                            times.resize(hosts as usize, None);
                            let first = &mut times[reading.host as usize];
                            *first = first.or(at);
                        }
                    }
                }
                Record::Enforcing { hosts, signature } => {
                    for &host in hosts {
                        log.seen_enforcing.entry((host, *signature)).or_insert(line.t);
                    }
                }
                Record::Installed { hosts, height } => {
                    for &host in hosts {
                        log.seen_heights.entry(host).or_default().push((*height, line.t));
                    }
                }
                _ => {}
            }
        }
        log
    }

    pub fn index_of(&self, service: &str, bug: &str) -> Option<u64> {
        self.indexes.get(&(service, bug)).copied()
    }

    pub fn wanted_id(&self, service: &str, bug: &str) -> Option<WantedId> {
        self.wanted.binary_search_by_key(&(service, bug), |it| (&it.service, &it.bug)).ok()
    }

    pub fn index_of_wanted(&self, id: WantedId) -> Option<u64> {
        let Signature { service, bug } = self.wanted.get(id)?;
        self.index_of(service, bug)
    }

    /// When `host` says that it enforced, or logged, a signature.
    pub fn reported(&self, event: Event, host: HostId, id: WantedId) -> Option<Micros> {
        *self.reported.get(id)?[event as usize].get(host as usize)?
    }

    /// The earlier of the time that the host reports and the time that the lab observed. A host
    /// that lost a signature in a power cut reports only when it fetched the signature again. A
    /// host that reports no time gets `None`, whatever the lab observed.
    pub fn first(&self, event: Event, host: HostId, id: WantedId) -> Option<Micros> {
        let reported = self.reported(event, host, id)?;
        Some(self.observed(event, host, id).map_or(reported, |at| at.min(reported)))
    }

    /// The time by which the lab had seen that, in the host's shared memory.
    pub fn observed(&self, event: Event, host: HostId, id: WantedId) -> Option<Micros> {
        let enforcing = self.seen_enforcing.get(&(host, id)).filter(|_| event == Event::Enforced);
        let logging = self.seen_heights.get(&host).and_then(|heights| {
            let index = self.index_of_wanted(id)?;
            heights.iter().find(|(height, _)| *height >= index).map(|(_, by)| by)
        });
        enforcing.into_iter().chain(logging).copied().min()
    }

    /// Every host that says that it enforced, or logged, a signature, and when.
    pub fn hosts(&self, event: Event, id: WantedId) -> impl Iterator<Item = (HostId, Micros)> {
        let times =
            self.reported.get(id).into_iter().flat_map(move |reported| &reported[event as usize]);
        (0..).zip(times).filter_map(|(host, at)| Some((host, (*at)?)))
    }

    pub fn certificate_count(&self) -> u64 {
        self.entries.values().filter_map(|(_, entry)| entry.certificate).max().unwrap_or(0)
    }

    pub fn signature_count(&self) -> usize {
        self.entries.values().filter(|(_, entry)| entry.signature().is_some()).count()
    }
}
