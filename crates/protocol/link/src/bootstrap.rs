//! The asking side of discovery: the addresses to try, and the peers that have answered.
//!
//! Anyone can answer a query, and can claim any id. A peer that the log does not confirm therefore
//! gets a provisional id, which no host has. Its messages are delivered under that id, so they are
//! never mistaken for those of the host that it claims to be.

use std::collections::VecDeque;
use std::net::SocketAddr;

use cordon_ledger::{Digest, Fleet, HostId, LinkKey};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::discovery::{Answer, EnrolmentState, Question, answer_heading};
use crate::limits::{
    ADDRESSES_MAX, ASKED_ADDRESSES_MAX, BOOTSTRAP_PEERS_MAX, LEARNED_ADDRESSES_MAX,
};
use crate::{Packet, WIRE_VERSION};

/// A peer that has answered a query. Only its address has been verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BootstrapPeer {
    /// The id under which the caller sees this peer's messages, and sends to it.
    pub provisional_id: HostId,
    /// The id that the peer claims, and puts in its datagrams.
    pub id: HostId,
    pub link: LinkKey,
    pub address: SocketAddr,
}

impl BootstrapPeer {
    /// Whether the log has a host with this id, key and address, which confirms the peer's claim.
    pub fn is_enrolled(&self, fleet: &Fleet) -> bool {
        fleet
            .get(self.id)
            .is_some_and(|host| (host.link(), host.address()) == (self.link, self.address))
    }

    /// Whether the log has this id and key, so that the peer's datagrams are that host's, wherever it is.
    pub fn has_enrolled_key(&self, fleet: &Fleet) -> bool {
        fleet.get(self.id).is_some_and(|host| host.link() == self.link)
    }
}

pub struct Bootstrap {
    fleet: Digest,
    /// The random key from which each query's nonce is derived.
    secret: [u8; 32],
    /// The addresses that the caller supplied. Liars cannot displace these, and they are asked in
    /// turn.
    seeds: VecDeque<SocketAddr>,
    learned: Vec<SocketAddr>,
    /// The addresses that were last asked, with their nonces, oldest first.
    asked: VecDeque<(u64, SocketAddr)>,
    /// The same for `WhoIsAway`, until the answer comes.
    asked_for_hints: VecDeque<(u64, SocketAddr)>,
    peers: Vec<BootstrapPeer>,
}

impl Bootstrap {
    pub fn new(fleet: Digest, mut seeds: Vec<SocketAddr>) -> Self {
        seeds.shuffle(&mut rand::rng());
        let (learned, asked, asked_for_hints, peers) = Default::default();
        Self {
            fleet,
            secret: rand::random(),
            seeds: seeds.into(),
            learned,
            asked,
            asked_for_hints,
            peers,
        }
    }

    /// Adds an address at which there may be a host.
    pub fn learn(&mut self, address: SocketAddr) {
        if self.learned.contains(&address) || self.seeds.contains(&address) {
            return;
        }
        if self.learned.len() == LEARNED_ADDRESSES_MAX {
            self.learned.swap_remove(rand::rng().random_range(..LEARNED_ADDRESSES_MAX));
        }
        self.learned.push(address);
    }

    /// The addresses to ask next: up to `count` random learned ones, and the next `count` seeds.
    pub fn next_addresses(&mut self, count: usize) -> Vec<SocketAddr> {
        let mut addresses = self.learned.iter().copied().sample(&mut rand::rng(), count);
        addresses.extend(self.seeds.iter().take(count));
        self.seeds.rotate_left(count.min(self.seeds.len()));
        addresses
    }

    /// The datagram that puts `question` to whoever is at `address`.
    pub fn query(&mut self, address: SocketAddr, question: &Question) -> Option<Packet> {
        let nonce = self.nonce(address);
        let asked = match question {
            Question::WhoIsAway => &mut self.asked_for_hints,
            _ => &mut self.asked,
        };
        asked.retain(|&(other, _)| other != nonce);
        if asked.len() == ASKED_ADDRESSES_MAX {
            asked.pop_front();
        }
        asked.push_back((nonce, address));
        question.to_datagram(self.fleet, nonce)
    }

    /// Only a peer that has received our query at this address can know the nonce.
    fn nonce(&self, address: SocketAddr) -> u64 {
        Digest::of("cordon query", &(self.secret, address)).word(0)
    }

    /// The wire version of the host at `source`, if the datagram answers our query and that version is
    /// not ours. Nothing else in such an answer can be read.
    pub fn other_version(&self, source: SocketAddr, datagram: &[u8]) -> Option<u8> {
        let (nonce, version) = answer_heading(datagram)?;
        (version != WIRE_VERSION && nonce == self.nonce(source)).then_some(version)
    }

    /// Records the peer that sent an answer. Returns `None` unless the datagram answers a query.
    /// NAT may have changed its `source`, so the peer gets the address that was asked. A new peer that
    /// `fleet` confirms needs no provisional id, so it is not recorded, and is returned with its real id in both fields.
    pub fn on_answer(
        &mut self,
        fleet: Option<&Fleet>,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Option<(BootstrapPeer, Answer)> {
        let (nonce, answer) = Answer::from_datagram(datagram)?;
        let asked = self.asked.iter().find(|asked| asked.0 == nonce).map(|asked| asked.1);
        let address = asked.or((nonce == self.nonce(source)).then_some(source))?;
        answer.addresses.iter().take(ADDRESSES_MAX).for_each(|&address| self.learn(address));
        let mut peer =
            BootstrapPeer { provisional_id: answer.id, id: answer.id, link: answer.link, address };
        let place = match self.peers.iter().position(|peer| peer.address == address) {
            Some(place) => place,
            None if fleet.is_some_and(|fleet| peer.is_enrolled(fleet)) => {
                return Some((peer, answer));
            }
            None if self.peers.len() == BOOTSTRAP_PEERS_MAX => {
                rand::rng().random_range(..BOOTSTRAP_PEERS_MAX)
            }
            None => self.peers.len(),
        };
        peer.provisional_id = HostId::provisional(place as u8);
        self.peers.splice(place..self.peers.len().min(place + 1), [peer]);
        Some((peer, answer))
    }

    /// The hosts that are said to be away, if the datagram answers our `WhoIsAway`. The first is its sender, at the
    /// address that was asked. A query counts for one answer, so a liar cannot give hints at will.
    pub fn on_hints(&mut self, datagram: &[u8]) -> Option<Vec<(HostId, SocketAddr)>> {
        let (nonce, answer) = Answer::from_datagram(datagram)?;
        let Some(EnrolmentState::Away(hints)) = answer.state else { return None };
        let place = self.asked_for_hints.iter().position(|asked| asked.0 == nonce);
        let asked = place.and_then(|place| self.asked_for_hints.remove(place));
        let Some((_, address)) = asked else { return Some(Vec::new()) };
        Some([(answer.id, address)].into_iter().chain(hints).take(1 + ADDRESSES_MAX).collect())
    }

    pub fn peers(&self) -> &[BootstrapPeer] {
        &self.peers
    }

    pub fn by_provisional_id(&self, id: HostId) -> Option<BootstrapPeer> {
        self.peers.iter().copied().find(|peer| peer.provisional_id == id)
    }

    /// The peer that an encrypted datagram from `source` claims to be from.
    pub fn sender_of(&self, source: SocketAddr, datagram: &[u8]) -> Option<BootstrapPeer> {
        let id = crate::Link::claimed_sender(datagram)?;
        self.peers.iter().copied().find(|peer| (peer.address, peer.id) == (source, id))
    }

    /// A peer whose key may open a datagram that has come from an unexpected address. It is drawn among those that
    /// claim the sender's id, so that liars can neither make a datagram cost many keys, nor always be the one tried.
    pub fn guess_sender(&self, datagram: &[u8]) -> Option<BootstrapPeer> {
        let id = crate::Link::claimed_sender(datagram)?;
        self.peers.iter().copied().filter(|peer| peer.id == id).choose(&mut rand::rng())
    }

    /// Forgets the peers and the learned addresses, and keeps the seeds.
    pub fn clear(&mut self) {
        (self.learned, self.peers) = (Vec::new(), Vec::new());
    }
}
