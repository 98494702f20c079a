//! The engine's writes to the key folder. Each runs on a worker, and is repeated until it succeeds.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use cordon_host::{Action, Host};
use cordon_ledger::{Command, Height};

use crate::engine::Engine;
use crate::files::key_writes::KeyWrite;
use crate::shared::EngineEvent;

impl Engine {
    pub(super) fn write_beside_keys(&self, write: KeyWrite) {
        let (agent, keys) = (self.agent.clone(), self.keys.clone());
        self.workers.spawn_blocking(move || match write.run(&keys) {
            Ok(answer) => answer.into_iter().for_each(|it| agent.post(EngineEvent::Input(it))),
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

    /// If `actions` may lift a signature, notes their height before the guard obeys them. A later
    /// start with a shorter log then knows that it must not block by that log. The note is only written
    /// here, which is enough to outlast a crash. A worker syncs it.
    pub(super) fn note_lifts(&mut self, actions: &[Action]) {
        let Some(height) = actions.iter().filter_map(lifts_at).max() else { return };
        // If this fails, so does the worker's write, which reports the failure.
        self.keys.last_lift.raise_unsynced(height).ok();
        self.write_beside_keys(KeyWrite::LastLift(height));
        self.state.flusher.sync_unasked();
    }

    /// Lets the guard block again, once the log has every lift that this host had obeyed.
    pub(super) fn follow_lifts(&self, host: &Host) {
        if host.is_ready() || host.chain().height().0 >= self.agent.missing_lift.load(SeqCst) {
            self.agent.missing_lift.store(0, SeqCst);
        }
    }
}

/// The height at which `action` may make the guard allow what it used to block.
fn lifts_at(action: &Action) -> Option<Height> {
    match action {
        Action::Install(installed) => match installed.block.batch.command()? {
            Command::Revoke(_)
            | Command::Activate { .. }
            | Command::Retire { .. }
            | Command::Observe { only: true, .. } => Some(installed.height),
            _ => None,
        },
        Action::KeepCheckpoint(keep) => keep.skipped.then(|| keep.state.height()),
        _ => None,
    }
}
