//! The proof that a bug is real, for a member whose own replay cannot show that.
//!
//! A native replay can fault on one host and not on another, so liars can choose an input that splits the
//! correct members. A member whose replay showed no fault *abstains*. It still has to vote on the log, and does
//! so on a voucher. `docs/safety.md` has the argument, in section 9.

use serde::{Deserialize, Serialize};

use crate::{Chain, Epoch, Quorum, Rejection, Signature, Statement};

/// The seals of 2f+1 members, each of which has checked f+1 reports and seen the bug in its own replay.
/// They may have replayed different inputs. No host enforces a signature on a voucher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub signature: Signature,
    pub epoch: Epoch,
    pub quorum: Quorum,
}

/// A voucher whose seals this host has checked.
#[derive(Clone, Debug)]
pub struct VerifiedVoucher(Voucher);

impl Voucher {
    /// What a member seals. It names the last block that ordered the signature, so that an old voucher cannot
    /// bring back a signature which has been revoked and allowed since.
    pub fn statement(chain: &Chain, epoch: Epoch, signature: Signature) -> Statement<'static> {
        Statement::Replayed { epoch, signature, last_ordered: chain.ordered_in(signature) }
    }

    /// Checks that the signature is open, and that the sitting or the outgoing committee has vouched for it. A
    /// voucher stands across one handover, because the new committee may be unable to make another.
    pub fn verify(self, chain: &Chain) -> Result<VerifiedVoucher, Rejection> {
        let mut committees = [&**chain.committee(), chain.outgoing()].into_iter();
        let committee =
            committees.find(|it| it.epoch() == self.epoch).ok_or(Rejection::NoQuorum)?;
        if !chain.is_open(self.signature) {
            return Err(Rejection::Inadmissible("the log has moved past it"));
        }
        let digest = Self::statement(chain, self.epoch, self.signature).digest(chain.fleet().id());
        if chain.verify(&committee.claims(&self.quorum, digest)?) {
            Ok(VerifiedVoucher(self))
        } else {
            Err(Rejection::BadSeal)
        }
    }
}

impl VerifiedVoucher {
    pub fn signature(&self) -> Signature {
        self.0.signature
    }

    pub fn into_voucher(self) -> Voucher {
        self.0
    }
}
