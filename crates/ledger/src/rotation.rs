//! How one committee becomes the next.
//!
//! A draw or a replacement nominates hosts. Each nominee, once caught up, accepts with a fresh
//! key. The block that fills the last seat is the handover: the old committee certifies it, and
//! the new one certifies the block after it. Until then the old committee keeps working.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{Accept, Committee, Digest, Epoch, Fleet, HostId, Member, PublicKey, draw};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nominee {
    pub host: HostId,
    /// Known once the host has accepted, or if it keeps its seat.
    pub key: Option<PublicKey>,
}

#[derive(Clone, Debug)]
pub(crate) struct Rotation {
    pub committee: Arc<Committee>,
    /// The committee before this one, or this one if it is the first.
    pub outgoing: Arc<Committee>,
    /// Empty unless a handover is under way.
    pub nominees: Vec<Nominee>,
    pub draws: u64,
    seed: Digest,
    /// Everyone seated, nominated or passed over since the last whole draw.
    taken: BTreeSet<HostId>,
}

impl Rotation {
    pub fn first(fleet: &Fleet) -> Self {
        let seed = fleet.charter().seed;
        let hosts = draw::committee(fleet, seed);
        let member = |&host: &HostId| Some(Member { host, key: fleet.get(host)?.first_term() });
        let members = hosts.iter().filter_map(member).collect();
        let committee = Arc::new(Committee::new(Epoch(0), members));
        let (outgoing, taken) = (committee.clone(), hosts.into_iter().collect());
        Self { committee, outgoing, nominees: Vec::new(), draws: 0, seed, taken }
    }

    pub fn draw(&mut self, fleet: &Fleet, entropy: Digest) {
        self.draws += 1;
        self.seed = Digest::of("cordon draw", &(self.seed, entropy));
        let hosts = draw::committee(fleet, self.seed);
        if hosts.len() == self.committee.size() {
            self.nominees = hosts.iter().map(|&host| Nominee { host, key: None }).collect();
            self.taken = hosts.into_iter().collect();
        }
    }

    /// Who would take `host`'s place in the next committee, if it has one there to lose.
    pub fn substitute(&self, fleet: &Fleet, host: HostId) -> Option<HostId> {
        let in_next = match self.nominees.as_slice() {
            [] => self.committee.has(host),
            nominees => nominees.iter().any(|nominee| nominee.host == host),
        };
        in_next.then(|| draw::one(fleet, self.seed, &self.taken))?
    }

    pub fn replace(&mut self, fleet: &Fleet, host: HostId) {
        let Some(substitute) = self.substitute(fleet, host) else { return };
        if self.nominees.is_empty() {
            let stay = |member: &Member| Nominee { host: member.host, key: Some(member.key) };
            self.nominees = self.committee.members().iter().map(stay).collect();
        }
        for nominee in self.nominees.iter_mut().filter(|nominee| nominee.host == host) {
            *nominee = Nominee { host: substitute, key: None };
        }
        self.taken.insert(substitute);
    }

    pub fn awaits(&self, host: HostId) -> bool {
        self.nominees.contains(&Nominee { host, key: None })
    }

    pub fn accept(&mut self, accept: &Accept) {
        for nominee in self.nominees.iter_mut().filter(|nominee| nominee.host == accept.host) {
            nominee.key = Some(accept.key);
        }
    }

    /// Called at the end of each block.
    pub fn hand_over_if_complete(&mut self) {
        let member = |nominee: &Nominee| Some(Member { host: nominee.host, key: nominee.key? });
        if let Some(members) = self.nominees.iter().map(member).collect::<Option<Vec<_>>>()
            && !members.is_empty()
        {
            self.outgoing = self.committee.clone();
            self.committee = Committee::new(self.committee.epoch().next(), members).into();
            self.nominees.clear();
        }
    }
}
