//! Only a host that cannot be seated drops old blocks, and only once 2f+1 archivists have told it
//! that they hold those blocks.
//!
//! A checkpoint says which blocks may be dropped, but the committee that sealed it does not know
//! whether the archivists are keeping up. If they are not, disks grow and nothing is lost.

use std::collections::BTreeSet;

use cordon_ledger::{Context, Height, HostId, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::interface::{Action, Message, Prune};
use crate::limits::{PRUNE_MARGIN, PRUNE_QUESTIONS, PRUNE_SPREAD_PER_HOST};

/// One attempt to get the archivists' consent to prune.
pub(crate) struct Pruning {
    prune: Box<Prune>,
    /// The archivists that have agreed.
    agreed: BTreeSet<HostId>,
    /// How often the archivists have been asked.
    asked: u32,
    /// When to ask next, or to give up.
    pub due: Time,
}

impl Pruning {
    pub fn new(cx: Context, prune: Prune, rng: &mut StdRng) -> Self {
        let spread = PRUNE_SPREAD_PER_HOST * cx.chain.fleet().count() as u32;
        let due = cx.now + spread.mul_f32(rng.random());
        Self { prune: prune.into(), agreed: BTreeSet::new(), asked: 0, due }
    }

    /// Asks the archivists that have not agreed, when that is due. Returns `None` on giving up.
    pub fn on_tick(mut self, cx: Context, out: &mut Vec<Action>) -> Option<Self> {
        if self.due <= cx.now {
            if self.asked == PRUNE_QUESTIONS {
                return None;
            }
            self.asked += 1;
            let others = cx.chain.archivists().iter().filter(|&it| !self.agreed.contains(it));
            out.push(Action::send(others.copied(), Message::RecoveryQuery { nonce: 0 }));
            self.due = cx.now + cx.chain.fleet().genesis().round_trip + PRUNE_MARGIN;
        }
        Some(self)
    }

    /// `from` says that it has synced every block up to `extent`. Returns whether enough archivists
    /// have now agreed.
    pub fn on_extent(&mut self, cx: Context, from: HostId, extent: Height) -> bool {
        if self.asked > 0 && extent >= self.prune.through && cx.chain.archivists().contains(&from) {
            self.agreed.insert(from);
        }
        // An archivist may have been replaced since it agreed.
        self.agreed.retain(|host| cx.chain.archivists().contains(host));
        self.agreed.len() >= cx.chain.committee().quorum()
    }

    pub fn into_prune(self) -> Box<Prune> {
        self.prune
    }
}
