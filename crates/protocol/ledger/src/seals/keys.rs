//! Keys and seals. In Cordon a *signature* names a bug, so a cryptographic signature is called a
//! *seal*.
//!
//! Seals are Ed25519 (RFC 8032), verified by the rules of ZIP 215. Under those rules a batch check
//! and a single check always agree, so a liar cannot make a seal that only some hosts accept.

use std::fmt;

use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
use serde::{Deserialize, Serialize};

use crate::{Aggregate, Digest};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// The two halves of an Ed25519 signature, R and s.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seal(pub [[u8; 32]; 2]);

#[derive(Clone)]
pub struct SecretKey(pub(super) Box<SigningKey>);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Box::new(SigningKey::from(seed)))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&*self.0).into())
    }
}

/// A claim, not yet verified, that `key` made `seal` over `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SealClaim {
    pub key: PublicKey,
    pub digest: Digest,
    pub seal: Seal,
}

/// Checks seals. This is a trait so that the daemon can use several cores, and so that the
/// simulator can cache the results.
pub trait Verifier: Send + Sync {
    /// Whether every claim is true.
    fn verify(&self, claims: &[SealClaim]) -> bool;

    /// See [`Aggregate::is_valid`].
    fn verify_aggregate(&self, aggregate: &Aggregate, sealed: &[(PublicKey, Digest)]) -> bool {
        aggregate.is_valid(sealed)
    }
}

/// A verifier that checks every seal on the calling thread.
pub struct Ed25519;

impl Verifier for Ed25519 {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        let item = |claim: &SealClaim| {
            let seal = ed25519_zebra::Signature::from_components(claim.seal.0[0], claim.seal.0[1]);
            batch::Item::from((VerificationKeyBytes::from(claim.key.0), seal, &claim.digest.0))
        };
        if let [claim] = claims {
            return item(claim).verify_single().is_ok();
        }
        let mut batch = batch::Verifier::new();
        claims.iter().for_each(|claim| batch.queue(item(claim)));
        batch.verify(rand::rng()).is_ok()
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key:{}", hex::encode(&self.0[..4]))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "secret of {:?}", self.public())
    }
}

impl fmt::Debug for Seal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seal:{}", hex::encode(&self.0[0][..4]))
    }
}
