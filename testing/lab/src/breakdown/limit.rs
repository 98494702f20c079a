//! The least time that an outbreak could take on these machines, with no queue and no wait.

use std::time::Duration;

use cordon_control_block::wan;
use serde::Serialize;

use crate::checker::Outbreak;
use crate::facts::Facts;
use crate::history::Run;
use crate::outcome::{millis, round};

/// The least processor time in which a host has been seen to check a certificate and pass it on.
pub const HOST_MS: f64 = 0.14;

#[derive(Serialize)]
pub struct Limit {
    /// One replay of the input in a warm sandbox, measured at place 0 before the hosts started. The detector,
    /// the witnesses and the members each need one, in turn.
    pub replay_ms: f64,
    /// From the reporter until the input has reached f+1 members.
    to_members_ms: f64,
    /// From the reporter until each datacenter could have the seals of 2f+1 members, in ascending order.
    pub network_ms: Vec<f64>,
    /// What a core needs for its share of the hosts.
    pub hosts_ms: f64,
}

impl Limit {
    pub fn new(facts: &Facts, outbreak: &Outbreak, cores: u32) -> Self {
        let &Run { hosts, datacenters, wan_rtt_ms, .. } = facts.run;
        let (farthest, tolerated) = (Duration::from_millis(wan_rtt_ms), facts.faults.tolerated);
        let trip = |a, b| wan::round_trip(a, b, datacenters, farthest).as_secs_f64() * 500.0;
        let site = |&host: &u32| wan::part_of(host, hosts, datacenters);
        let reporter = site(&outbreak.first_reporter());
        let members = Vec::from_iter(facts.faults.committee(outbreak.start).iter().map(site));
        let nth = |rank: usize, time: &dyn Fn(u32) -> f64| {
            let times = sorted(members.iter().map(|&member| time(member)));
            round(times.get(rank).copied().unwrap_or_default(), 1)
        };
        let quorum_at =
            |to| nth(2 * tolerated, &|member| trip(reporter, member) + trip(member, to));
        Self {
            replay_ms: millis(outbreak.replay_us),
            to_members_ms: nth(tolerated, &|member| trip(reporter, member)),
            network_ms: sorted((0..datacenters).map(quorum_at)),
            hosts_ms: round(HOST_MS * f64::from(hosts) / f64::from(cores.max(1)), 1),
        }
    }

    pub fn admitted_ms(&self) -> f64 {
        round(3.0 * self.replay_ms + self.to_members_ms, 1)
    }

    /// The least time until this share of the hosts enforce the signature.
    pub fn until(&self, percent: usize) -> f64 {
        let site = (self.network_ms.len() * percent).div_ceil(100).saturating_sub(1);
        let network = self.network_ms.get(site).copied().unwrap_or_default();
        round(3.0 * self.replay_ms + network + self.hosts_ms * percent as f64 / 100.0, 1)
    }
}

pub fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}
