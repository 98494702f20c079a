//! What a service's servers enforce. It names no build, so one table serves them all.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::fault::Tolerated;
use crate::name::BugName;

/// The first bytes of a table.
pub const TABLE_FORMAT: &[u8] = b"cordon table 1\n";

/// The arming table of one service, as one host sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The names of the certified signatures that are not revoked.
    pub certified: BTreeSet<BugName>,
    pub revoked: BTreeSet<BugName>,
    /// The names that a local override has switched off. It is `None` if no entry is overridden,
    /// and empty if those that are belong to another service, or are not in this host's log yet.
    pub overridden: Option<BTreeSet<BugName>>,
    /// It is `None` unless the host has a native build of the service. Nothing is armed without one,
    /// because a tolerated fault could be stopped.
    pub tolerated: Option<BTreeSet<Tolerated>>,
    /// The operators have said that the service is only observed.
    pub observed: bool,
    /// They have said so of these certified names, for this host.
    pub observed_names: BTreeSet<BugName>,
    /// A local override covers the whole service.
    pub switched_off: bool,
    /// The host has not caught up, so its log may be old or empty. See [`Table::after`].
    pub provisional: bool,
    /// A test run is being recorded, so every fault is reported, and waits until it is tolerated.
    pub recorded: bool,
}

impl Table {
    /// The table that is in force once `self` follows `earlier`.
    ///
    /// A provisional table may know less than the one before it. It can therefore add signatures and
    /// change the local override, but it can neither lift a signature nor bring back a revoked one.
    #[must_use]
    pub fn after(mut self, earlier: &Self) -> Self {
        if !self.provisional || earlier.tolerated.is_none() {
            return self;
        }
        // The host can tell by itself whether the override still covers a name that its log has.
        if let Some(overridden) = &mut self.overridden {
            let earlier = earlier.overridden.iter().flatten();
            overridden.extend(earlier.filter(|name| !self.certified.contains(name)));
        }
        self.certified.retain(|name| !earlier.revoked.contains(name));
        self.certified.extend(&earlier.certified - &self.certified);
        self.revoked.retain(|name| !earlier.certified.contains(name));
        self.revoked.extend(&earlier.revoked);
        self.observed_names.retain(|name| !earlier.certified.contains(name));
        self.observed_names.extend(&earlier.observed_names);
        self.tolerated.get_or_insert_default().extend(earlier.tolerated.iter().flatten());
        Self { observed: earlier.observed, ..self }
    }

    /// The names whose faults are stopped, unless they or the service are only observed.
    pub fn enforced(&self) -> impl Iterator<Item = BugName> {
        let is_lifted = |name| self.overridden.as_ref().is_some_and(|it| it.contains(name));
        self.certified
            .iter()
            .filter(move |name| self.tolerated.is_some() && !is_lifted(name))
            .copied()
    }

    /// The names whose faults go ahead, and are not reported.
    pub fn lifted(&self) -> impl Iterator<Item = BugName> {
        self.revoked.iter().chain(self.overridden.iter().flatten()).copied()
    }

    /// Whether a revocation or an override lets through something that `earlier` does not.
    pub fn lifts_more_than(&self, earlier: &Self) -> bool {
        let observes = |table: &Self| table.observed || table.switched_off;
        let known = BTreeSet::from_iter(earlier.lifted());
        (observes(self) && !observes(earlier))
            || self.lifted().any(|name| !known.contains(&name))
            || self
                .observed_names
                .difference(&earlier.observed_names)
                .any(|name| earlier.certified.contains(name))
    }

    /// Whether `earlier` lacks nothing but new signatures. If so, it blocks nothing that this table allows.
    pub fn only_adds_to(mut self, earlier: &Self) -> bool {
        for name in &self.certified - &earlier.certified {
            self.certified.remove(&name);
            self.observed_names.remove(&name);
        }
        self.provisional &= earlier.provisional;
        self == *earlier
    }

    /// What to leave in a file that has no room for `later`. It has no signature which that lifts, and no more names than this.
    #[must_use]
    pub fn without_lifts_of(mut self, later: &Self) -> Self {
        for name in later.lifted().chain(later.observed_names.iter().copied()) {
            if self.certified.remove(&name) && later.revoked.contains(&name) {
                self.revoked.insert(name);
            }
        }
        let observed = self.observed || later.observed;
        Self { observed, switched_off: self.switched_off || later.switched_off, ..self }
    }

    /// The contents of a file with no serial number, as 0.3.0 wrote them.
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    /// Returns `None` if the file is damaged or of another version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Edition::decode(bytes).map(|it| it.table)
    }
}

/// A table, and its place among those that a host's agents have issued.
///
/// Copies of a table are kept in two files and in each server, and any of them may fall behind. Whoever has several
/// takes them in this order, by the one rule of [`Table::after`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edition {
    /// The date in microseconds, or more if an earlier edition has that. It is 0 if the agent was older than 0.4.0.
    pub serial: u64,
    pub table: Table,
}

impl Edition {
    /// The edition that is in force once `self` follows `earlier`.
    #[must_use]
    pub fn after(self, earlier: &Self) -> Self {
        Self { table: self.table.after(&earlier.table), ..self }
    }

    /// What is in force after all of these. Those with the same serial number must be given from the oldest on.
    pub fn latest(copies: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let mut copies = Vec::from_iter(copies.into_iter().flatten());
        copies.sort_by_key(|it| it.serial);
        copies.into_iter().reduce(|earlier, later| later.after(&earlier))
    }

    /// The serial number follows the table, where an older program ignores it.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(&self.table, self.serial.to_le_bytes()))
    }

    /// Returns `None` if the file is damaged or of another version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let fields = body.strip_prefix(TABLE_FORMAT).filter(|_| blake3::hash(body) == *checksum)?;
        let (table, rest) = postcard::take_from_bytes(fields).ok()?;
        Some(Self { serial: serial_in(rest), table })
    }
}

pub(crate) fn serial_in(rest: &[u8]) -> u64 {
    rest.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// A checksum ends a table's file.
fn encode(fields: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(fields, TABLE_FORMAT.to_vec()).expect("it is plain data");
    let checksum = blake3::hash(&bytes);
    bytes.extend(checksum.as_bytes());
    bytes
}
