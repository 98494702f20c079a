//! A server that was stopped as it waited for its first client, and the replays that are forked from it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use cordon_native::{BugName, Fault, Transcript};
use rustix::process::getpriority_process;

use super::cache::{Check, Unpacked, unpack};
use super::child::Child;
use super::jail::{Jail, Namespaces};
use super::lacks::{KnownFolders, Lacks, MEMORY};
use super::player::Ending;
use super::requests::{Mode, Request, Reuse};
use super::rewinding::{Rewinder, Stock};
use super::sessions::{Opening, Sessions};
use super::start_up::{self, LeftOut};
use super::supplies::Supplies;
use super::tasks::{Tasks, own_time, set_group_niceness, signal};
use super::tls::Manner;
use super::watch::{Budget, Heard, Passes, Stop, Watch};
use super::wire::{self, Channel, Kind, RequestEnd, Word, World};
use super::{Cost, confine, cores, filters, player};
use crate::{Bundle, Error, FIXED_DATE, Harness};

const START_UP_PROCESSOR: Duration = Duration::from_secs(60);
const START_UP_MEMORY_BYTES: u64 = 4 << 30;
/// What a replay may add to the snapshot's memory.
const REPLAY_MEMORY_BYTES: u64 = 512 << 20;
/// The most repetitions that a replay can ask for.
const OTHER_WAYS_MAX: u64 = 8;

thread_local! {
    static SHORTAGES: Cell<u64> = const { Cell::new(0) };
}

/// How many of the calling thread's replays have failed because of this host, as for want of threads or descriptors.
/// One verdict may rest on several replays, and does not show that.
pub fn shortages() -> u64 {
    SHORTAGES.get()
}

/// How a start-up is to differ from the usual one.
#[derive(Clone, Copy)]
pub enum Conditions<'a> {
    /// A harness has the date and the guess of this request.
    Like(Request<'a>),
    /// A server finds these paths and variables.
    Imagining(&'a [&'a str]),
    /// A server is not frozen, and the only use of the result is its `left_out`.
    Survey,
    /// A server's replays list their calls at each fault.
    Tracing,
}

/// How one replay went.
#[derive(Default)]
pub struct Outcome {
    /// `None` means that the server took everything, and fell idle.
    pub stop: Option<Stop>,
    pub heard: Heard,
    /// In how many other ways a real machine might have answered the server.
    pub other_ways: u64,
    /// The faults that come only if a call succeeds which a real machine might refuse.
    pub doubtful: Vec<BugName>,
    pub progress: player::Progress,
    pub has_listener: bool,
    pub outlook: player::Outlook,
    /// Whether the server wrote to a process that replays lack, which might have found a fault.
    pub called_for_help: bool,
    /// Whether the input might have gone further with a file that a real server may have.
    pub needs_missing_file: bool,
    /// Whether any time passed, as it does at each reading of the clock.
    pub clock_moved: bool,
    pub uptime_ns: u64,
    /// The first call that the sandbox refused before there was any input.
    pub refused_in_start_up: Option<u32>,
}

impl Outcome {
    pub fn has_returned(&self) -> bool {
        self.heard.answer.is_some_and(|answer| answer.end == RequestEnd::Returned)
    }
}

/// A replay that the snapshot has been asked for.
pub(super) struct Fork {
    pub id: u64,
    pub channel: Channel,
    pub world: World,
}

/// The fields are dropped in order, so the channel closes before the keeper is awaited.
pub struct Snapshot {
    channel: Channel,
    /// The next replays may be forked in advance, so that their callers need not wait for that.
    spares: Mutex<VecDeque<Fork>>,
    pub(super) stock: Stock,
    pub(super) forks: AtomicU64,
    pub(super) rewound: AtomicU64,
    /// The lowest niceness that any caller has had.
    niceness: AtomicI32,
    pub(super) reuse: Mutex<Reuse>,
    harness: Option<Arc<Harness>>,
    pub(super) supplies: Supplies,
    pub uptime_ns: u64,
    /// The uptime until which a replay is still starting.
    pub(super) listening_ns: u64,
    pub cost: Cost,
    /// The memory of a harness that has one thread. Its forks need no look through `/proc` before their input.
    pub lone_bytes: Option<u64>,
    pub start_up_faults: Vec<Fault>,
    pub has_unknown: bool,
    pub follows_unknowns: bool,
    /// Whether the build's library knows the rules that make a full machine. An older one ignores them.
    pub has_full_machine: bool,
    has_real_tls: bool,
    pub(super) can_rewind: bool,
    pub(super) has_sessions: bool,
    pub(super) sessions: Sessions,
    /// For a session, the uptime at which the first of the server's other processes would wake by itself. It is `None` if
    /// the whole server has no other.
    pub(super) alone_until_ns: Option<u64>,
    pub unknown_paths: BTreeSet<String>,
    pub(super) known_folders: Arc<KnownFolders>,
    pub lacks: Lacks,
    /// The same server, started with some of what it lacks. There is `None` where it cannot start so.
    pub(super) twins: Mutex<BTreeMap<String, Option<Arc<Snapshot>>>>,
    pub refused: Option<u32>,
    pub left_out: Option<LeftOut>,
    maker: Maker,
    files: Arc<Files>,
}

enum Maker {
    /// The first process. When its channel closes, it kills all the others and exits.
    Keeper(Child),
    /// A fork of the whole server's snapshot, with the channel on which that ends it.
    Session { whole: Channel, id: u64, group: i32, opening: Opening },
}

struct Files {
    unpacked: Unpacked,
    namespaces: Arc<Namespaces>,
}

impl Files {
    /// Whatever a program did without its files shows nothing about the real server.
    fn check(&self) -> io::Result<()> {
        let are_intact = self.unpacked.is_intact() && self.namespaces.are_intact();
        are_intact.then_some(()).ok_or_else(|| io::Error::other("the code cache has lost files"))
    }
}

impl Snapshot {
    /// With `learning`, replays go on after every fault that the server can survive.
    pub fn start(
        bundle: &Bundle,
        cache: &Path,
        jail: &Jail,
        names: &[BugName],
        learning: bool,
        like: Option<Conditions>,
    ) -> Result<Self, Error> {
        let launch = &bundle.manifest.launch;
        let unpacked = unpack(bundle, cache, Check::TO_RUN)?;
        let root = unpacked.root.as_os_str().as_encoded_bytes();
        let paths = [root, launch.folder.as_bytes(), bundle.manifest.entry_point().1.as_bytes()];
        let filter = filters::replay().map_err(io::Error::other)?;
        let early = bundle.manifest.early_snapshot.unwrap_or_default();
        let settings = wire::settings(paths, learning, early.fork, &filter, bundle.tolerated())?;
        let rules = confine::landlock_rules(&unpacked.root, false)?;
        let (world, (channel, far), (output, printed)) =
            (World::with_names(names)?, Channel::new()?, io::pipe()?);
        match like {
            Some(Conditions::Like(request)) => request.set_conditions(&world)?,
            Some(Conditions::Imagining(names)) => world.set_imagined(names)?,
            None if bundle.harness().is_some() => world.set_date(FIXED_DATE)?,
            Some(Conditions::Tracing) => world.set_tracing()?,
            Some(Conditions::Survey) | None => {}
        }
        channel.send(Kind::Start, 0, &[settings.as_fd(), world.0.as_fd(), rules.as_fd()])?;

        let files = Files { namespaces: jail.namespaces(&unpacked)?, unpacked };
        let keeper = confine::spawn(
            &bundle.manifest,
            &files.unpacked,
            &files.namespaces,
            far,
            printed.into(),
        );
        let keeper = keeper.map_err(|error| files.check().map_or_else(Error::from, |()| error))?;
        let first = keeper.id();
        // A server that sizes its tables by a vast figure must not fill the host.
        let is_vast = matches!(like, Some(Conditions::Imagining([MEMORY])));
        let memory_bytes = if is_vast { REPLAY_MEMORY_BYTES } else { START_UP_MEMORY_BYTES };
        let budget = Budget::new(START_UP_PROCESSOR, memory_bytes);
        let mut watch = Watch::new(channel, world, Tasks::new(first, false), budget);
        watch.output = Some(output);
        watch.harness = bundle.harness().cloned().map(Arc::new);
        watch.known_folders = Arc::new(KnownFolders::new(launch));
        let left_out = match like {
            Some(Conditions::Survey) => start_up::survey(&mut watch, first),
            _ => start_up::run(&mut watch, first),
        };
        let left_out =
            files.check().map_err(Error::from).and(left_out).map_err(|error| match error {
                Error::NeverListens(why) if bundle.harness().is_some() => Error::StartUp(why),
                error => error,
            });
        // The program may fail before the library can start the keeper.
        let left_out = left_out.inspect_err(|_| signal(-first, libc::SIGKILL))?;
        let (files, supplies) = (Arc::new(files), Supplies::of(bundle));
        let mut snapshot = Self::frozen(watch, Maker::Keeper(keeper), files, supplies)?;
        (snapshot.listening_ns, snapshot.left_out) = (early.listening_ns, left_out);
        Ok(snapshot)
    }

    /// The snapshot that a process of the fork `id` has become. It ends with this one, if not before.
    pub(super) fn of_session(
        &self,
        mut watch: Watch,
        id: u64,
        group: i32,
        opening: Opening,
    ) -> io::Result<Self> {
        watch.heard.lone_process = None;
        let whole = Channel(self.channel.0.try_clone()?);
        let maker = Maker::Session { whole, id, group, opening };
        Self::frozen(watch, maker, self.files.clone(), self.supplies.clone())
    }

    fn frozen(
        mut watch: Watch,
        maker: Maker,
        files: Arc<Files>,
        supplies: Supplies,
    ) -> io::Result<Self> {
        Ok(Self {
            uptime_ns: watch.world.get(Word::UptimeNs)?,
            cost: Cost::of(&mut watch.tasks),
            lone_bytes: watch.heard.lone_process.map(|process| {
                let mut tasks = Tasks::new(process, true);
                tasks.assume_alone();
                tasks.usage(0).resident_bytes
            }),
            channel: watch.channel,
            spares: Mutex::default(),
            stock: Stock::default(),
            reuse: Mutex::default(),
            niceness: AtomicI32::new(i32::MAX),
            forks: AtomicU64::new(0),
            rewound: AtomicU64::new(0),
            listening_ns: 0,
            left_out: None,
            start_up_faults: watch.heard.faults,
            has_unknown: watch.heard.has_unknown,
            follows_unknowns: watch.heard.follows_unknowns,
            has_full_machine: watch.heard.has_full_machine,
            has_real_tls: watch.heard.has_real_tls,
            can_rewind: watch.heard.can_rewind && watch.harness.is_none(),
            unknown_paths: watch.heard.unknown_paths,
            known_folders: watch.known_folders,
            lacks: watch.heard.lacks,
            twins: Mutex::default(),
            refused: watch.heard.refused,
            has_sessions: watch.heard.has_sessions && watch.harness.is_none(),
            sessions: Sessions::default(),
            alone_until_ns: None,
            harness: watch.harness,
            supplies,
            maker,
            files,
        })
    }

    /// Where its files are.
    pub(super) fn root(&self) -> &Path {
        &self.files.unpacked.root
    }

    pub(super) fn opening(&self) -> Option<Opening> {
        if let Maker::Session { opening, .. } = self.maker { Some(opening) } else { None }
    }

    /// Raises the snapshot's priority to the calling thread's, and returns that thread's niceness.
    pub(super) fn keep_up_with_caller(&self) -> io::Result<i32> {
        let niceness = getpriority_process(None)?;
        if self.niceness.fetch_min(niceness, Ordering::Relaxed) > niceness {
            let group = match &self.maker {
                Maker::Keeper(keeper) => keeper.id(),
                Maker::Session { group, .. } => *group,
            };
            set_group_niceness(group, niceness);
        }
        Ok(niceness)
    }

    pub(super) fn fork(&self, kind: Kind) -> io::Result<Fork> {
        let id = self.forks.fetch_add(1, Ordering::Relaxed);
        let (world, (channel, far)) = (World::new(self.uptime_ns)?, Channel::new()?);
        self.channel.send(kind, id, &[far.as_fd(), world.0.as_fd()])?;
        Ok(Fork { id, channel, world })
    }

    /// Makes sure that a replay has been forked in advance. Each that is taken is replaced, until the names change.
    pub fn prepare(&self) -> io::Result<()> {
        let mut spares = self.spares();
        if spares.is_empty() {
            spares.push_back(self.fork(Kind::Fork)?);
        }
        Ok(())
    }

    /// The same for exactly this many.
    pub fn keep_ready(&self, count: usize) -> io::Result<()> {
        let mut spares = self.spares();
        while spares.len() < count {
            spares.push_back(self.fork(Kind::Fork)?);
        }
        spares.drain(count..).try_for_each(|it| self.end(it.id))
    }

    fn spares(&self) -> MutexGuard<'_, VecDeque<Fork>> {
        self.spares.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces the names that later replays arm.
    pub fn arm(&self, names: &[BugName]) -> io::Result<()> {
        let mut spares = self.spares();
        self.channel.send(Kind::Arm, 0, &[World::with_names(names)?.0.as_fd()])?;
        self.sessions.arm(names);
        self.retire_reusable(self.forks.load(Ordering::Relaxed))?;
        spares.drain(..).map(|it| it.id).chain(self.stock.clear()).try_for_each(|it| self.end(it))
    }

    fn take_fork(&self) -> io::Result<Fork> {
        let mut spares = self.spares();
        if spares.len() <= 1 {
            spares.push_back(self.fork(Kind::Fork)?);
        }
        Ok(spares.pop_front().expect("there is at least one"))
    }

    pub(super) fn end(&self, id: u64) -> io::Result<()> {
        self.channel.send(Kind::End, id, &[])
    }

    /// An error means that the snapshot is of no more use. The transcript cannot cause one.
    pub fn replay(&self, transcript: &Transcript, processor: Duration) -> io::Result<Outcome> {
        self.replay_with(transcript, Ending::Usual, processor, None, &[], None)
    }

    /// With `passes`, that decides which faulting writes go ahead. The server finds whatever is `imagined`.
    pub fn replay_with(
        &self,
        transcript: &Transcript,
        ending: Ending,
        processor: Duration,
        passes: Option<Passes>,
        imagined: &[&str],
        rewinder: Option<&Rewinder>,
    ) -> io::Result<Outcome> {
        let play = |manner| {
            self.in_fork(processor, rewinder, |watch, Outcome { progress, outlook, .. }| {
                (watch.peers.handshakes.manner, progress.opening) = (manner, self.opening());
                if passes.is_some() {
                    watch.passes.clone_from(&passes);
                    watch.world.set(Word::ModeAndGuess, Mode::PastWrites as u64)?;
                }
                if !imagined.is_empty() {
                    watch.world.set_imagined(imagined)?;
                }
                let end =
                    player::play(watch, &self.supplies, transcript, ending, progress, outlook);
                progress.wants.note(watch);
                // The library of an older build does not say when the host refuses it a thread.
                if !self.has_full_machine && watch.has_made_threads() {
                    SHORTAGES.set(shortages() + 1);
                }
                outlook.handshakes = watch.peers.handshakes;
                watch.heard.plaintext |= outlook.handshakes.has_answer;
                end
            })
        };
        let first = play(if self.has_real_tls { Manner::AsRecorded } else { Manner::Skipped })?;
        let has_fault = matches!(first.stop, Some(Stop::Faulted));
        first.outlook.handshakes.better_manner(has_fault).map_or(Ok(first), play)
    }

    /// If a fault follows an answer that a real machine might not give, this plays again with each other one.
    pub(super) fn in_fork(
        &self,
        processor: Duration,
        rewinder: Option<&Rewinder>,
        play: impl Fn(&mut Watch, &mut Outcome) -> Result<(), Stop>,
    ) -> io::Result<Outcome> {
        let mut outcome = self.in_unharmed_fork(processor, rewinder, &play)?;
        let mut standing = Vec::from_iter(outcome.heard.faults.iter().map(|it| it.name));
        let mut ways = 1..=outcome.other_ways;
        while !standing.is_empty()
            && let Some(way) = ways.next()
        {
            let again = self.in_unharmed_fork(processor, rewinder, |watch, outcome| {
                watch.world.set(Word::Refuses, way)?;
                play(watch, outcome)
            })?;
            let is_gone = |name: &mut BugName| again.heard.faults.iter().all(|it| it.name != *name);
            outcome.doubtful.extend(standing.extract_if(.., is_gone));
        }
        Ok(outcome)
    }

    /// Plays once more if a process ends for no reason that the replay gave, since the host may have ended it.
    fn in_unharmed_fork(
        &self,
        processor: Duration,
        rewinder: Option<&Rewinder>,
        play: impl Fn(&mut Watch, &mut Outcome) -> Result<(), Stop>,
    ) -> io::Result<Outcome> {
        let first = self.in_one_fork(processor, rewinder, &play)?;
        let has_ended = match first.stop {
            // A session's process exits when it has done with its client.
            Some(Stop::Ended) => self.opening().is_none(),
            ref stop => matches!(stop, Some(Stop::Failed(_))),
        };
        if has_ended && !first.heard.has_met_limit() {
            self.in_one_fork(processor, rewinder, &play)
        } else {
            Ok(first)
        }
    }

    fn in_one_fork(
        &self,
        processor: Duration,
        rewinder: Option<&Rewinder>,
        play: impl Fn(&mut Watch, &mut Outcome) -> Result<(), Stop>,
    ) -> io::Result<Outcome> {
        let supervise = |watch: &mut Watch| self.supervise(watch, processor, &play);
        if let Some(outcome) = rewinder.and_then(|it| it.play(self, supervise)) {
            return self.files.check().map(|()| outcome);
        }
        let Fork { id, channel, world } = self.take_fork()?;
        let mut watch = Watch::of_fork(channel, world, budget());
        watch.harness = self.harness.clone();
        watch.known_folders = self.known_folders.clone();
        let outcome = self.begin(&mut watch).and_then(|()| supervise(&mut watch));
        if !outcome.as_ref().is_ok_and(|it| !matches!(it.stop, Some(Stop::Failed(_)))) {
            SHORTAGES.set(shortages() + 1);
        }
        self.end(id)?;
        self.files.check().and(outcome)
    }

    fn supervise(
        &self,
        watch: &mut Watch,
        processor: Duration,
        play: impl Fn(&mut Watch, &mut Outcome) -> Result<(), Stop>,
    ) -> io::Result<Outcome> {
        watch.allow(processor);
        let before = watch.tasks.known_time() + own_time();
        let mut outcome = Outcome {
            has_listener: watch.peers.has_listener(),
            refused_in_start_up: self.refused.or(watch.heard.refused.take()),
            ..Outcome::default()
        };
        let stop = match play(watch, &mut outcome).err() {
            None if watch.heard.answer.is_none_or(|it| it.end == RequestEnd::Returned)
                && watch.has_lost_child()? =>
            {
                Some(Stop::Ended)
            }
            Some(Stop::Ended) if !watch.heard.has_met_limit() && watch.was_killed() => {
                Some(io::Error::other("the replay was killed").into())
            }
            stop => stop,
        };
        outcome.progress.processor = (watch.tasks.known_time() + own_time()).saturating_sub(before);
        outcome.progress.has_forked = watch.world.get(Word::ForksAndChildren)? as u32 > 0;
        Ok(Outcome {
            stop: watch.heard.crashes.conclude(&mut watch.heard.faults, stop),
            called_for_help: watch.has_called_for_help(),
            clock_moved: watch.world.get(Word::UptimeNs)? != self.uptime_ns,
            uptime_ns: watch.world.get(Word::UptimeNs)?,
            other_ways: watch.world.get(Word::Doubted)?.min(OTHER_WAYS_MAX),
            heard: std::mem::take(&mut watch.heard),
            ..outcome
        })
    }

    /// Waits until a new fork can be given its input, and gives it the calling thread's priority.
    pub(super) fn begin(&self, watch: &mut Watch) -> io::Result<()> {
        let niceness = self.keep_up_with_caller()?;
        watch.await_ready().map_err(unready)?;
        watch.tasks.set_niceness(niceness);
        cores::bring(watch.tasks.root());
        self.finish_start_up(watch)
    }

    pub(super) fn finish_start_up(&self, watch: &mut Watch) -> io::Result<()> {
        if let Some(bytes) = self.lone_bytes {
            watch.tasks.assume_alone();
            watch.budget.baseline_bytes = bytes;
        } else {
            watch.run_until(self.listening_ns, |_| false).map_err(unready)?;
            let processes = watch.tasks.processes().len().max(1) as u64;
            watch.budget.baseline_bytes = watch.tasks.usage(0).resident_bytes / processes;
        }
        watch.trusted = false;
        Ok(())
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // Closing would not do while a child that another thread is starting has a copy of the channel.
        _ = rustix::net::shutdown(&self.channel.0, rustix::net::Shutdown::Both);
        if let Maker::Session { whole, id, .. } = &self.maker {
            _ = whole.send(Kind::End, *id, &[]);
        }
    }
}

fn unready(stop: Stop) -> io::Error {
    io::Error::other(format!("the snapshot gave no confined replay: {stop:?}"))
}

/// Neither the fork nor the rest of start-up is the input's doing, so its own budget starts later.
pub(super) fn budget() -> Budget {
    Budget {
        baseline_bytes: START_UP_MEMORY_BYTES,
        ..Budget::new(START_UP_PROCESSOR, REPLAY_MEMORY_BYTES)
    }
}
