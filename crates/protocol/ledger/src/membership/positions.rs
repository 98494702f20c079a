//! Numbers the enrolled hosts without gaps, in each datacenter and across the fleet.
//!
//! Gossip and the choice of witnesses work on these positions. They cannot use ids, because an id
//! is never reused, and so in an old fleet most of them belong to hosts that have left.

use crate::{Digest, Fleet, HostId, Shuffle};

impl Fleet {
    /// How many hosts a datacenter has.
    pub fn positions(&self, datacenter: u8) -> u32 {
        self.founders_in(datacenter) + self.joined_in(datacenter).len() as u32
    }

    /// The host at a position below [`Fleet::positions`]. Positions ascend with ids.
    pub fn at(&self, datacenter: u8, position: u32) -> HostId {
        if let Some(joiner) = position.checked_sub(self.founders_in(datacenter)) {
            return self.joined_in(datacenter)[joiner as usize];
        }
        // A binary search for how many founders before this position have left.
        let (first, departed) = (self.roster.range(datacenter).start, self.departed_in(datacenter));
        let (mut low, mut high) = (0, departed.len() as u32);
        while low < high {
            let middle = low.midpoint(high);
            if departed[middle as usize].0 - middle <= first + position {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        HostId(first + position + low)
    }

    /// The hosts of a datacenter that are `wanted`, in the order of their positions. That is also asked about founders who
    /// have left, so that a host which is not wanted costs no search.
    pub(crate) fn select_in(&self, datacenter: u8, wanted: impl Fn(HostId) -> bool) -> Vec<HostId> {
        let (founders, departed) = (self.roster.range(datacenter), self.departed_in(datacenter));
        let ids = founders.map(HostId).chain(self.joined_in(datacenter).iter().copied());
        let mut hosts = Vec::new();
        ids.filter(|&it| wanted(it) && departed.binary_search(&it).is_err())
            .for_each(|it| hosts.push(it));
        hosts
    }

    /// A host's datacenter and its position there.
    pub fn place(&self, host: HostId) -> Option<(u8, u32)> {
        let datacenter = self.datacenter_of(host)?;
        let founders = self.roster.range(datacenter);
        if founders.contains(&host.0) {
            let gaps = self.departed_in(datacenter).partition_point(|&other| other < host);
            return Some((datacenter, host.0 - founders.start - gaps as u32));
        }
        let joiner = self.joined_in(datacenter).binary_search(&host).ok()?;
        Some((datacenter, self.founders_in(datacenter) + joiner as u32))
    }

    /// The host at this position in the whole fleet, counting through each datacenter in turn. A
    /// position beyond the last wraps around.
    pub fn nth(&self, position: u32) -> HostId {
        let (mut datacenter, mut position) = (0, position % self.count() as u32);
        while let Some(rest) = position.checked_sub(self.positions(datacenter)) {
            (datacenter, position) = (datacenter + 1, rest);
        }
        self.at(datacenter, position)
    }

    /// Every host once, in an order that `seed` chooses. Taking a few costs no pass over the fleet.
    pub fn shuffled(&self, seed: Digest) -> impl Iterator<Item = HostId> {
        Shuffle::new(seed, self.count() as u32).iter().map(|position| self.nth(position))
    }

    /// The inverse of [`Fleet::nth`].
    pub fn position(&self, host: HostId) -> Option<u32> {
        let (datacenter, position) = self.place(host)?;
        Some((0..datacenter).map(|earlier| self.positions(earlier)).sum::<u32>() + position)
    }

    fn founders_in(&self, datacenter: u8) -> u32 {
        (self.roster.range(datacenter).len() - self.departed_in(datacenter).len()) as u32
    }

    fn departed_in(&self, datacenter: u8) -> &[HostId] {
        let (ids, all) = (self.roster.range(datacenter), &self.state.departed_founders);
        let before = |id| all.partition_point(|host| host.0 < id);
        &all[before(ids.start)..before(ids.end)]
    }

    fn joined_in(&self, datacenter: u8) -> &[HostId] {
        self.state.datacenters.get(usize::from(datacenter)).map_or(&[], |it| &it.joined)
    }
}
