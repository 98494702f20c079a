//! The condition that each kind of entry must meet, and its effect on the state.

use crate::{Accept, Chain, Digest, Entry, HostId, LogIndex, Rejection, Statement, Time};

impl Chain {
    /// Checks the condition that `entry` must meet in the present state. The evidence for the
    /// entry, such as a replay or the reconfiguration votes, is for the committee to check.
    pub fn admits(&self, entry: &Entry) -> Result<(), Rejection> {
        let current = |epoch, draw| epoch == self.committee().epoch() && draw == self.draws();
        let is_admissible = match entry {
            Entry::Command(signed) => return self.admits_command(signed),
            Entry::Join(join) => return self.fleet.check_join(join),
            Entry::Expire { epoch, token } => {
                *epoch == self.committee().epoch() && self.fleet.tokens().get(*token).is_some()
            }
            Entry::Lapse { epoch, height } => {
                *epoch == self.committee().epoch() && *height == self.height.next()
            }
            Entry::Signature(signature) => self.is_open(*signature),
            Entry::Checkpoint(checkpoint) => self.due_checkpoint() == Some(*checkpoint),
            Entry::Accept(accept) => {
                accept.epoch == self.committee().epoch().next() && self.awaits(accept.host)
            }
            Entry::Replace { epoch, draw, host } => {
                current(*epoch, *draw) && self.rotation.can_replace(&self.fleet, *host)
            }
            Entry::Draw { epoch, draw } => current(*epoch, *draw),
            Entry::Redraw { epoch, draw, same } => {
                current(*epoch, *draw)
                    && self.nominees().is_empty()
                    && self.rotation.can_redraw(*same)
            }
        };
        if is_admissible {
            Ok(())
        } else {
            Err(Rejection::Inadmissible("the log has moved past it"))
        }
    }

    /// From when on `member` no longer proposes `entry`, as the time since 1970. The log has no clock,
    /// so this is no part of the entry's condition.
    pub fn expiry(&self, entry: &Entry, member: HostId) -> Option<Time> {
        match entry {
            Entry::Command(signed) => Some(signed.expires_for(member)),
            Entry::Join(join) => Some(self.fleet.tokens().get(join.applicant.token)?.expires),
            _ => None,
        }
    }

    pub(super) fn apply_if_admitted(&mut self, entry: &Entry) {
        // An entry whose condition an earlier entry of its batch has made false stays in the log,
        // and has no effect. A checkpoint is not checked again: it describes the state before its
        // block, and its signers have checked that. A signature is checked as it is added.
        if matches!(entry, Entry::Checkpoint(_) | Entry::Signature(_)) || self.admits(entry).is_ok()
        {
            self.apply(self.last.0, entry);
        }
    }

    fn apply(&mut self, index: LogIndex, entry: &Entry) {
        match entry {
            Entry::Signature(signature) => {
                if self.services.order(*signature, index) {
                    self.certifiers.add(index, self.height, &self.rotation.committee);
                }
            }
            Entry::Checkpoint(checkpoint) => {
                let block = (self.height, self.last.1);
                self.checkpoints.add(*checkpoint, block, &self.rotation.committee)
            }
            Entry::Accept(accept) => self.rotation.accept(accept),
            Entry::Expire { token, .. } => self.fleet.state.tokens.remove(*token),
            Entry::Lapse { .. } => {}
            Entry::Join(join) => self.fleet.join(index, join),
            Entry::Replace { host, .. } => self.rotation.replace(&self.fleet, *host),
            Entry::Draw { .. } => self.rotation.draw(&self.fleet),
            Entry::Redraw { same, .. } => self.rotation.redraw(&self.fleet, *same),
            Entry::Command(signed) => {
                (self.serial, self.commanded) = (signed.serial, self.last.1);
                self.apply_command(signed);
            }
        }
    }

    /// Seats the nominees if they all have keys, and then returns the new committee's digest.
    pub(super) fn hand_over(&mut self) -> Option<Digest> {
        let epoch = self.committee().epoch();
        self.rotation.hand_over_if_complete();
        (self.committee().epoch() != epoch).then(|| {
            self.seated = self.last.1;
            self.remove_unseated_leavers();
            self.committee().digest()
        })
    }
}

impl Accept {
    /// Whether the acceptance was sealed with the identity key that its host has now.
    pub fn is_sealed(&self, chain: &Chain) -> bool {
        let statement = Statement::Accept { epoch: self.epoch, key: self.key };
        let host = chain.fleet().get(self.host);
        host.is_some_and(|host| chain.verify_seal(host.identity(), &statement, self.seal))
    }
}
