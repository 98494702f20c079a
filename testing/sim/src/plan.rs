//! The fleet that a run starts with.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use cordon_host::{committee, intake};
use cordon_ledger::{
    BuildId, Digest, Epoch, Genesis, HostId, HostRecord, Module, Operator, Retention, Roster, Time,
};
use rayon::prelude::*;

use crate::seals::{KeyName, derive, key};
use crate::{ms, sandbox};

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub seats: u8,
    /// The hosts that may be drawn.
    pub eligible: u32,
    /// The hosts that may not.
    pub others: u32,
    pub datacenters: u8,
    pub round_trip: Time,
    pub rotate_every: Time,
    pub replace_after: Time,
    pub limits: (intake::Limits, committee::Limits),
    pub retention: Retention,
    /// Whether modules are files that a host can lack, and that take time to load.
    pub has_module_files: bool,
    /// Whether replays can differ between hosts.
    pub is_native: bool,
    /// Whether the hosts that may not be drawn are a crowd, which only `globe` can drive.
    pub has_crowd: bool,
    /// Whether the roster allows redraws.
    pub allows_redraws: bool,
}

impl Plan {
    /// Enough hosts for f to be bad, a committee to be drawn from the rest, and f+1 to report.
    pub fn new(seats: u8, seed: u64) -> Self {
        let f = u32::from(seats / 3);
        Self {
            seed,
            seats,
            eligible: u32::from(seats) + 2 * f + 2,
            others: 0,
            datacenters: 2,
            round_trip: ms(80),
            rotate_every: Time::from_secs(86_400),
            replace_after: Time::from_secs(30),
            limits: Default::default(),
            retention: Retention::default(),
            has_module_files: false,
            is_native: false,
            has_crowd: false,
            allows_redraws: false,
        }
    }

    pub fn f(&self) -> usize {
        usize::from(self.seats / 3)
    }

    pub fn module(&self, build: BuildId) -> Module {
        if self.has_module_files {
            sandbox::module_with_file(build)
        } else {
            sandbox::module(build)
        }
    }

    pub(crate) fn roster(&self) -> Roster {
        let genesis = Genesis {
            operators: vec![Operator {
                key: Some(key(KeyName::Operator(0)).public()),
                link: [0; 32],
            }],
            operators_needed: 1,
            names: Default::default(),
            allows_redraws: self.allows_redraws,
            committee: self.seats,
            seed: Digest::of("plan", &self.seed),
            round_trip: self.round_trip,
            rotate_every: self.rotate_every,
            replace_after: self.replace_after,
            retention: self.retention,
            datacenters: (0..self.datacenters).map(|number| format!("dc{number}")).collect(),
            services: vec![self.module(BuildId(0))],
        };
        let hosts = self.eligible + self.others;
        // Both kinds of host are spread evenly over the datacenters.
        let record = |id: u32| {
            let eligible = (id + 1) * self.eligible / hosts > id * self.eligible / hosts;
            let datacenter = (id * u32::from(self.datacenters) / hosts) as u8;
            if eligible || !self.has_crowd {
                return record(HostId(id), 0, datacenter, eligible);
            }
            let identity = derive(KeyName::Identity(HostId(id), 0)).public();
            HostRecord::new(identity, [0; 32], identity, ADDRESS, datacenter, false)
        };
        let records: Vec<_> = (0..hosts).into_par_iter().with_min_len(1000).map(record).collect();
        Roster::draft(genesis, &records).expect("a sound plan")
    }
}

/// A link key here is only a name: the network compares it, as the real link's cipher would.
pub(crate) fn record(host: HostId, changes: u8, datacenter: u8, eligible: bool) -> HostRecord {
    let identity = key(KeyName::Identity(host, changes)).public();
    let first_term = key(KeyName::Term(host, Epoch(0))).public();
    HostRecord::new(identity, [changes; 32], first_term, ADDRESS, datacenter, eligible)
}
