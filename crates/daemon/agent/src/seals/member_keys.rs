//! Checks a certificate with the members' keys already decompressed, which saves 29% of the time.
//!
//! The library that accepts decompressed keys is stricter than ZIP-215, the rule that Cordon
//! follows. Every seal that it accepts is valid, but a faulty member can craft a valid seal that it
//! refuses. Whatever it refuses is therefore checked again by the general verifier.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use cordon_ledger::{
    Aggregate, Chain, Committee, Digest, PublicKey, Seal, SealClaim, SeatHolder, Verifier,
};
use ed25519_dalek::{Signature, VerifyingKey};

use crate::locks::{read_lock, write_lock};
use crate::seals::parallel::ParallelVerifier;

#[derive(Default)]
pub(crate) struct MemberKeyVerifier {
    keys: RwLock<Arc<BTreeMap<PublicKey, VerifyingKey>>>,
    general: ParallelVerifier,
}

impl MemberKeyVerifier {
    /// Decompresses the keys of a new committee, and forgets those of the old one.
    pub fn follow(&self, committee: &Committee) {
        let mut keys = write_lock(&self.keys);
        let decompress = |&SeatHolder { key, .. }: &SeatHolder| {
            Some((key, keys.get(&key).copied().or_else(|| VerifyingKey::from_bytes(&key.0).ok())?))
        };
        *keys = Arc::new(committee.members().iter().filter_map(decompress).collect());
    }

    /// Checks a dummy certificate, so that the first real one is not slowed by page faults. A host
    /// that has a log has just checked its last certificate, and needs no dummy.
    pub fn warm_up(&self, chain: &Chain) {
        let committee = chain.committee();
        self.follow(committee);
        if chain.height().0 > 0 {
            return;
        }
        let (digest, seal) = (Digest::default(), Seal::default());
        let claim = |member: &SeatHolder| SealClaim { key: member.key, digest, seal };
        let signers = committee.members().iter().take(committee.quorum());
        std::hint::black_box(self.accepts(&signers.map(claim).collect::<Vec<_>>()));
    }

    /// Whether the fast check applies to `claims` and accepts them. False does not mean invalid.
    fn accepts(&self, claims: &[SealClaim]) -> bool {
        // The lock is not held during the check, or the engine would wait for a thread of low priority.
        let known = read_lock(&self.keys).clone();
        // More claims than members means several certificates with repeated keys. The general
        // verifier is faster for those, because it handles each distinct key once.
        if !(2..=known.len()).contains(&claims.len()) {
            return false;
        }
        let keys: Option<Vec<_>> = claims.iter().map(|c| known.get(&c.key).copied()).collect();
        let digests: Vec<&[u8]> = claims.iter().map(|claim| &claim.digest.0[..]).collect();
        let seal = |claim: &SealClaim| Signature::from_components(claim.seal.0[0], claim.seal.0[1]);
        let seals: Vec<_> = claims.iter().map(seal).collect();
        keys.is_some_and(|keys| ed25519_dalek::verify_batch(&digests, &seals, &keys).is_ok())
    }
}

impl Verifier for MemberKeyVerifier {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        self.accepts(claims) || self.general.verify(claims)
    }

    fn verify_aggregate(&self, aggregate: &Aggregate, sealed: &[(PublicKey, Digest)]) -> bool {
        let known = read_lock(&self.keys).clone();
        aggregate.is_valid_with(sealed, |key| known.get(key).map(VerifyingKey::to_edwards))
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{Ed25519, SecretKey, Statement};

    use super::*;

    /// The order of the curve's large subgroup.
    const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

    fn verifier_for(claims: &[SealClaim]) -> MemberKeyVerifier {
        let decompress =
            |claim: &SealClaim| (claim.key, VerifyingKey::from_bytes(&claim.key.0).unwrap());
        MemberKeyVerifier {
            keys: RwLock::new(Arc::new(claims.iter().map(decompress).collect())),
            ..Default::default()
        }
    }

    fn sealed() -> Vec<SealClaim> {
        let fleet = Digest::default();
        let digest = Statement::Roster.digest(fleet);
        let claim = |seed| {
            let key = SecretKey::from_seed([seed; 32]);
            SealClaim { key: key.public(), digest, seal: key.seal(fleet, &Statement::Roster) }
        };
        (1..=3).map(claim).collect()
    }

    #[test]
    fn a_seal_that_was_altered_is_refused() {
        let mut claims = sealed();
        assert!(verifier_for(&claims).accepts(&claims));
        let mut carry = 0;
        for (byte, order) in claims[0].seal.0[1].iter_mut().zip(hex::decode(ORDER).unwrap()) {
            carry += u16::from(*byte) + u16::from(order);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        assert!(!verifier_for(&claims).verify(&claims), "its scalar is not canonical");
        claims[0].seal = claims[1].seal;
        assert!(!verifier_for(&claims).verify(&claims), "it is another's");
    }

    #[test]
    fn a_seal_that_only_zip_215_allows_is_accepted() {
        let mut claims = sealed();
        // A point of order four, as the key and in the seal.
        (claims[0].key, claims[0].seal) = (PublicKey([0; 32]), Seal::default());
        let mut fell_back = false;
        for number in 0..16 {
            claims[0].digest = Digest::of("test", &number);
            assert!(Ed25519.verify(&claims) && verifier_for(&claims).verify(&claims));
            fell_back |= !verifier_for(&claims).accepts(&claims);
        }
        assert!(fell_back);
    }
}
