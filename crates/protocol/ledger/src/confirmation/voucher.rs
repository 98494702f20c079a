//! The proof that a bug is real, for a host whose own replay has not shown that.
//!
//! A native replay can fault on one host and not on another, and liars can keep a large input from some members.
//! Those members still have to vote, and do so on a voucher. `docs/safety.md` has the argument, in section 9.

use serde::{Deserialize, Serialize};

use crate::committees::quorum::seats_in;
use crate::{
    Aggregate, Chain, Committee, Digest, Epoch, Height, PublicKey, Quorum, Rejection, Seat,
    Signature, Statement,
};

/// The seals of 2f+1 members, each of which has checked f+1 reports, seen the bug in its own replay and synced
/// the candidate. They may have replayed different inputs. A host may enforce the signature on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub signature: Signature,
    pub epoch: Epoch,
    /// The last block that had ordered the signature. An old voucher thus cannot bring back a signature which
    /// has been revoked and allowed since.
    pub last_ordered: Option<Height>,
    /// A bitmap of seats.
    pub signers: u128,
    pub seals: Aggregate,
}

/// A voucher whose seals this host has checked.
#[derive(Clone, Debug)]
pub struct VerifiedVoucher(Voucher);

impl Voucher {
    /// What a sitting member seals.
    pub fn statement(chain: &Chain, signature: Signature) -> Statement<'static> {
        let (epoch, last_ordered) = (chain.committee().epoch(), chain.ordered_in(signature));
        Statement::Replayed { epoch, signature, last_ordered }
    }

    /// Aggregates seals over [`Voucher::statement`], without checking them. It is `None` if they are no quorum, or
    /// one is malformed.
    pub fn aggregate(chain: &Chain, signature: Signature, plain: &Quorum) -> Option<Self> {
        let digest = Self::statement(chain, signature).digest(chain.fleet().id());
        let seals = Aggregate::of(&chain.committee().claims(plain, digest).ok()?)?;
        let (epoch, last_ordered) = (chain.committee().epoch(), chain.ordered_in(signature));
        Some(Self { signature, epoch, last_ordered, signers: plain.signers, seals })
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        seats_in(self.signers)
    }

    /// The approximate size of the encoded voucher.
    pub fn bytes(&self) -> usize {
        64 + 32 * self.seals.commitments.len()
    }

    /// Whether the log could order the signature on this voucher, if its seals are true. A voucher stands across one
    /// handover, because the new committee may be unable to make another.
    pub fn stands(&self, chain: &Chain) -> bool {
        chain.is_open(self.signature)
            && chain.ordered_in(self.signature) == self.last_ordered
            && chain.committee().epoch().0.checked_sub(self.epoch.0).is_some_and(|age| age <= 1)
    }

    /// Checks that the signature is open, and that the sitting or the outgoing committee has vouched for it.
    pub fn verify(self, chain: &Chain) -> Result<VerifiedVoucher, Rejection> {
        if !chain.is_open(self.signature) || chain.ordered_in(self.signature) != self.last_ordered {
            return Err(Rejection::Inadmissible("the log has moved past it"));
        }
        let is_sitting = self.epoch == chain.committee().epoch();
        let committee = if is_sitting { chain.committee() } else { chain.outgoing() };
        if chain.verify_aggregate(&self.seals, &self.sealed(chain.fleet().id(), committee)?) {
            Ok(VerifiedVoucher(self))
        } else {
            Err(Rejection::BadSeal)
        }
    }

    /// Each signer's key with the digest that it must have sealed, if the signers are 2f+1 of `committee`.
    pub(super) fn sealed(
        &self,
        fleet: Digest,
        committee: &Committee,
    ) -> Result<Vec<(PublicKey, Digest)>, Rejection> {
        let Self { signature, epoch, last_ordered, .. } = *self;
        if epoch != committee.epoch() || !committee.is_quorum(self.signers) {
            return Err(Rejection::NoQuorum);
        }
        let digest = Statement::Replayed { epoch, signature, last_ordered }.digest(fleet);
        Ok(self.seats().map(|seat| (committee.key_of(seat), digest)).collect())
    }
}

impl VerifiedVoucher {
    pub fn signature(&self) -> Signature {
        self.0.signature
    }

    pub fn voucher(&self) -> &Voucher {
        &self.0
    }

    pub fn into_voucher(self) -> Voucher {
        self.0
    }
}
