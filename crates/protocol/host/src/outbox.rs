//! What a host's parts have asked for during a step, and what waits for the disk to sync.

use std::collections::VecDeque;

use cordon_ledger::{Epoch, Height, HostId, PublicKey, Signature};

use crate::interface::{Action, Message, RequestId};
use crate::limits::SYNCS_MAX;

/// What the host does once a sync has made its earlier records durable.
pub(crate) enum AfterSync {
    /// Tell the member of this epoch, which may then seal what it has saved.
    Member(Epoch),
    /// Tell the members that this nominee has these candidates.
    Copies(Vec<Signature>),
    /// Tell these detectors that their inputs are on this host's disk.
    Kept(Vec<RequestId>),
    /// Answer this operator's notice of removal, which had this nonce.
    Notice(HostId, u64),
    /// Note beside the host's keys that its log has reached this height.
    HighWater(Height),
    /// Stop saying that the disk has lost something.
    Recovered,
    /// Note that this host holds every block up to this height, for hosts that want to prune.
    Archived(Height),
    /// Let this nominee accept its seat, since its log is durable up to this height.
    Nominated(Height),
    /// Erase these keys, whose terms are over.
    Erase(Vec<PublicKey>),
    /// Nothing waits for the sync, or the member that asked for it is gone.
    Nothing,
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub gossip: Vec<cordon_gossip::Output>,
    pub intake: Vec<cordon_intake::Output>,
    pub committee: Vec<cordon_committee::Output>,
    /// These go to the shell, in this order.
    pub actions: Vec<Action>,
    /// One for each [`Action::Sync`] that the shell has not answered, oldest first.
    syncs: VecDeque<AfterSync>,
}

impl Outbox {
    pub fn send(&mut self, to: Vec<HostId>, message: Message) {
        self.actions.push(Action::Send { to, message });
    }

    /// Whether gossip, intake or the member has output that the host has yet to route.
    pub fn has_unrouted(&self) -> bool {
        !(self.gossip.is_empty() && self.intake.is_empty() && self.committee.is_empty())
    }

    pub fn sync(&mut self, then: AfterSync) {
        self.syncs.push_back(then);
        self.actions.push(Action::Sync);
    }

    pub fn awaits_sync(&self) -> bool {
        !self.syncs.is_empty()
    }

    pub fn is_disk_stuck(&self) -> bool {
        self.syncs.len() >= SYNCS_MAX
    }

    /// The shell has answered the oldest sync. Returns what was waiting for it.
    pub fn on_synced(&mut self) -> AfterSync {
        self.syncs.pop_front().unwrap_or(AfterSync::Nothing)
    }

    /// The member or the nominee's copies are gone. Their successors must not mistake these syncs for their own.
    pub fn cancel_vote_syncs(&mut self) {
        use cordon_committee::Output::{Sync, SyncCopies};
        self.committee.retain(|output| !matches!(output, Sync | SyncCopies(_)));
        let is_cancelled =
            |sync: &&mut _| matches!(sync, AfterSync::Member(_) | AfterSync::Copies(_));
        for sync in self.syncs.iter_mut().filter(is_cancelled) {
            *sync = AfterSync::Nothing;
        }
    }
}
