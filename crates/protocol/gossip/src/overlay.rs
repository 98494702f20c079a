//! The overlay, which says which hosts send to which.
//!
//! Every host derives the overlay from the fleet's membership, so there is nothing to maintain or
//! repair, and a liar cannot choose its place. As in Fireflies (Johansen, Allavena and van Renesse,
//! 2006), a host's neighbours are the hosts on either side of it in several pseudorandom rings.
//!
//! Hosts that are close in the roster are assumed to be close on the network, as in an inventory
//! that goes rack by rack. Most packets go to such near hosts. A few of a host's neighbours are far
//! away, so that an attacker who holds a row of racks cannot surround any host.

use cordon_ledger::{Chain, Context, Digest, HostId, Shuffle};

use crate::config::{FAN_OUT, NEAR_DISTANCE_MAX, NEAR_RINGS, RINGS, SEEDERS, UNCLES};

/// One host's peers in the overlay.
#[derive(Clone, Debug, Default)]
pub struct Overlay {
    /// This host's parent in its datacenter's tree, unless it is a root.
    pub parent: Option<HostId>,
    pub children: Vec<HostId>,
    /// The hosts up to the next branch of the tree, if this host is a branch. It is their parent.
    pub leaves: Vec<HostId>,
    /// The branches on either side of this host's own, which stand in for that.
    pub uncles: Vec<HostId>,
    /// If this host is a branch, the hosts that have it as their first uncle, as their second, and so on.
    pub nephews: Vec<Vec<HostId>>,
    /// The near neighbours, and then the far ones. This host is a neighbour of each of them too.
    pub neighbours: Vec<HostId>,
    /// The roots of the trees that this host pushes to, if it is a member.
    pub roots: Vec<HostId>,
    /// Those of `roots` to which it pushes its pulses. Every member makes a pulse in each slot.
    pub pulse_roots: Vec<HostId>,
    /// How many of `neighbours` are near.
    near: usize,
}

/// The tree that joins evenly spaced hosts of a datacenter, its *branches*.
/// Strictly it is a forest in heap order, whose roots are the ranks below `FAN_OUT`.
struct Tree {
    /// The number of positions in the datacenter.
    len: u64,
    /// How many of those positions are in the tree.
    size: u32,
    start: u64,
    ranks: Shuffle,
}

impl Tree {
    fn new(chain: &Chain, datacenter: u8) -> Self {
        let (len, seed) = (chain.fleet().positions(datacenter), seed(chain, RINGS, datacenter));
        let size = len.div_ceil(FAN_OUT).max(len.min(FAN_OUT));
        let len = u64::from(len.max(1));
        Self { len, size, start: seed.word(2) % len, ranks: Shuffle::new(seed, size) }
    }

    fn position(&self, rank: u32) -> u32 {
        self.group(self.ranks.at(rank)).next().unwrap_or_default()
    }

    /// The positions of the branch that is at this place round the datacenter, and of its leaves.
    fn group(&self, place: u32) -> impl Iterator<Item = u32> {
        let offset = |place: u32| (u64::from(place) * self.len).div_ceil(self.size.into());
        (offset(place)..offset(place + 1)).map(|it| ((self.start + it) % self.len) as u32)
    }

    /// The place of the last branch that is at or before `position`.
    fn place(&self, position: u32) -> u32 {
        let offset = (u64::from(position) + self.len - self.start) % self.len;
        (offset * u64::from(self.size) / self.len) as u32
    }

    /// The other places that are [`UNCLES`] from `place`, counted in this direction.
    fn around(&self, place: u32, direction: i64) -> impl Iterator<Item = u32> {
        let others = UNCLES.iter().take(self.size as usize - 1);
        others
            .map(move |it| (i64::from(place) + direction * it).rem_euclid(self.size.into()) as u32)
    }

    fn siblings(&self, from_rank: u32) -> impl Iterator<Item = u32> {
        (from_rank..from_rank.saturating_add(FAN_OUT).min(self.size)).map(|r| self.position(r))
    }
}

impl Overlay {
    pub fn derive(chain: &Chain, me: HostId) -> Self {
        let fleet = chain.fleet();
        let mut overlay = Self::default();
        let Some((datacenter, position)) = fleet.place(me) else { return overlay };
        let (len, at) = (fleet.positions(datacenter), |position| fleet.at(datacenter, position));
        let tree = Tree::new(chain, datacenter);
        let place = tree.place(position);
        let rank = tree.ranks.rank_of(place);
        overlay.uncles =
            tree.around(place, 1).flat_map(|it| tree.group(it).take(1)).map(at).collect();
        if tree.position(rank) == position {
            overlay.parent = (rank / FAN_OUT).checked_sub(1).map(|rank| at(tree.position(rank)));
            overlay.children = tree.siblings((rank + 1).saturating_mul(FAN_OUT)).map(at).collect();
            overlay.leaves = tree.group(place).skip(1).map(at).collect();
            overlay.nephews =
                tree.around(place, -1).map(|it| tree.group(it).map(at).collect()).collect();
        } else {
            overlay.parent = Some(at(tree.position(rank)));
        }
        let everywhere = (fleet.count() as u32, fleet.position(me).unwrap_or_default());
        for ring in 0..RINGS {
            let local = ring + 1 < RINGS;
            let (len, position) = if local { (len, position) } else { everywhere };
            let seed = seed(chain, ring, if local { datacenter } else { 0 });
            let offset = ring_offset(seed, ring, len);
            for side in [position + offset, position + len - offset % len] {
                let host = if local { at(side % len) } else { fleet.nth(side) };
                if host != me && !overlay.neighbours.contains(&host) {
                    overlay.neighbours.push(host);
                    overlay.near += usize::from(ring < NEAR_RINGS);
                }
            }
        }
        overlay.add_roots(chain, me, datacenter);
        overlay
    }

    /// Roots in other datacenters come first, since their packets have farther to go.
    fn add_roots(&mut self, chain: &Chain, me: HostId, home: u8) {
        let (fleet, seats) = (chain.fleet(), chain.committee().size());
        let Some(seat) = chain.committee().seat_of(me) else { return };
        let is_at_home = |host: &HostId| *host == me || fleet.datacenter_of(*host) == Some(home);
        let locals = Vec::from_iter(chain.committee().hosts().filter(is_at_home));
        let (mut number, mut at_home) = (0, Vec::new());
        for datacenter in 0..fleet.datacenters() {
            let tree = Tree::new(chain, datacenter);
            for root in tree.siblings(0).map(|position| fleet.at(datacenter, position)) {
                let is_seeder = |nth| (number + nth * seats / SEEDERS) % seats == seat.index();
                let pushes = datacenter == home || (0..SEEDERS).any(is_seeder);
                if pushes {
                    if datacenter == home { &mut at_home } else { &mut self.roots }.push(root);
                }
                // A pulse has one seeder, and one more in the root's datacenter. Other roots make up for those.
                let is_local = datacenter == home && locals[number % locals.len()] == me;
                if is_seeder(0) || is_local || (pushes && tree.size < FAN_OUT) {
                    self.pulse_roots.push(root);
                }
                number += 1;
            }
        }
        self.roots.extend(at_home);
    }

    /// The neighbours that are a few racks away at most.
    pub fn near(&self) -> &[HostId] {
        &self.neighbours[..self.near]
    }

    /// The last `count` of those, which are the least likely to have this host's parent.
    pub fn farthest_near(&self, count: usize) -> &[HostId] {
        &self.near()[self.near.saturating_sub(count)..]
    }

    pub fn far(&self) -> &[HostId] {
        &self.neighbours[self.near..]
    }

    /// Whether the tree brings this host its pushes from `peer`. A root gets them from members.
    pub fn is_above(&self, cx: Context, peer: HostId) -> bool {
        self.parent.map_or_else(|| cx.chain.committee().has(peer), |parent| parent == peer)
    }

    /// Whether `peer` may push to this host unasked, even if it is no member.
    pub fn is_nearby(&self, peer: HostId) -> bool {
        self.parent == Some(peer) || self.uncles.contains(&peer) || self.near().contains(&peer)
    }

    /// Whether `peer` is a child or a leaf of this host.
    pub fn is_below(&self, peer: HostId) -> bool {
        self.leaves.contains(&peer) || self.children.contains(&peer)
    }

    /// Whether `peer` may ask this host to push to it.
    pub fn may_graft(&self, peer: HostId) -> bool {
        self.near().contains(&peer) || self.nephews.iter().any(|it| it.contains(&peer))
    }

    pub fn peers(&self) -> impl Iterator<Item = HostId> {
        let tree = [self.parent.as_slice(), &self.children, &self.leaves, &self.roots];
        let beside = [&self.uncles, &self.neighbours].into_iter().chain(&self.nephews);
        tree.into_iter().flatten().chain(beside.flatten()).copied()
    }
}

/// The distance between neighbours in one ring of `len` hosts. The near rings draw their distances
/// from bands that do not overlap, so a host's neighbours are distinct. Ring 0 joins adjacent
/// hosts, so a datacenter is connected whatever the other distances are.
fn ring_offset(seed: Digest, ring: u32, len: u32) -> u32 {
    let half = len.saturating_sub(1) / 2;
    let band = (NEAR_DISTANCE_MAX.min(half / 2) / NEAR_RINGS).max(1);
    let (from, width) = match ring {
        0 => (0, 1),
        1..NEAR_RINGS => (ring * band, band),
        _ => (half / 2, half.div_ceil(2).max(1)),
    };
    1 + from + (seed.word(0) % u64::from(width)) as u32
}

/// The seed of one part of the overlay, which is a ring or the tree. Each epoch changes the seed of
/// one part. No host therefore keeps its place for long, and yet a handover never makes the whole
/// fleet derive all its link keys again.
fn seed(chain: &Chain, part: u32, datacenter: u8) -> Digest {
    let generation = (chain.committee().epoch().0 + u64::from(part)) / u64::from(RINGS + 1);
    Digest::of("cordon overlay", &(chain.fleet().id(), part, generation, datacenter))
}
