//! Real Ed25519, with each key derived and each seal checked only once.

use std::cell::RefCell;
use std::sync::Mutex;

use cordon_ledger::{
    Aggregate, Digest, Ed25519, Epoch, HostId, PublicKey, SealClaim, SecretKey, Verifier,
};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct CachingVerifier(
    Mutex<FxHashMap<SealClaim, bool>>,
    Mutex<FxHashMap<Digest, bool>>,
);

impl Verifier for CachingVerifier {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        let mut known = self.0.lock().expect("a run has one thread");
        claims.iter().all(|claim| *known.entry(*claim).or_insert_with(|| Ed25519.verify(&[*claim])))
    }

    fn verify_aggregate(&self, aggregate: &Aggregate, sealed: &[(PublicKey, Digest)]) -> bool {
        let mut known = self.1.lock().expect("a run has one thread");
        *known
            .entry(Digest::of("", &(aggregate, sealed)))
            .or_insert_with(|| aggregate.is_valid(sealed))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum KeyName {
    /// With the number of times that the host has changed it.
    Identity(HostId, u8),
    Term(HostId, Epoch),
    /// Each key that an operator has had gets a number of its own.
    Operator(u8),
    Token(u32),
}

pub(crate) fn key(name: KeyName) -> SecretKey {
    thread_local!(static KEYS: RefCell<FxHashMap<KeyName, SecretKey>> = RefCell::default());
    let derive = || {
        SecretKey::from_seed(match name {
            KeyName::Identity(host, changes) => Digest::of("identity", &(host, changes)).0,
            KeyName::Term(host, epoch) => Digest::of("term", &(host, epoch)).0,
            KeyName::Operator(number) => Digest::of("operator", &number).0,
            KeyName::Token(number) => Digest::of("token", &number).0,
        })
    };
    KEYS.with_borrow_mut(|keys| keys.entry(name).or_insert_with(derive).clone())
}
