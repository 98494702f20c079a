//! The engine's writes to the key folder. Each runs on a worker, and is repeated until it succeeds.

use std::io;

use cordon_host::Action;

use crate::engine::Engine;
use crate::files::key_writes::KeyWrite;
use crate::shared::EngineEvent;

impl Engine {
    pub(super) fn write_beside_keys(&self, write: KeyWrite) {
        let (agent, keys) = (self.agent.clone(), self.keys.clone());
        self.workers.spawn_blocking(move || match write.run(&keys) {
            Ok(Some(answer)) => agent.post(EngineEvent::Input(answer)),
            Ok(None) => {}
            Err(error) => agent.post(EngineEvent::KeyWriteFailed(write, error)),
        });
    }

    pub(super) fn on_key_write_failed(&mut self, write: KeyWrite, error: &io::Error) {
        self.agent.metrics.disk_errors.inc();
        if self.state.failed_key_writes.add(self.now(), write) {
            tracing::error!("cannot {}, and will keep trying: {error}", write.purpose());
        }
    }

    /// Repeats the failed writes that are due, and shows whether any write is failing.
    pub(super) fn retry_key_writes(&mut self) {
        for write in self.state.failed_key_writes.take_due(self.now()) {
            self.write_beside_keys(write);
        }
        let is_failing =
            self.state.flusher.is_failing() || self.state.failed_key_writes.is_failing(self.now());
        self.agent.metrics.disk_failing.set(is_failing.into());
    }

    /// Writes the notes among `actions` before the guard obeys their lifts, which is enough to outlast a crash.
    pub(super) fn write_lifts(&self, actions: &[Action]) {
        for action in actions {
            if let Action::NoteLift(lift) = action {
                // If this fails, so does the worker's write, which reports the failure.
                self.keys.note_lift_unsynced(*lift).ok();
            }
        }
    }
}
