//! Which hosts hold a service's builds for the fleet's sake, whether or not they run it.
//!
//! A host that can be seated holds every build, as it keeps the whole log. Each service also has a share of all hosts
//! as its *witnesses*, chosen by a hash of its name. That share is the whole fleet, unless its builds are together
//! over a budget and it has many hosts. `journal/decisions/holding-builds.md` gives the reasons.

use crate::committees::draw::rank;
use crate::limits::{WITNESSED_BYTES, WITNESSES_MIN, WITNESSES_PER_REPORT};
use crate::{BuildId, Chain, Digest, HostId};

/// The part of the fleet that witnesses for each service, in units of 2^-64. When it changes a little, few hosts gain
/// or lose a service.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WitnessShare(u64);

/// The hosts that witness for one service.
#[derive(Clone, Copy)]
pub struct Witnesses {
    share: WitnessShare,
    seed: Digest,
}

impl Witnesses {
    pub const EVERY_HOST: Self = Self { share: WitnessShare(u64::MAX), seed: Digest([0; 32]) };

    pub fn are_every_host(self) -> bool {
        self.share == Self::EVERY_HOST.share
    }

    pub fn include(self, host: HostId) -> bool {
        rank(self.seed, host.0.into()) <= self.share.0
    }
}

impl WitnessShare {
    /// The share where builds take this many `bytes` together, and a candidate needs this many `reports`.
    pub fn new((budget_mb, bytes): (Option<u32>, u64), reports: usize, hosts: usize) -> Self {
        let part = |some: u64, all: u64| (u128::from(some) << 64) / u128::from(all.max(1));
        let needed = WITNESSES_MIN + WITNESSES_PER_REPORT * reports as u64;
        let budget = budget_mb.map_or(WITNESSED_BYTES, |it| u64::from(it) << 20);
        Self(part(budget, bytes).max(part(needed, hosts as u64)).try_into().unwrap_or(u64::MAX))
    }

    pub fn fraction(self) -> f64 {
        self.0 as f64 / u64::MAX as f64
    }

    pub fn of(self, chain: &Chain, service: &str) -> Witnesses {
        if self == Witnesses::EVERY_HOST.share {
            return Witnesses::EVERY_HOST;
        }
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
        let build = self.services().build(build);
        build.map_or(Witnesses::EVERY_HOST, |it| self.witness_share().of(self, &it.module.name))
    }

    /// A nominee has only seconds to accept its seat, which is too little to fetch a large fleet's builds.
    pub fn holds_every_build(&self, host: HostId) -> bool {
        self.fleet().is_eligible(host)
            || self.committee().has(host)
            || self.is_nominee(host)
            || self.archivists().contains(&host)
    }
}
