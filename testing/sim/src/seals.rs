//! Real Ed25519, with each key derived and each seal checked only once on each thread.

use std::cell::RefCell;
use std::hash::Hash;

use cordon_ledger::{
    Aggregate, Digest, Ed25519, Epoch, HostId, PublicKey, SealClaim, SecretKey, Verifier,
};
use rustc_hash::FxHashMap;

/// A thread forgets its verdicts when it has this many.
const VERDICTS_MAX: usize = 1 << 18;

pub(crate) struct CachingVerifier;

type Verdicts<Claim> = RefCell<FxHashMap<Claim, bool>>;

fn remembered<Claim: Hash + Eq>(
    known: &Verdicts<Claim>,
    claim: Claim,
    check: impl FnOnce() -> bool,
) -> bool {
    let mut known = known.borrow_mut();
    if known.len() >= VERDICTS_MAX {
        known.clear();
    }
    *known.entry(claim).or_insert_with(check)
}

impl Verifier for CachingVerifier {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        thread_local!(static KNOWN: Verdicts<SealClaim> = RefCell::default());
        KNOWN.with(|known| claims.iter().all(|&it| remembered(known, it, || Ed25519.verify(&[it]))))
    }

    fn verify_aggregate(&self, aggregate: &Aggregate, sealed: &[(PublicKey, Digest)]) -> bool {
        type Claim = (Aggregate, Vec<(PublicKey, Digest)>);
        thread_local!(static KNOWN: Verdicts<Claim> = RefCell::default());
        let claim = (aggregate.clone(), sealed.to_vec());
        KNOWN.with(|known| remembered(known, claim, || aggregate.is_valid(sealed)))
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
    KEYS.with_borrow_mut(|keys| keys.entry(name).or_insert_with(|| derive(name)).clone())
}

/// As [`key`], for a key that is not worth remembering.
pub(crate) fn derive(name: KeyName) -> SecretKey {
    SecretKey::from_seed(match name {
        KeyName::Identity(host, changes) => Digest::of("identity", &(host, changes)).0,
        KeyName::Term(host, epoch) => Digest::of("term", &(host, epoch)).0,
        KeyName::Operator(number) => Digest::of("operator", &number).0,
        KeyName::Token(number) => Digest::of("token", &number).0,
    })
}
