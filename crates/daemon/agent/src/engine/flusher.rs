//! Decides when the store's buffer is written, and when it is synced. It does no I/O itself.

use cordon_host::committee::DISK_STUCK_AFTER;
use cordon_ledger::Time;

use crate::limits::{
    DELAYED_BYTES_MAX, FLUSH_DELAY, FLUSH_EARLY, FLUSH_JITTER, FLUSH_RETRY,
    FLUSH_RETRY_BYTES_PER_MS, SYNC_AFTER_QUIET, UNFLUSHED_BYTES_MAX, UNSYNCED_BYTES_MAX,
};

/// Schedules the store's flushes. One runs at a time, and all the syncs that the protocol asks for
/// in the meantime share the next one.
#[derive(Default)]
pub(crate) struct Flusher {
    /// While a flush is running, the number of requests to sync that it will complete.
    running: Option<usize>,
    /// When the last flush began.
    began: Time,
    /// The number of requests to sync that wait for the next flush.
    waiting: usize,
    /// When the next flush should start.
    due: Option<Time>,
    /// The bytes appended since the last sync began.
    unsynced_bytes: usize,
    /// When to sync those bytes even if the protocol does not ask.
    sync_due: Option<Time>,
    /// After a failure, no flush starts before this time.
    retry_at: Time,
    /// Whether the last flush failed.
    failing: bool,
    /// Whether a record was ever dropped. From then on no sync is reported as complete, because the
    /// protocol would take that to mean that the dropped record is on the disk.
    has_dropped: bool,
}

impl Flusher {
    /// Whether there is room for a record that is not a block. If not, the caller must drop it.
    pub fn accepts(&mut self, unflushed_bytes: usize) -> bool {
        let full = self.failing && unflushed_bytes >= UNFLUSHED_BYTES_MAX;
        if full && !std::mem::replace(&mut self.has_dropped, true) {
            tracing::error!(
                "too much data is unwritten; repair the disk, and then restart the agent"
            );
        }
        !full
    }

    /// Whether syncs cannot complete, in which case this host can neither vote nor save a
    /// detection.
    pub fn is_failing(&self) -> bool {
        self.failing || self.has_dropped
    }

    /// Notes that `bytes` were appended, after which `unflushed_bytes` in all wait to be written.
    pub fn on_append(&mut self, now: Time, bytes: usize, unflushed_bytes: usize) {
        let jitter = || FLUSH_JITTER.mul_f32(rand::random());
        self.unsynced_bytes += bytes;
        if self.unsynced_bytes > UNSYNCED_BYTES_MAX && self.sync_due != Some(Time::ZERO) {
            self.sync_due = Some(now + SYNC_AFTER_QUIET + jitter());
        }
        let delayed = self.due.unwrap_or_else(|| now + FLUSH_DELAY + jitter());
        self.due = Some(if unflushed_bytes > DELAYED_BYTES_MAX { now } else { delayed });
    }

    /// Puts off the write until the catch-up is over, when one flush can write and sync all of it.
    pub fn on_catching_up(&mut self, now: Time) {
        if self.waiting == 0 && !self.failing {
            self.due = Some(now + SYNC_AFTER_QUIET + FLUSH_JITTER);
        }
    }

    /// Has the next flush start at once and sync, although the protocol has not asked for that.
    pub fn sync_unasked(&mut self) {
        self.sync_due = Some(Time::ZERO);
    }

    /// Notes that the protocol has asked for a sync.
    pub fn on_sync(&mut self, now: Time) {
        self.waiting += 1;
        self.due = Some(now);
    }

    /// Starts a flush if one is due, and returns whether that flush must sync.
    pub fn start(&mut self, now: Time) -> Option<bool> {
        self.next_tick().filter(|&due| due <= now + FLUSH_EARLY && self.retry_at <= now)?;
        (self.due, self.began) = (None, now);
        let is_asked = *self.running.insert(std::mem::take(&mut self.waiting)) > 0;
        let syncs = is_asked || self.sync_due.is_some_and(|due| due <= now + FLUSH_EARLY);
        if syncs {
            (self.unsynced_bytes, self.sync_due) = (0, None);
        }
        Some(syncs)
    }

    /// Ends the running flush, and returns how many requests to sync it has completed.
    pub fn finish(&mut self, now: Time, succeeded: bool, unflushed_bytes: usize) -> usize {
        let syncs = self.running.take().unwrap_or(0);
        self.failing = !succeeded;
        if succeeded {
            return if self.has_dropped { 0 } else { syncs };
        }
        self.waiting += syncs;
        let wait =
            FLUSH_RETRY + Time::from_millis((unflushed_bytes / FLUSH_RETRY_BYTES_PER_MS) as u64);
        (self.due, self.retry_at) = (Some(now), now + wait);
        0
    }

    pub fn is_hung(&self, now: Time) -> bool {
        self.is_running() && now > self.began + DISK_STUCK_AFTER
    }

    /// Whether a sync or another flush waits for the running one.
    pub fn is_awaited(&self) -> bool {
        self.running.is_some_and(|syncs| syncs > 0 || self.due.or(self.sync_due).is_some())
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn next_tick(&self) -> Option<Time> {
        let due = self.due.into_iter().chain(self.sync_due).min();
        due.filter(|_| self.running.is_none()).map(|due| due.max(self.retry_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flush(flusher: &mut Flusher, seconds: u64, succeeded: bool) -> usize {
        let now = Time::from_secs(seconds);
        flusher.on_sync(now);
        assert_eq!(flusher.start(now), Some(true));
        flusher.finish(now, succeeded, 0)
    }

    #[test]
    fn a_large_unsynced_tail_is_synced_once_the_log_is_quiet() {
        let (flusher, second) = (&mut Flusher::default(), Time::from_secs(1));
        for now in (0..20).map(|seconds| second * seconds) {
            flusher.on_append(now, UNSYNCED_BYTES_MAX, 0);
            assert_ne!(flusher.start(now), Some(true));
            flusher.finish(now, true, 0);
        }
        assert_eq!(flusher.start(second * 19 + SYNC_AFTER_QUIET + FLUSH_JITTER), Some(true));
        flusher.finish(second * 24, true, 0);
        flusher.on_append(second * 24, 100, 100);
        assert_eq!(flusher.start(second * 60), Some(false), "a little is left to the kernel");
    }

    #[test]
    fn a_plain_write_is_awaited_only_once_more_work_is_behind_it() {
        let behind: [fn(&mut Flusher); 3] = [
            |it| it.on_sync(Time::ZERO),
            |it| it.on_append(Time::ZERO, 1, 1),
            Flusher::sync_unasked,
        ];
        for more in behind {
            let flusher = &mut Flusher::default();
            flusher.on_append(Time::ZERO, 100, 100);
            assert_eq!(flusher.start(FLUSH_DELAY + FLUSH_JITTER), Some(false));
            assert!(!flusher.is_awaited());
            more(flusher);
            assert!(flusher.is_awaited());
        }
    }

    #[test]
    fn records_are_dropped_only_while_the_disk_fails_and_no_sync_completes_afterwards() {
        let flusher = &mut Flusher::default();
        assert!(flusher.accepts(UNFLUSHED_BYTES_MAX), "the disk may only be slow");
        assert_eq!(flush(flusher, 0, false), 0);
        assert!(flusher.accepts(UNFLUSHED_BYTES_MAX - 1));
        assert_eq!(flush(flusher, 1, true), 2);
        assert_eq!(flush(flusher, 2, false), 0);
        assert!(!flusher.accepts(UNFLUSHED_BYTES_MAX));
        assert_eq!(flush(flusher, 3, true), 0);
        assert!(flusher.is_failing());
    }
}
