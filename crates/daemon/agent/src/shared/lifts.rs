//! The lifts of signatures that the guard has taken up, and whose notes are not yet synced.
//!
//! A power cut would undo such a lift, so an answer that shows it waits for the sync. The wait has a
//! limit, because a host whose disk fails or hangs must obey a revocation too.

use std::collections::VecDeque;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::files::key_writes::KeyWrite;
use crate::limits::LIFT_SYNC_TIMEOUT;

/// Each note with the end of its wait, oldest first. Only the notes of the last
/// [`LIFT_SYNC_TIMEOUT`] are kept.
#[derive(Default)]
pub(crate) struct UnsyncedLifts(watch::Sender<VecDeque<(KeyWrite, Instant)>>);

impl UnsyncedLifts {
    /// This must come before the guard or any view can show the lift.
    pub fn add(&self, note: KeyWrite) {
        let now = Instant::now();
        self.0.send_modify(|notes| {
            notes.drain(..notes.partition_point(|&(_, until)| until <= now));
            notes.push_back((note, now + LIFT_SYNC_TIMEOUT));
        });
    }

    pub fn on_synced(&self, write: KeyWrite) {
        self.0.send_modify(|notes| notes.retain(|&(note, _)| note != write));
    }

    /// Waits until each lift so far is synced or overdue. Later ones do not prolong the wait.
    ///
    /// A note that has failed is waited for too, since the store may still sync the lift's block.
    pub async fn wait(&self) {
        let last = self.0.borrow().back().map(|&(_, until)| until);
        let Some(last) = last.filter(|&until| until > Instant::now()) else { return };
        let mut notes = self.0.subscribe();
        let synced = notes.wait_for(|notes| notes.front().is_none_or(|&(_, until)| until > last));
        timeout_at(last, synced).await.ok();
    }
}
