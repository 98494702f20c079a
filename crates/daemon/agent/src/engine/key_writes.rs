//! The engine's writes to the key folder. Each runs on a worker, and is repeated until it succeeds.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;

use cordon_host::Host;

use crate::engine::Engine;
use crate::files::key_writes::KeyWrite;
use crate::limits::KEY_WRITERS_MAX;
use crate::locks::lock_mutex;
use crate::shared::EngineEvent;

#[derive(Default)]
pub(crate) struct Queue {
    /// None covers another, which bounds them as it bounds the writes that have failed.
    waiting: VecDeque<KeyWrite>,
    workers: usize,
}

/// A worker's next write. If there is none, the worker must end.
fn take_next(queue: &Mutex<Queue>) -> Option<KeyWrite> {
    let mut queue = lock_mutex(queue);
    queue.workers -= usize::from(queue.waiting.is_empty());
    queue.waiting.pop_front()
}

impl Engine {
    pub(super) fn write_beside_keys(&self, write: KeyWrite) {
        let mut queue = lock_mutex(&self.state.key_writes);
        if !queue.waiting.iter().any(|it| it.covers(write)) {
            queue.waiting.retain(|&it| !write.covers(it));
            queue.waiting.push_back(write);
        }
        if queue.workers == KEY_WRITERS_MAX {
            return;
        }
        queue.workers += 1;
        drop(queue);
        let (agent, keys, queue) =
            (self.agent.clone(), self.keys.clone(), self.state.key_writes.clone());
        self.agent.workers.spawn(move || {
            while let Some(write) = take_next(&queue) {
                match write.run(&keys) {
                    Ok(Some(answer)) => agent.post(EngineEvent::Input(answer)),
                    Ok(None) => {}
                    Err(error) => agent.post(EngineEvent::KeyWriteFailed(write, error)),
                }
            }
        });
    }

    pub(super) fn on_key_write_failed(&mut self, write: KeyWrite, error: &io::Error) {
        self.agent.metrics.disk_errors.inc();
        if self.state.failed_key_writes.add(self.now(), write) {
            tracing::error!("cannot {}, and will keep trying: {error}", write.purpose());
        }
    }

    /// Repeats the failed writes that are due, and shows whether any write is failing.
    pub(super) fn retry_key_writes(&mut self, host: &Host) {
        for write in self.state.failed_key_writes.take_due(self.now()) {
            self.write_beside_keys(write);
        }
        let is_failing =
            host.is_disk_failing() || self.state.failed_key_writes.is_failing(self.now());
        self.agent.metrics.disk_failing.set(is_failing.into());
    }
}
