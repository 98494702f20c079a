//! Writes and syncs the store, one flush at a time.

use super::{FLUSH_AGAIN, LAZY_WRITE_MS, Task};
use crate::network::up_to;
use crate::trace::note;
use crate::{Verdict, World, ms};
use cordon_host::{Input, Record};
use cordon_ledger::Time;
use rand::RngExt;

impl World {
    pub(super) fn save(&mut self, at: usize, record: &Record) {
        self.machines[at].process().store.append(record);
        self.flush_lazily(at);
    }

    pub(super) fn flush_lazily(&mut self, at: usize) {
        let lazy = ms(self.rng.random_range(LAZY_WRITE_MS));
        self.flush_by(at, self.now + lazy);
    }

    pub(super) fn flush_by(&mut self, at: usize, when: Time) {
        let process = self.machines[at].process();
        if process.flush_at.is_none_or(|set| when < set) {
            process.flush_at = Some(when);
            self.task(at, when, Task::StartFlush);
        }
    }

    /// One flush runs at a time, and syncs that are asked for meanwhile share the next.
    pub(super) fn start_flush(&mut self, at: usize) {
        let (now, process) = (self.now, self.machines[at].process());
        if process.flushing.is_none() && process.flush_at.take_if(|due| *due <= now).is_some() {
            let (syncs, cx) =
                (std::mem::take(&mut process.syncs), process.protocol.host().context());
            let newest = cx.confirmed.newest(cx.chain).map(|it| it.confirmation.clone());
            process.flushing = Some((process.store.flush(), syncs, cx.chain.height(), newest));
            let takes = up_to(self.machines[at].sync_takes, &mut self.rng);
            self.task(at, now + takes, Task::EndFlush);
        }
    }

    pub(super) fn end_flush(&mut self, at: usize) -> Verdict {
        let (host, process) = (self.machines[at].host, self.machines[at].process());
        let (flush, syncs, height, newest) =
            process.flushing.take().expect("each start has one end");
        // Sooner or later the kernel writes back what nobody asked it to sync.
        let sync = syncs > 0 || self.rng.random_ratio(1, 3);
        let Ok(flushed) = flush.run(sync) else {
            note!(self, "h{host} fails to flush");
            (process.syncs, process.flush_at) = (process.syncs + syncs, None);
            self.flush_by(at, self.now + FLUSH_AGAIN);
            return Ok(());
        };
        process.store.on_flushed(flushed);
        if sync {
            note!(self, "h{host} has synced");
            self.checker.on_synced(host, height, newest);
            self.checker.on_detections_synced(host, &self.machines[at].disk);
            self.checker.note_held(self.now, height);
        } else {
            self.flush_by(at, self.now + ms(LAZY_WRITE_MS.end));
        }
        self.start_flush(at);
        (0..syncs).try_for_each(|_| self.step(at, Input::Synced))
    }
}
