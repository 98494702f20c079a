//! Who is enrolled now: the roster, with the joins and departures that the log has added.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Charter, Digest, HostId, HostRecord, LinkKey, LogIndex, PublicKey, Roster, Signature};

/// A checkpoint leaves the roster out, so what is read from one is a `Fleet<()>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fleet<R = Arc<Roster>> {
    #[serde(skip)]
    roster: R,
    /// `None` is a host that left. Its id is never used again for a position.
    changed: BTreeMap<HostId, Option<HostRecord>>,
    joined: BTreeMap<u8, Vec<HostId>>,
    /// Records that were given up, each by the entry at that index. Old reports bear their keys.
    former: BTreeMap<(HostId, LogIndex), HostRecord>,
    ids: u32,
}

impl Fleet {
    pub(crate) fn new(roster: Arc<Roster>) -> Self {
        let ids = roster.hosts().len() as u32;
        Self {
            roster,
            changed: BTreeMap::new(),
            joined: BTreeMap::new(),
            former: BTreeMap::new(),
            ids,
        }
    }

    pub(crate) fn with_roster_of(read: Fleet<()>, other: &Self) -> Self {
        let Fleet { roster: (), changed, joined, former, ids } = read;
        Self { roster: other.roster.clone(), changed, joined, former, ids }
    }

    pub fn id(&self) -> Digest {
        self.roster.id()
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn charter(&self) -> &Charter {
        self.roster.charter()
    }

    /// How many ids have been given out, those of hosts that left included.
    pub fn ids(&self) -> u32 {
        self.ids
    }

    pub fn get(&self, host: HostId) -> Option<&HostRecord> {
        match self.changed.get(&host) {
            Some(change) => change.as_ref(),
            None => self.roster.hosts().get(host.0 as usize),
        }
    }

    /// The identity that `host` had when the entry at `index` was certified.
    pub fn identity_at(&self, host: HostId, index: LogIndex) -> Option<PublicKey> {
        let given_up = self.former.range((host, index)..=(host, LogIndex(u64::MAX))).next();
        given_up.map(|(_, record)| record).or_else(|| self.get(host)).map(HostRecord::identity)
    }

    /// The records that `host` had before it was updated or removed, oldest first.
    pub fn former(&self, host: HostId) -> impl Iterator<Item = &HostRecord> {
        let all = self.former.range((host, LogIndex(0))..=(host, LogIndex(u64::MAX)));
        all.map(|(_, record)| record)
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        (0..self.ids).map(HostId).filter(|&host| self.get(host).is_some())
    }

    pub fn count(&self) -> usize {
        self.ids as usize - self.changed.values().filter(|change| change.is_none()).count()
    }

    /// The key that a host's or an operator's packets are checked against.
    pub fn link_key(&self, peer: HostId) -> Option<LinkKey> {
        match peer.as_operator() {
            Some(operator) => Some(self.charter().operators.get(usize::from(operator))?.link),
            None => self.get(peer).map(HostRecord::link),
        }
    }

    /// The hosts that keep a signature's evidence beside the members, in case those all lose it.
    /// They are founders, so that the answer never changes.
    pub fn custodians(&self, signature: Signature) -> [HostId; 6] {
        let (digest, founders) =
            (Digest::of("cordon custodians", &signature), self.roster.hosts().len());
        let (words, _) = digest.0.as_chunks();
        std::array::from_fn(|which| HostId(u32::from_le_bytes(words[which]) % founders as u32))
    }

    pub fn datacenters(&self) -> u8 {
        self.charter().datacenters.len() as u8
    }

    pub fn datacenter_of(&self, host: HostId) -> Option<u8> {
        self.get(host).map(HostRecord::datacenter)
    }

    /// How many positions a datacenter has. A host that left keeps its position, like a dead one.
    pub fn positions(&self, datacenter: u8) -> u32 {
        (self.roster.range(datacenter).len() + self.joined_in(datacenter).len()) as u32
    }

    /// The host at a position below [`Fleet::positions`].
    pub fn at(&self, datacenter: u8, position: u32) -> HostId {
        let founders = self.roster.range(datacenter);
        match (position as usize).checked_sub(founders.len()) {
            Some(joiner) => self.joined_in(datacenter)[joiner],
            None => HostId(founders.start + position),
        }
    }

    /// A host's datacenter and its position there.
    pub fn place(&self, host: HostId) -> Option<(u8, u32)> {
        let datacenter = self.datacenter_of(host)?;
        let founders = self.roster.range(datacenter);
        if founders.contains(&host.0) {
            return Some((datacenter, host.0 - founders.start));
        }
        let joiner = self.joined_in(datacenter).binary_search(&host).ok()?;
        Some((datacenter, (founders.len() + joiner) as u32))
    }

    fn joined_in(&self, datacenter: u8) -> &[HostId] {
        self.joined.get(&datacenter).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn join(&mut self, record: HostRecord) {
        let host = HostId(self.ids);
        self.ids += 1;
        self.joined.entry(record.datacenter()).or_default().push(host);
        self.changed.insert(host, Some(record));
    }

    pub(crate) fn change(&mut self, at: LogIndex, host: HostId, record: Option<HostRecord>) {
        let former = self.get(host).copied();
        self.former.extend(former.map(|former| ((host, at), former)));
        self.changed.insert(host, record);
    }
}
