//! A turnover's checks of the promises, through the hosts' API and the operator's copy of the log.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use cordon_agent::wall_clock;
use cordon_fixtures::fresh;
use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::Turnover;
use super::findings::Outbreak;
use crate::api::{Endpoint, Status};
use crate::history::{HostId, Reply};

/// What has not happened after this long is taken never to happen.
const PATIENCE: Duration = Duration::from_secs(60);
const ASK_AGAIN: Duration = Duration::from_millis(200);
/// An outbreak comes at a random moment within this time of a step's beginning.
const OUTBREAK_WITHIN_MS: u64 = 1500;

/// Repeats `ask` until it gives an answer, or [`PATIENCE`] runs out.
async fn eventually<T>(ask: impl AsyncFn() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        if let Some(answer) = ask().await {
            return Some(answer);
        }
        sleep(ASK_AGAIN).await;
    }
    None
}

/// How long after `began`, by the wall clock.
fn since(began: Duration, at_us: i64) -> Duration {
    Duration::from_micros(at_us.max(0) as u64).saturating_sub(began)
}

impl Turnover {
    fn healthy(&self) -> BTreeSet<HostId> {
        let state = self.state.lock();
        &state.steady - &state.traitors
    }

    /// The newest status among a few healthy hosts, unless it is of an older epoch than one seen
    /// before.
    pub(super) async fn committee_status(&self) -> Option<Status> {
        let some = self.healthy().into_iter().sample(&mut rand::rng(), 3);
        let all = join_all(some.into_iter().map(|host| self.fleet.api.status(host))).await;
        let newest = all.into_iter().flatten().max_by_key(|status| status.height)?;
        let mut findings = self.findings.lock();
        (newest.epoch >= findings.epochs).then(|| findings.epochs = newest.epoch).map(|()| newest)
    }

    /// Starts hosts, and waits until they are ready. They must then block the oldest bug and the newest.
    pub(super) async fn start(&self, hosts: &[HostId], kind: &'static str) -> Result<()> {
        let started = parking_lot::Mutex::new(std::collections::BTreeMap::new());
        let note_start = |host| {
            started.lock().insert(host, wall_clock());
            Ok(())
        };
        crate::blocking(|| self.fleet.start(hosts, note_start)).await?;
        let (started, newest) = (started.into_inner(), self.state.lock().bugs - 1);
        let catch_up = async |(&host, &began): (&HostId, &Duration)| {
            let ready = eventually(async || self.fleet.api.status(host).await?.ready_at_us).await;
            self.findings.lock().on_started(host, kind, ready.map(|at_us| since(began, at_us)));
            if ready.is_some() {
                self.probe(host, 0).await;
                self.probe(host, newest).await;
                self.state.lock().steady.insert(host);
            }
        };
        join_all(started.iter().map(catch_up)).await;
        Ok(())
    }

    /// The guard must block a variant of `bug` that no reporter saw, and allow a legitimate request.
    async fn probe(&self, host: HostId, bug: u32) {
        let check = |request: Vec<u8>| {
            self.fleet.api.post(host, fresh::NAME, Endpoint::Probe, request.into())
        };
        let attack = check(fresh::variant(bug, 1 + u64::from(host))).await;
        let legit = check(fresh::legit(rand::random())).await;
        let mut findings = self.findings.lock();
        findings.probes += 1;
        let is_blocked = matches!(attack, Reply::Block { .. });
        findings.expect("variants_blocked", is_blocked, || {
            format!("host {host}, bug {bug}: {attack:?}")
        });
        findings.expect("no_false_block", legit.may_pass(), || format!("host {host}: {legit:?}"));
    }

    /// Has one ordinary host detect a fresh bug, and times every host that is healthy throughout.
    pub(super) async fn outbreak(&self, during: &'static str) -> Result<()> {
        sleep(Duration::from_millis(rand::random_range(0..OUTBREAK_WITHIN_MS))).await;
        let (api, mut healthy) = (&self.fleet.api, self.healthy());
        let (bug, all_traitors, detector) = {
            let mut state = self.state.lock();
            state.bugs += 1;
            let detector = healthy.difference(&state.seated).copied().choose(&mut rand::rng());
            (state.bugs - 1, state.all_traitors.len(), detector.context("no ordinary host is up")?)
        };
        let from = 1 + api.status(detector).await.context("the detector has no status")?.height;
        let began = wall_clock();
        let reply = api
            .post(detector, fresh::NAME, Endpoint::Detections, fresh::variant(bug, 0).into())
            .await;
        let is_reported = matches!(reply, Reply::Reported);
        self.findings.lock().expect("deadline", is_reported, || format!("bug {bug}: {reply:?}"));
        let enforced = async |&host: &HostId| {
            let logged = async || {
                let entries = api.log(host, from).await?;
                entries.iter().find(|it| it.entry.kind == "signature")?.enforced_at_us
            };
            (host, eventually(logged).await.map(|at_us| since(began, at_us)))
        };
        // Wait for the detector first. Polling every host meanwhile would slow what is being timed.
        enforced(&detector).await;
        let mut times = join_all(healthy.iter().map(enforced)).await;
        let turned: Vec<HostId> = self.state.lock().all_traitors[all_traitors..].to_vec();
        healthy.retain(|host| !turned.contains(host));
        times.retain(|(host, _)| healthy.contains(host));
        let times: Vec<_> = times.into_iter().map(|(_, time)| time).collect();
        self.findings.lock().on_outbreak(Outbreak::new(bug, during, &times));
        join_all(healthy.iter().map(|&host| self.probe(host, bug))).await;
        Ok(())
    }

    /// Compares the logs with the operator's copy, in which every certificate has been verified.
    /// Each healthy host's head must be an entry of that copy, and the copy must have exactly one
    /// signature for each outbreak.
    pub(super) async fn check_logs(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct Log {
            entries: Vec<Entry>,
        }
        #[derive(Deserialize)]
        struct Entry {
            hash: String,
            kind: String,
        }
        let status = async |host| (host, self.fleet.api.status(host).await);
        let statuses = join_all(self.healthy().into_iter().map(status)).await;
        let Log { entries } = self.ask("log").await?;
        let (bugs, mut findings) = (self.state.lock().bugs, self.findings.lock());
        for (host, status) in statuses {
            let is_in_log = |status: &Status| {
                let last = status.height.checked_sub(1).and_then(|at| entries.get(at as usize));
                last.is_some_and(|entry| entry.hash == status.head)
            };
            findings.expect("one_log", status.as_ref().is_some_and(is_in_log), || {
                format!("host {host}: {status:?}")
            });
        }
        let signatures = entries.iter().filter(|entry| entry.kind == "signature").count();
        findings.expect("certified", signatures == bugs as usize, || {
            format!("{signatures} signatures for {bugs} bugs")
        });
        findings.entries = entries.len();
        Ok(())
    }
}
