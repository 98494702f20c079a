//! The agent's side of its link to the protected servers on this host.
//!
//! Each server has a sidecar, which `link` talks to. `tables` tells the servers what to enforce,
//! `reports` turns their faults into detections, and `counts` shows the operator what they have
//! stopped, of which `stops` keeps records. `census` counts them, and `election` decides which hosts run a detector.

pub mod census;
mod copies;
mod counts;
mod crashes;
pub mod election;
mod libraries;
mod limits;
mod link;
mod queue;
mod repeats;
mod reports;
pub mod stops;
pub mod tables;
mod unsaved;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use cordon_ledger::{BuildId, RateLimiter, Time};
use cordon_native::Edition;
use cordon_native::SiteKey;
use cordon_native::identity::Identity;
use cordon_native::link::{Armed, Detect};
use cordon_replay::SEARCH_CORES;
use serde::Serialize;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Notify, oneshot, watch};

use crate::files::config::Config;
use crate::files::setup::Secret;
use crate::guard::lanes::Lane;
use crate::limits::ACCEPT_RETRY;
use crate::locks::lock_mutex;
use crate::niceness::Urgency;
use crate::servers::election::Election;
use crate::servers::limits::{
    CONFIRMATIONS_AWAITED_MAX, SEARCHES_AT_ONCE, SEARCHES_QUEUED_MAX, SERVERLESS_SAVE_DELAY_MAX,
    SERVERLESS_SAVE_DELAY_PER_HOST,
};
use crate::servers::queue::Queue;
use crate::shared::Agent;

/// One running server, with all of its workers.
struct Server {
    group: Arc<Group>,
    program: Identity,
    detect: Detect,
    /// Of the group's servers, the one with the lowest lot is its detector. It is random.
    lot: u64,
    /// What the sidecar last said. It is `None` until the sidecar has its first table.
    armed: Option<Armed>,
    times: LinkTimes,
    /// Its signs of life have ceased, so it detects nothing.
    is_paused: bool,
    /// The named site or object for which it checks everywhere.
    slowing_key: Option<SiteKey>,
    /// The newest table, and whether the server is chosen. A slow sidecar skips older ones.
    outbox: watch::Sender<Option<(Arc<Edition>, bool)>>,
}

/// When a server's latest messages reached the agent, in microseconds since 1970.
#[derive(Clone, Copy, Default, Serialize)]
struct LinkTimes {
    #[serde(skip_serializing_if = "Option::is_none")]
    reported_at_us: Option<u64>,
    /// The recording that belongs to a report.
    #[serde(skip_serializing_if = "Option::is_none")]
    recorded_at_us: Option<u64>,
    /// The news that it has more signatures than before.
    #[serde(skip_serializing_if = "Option::is_none")]
    armed_at_us: Option<u64>,
}

/// The servers of one service that run as one user.
///
/// A program that can reach the socket can claim to be any number of servers, but not to be another
/// user. So each group has its own limits and its own detector.
struct Group {
    service: String,
    user: u32,
    /// The group has one report at a time in the agent's memory, and those that wait for a search or a confirmation.
    reports: Queue,
    searches: Queue,
    room_for_searches: Lane,
    room_for_confirmations: Lane,
}

/// A stopped attack, with its server's group, number and program.
type EarlyStop = (Arc<Group>, (u64, Identity), counts::Share);

pub(crate) struct Servers {
    /// The name for log lines. It is kept here so that no server waits for the protocol's lock.
    host_name: String,
    linked: Mutex<BTreeMap<u64, Server>>,
    /// When a server of each enrolled service and build last found no room among them.
    refused: Mutex<BTreeMap<(String, Option<BuildId>), Time>>,
    /// Whether a server has connected since the agent started.
    has_seen_one: AtomicBool,
    /// Until then, how long new signatures may wait to be saved.
    save_delay_max: Time,
    groups: Mutex<Vec<Arc<Group>>>,
    /// By user, enrolled service, and whether a worker has ended. All other names share one allowance.
    log_lines: Mutex<BTreeMap<(u32, String, bool), RateLimiter>>,
    copies: copies::Copies,
    libraries: libraries::Libraries,
    /// Held while the saved tables are replaced.
    saving: Mutex<()>,
    /// Signalled when one of those has been replaced.
    saves: watch::Sender<()>,
    pub election: Mutex<Election>,
    warnings: Mutex<crashes::Warnings>,
    pub stops: Mutex<stops::Stops>,
    /// The attacks that have no record yet, each with its server's number. Further ones are dropped when it is full.
    early_stops: Mutex<Vec<EarlyStop>>,
    has_new_stop: Notify,
    stops_changed: Notify,
    /// Held while their file is replaced.
    saving_stops: Mutex<()>,
    /// Signalled when the tables may have changed for a reason that the guard does not know.
    changed: watch::Sender<()>,
    replays: Lane,
    searches: Lane,
}

/// An element of `servers` in the status.
#[derive(Serialize)]
pub(crate) struct ServerView {
    service: String,
    pid: u32,
    /// It is null if the program is not that of an enrolled build.
    build: Option<BuildId>,
    #[serde(flatten)]
    times: LinkTimes,
    detector: bool,
    signatures: u32,
}

impl Servers {
    pub fn new(
        config: &Config,
        secret: &Secret,
        host_name: String,
        hosts: usize,
        started_us: u64,
    ) -> Self {
        Self {
            host_name,
            linked: Mutex::default(),
            refused: Mutex::default(),
            has_seen_one: AtomicBool::default(),
            save_delay_max: (SERVERLESS_SAVE_DELAY_PER_HOST * hosts as u32)
                .min(SERVERLESS_SAVE_DELAY_MAX),
            saving: Mutex::default(),
            groups: Mutex::default(),
            log_lines: Mutex::default(),
            stops: Mutex::new(stops::Stops::load(config.data.join("stops"), started_us)),
            early_stops: Mutex::default(),
            warnings: Mutex::default(),
            has_new_stop: Notify::new(),
            stops_changed: Notify::new(),
            saving_stops: Mutex::default(),
            copies: copies::Copies::load(&config.api),
            libraries: Default::default(),
            saves: watch::Sender::default(),
            election: Mutex::new(Election::new(blake3::derive_key("cordon tickets 1", &secret.0))),
            changed: watch::Sender::default(),
            replays: Lane::at(Urgency::Awaited, SEARCHES_AT_ONCE.max(*SEARCH_CORES)),
            searches: Lane::new(SEARCHES_AT_ONCE),
        }
    }

    /// Call this after a command, a lift or an override, and when a module is loaded, the host's standing changes, or an election has a new result.
    pub fn review(&self) {
        self.copies.on_review();
        self.changed.send_modify(|_| {});
    }

    /// A channel that is signalled at each [review](Self::review).
    pub fn reviews(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// The services that have a server here.
    pub fn services(&self) -> BTreeSet<String> {
        lock_mutex(&self.linked).values().map(|it| it.group.service.clone()).collect()
    }

    /// The services that have a detector on this host.
    pub fn detected(&self) -> BTreeSet<String> {
        let is_detector = |server: &&Server| server.armed.is_some_and(|it| it.detector);
        let linked = lock_mutex(&self.linked);
        linked.values().filter(is_detector).map(|it| it.group.service.clone()).collect()
    }

    fn group(&self, now: Time, service: String, user: u32) -> Arc<Group> {
        let mut groups = lock_mutex(&self.groups);
        // A group outlives its servers until it has paid for its replays, or reconnecting would clear that debt.
        let owes = |group: &Group| group.reports.owes(now) || group.searches.owes(now);
        groups.retain(|group| Arc::strong_count(group) > 1 || owes(group));
        let known = groups.iter().find(|group| group.service == service && group.user == user);
        known.cloned().unwrap_or_else(|| {
            let group = Arc::new(Group {
                service,
                user,
                reports: Queue::new(),
                searches: Queue::new(),
                room_for_searches: Lane::new(SEARCHES_QUEUED_MAX),
                room_for_confirmations: Lane::new(CONFIRMATIONS_AWAITED_MAX),
            });
            groups.push(group.clone());
            group
        })
    }
}

/// Serves the sidecars, and keeps the tables' files current, until the process ends.
///
/// The sidecars get a thread of their own when the first connects, so that no load on the API delays arming.
pub(crate) async fn serve(agent: Arc<Agent>, listener: UnixListener) {
    let start_thread = async {
        let first = link::accept(&listener).await;
        agent.servers.has_seen_one.store(true, SeqCst);
        agent.servers.review();
        let mut has_warned = false;
        while let Err(error) = start_thread(&agent, &listener, &first).await {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::error!(%error, "cannot serve this host's servers yet; trying again");
            }
            tokio::time::sleep(ACCEPT_RETRY).await;
        }
        drop(listener);
    };
    tokio::join!(
        start_thread,
        unsaved::keep_noting(agent.clone()),
        tables::keep_saving(agent.clone()),
        stops::keep_latest(agent.clone()),
        stops::keep_saving(agent.clone())
    );
}

/// The thread gets copies of the sockets, so that a shortage of descriptors or threads loses neither.
async fn start_thread(
    agent: &Arc<Agent>,
    listener: &UnixListener,
    first: &UnixStream,
) -> io::Result<()> {
    let sockets = (listener.as_fd().try_clone_to_owned()?, first.as_fd().try_clone_to_owned()?);
    let (agent, (has_started, started)) = (agent.clone(), oneshot::channel());
    let work = move || {
        cordon_sidecar::wake_promptly();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let (listener, first) = (
                UnixListener::from_std(sockets.0.into())?,
                UnixStream::from_std(sockets.1.into())?,
            );
            has_started.send(()).ok();
            let linking = link::serve(agent.clone(), listener, first);
            tokio::join!(tables::keep_publishing(agent), linking);
            Ok(())
        })
    };
    let thread = std::thread::Builder::new().name("servers".into()).spawn(work)?;
    started.await.or_else(|_| thread.join().expect("a panic ends the process"))
}

/// The servers that are linked to this agent, in the order in which they connected.
pub(crate) fn views(agent: &Agent) -> Vec<ServerView> {
    let view = |server: &Server| {
        let (service, Armed { pid, signatures, detector }) = (&server.group.service, server.armed?);
        let (service, build) = (service.clone(), agent.builds(service, Some(server.program)).own);
        let detector = detector && !server.is_paused;
        Some(ServerView { service, pid, build, times: server.times, detector, signatures })
    };
    lock_mutex(&agent.servers.linked).values().filter_map(view).collect()
}

/// Whether a fault that a detector finds on this host can become a signature.
pub(crate) fn can_get_signatures(agent: &Agent) -> bool {
    let standing = agent.standing();
    standing.has_log() && !standing.is_isolated() && !lock_mutex(&agent.sandboxes).is_unsupported
}

/// Whether this build of the service is loaded, and starts in the sandbox. A server of no enrolled build needs the newest.
fn can_replay(agent: &Agent, service: &str, build: Option<BuildId>) -> bool {
    let services = agent.guard.services();
    let found = services.enrolled(service).find(|it| build.is_none_or(|build| it.0 == build));
    let module = found.map(|it| it.1.module.digest);
    module.is_none_or(|it| agent.programs.get(it).is_some() && agent.can_start(it))
}
