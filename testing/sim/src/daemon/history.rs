//! Checks who may prune the log, and that a host has it when it says so or accepts a seat.

use cordon_host::{Message, Presence};
use cordon_ledger::{Entry, Height, HostId};

use crate::evidence::must_keep_log;
use crate::{Promise, Verdict, World};

impl World {
    /// A host that prunes must be one that cannot be seated, and 2f+1 of the archivists that it knows
    /// must have said that they had the blocks. A liar may have said anything.
    pub(super) fn check_archived(&mut self, at: usize, through: Height) -> Verdict {
        let me = self.machines[at].host;
        let chain = self.machines[at].process().protocol.host().chain().clone();
        Promise::Checkpoints.holds(!must_keep_log(&chain, me), || {
            format!("h{me} prunes #{through}, and should keep the whole log")
        })?;
        let has_them = |&&host: &&HostId| {
            self.checker.lies(host) || self.machines[self.home(host)].extent >= through
        };
        let archived = chain.archivists().iter().filter(has_them).count();
        Promise::Checkpoints.holds(archived > 2 * self.plan.f(), || {
            format!("h{me} prunes #{through}, which too few archivists have")
        })
    }

    pub(super) fn check_claim_of_history(&mut self, at: usize, message: &Message) -> Verdict {
        let machine = &mut self.machines[at];
        let me = machine.host;
        let claimed = match message {
            _ if self.checker.lies(me) => return Ok(()),
            &Message::Present { presence: Presence { archived_through: extent, .. }, .. } => {
                machine.extent = machine.extent.max(extent);
                extent
            }
            // The host's chain may be ahead by blocks that later actions of this step install.
            Message::Submit(Entry::Accept(_)) => self.checker.installed_through(me),
            _ => return Ok(()),
        };
        let store = &machine.process().store;
        let lacking =
            (1..=claimed.0).find(|&height| store.reader().block(Height(height)).is_none());
        Promise::Checkpoints.holds(lacking.is_none(), || {
            format!("h{me} sends {message:?}, and lacks block {lacking:?}")
        })
    }
}
