//! Who talks to whom. Every host derives it from the roster, so there is nothing to maintain,
//! nothing to repair after a failure, and no way for a liar to choose its place.

use cordon_ledger::{Chain, Digest, HostId, Shuffle};

/// A host is stranded until its next poll only if all its sources are bad: two parents and 16
/// neighbours. With 30% bad that is 0.3^18, or one host in 60,000 outbreaks of 40,000 hosts.
const TREES: u64 = 2;
/// Each ring gives a host two neighbours, one on either side. The last spans the whole fleet.
const RINGS: u64 = 8;
/// Three hops reach 4,368 hosts.
const FAN_OUT: u32 = 16;
/// Besides the members of its own datacenter, this many seed each root.
const SEEDERS: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct Overlay {
    pub parents: Vec<HostId>,
    pub children: Vec<HostId>,
    /// Symmetric: this host is a neighbour of each of them.
    pub neighbours: Vec<HostId>,
    /// The roots that this host pushes to, if it is a member.
    pub seeds: Vec<HostId>,
}

impl Overlay {
    pub fn derive(chain: &Chain, me: HostId) -> Self {
        let fleet = chain.fleet();
        let mut overlay = Self::default();
        let Some((datacenter, position)) = fleet.place(me) else { return overlay };
        let len = fleet.positions(datacenter);
        for tree in 0..TREES {
            // A forest in heap order: ranks below FAN_OUT are its roots.
            let shuffle = Shuffle::new(seed(chain, tree, datacenter), len);
            let at = |rank| fleet.at(datacenter, shuffle.at(rank));
            let rank = shuffle.rank_of(position);
            overlay.parents.extend((rank / FAN_OUT).checked_sub(1).map(at));
            let first = (rank + 1).saturating_mul(FAN_OUT);
            overlay.children.extend((first..first.saturating_add(FAN_OUT).min(len)).map(at));
        }
        for ring in 0..RINGS {
            let local = ring + 1 < RINGS;
            let (len, position) = if local { (len, position) } else { (fleet.ids(), me.0) };
            let seed = seed(chain, TREES + ring, if local { datacenter } else { 0 });
            let offset = 1 + (seed.word(0) % u64::from(len.max(2) - 1)) as u32;
            for side in [position + offset, position + len - offset % len] {
                let host =
                    if local { fleet.at(datacenter, side % len) } else { HostId(side % len) };
                if host != me && !overlay.neighbours.contains(&host) {
                    overlay.neighbours.push(host);
                }
            }
        }
        overlay.seeds = seeds(chain, me, datacenter);
        overlay
    }

    pub fn peers(&self) -> impl Iterator<Item = HostId> {
        [&self.parents, &self.children, &self.seeds, &self.neighbours]
            .into_iter()
            .flatten()
            .copied()
    }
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
        let len = fleet.positions(datacenter);
        for tree in 0..TREES {
            let shuffle = Shuffle::new(seed(chain, tree, datacenter), len);
            let ranks = 0..FAN_OUT.min(len);
            roots.extend(ranks.map(|rank| (datacenter, fleet.at(datacenter, shuffle.at(rank)))));
        }
    }
    let mine =
        |root: usize| (0..SEEDERS).any(|k| (root + k * seats / SEEDERS) % seats == seat.index());
    let far = roots.iter().enumerate().filter(|(root, (dc, _))| *dc != home && mine(*root));
    let near = roots.iter().filter(|(dc, _)| *dc == home);
    far.map(|(_, root)| root).chain(near).map(|(_, host)| *host).collect()
}
