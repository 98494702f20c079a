//! The format and the encryption of one datagram: a header, a tag, and an encrypted frame.
//!
//! The tag and the frame are a NaCl box, in the variant that libsodium calls
//! `crypto_box_curve25519xchacha20poly1305`.

use cordon_ledger::{Digest, HostId, LinkKey};
use crypto_secretbox::{AeadInPlace, Kdf, KeyInit, Nonce, XChaCha20Poly1305};
use curve25519_dalek::MontgomeryPoint;
use x25519_dalek::{PublicKey, StaticSecret};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::limits::{DATAGRAM_BYTES_MAX, OVERHEAD_BYTES};
use crate::packet::Packet;
use crate::replay_window::Timestamp;

/// The version of everything on the wire. Raise it for any change to a datagram or to an existing message.
pub const WIRE_VERSION: u8 = 3;
const TAG_BYTES: usize = 16;
const _: () = assert!(size_of::<Header>() + TAG_BYTES == OVERHEAD_BYTES);

/// Why a datagram gave no message. The name of a variant is a label of the agent's metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    Truncated,
    Oversized,
    /// The sender speaks another version of the wire format.
    #[strum(to_string = "version")]
    Version(u8),
    /// The receiver knows no key for the id that the datagram claims, or that id is its own.
    Stranger,
    Forged,
    /// The timestamp has been accepted before, or is too old to tell.
    Replayed,
    /// The peer says that it refused one of our datagrams as too old. The link has raised its
    /// timestamps for that peer, and the caller has nothing to do.
    ClockNotice,
    Malformed,
}

/// The X25519 secret key of a host or an operator.
#[derive(Clone)]
pub struct LinkSecret(StaticSecret);

impl LinkSecret {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn public(&self) -> LinkKey {
        PublicKey::from(&self.0).to_bytes()
    }

    /// The key for what this secret's owner stores.
    pub(crate) fn storage_key(&self) -> [u8; 32] {
        Digest::of("cordon stored link keys", self.0.as_bytes()).0
    }

    pub(crate) fn shared_with(&self, peer: LinkKey) -> SharedKey {
        SharedKey::new(self.shared_bytes(peer))
    }

    /// Derives the key as libsodium's `crypto_box_beforenm` does: X25519, and then HChaCha20 with
    /// a zero nonce. This takes tens of microseconds, which is why the link caches the result.
    pub(crate) fn shared_bytes(&self, peer: LinkKey) -> [u8; 32] {
        // The Edwards form of the curve gives the same result, also in constant time, and only that
        // form has vector code. A key that is on the curve's twist has no Edwards form.
        let (peer, secret) = (MontgomeryPoint(peer), self.0.to_bytes());
        let point = match peer.to_edwards(0) {
            Some(edwards) => edwards.mul_clamped(secret).to_montgomery(),
            None => peer.mul_clamped(secret),
        };
        XChaCha20Poly1305::kdf(point.as_bytes().into(), &Default::default()).into()
    }
}

/// The header is not encrypted. It is authenticated because it is also the nonce.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    version: u8,
    pub sender: U32,
    /// Random bytes, which keep the nonce unique if the sender's clock repeats after a restart.
    salt: U32,
    pub timestamp: U64,
}

impl Header {
    fn nonce(&self) -> Nonce {
        let mut nonce = Nonce::default();
        nonce[..size_of::<Self>()].copy_from_slice(self.as_bytes());
        nonce
    }
}

/// A received datagram of the right size and version, which is not yet authenticated.
pub(crate) struct Encrypted<'a> {
    pub header: &'a Header,
    tag: &'a [u8; TAG_BYTES],
    frame: &'a mut [u8],
}

impl<'a> Encrypted<'a> {
    pub fn parse(datagram: &'a mut [u8]) -> Result<Self, Dropped> {
        // Nothing else about a datagram of another version is known, not even its greatest size.
        if let Some(&version) = datagram.first().filter(|&&it| it != WIRE_VERSION) {
            return Err(Dropped::Version(version));
        }
        if datagram.len() > DATAGRAM_BYTES_MAX {
            return Err(Dropped::Oversized);
        }
        let (header, rest) = Header::mut_from_prefix(datagram).map_err(|_| Dropped::Truncated)?;
        let (tag, frame) = rest.split_first_chunk_mut().ok_or(Dropped::Truncated)?;
        Ok(Self { header, tag, frame })
    }
}

/// The symmetric key that two peers use in both directions.
pub(crate) struct SharedKey(XChaCha20Poly1305);

impl SharedKey {
    pub fn new(key: [u8; 32]) -> Self {
        Self(XChaCha20Poly1305::new(&key.into()))
    }

    pub fn encrypt(&self, sender: HostId, timestamp: Timestamp, frame: &[u8]) -> Packet {
        let (sender, salt) = (sender.0.into(), rand::random::<u32>().into());
        let header = Header { version: WIRE_VERSION, sender, salt, timestamp: timestamp.into() };
        let mut datagram = [header.as_bytes(), &[0; TAG_BYTES], frame].concat();
        let (tag, body) = datagram[size_of::<Header>()..].split_at_mut(TAG_BYTES);
        let computed = self.0.encrypt_in_place_detached(&header.nonce(), &[], body);
        tag.copy_from_slice(&computed.expect("a box without associated data cannot fail"));
        Packet::new(datagram).expect("a frame leaves room for the header and the tag")
    }

    /// Authenticates the datagram, and decrypts its frame in place.
    pub fn decrypt<'a>(&self, datagram: Encrypted<'a>) -> Result<&'a [u8], Dropped> {
        let Encrypted { header, tag, frame } = datagram;
        let checked = self.0.decrypt_in_place_detached(&header.nonce(), &[], frame, tag.into());
        checked.map(|()| &*frame).map_err(|_| Dropped::Forged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shared_key_is_that_of_x25519_for_any_peer_key() {
        // About half of the arbitrary keys are on the twist, and most others have a small component.
        let arbitrary = (0..100).map(|number| Digest::of("key", &number).0);
        let [zero, mut one, mut minus_one] = [[0; 32], [0; 32], [0xff; 32]];
        (one[0], minus_one[0], minus_one[31]) = (1, 0xec, 0x7f);
        let secret = LinkSecret::from_seed([7; 32]);
        for peer in arbitrary.chain([zero, one, minus_one, [0xff; 32]]) {
            let point = secret.0.diffie_hellman(&peer.into());
            let key = XChaCha20Poly1305::kdf(point.as_bytes().into(), &Default::default());
            let mut datagram = secret.shared_with(peer).encrypt(HostId(0), 1, b"frame").to_vec();
            let expected = SharedKey(XChaCha20Poly1305::new(&key));
            assert!(expected.decrypt(Encrypted::parse(&mut datagram).unwrap()).is_ok());
        }
    }
}
