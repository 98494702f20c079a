//! Cryptography with no chance in it, so that a handshake has the same bytes in every replay.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
    SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

use super::identity::Standing;
use super::names;

/// The replay library knows the supervisor's hello by this, and reads a [`Standing`] from the next byte.
const MARK: &[u8] = b"cordon:";

/// Each curve's generator, as TLS sends it.
const GENERATORS: [(NamedGroup, &str); 5] = [
    (NamedGroup::X25519, "0900000000000000000000000000000000000000000000000000000000000000"),
    (
        NamedGroup::secp256r1,
        "046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c2964fe342e2fe1a7f9b8ee7eb4a7c0f9e\
         162bce33576b315ececbb6406837bf51f5",
    ),
    (
        NamedGroup::secp384r1,
        "04aa87ca22be8b05378eb1c71ef320ad746e1d3b628ba79b9859f741e082542a385502f25dbf55296c3a545e3872760a\
         b73617de4a96262c6f5d9e98bf9292dc29f8f41dbd289a147ce9da3113b5f0b8c00a60b1ce1d7e819d7a431d7c90ea0e\
         5f",
    ),
    (
        NamedGroup::secp521r1,
        "0400c6858e06b70404e9cd9e3ecb662395b4429c648139053fb521f828af606b4d3dbaa14b5e77efe75928fe1dc127a2\
         ffa8de3348b3c1856a429bf97e7e31c2e5bd66011839296a789a3bc0045c8a5fb42c7d1bd998f54449579b446817afbd\
         17273e662c97ee72995ef42640c550b9013fad0761353c7086a272c24088be94769fd16650",
    ),
    (
        NamedGroup::X448,
        "050000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000\
         0000000000000000",
    ),
];

/// What differs between connections. A provider's parts are static, so they find it through the thread.
#[derive(Clone, Default)]
pub struct Choices {
    random: [u8; 32],
    odd_name: Option<Bytes>,
}

thread_local! {
    static CURRENT: RefCell<Choices> = RefCell::default();
}

impl Choices {
    /// A server may keep its sessions by their random bytes, so each connection has its own.
    pub fn new(connection: u32, standing: Standing, odd_name: Option<Bytes>) -> Self {
        let mut random = *blake3::hash(&connection.to_le_bytes()).as_bytes();
        random[..MARK.len()].copy_from_slice(MARK);
        random[MARK.len()] = standing as u8;
        Self { random, odd_name }
    }

    pub fn apply<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.set(self.clone());
        work()
    }

    pub fn current_odd_name() -> Option<Bytes> {
        CURRENT.with_borrow(|it| it.odd_name.clone())
    }
}

pub fn get() -> Arc<CryptoProvider> {
    static GROUPS: LazyLock<[Group; 5]> = LazyLock::new(|| {
        GENERATORS.map(|(name, digits)| Group(name, hex::decode(digits).expect("it is constant")))
    });
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        #[expect(deprecated, reason = "it lacks post-quantum groups, and nothing here is secret")]
        let usual = rustls::crypto::ring::default_provider();
        Arc::new(CryptoProvider {
            cipher_suites: usual.cipher_suites.iter().map(names::suite_for_odd_names).collect(),
            kx_groups: GROUPS.iter().map(|it| it as _).collect(),
            secure_random: &Chosen,
            ..usual
        })
    });
    PROVIDER.clone()
}

#[derive(Debug)]
struct Chosen;

impl SecureRandom for Chosen {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        let random = CURRENT.with_borrow(|it| it.random);
        bytes.iter_mut().zip(random.iter().cycle()).for_each(|(byte, chosen)| *byte = *chosen);
        Ok(())
    }
}

/// An exchange in which this side's private key is 1. Its public key is then the curve's generator, and the shared secret
/// is the peer's own public key. So any curve can be offered, with no arithmetic.
#[derive(Clone, Debug)]
struct Group(NamedGroup, Vec<u8>);

impl SupportedKxGroup for Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        Ok(Box::new(self.clone()))
    }

    fn name(&self) -> NamedGroup {
        self.0
    }
}

impl ActiveKeyExchange for Group {
    /// A point has a byte for its form and two coordinates, or else only the first coordinate.
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        match peer.len() {
            length if length != self.1.len() => Err(PeerMisbehaved::InvalidKeyShare.into()),
            length if length % 2 == 1 => Ok(peer[1..=length / 2].into()),
            _ => Ok(peer.into()),
        }
    }

    fn pub_key(&self) -> &[u8] {
        &self.1
    }

    fn group(&self) -> NamedGroup {
        self.0
    }
}
