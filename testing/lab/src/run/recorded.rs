//! Remembers what has been recorded, so that the same fact from 10,000 hosts makes one line of
//! history.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::history::{Confirmation, Entry, HostId, Micros};

/// How far a host's log has been read. Locked during a reading, so that readings are in order.
type Cursor = Arc<tokio::sync::Mutex<u64>>;

#[derive(Default)]
pub struct Recorded {
    pub entries: Mutex<HashSet<Entry>>,
    confirmations: Mutex<HashSet<Confirmation>>,
    pages: Mutex<HashSet<String>>,
    earliest: Mutex<HashMap<(u64, String), Micros>>,
    cursors: Mutex<HashMap<HostId, Cursor>>,
    pub last_readings: Mutex<HashSet<HostId>>,
}

impl Recorded {
    pub fn cursor(&self, host: HostId) -> Cursor {
        self.cursors.lock().entry(host).or_default().clone()
    }

    pub fn has_last_reading(&self, host: HostId) -> bool {
        self.last_readings.lock().contains(&host)
    }

    pub fn is_new_confirmation(&self, confirmation: &Confirmation) -> bool {
        self.confirmations.lock().insert(confirmation.clone())
    }

    pub fn is_new_page(&self, id: &str) -> bool {
        self.pages.lock().insert(id.to_owned())
    }

    /// Whether no host so far had the entry at `index` reach `stage` by `at`.
    pub fn is_earliest(&self, index: u64, stage: &str, at: Micros) -> bool {
        let mut all = self.earliest.lock();
        let earliest = all.entry((index, stage.to_owned())).or_insert(Micros::MAX);
        at < std::mem::replace(earliest, at.min(*earliest))
    }
}
