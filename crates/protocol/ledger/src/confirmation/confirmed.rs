//! The signatures that a host enforces on the strength of certificates, until its log has them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    Certificate, Chain, Confirmation, Epoch, Height, HostId, Sequence, Signature,
    VerifiedCertificate,
};

/// What the certificates say about one signature that the host enforces ahead of its log.
#[derive(Clone, Debug)]
struct ConfirmationBasis {
    /// The greatest height at which the signature was confirmed.
    height: Height,
    /// The members that replayed it, by the first certificate that brought it, and their epoch.
    epoch: Epoch,
    signers: Arc<[HostId]>,
}

/// The signatures that a host knows to be confirmed and that its log has not settled yet.
#[derive(Clone, Debug, Default)]
pub struct ConfirmedSignatures {
    newest: Option<Certificate>,
    unordered: BTreeMap<Signature, ConfirmationBasis>,
}

impl ConfirmedSignatures {
    /// The state of a host that has seen no certificate.
    pub const NONE: &'static Self = &Self { newest: None, unordered: BTreeMap::new() };

    /// The sitting committee's newest certificate, if this host has one.
    pub fn newest(&self, chain: &Chain) -> Option<&Certificate> {
        self.newest.as_ref().filter(|newest| newest.sequence().epoch == chain.committee().epoch())
    }

    /// The number of the sitting committee's newest certificate, which is 0 if this host has none.
    pub fn sequence(&self, chain: &Chain) -> Sequence {
        let none = Sequence { epoch: chain.committee().epoch(), number: 0 };
        self.newest(chain).map_or(none, Certificate::sequence)
    }

    /// Whether the guard is to block `signature` although the log does not have it.
    pub fn has(&self, chain: &Chain, signature: Signature) -> bool {
        let basis = self.unordered.get(&signature).filter(|_| chain.is_open(signature));
        basis.is_some_and(|basis| !log_supersedes(chain, signature, basis.height))
    }

    /// Each signature for which [`ConfirmedSignatures::has`] is true, with the members who sealed
    /// its certificate.
    pub fn iter(&self, chain: &Chain) -> impl Iterator<Item = (Signature, &[HostId])> {
        let open = self.unordered.iter().filter(|(signature, _)| self.has(chain, **signature));
        open.map(|(&signature, basis)| (signature, &*basis.signers))
    }

    /// How many signatures [`ConfirmedSignatures::iter`] has to look at.
    pub fn len(&self) -> usize {
        self.unordered.len()
    }

    pub fn is_empty(&self) -> bool {
        self.unordered.is_empty()
    }

    /// The epoch of the members whom [`ConfirmedSignatures::iter`] names for `signature`.
    pub fn epoch_of(&self, signature: Signature) -> Option<Epoch> {
        self.unordered.get(&signature).map(|basis| basis.epoch)
    }

    /// Adds a certificate. Returns the signatures that the host must now begin to enforce. The
    /// certificate of a committee that the log has not reached does not become the newest.
    pub fn add(&mut self, chain: &Chain, verified: VerifiedCertificate) -> Vec<Signature> {
        let VerifiedCertificate { certificate, signers, mut vouched } = verified;
        let Confirmation { sequence, height, ref signatures } = certificate.confirmation;
        let mut new = Vec::new();
        for &signature in signatures.iter().filter(|&&it| !log_supersedes(chain, it, height)) {
            let basis = self.unordered.entry(signature).or_insert_with(|| {
                new.extend(chain.is_open(signature).then_some(signature));
                let (epoch, signers) =
                    vouched.remove(&signature).unwrap_or_else(|| (sequence.epoch, signers.clone()));
                ConfirmationBasis { height, epoch, signers }
            });
            basis.height = basis.height.max(height);
        }
        if sequence.epoch <= chain.committee().epoch()
            && self.newest.as_ref().is_none_or(|newest| newest.sequence() < sequence)
        {
            self.newest = Some(certificate);
        }
        new
    }

    /// Forgets the signatures that the log has settled. It is called whenever the log has grown.
    pub fn on_installed(&mut self, chain: &Chain) {
        self.unordered.retain(|&signature, basis| !log_supersedes(chain, signature, basis.height));
    }
}

/// Whether the log has superseded the confirmation, at `height`, of this signature.
///
/// It has once a later block holds the signature, so an old certificate never brings back a revoked
/// signature. It also has if the signature's build has since been retired.
fn log_supersedes(chain: &Chain, signature: Signature, height: Height) -> bool {
    chain.ordered_in(signature).is_some_and(|ordered| ordered > height)
        || (chain.height() >= height && !chain.is_open(signature))
}
