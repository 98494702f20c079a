//! A server that was stopped as it waited for its first client, and the replays that are forked from it.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::Child;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use cordon_native::{BugName, Fault, Transcript};

use super::cache::{Unpacked, unpack};
use super::start_up::{self, LeftOut};
use super::tasks::{Tasks, own_time, signal};
use super::watch::{Budget, Heard, Stop, Watch};
use super::wire::{self, Channel, Kind, Word, World};
use super::{confine, filters, player};
use crate::{Bundle, Error};

const START_UP_PROCESSOR: Duration = Duration::from_secs(60);
const START_UP_MEMORY_BYTES: u64 = 4 << 30;
/// What a replay may add to the snapshot's memory.
const REPLAY_MEMORY_BYTES: u64 = 512 << 20;
/// The wall clock ends a run only after this many times its budget, and [`BACKSTOP_MIN`] more.
const BACKSTOP_FACTOR: u32 = 20;
const BACKSTOP_MIN: Duration = Duration::from_secs(10);
/// The supervisor spends at most this many times a replay's budget on it, and [`SUPERVISOR_MIN`] more.
const SUPERVISOR_FACTOR: u32 = 2;
const SUPERVISOR_MIN: Duration = Duration::from_millis(100);

/// How one replay went.
pub struct Outcome {
    /// `None` means that the server took everything, and fell idle.
    pub stop: Option<Stop>,
    pub heard: Heard,
    /// How many events the server was given.
    pub played: usize,
    pub has_listener: bool,
    pub outlook: player::Outlook,
    /// Whether the server wrote to a process that replays lack, which might have found a fault.
    pub called_for_help: bool,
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
    /// The uptime until which a replay is still starting.
    listening_ns: u64,
    pub start_up_faults: Vec<Fault>,
    pub left_out: Option<LeftOut>,
    _keeper: Keeper,
    _unpacked: Unpacked,
}

impl Snapshot {
    /// With `learning`, replays go on after every fault that the server can survive.
    pub fn start(
        bundle: &Bundle,
        cache: &Path,
        names: &[BugName],
        learning: bool,
    ) -> Result<Self, Error> {
        let launch = &bundle.manifest.launch;
        let unpacked = unpack(bundle, cache)?;
        let root = unpacked.root.as_os_str().as_encoded_bytes();
        let paths = [root, launch.folder.as_bytes(), launch.program.as_bytes()];
        let filter = filters::replay().map_err(io::Error::other)?;
        let early = bundle.manifest.early_snapshot.unwrap_or_default();
        let settings = wire::settings(paths, learning, early.fork, &filter, bundle.tolerated())?;
        let rules = confine::landlock_rules(&unpacked.root, false)?;
        let (world, (channel, far), (output, printed)) =
            (World::with_names(names)?, Channel::new()?, io::pipe()?);
        channel.send(Kind::Start, 0, &[settings.as_fd(), world.0.as_fd(), rules.as_fd()])?;

        let keeper = Keeper(confine::spawn(launch, &unpacked, far, printed.into())?);
        let first = keeper.0.id() as i32;
        let budget = budget(START_UP_PROCESSOR, START_UP_MEMORY_BYTES);
        let mut watch = Watch::new(channel, world, Tasks::new(first, false), budget);
        watch.output = Some(output);
        // The program may fail before the library can start the keeper.
        let left_out =
            start_up::run(&mut watch, first).inspect_err(|_| signal(-first, libc::SIGKILL))?;
        Ok(Self {
            uptime_ns: watch.world.get(Word::UptimeNs)?,
            channel: watch.channel,
            spare: Mutex::new(None),
            forks: AtomicU64::new(0),
            listening_ns: early.listening_ns,
            left_out,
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
    fn prepare(&self) -> io::Result<()> {
        let mut spare = self.spare.lock().unwrap_or_else(PoisonError::into_inner);
        if spare.is_none() {
            *spare = Some(self.fork()?);
        }
        Ok(())
    }

    /// Replaces the names that later replays arm.
    pub fn arm(&self, names: &[BugName]) -> io::Result<()> {
        let mut spare = self.spare.lock().unwrap_or_else(PoisonError::into_inner);
        self.channel.send(Kind::Arm, 0, &[World::with_names(names)?.0.as_fd()])?;
        if let Some(stale) = spare.replace(self.fork()?) {
            self.channel.send(Kind::End, stale.id, &[])?;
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
        let outcome = run(&mut watch, self.listening_ns, transcript);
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
    Budget { processor, own_processor: Duration::MAX, memory_bytes, baseline_bytes: 0, backstop }
}

fn run(watch: &mut Watch, listening_ns: u64, transcript: &Transcript) -> io::Result<Outcome> {
    // Neither the fork nor the rest of start-up is the transcript's doing, so its budget starts later.
    let processor = std::mem::replace(&mut watch.budget.processor, START_UP_PROCESSOR);
    watch.budget.baseline_bytes = START_UP_MEMORY_BYTES;
    if let Err(stop) = watch.await_ready().and_then(|()| watch.run_until(listening_ns, |_| false)) {
        return Err(io::Error::other(format!("the snapshot gave no confined replay: {stop:?}")));
    }
    let own = processor.saturating_mul(SUPERVISOR_FACTOR).saturating_add(SUPERVISOR_MIN);
    watch.budget.own_processor = own_time().saturating_add(own);
    watch.budget.processor = watch.tasks.processor_time().saturating_add(processor);
    let processes = watch.tasks.processes().len().max(1) as u64;
    watch.budget.baseline_bytes = watch.tasks.resident_bytes_over(0) / processes;
    watch.trusted = false;
    let has_listener = watch.peers.has_listener();
    let (mut played, mut outlook) = Default::default();
    let stop = player::play(watch, transcript, &mut played, &mut outlook).err();
    let (called_for_help, heard) = (watch.has_called_for_help(), std::mem::take(&mut watch.heard));
    Ok(Outcome { stop, heard, played, has_listener, outlook, called_for_help })
}
