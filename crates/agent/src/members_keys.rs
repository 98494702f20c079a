//! Checks one certificate with the members' keys already unpacked, which saves 29% of the time.
//!
//! The library that takes unpacked keys is stricter than ZIP-215: whatever it accepts is valid,
//! but a traitor can craft a valid seal that it refuses. So a refusal goes to the plain check.

use std::collections::BTreeMap;
use std::sync::RwLock;

use cordon_ledger::{Chain, Claim, Committee, Digest, Member, PublicKey, Seal, Verifier};
use ed25519_dalek::{Signature, VerifyingKey};

use crate::Parallel;

#[derive(Default)]
pub(crate) struct MembersKeys(RwLock<BTreeMap<PublicKey, VerifyingKey>>);

impl MembersKeys {
    pub fn follow(&self, committee: &Committee) {
        let mut keys = self.0.write().expect("a panic aborts");
        let unpack = |&Member { key, .. }: &Member| {
            Some((key, keys.get(&key).copied().or_else(|| VerifyingKey::from_bytes(&key.0).ok())?))
        };
        *keys = committee.members().iter().filter_map(unpack).collect();
    }

    /// Checks a dummy certificate, so that the first outbreak does not pay for the page faults.
    pub fn rehearse(&self, chain: &Chain) {
        let committee = chain.committee();
        self.follow(committee);
        let (digest, seal) = (Digest::default(), Seal::default());
        let claim = |member: &Member| Claim { key: member.key, digest, seal };
        let signers = committee.members().iter().take(committee.quorum());
        std::hint::black_box(self.accepts(&signers.map(claim).collect::<Vec<_>>()));
    }

    fn accepts(&self, claims: &[Claim]) -> bool {
        let known = self.0.read().expect("a panic aborts");
        // In a run of certificates the keys repeat, and the plain check gains more from that.
        if !(2..=known.len()).contains(&claims.len()) {
            return false;
        }
        let keys: Option<Vec<_>> = claims.iter().map(|c| known.get(&c.key).copied()).collect();
        let digests: Vec<&[u8]> = claims.iter().map(|claim| &claim.digest.0[..]).collect();
        let seal = |claim: &Claim| Signature::from_components(claim.seal.0[0], claim.seal.0[1]);
        let seals: Vec<_> = claims.iter().map(seal).collect();
        keys.is_some_and(|keys| ed25519_dalek::verify_batch(&digests, &seals, &keys).is_ok())
    }
}

impl Verifier for MembersKeys {
    fn verify(&self, claims: &[Claim]) -> bool {
        self.accepts(claims) || Parallel.verify(claims)
    }
}
