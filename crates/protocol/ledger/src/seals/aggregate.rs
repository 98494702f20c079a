//! Half-aggregation, which shrinks n seals from 64n bytes to 32n + 32.
//!
//! The scheme is that of Chalkias, Garillot, Kondi and Nikolaenko, "Non-interactive half-aggregation of EdDSA and
//! variants of Schnorr signatures" (2021). It keeps each seal's R, and replaces the scalars by one weighted sum. Any host
//! can do that to ordinary seals, and each seal may be over a different statement. The check is Ed25519's batch check, with
//! weights that come from a hash instead of from the checker. It uses the cofactor, as ZIP 215 does, so seals that are
//! each valid always make a valid aggregate. No maintained library offers this, so it is built on `curve25519-dalek`.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};

use crate::{Digest, PublicKey, SealClaim};

/// Some seals, half-aggregated. It does not say whose they are, or what they are over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// The R of each seal, in order.
    pub commitments: Vec<[u8; 32]>,
    /// The weighted sum of the seals' scalars.
    pub sum: [u8; 32],
}

impl Aggregate {
    /// Aggregates the claims' seals without checking them, so the result is invalid if any of them is.
    /// It is `None` if a seal is so malformed that it has no scalar.
    pub fn of(claims: &[SealClaim]) -> Option<Self> {
        let sealed = Vec::from_iter(claims.iter().map(|claim| (claim.key, claim.digest)));
        let commitments = Vec::from_iter(claims.iter().map(|claim| claim.seal.0[0]));
        let terms = weights(&sealed, &commitments).zip(claims);
        let sum: Option<Scalar> =
            terms.map(|(weight, claim)| Some(weight * scalar(claim.seal.0[1])?)).sum();
        Some(Self { sum: sum?.to_bytes(), commitments })
    }

    /// Whether each key has sealed its digest. The caller must see to it that the keys are of distinct
    /// signers. Protocol code calls [`crate::Chain::verify_aggregate`] instead.
    pub fn is_valid(&self, sealed: &[(PublicKey, Digest)]) -> bool {
        self.is_valid_with(sealed, |_| None)
    }

    /// The same, for a caller that has `decompressed` some of the keys before.
    pub fn is_valid_with(
        &self,
        sealed: &[(PublicKey, Digest)],
        decompressed: impl Fn(&PublicKey) -> Option<EdwardsPoint>,
    ) -> bool {
        let Some(sum) = scalar(self.sum) else { return false };
        if sealed.is_empty() || sealed.len() != self.commitments.len() {
            return false;
        }
        let (mut scalars, mut points) = (vec![-sum], vec![Some(ED25519_BASEPOINT_POINT)]);
        let terms = weights(sealed, &self.commitments).zip(&self.commitments).zip(sealed);
        for ((weight, commitment), (key, digest)) in terms {
            let hash = Sha512::new().chain_update(commitment).chain_update(key.0);
            let challenge =
                Scalar::from_bytes_mod_order_wide(&hash.chain_update(digest.0).finalize().into());
            scalars.extend([weight, weight * challenge]);
            let point = |bytes| CompressedEdwardsY(bytes).decompress();
            points.extend([point(*commitment), decompressed(key).or_else(|| point(key.0))]);
        }
        EdwardsPoint::optional_multiscalar_mul(scalars, points)
            .is_some_and(|it| it.is_small_order())
    }
}

/// A weight of 128 bits for each seal. Each depends on every key, digest and R, so a traitor cannot choose
/// its own key or R to cancel the term of a member that has sealed nothing.
fn weights(
    sealed: &[(PublicKey, Digest)],
    commitments: &[[u8; 32]],
) -> impl Iterator<Item = Scalar> + use<> {
    let seed = Digest::of("cordon aggregate", &(sealed, commitments));
    (0u64..).map(move |place| {
        let hash = Digest::of("cordon weight", &(seed, place));
        Scalar::from(u128::from(hash.word(0)) | u128::from(hash.word(1)) << 64)
    })
}

fn scalar(bytes: [u8; 32]) -> Option<Scalar> {
    Scalar::from_canonical_bytes(bytes).into()
}
