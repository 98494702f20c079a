//! The signs of trouble that a host reports to operators: a stalled log, forgeries, and its disk and sandboxes.

use cordon_committee::DISK_STUCK_AFTER;
use cordon_ledger::{Context, Time};

use crate::interface::Sandboxes;
use crate::limits::STALLED_AFTER;

#[derive(Default)]
pub(crate) struct Health {
    /// Since when this host has had work for the log, without the log moving.
    waiting_since: Option<Time>,
    pub certificates_checked: u64,
    /// Blocks and certificates of confirmation from peers whose seals were false.
    pub forged_blocks: u64,
    /// Whether the shell's guard has a local override.
    pub overridden: bool,
    /// Whether the shell's last write of the store failed.
    pub disk_failing: bool,
    /// Whether one to the key folder has.
    pub keys_failing: bool,
    /// Since when a sync has been awaited, without any being answered.
    syncing_since: Option<Time>,
    pub sandboxes: Sandboxes,
}

impl Health {
    /// Notes whether the host has anything that it expects the log to order.
    pub fn set_has_work(&mut self, now: Time, has_work: bool) {
        self.waiting_since = has_work.then(|| self.waiting_since.unwrap_or(now));
    }

    pub fn set_awaits_sync(&mut self, now: Time, awaits_sync: bool) {
        self.syncing_since = awaits_sync.then(|| self.syncing_since.unwrap_or(now));
    }

    pub fn is_disk_failing(&self, now: Time) -> bool {
        self.disk_failing || self.syncing_since.is_some_and(|since| now > since + DISK_STUCK_AFTER)
    }

    pub fn on_log_moved(&mut self) {
        self.waiting_since = None;
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now >= since + STALLED_AFTER)
    }
}

/// Whether an operator has removed this host from the fleet. A host whose log does not yet reach
/// its own enrolment is not in the fleet either, but has not been removed.
pub(crate) fn is_removed(cx: Context) -> bool {
    let fleet = cx.chain.fleet();
    cx.me.0 < fleet.ids() && !fleet.has(cx.me)
}
