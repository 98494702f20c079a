//! What is confirmed must outlast the handover or the upgrade that overtakes it.

use std::collections::BTreeMap;

use cordon_ledger::{Context, Height, HostId, Signature};

use super::{Checker, Promise, Verdict};
use crate::sandbox;

impl Checker {
    /// 2f+1 of the sitting committee must have taken a voucher that still stands, for each open signature that an earlier
    /// committee could certify. It is called at each handover, and when a certificate becomes possible.
    pub(super) fn check_handed_over(&mut self) -> Verdict {
        let (epoch, height) = (self.chain.committee().epoch(), self.chain.height().next());
        for (&signature, &(sequence, listed_at)) in &self.confirmations.certifiable {
            let is_settled = self.chain.ordered_in(signature) > Some(listed_at);
            if sequence.epoch == epoch || is_settled || !self.chain.is_open(signature) {
                continue;
            }
            let has_taken = |member: HostId| {
                self.hosts.get(member.0 as usize).is_some_and(|it| {
                    [self.chain.outgoing().epoch(), epoch]
                        .iter()
                        .any(|&of| it.vouched.contains(&(signature, of)))
                })
            };
            Promise::Durable.holds(self.could_be_quorum(height, has_taken), || {
                let bug = sandbox::number(signature);
                format!(
                    "certificate {sequence} has bug {bug}, which committee {epoch} was not given"
                )
            })?;
            self.confirmations.saved.insert(signature, listed_at);
        }
        Ok(())
    }

    /// A host that is ready must enforce every confirmed signature that was saved when it started.
    pub(super) fn check_saved(&mut self, host: HostId, cx: Context) -> Verdict {
        let host_state = self.host_state(host);
        let mut owed = std::mem::take(&mut host_state.must_enforce).into_iter();
        let lacking = owed.find(|&it| !host_state.lies && follow(cx, it).is_err());
        Promise::CaughtUp.holds(lacking.is_none(), || {
            format!("h{host} is ready without bug {:?}", lacking.map(|it| sandbox::number(it.0)))
        })
    }

    /// A running host must go on enforcing each signature until its log has that signature. It may give up a voucher
    /// that no correct member has had, once no committee could order it.
    pub fn check_still_enforced(&mut self, host: HostId, cx: Context) -> Verdict {
        let mut unordered = BTreeMap::new();
        for (signature, since) in std::mem::take(&mut self.host_state(host).enforcing) {
            let epoch = self.confirmations.only_shown(signature);
            if epoch.is_some_and(|it| it.0 + 1 < cx.chain.committee().epoch().0)
                && !cx.enforces(signature)
            {
                continue;
            }
            unordered.extend(follow(cx, (signature, since)).map_err(|()| {
                let (bug, height) = (sandbox::number(signature), cx.chain.height());
                Promise::Durable.broken(format!("h{host} stopped enforcing bug {bug} at #{height}"))
            })?);
        }
        self.host_state(host).enforcing = unordered;
        Ok(())
    }
}

/// The signature if it is still confirmed here, or `None` if its log has taken over.
/// A block up to `since` does not count for the signature itself, which has been revoked and allowed since.
fn follow(
    cx: Context,
    (signature, since): (Signature, Height),
) -> Result<Option<(Signature, Height)>, ()> {
    if cx.chain.ordered_in(signature) > Some(since) {
        return Ok(None);
    }
    cx.enforces(signature).then_some(Some((signature, since))).ok_or(())
}
