//! [`Agent`], the state that the engine and the API threads share, and the operations on it.
//!
//! `checks` and `holding` answer whether a request may pass, `detections` takes inputs from
//! detectors, `builds` replays them on other builds, and `event_lines` writes the log lines about signatures. The crate's documentation
//! gives the order in which the locks must be taken.

pub mod builds;
pub mod checks;
mod detections;
pub mod event_lines;
mod fitting;
mod holding;
pub mod override_notes;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use bytes::Bytes;
use cordon_host::{CheckedPage, Detection, Input, Lease, Protocol, Reply, Sandboxes, Standing};
use cordon_ledger::{Digest, Signature, TRIMMED_BYTES};
use cordon_sandbox::Program;
use cordon_store::{Flushed, Reader, Store};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::engine::page_checker::PageCheck;
use crate::files::config::Config;
use crate::files::disk::FileDisk;
use crate::files::key_writes::KeyWrite;
use crate::files::overrides::Overrides;
use crate::files::used_services::UsedServices;
use crate::guard::Guard;
use crate::guard::body_memory::BodyMemory;
use crate::guard::detection::DetectionQueue;
use crate::guard::lanes::Lane;
use crate::guard::programs::Programs;
use crate::guard::warming::Warming;
use crate::limits::{DETECTION_TIMEOUT, POSTED_DETECTION_BYTES_MAX};
use crate::locks::{lock_mutex, read_lock};
use crate::monitoring::event_log::EventLog;
use crate::monitoring::metrics::Metrics;
use crate::monitoring::stage_times::StageTimes;
use crate::niceness::{Urgency, alert_engine};
use crate::servers::Servers;
use crate::workers::Workers;

/// What other threads hand to the engine. Only detections need a limit, which
/// [`Agent::submit`] applies. Each other event ends a job that the engine began, or is the operator's doing.
pub(crate) enum EngineEvent {
    Input(Input),
    /// The result of a read for which the engine did not wait.
    Read(Option<Input>),
    /// The store's file has been taken from under the agent.
    StoreGone(std::io::Error),
    /// A detection, any trimmed input, how long its replay took, and the channel for the host's reply.
    Detected(Detection, Option<Bytes>, Duration, oneshot::Sender<Reply>),
    /// The result of a page's check, and the page for the engine to free.
    PageChecked(CheckedPage, Arc<PageCheck>),
    /// A background write of the store has finished.
    Flushed(io::Result<Box<Flushed<FileDisk>>>),
    KeyWriteFailed(KeyWrite, io::Error),
    /// A write of the notes on fast clocks has ended. This is `None` if it failed.
    FastClocksSaved(Option<cordon_link::NotesVersion>),
    SandboxesTried {
        has_failed: bool,
    },
    /// The agent is making evidence that will probably be for this signature. Each report in its turn sends one.
    Searching(Signature),
    Stop,
}

pub(crate) struct Agent {
    pub config: Config,
    /// The protocol's state machine. Only the engine steps it; other threads lock it to read.
    pub protocol: Mutex<Box<dyn Protocol>>,
    pub store: Mutex<Store<FileDisk>>,
    pub guard: Arc<Guard>,
    /// The pool of worker threads for any job that may block.
    pub workers: Workers,
    /// One permit for each request that may be held at a time.
    pub held_requests: Semaphore,
    /// Where checks are replayed, by the size of their input.
    pub small_checks: Lane,
    pub large_checks: Lane,
    /// Bounds the bytes of the large checks.
    pub check_memory: BodyMemory,
    /// Where the API's calls for the status, the log and the metrics wait for `protocol`.
    pub views: Lane,
    /// Whether the API has as many connections as it may, or can accept no more, so that further clients wait.
    pub api_is_full: AtomicBool,
    /// One permit for each client that may stall in its request while the API is full.
    pub stalled_clients: Semaphore,
    pub detections: DetectionQueue,
    pub programs: Programs,
    pub warming: Warming,
    /// Where sandboxes start that a detector has said it will need.
    pub standby_starts: Lane,
    pub used_services: UsedServices,
    /// What the latest trials of the sandboxes have shown.
    pub sandboxes: Mutex<Sandboxes>,
    /// The modules on which a replay has failed since, perhaps because of its input.
    pub failed_replays: Mutex<BTreeSet<Digest>>,
    pub servers: Servers,
    pub stage_times: Mutex<StageTimes>,
    pub metrics: Metrics,
    pub event_log: EventLog,
    /// When the host caught up, in microseconds since 1970. Zero until then, and once it is
    /// removed. This is only shown: [`Agent::standing`] says what the host may answer.
    pub ready_at_us: AtomicU64,
    /// The host's lease, as of the engine's last turn.
    pub lease: RwLock<Lease>,
    /// The protocol's time is measured from this instant.
    pub started: crate::clock::Start,
    /// Where reloads of the override file run, one at a time, so that a slow one cannot undo a later one.
    pub reloads: Lane,
    /// Events that the engine has yet to handle.
    pub events: Mutex<VecDeque<EngineEvent>>,
    /// Wakes the engine from its wait for the sockets.
    pub waker: mio::Waker,
}

impl Agent {
    pub fn stored(&self) -> Reader<'_, FileDisk> {
        Reader::Shared(&self.store)
    }

    /// Queues an event for the engine, and wakes the engine.
    pub fn post(&self, event: EngineEvent) {
        lock_mutex(&self.events).push_back(event);
        self.wake();
    }

    pub fn wake(&self) {
        self.waker.wake().expect("an eventfd can always be written");
    }

    /// Hands a detection to the host, which then owns it on every build unless it answers `Busy`. That is also
    /// the answer if too many wait already, or if the host gives none in time, as while the engine is stuck.
    pub async fn submit(
        &self,
        detection: Detection,
        trimmed: Option<Bytes>,
        took: Duration,
    ) -> Reply {
        let bytes = |event: &EngineEvent| match event {
            EngineEvent::Detected(detection, ..) => detection.input.len().max(TRIMMED_BYTES),
            _ => 0,
        };
        let waiting: usize = lock_mutex(&self.events).iter().map(bytes).sum();
        if waiting >= POSTED_DETECTION_BYTES_MAX {
            return Reply::Busy;
        }
        let (sender, reply) = oneshot::channel();
        alert_engine();
        self.post(EngineEvent::Detected(detection, trimmed, took, sender));
        timeout(DETECTION_TIMEOUT, reply).await.ok().and_then(Result::ok).unwrap_or(Reply::Busy)
    }

    /// What the host's lease says at this moment. Every answer of the API goes by this.
    pub fn standing(&self) -> Standing {
        read_lock(&self.lease).at(self.started.elapsed())
    }

    /// Whether the sandbox of `module` starts on this host, as far as is known.
    pub fn can_start(&self, module: Digest) -> bool {
        lock_mutex(&self.sandboxes).can_start(module)
    }

    /// Has a worker bring the sandboxes to the state that their budget asks for, unless they are in it.
    pub fn tend_sandboxes(self: &Arc<Self>) {
        let next = |agent: &Self| {
            let is_supported = !lock_mutex(&agent.sandboxes).is_unsupported;
            is_supported.then(|| agent.warming.next_chore(&agent.programs.all()))?
        };
        let (Some(first), agent) = (next(self), self.clone()) else { return };
        self.workers.spawn(move || {
            let mut chore = Some(first);
            while let Some(now) = chore {
                let module = now.module;
                // A disk that fails every read is no reason to give up a program that works.
                let is_damaged = || agent.programs.is_whole(module).is_ok_and(|is_whole| !is_whole);
                if now.is_scrub() && Urgency::Background.run(is_damaged) {
                    agent.fetch_again(module);
                }
                if agent.warming.run(now).is_err() {
                    lock_mutex(&agent.failed_replays).insert(module);
                }
                chore = next(&agent);
            }
        });
    }

    pub fn fetch_again(&self, module: Digest) {
        tracing::warn!(%module, "a module's file is damaged; fetching it again");
        self.post(EngineEvent::Input(Input::Damaged(module)));
    }

    /// The active build of `service`, if this host has it.
    pub fn program(&self, service: &str) -> Option<Arc<Program>> {
        self.programs.get(self.guard.active_build(service)?.module)
    }

    /// The greatest `max_request_bytes` of the builds of `service` that this host has.
    pub fn request_bytes_max(&self, service: &str) -> Option<usize> {
        self.builds(service, None).loaded.iter().map(|it| it.1.max_request_bytes()).max()
    }

    /// The label for `service` in the metrics. It is empty for an unknown service, so that clients
    /// cannot create any number of time series by making up names.
    pub fn label<'a>(&self, service: &'a str) -> &'a str {
        self.guard.active_build(service).map_or("", |_| service)
    }

    /// Reads the override file again, and applies any change to the guard and the protocol.
    /// Once the API has started, the caller must have a turn in `reloads`.
    pub fn read_overrides(&self) -> anyhow::Result<Overrides> {
        let mut overrides = Overrides::load(&self.config)?;
        overrides.everything |= self.config.observe_only;
        if overrides != self.guard.overrides() {
            tracing::warn!(?overrides, "the local override has changed");
            self.guard.set_overrides(overrides.clone());
            self.servers.review();
            self.post(EngineEvent::Input(Input::Overridden(!overrides.is_empty())));
        }
        Ok(overrides)
    }
}
