//! Checks a request with the guard, allowing for the host's readiness.

use std::cell::Cell;

use cordon_host::{NotReady, Standing};
use cordon_ledger::Signature;

use crate::guard::body::Body;
use crate::guard::verdict::{NotRun, Reason, Replay, RunInput, Verdict};
use crate::monitoring::event_log::EventKind;
use crate::shared::Agent;

/// The result of running one request through the guard.
pub(crate) struct CheckOutcome {
    /// The answer for the client, unless the request is held for the committee's decision.
    pub verdict: Verdict,
    /// Present if the request trips an undecided bug that the guard should report.
    pub undecided: Option<Replay>,
    /// An input to try as a detection, as `detect` in the configuration asks.
    pub sample: Option<Body>,
    /// The signatures that would match the request, of which some may have been lifted.
    pub signatures: Vec<Signature>,
}

impl Agent {
    pub fn check(&self, service: &str, request: &Body, may_report: bool) -> CheckOutcome {
        let trips_nothing = Cell::new(false);
        let checked = self.check_with(
            service,
            Ok(&|program| match request {
                Body::Whole(request) => {
                    let outcome = self.guard.repeats.screen(program, request)?;
                    trips_nothing.set(outcome.bugs.is_empty());
                    Ok((request.clone(), outcome))
                }
                Body::Dropped { .. } => Err(NotRun::Skipped(Reason::TooLarge)),
            }),
        );
        let is_sampled =
            may_report && !trips_nothing.get() && rand::random_bool(self.config.detect);
        CheckOutcome { sample: is_sampled.then(|| request.clone()), ..checked }
    }

    /// Whether a check of a request to the service will replay it.
    pub fn replays(&self, service: &str) -> bool {
        self.guard.replays(service) || self.standing().not_ready == Some(NotReady::NoQuorum)
    }

    /// Gives the verdict on a request that is not replayed, for this reason.
    pub fn skip(&self, service: &str, reason: Reason) -> CheckOutcome {
        self.check_with(service, Err(reason))
    }

    /// Checks the input that `run` gives to the sandbox.
    fn check_with(&self, service: &str, run: RunInput) -> CheckOutcome {
        // Readiness is read before the replay. A host that becomes ready during the replay may have
        // gained signatures that the check did not use.
        let standing = self.standing();
        let build = || self.guard.active_build(service).map(|active| active.build);
        let before = build();
        let replay = self.guard.replay(&self.programs, service, run);
        // This is asked before the verdict and after it. A signature may arrive or be revoked in
        // between, and the request must not end up neither blocked nor held.
        let has_bug_to_report = || {
            let bug = replay.as_ref().ok().and_then(|it| self.guard.bug_to_report(service, it));
            standing.has_log() && bug.is_some()
        };
        let must_report = has_bug_to_report();
        let verdict = match &replay {
            Ok(replay) => self.guard.verdict(service, replay),
            Err(verdict_without_replay) => *verdict_without_replay,
        };
        let must_report = must_report || has_bug_to_report();
        if build() != before {
            // The service was upgraded during the replay, and the old build's signatures are gone,
            // so the request is checked again on the new build.
            return self.check_with(service, run);
        }
        // No signature that the host has missed could match a request that trips nothing.
        let needs_no_log = standing.not_ready == Some(NotReady::NoQuorum)
            && verdict == Verdict::Allow
            && self.guard.passes_any_signature(&self.programs, service, replay.as_ref().ok(), run);
        let verdict = if needs_no_log { verdict } else { self.limit(service, verdict, standing) };
        replay.iter().for_each(|replay| self.record_verdict(replay, verdict));
        let signatures = replay.as_ref().map(Replay::signatures).unwrap_or_default();
        let undecided = replay.ok().filter(|_| must_report);
        CheckOutcome { verdict, undecided, sample: None, signatures }
    }

    /// Limits the guard's verdict to what the host can know. A host that is not ready blocks by the
    /// signatures that it has, but any other request may match one that it has missed.
    pub fn limit(&self, service: &str, verdict: Verdict, standing: Standing) -> Verdict {
        use Verdict::{Allow, Block, CatchingUp, Observed, Unchecked};
        // No log could change the answer of a host with a local override.
        let is_switched_off = self.guard.is_switched_off(service);
        let standing = self.guard.standing_for(service, standing);
        let verdict = match (verdict, standing.not_ready) {
            (Block(_) | Unchecked { block: true, .. }, _) if !standing.may_block => CatchingUp,
            (Block(_) | Unchecked { block: true, .. }, _) => verdict,
            (Allow | Observed(_), _) if is_switched_off => verdict,
            (Allow | Observed(_), Some(NotReady::Isolated | NotReady::NoQuorum)) => {
                Unchecked { block: false, reason: Reason::Isolated }
            }
            (_, Some(NotReady::CatchingUp | NotReady::Removed)) => CatchingUp,
            // A host that lacks a module has every signature. The guard itself gives no verdict on a
            // request that needs that module.
            (_, Some(NotReady::Isolated | NotReady::NoQuorum | NotReady::NoModule) | None) => {
                verdict
            }
        };
        if verdict == CatchingUp && is_switched_off { Allow } else { verdict }
    }

    /// Holds back a verdict that a power cut could turn into `Block`, until the lift behind it is synced.
    pub async fn once_durable(
        &self,
        service: &str,
        verdict: Verdict,
        signatures: &[Signature],
    ) -> Verdict {
        let may_be_undone = || signatures.iter().any(|&it| self.guard.may_come_back(service, it));
        if !matches!(verdict, Verdict::Allow | Verdict::Observed(_)) || !may_be_undone() {
            return verdict;
        }
        self.guard.wait_for_lifts(self.started).await;
        match may_be_undone() {
            true => Verdict::Unchecked { block: false, reason: Reason::DiskFailing },
            false => verdict,
        }
    }

    /// Records in the event log which signature blocked the request, or which read left it
    /// unchecked.
    pub fn record_verdict(&self, replay: &Replay, verdict: Verdict) {
        let (kind, signature) = match verdict {
            Verdict::Unchecked { reason: Reason::FaultingRead, .. } => {
                let bug = self.guard.unreported_read(replay);
                (EventKind::FaultingRead, bug.map(|bug| Signature { build: replay.build, bug }))
            }
            _ => (EventKind::BlockedRequest, self.guard.blocked_by(replay, verdict)),
        };
        if let Some(signature) = signature {
            self.event_log.record(kind, signature);
        }
    }
}
