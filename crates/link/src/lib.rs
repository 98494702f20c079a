//! Authenticated, encrypted messages of any size over datagrams, with no handshake.
//!
//! The roster gives every host every other's key, so the first packet to a stranger can already
//! carry an exploit: a handshake and a slow start would cost four round trips that the worm does
//! not wait for. Each datagram is a NaCl box. A message too large for one becomes a parcel of
//! erasure-coded shards. Nothing is acknowledged here; the protocol above resends what matters.
//!
//! Like the protocol, this crate does no I/O.

mod parcel;
mod session;

use cordon_ledger::{HostId, LinkKey};
use crypto_box::aead::AeadInPlace;
use crypto_box::{ChaChaBox, Nonce, PublicKey, SecretKey};
use lru::LruCache;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use parcel::Parcels;
pub use parcel::{Frame, MESSAGE_BYTES_MAX};
use session::Seen;

/// Fits an MTU of 1500 under IPv6 too.
pub const DATAGRAM_BYTES_MAX: usize = 1452;
/// Changes whenever an older host would misread a packet rather than ignore it.
const VERSION: u8 = 1;
const TAG_BYTES: usize = 16;
/// What a datagram adds to its frame.
pub const OVERHEAD_BYTES: usize = size_of::<Header>() + TAG_BYTES;
const FRAME_BYTES_MAX: usize = DATAGRAM_BYTES_MAX - OVERHEAD_BYTES;

/// Sent in the clear, and authenticated by being the nonce.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    version: u8,
    sender: U32,
    /// Random, and drawn again whenever the counter starts over.
    session: U64,
    counter: U32,
}

impl Header {
    fn nonce(&self) -> Nonce {
        let mut nonce = Nonce::default();
        nonce[..size_of::<Self>()].copy_from_slice(self.as_bytes());
        nonce
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Dropped {
    #[error("truncated")]
    Truncated,
    #[error("oversized")]
    Oversized,
    #[error("version")]
    Version,
    #[error("stranger")]
    Stranger,
    #[error("forged")]
    Forged,
    #[error("replayed")]
    Replayed,
    #[error("malformed")]
    Malformed,
}

#[derive(Clone)]
pub struct LinkSecret(SecretKey);

impl LinkSecret {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SecretKey::from_bytes(seed))
    }

    pub fn public(&self) -> LinkKey {
        self.0.public_key().to_bytes()
    }
}

struct Peer {
    key: LinkKey,
    shared: ChaChaBox,
    session: u64,
    counter: u32,
    seen: Seen,
}

impl Peer {
    /// Costs one X25519 multiplication, about 50 µs: the reason why peers are cached.
    fn new(key: LinkKey, secret: &LinkSecret) -> Self {
        let shared = ChaChaBox::new(&PublicKey::from_bytes(key), &secret.0);
        Self { key, shared, session: rand::random(), counter: 0, seen: Seen::default() }
    }
}

pub struct Link {
    me: HostId,
    secret: LinkSecret,
    peers: LruCache<HostId, Peer>,
    peers_max: usize,
    parcels: Parcels,
}

impl Link {
    pub fn new(me: HostId, secret: LinkSecret, peers_max: usize) -> Self {
        Self { me, secret, peers: LruCache::unbounded(), peers_max, parcels: Parcels::default() }
    }

    pub fn set_peers_max(&mut self, peers_max: usize) {
        self.peers_max = peers_max;
        while self.peers.len() > peers_max.max(1) {
            self.peers.pop_lru();
        }
    }

    /// Who a datagram claims to be from. Not yet authenticated.
    pub fn claimed_sender(datagram: &[u8]) -> Option<HostId> {
        Header::ref_from_prefix(datagram).ok().map(|(header, _)| HostId(header.sender.get()))
    }

    /// Derives the key for a peer now, so that an outbreak will not have to.
    pub fn warm(&mut self, peer: HostId, key: LinkKey) {
        if !self.knows(peer, key) {
            self.remember(peer, Peer::new(key, &self.secret));
        }
    }

    /// Whether a packet from `peer` can be opened without deriving a key.
    pub fn is_warm(&self, peer: HostId) -> bool {
        self.peers.contains(&peer)
    }

    fn knows(&mut self, peer: HostId, key: LinkKey) -> bool {
        self.peers.get(&peer).is_some_and(|known| known.key == key)
    }

    fn remember(&mut self, id: HostId, peer: Peer) {
        self.peers.put(id, peer);
        self.set_peers_max(self.peers_max);
    }

    /// Gives up on the parcels that have had no shard since the last call. Call it now and then.
    pub fn sweep(&mut self) {
        self.parcels.sweep();
    }

    pub fn seal(&mut self, to: HostId, key: LinkKey, frame: &Frame) -> Vec<u8> {
        self.warm(to, key);
        let peer = self.peers.get_mut(&to).expect("warmed just now");
        if peer.counter == u32::MAX {
            (peer.session, peer.counter) = (rand::random(), 0);
        }
        peer.counter += 1;
        let header = Header {
            version: VERSION,
            sender: self.me.0.into(),
            session: peer.session.into(),
            counter: peer.counter.into(),
        };
        let mut datagram = [header.as_bytes(), &[0; TAG_BYTES], frame.bytes()].concat();
        let (tag, body) = datagram[size_of::<Header>()..].split_at_mut(TAG_BYTES);
        let sealed = peer.shared.encrypt_in_place_detached(&header.nonce(), &[], body);
        tag.copy_from_slice(&sealed.expect("a box without associated data cannot fail"));
        datagram
    }

    /// The sender, and the message if this datagram completes one.
    pub fn open(
        &mut self,
        datagram: &mut [u8],
        key_of: impl FnOnce(HostId) -> Option<LinkKey>,
    ) -> Result<(HostId, Option<Vec<u8>>), Dropped> {
        if datagram.len() > DATAGRAM_BYTES_MAX {
            return Err(Dropped::Oversized);
        }
        let (header, rest) = Header::mut_from_prefix(datagram).map_err(|_| Dropped::Truncated)?;
        let (tag, frame) = rest.split_first_chunk_mut::<TAG_BYTES>().ok_or(Dropped::Truncated)?;
        if header.version != VERSION {
            return Err(Dropped::Version);
        }
        let from = HostId(header.sender.get());
        let key = key_of(from).filter(|_| from != self.me).ok_or(Dropped::Stranger)?;
        // A forgery must not push a real peer out of the cache, so a new one waits outside it.
        let mut newcomer = (!self.knows(from, key)).then(|| Peer::new(key, &self.secret));
        let peer = newcomer.as_mut().or(self.peers.peek_mut(&from)).expect("new or known");
        peer.shared
            .decrypt_in_place_detached(&header.nonce(), &[], frame, (&*tag).into())
            .map_err(|_| Dropped::Forged)?;
        if !peer.seen.first_time(header.session.get(), header.counter.get()) {
            return Err(Dropped::Replayed);
        }
        if let Some(peer) = newcomer {
            self.remember(from, peer);
        }
        Ok((from, self.parcels.accept(from, frame)?))
    }
}

#[cfg(test)]
mod tests;
