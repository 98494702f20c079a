//! Who is enrolled now: the roster, with the joins and departures that the log has added.
//!
//! Founders are read from the roster in place, so a fleet that has not changed costs no memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::FORMER_RECORDS_MAX;
use crate::membership::index::{ChangeIndex, Indexed, Key};
use crate::membership::retired::Retired;
use crate::{
    Digest, Genesis, HostId, HostRecord, Installed, LinkKey, LogIndex, Operators, PublicKey,
    Roster, Tokens,
};

/// The hosts, datacenters, operators and join tokens that a fleet has now.
#[derive(Clone, Debug)]
pub struct Fleet {
    pub(super) roster: Arc<Roster>,
    pub(crate) state: FleetState,
    index: ChangeIndex,
}

/// All that the log has added to the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FleetState {
    /// How many host ids have been given out.
    ids: u32,
    /// How often a host has joined, changed or left.
    changes: u64,
    pub operators: Operators,
    pub tokens: Tokens,
    pub(super) datacenters: Vec<Datacenter>,
    /// The founders that have left, in ascending order.
    pub(super) departed_founders: Vec<HostId>,
    updated_founders: BTreeMap<HostId, HostRecord>,
    /// The hosts that joined later and have not left, by ascending id.
    joined: Vec<Joined>,
    /// Recent earlier records, by host and by the index of the entry that replaced or removed the
    /// record. They are kept for enrolled hosts, and for the hosts in `last_to_leave`.
    former: BTreeMap<(HostId, LogIndex), HostRecord>,
    /// The last entry at which hosts left, and those hosts.
    last_to_leave: (LogIndex, Vec<HostId>),
    /// The members that operators have told to leave. They leave once their seats have been filled.
    pub leaving: BTreeSet<HostId>,
    retired: Retired,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Datacenter {
    pub(super) name: String,
    /// The datacenter's hosts that are not founders, in ascending order.
    pub(super) joined: Vec<HostId>,
}

/// A host that is not a founder.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Joined {
    host: HostId,
    name: Box<str>,
    draw_number: u64,
    record: HostRecord,
}

impl Joined {
    fn indexed(&self) -> Indexed<'_> {
        (self.host, &self.record, Some(&self.name))
    }
}

/// A host that may be drawn.
#[derive(Clone, Copy)]
pub(crate) struct EligibleHost {
    pub host: HostId,
    pub datacenter: u8,
    /// The number that a draw ranks the host by. It is the host's id, except for a host that joined
    /// with a token, which could have chosen its id by choosing when to join.
    pub draw_number: u64,
}

impl Fleet {
    pub(crate) fn new(roster: Arc<Roster>) -> Self {
        let datacenter = |name: &String| Datacenter { name: name.clone(), joined: Vec::new() };
        let state = FleetState {
            ids: roster.count() as u32,
            changes: 0,
            operators: Operators::of(roster.genesis()),
            tokens: Tokens::default(),
            datacenters: roster.genesis().datacenters.iter().map(datacenter).collect(),
            departed_founders: Vec::new(),
            updated_founders: BTreeMap::new(),
            joined: Vec::new(),
            former: BTreeMap::new(),
            last_to_leave: Default::default(),
            leaving: BTreeSet::new(),
            retired: Default::default(),
        };
        Self { roster, state, index: ChangeIndex::default() }
    }

    /// The same roster, with the state that a checkpoint holds.
    pub(crate) fn with_state(&self, state: FleetState) -> Self {
        Self { roster: self.roster.clone(), state, index: ChangeIndex::default() }
    }

    pub fn id(&self) -> Digest {
        self.roster.id()
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn genesis(&self) -> &Genesis {
        self.roster.genesis()
    }

    pub fn operators(&self) -> &Operators {
        &self.state.operators
    }

    pub fn tokens(&self) -> &Tokens {
        &self.state.tokens
    }

    /// How many ids have been given out, including those of hosts that have left.
    pub fn ids(&self) -> u32 {
        self.state.ids
    }

    /// How often a host has joined, changed or left.
    pub fn changes(&self) -> u64 {
        self.state.changes
    }

    /// How many hosts are enrolled.
    pub fn count(&self) -> usize {
        self.roster.count() - self.state.departed_founders.len() + self.state.joined.len()
    }

    /// Whether `host` is enrolled.
    pub fn has(&self, host: HostId) -> bool {
        match (host.0 as usize) < self.roster.count() {
            true => self.state.departed_founders.binary_search(&host).is_err(),
            false => self.joined_at(host).is_some(),
        }
    }

    /// The record of `host`, if it is enrolled.
    pub fn get(&self, host: HostId) -> Option<HostRecord> {
        let founded = || self.roster.hosts().get(host.0 as usize);
        self.has(host).then(|| self.logged(host).or_else(founded).copied())?
    }

    /// The record of `host`, if the log has added or changed it.
    fn logged(&self, host: HostId) -> Option<&HostRecord> {
        let joined = || Some(&self.state.joined[self.joined_at(host)?].record);
        self.state.updated_founders.get(&host).or_else(joined)
    }

    /// Whether `host` is enrolled, and may be drawn for a seat.
    pub(crate) fn is_eligible(&self, host: HostId) -> bool {
        let founded = || self.roster.eligible_in(host).is_some();
        self.has(host) && self.logged(host).map_or_else(founded, HostRecord::eligible)
    }

    /// Whether `host` is a member that will leave the fleet when it gives up its seat.
    pub fn is_leaving(&self, host: HostId) -> bool {
        self.state.leaving.contains(&host)
    }

    fn joined_at(&self, host: HostId) -> Option<usize> {
        self.state.joined.binary_search_by_key(&host, |joined| joined.host).ok()
    }

    /// The hosts that are eligible and not leaving, by ascending id.
    pub(crate) fn eligible(&self) -> impl Iterator<Item = EligibleHost> {
        let founders = self.founders().map(|host| {
            let (updated, founded) =
                (self.state.updated_founders.get(&host), self.roster.eligible_in(host));
            (host, updated.map_or(founded, HostRecord::eligible_in), host.0.into())
        });
        let joined =
            self.state.joined.iter().map(|it| (it.host, it.record.eligible_in(), it.draw_number));
        founders.chain(joined).filter_map(|(host, datacenter, draw_number)| {
            (!self.is_leaving(host)).then_some(EligibleHost {
                host,
                datacenter: datacenter?,
                draw_number,
            })
        })
    }

    fn founders(&self) -> impl Iterator<Item = HostId> {
        let mut departed = self.state.departed_founders.iter().peekable();
        let all = (0..self.roster.count() as u32).map(HostId);
        all.filter(move |host| departed.next_if_eq(&host).is_none())
    }

    /// The enrolled hosts, by ascending id.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.founders().chain(self.state.joined.iter().map(|joined| joined.host))
    }

    /// How many enrolled hosts have this id or a greater one.
    pub fn count_from(&self, first: HostId) -> usize {
        let (departed, joined) = (&self.state.departed_founders, &self.state.joined);
        let founders = self.roster.count().min(first.0 as usize);
        let founders = founders - departed.partition_point(|&host| host < first);
        self.count() - founders - joined.partition_point(|joined| joined.host < first)
    }

    /// The name of a founder, or of any other host that has not left.
    pub fn name(&self, host: HostId) -> Option<String> {
        let joined = || Some(self.state.joined[self.joined_at(host)?].name.to_string());
        self.roster.name(host).or_else(joined)
    }

    /// The enrolled host that has this name.
    pub fn named(&self, name: &str) -> Option<HostId> {
        self.holders(Key::Name(name)).next()
    }

    /// The enrolled hosts that have `key` now. A host may come twice.
    pub(super) fn holders(&self, key: Key) -> impl Iterator<Item = HostId> {
        let founders = self.state.updated_founders.iter().map(|(&host, it)| (host, it, None));
        let changed = founders.chain(self.state.joined.iter().map(Joined::indexed));
        self.roster.matches(key).chain(self.index.matches(key, changed)).filter(move |&host| {
            self.get(host).is_some_and(|record| match key {
                Key::Address(address) => record.address() == address,
                Key::Identity(identity) => record.identity() == identity,
                Key::Name(name) => self.name(host).is_some_and(|it| it == name),
            })
        })
    }

    /// The identity that `host` had when the entry at `index` was certified.
    pub fn identity_at(&self, host: HostId, index: LogIndex) -> Option<PublicKey> {
        let given_up = self.state.retired.since(index, host);
        given_up.or_else(|| self.get(host).map(|it| it.identity()))
    }

    /// That identity, and all that `host` had before it.
    pub(crate) fn identities_until(
        &self,
        host: HostId,
        index: LogIndex,
    ) -> impl DoubleEndedIterator<Item = PublicKey> {
        self.identity_at(host, index).into_iter().chain(self.state.retired.before(index, host))
    }

    /// Whether a host has had this identity, and has been removed or has renewed its keys.
    pub(crate) fn has_retired(&self, identity: PublicKey) -> bool {
        self.state.retired.has(identity)
    }

    /// The last entry that changed the record of an enrolled host, or 0 if none has.
    pub fn changed_at(&self, host: HostId) -> LogIndex {
        self.state.former.range(all_of(host)).next_back().map_or(LogIndex(0), |(key, _)| key.1)
    }

    /// The last few records that `host` had before it was updated or removed, oldest first.
    pub fn former(&self, host: HostId) -> impl Iterator<Item = &HostRecord> {
        self.state.former.range(all_of(host)).map(|(_, record)| record)
    }

    /// The hosts that a block has updated or removed, each as it was before.
    pub fn changed_by(&self, block: &Installed) -> impl Iterator<Item = (HostId, &HostRecord)> {
        let first = block.previous.0.next();
        let indices = first..LogIndex(first.0 + block.block.batch.entries().len() as u64);
        let changed = self.state.former.iter().filter(move |((_, at), _)| indices.contains(at));
        changed.map(|(&(host, _), record)| (host, record))
    }

    /// The key that a host's or an operator's packets are checked against.
    pub fn link_key(&self, peer: HostId) -> Option<LinkKey> {
        match peer.as_operator() {
            Some(operator) => Some(self.operators().get(operator)?.link),
            None => self.get(peer).map(|it| it.link()),
        }
    }

    pub fn datacenters(&self) -> u8 {
        self.state.datacenters.len() as u8
    }

    /// The names of the datacenters, in the order of their numbers.
    pub fn datacenter_names(&self) -> impl Iterator<Item = &str> {
        self.state.datacenters.iter().map(|datacenter| datacenter.name.as_str())
    }

    pub fn datacenter_named(&self, name: &str) -> Option<u8> {
        self.datacenter_names().position(|other| other == name).map(|number| number as u8)
    }

    pub fn datacenter_of(&self, host: HostId) -> Option<u8> {
        let founded = || self.roster.datacenter_of(host);
        self.has(host).then(|| self.logged(host).map_or_else(founded, HostRecord::datacenter))
    }

    pub fn datacenter_name_of(&self, host: HostId) -> Option<&str> {
        self.datacenter_names().nth(self.datacenter_of(host)?.into())
    }

    /// Enrols a host under the next id, which is also its draw number unless `draw_number` is
    /// given.
    pub(crate) fn add(&mut self, name: &str, record: HostRecord, draw_number: Option<u64>) {
        let state = &mut self.state;
        let (host, draw_number) = (HostId(state.ids), draw_number.unwrap_or(state.ids.into()));
        (state.ids, state.changes) = (state.ids + 1, state.changes + 1);
        state.datacenters[usize::from(record.datacenter())].joined.push(host);
        self.index.replace(None, Some((host, &record, Some(name))));
        state.joined.push(Joined { host, name: name.into(), draw_number, record });
    }

    pub(crate) fn update(&mut self, at: LogIndex, host: HostId, record: HostRecord) {
        self.retire_record(at, host, Some(record.identity()));
        match self.joined_at(host) {
            Some(place) => {
                let joined = &mut self.state.joined[place];
                let old = std::mem::replace(&mut joined.record, record);
                self.index.replace(Some((host, &old, None)), Some(joined.indexed()));
            }
            None => {
                let old = self.state.updated_founders.insert(host, record);
                let old = old.as_ref().map(|old| (host, old, None));
                self.index.replace(old, Some((host, &record, None)));
            }
        }
    }

    pub(crate) fn remove(&mut self, at: LogIndex, host: HostId) {
        self.retire_record(at, host, None);
        let (place, state) = (self.joined_at(host), &mut self.state);
        if state.last_to_leave.0 != at {
            for earlier in std::mem::replace(&mut state.last_to_leave, (at, Vec::new())).1 {
                state.former.extract_if(all_of(earlier), |_, _| true).for_each(drop);
            }
        }
        state.last_to_leave.1.push(host);
        state.leaving.remove(&host);
        if let Some(place) = place {
            let left = state.joined.remove(place);
            self.index.replace(Some(left.indexed()), None);
            let datacenter = left.record.datacenter();
            state.datacenters[usize::from(datacenter)].joined.retain(|&other| other != host);
        } else if let Err(place) = state.departed_founders.binary_search(&host) {
            state.departed_founders.insert(place, host);
            let old = state.updated_founders.remove(&host);
            self.index.replace(old.as_ref().map(|old| (host, old, None)), None);
        }
    }

    /// Saves a host's record before it is replaced or removed. `identity` is the key that the host
    /// will have from now on.
    fn retire_record(&mut self, at: LogIndex, host: HostId, identity: Option<PublicKey>) {
        let Some(record) = self.get(host) else { return };
        let state = &mut self.state;
        state.changes += 1;
        if identity != Some(record.identity()) {
            state.retired.push(at, host, record.identity());
        }
        state.former.insert((host, at), record);
        if let Some((&oldest, _)) = state.former.range(all_of(host)).nth_back(FORMER_RECORDS_MAX) {
            state.former.remove(&oldest);
        }
    }
}

fn all_of(host: HostId) -> std::ops::RangeInclusive<(HostId, LogIndex)> {
    (host, LogIndex(0))..=(host, LogIndex(u64::MAX))
}
