//! Which hosts hold a service's builds for the fleet's sake, whether or not they run it, and which keep them running.
//!
//! A host that can be seated holds every build, as it keeps the whole log. Each service also has a share of all hosts
//! as its *witnesses*, chosen by a hash of its name. That share is the whole fleet, unless its builds are together
//! over a budget and it has many hosts. `journal/decisions/holding-builds.md` gives the reasons.
//!
//! An outbreak needs only a few witnesses, next to its detector. So in a large datacenter only those with the lowest hashes
//! are *warm*: they keep the sandbox running, and are asked first. See `journal/decisions/warm-sandboxes.md`.

use crate::committees::draw::rank;
use crate::limits::{WARM_WITNESSES, WITNESSED_BYTES, WITNESSES_MIN, WITNESSES_PER_REPORT};
use crate::{BuildId, Chain, Digest, Fleet, HostId};

/// The part of the fleet that witnesses for each service, in units of 2^-64. When it changes a little, few hosts gain
/// or lose a service.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WitnessShare(u64);

/// The hosts that witness for one service.
#[derive(Clone, Copy)]
pub struct Witnesses {
    share: WitnessShare,
    seed: Digest,
}

impl Witnesses {
    pub fn are_every_host(self) -> bool {
        self.share == WitnessShare::ALL
    }

    pub fn include(self, host: HostId) -> bool {
        rank(self.seed, host.0.into()) <= self.share.0
    }

    pub fn is_warm(self, fleet: &Fleet, host: HostId) -> bool {
        fleet.datacenter_of(host).is_some_and(|it| self.warm(fleet, it).include(host))
    }

    /// The warm witnesses of a datacenter, in the order of their ids.
    pub fn warm_in(self, fleet: &Fleet, datacenter: u8) -> Vec<HostId> {
        let warm = self.warm(fleet, datacenter);
        fleet.select_in(datacenter, |host| warm.include(host))
    }

    /// A threshold, unlike a count, lets hosts join and leave without moving the others' sandboxes.
    fn warm(self, fleet: &Fleet, datacenter: u8) -> Self {
        let share = WitnessShare::part(WARM_WITNESSES, fleet.positions(datacenter).into());
        Self { share: self.share.min(share), ..self }
    }
}

impl WitnessShare {
    const ALL: Self = Self(u64::MAX);

    fn part(some: u64, all: u64) -> Self {
        ((u128::from(some) << 64) / u128::from(all.max(1))).try_into().map_or(Self::ALL, Self)
    }

    /// The share where builds take this many `bytes` together, and a candidate needs this many `reports`.
    pub fn new((budget_mb, bytes): (Option<u32>, u64), reports: usize, hosts: usize) -> Self {
        let needed = WITNESSES_MIN + WITNESSES_PER_REPORT * reports as u64;
        let budget = budget_mb.map_or(WITNESSED_BYTES, |it| u64::from(it) << 20);
        Self::part(budget, bytes).max(Self::part(needed, hosts as u64))
    }

    pub fn fraction(self) -> f64 {
        self.0 as f64 / u64::MAX as f64
    }

    pub fn of(self, chain: &Chain, service: &str) -> Witnesses {
        Witnesses {
            share: self,
            seed: Digest::of("cordon holders", &(chain.fleet().id(), service)),
        }
    }
}

impl Chain {
    pub fn witness_share(&self) -> WitnessShare {
        let bytes = self.services().live().map(|it| u64::from(it.1.module.bytes)).sum();
        let (budget_mb, reports) =
            (self.fleet().roster().witnessed_mb, self.committee().weak_quorum());
        WitnessShare::new((budget_mb, bytes), reports, self.fleet().count())
    }

    /// The witnesses of the build's service.
    pub fn witnesses_of(&self, build: BuildId) -> Witnesses {
        match self.services().build(build) {
            Some(build) => self.witness_share().of(self, &build.module.name),
            None => WitnessShare::ALL.of(self, ""),
        }
    }

    /// A nominee has only seconds to accept its seat, which is too little to fetch a large fleet's builds.
    pub fn holds_every_build(&self, host: HostId) -> bool {
        self.fleet().is_eligible(host)
            || self.committee().has(host)
            || self.is_nominee(host)
            || self.archivists().contains(&host)
    }
}
