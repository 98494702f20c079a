//! What the engine and the API share, and the two things that a client can ask of a host.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use cordon_host::{Catch, Input, Protocol, Reply};
use cordon_store::{Flushed, Store};
use tokio::sync::{Semaphore, oneshot};

use crate::disk::FileDisk;
use crate::guard::{Guard, Verdict};
use crate::metrics::Metrics;
use crate::programs::Programs;
use crate::timeline::Timeline;
use crate::{Config, Overrides};

/// A detection that the disk has not taken by then is answered as busy.
const DETECTION_PATIENCE: Duration = Duration::from_secs(5);

/// The guard can check more, but a case must fit one message, with room for its reports.
const CAPTURE_BYTES_MAX: usize = cordon_link::MESSAGE_BYTES_MAX - (64 << 10);

pub(crate) const SAMPLES_MAX: usize = 256;

const DETECTIONS_WAITING_MAX: usize = 64;

/// What other threads hand to the engine. Each has at most one for each job or connection.
pub(crate) enum Event {
    Input(Input),
    Caught(Catch, oneshot::Sender<Reply>),
    Flushed(io::Result<Flushed>),
    Stop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detection {
    Taken(Reply),
    NotAnExploit,
    TooLarge { bytes_max: usize },
    UnknownService,
}

/// The detections that wait for the sandbox.
pub(crate) struct Detections {
    places: tokio::sync::Semaphore,
    turn: tokio::sync::Mutex<()>,
}

impl Default for Detections {
    fn default() -> Self {
        Self {
            places: tokio::sync::Semaphore::new(DETECTIONS_WAITING_MAX),
            turn: Default::default(),
        }
    }
}

pub struct Agent {
    pub(crate) detections: Detections,
    pub(crate) protocol: Mutex<Box<dyn Protocol>>,
    pub(crate) store: Mutex<Store<FileDisk>>,
    pub(crate) config: Config,
    pub(crate) guard: Guard,
    /// Places for sampled requests that are being tried as detections.
    pub(crate) samples: Arc<Semaphore>,
    pub(crate) programs: Programs,
    pub(crate) timeline: Mutex<Timeline>,
    pub(crate) metrics: Metrics,
    /// Zero until the host has caught up.
    pub(crate) ready_at_us: AtomicU64,
    pub(crate) events: Mutex<VecDeque<Event>>,
    pub(crate) waker: mio::Waker,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic aborts")
}

impl Agent {
    pub(crate) fn post(&self, event: Event) {
        lock(&self.events).push_back(event);
        self.waker.wake().expect("an eventfd can always be written");
    }

    pub fn is_ready(&self) -> bool {
        self.ready_at_us.load(SeqCst) != 0
    }

    /// The largest request of `service` that the sandbox takes, if the service is known.
    pub fn request_bytes_max(&self, service: &str) -> Option<usize> {
        Some(self.programs.get(self.guard.target(service)?.module)?.max_request_bytes())
    }

    /// `request` is `None` if it was too large to be read.
    pub fn check(&self, service: &str, request: Option<&[u8]>) -> Verdict {
        // Read first: a host that becomes ready during the replay may have learned more.
        let ready = self.is_ready();
        let verdict = match self.guard.check(&self.programs, service, request) {
            verdict @ (Verdict::Block(_) | Verdict::Unchecked { block: true }) => verdict,
            verdict if ready => verdict,
            _ => Verdict::CatchingUp,
        };
        self.metrics.on_check(verdict);
        verdict
    }

    /// On a detector, also tries some requests as detections, once the verdict has gone out.
    pub(crate) fn sample(self: &Arc<Self>, service: &str, request: Option<Bytes>) {
        if self.config.detect > 0.0
            && rand::random_bool(self.config.detect)
            && let Ok(place) = self.samples.clone().try_acquire_owned()
        {
            let (agent, service) = (self.clone(), service.to_owned());
            tokio::spawn(async move { (agent.detect(&service, request).await, place) });
        }
    }

    pub(crate) fn read_overrides(&self) -> anyhow::Result<Overrides> {
        let mut overrides = Overrides::load(&self.config)?;
        overrides.everything |= self.config.observe_only;
        if overrides != self.guard.overrides() {
            tracing::warn!(?overrides, "the local override has changed");
            self.guard.set_overrides(overrides.clone());
            self.post(Event::Input(Input::Overridden(!overrides.is_empty())));
        }
        Ok(overrides)
    }

    /// Replays a captured input, and reports each bug in it that the log does not have.
    pub async fn detect(&self, service: &str, input: Option<Bytes>) -> Detection {
        let detection = match self.replay_in_turn(service, input).await {
            Ok(catch) => {
                let (sender, reply) = oneshot::channel();
                self.post(Event::Caught(catch, sender));
                let reply = tokio::time::timeout(DETECTION_PATIENCE, reply).await;
                Detection::Taken(reply.ok().and_then(Result::ok).unwrap_or(Reply::Busy))
            }
            Err(detection) => detection,
        };
        self.metrics.on_detection(detection);
        detection
    }

    /// Yields first, so that the guard's requests go in between, and so that a flood of detections
    /// is counted and refused rather than left to wait unseen.
    async fn replay_in_turn(
        &self,
        service: &str,
        input: Option<Bytes>,
    ) -> Result<Catch, Detection> {
        let _place =
            self.detections.places.try_acquire().map_err(|_| Detection::Taken(Reply::Busy))?;
        let _turn = self.detections.turn.lock().await;
        tokio::task::yield_now().await;
        self.replay(service, input)
    }

    fn replay(&self, service: &str, input: Option<Bytes>) -> Result<Catch, Detection> {
        let busy = Detection::Taken(Reply::Busy);
        let unknown = if self.is_ready() { Detection::UnknownService } else { busy };
        let target = self.guard.target(service).ok_or(unknown)?;
        let program = self.programs.get(target.module).ok_or(busy)?;
        let bytes_max = program.max_request_bytes().min(CAPTURE_BYTES_MAX);
        let input = input
            .filter(|input| input.len() <= bytes_max)
            .ok_or(Detection::TooLarge { bytes_max })?;
        let bugs = program.run(&input).map_err(|_| busy)?.bugs;
        if bugs.is_empty() {
            Err(Detection::NotAnExploit)
        } else {
            Ok(Catch { build: target.build, bugs, input })
        }
    }
}
