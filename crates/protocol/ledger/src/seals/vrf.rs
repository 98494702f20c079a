//! A verifiable random function: ECVRF-EDWARDS25519-SHA512-TAI, from RFC 9381.
//!
//! A key has many valid seals for one message, but only one output of this function. So its holder
//! cannot choose the output, and nobody else can predict it.
//!
//! The function shares its key with Ed25519. The two would use the same nonce if the key sealed the
//! point that an input hashes to. Cordon seals only BLAKE3 hashes, so nobody can arrange that.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::{PublicKey, SecretKey};

const SUITE: u8 = 3;

/// The proof of one output, under the RFC's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VrfProof {
    gamma: [u8; 32],
    c: [u8; 16],
    s: [u8; 32],
}

impl SecretKey {
    /// RFC 9381, section 5.1.
    pub(crate) fn prove(&self, input: &[u8]) -> VrfProof {
        let (key, expanded) = (self.public(), Sha512::digest(self.0.as_bytes()));
        let x = Scalar::from_bytes_mod_order(clamp_integer(start(&expanded)));
        let h = encode_to_curve(key, input);
        let nonce = Sha512::new().chain_update(&expanded[32..]).chain_update(h.compress().0);
        let (gamma, k) = (x * h, Scalar::from_bytes_mod_order_wide(&nonce.finalize().into()));
        let c = challenge(key, [h, gamma, EdwardsPoint::mul_base(&k), k * h]);
        VrfProof { gamma: gamma.compress().0, c, s: (k + scalar(c) * x).to_bytes() }
    }
}

impl VrfProof {
    /// RFC 9381, section 5.3, with the validation of the key.
    pub(crate) fn is_valid(&self, key: PublicKey, input: &[u8]) -> bool {
        let y = point(key.0).filter(|y| !y.is_small_order());
        let s = Option::<Scalar>::from(Scalar::from_canonical_bytes(self.s));
        let (Some(y), Some(gamma), Some(s)) = (y, point(self.gamma), s) else { return false };
        let (h, c) = (encode_to_curve(key, input), scalar(self.c));
        challenge(key, [h, gamma, EdwardsPoint::mul_base(&s) - c * y, s * h - c * gamma]) == self.c
    }

    /// The first half of the output of RFC 9381, section 5.2. It means nothing unless the proof is valid.
    pub(crate) fn output(&self) -> [u8; 32] {
        let gamma = point(self.gamma).unwrap_or_default().mul_by_cofactor();
        start(&hash(3, &[&gamma.compress().0]))
    }
}

/// RFC 9381, section 5.4.1.1.
fn encode_to_curve(key: PublicKey, input: &[u8]) -> EdwardsPoint {
    let attempt = |count| point(start(&hash(1, &[&key.0, input, &[count]])));
    let found = (0..=u8::MAX).filter_map(attempt).find(|it| !it.is_small_order());
    found.expect("half of all hashes are points").mul_by_cofactor()
}

/// RFC 9381, section 5.4.3.
fn challenge(key: PublicKey, points: [EdwardsPoint; 4]) -> [u8; 16] {
    start(&hash(2, &[&key.0, points.map(|it| it.compress().0).as_flattened()]))
}

fn hash(purpose: u8, parts: &[&[u8]]) -> [u8; 64] {
    Sha512::digest([&[SUITE, purpose], &parts.concat()[..], &[0]].concat()).into()
}

/// Decodes a point by the rules of RFC 8032, which allow one encoding for each.
fn point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress().filter(|it| it.compress().0 == bytes)
}

fn scalar(challenge: [u8; 16]) -> Scalar {
    u128::from_le_bytes(challenge).into()
}

fn start<const N: usize>(hash: &[u8]) -> [u8; N] {
    *hash.first_chunk().expect("a hash has 64 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    const SECRET: &str = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    const PROOF: &str = "8657106690b5526245a92b003bb079ccd1a92130477671f6fc01ad16f26f723f\
        26f8a57ccaed74ee1b190bed1f479d9727d2d0f9b005a6e456a35d4fb0daab1268a1b0db10836d9826a528ca76567805";
    const OUTPUT: &str = "90cf1df3b703cce59e2a35b925d411164068269d7b2d29f3301c03dd757876ff";

    #[test]
    fn example_16_of_the_rfc_is_made_and_no_change_to_it_is_valid() {
        let key = SecretKey::from_seed(start(&hex::decode(SECRET).unwrap()));
        let proof = key.prove(b"");
        assert_eq!([hex::encode(encode(&proof)), hex::encode(proof.output())], [PROOF, OUTPUT]);
        assert!(proof.is_valid(key.public(), b"") && !proof.is_valid(key.public(), b"other"));
        assert!(!proof.is_valid(SecretKey::from_seed([1; 32]).public(), b""));
        for at in 0..80 {
            let mut bytes = encode(&proof);
            bytes[at] ^= 1;
            assert!(!decode::<VrfProof>(&bytes).unwrap().is_valid(key.public(), b""));
        }
    }
}
