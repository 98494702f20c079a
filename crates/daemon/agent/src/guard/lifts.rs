//! The lifts of signatures that the guard has taken up, and whose notes are not yet synced.
//!
//! A power cut would undo such a lift, so the host does not yet allow a request on the strength of it.
//! The answer waits for the sync. If the disk fails or hangs, the wait ends and the request is unchecked.

use std::collections::VecDeque;

use cordon_ledger::Signature;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::files::key_writes::KeyWrite;
use crate::limits::LIFT_SYNC_TIMEOUT;

/// Each note with the end of its wait, oldest first. There is at most one for each revoked signature,
/// and one for all other lifts.
#[derive(Default)]
pub(crate) struct UnsyncedLifts(watch::Sender<VecDeque<(KeyWrite, Instant)>>);

impl UnsyncedLifts {
    /// This must come before the guard or any view can show the lift.
    pub fn add(&self, note: KeyWrite) {
        self.0.send_modify(|notes| {
            notes.retain(|&(known, _)| !note.covers(known));
            notes.push_back((note, Instant::now() + LIFT_SYNC_TIMEOUT));
        });
    }

    pub fn on_synced(&self, write: KeyWrite) {
        self.0.send_modify(|notes| notes.retain(|&(note, _)| !write.covers(note)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Whether a power cut could bring back a lifted `signature`.
    pub fn includes(&self, signature: Signature) -> bool {
        self.0.borrow().iter().any(|&(note, _)| match note {
            KeyWrite::Revocation(revoked, _) => revoked == signature,
            // The other kind of note does not say which signatures it lifts.
            _ => true,
        })
    }

    /// Waits until each lift so far is synced or overdue. Later ones do not prolong the wait.
    pub async fn wait(&self) {
        let (now, last) = (Instant::now(), self.0.borrow().back().map(|&(_, until)| until));
        let Some(last) = last.filter(|&until| until > now) else { return };
        let is_awaited = |&(_, until): &(KeyWrite, Instant)| now < until && until <= last;
        let mut notes = self.0.subscribe();
        let synced = notes.wait_for(|notes| !notes.iter().any(is_awaited));
        timeout_at(last, synced).await.ok();
    }
}
