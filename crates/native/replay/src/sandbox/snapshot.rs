//! A server that was stopped as it waited for its first client, and the replays that are forked from it.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, ExitStatus};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use cordon_native::{Fault, Transcript};

use super::cache::{Unpacked, unpack};
use super::tasks::{Tasks, signal};
use super::watch::{Budget, Heard, Stop, Watch};
use super::wire::{self, Channel, Kind, WAKE_SIGNAL, Word, World};
use super::{confine, filters, player};
use crate::{Bundle, Error};

const START_UP_PROCESSOR: Duration = Duration::from_secs(60);
const START_UP_MEMORY_BYTES: u64 = 4 << 30;
/// How much virtual time start-up may sleep for.
const START_UP_SLEEP_NS: u64 = 120_000_000_000;
/// What a replay may add to the snapshot's memory.
const REPLAY_MEMORY_BYTES: u64 = 512 << 20;
/// The wall clock ends a run only after this many times its budget, and [`BACKSTOP_MIN`] more.
const BACKSTOP_FACTOR: u32 = 20;
const BACKSTOP_MIN: Duration = Duration::from_secs(10);

/// How one replay went.
pub struct Outcome {
    /// `None` means that the server took everything, and fell idle.
    pub stop: Option<Stop>,
    pub heard: Heard,
    /// How many events the server was given.
    pub played: usize,
    pub has_listener: bool,
}

/// The first process of a sandbox. When its channel closes, it kills all the others and exits.
struct Keeper(Child);

impl Drop for Keeper {
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}

/// A replay that the snapshot has been asked for.
struct Fork {
    id: u64,
    channel: Channel,
    world: World,
}

/// The fields are dropped in order, so the channel closes before the keeper is awaited.
pub struct Snapshot {
    channel: Channel,
    /// The next replay is forked in advance, so that its caller need not wait for that.
    spare: Mutex<Option<Fork>>,
    forks: AtomicU64,
    uptime_ns: u64,
    pub start_up_faults: Vec<Fault>,
    _keeper: Keeper,
    _unpacked: Unpacked,
}

impl Snapshot {
    /// With `learning`, replays go on after every fault that the server can survive.
    pub fn start(bundle: &Bundle, cache: &Path, learning: bool) -> Result<Self, Error> {
        let launch = &bundle.manifest.launch;
        let unpacked = unpack(bundle, cache)?;
        let root = unpacked.root.as_os_str().as_encoded_bytes();
        let paths = [root, launch.folder.as_bytes(), launch.program.as_bytes()];
        let filter = filters::replay().map_err(io::Error::other)?;
        let settings = wire::settings(paths, learning, &filter, bundle.tolerated())?;
        let rules = confine::landlock_rules(&unpacked.root, false)?;
        let (world, (channel, far), (output, printed)) =
            (World::new(0)?, Channel::new()?, io::pipe()?);
        channel.send(Kind::Start, 0, &[settings.as_fd(), world.0.as_fd(), rules.as_fd()])?;

        let keeper = Keeper(confine::spawn(launch, &unpacked, far, printed.into())?);
        let first = keeper.0.id() as i32;
        let budget = budget(START_UP_PROCESSOR, START_UP_MEMORY_BYTES);
        let mut watch = Watch::new(channel, world, Tasks::new(first, false), budget);
        watch.output = Some(output);
        if let Err(error) = start_up(&mut watch, first) {
            // The program may have failed before the library could start the keeper.
            signal(-first, libc::SIGKILL);
            return Err(error);
        }
        Ok(Self {
            uptime_ns: watch.world.get(Word::UptimeNs)?,
            channel: watch.channel,
            spare: Mutex::new(None),
            forks: AtomicU64::new(0),
            start_up_faults: watch.heard.faults,
            _keeper: keeper,
            _unpacked: unpacked,
        })
    }

    fn fork(&self) -> io::Result<Fork> {
        let id = self.forks.fetch_add(1, Ordering::Relaxed);
        let (world, (channel, far)) = (World::new(self.uptime_ns)?, Channel::new()?);
        self.channel.send(Kind::Fork, id, &[far.as_fd(), world.0.as_fd()])?;
        Ok(Fork { id, channel, world })
    }

    /// Makes sure that a replay has been forked in advance.
    pub fn prepare(&self) -> io::Result<()> {
        let mut spare = self.spare.lock().unwrap_or_else(PoisonError::into_inner);
        if spare.is_none() {
            *spare = Some(self.fork()?);
        }
        Ok(())
    }

    /// An error means that the snapshot is of no more use. The transcript cannot cause one.
    pub fn replay(&self, transcript: &Transcript, processor: Duration) -> io::Result<Outcome> {
        let spare = self.spare.lock().unwrap_or_else(PoisonError::into_inner).take();
        let Fork { id, channel, world } = spare.map_or_else(|| self.fork(), Ok)?;
        self.prepare()?;
        let budget = budget(processor, REPLAY_MEMORY_BYTES);
        let mut watch = Watch::new(channel, world, Tasks::new(0, true), budget);
        let outcome = run(&mut watch, transcript);
        self.channel.send(Kind::End, id, &[])?;
        outcome
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // Closing would not do while a child that another thread is starting has a copy of the channel.
        _ = rustix::net::shutdown(&self.channel.0, rustix::net::Shutdown::Both);
    }
}

fn budget(processor: Duration, memory_bytes: u64) -> Budget {
    let backstop =
        Instant::now() + BACKSTOP_MIN + processor.min(START_UP_PROCESSOR) * BACKSTOP_FACTOR;
    Budget { processor, memory_bytes, baseline_bytes: 0, backstop }
}

fn run(watch: &mut Watch, transcript: &Transcript) -> io::Result<Outcome> {
    // The fork is not the transcript's doing, so the budget starts after it.
    let processor = std::mem::replace(&mut watch.budget.processor, Duration::MAX);
    watch.budget.baseline_bytes = u64::MAX;
    if let Err(stop) = watch.await_ready().and_then(|()| watch.settle()) {
        return Err(io::Error::other(format!("the snapshot gave no confined replay: {stop:?}")));
    }
    watch.budget.processor = watch.tasks.processor_time().saturating_add(processor);
    watch.budget.baseline_bytes = watch.tasks.resident_bytes_over(0);
    let has_listener = !watch.peers.listeners.is_empty();
    let mut played = 0;
    let stop = player::play(watch, transcript, &mut played).err();
    Ok(Outcome { stop, heard: std::mem::take(&mut watch.heard), played, has_listener })
}

/// Runs the program until it waits for a client, freezes that process, and kills the others.
fn start_up(watch: &mut Watch, keeper: i32) -> Result<(), Error> {
    let server = match await_server(watch) {
        Ok(Some(server)) => server,
        Ok(None) => return Err(failure(watch, "it waits for something else".into())),
        Err(stop) => return Err(explain(watch, stop)),
    };
    signal(server, WAKE_SIGNAL);
    watch.settle().map_err(|stop| explain(watch, stop))?;
    if !watch.heard.frozen {
        return Err(failure(watch, "one of its threads cannot be stopped for a snapshot".into()));
    }
    let others = watch.tasks.processes().into_iter().filter(|it| ![keeper, server].contains(it));
    others.for_each(|process| signal(process, libc::SIGKILL));
    Ok(())
}

fn await_server(watch: &mut Watch) -> Result<Option<i32>, Stop> {
    watch.settle()?;
    while watch.heard.waiting.is_none() {
        match watch.world.get(Word::EarliestNs)? {
            earliest @ ..START_UP_SLEEP_NS => watch.advance_to(earliest)?,
            _ => break,
        }
    }
    Ok(watch.heard.waiting)
}

fn explain(watch: &Watch, stop: Stop) -> Error {
    let why = match (stop, watch.heard.exit_status) {
        (Stop::Failed(cause), _) => return cause.into(),
        (Stop::Faulted, _) => "it crashes as it starts".into(),
        (Stop::OverBudget, _) => "it needs over 60 s of processor time or 4 GiB to start".into(),
        (Stop::Hung, _) => "it hangs".into(),
        (Stop::Ended, Some(status)) => format!("it ends ({})", ExitStatus::from_raw(status)),
        (Stop::Ended, None) => "it ends".into(),
    };
    failure(watch, why)
}

fn failure(watch: &Watch, mut why: String) -> Error {
    let output = String::from_utf8_lossy(&watch.heard.output);
    if !output.trim().is_empty() {
        why += ". It printed:";
        why.extend(
            output
                .trim()
                .lines()
                .map(|line| format!("\n  {}", line.replace(char::is_control, " "))),
        );
    }
    Error::NeverListens(why)
}
