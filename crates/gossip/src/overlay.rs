//! Who talks to whom. Every host derives it from the roster, so there is nothing to maintain,
//! nothing to repair after a failure, and no way for a liar to choose its place.
//!
//! Hosts that are close in the roster are taken to be close on the network, as in an inventory
//! that goes rack by rack. Most packets stay that close. Half of a host's neighbours are far from
//! it, so that a rack in the enemy's hands surrounds nobody.

use cordon_ledger::{Chain, Digest, HostId, Shuffle};

/// A host is stranded until its next poll only if all its sources are bad: two parents and 16
/// neighbours. With 30% bad that is 0.3^18, or one host in 60,000 outbreaks of 40,000 hosts.
const TREES: u64 = 2;
/// Each ring gives a host two neighbours, one on either side. The first stay within `NEAR`
/// positions, the last spans the fleet, and the others span the datacenter.
const RINGS: u64 = 8;
const NEAR_RINGS: u64 = 4;
const NEAR: u32 = 48;
/// The size of a group, and the fan-out among the groups' heads: three hops reach 4,352 hosts.
const FAN_OUT: u32 = 16;
/// Besides the members of its own datacenter, this many seed each root.
const SEEDERS: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct Overlay {
    pub parents: Vec<HostId>,
    pub children: Vec<HostId>,
    /// Nearest first. Symmetric: this host is a neighbour of each of them.
    pub neighbours: Vec<HostId>,
    /// The roots that this host pushes to, if it is a member.
    pub seeds: Vec<HostId>,
    near: usize,
}

/// Cuts a datacenter into groups of consecutive positions. Each group's head pushes to the rest
/// of it, and the heads form a forest in heap order, whose roots are the ranks below `FAN_OUT`.
struct Tree {
    len: u32,
    start: u32,
    groups: u32,
    ranks: Shuffle,
}

impl Tree {
    fn new(chain: &Chain, tree: u64, datacenter: u8) -> Self {
        let (len, seed) = (chain.fleet().positions(datacenter), seed(chain, tree, datacenter));
        let groups = len.div_ceil(FAN_OUT);
        // Odd in one tree and even in the other, so that the two seldom share a head.
        let start =
            ((seed.word(2) % u64::from(len.div_ceil(2).max(1))) * 2 + tree) as u32 % len.max(1);
        Self { len, start, groups, ranks: Shuffle::new(seed, groups) }
    }

    fn position(&self, offset: u32) -> u32 {
        (self.start + offset) % self.len
    }

    fn head(&self, rank: u32) -> u32 {
        self.position(self.ranks.at(rank) * FAN_OUT)
    }

    fn heads(&self, from_rank: u32) -> impl Iterator<Item = u32> {
        (from_rank..from_rank.saturating_add(FAN_OUT).min(self.groups)).map(|rank| self.head(rank))
    }

    /// A position's parent, unless it is a root, and its children, other heads first.
    fn family(&self, position: u32) -> (Option<u32>, Vec<u32>) {
        let offset = (position + self.len - self.start) % self.len;
        let rank = self.ranks.rank_of(offset / FAN_OUT);
        if !offset.is_multiple_of(FAN_OUT) {
            return (Some(self.head(rank)), Vec::new());
        }
        let group =
            (offset + 1..(offset + FAN_OUT).min(self.len)).map(|offset| self.position(offset));
        let parent = (rank / FAN_OUT).checked_sub(1).map(|rank| self.head(rank));
        (parent, self.heads((rank + 1).saturating_mul(FAN_OUT)).chain(group).collect())
    }
}

impl Overlay {
    pub fn derive(chain: &Chain, me: HostId) -> Self {
        let fleet = chain.fleet();
        let mut overlay = Self::default();
        let Some((datacenter, position)) = fleet.place(me) else { return overlay };
        let (len, at) = (fleet.positions(datacenter), |position| fleet.at(datacenter, position));
        for tree in 0..TREES {
            let (parent, children) = Tree::new(chain, tree, datacenter).family(position);
            overlay.parents.extend(parent.map(at));
            overlay.children.extend(children.into_iter().map(at));
        }
        for ring in 0..RINGS {
            let local = ring + 1 < RINGS;
            let (len, position) = if local { (len, position) } else { (fleet.ids(), me.0) };
            let offset = ring_offset(
                seed(chain, TREES + ring, if local { datacenter } else { 0 }),
                ring,
                len,
            );
            for side in [position + offset, position + len - offset % len] {
                let host = if local { at(side % len) } else { HostId(side % len) };
                if host != me && !overlay.neighbours.contains(&host) {
                    overlay.neighbours.push(host);
                    overlay.near += usize::from(ring < NEAR_RINGS);
                }
            }
        }
        overlay.seeds = seeds(chain, me, datacenter);
        overlay
    }

    /// The neighbours that are a few positions away.
    pub fn near(&self) -> &[HostId] {
        &self.neighbours[..self.near]
    }

    pub fn peers(&self) -> impl Iterator<Item = HostId> {
        [&self.parents, &self.children, &self.seeds, &self.neighbours]
            .into_iter()
            .flatten()
            .copied()
    }
}

/// The local rings draw from bands that do not overlap, so a host's neighbours are distinct.
fn ring_offset(seed: Digest, ring: u64, len: u32) -> u32 {
    let half = u64::from(len.saturating_sub(1) / 2);
    let near = u64::from(NEAR).min(half * NEAR_RINGS / (RINGS - 1)).max(NEAR_RINGS);
    let (from, width) = match ring.checked_sub(NEAR_RINGS) {
        None => (ring * (near / NEAR_RINGS), near / NEAR_RINGS),
        Some(wide) if ring + 1 < RINGS => {
            let width = (half.saturating_sub(near) / (RINGS - 1 - NEAR_RINGS)).max(1);
            (near + wide * width, width)
        }
        Some(_) => (half / 2, half.div_ceil(2).max(1)),
    };
    (1 + from + seed.word(0) % width) as u32
}

/// Each epoch redraws one tree or ring, so no place is held for long, and yet a handover never
/// has the whole fleet deriving new keys at once.
fn seed(chain: &Chain, part: u64, datacenter: u8) -> Digest {
    let generation = (chain.committee().epoch().0 + part) / (TREES + RINGS);
    Digest::of("cordon overlay", &(chain.fleet().id(), part, generation, datacenter))
}

/// Far datacenters come first, since their packets have longer to go.
fn seeds(chain: &Chain, me: HostId, home: u8) -> Vec<HostId> {
    let (fleet, committee) = (chain.fleet(), chain.committee());
    let Some(seat) = committee.seat_of(me) else { return Vec::new() };
    let seats = committee.size();
    let mut roots = Vec::new();
    for datacenter in 0..fleet.datacenters() {
        for tree in (0..TREES).map(|tree| Tree::new(chain, tree, datacenter)) {
            roots
                .extend(tree.heads(0).map(|position| (datacenter, fleet.at(datacenter, position))));
        }
    }
    let mine =
        |root: usize| (0..SEEDERS).any(|k| (root + k * seats / SEEDERS) % seats == seat.index());
    let far = roots.iter().enumerate().filter(|(root, (dc, _))| *dc != home && mine(*root));
    let near = roots.iter().filter(|(dc, _)| *dc == home);
    far.map(|(_, root)| root).chain(near).map(|(_, host)| *host).collect()
}
