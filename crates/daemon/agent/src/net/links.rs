//! The host's end of the encrypted link, under each identity that it has.
//!
//! There is nearly always one. While keys are being renewed, the host cannot know which of them a
//! peer has: either log may lack the update, and a peer ignores any other key than the one in its
//! log. So each datagram is sent under every identity, and any of them may open one that arrives.

use cordon_ledger::{HostId, LinkKey, Time};
use cordon_link::{Dropped, Frame, Link, Packet, WantShards};

/// Oldest first, and never empty.
pub(crate) struct Links(pub Vec<Link>);

impl Links {
    pub fn encrypt(&mut self, now: Time, to: HostId, key: LinkKey, frame: &Frame) -> Vec<Packet> {
        self.0.iter_mut().map(|link| link.encrypt(now, to, key, frame)).collect()
    }

    /// Calls `open` with each link until one finds the datagram authentic. A datagram that is not
    /// authentic is left as it was, because its tag is checked before it is decrypted.
    pub fn open<T>(
        &mut self,
        open: impl FnMut(&mut Link) -> Result<T, Dropped>,
    ) -> Result<T, Dropped> {
        let mut outcomes = self.0.iter_mut().map(open);
        outcomes.find(|it| !matches!(it, Err(Dropped::Forged))).unwrap_or(Err(Dropped::Forged))
    }

    pub fn take_notice(&mut self) -> Option<(HostId, Packet)> {
        self.0.iter_mut().find_map(Link::take_notice)
    }

    pub fn is_warm(&self, peer: HostId) -> bool {
        self.0.iter().all(|link| link.is_warm(peer))
    }

    pub fn warm(&mut self, peer: HostId, key: LinkKey) {
        self.0.iter_mut().for_each(|link| link.warm(peer, key));
    }

    pub fn set_peers_max(&mut self, peers_max: usize) {
        self.0.iter_mut().for_each(|link| link.set_peers_max(peers_max));
    }

    pub fn take_wanted(&mut self) -> Option<WantShards> {
        self.0.iter_mut().find_map(Link::take_wanted)
    }

    pub fn repair(&mut self, now: Time, round_trip: Time, is_behind: bool) -> Vec<(HostId, Frame)> {
        self.0.iter_mut().flat_map(|link| link.repair(now, round_trip, is_behind)).collect()
    }

    pub fn next_repair(&self, now: Time) -> Option<Time> {
        self.0.iter().filter_map(|link| link.next_repair(now)).min()
    }

    pub fn sweep(&mut self) {
        self.0.iter_mut().for_each(Link::sweep);
    }
}
