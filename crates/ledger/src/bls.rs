//! BLS12-381 seals for precommits, so that a certificate is one seal and not 2f+1.
//!
//! Keys come with no proof of possession, which a real fleet would check once, at enrolment.

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{AggregateSignature, PublicKey, SecretKey, Signature};

use crate::{Digest, Seal};

const DOMAIN: &[u8] = b"CORDON-BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A point of G2, uncompressed so that it costs nothing to read.
pub type BlsKey = [[u8; 32]; 6];

pub(crate) fn keys(seed: &[u8; 32]) -> (SecretKey, BlsKey) {
    let secret = SecretKey::key_gen(seed, &[]).expect("the seed is 32 bytes");
    let mut public = BlsKey::default();
    public.as_flattened_mut().copy_from_slice(&secret.sk_to_pk().serialize());
    (secret, public)
}

pub(crate) fn seal(secret: &SecretKey, digest: Digest) -> Seal {
    pack(secret.sign(&digest.0, DOMAIN, &[]))
}

/// One seal for all of these, which have been checked.
pub fn aggregate(seals: &[Seal]) -> Option<Seal> {
    let seals: Vec<_> = seals.iter().map(|&seal| unpack(seal)).collect::<Option<_>>()?;
    let sum = AggregateSignature::aggregate(&seals.iter().collect::<Vec<_>>(), false).ok()?;
    Some(pack(sum.to_signature()))
}

pub fn verify<'a>(keys: impl Iterator<Item = &'a BlsKey>, digest: Digest, seal: Seal) -> bool {
    let keys: Option<Vec<_>> =
        keys.map(|key| PublicKey::deserialize(key.as_flattened()).ok()).collect();
    let (Some(keys), Some(seal)) = (keys, unpack(seal)) else { return false };
    let keys: Vec<_> = keys.iter().collect();
    seal.fast_aggregate_verify(true, &digest.0, DOMAIN, &keys) == BLST_SUCCESS
}

/// Checks a false seal, so that the first outbreak does not pay for the page faults.
pub fn rehearse() {
    let (secret, public) = keys(&[1; 32]);
    let seal = seal(&secret, Digest([1; 32]));
    std::hint::black_box(verify([public; 2].iter(), Digest::default(), seal));
}

fn pack(signature: Signature) -> Seal {
    let mut seal = Seal::default();
    seal.0.as_flattened_mut()[..48].copy_from_slice(&signature.to_bytes());
    seal
}

fn unpack(seal: Seal) -> Option<Signature> {
    Signature::from_bytes(&seal.0.as_flattened()[..48]).ok()
}
