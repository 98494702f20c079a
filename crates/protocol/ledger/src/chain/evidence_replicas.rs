//! Which hosts keep the evidence for a signature, so that an audit can replay it.

use crate::committees::draw::rank;
use crate::limits::{EVIDENCE_REPLICAS, HOSTS_PER_SEAT_WITH_SPARES_MAX, OUTSIDE_REPLICAS_MIN};
use crate::{Chain, Digest, HostId, Signature};

impl Chain {
    /// The hosts that keep a signature's evidence in addition to the members, in case every member
    /// loses it.
    ///
    /// In a small fleet the draw may hit only the members that ordered it, or the present ones. *Spare* replicas then follow the drawn ones.
    pub fn evidence_replicas(&self, signature: Signature) -> Vec<HostId> {
        let mut replicas = self.drawn_replicas(signature).to_vec();
        if self.has_spare_replicas()
            && let Some(index) = self.services().ordered_at(signature)
        {
            let certifiers = self.certifiers(index);
            let is_new =
                |host, earlier: &[HostId]| !earlier.contains(&host) && !certifiers.contains(&host);
            // The second round adds hosts only once some certifiers have left.
            for inside in [certifiers, &Vec::from_iter(self.committee().hosts())] {
                let distinct =
                    (0..replicas.len()).filter(|&at| is_new(replicas[at], &replicas[..at]));
                let keepers = distinct.map(|at| replicas[at]).chain(certifiers.iter().copied());
                let outside = keepers.filter(|it| !inside.contains(it) && self.fleet.has(*it));
                for _ in outside.take(OUTSIDE_REPLICAS_MIN).count()..OUTSIDE_REPLICAS_MIN {
                    let others = self.fleet.hosts();
                    let others = others.filter(|it| !inside.contains(it) && is_new(*it, &replicas));
                    replicas.extend(others.min_by_key(|it| rank(seed_of(signature), it.0.into())));
                }
            }
        }
        replicas
    }

    /// Whether any host may be an evidence replica, and its share may change with any other that joins or leaves.
    pub fn has_spare_replicas(&self) -> bool {
        self.fleet.count() <= HOSTS_PER_SEAT_WITH_SPARES_MAX * self.committee().size()
    }

    /// These replicas are founders, so that the answer seldom changes. A founder that has left is
    /// succeeded by an archivist. That archivist is chosen by rendezvous hashing (Thaler and
    /// Ravishankar, 1998), so a change of archivists moves the evidence of few signatures.
    fn drawn_replicas(&self, signature: Signature) -> [HostId; EVIDENCE_REPLICAS] {
        let (digest, founders) = (seed_of(signature), self.fleet.roster().count() as u32);
        std::array::from_fn(|which| {
            let founder = founding_replica(signature, which, founders);
            let by_rank = |host: &HostId| rank(digest, (which as u64) << 32 | u64::from(host.0));
            let successor = || self.archivists().iter().copied().min_by_key(by_rank);
            if self.fleet.has(founder) { founder } else { successor().unwrap_or(founder) }
        })
    }

    /// Whether `host` is among the evidence replicas of `signature`. Every host asks this about
    /// every signature, so most hosts are ruled out before the replicas are computed.
    pub fn is_evidence_replica(&self, host: HostId, signature: Signature) -> bool {
        let founders = self.fleet.roster().count() as u32;
        let is_chosen = |which| founding_replica(signature, which, founders) == host;
        let may_be = (0..EVIDENCE_REPLICAS).any(is_chosen)
            || self.has_spare_replicas()
            || (self.fleet.changes() > 0 && self.archivists().contains(&host));
        may_be && self.evidence_replicas(signature).contains(&host)
    }
}

/// A bug's name is a hash already.
fn seed_of(signature: Signature) -> Digest {
    let mut seed = Digest::default();
    seed.0[..16].copy_from_slice(&signature.bug);
    seed
}

fn founding_replica(signature: Signature, which: usize, founders: u32) -> HostId {
    let number = (which as u64) << 32 | u64::from(signature.build.0);
    HostId(rank(seed_of(signature), number) as u32 % founders)
}
