//! Holds a request that trips an undecided fault, while the committee decides on that fault.
//!
//! Most variants of an exploit match its signature, by their bug's name or by an alias. A variant that
//! matches nothing counts as a new bug. The guard submits it as a detector would, and waits for its
//! certificate of confirmation. It does not wait for consensus.

use std::sync::Arc;

use cordon_host::Detection;
use cordon_ledger::TRIMMED_BYTES;

use crate::guard::verdict::{Reason, Replay, Verdict};
use crate::limits::{HOLD_TIMEOUT, TRIM_FOR};
use crate::shared::Agent;

impl Agent {
    /// Reports the request's first undecided bug, and returns the verdict once the committee has
    /// decided. If that takes too long, or `give_up` completes, the request is unchecked. If too many
    /// requests are held already, or holding is switched off, this reports nothing and returns `None`.
    pub async fn hold(
        self: &Arc<Self>,
        service: &str,
        replay: &Replay,
        give_up: impl Future<Output = ()>,
    ) -> Option<Verdict> {
        if self.config.hold == Some(false) {
            return None;
        }
        let Ok(_slot) = self.held_requests.try_acquire() else {
            self.metrics.on_hold("full");
            return None;
        };
        let mut changes = self.guard.changes();
        if let Some(bug) = self.guard.bug_to_report(service, replay) {
            let (build, input) = (replay.build, replay.evidence());
            let detection = Detection { build, bugs: vec![bug], input, has_reads: false };
            self.report(detection, replay);
        }
        let decided = async {
            while self.guard.bug_to_report(service, replay).is_some() {
                changes.changed().await.expect("the guard outlives its requests");
            }
        };
        let is_decided = tokio::select! {
            biased;
            decided = tokio::time::timeout(HOLD_TIMEOUT, decided) => decided.is_ok(),
            () = give_up => false,
        };
        if !is_decided {
            self.metrics.on_hold("timed_out");
            return Some(replay.unchecked(Reason::Undecided));
        }
        self.metrics.on_hold("decided");
        let standing = self.standing();
        let verdict = self.limit(service, self.guard.verdict(service, replay), standing);
        self.record_verdict(replay, verdict);
        Some(verdict)
    }

    /// The host's reply is ignored. If this host is busy, another host may still report the bug.
    ///
    /// A large request is trimmed first, in a task that goes on even if the client leaves. If other
    /// requests keep it from its turn, it is reported whole.
    fn report(self: &Arc<Self>, detection: Detection, replay: &Replay) {
        let (mut trimmed, mut took) = (None, replay.took);
        let (agent, trimming) = (self.clone(), replay.trimming());
        tokio::spawn(async move {
            if detection.input.len() > TRIMMED_BYTES
                && let Ok(turn) =
                    tokio::time::timeout(TRIM_FOR, agent.detections.turn_for_trimming()).await
                && let Some(Some((shorter, takes))) = turn.run(trimming).await
            {
                (trimmed, took) = (Some(shorter), takes);
            }
            agent.submit(detection, trimmed, took).await
        });
    }
}
