//! Tickets in a lottery that only their maker can foresee: a verifiable random function (RFC 9381,
//! ECVRF-EDWARDS25519-SHA512-TAI) under the keys that seal.
//!
//! A seal will not do, since its maker can try nonces until it likes the result. The two share a
//! key but never a nonce: a seal's comes from a statement's hash, and a ticket's from a point.

use serde::{Deserialize, Serialize};
use vrf_rfc9381::ec::edwards25519::EdVrfProof;
use vrf_rfc9381::ec::edwards25519::tai::{
    EdVrfEdwards25519TaiPublicKey as VrfPublic, EdVrfEdwards25519TaiSecretKey as VrfSecret,
};
use vrf_rfc9381::{Ciphersuite, Proof, Prover, Verifier};

use crate::{Digest, PublicKey, SecretKey};

/// The 80 bytes of the proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub [[u8; 16]; 5]);

impl Ticket {
    pub fn new(key: &SecretKey, lottery: Digest) -> Self {
        let proof = VrfSecret::from_slice(key.seed()).and_then(|key| key.prove(&lottery.0));
        let bytes = proof.expect("one of 255 hashes is a point").encode_to_pi();
        Self(bytes.as_chunks().0.try_into().expect("a proof has 80 bytes"))
    }

    /// The number on it. All the true tickets of one key in one lottery have the same.
    pub fn number(&self) -> Option<u64> {
        let hash = self.proof()?.proof_to_hash(Ciphersuite::ECVRF_EDWARDS25519_SHA512_TAI).ok()?;
        hash.first_chunk().copied().map(u64::from_le_bytes)
    }

    pub fn is_true(&self, key: PublicKey, lottery: Digest) -> bool {
        let both = VrfPublic::from_slice(&key.0).ok().zip(self.proof());
        both.is_some_and(|(key, proof)| key.verify(&lottery.0, proof).is_ok())
    }

    fn proof(&self) -> Option<EdVrfProof> {
        EdVrfProof::decode_pi(self.0.as_flattened()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_is_true_for_one_key_and_one_lottery_and_not_with_any_byte_changed() {
        let [key, other] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let [lottery, next] = [1, 2].map(|round| Digest([round; 32]));
        let ticket = Ticket::new(&key, lottery);
        assert!(ticket.is_true(key.public(), lottery));
        assert!(!ticket.is_true(other.public(), lottery) && !ticket.is_true(key.public(), next));
        assert_ne!(ticket.number(), Ticket::new(&key, next).number());
        for at in 0..80 {
            let mut changed = ticket;
            changed.0.as_flattened_mut()[at] ^= 1;
            assert!(!changed.is_true(key.public(), lottery), "byte {at}");
        }
    }
}
