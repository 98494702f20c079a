//! Holds back the answers that rest on a lift whose note is not synced, as [`Lifts`] requires.
//!
//! If the disk fails or hangs, the wait ends and the request is unchecked.

use std::sync::Arc;

use cordon_host::{Lifts, Standing};
use tokio::time::timeout;

use crate::clock::Start;
use crate::guard::Guard;
use crate::limits::LIFT_SYNC_TIMEOUT;
use crate::locks::{read_lock, write_lock};

impl Guard {
    pub(super) fn lifts(&self) -> Arc<Lifts> {
        read_lock(&self.table).lifts.clone()
    }

    /// The host's `standing`, as it applies to one service.
    pub fn standing_for(&self, service: &str, standing: Standing) -> Standing {
        let table = read_lock(&self.table);
        let is_suspended = table.lifts.suspends_service(&table.services, service);
        Standing { may_block: standing.may_block && !is_suspended, ..standing }
    }

    /// Returns whether they have changed.
    pub fn follow_lifts(&self, lifts: &Arc<Lifts>) -> bool {
        let have_changed = !Arc::ptr_eq(&self.lifts(), lifts);
        if have_changed {
            write_lock(&self.table).lifts = lifts.clone();
            self.on_change();
        }
        have_changed
    }

    /// Waits until each lift so far is synced or overdue. Later ones do not prolong the wait. The host's
    /// time is measured from `started`.
    pub async fn wait_for_lifts(&self, started: Start) {
        let Some(last) = self.lifts().unsynced_since().max() else { return };
        let (now, mut changes) = (started.elapsed(), self.changes());
        let is_awaited = |since| now < since + LIFT_SYNC_TIMEOUT && since <= last;
        let synced = async {
            while self.lifts().unsynced_since().any(is_awaited) {
                changes.changed().await.expect("the guard outlives its requests");
            }
        };
        timeout((last + LIFT_SYNC_TIMEOUT).saturating_sub(now), synced).await.ok();
    }
}
