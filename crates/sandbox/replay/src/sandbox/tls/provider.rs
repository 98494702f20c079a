//! Cryptography with no chance in it, so that a handshake has the same bytes in every replay.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use ring::agreement::{self, EphemeralPrivateKey, PublicKey, UnparsedPublicKey};
use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
    SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

use super::identity::Standing;
use super::names;

/// The replay library knows the supervisor's hello by this, and reads a [`Standing`] from the next byte.
const MARK: &[u8] = b"cordon:";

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
    static GROUPS: [Group; 3] = [
        Group(NamedGroup::X25519, &agreement::X25519),
        Group(NamedGroup::secp256r1, &agreement::ECDH_P256),
        Group(NamedGroup::secp384r1, &agreement::ECDH_P384),
    ];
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

#[derive(Debug)]
struct Group(NamedGroup, &'static agreement::Algorithm);

impl SupportedKxGroup for Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        #[expect(deprecated, reason = "ring has no other way to choose a key")]
        let fixed = ring::test::rand::FixedByteRandom { byte: 0x5c };
        let private = EphemeralPrivateKey::generate(self.1, &fixed).map_err(|_| GetRandomFailed)?;
        let public = private.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(Exchange { group: self.0, private, public }))
    }

    fn name(&self) -> NamedGroup {
        self.0
    }
}

struct Exchange {
    group: NamedGroup,
    private: EphemeralPrivateKey,
    public: PublicKey,
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        let peer = UnparsedPublicKey::new(self.private.algorithm(), peer);
        agreement::agree_ephemeral(self.private, &peer, |secret| secret.into())
            .map_err(|_| PeerMisbehaved::InvalidKeyShare.into())
    }

    fn pub_key(&self) -> &[u8] {
        self.public.as_ref()
    }

    fn group(&self) -> NamedGroup {
        self.group
    }
}
