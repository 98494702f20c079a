//! Puts an agent together, and runs it until it is told to stop.

use std::collections::VecDeque;
use std::io;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use cordon_host::{Host, Input, Protocol, Setup};
use cordon_ledger::{Chain, Epoch, HostId, Time};
use cordon_link::{FastClocks, Link};
use cordon_native::link::socket_path;
use cordon_store::Store;
use mio::{Poll, Token, Waker};
use nix::sys::signal::{SigSet, Signal};
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;
use tracing_subscriber::prelude::*;

use crate::api::{self, scrape, threads};
use crate::clock::{boot, wall_clock};
use crate::engine::renewal::Renewal;
use crate::engine::writer::Writer;
use crate::engine::{Engine, EngineState};
use crate::files::config::Config;
use crate::files::disk::FileDisk;
use crate::files::key_folder::KeyFolder;
use crate::files::key_writes::KeyWrite;
use crate::files::overrides::Overrides;
use crate::files::setup::{self, Secret};
use crate::files::used_services::UsedServices;
use crate::guard::Guard;
use crate::guard::detection::DetectionQueue;
use crate::guard::lanes::Lane;
use crate::guard::programs::Programs;
use crate::guard::warming::Warming;
use crate::hooks::Hooks;
use crate::limits::{HELD_REQUESTS_MAX, LARGE_BODIES_MAX, STALLED_CLIENTS_MAX};
use crate::locks::lock_mutex;
use crate::monitoring::event_log::{self, EventLog};
use crate::monitoring::log_writer::{self, LogWriter};
use crate::monitoring::metrics::Metrics;
use crate::monitoring::stage_times::StageTimes;
use crate::monitoring::systemd::{self, Watchdog};
use crate::net::Net;
use crate::net::discovery::Discovery;
use crate::net::links::Links;
use crate::net::sockets::Sockets;
use crate::niceness::{self, Urgency};
use crate::seals::member_keys::MemberKeyVerifier;
use crate::servers::{self, Servers};
use crate::shared::{Agent, EngineEvent};
use crate::shared::{event_lines, override_notes};
use crate::workers::{self, Workers};

/// Runs an agent on the calling thread until it receives SIGTERM or SIGINT.
pub fn run(config: &Config, hooks: Hooks) -> Result<()> {
    cordon_replay::reserve_descriptors();
    start_logging();
    crate::allocator::keep_freed_memory();
    // A write beyond `ulimit -f`, even to a file in memory, then fails and does not kill the agent.
    SigSet::from(Signal::SIGXFSZ).thread_block()?;
    niceness::raise_above_checks();
    let mut engine = assemble(config, hooks, None)?;
    let agent = engine.agent.clone();
    niceness::stay_alert();
    engine.state.priority.follow(lock_mutex(&agent.protocol).host());
    // The agent goes on, since its servers still need their signatures.
    if let Err(error) = cordon_replay::check_machine(&config.code_folder()) {
        tracing::error!(%error, "this host cannot replay, so it cannot detect, check or vote");
        agent.metrics.sandbox_unavailable.set(1);
        lock_mutex(&agent.sandboxes).is_unsupported = true;
    }
    let mut watchdog = systemd::announce_start(agent.workers.clone());
    log_writer::set_may_wait(false);
    let outcome = engine.run(|_| {
        watchdog.iter_mut().for_each(Watchdog::on_turn);
        false
    });
    log_writer::set_may_wait(true);
    // Every file is looked at again, since one may have been deleted.
    agent.servers.review();
    if let Err(error) = servers::tables::save(&agent) {
        tracing::warn!(%error, "cannot save the tables before stopping");
    }
    if let Err(error) = servers::stops::save(&agent) {
        tracing::warn!(%error, "cannot save the records of attacks before stopping");
    }
    std::fs::remove_file(&config.api).ok();
    std::fs::remove_file(socket_path(&config.api)).ok();
    if let Err(error) = agent.event_log.save() {
        tracing::warn!(%error, "cannot save the counts of events before stopping");
    }
    tracing::info!("stopped");
    outcome
}

/// Starts the API, the writer of event lines and the metrics port. Returns the API's runtime.
fn start_serving(agent: &Arc<Agent>, listeners: Listeners) -> Result<Handle> {
    let tasks = start_api(agent, listeners)?;
    tasks.spawn(event_lines::keep_writing(agent.clone()));
    tasks.spawn(event_log::keep_latest(agent.clone()));
    tasks.spawn(override_notes::keep_noting(agent.clone()));
    if let Some(address) = agent.config.metrics {
        scrape::start(agent.clone(), address)?;
    }
    Ok(tasks)
}

/// Opens the host's files, recovers its state, binds its sockets and returns its engine. It also
/// starts the API, unless the caller supplies a runtime for `tasks`.
///
/// This is a separate function from [`run`] so that its copies of the term keys are dropped when it
/// returns. Only the host keeps them after that, and it erases each when its term is over.
pub(crate) fn assemble(config: &Config, hooks: Hooks, tasks: Option<Handle>) -> Result<Engine> {
    let keys = KeyFolder::at(&config.keys);
    // A start must not queue behind the hosts that are up already. After a power cut, all wait for the members'.
    let urgency = if keys.suggests_a_seat() { Urgency::Member } else { Urgency::Awaited };
    urgency.assume();
    let identities = keys.identities()?;
    let secret = &identities[0];
    let disk = Arc::new(FileDisk::open(&config.data, &config.keys, hooks.synced)?);
    let listeners = tasks.is_none().then(|| listen(config)).transpose()?;
    let mut roster =
        setup::load_shared_roster(&config.roster, &config.fleet, &config.code_folder())?;
    roster.witnessed_mb = config.witnessed_builds_mb;
    if urgency == Urgency::Member {
        niceness::serve_fleet(roster.count());
    }
    let me = config.host.map(HostId).or_else(|| roster.find(secret.signing().public()));
    let me = me.or_else(|| keys.host()).context(
        "this host's key is not in the roster; if it joined later, set `host` to its id",
    )?;
    // The link needs a time after which no earlier agent of this host accepted a datagram. Holding
    // the store's file lock shows that any earlier agent has stopped by now.
    let link = |secret: &Secret| Link::new(me, secret.link(), usize::MAX, wall_clock());
    let mut links = Links(identities.iter().map(link).collect());
    let fast_clocks = FastClocks::restore(&keys.fast_clocks(), boot(), &mut links.0);
    if let Some(by) = fast_clocks.set_back_by(wall_clock()) {
        tracing::warn!(
            ?by,
            "the clock has been set back, so each peer will lose a datagram; if it is right now, stop the agent and delete keys/fast-clocks"
        );
    }
    let verifier = Arc::new(MemberKeyVerifier::default());
    let genesis_chain = Chain::new(Arc::new(roster), verifier.clone());
    let (store, mut recovery) = Store::recover(disk.clone(), keys.disk_key()?, genesis_chain)
        .with_context(|| format!("cannot read the store in {}", config.data.display()))?;

    let failures = save_coming_term_keys(&keys, recovery.chain().committee().epoch())?;
    recovery.note_lifts(keys.lifts()?);

    let setup = Setup {
        me,
        identity: secret.signing(),
        term_keys: keys.term_keys()?,
        high_water: keys.high_water.get(),
        limits: Default::default(),
        seed: rand::random(),
    };
    let host = Host::new(Time::ZERO, setup.clone(), recovery)
        .with_context(|| forged_log_advice(config))?;
    verifier.warm_up(host.chain());
    let guard = Arc::new(Guard::default());
    guard.follow_log(&host, None);
    let lease = host.lease().into();
    let mut stage_times = StageTimes::default();
    stage_times.on_enforced(host.confirmed().iter(host.chain()).map(|(signature, _)| signature));
    let name = host.chain().fleet().name(me).unwrap_or(me.default_name());
    let (event_log, hosts) =
        (EventLog::load(config.data.join("tallies")), host.chain().fleet().count());
    let servers = Servers::new(config, secret, name, hosts, event_log.started_us);
    let lifter = guard.clone();
    let lifts = Arc::new(move |module, fault| lifter.lifts_fault(module, fault));
    let programs = Programs::open(config, host.chain(), lifts);
    let protocol: Box<dyn Protocol> = match hooks.protocol {
        Some(wrap) => wrap(host, &setup),
        None => Box::new(host),
    };

    let used_services = UsedServices::load(config.data.join("used"));
    let uses = used_services.names().into_iter().map(|it| EngineEvent::Input(Input::Used(it)));
    let events = failures.into_iter().chain(uses).collect();

    let poll = Poll::new()?;
    let metrics = Metrics::default();
    let (peers, height) = (keys.peers(), protocol.host().chain().height());
    let remembered = match height.0 {
        0 => peers.address_of(me).or(config.joined_at),
        _ => peers.address_of(me).filter(|_| height < setup.high_water),
    };
    let sockets = Sockets::bind(
        hooks.listen,
        config.listen,
        config.joined_at,
        remembered,
        protocol.host().chain().fleet(),
        me,
        poll.registry(),
    )?;
    let address = sockets.bound;
    let discovery =
        Discovery::new(protocol.host().chain(), secret.link().public(), &peers, &config.seeds);
    let net = Net::new(sockets, links, fast_clocks, discovery, hooks.wire, metrics.traffic.clone());
    let agent = Arc::new(Agent {
        protocol: Mutex::new(protocol),
        store: Mutex::new(store),
        config: config.clone(),
        guard,
        workers: Workers::new("worker", crate::limits::WORKERS_MAX),
        programs,
        used_services,
        standby_starts: Lane::at(
            Urgency::Check,
            std::thread::available_parallelism().map_or(1, usize::from),
        ),
        warming: Warming::new(config),
        sandboxes: Mutex::default(),
        failed_replays: Mutex::default(),
        servers,
        held_requests: Semaphore::new(HELD_REQUESTS_MAX),
        small_checks: Lane::at(
            Urgency::Check,
            config.api_threads.unwrap_or_else(threads::default_count),
        ),
        large_checks: Lane::at(Urgency::Check, LARGE_BODIES_MAX),
        check_memory: crate::guard::body_memory::BodyMemory::new(),
        views: Lane::new(1),
        api_is_full: false.into(),
        stalled_clients: Semaphore::new(STALLED_CLIENTS_MAX),
        detections: DetectionQueue::new(),
        stage_times: Mutex::new(stage_times),
        metrics,
        event_log,
        ready_at_us: 0.into(),
        lease,
        started: crate::clock::Start::now(),
        reloads: Lane::new(1),
        events: Mutex::new(events),
        waker: Waker::new(poll.registry(), Token(usize::MAX))?,
    });
    if let Err(error) = Overrides::note_bugs(&agent.config, &agent.guard.services()) {
        tracing::warn!(%error, "cannot note which bugs are overridden");
    }
    agent.read_overrides()?;
    // The threads that start below inherit this.
    Urgency::Usual.assume();
    workers::start_spare().context("cannot start a thread")?;
    let tasks = match listeners {
        Some(listeners) => start_serving(&agent, listeners)?,
        None => tasks.expect("it has no listener only if it was given a runtime"),
    };
    tracing::info!(host = me.0, %address, "started");
    Ok(Engine {
        agent,
        poll,
        net,
        disk,
        keys: Arc::new(keys),
        renewal: Renewal::new(identities),
        peers: Arc::new(Mutex::new(peers)),
        verifier,
        tasks,
        writer: Writer::start("store").context("cannot start a thread")?,
        on_logged: hooks.on_logged,
        state: EngineState::default(),
    })
}

/// Saves the keys of the terms after `epoch` again. Returns what the engine must be told of failures.
fn save_coming_term_keys(keys: &KeyFolder, epoch: Epoch) -> io::Result<VecDeque<EngineEvent>> {
    let mut events = VecDeque::new();
    for (epoch, _) in keys.term_keys()?.into_iter().filter(|(made_for, _)| *made_for > epoch) {
        if let Err(error) = keys.save_term_key(epoch) {
            events.push_back(EngineEvent::Input(Input::TermKeySaved { epoch, saved: false }));
            events.push_back(EngineEvent::KeyWriteFailed(KeyWrite::SaveTermKey(epoch), error));
        }
    }
    Ok(events)
}

fn forged_log_advice(config: &Config) -> String {
    format!(
        "the log in {} is forged, by someone who had this host's disk.key; \
         remove the host with `cordon host leave`, empty its folders and have it join again",
        config.data.display()
    )
}

/// Sends log messages to standard error, as one line of JSON each.
pub fn start_logging() {
    log_writer::set_may_wait(true);
    let ours =
        tracing_subscriber::filter::Targets::new().with_target("cordon", tracing::Level::INFO);
    let writer = LogWriter::new(io::stderr());
    let lines = tracing_subscriber::fmt::layer()
        .json()
        .flatten_event(true)
        .with_target(false)
        .with_writer(move || writer.clone());
    tracing_subscriber::registry()
        .with(lines.log_internal_errors(false))
        .with(ours)
        .try_init()
        .ok();
}

struct Listeners {
    api: UnixListener,
    sidecars: UnixListener,
}

/// Binds the API's sockets. This is done before the store is read, so that clients which connect in
/// the meantime wait and are not refused.
fn listen(config: &Config) -> Result<Listeners> {
    // If this fails, binding fails too, and that error says what to do.
    config.api.parent().map(std::fs::create_dir_all);
    let sidecars = bind(&socket_path(&config.api))?;
    Ok(Listeners { api: bind(&config.api)?, sidecars })
}

fn bind(path: &Path) -> Result<UnixListener> {
    // This process holds the store's file lock, so no running agent owns an existing socket file.
    std::fs::remove_file(path).ok();
    let listener = UnixListener::bind(path).with_context(|| {
        format!(
            "cannot listen on {}; `api` must be a path of at most 100 bytes in a writable folder",
            path.display()
        )
    })?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Starts the first API thread. Returns its runtime, which the engine uses too.
fn start_api(agent: &Arc<Agent>, listeners: Listeners) -> Result<Handle> {
    let runtime = threads::runtime()?;
    let tasks = runtime.handle().clone();
    stop_on_signal(&runtime, agent)?;
    let register = |it| runtime.block_on(async { tokio::net::UnixListener::from_std(it) });
    let api = api::serve(agent.clone(), register(listeners.api)?);
    let servers = servers::serve(agent.clone(), register(listeners.sidecars)?);
    // None is spawned, so none queues behind the tasks of the connections.
    threads::run_on_a_thread(runtime, async { _ = tokio::join!(api, servers) })?;
    Ok(tasks)
}

fn stop_on_signal(runtime: &Runtime, agent: &Arc<Agent>) -> io::Result<()> {
    let _inside = runtime.enter();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signal, agent) = (signal(kind)?, agent.clone());
        runtime.spawn(async move {
            signal.recv().await;
            let (surplus, shared) = (agent.warming.wind_down(agent.programs.all()), agent.clone());
            if !surplus.is_empty() {
                let stopping = agent.workers.run(move || shared.warming.stop_gently(&surplus));
                tokio::select! {
                    _ = tokio::time::timeout(crate::limits::WIND_DOWN_MAX, stopping) => {}
                    _ = signal.recv() => {}
                }
            }
            agent.post(EngineEvent::Stop);
        });
    }
    Ok(())
}
