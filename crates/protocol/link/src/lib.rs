//! Authenticated, encrypted messages over datagrams, with no handshake.
//!
//! The roster gives every host the key of every other, so even the first datagram between two hosts
//! can carry an exploit. A handshake and TCP's slow start would add about four round trips to the
//! time to protect the fleet. The link fetches only the lost parts of a long message; the protocols above it
//! resend whatever else they need. Like those protocols, this crate does no I/O and reads no clock.
//!
//! | Module | What it holds |
//! |---|---|
//! | this file | [`Link`], which caches each peer's key and puts the other modules together |
//! | `packet` | the type of an outgoing datagram, which bounds its size |
//! | `datagram` | the format and the encryption of one datagram |
//! | `derived_keys` | keys that an operator keeps between runs |
//! | `replay_window` | refusing a datagram that was recorded and sent again |
//! | `fast_clocks` | doing so after a restart, if the sender's clock is ahead |
//! | `own_clock` | doing so if the receiver's clock has been set back |
//! | `fragmented_message` | splitting a large message into erasure-coded shards |
//! | `reassembler` | putting a message together again |
//! | `repair`, `sent_messages` | fetching the shards of a long message that were lost |
//! | [`discovery`], `bootstrap` | finding hosts whose keys the caller does not have |
//! | `limits` | every size and limit, with its reason |

mod bootstrap;
mod datagram;
mod derived_keys;
pub mod discovery;
mod fast_clocks;
mod fragmented_message;
mod limits;
mod own_clock;
mod packet;
mod reassembler;
mod repair;
mod replay_window;
mod sent_messages;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cordon_ledger::{HostId, LinkKey, Time};
use lru::LruCache;
use zerocopy::FromBytes;

pub use bootstrap::{Bootstrap, BootstrapPeer};
pub use datagram::{Dropped, LinkSecret, WIRE_VERSION};
use datagram::{Encrypted, Header, SharedKey};
pub use derived_keys::{DerivedKeys, EncryptedKeys};
pub use fast_clocks::{Ahead, FastClocks, NotesVersion};
use fragmented_message::{CLOCK_NOTICE, WANT_SHARDS};
pub use fragmented_message::{Frame, WantShards};
pub use limits::{DATAGRAM_BYTES_MAX, MESSAGE_BYTES_MAX, OVERHEAD_BYTES};
pub use own_clock::Boot;
pub use packet::Packet;
use reassembler::Reassembler;
use repair::Repairs;
use replay_window::{Freshness, ReplayWindow, Timestamp};
pub use sent_messages::SentMessages;

struct Peer {
    key: LinkKey,
    shared: SharedKey,
    last_sent: Timestamp,
    received: ReplayWindow,
    /// Whether a datagram has come under this key while the log gave it to the peer.
    is_enrolled: bool,
    /// Whether a clock notice has raised `last_sent`, so that this host's clock cannot replace it.
    is_corrected: bool,
}

/// One host's or operator's end of its links with all its peers.
///
/// Every time that a link is given is by the system's clock, counted from 1970. Only those of repairs are not.
pub struct Link {
    me: HostId,
    secret: LinkSecret,
    derived: Option<Arc<DerivedKeys>>,
    started: Timestamp,
    /// How far this host's clock may have come in an earlier run. `started` is never less.
    earlier_clock: Timestamp,
    /// When this cache is full, the peer that was used least recently is evicted.
    peers: LruCache<HostId, Peer>,
    peers_max: usize,
    /// The highest timestamp accepted from each evicted peer. There is at most one item for each
    /// key that was ever enrolled. Items are kept by key as well as by id, so that a thief who
    /// sends a far-future timestamp under a stolen key cannot lock out the host's next key.
    evicted_floors: BTreeMap<(HostId, KeyPrefix), Timestamp>,
    /// The same for peers that only discovery has found. Anyone can invent those, so only the
    /// latest are kept.
    provisional_floors: LruCache<(HostId, KeyPrefix), Timestamp>,
    /// The last timestamp for each evicted peer that has sent a clock notice. There is at most one
    /// item for each key that was ever enrolled.
    evicted_corrections: BTreeMap<(HostId, KeyPrefix), Timestamp>,
    clock_notice: Option<(HostId, Packet)>,
    reassembler: Reassembler,
    repairs: Repairs,
    wanted: Option<WantShards>,
    /// The peers whose replay windows have grown since the last sweep.
    wide: BTreeSet<HostId>,
}

/// Enough of a key that nobody can find the secret of another key with the same prefix. A stranger
/// can still claim such a key, which is harmless because a floor is never lowered.
type KeyPrefix = [u8; 16];

fn prefix(key: LinkKey) -> KeyPrefix {
    std::array::from_fn(|at| key[at])
}

fn timestamp_of(clock: Time) -> Timestamp {
    clock.as_nanos().try_into().unwrap_or(Timestamp::MAX)
}

impl Link {
    /// The link refuses datagrams whose timestamps are not after `started`.
    pub fn new(me: HostId, secret: LinkSecret, peers_max: usize, started: Time) -> Self {
        Self {
            me,
            secret,
            derived: None,
            started: timestamp_of(started),
            earlier_clock: 0,
            peers: LruCache::unbounded(),
            peers_max,
            evicted_floors: BTreeMap::new(),
            provisional_floors: LruCache::unbounded(),
            evicted_corrections: BTreeMap::new(),
            clock_notice: None,
            reassembler: Reassembler::default(),
            repairs: Repairs::default(),
            wanted: None,
            wide: BTreeSet::new(),
        }
    }

    /// Sets how many peers' keys are cached, and evicts any beyond that.
    pub fn set_peers_max(&mut self, peers_max: usize) {
        self.peers_max = peers_max;
        while self.peers.len() > peers_max.max(1)
            && let Some((id, peer)) = self.peers.pop_lru()
        {
            self.save_floor(id, &peer);
        }
    }

    /// Takes keys from this table where it has them. It must have been derived from this link's secret.
    pub fn use_derived(&mut self, keys: Arc<DerivedKeys>) {
        self.derived = Some(keys);
    }

    /// Derives and caches the key for a peer now, so that no time is spent on it in an outbreak.
    pub fn warm(&mut self, peer: HostId, key: LinkKey) {
        if !self.touch_cached(peer, key) {
            self.cache(peer, self.derive(peer, key));
        }
    }

    /// Whether a datagram from `peer` can be decrypted without deriving a key.
    pub fn is_warm(&self, peer: HostId) -> bool {
        self.peers.contains(&peer)
    }

    /// The id in a datagram's header, which nothing has authenticated yet.
    pub fn claimed_sender(datagram: &[u8]) -> Option<HostId> {
        Header::ref_from_prefix(datagram).ok().map(|(header, _)| HostId(header.sender.get()))
    }

    /// Makes the datagram that carries `frame` to the peer `to`, whose public key is `key`.
    pub fn encrypt(&mut self, now: Time, to: HostId, key: LinkKey, frame: &Frame) -> Packet {
        // If our clock was far ahead at the start and has since been corrected, the old start time
        // would make us refuse every peer.
        self.started = self.started.min(timestamp_of(now)).max(self.earlier_clock);
        self.warm(to, key);
        let peer = self.peers.get_mut(&to).expect("warmed just now");
        peer.last_sent = timestamp_of(now).max(peer.last_sent.saturating_add(1));
        peer.shared.encrypt(self.me, peer.last_sent, frame.bytes())
    }

    /// Takes in a datagram. Returns its sender, and the message if this datagram completes one.
    pub fn open(
        &mut self,
        datagram: &mut [u8],
        key_of: impl FnOnce(HostId) -> Option<LinkKey>,
    ) -> Result<(HostId, Option<Vec<u8>>), Dropped> {
        let (from, frame) = self.decrypt(datagram, true, key_of)?;
        Ok((from, self.accept(from, frame)?))
    }

    /// Like [`Link::open`], for a peer that was found by discovery. The sender is given as the
    /// peer's provisional id, so its shards never join a message from the host whose id it claims.
    pub fn open_from(
        &mut self,
        peer: BootstrapPeer,
        datagram: &mut [u8],
    ) -> Result<(HostId, Option<Vec<u8>>), Dropped> {
        let (_, frame) =
            self.decrypt(datagram, false, |id| (id == peer.id).then_some(peer.link))?;
        Ok((peer.provisional_id, self.accept(peer.provisional_id, frame)?))
    }

    fn accept(&mut self, from: HostId, frame: &[u8]) -> Result<Option<Vec<u8>>, Dropped> {
        if frame.first() != Some(&WANT_SHARDS) {
            return self.reassembler.accept(from, frame);
        }
        self.wanted = Some(WantShards::read_from_bytes(frame).map_err(|_| Dropped::Malformed)?);
        Ok(None)
    }

    /// What the sender of the datagram that was just opened asks for, if anything. See [`SentMessages::answer`].
    pub fn take_wanted(&mut self) -> Option<WantShards> {
        self.wanted.take()
    }

    /// The requests to send for the lost parts of long messages. Call this after opening some datagrams, and at
    /// [`Link::next_repair`]. `now` is by any steady clock, and `is_behind` says whether datagrams wait to be read.
    pub fn repair(&mut self, now: Time, round_trip: Time, is_behind: bool) -> Vec<(HostId, Frame)> {
        self.repairs.advance(now, round_trip, is_behind, &self.reassembler)
    }

    pub fn next_repair(&self, now: Time) -> Option<Time> {
        let mut senders = self.long_senders(now, limits::REPAIR_GIVEN_UP_AFTER);
        senders.next().map(|_| now + limits::REPAIR_AFTER)
    }

    /// The senders of the incomplete long messages that [`Link::repair`] has seen grow `within` this long.
    pub fn long_senders(&self, now: Time, within: Time) -> impl Iterator<Item = HostId> {
        self.repairs.senders(now.checked_sub(within))
    }

    /// The clock notice to send back, if [`Link::open`] has just refused a datagram as too old.
    /// The notice tells a peer whose clock is behind which timestamp its datagrams must exceed.
    pub fn take_notice(&mut self) -> Option<(HostId, Packet)> {
        self.clock_notice.take()
    }

    /// Drops each incomplete message that has received no shard since the previous call, and narrows the replay windows.
    pub fn sweep(&mut self) {
        self.reassembler.drop_stalled();
        for id in std::mem::take(&mut self.wide) {
            self.peers.peek_mut(&id).into_iter().for_each(|peer| peer.received.narrow());
        }
    }

    fn decrypt<'a>(
        &mut self,
        datagram: &'a mut [u8],
        is_enrolled: bool,
        key_of: impl FnOnce(HostId) -> Option<LinkKey>,
    ) -> Result<(HostId, &'a [u8]), Dropped> {
        let datagram = Encrypted::parse(datagram)?;
        let (from, timestamp) = (HostId(datagram.header.sender.get()), datagram.header.timestamp);
        let key = key_of(from).filter(|_| from != self.me).ok_or(Dropped::Stranger)?;
        // A new peer is cached only once its datagram has proved authentic and fresh. Otherwise
        // forged or recorded datagrams could evict real peers.
        let mut uncached = (!self.touch_cached(from, key)).then(|| self.derive(from, key));
        let peer = uncached.as_mut().or(self.peers.peek_mut(&from)).expect("derived or cached");
        let frame = peer.shared.decrypt(datagram)?;
        peer.is_enrolled |= is_enrolled;
        // A clock notice is not checked for freshness, because a second copy changes nothing.
        if let [CLOCK_NOTICE, floor @ ..] = frame {
            let floor = Timestamp::from_le_bytes(floor.try_into().map_err(|_| Dropped::Malformed)?);
            if peer.last_sent <= floor {
                // Several programs may use one operator's key at once. The random step keeps them
                // from all choosing the same timestamps.
                peer.last_sent = floor.saturating_add(rand::random::<u16>().into());
                peer.is_corrected = true;
            }
            uncached.iter().for_each(|peer| self.save_correction(from, peer));
            return Err(Dropped::ClockNotice);
        }
        let freshness = peer.received.admit(timestamp.get());
        if freshness == Freshness::TooOld {
            let notice = [&[CLOCK_NOTICE], &peer.received.highest().to_le_bytes()[..]].concat();
            self.clock_notice = Some((from, peer.shared.encrypt(self.me, rand::random(), &notice)));
        }
        if freshness != Freshness::Fresh {
            return Err(Dropped::Replayed);
        }
        self.wide.extend(peer.received.is_wide().then_some(from));
        if let Some(peer) = uncached {
            self.cache(from, peer);
        }
        Ok((from, frame))
    }

    fn derive(&self, id: HostId, key: LinkKey) -> Peer {
        let kept = self.derived.as_ref().and_then(|keys| keys.get(id, key));
        let shared = kept.unwrap_or_else(|| self.secret.shared_with(key));
        let name = (id, prefix(key));
        let enrolled = self.evicted_floors.get(&name);
        let floor = enrolled.max(self.provisional_floors.peek(&name)).unwrap_or(&self.started);
        let received = ReplayWindow::above(*floor);
        let correction = self.evicted_corrections.get(&name).copied();
        let (last_sent, is_corrected) = (correction.unwrap_or(0), correction.is_some());
        let is_enrolled = enrolled.is_some() || is_corrected;
        Peer { key, shared, last_sent, received, is_enrolled, is_corrected }
    }

    /// Marks the peer as recently used, and returns whether it is cached with this key.
    fn touch_cached(&mut self, peer: HostId, key: LinkKey) -> bool {
        self.peers.get(&peer).is_some_and(|cached| cached.key == key)
    }

    fn cache(&mut self, id: HostId, peer: Peer) {
        if let Some(with_old_key) = self.peers.put(id, peer) {
            self.save_floor(id, &with_old_key);
        }
        self.set_peers_max(self.peers_max);
    }

    /// A search for witnesses evicts most of its peers before their notices arrive. If it forgot those, a
    /// host whose clock is behind would have every datagram to them refused.
    fn save_correction(&mut self, id: HostId, peer: &Peer) {
        if peer.is_corrected && peer.is_enrolled {
            self.evicted_corrections.insert((id, prefix(peer.key)), peer.last_sent);
        }
    }

    /// Keeps an evicted peer's highest timestamp, so that its old datagrams are still refused.
    fn save_floor(&mut self, id: HostId, peer: &Peer) {
        self.save_correction(id, peer);
        let (name, highest) = ((id, prefix(peer.key)), peer.received.highest());
        if highest == self.started {
            return;
        }
        let floor = if peer.is_enrolled {
            self.evicted_floors.entry(name).or_default()
        } else {
            self.provisional_floors.get_or_insert_mut(name, || highest)
        };
        *floor = highest.max(*floor);
        if self.provisional_floors.len() > limits::PROVISIONAL_FLOORS_MAX {
            self.provisional_floors.pop_lru();
        }
    }
}

#[cfg(test)]
mod tests;
