//! A revocation that a host has obeyed must outlast its power cuts and the loss of its data.

use cordon_host::Host;
use cordon_ledger::SignatureState;

use super::{Checker, Promise, Verdict};
use crate::sandbox;

impl Checker {
    /// Works out what a guard that follows `state` would say of each revoked signature's exploit.
    pub fn check_lifts(&mut self, state: &Host) -> Verdict {
        let (host, chain, lifts) = (state.id(), state.installed_chain(), state.lifts());
        if self.decisions.ever_revoked.is_empty() || self.lies(host) {
            return Ok(());
        }
        let (standing, height) = (state.standing(), chain.height());
        let obeyed = &mut self.hosts[host.0 as usize].obeyed;
        for &signature in &self.decisions.ever_revoked {
            let logged = chain.signature_state(signature);
            if logged == SignatureState::Revoked
                && standing.has_log()
                && !lifts.may_come_back(chain.services(), signature)
            {
                obeyed
                    .extend(self.decisions.revoked_in(signature, height).map(|at| (signature, at)));
            }
            // A guard puts the log's revocation of the bug on another build before a certificate.
            let is_barred = logged != SignatureState::Revoked
                && chain.services().ruling(signature).is_some_and(|it| it.is_revoked);
            let is_enforced = matches!(logged, SignatureState::Ordered(_))
                || (!is_barred && state.confirmed().iter(chain).any(|it| it.0 == signature));
            let blocks = is_enforced && standing.may_block && !lifts.suspends(signature);
            let bug = sandbox::number(signature);
            Promise::Lifted.holds(!blocks || obeyed.get(&signature) <= Some(&height), || {
                format!("h{host} blocks bug {bug} again, at #{height}")
            })?;
            // A host that has caught up may yet lack the newest block, of which it has kept a note.
            let awaits_lift =
                self.decisions.revoked_in(signature, height.next()) == Some(height.next());
            Promise::CaughtUp
                .holds(blocks || !is_enforced || !standing.has_log() || awaits_lift, || {
                    format!("h{host} has caught up, and does not block bug {bug}")
                })?;
        }
        Ok(())
    }
}
