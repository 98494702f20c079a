//! Well-known hosts that keep the whole log, as every host that can be seated also does.

use serde::{Deserialize, Serialize};

use crate::{Committee, Fleet, HostId};

/// The first committee's members are the first archivists, and each keeps the duty until it leaves
/// the fleet. A sitting member then takes its place, because a member is eligible, was drawn at
/// random, and is likely to be up.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Archivists(pub Vec<HostId>);

impl Archivists {
    pub fn new(first: &Committee) -> Self {
        Self(first.hosts().collect())
    }

    /// Replaces the archivists that have left. It is called after each block in which a host may
    /// have left or taken a seat.
    pub fn fill(&mut self, fleet: &Fleet, committee: &Committee) {
        self.0.retain(|&host| fleet.has(host));
        for host in committee.hosts() {
            if self.0.len() < committee.size() && !self.0.contains(&host) && fleet.has(host) {
                self.0.push(host);
            }
        }
    }
}
