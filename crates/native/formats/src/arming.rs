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

    /// Lets through all that `later` does.
    pub fn lift_as(&mut self, later: &Self) {
        self.certified.retain(|name| !later.revoked.contains(name));
        self.revoked.extend(&later.revoked);
        if let Some(overridden) = &later.overridden {
            self.overridden.get_or_insert_default().extend(overridden);
        }
        self.observed |= later.observed;
        self.observed_names.extend(&later.observed_names);
        self.switched_off |= later.switched_off;
    }

    /// Lets through all that `later` does, and takes its other signatures.
    pub fn extend_as(&mut self, later: &Self) {
        self.lift_as(later);
        self.certified.extend(&later.certified - &self.revoked);
        if let Some(tolerated) = &later.tolerated {
            self.tolerated.get_or_insert_default().extend(tolerated);
        }
    }

    /// A table that has no signature which `later` lifts, and no more names than this one.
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

    /// The contents of the table's file. A checksum ends it.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, TABLE_FORMAT.to_vec()).expect("it is plain data");
        let checksum = blake3::hash(&bytes);
        bytes.extend(checksum.as_bytes());
        bytes
    }

    /// Returns `None` if the file is damaged or of another version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let fields = body.strip_prefix(TABLE_FORMAT).filter(|_| blake3::hash(body) == *checksum)?;
        postcard::from_bytes(fields).ok()
    }
}
