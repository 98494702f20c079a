//! A certificate of confirmation, and the check of its seals.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Chain, Committee, Confirmation, Digest, Epoch, HostId, Quorum, Rejection, Sequence,
    Signature, Statement,
};

/// A certificate of confirmation: the seals of 2f+1 members over one [`Confirmation`]. The
/// certificate of a block is a different thing, and is part of [`crate::Block`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub confirmation: Confirmation,
    /// Members make this aggregated, so that a certificate fits one datagram. Version 0.1.0 stored plain seals.
    pub quorum: Quorum,
}

impl Certificate {
    /// Aggregates the sitting committee's seals on `confirmation`, without checking them. It is `None` if
    /// they are no quorum, or one is malformed.
    pub fn aggregate(confirmation: Confirmation, plain: Quorum, chain: &Chain) -> Option<Self> {
        let digest = confirmation.digest(chain);
        let claims = plain.claims_on_vouchers(chain, chain.committee(), digest).ok()?;
        let quorum =
            if claims.len() == 1 { plain } else { plain.aggregated(Aggregate::of(&claims)?) };
        Some(Self { confirmation, quorum })
    }

    pub fn sequence(&self) -> Sequence {
        self.confirmation.sequence
    }

    /// The approximate size of the encoded certificate.
    pub fn bytes(&self) -> usize {
        self.confirmation.bytes() + self.quorum.bytes()
    }

    /// Checks that 2f+1 sitting members sealed the confirmation. A committee that has handed over
    /// cannot confirm anything.
    pub fn verify(self, chain: &Chain) -> Result<VerifiedCertificate, Rejection> {
        self.verify_by(chain.committee(), chain)
    }

    /// As [`Certificate::verify`], for a certificate from this host's own disk. The host may have
    /// accepted that certificate just before the last handover, so the outgoing committee counts
    /// too.
    pub fn verify_saved(self, chain: &Chain) -> Result<VerifiedCertificate, Rejection> {
        let sitting = self.sequence().epoch == chain.committee().epoch();
        self.verify_by(if sitting { chain.committee() } else { chain.outgoing() }, chain)
    }

    /// As [`Certificate::verify`], for a committee that the caller has proved to be the fleet's.
    pub fn verify_by(
        self,
        committee: &Committee,
        chain: &Chain,
    ) -> Result<VerifiedCertificate, Rejection> {
        // The rejections are those of blocks: a list is like a batch, and the seals of another epoch
        // are no quorum of this committee.
        if !self.confirmation.is_well_formed()
            || !self.quorum.unreplayed().all(|it| self.confirmation.contains(it))
        {
            return Err(Rejection::MalformedBatch);
        }
        if self.sequence().epoch != committee.epoch() {
            return Err(Rejection::NoQuorum);
        }
        let digest = self.confirmation.digest(chain);
        let is_sealed = match self.quorum.aggregate() {
            Some(it) => chain.verify_aggregate(&it, &self.quorum.sealed(chain, committee, digest)?),
            None => chain.verify(&self.quorum.claims_on_vouchers(chain, committee, digest)?),
        };
        if !is_sealed {
            return Err(Rejection::BadSeal);
        }
        let signers = self.quorum.seats().map(|seat| committee.host_of(seat)).collect();
        let vouched = self.quorum.unreplayed().filter_map(|signature| {
            let (epoch, signers) = self.quorum.vouchers_signers(committee, signature)?;
            Some((signature, (epoch, signers.into())))
        });
        let vouched = vouched.collect();
        Ok(VerifiedCertificate { certificate: self, signers, vouched })
    }
}

/// A certificate whose seals this host has checked.
#[derive(Clone, Debug)]
pub struct VerifiedCertificate {
    pub(super) certificate: Certificate,
    pub(super) signers: Arc<[HostId]>,
    /// The epoch and the signers of each voucher that it carries.
    pub(super) vouched: BTreeMap<Signature, (Epoch, Arc<[HostId]>)>,
}

impl VerifiedCertificate {
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }
}

impl Confirmation {
    /// The hash that members seal.
    pub fn digest(&self, chain: &Chain) -> Digest {
        Statement::Confirmation(self).digest(chain.fleet().id())
    }
}
