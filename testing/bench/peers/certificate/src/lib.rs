//! Cordon's own check of 21 half-aggregated seals, for the systems that it is compared with.

use cordon_ledger::{Aggregate, Digest, PublicKey, SealClaim, SecretKey, Statement};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};

const QUORUM: u8 = 21;
const FLEET: Digest = Digest([7; 32]);
pub const BYTES: usize = 32 * (QUORUM as usize + 1);

fn keys() -> impl Iterator<Item = SecretKey> {
    (0..QUORUM).map(|seat| SecretKey::from_seed([seat; 32]))
}

pub fn make() -> Vec<u8> {
    let digest = Statement::Roster.digest(FLEET);
    let claim = |key: SecretKey| {
        let seal = key.seal(FLEET, &Statement::Roster);
        SealClaim { key: key.public(), digest, seal }
    };
    let aggregate = Aggregate::of(&Vec::from_iter(keys().map(claim))).expect("the seals are true");
    [aggregate.commitments.as_flattened(), &aggregate.sum].concat()
}

/// The members' keys, decompressed beforehand as an agent's are.
pub struct Checker(Vec<(PublicKey, Option<EdwardsPoint>)>);

impl Default for Checker {
    fn default() -> Self {
        let decompress = |key: PublicKey| (key, CompressedEdwardsY(key.0).decompress());
        Self(keys().map(|key| decompress(key.public())).collect())
    }
}

impl Checker {
    pub fn accepts(&self, certificate: &[u8]) -> bool {
        let Some((&sum, commitments)) = certificate.as_chunks().0.split_last() else {
            return false;
        };
        let digest = Statement::Roster.digest(FLEET);
        let sealed = Vec::from_iter(self.0.iter().map(|&(key, _)| (key, digest)));
        Aggregate { commitments: commitments.into(), sum }
            .is_valid_with(&sealed, |key| self.0.iter().find(|(known, _)| known == key)?.1)
    }
}
