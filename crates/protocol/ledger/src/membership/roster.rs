//! The roster: the sealed file that founds a fleet. It holds the genesis and a record for each
//! founder, that is, for each host that was in the fleet from the start.
//!
//! Host records have a fixed size and are read in place, so the processes of one machine share one
//! copy and no process has to parse 40,000 records.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use zerocopy::{FromBytes, IntoBytes};

use crate::limits::{OPERATORS_MAX, SEATS_MAX};
use crate::membership::founder_names::FounderNames;
use crate::membership::index::{FounderIndex, Key};
use crate::{
    Digest, Ed25519, Format, Genesis, HostId, HostRecord, Operators, PublicKey, Seal, Statement,
    UnknownFormat, check_address, check_host_name, check_name, encode,
};

/// A pass over the founders reads this many at a time.
const PASS_HOSTS: usize = 4096;

/// No datacenter has this number.
const NOT_ELIGIBLE: u8 = u8::MAX;

/// Why a roster cannot be made or used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("this is not a roster that this version can read; copy it from the operator again")]
    Malformed,
    #[error(transparent)]
    UnknownFormat(#[from] UnknownFormat),
    #[error("the roster has {have} of the {need} operators' seals that it needs; have it signed")]
    Unsigned { have: usize, need: usize },
    #[error("{0}")]
    Invalid(String),
}

/// A parsed roster file.
#[derive(Clone, Debug)]
pub struct Roster {
    id: Digest,
    genesis: Genesis,
    names: FounderNames,
    records: Bytes,
    /// Every host's address must be of the same family as this one, the first founder's.
    pub(super) first_address: SocketAddr,
    /// See [`Roster::summary`].
    summary: Bytes,
    /// The ids of each datacenter's hosts.
    ranges: Vec<Range<u32>>,
    seals: Vec<(u8, Seal)>,
    index: FounderIndex,
    /// The budget for a [witness's builds](crate::WitnessShare), if this host has set one. The file does not have it.
    pub witnessed_mb: Option<u32>,
}

impl Roster {
    pub const FORMAT: Format = Format("roster", 2);
    /// It has the same layout. Its fleet has no redraws until operators allow them.
    const FIRST_FORMAT: Format = Format("roster", 1);

    /// A roster that nobody has sealed yet. `hosts` must be grouped by datacenter, in order.
    pub fn draft(genesis: Genesis, hosts: &[HostRecord]) -> Result<Self, RosterError> {
        let last = genesis.datacenters.len();
        if !hosts.is_sorted_by_key(HostRecord::datacenter)
            || hosts.iter().any(|host| usize::from(host.datacenter()) >= last)
        {
            return Err(invalid("list the hosts by datacenter, in the order of the datacenters"));
        }
        if hosts.iter().filter(|host| host.eligible()).count() < usize::from(genesis.committee) {
            return Err(invalid("fewer hosts are eligible than there are seats; make more so"));
        }
        for address in hosts.iter().map(HostRecord::address) {
            check_address(address, Some(hosts[0].address()))
                .map_err(|why| invalid(&format!("{address}: {why}")))?;
        }
        for name in &genesis.datacenters {
            check_name(name).map_err(|why| invalid(&format!("{name:?}: {why}")))?;
        }
        Self::unsealed(genesis, &[], hosts)
    }

    /// The same draft with a name for each host, in place of `host-N`.
    pub fn with_names(&self, names: &[String]) -> Result<Self, RosterError> {
        for name in names {
            check_host_name(name).map_err(|why| invalid(&format!("{name:?}: {why}")))?;
        }
        if BTreeSet::from_iter(names).len() < names.len() {
            return Err(invalid("two hosts have the same name; rename one"));
        }
        Self::unsealed(self.genesis.clone(), names, self.hosts())
    }

    fn unsealed(
        genesis: Genesis,
        names: &[String],
        hosts: &[HostRecord],
    ) -> Result<Self, RosterError> {
        let founders = [&encode(&names), hosts.as_bytes()].concat().into();
        Self::assemble(genesis, founders, Vec::new(), Bytes::new())
    }

    /// Reads a roster file, sealed or not. Use [`Roster::check_seals`] before trusting it.
    pub fn read(file: Bytes) -> Result<Self, RosterError> {
        Self::read_with_summary(file, Bytes::new())
    }

    /// The same, with no pass over the records. `summary` is believed, and so must be this file's, or else empty.
    pub fn read_with_summary(file: Bytes, summary: Bytes) -> Result<Self, RosterError> {
        let allows_redraws = !file.starts_with(&Self::FIRST_FORMAT.heading());
        let rest = Self::format(allows_redraws).body(&file)?.ok_or(RosterError::Malformed)?;
        let ((seals, genesis), founders) =
            postcard::take_from_bytes(rest).map_err(|_| RosterError::Malformed)?;
        let genesis = Genesis { allows_redraws, ..genesis };
        Self::assemble(genesis, file.slice_ref(founders), seals, summary)
    }

    /// All that a start needs of the records as a whole. It has a byte for each host, which is its datacenter if the
    /// host is eligible, and then the records' hash.
    pub fn summary(&self) -> &[u8] {
        &self.summary
    }

    /// [`HostRecord::eligible_in`] for a founder, without reading its record.
    pub(super) fn eligible_in(&self, founder: HostId) -> Option<u8> {
        Some(self.summary[founder.0 as usize]).filter(|&it| it != NOT_ELIGIBLE)
    }

    fn format(allows_redraws: bool) -> Format {
        if allows_redraws { Self::FORMAT } else { Self::FIRST_FORMAT }
    }

    /// `founders` holds their names, and then their records.
    fn assemble(
        genesis: Genesis,
        mut founders: Bytes,
        seals: Vec<(u8, Seal)>,
        mut summary: Bytes,
    ) -> Result<Self, RosterError> {
        let names = FounderNames::split_from(&mut founders).ok_or(RosterError::Malformed)?;
        let records = founders;
        let hosts = <[HostRecord]>::ref_from_bytes(&records).map_err(|_| RosterError::Malformed)?;
        genesis.check(hosts.len())?;
        if ![0, hosts.len()].contains(&names.count) {
            return Err(invalid("list a name for every host or for none"));
        }
        let start = |dc| hosts.partition_point(|host| usize::from(host.datacenter()) < dc) as u32;
        let ranges = (0..genesis.datacenters.len()).map(|dc| start(dc)..start(dc + 1)).collect();
        if summary.len() != hosts.len() + size_of::<Digest>() {
            let eligible = hosts.iter().map(|it| it.eligible_in().unwrap_or(NOT_ELIGIBLE));
            summary = eligible.chain(Digest::of_bytes(&records).0).collect();
        }
        let label = if genesis.allows_redraws { "cordon roster 2" } else { "cordon roster" };
        let (start, end) = (encode(&(label, &genesis)), &summary[hosts.len()..]);
        let id = Digest::of_bytes(&[&start[..], &names.encoded, end].concat());
        Ok(Self {
            id,
            genesis,
            names,
            summary,
            first_address: hosts[0].address(),
            records,
            ranges,
            seals,
            index: FounderIndex::default(),
            witnessed_mb: None,
        })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let start = encode(&(&self.seals, &self.genesis));
        let heading = Self::format(self.genesis.allows_redraws).heading();
        [&heading[..], &start, &self.names.encoded, &self.records].concat()
    }

    /// Adds an operator's seal over [`Statement::Roster`].
    pub fn add_seal(&mut self, operator: u8, seal: Seal) {
        self.seals.retain(|(other, _)| *other != operator);
        self.seals.push((operator, seal));
        self.seals.sort();
    }

    pub fn check_seals(&self) -> Result<(), RosterError> {
        let digest = Statement::Roster.digest(self.id);
        if Operators::of(&self.genesis).have_sealed(digest, &self.seals, &Ed25519) {
            return Ok(());
        }
        let need = usize::from(self.genesis.operators_needed);
        match self.seals.len() {
            have if have < need => Err(RosterError::Unsigned { have, need }),
            _ => Err(invalid("the roster was changed after it was signed; get it again")),
        }
    }

    /// The fleet's identity, and the hash that the log starts from.
    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// How many founders there are.
    pub fn count(&self) -> usize {
        self.records.len() / size_of::<HostRecord>()
    }

    pub fn hosts(&self) -> &[HostRecord] {
        <[HostRecord]>::ref_from_bytes(&self.records)
            .expect("they were checked when they were read")
    }

    pub(super) fn datacenter_of(&self, founder: HostId) -> u8 {
        self.ranges.partition_point(|ids| ids.end <= founder.0) as u8
    }

    pub(crate) fn range(&self, datacenter: u8) -> Range<u32> {
        self.ranges.get(usize::from(datacenter)).cloned().unwrap_or_default()
    }

    /// A founder's name.
    pub fn name(&self, host: HostId) -> Option<String> {
        let id = Some(host.0 as usize).filter(|&id| id < self.count())?;
        Some(self.names.read(id..id + 1).pop().unwrap_or_else(|| host.default_name()))
    }

    /// The founders that may have been given `key`. The caller checks each.
    pub(super) fn matches(&self, key: Key) -> impl Iterator<Item = HostId> {
        self.index.prepare(|add| {
            for (first, records) in (0..).step_by(PASS_HOSTS).zip(self.hosts().chunks(PASS_HOSTS)) {
                let names = self.names.read(first..first + records.len());
                for (at, record) in records.iter().enumerate() {
                    add((HostId((first + at) as u32), record, names.get(at).map(String::as_str)));
                }
            }
        });
        let by_default_name = match key {
            Key::Name(name) => name.strip_prefix("host-").and_then(|id| id.parse().ok()),
            _ => None,
        };
        self.index.matches(key).chain(by_default_name.map(HostId))
    }

    pub fn find(&self, identity: PublicKey) -> Option<HostId> {
        self.hosts().iter().position(|host| host.identity() == identity).map(|i| HostId(i as u32))
    }
}

impl Genesis {
    /// Checks that a fleet of `hosts` hosts can be founded with these settings.
    pub fn check(&self, hosts: usize) -> Result<(), RosterError> {
        let seats = usize::from(self.committee);
        if seats % 3 != 1 || seats > SEATS_MAX {
            return Err(invalid("the committee must be 3f+1 hosts, such as 4, 7 or 31, up to 127"));
        }
        let least = seats + seats / 3 + 1;
        if hosts < least {
            return Err(RosterError::Invalid(format!(
                "a committee of {seats} needs {least} hosts, so that f+1 are left to report; \
                 add hosts or choose a smaller committee"
            )));
        }
        if self.operators.len() > OPERATORS_MAX {
            return Err(invalid("list at most 255 operators"));
        }
        Operators::of(self).check().map_err(|why| invalid(&why.to_string()))?;
        if !(1..=255).contains(&self.datacenters.len()) {
            return Err(invalid("name from 1 to 255 datacenters"));
        }
        if self.round_trip > Duration::from_secs(10) {
            return Err(invalid("round_trip is over 10 s; give the time between the datacenters"));
        }
        let period = Duration::from_secs(1)..=Duration::from_secs(100 * 365 * 86_400);
        if !period.contains(&self.rotate_every) || !period.contains(&self.replace_after) {
            return Err(invalid("rotate_every and replace_after must be from 1 s to 100 years"));
        }
        if self.retention.checkpoint_every < 2 {
            return Err(invalid("checkpoint_every must be 2 blocks or more"));
        }
        let names: BTreeSet<_> = self.services.iter().map(|s| &s.name).collect();
        if names.len() != self.services.len() {
            return Err(invalid("two services have the same name; rename one"));
        }
        Ok(())
    }
}

fn invalid(advice: &str) -> RosterError {
    RosterError::Invalid(advice.to_owned())
}
