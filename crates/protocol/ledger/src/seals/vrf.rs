//! A verifiable random function: ECVRF-EDWARDS25519-SHA512-TAI, from RFC 9381.
//!
//! A key has many valid seals for one message, but only one output of this function. So its holder
//! cannot choose the output, and nobody else can predict it.
//!
//! The function shares its key with Ed25519. The two would use the same nonce if the key sealed the
//! point that an input hashes to. Cordon seals only BLAKE3 hashes, so nobody can arrange that.

use serde::{Deserialize, Serialize};
use vrf_rfc9381::ec::edwards25519::EdVrfProof;
use vrf_rfc9381::ec::edwards25519::tai::{
    EdVrfEdwards25519TaiPublicKey as VrfKey, EdVrfEdwards25519TaiSecretKey as VrfSecret,
};
use vrf_rfc9381::{Ciphersuite, Proof, Prover, Verifier};

use crate::{PublicKey, SecretKey, decode, encode};

/// The proof of one output, under the RFC's names. Its encoding is the RFC's 80 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VrfProof {
    gamma: [u8; 32],
    c: [u8; 16],
    s: [u8; 32],
}

impl SecretKey {
    pub fn prove(&self, input: &[u8]) -> VrfProof {
        let secret = VrfSecret::from_slice(self.0.as_bytes()).expect("a seed has 32 bytes");
        let proof = secret.prove(input).expect("half of all hashes are points");
        decode(&proof.encode_to_pi()).expect("a proof has 80 bytes")
    }
}

impl VrfProof {
    /// A key of small order has no valid proof.
    pub fn is_valid(&self, key: PublicKey, input: &[u8]) -> bool {
        let key = VrfKey::from_slice(&key.0).ok();
        key.zip(self.parsed()).is_some_and(|(key, proof)| key.verify(input, proof).is_ok())
    }

    /// The first half of the RFC's output. It means nothing unless the proof is valid.
    pub fn output(&self) -> [u8; 32] {
        let suite = Ciphersuite::ECVRF_EDWARDS25519_SHA512_TAI;
        let hash = self.parsed().and_then(|proof| proof.proof_to_hash(suite).ok());
        hash.and_then(|hash| hash.first_chunk().copied()).unwrap_or_default()
    }

    /// The RFC allows one encoding of each point and scalar. The library accepts others, which would
    /// let anyone turn one valid command into another.
    fn parsed(&self) -> Option<EdVrfProof> {
        let bytes = encode(self);
        EdVrfProof::decode_pi(&bytes).ok().filter(|proof| proof.encode_to_pi() == bytes)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::{Digest, Sha512};

    use super::*;

    /// Examples 16 to 18 of the RFC: the secret, the input, the proof, and half of the output.
    const EXAMPLES: [[&str; 4]; 3] = [
        [
            "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
            "",
            "8657106690b5526245a92b003bb079ccd1a92130477671f6fc01ad16f26f723f26f8a57ccaed74ee\
             1b190bed1f479d9727d2d0f9b005a6e456a35d4fb0daab1268a1b0db10836d9826a528ca76567805",
            "90cf1df3b703cce59e2a35b925d411164068269d7b2d29f3301c03dd757876ff",
        ],
        [
            "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
            "72",
            "f3141cd382dc42909d19ec5110469e4feae18300e94f304590abdced48aed5933bf0864a62558b3e\
             d7f2fea45c92a465301b3bbf5e3e54ddf2d935be3b67926da3ef39226bbc355bdc9850112c8f4b02",
            "eb4440665d3891d668e7e0fcaf587f1b4bd7fbfe99d0eb2211ccec90496310eb",
        ],
        [
            "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
            "af82",
            "9bc0f79119cc5604bf02d23b4caede71393cedfbb191434dd016d30177ccbf8096bb474e53895c36\
             2d8628ee9f9ea3c0e52c7a5c691b6c18c9979866568add7a2d41b00b05081ed0f58ee5e31b3a970e",
            "645427e5d00c62a23fb703732fa5d892940935942101e456ecca7bb217c61c45",
        ],
    ];

    #[test]
    fn the_examples_of_the_rfc_are_made_and_no_change_to_them_is_valid() {
        for [secret, input, expected, output] in EXAMPLES {
            let key = SecretKey::from_seed(hex::decode(secret).unwrap().try_into().unwrap());
            let input = hex::decode(input).unwrap();
            let proof = key.prove(&input);
            assert_eq!(hex::encode(encode(&proof)), expected);
            assert_eq!(hex::encode(proof.output()), output);
            assert!(proof.is_valid(key.public(), &input));
            assert!(!proof.is_valid(key.public(), b"other"));
            assert!(!proof.is_valid(SecretKey::from_seed([1; 32]).public(), &input));
            for at in 0..80 {
                let mut bytes = encode(&proof);
                bytes[at] ^= 1;
                assert!(!decode::<VrfProof>(&bytes).unwrap().is_valid(key.public(), &input));
            }
        }
    }

    #[test]
    fn the_order_of_the_group_cannot_be_added_to_the_scalar() {
        let key = SecretKey::from_seed([1; 32]);
        let (mut proof, mut carry) = (key.prove(b""), 1);
        for (byte, added) in proof.s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(added) + u16::from(carry)).to_le_bytes();
        }
        assert!(!proof.is_valid(key.public(), b""));
    }

    /// The distinct outputs that the holder of `x` can prove, if it adds `twist` to its key and any point
    /// of small order to its proofs. Also how many distinct points those proofs have.
    fn hostile_outputs(x: Scalar, twist: EdwardsPoint) -> (usize, usize) {
        let key = PublicKey((EdwardsPoint::mul_base(&x) + twist).compress().0);
        let hash = |purpose: u8, rest: &[u8]| {
            Sha512::digest([&[3, purpose], &key.0[..], rest, &[0]].concat())
        };
        let point = |count| CompressedEdwardsY::from_slice(&hash(1, &[count])[..32]).unwrap();
        let h = (0..=u8::MAX).find_map(|it| point(it).decompress()).unwrap().mul_by_cofactor();
        let prove = |gamma: EdwardsPoint, k: Scalar| {
            let points = [h, gamma, EdwardsPoint::mul_base(&k), k * h].map(|it| it.compress().0);
            let c = *hash(2, points.as_flattened()).first_chunk().unwrap();
            let s = (k + Scalar::from(u128::from_le_bytes(c)) * x).to_bytes();
            VrfProof { gamma: gamma.compress().0, c, s }
        };
        // One nonce in eight gives a challenge that cancels the points of small order.
        let valid = EIGHT_TORSION.iter().filter_map(|small| {
            (1..100u8).map(|k| prove(x * h + small, k.into())).find(|it| it.is_valid(key, b""))
        });
        let mut outputs = Vec::from_iter(valid.map(|it| it.output()));
        let proofs = outputs.len();
        outputs.dedup();
        (outputs.len(), proofs)
    }

    #[test]
    fn a_hostile_key_has_one_output_or_none() {
        for twist in [EIGHT_TORSION[0], EIGHT_TORSION[1], EIGHT_TORSION[4]] {
            assert_eq!(hostile_outputs(7u8.into(), twist), (1, 8));
            assert_eq!(hostile_outputs(Scalar::ZERO, twist), (0, 0));
        }
    }

    #[test]
    fn bytes_that_are_no_proof_or_no_key_cause_no_panic() {
        for byte in 0..=u8::MAX {
            let proof = VrfProof { gamma: [byte; 32], c: [byte; 16], s: [byte % 16; 32] };
            assert!(!proof.is_valid(PublicKey([byte; 32]), b""));
            proof.output();
        }
    }
}
