//! The engine's writes to the key folder. Each runs on a worker, and is repeated until it succeeds.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

use cordon_host::{Action, Host, NotReady};
use cordon_ledger::{Chain, Command};

use crate::engine::Engine;
use crate::files::key_writes::KeyWrite;
use crate::shared::EngineEvent;

impl Engine {
    pub(super) fn write_beside_keys(&self, write: KeyWrite) {
        let (agent, keys) = (self.agent.clone(), self.keys.clone());
        self.workers.spawn_blocking(move || match write.run(&keys) {
            Ok(Some(answer)) => agent.post(EngineEvent::Input(answer)),
            Ok(None) => agent.guard.unsynced_lifts.on_synced(write),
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

    /// Notes the lifts among `actions` before the guard obeys them. A later start with a shorter log
    /// then knows what it must not block by that log. A note is only written here, which is enough to
    /// outlast a crash. A worker syncs it, and the API's answers that show the lift wait for that.
    pub(super) fn note_lifts(&mut self, chain: &Chain, actions: &[Action]) {
        for lift in actions.iter().flat_map(|action| lifts_in(chain, action)) {
            // If this fails, so does the worker's write, which reports the failure.
            let _ = match lift {
                KeyWrite::Revocation(it, at) => self.keys.revocation(it).raise_unsynced(at),
                KeyWrite::LastLift(at) => self.keys.last_lift.raise_unsynced(at),
                _ => continue,
            };
            self.agent.guard.unsynced_lifts.add(lift);
            self.write_beside_keys(lift);
            self.state.flusher.sync_unasked();
        }
    }

    /// Lets the guard block again, once the log has the lifts that this host had obeyed. A host that
    /// is ready without them belongs to a fleet that has given up the end of its log.
    pub(super) fn follow_lifts(&self, host: &Host) {
        let height = host.installed_chain().height();
        if host.is_ready() || height.0 >= self.agent.missing_lift.load(SeqCst) {
            self.agent.missing_lift.store(0, SeqCst);
        }
        if host.is_ready() && self.agent.not_ready_because() == Some(NotReady::CatchingUp) {
            self.agent.guard.expect_revocations(BTreeMap::new());
        }
    }
}

/// The notes to write, if `action` may make the guard allow what it used to block.
fn lifts_in(chain: &Chain, action: &Action) -> Vec<KeyWrite> {
    match action {
        Action::Install(installed) => match installed.block.batch.command() {
            Some(&Command::Revoke(index)) => {
                // An older log may have the signature under its name on an earlier build.
                let note = |entry| match chain.services().signature_at(entry) {
                    Some(signature) => KeyWrite::Revocation(signature, installed.height),
                    // A later block of this step has ordered the signature again.
                    None => KeyWrite::LastLift(installed.height),
                };
                chain.services().lineage(index).into_iter().map(note).collect()
            }
            Some(Command::Observe { only: true, .. }) => vec![KeyWrite::LastLift(installed.height)],
            _ => Vec::new(),
        },
        Action::KeepCheckpoint(keep) if keep.skipped => {
            vec![KeyWrite::LastLift(keep.state.height())]
        }
        _ => Vec::new(),
    }
}
