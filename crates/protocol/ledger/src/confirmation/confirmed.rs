//! The signatures that a host enforces on the strength of certificates or vouchers, until its log has them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    Certificate, Chain, Confirmation, Epoch, Height, HostId, Sequence, Signature,
    VerifiedCertificate, VerifiedVoucher, Voucher,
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
    /// The signatures that the host enforces on a voucher alone, each with the members who sealed that.
    vouched: BTreeMap<Signature, (Voucher, Box<[HostId]>)>,
}

impl ConfirmedSignatures {
    /// The state of a host that has seen no certificate.
    pub const NONE: &'static Self =
        &Self { newest: None, unordered: BTreeMap::new(), vouched: BTreeMap::new() };

    /// The sitting committee's newest certificate, if this host has one.
    pub fn newest(&self, chain: &Chain) -> Option<&Certificate> {
        self.newest.as_ref().filter(|newest| newest.sequence().epoch == chain.committee().epoch())
    }

    /// The number of the sitting committee's newest certificate, which is 0 if this host has none.
    pub fn sequence(&self, chain: &Chain) -> Sequence {
        let none = Sequence { epoch: chain.committee().epoch(), number: 0 };
        self.newest(chain).map_or(none, Certificate::sequence)
    }

    /// Whether a certificate has `signature`, and the log does not.
    pub fn has(&self, chain: &Chain, signature: Signature) -> bool {
        let basis = self.unordered.get(&signature).filter(|_| chain.is_open(signature));
        basis.is_some_and(|basis| !log_supersedes(chain, signature, basis.height))
    }

    /// Whether any certificate has a signature that the log has not settled.
    pub fn has_unordered(&self) -> bool {
        !self.unordered.is_empty()
    }

    /// The voucher on which the host enforces `signature`, if it has neither a certificate nor a block for that.
    pub fn voucher(&self, chain: &Chain, signature: Signature) -> Option<&Voucher> {
        self.vouched.get(&signature).map(|it| &it.0).filter(|it| it.stands(chain))
    }

    /// Every such voucher.
    pub fn vouchers(&self, chain: &Chain) -> impl Iterator<Item = &Voucher> {
        self.vouched.values().map(|it| &it.0).filter(|it| it.stands(chain))
    }

    /// Each signature that the guard is to block although the log does not have it, with the members who sealed
    /// its certificate or its voucher.
    pub fn iter(&self, chain: &Chain) -> impl Iterator<Item = (Signature, &[HostId])> {
        let open = self.unordered.iter().filter(|(signature, _)| self.has(chain, **signature));
        let vouched = self.vouched.iter().filter(|(_, it)| it.0.stands(chain));
        open.map(|(&signature, basis)| (signature, &*basis.signers))
            .chain(vouched.map(|(&signature, it)| (signature, &*it.1)))
    }

    /// How many signatures [`ConfirmedSignatures::iter`] has to look at.
    pub fn len(&self) -> usize {
        self.unordered.len() + self.vouched.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The epoch of the members whom [`ConfirmedSignatures::iter`] names for `signature`.
    pub fn epoch_of(&self, signature: Signature) -> Option<Epoch> {
        let vouched = || Some(self.vouched.get(&signature)?.0.epoch);
        self.unordered.get(&signature).map(|basis| basis.epoch).or_else(vouched)
    }

    /// Adds a voucher of the sitting committee. Returns whether the host must now begin to enforce its signature.
    pub fn add_voucher(&mut self, chain: &Chain, verified: VerifiedVoucher) -> bool {
        let (committee, voucher) = (chain.committee(), verified.into_voucher());
        let is_new = voucher.epoch == committee.epoch()
            && voucher.stands(chain)
            && !self.has(chain, voucher.signature)
            && self.voucher(chain, voucher.signature).is_none();
        if is_new {
            let signers = voucher.seats().map(|seat| committee.host_of(seat)).collect();
            self.vouched.insert(voucher.signature, (voucher, signers));
        }
        is_new
    }

    /// Adds a certificate. Returns the signatures that the host must now begin to enforce. The
    /// certificate of a committee that the log has not reached does not become the newest.
    pub fn add(&mut self, chain: &Chain, verified: VerifiedCertificate) -> Vec<Signature> {
        let VerifiedCertificate { certificate, signers, mut vouched } = verified;
        let Confirmation { sequence, height, ref signatures } = certificate.confirmation;
        let mut new = Vec::new();
        for &signature in signatures.iter().filter(|&&it| !log_supersedes(chain, it, height)) {
            let is_enforced = self.vouched.remove(&signature).is_some_and(|it| it.0.stands(chain));
            let basis = self.unordered.entry(signature).or_insert_with(|| {
                new.extend((chain.is_open(signature) && !is_enforced).then_some(signature));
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
        self.vouched.retain(|_, (voucher, _)| voucher.stands(chain));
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
