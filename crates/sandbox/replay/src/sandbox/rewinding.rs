//! Plays a search's trials in forks that put their memory back after each, which are called rewinders.
//!
//! Each trial is a new process that borrows a rewinder's memory, so it is supervised as any replay is. The library's
//! `rewinding.c` has the other side. A trial can take its rewinder over, so a rewinder serves only one search, is
//! stopped except while it is watched, and gives no verdict that another host will hear.

use std::cell::RefCell;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::consent::Consent;
use super::cores::{self, SEARCH_CORES};
use super::sessions::Opening;
use super::snapshot::{Fork, Outcome, Snapshot, budget};
use super::tasks::{Tasks, children_of, processor_time_of, set_group_niceness, signal};
use super::watch::{Budget, Stop, Watch};
use super::wire::{Channel, Kind, World};

/// The processor time in which a rewinder must put its memory back, and in which a trial must then get ready.
const SET_UP_PROCESSOR: Duration = Duration::from_secs(1);
/// A search stops rewinding once so many trials have needed an ordinary fork after all, and one in eight have.
const DECLINED_MAX: usize = 2;

/// What the rewinders of one search have in common.
pub struct Rewinders {
    snapshot: Arc<Snapshot>,
    unused: Mutex<Vec<Process>>,
    played: AtomicUsize,
    declined: AtomicUsize,
}

/// One thread's rewinder, which is forked again whenever it has ended. It ends when this is dropped.
pub struct Rewinder {
    all: Arc<Rewinders>,
    process: RefCell<Option<Process>>,
}

/// A snapshot's rewinders that have seen no input, unless a search has taken them or they have yet to be made.
#[derive(Default)]
pub(super) struct Stock(Mutex<Option<Vec<(u64, Stage)>>>);

struct Process {
    snapshot: Arc<Snapshot>,
    /// It has none once it is in the stock.
    id: Option<u64>,
    stage: Option<Stage>,
    has_played: bool,
}

enum Stage {
    Forked(Channel, World),
    /// Its trials inherit its filter, and so ask for consent here too.
    Confined(Confined, Consent),
    /// Its next trial is waiting for input.
    Ready(Confined, Box<Watch>),
}

struct Confined {
    channel: Channel,
    process: i32,
    resident_bytes: u64,
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.id.map(|id| self.snapshot.end(id));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Stock {
    pub fn is_filled(&self) -> bool {
        lock(&self.0).is_some()
    }

    /// Returns the numbers of those that the snapshot must now end.
    pub fn clear(&self) -> impl Iterator<Item = u64> + use<> {
        lock(&self.0).take().into_iter().flatten().map(|it| it.0)
    }
}

impl Snapshot {
    /// Makes the next search's rewinders, one at a time. It stops at the first that fails, as for a server's size.
    pub(super) fn stock_rewinders(self: &Arc<Self>) {
        if self.stock.is_filled() {
            return;
        }
        *lock(&self.stock.0) = Some(Vec::new());
        for _ in (0..*SEARCH_CORES).filter(|_| self.can_rewind) {
            let Ok(mut process) = Process::fork(self) else { return };
            let Ok((confined, watch)) = process.ready() else { return };
            process.end_trial(confined, watch);
            let Some(stock) = &mut *lock(&self.stock.0) else { return };
            stock.extend(process.stage.take().and_then(|it| Some((process.id.take()?, it))));
        }
    }
}

impl Rewinders {
    pub(super) fn new(snapshot: Arc<Snapshot>) -> Self {
        let niceness = snapshot.keep_up_with_caller();
        let stock = lock(&snapshot.stock.0).take().unwrap_or_default();
        let take = |(id, stage)| {
            if let (Stage::Confined(it, _), Ok(niceness)) = (&stage, &niceness) {
                set_group_niceness(it.process, *niceness);
            }
            Process {
                snapshot: snapshot.clone(),
                id: Some(id),
                stage: Some(stage),
                has_played: false,
            }
        };
        let unused = Mutex::new(stock.into_iter().map(take).collect());
        let (played, declined) = Default::default();
        Self { snapshot, unused, played, declined }
    }

    pub fn have_played(&self) -> bool {
        self.played.load(Relaxed) > 0
    }

    pub fn are_of_use(&self) -> bool {
        self.declined.load(Relaxed) <= DECLINED_MAX.max(self.played.load(Relaxed) / 8)
    }
}

impl Rewinder {
    pub fn new(all: Arc<Rewinders>) -> Self {
        let process = RefCell::new(lock(&all.unused).pop());
        Self { all, process }
    }

    pub(super) fn opening(&self) -> Option<Opening> {
        self.all.snapshot.opening()
    }

    pub fn has_played(&self) -> bool {
        self.process.borrow().as_ref().is_some_and(|it| it.has_played)
    }

    /// Gets the next trial ready for its input, which is a third of its cost. It must then be called again every few
    /// milliseconds until that comes, since an earlier trial may have left it something else to do.
    pub fn prepare(&self) {
        self.with_process(Process::prepare);
    }

    /// Returns `None` if the trial needs an ordinary fork.
    pub(super) fn play(
        &self,
        snapshot: &Snapshot,
        supervise: impl Fn(&mut Watch) -> io::Result<Outcome>,
    ) -> Option<Outcome> {
        if !std::ptr::eq(snapshot, &*self.all.snapshot) {
            return None;
        }
        let outcome = self.with_process(|it| it.play(supervise))?;
        self.all.played.fetch_add(1, Relaxed);
        Some(outcome)
    }

    fn with_process<T>(&self, work: impl FnOnce(&mut Process) -> Result<T, Stop>) -> Option<T> {
        let earlier = self.process.take();
        if !self.all.are_of_use() {
            return None;
        }
        let process = earlier.map_or_else(|| Process::fork(&self.all.snapshot), Ok);
        let done = process.and_then(|mut process| Ok((work(&mut process)?, process)));
        let (result, process) =
            done.inspect_err(|_| _ = self.all.declined.fetch_add(1, Relaxed)).ok()?;
        self.process.replace(Some(process));
        Some(result)
    }
}

/// After an error, the process is of no more use.
impl Process {
    fn fork(snapshot: &Arc<Snapshot>) -> Result<Self, Stop> {
        let Fork { id, channel, world } = snapshot.fork(Kind::ForkRewinder)?;
        let stage = Some(Stage::Forked(channel, world));
        Ok(Self { snapshot: snapshot.clone(), id: Some(id), stage, has_played: false })
    }

    fn prepare(&mut self) -> Result<(), Stop> {
        let (confined, mut watch) = self.ready()?;
        watch.check_budget_if_due()?;
        self.stage = Some(Stage::Ready(confined, watch));
        Ok(())
    }

    fn play(
        &mut self,
        supervise: impl Fn(&mut Watch) -> io::Result<Outcome>,
    ) -> Result<Outcome, Stop> {
        let (confined, mut watch) = self.ready()?;
        self.snapshot.rewound.fetch_add(1, Relaxed);
        let outcome = supervise(&mut watch);
        self.end_trial(confined, watch);
        self.has_played = true;
        match outcome? {
            Outcome { stop: Some(failed @ Stop::Failed(_)), .. } => Err(failed),
            outcome => Ok(outcome),
        }
    }

    fn end_trial(&mut self, confined: Confined, mut watch: Box<Watch>) {
        // Its parent is stopped, so the number is still its own.
        signal(watch.tasks.root(), libc::SIGKILL);
        self.stage = watch.consent.take().map(|consent| Stage::Confined(confined, consent));
    }

    fn ready(&mut self) -> Result<(Confined, Box<Watch>), Stop> {
        let (confined, consent) = match self.stage.take().ok_or(Stop::Ended)? {
            Stage::Ready(confined, watch) => return Ok((confined, watch)),
            Stage::Confined(confined, consent) => (confined, consent),
            Stage::Forked(channel, world) => self.confine(channel, world)?,
        };
        let (world, (own, far)) = (World::new(self.snapshot.uptime_ns)?, Channel::new()?);
        confined.channel.send(Kind::Fork, 0, &[far.as_fd(), world.0.as_fd()])?;
        drop(far);
        let process = confined.process;
        let budget = Budget {
            baseline_bytes: confined.resident_bytes,
            processor: processor_time_of(process) + SET_UP_PROCESSOR,
            ..Budget::new(SET_UP_PROCESSOR, budget().memory_bytes)
        };
        let mut watch = Box::new(Watch::new(own, world, Tasks::new(process, true), budget));
        watch.consent = Some(consent.for_one_trial());
        if !self.has_played {
            cores::bring(process);
        }
        signal(process, libc::SIGCONT);
        let trial = watch.await_trial()?;
        signal(process, libc::SIGSTOP);
        if children_of(process) != [trial] {
            return Err(Stop::Ended);
        }
        watch.tasks = Tasks::new(trial, true);
        watch.known_folders = self.snapshot.known_folders.clone();
        self.snapshot.finish_start_up(&mut watch)?;
        Ok((confined, watch))
    }

    fn confine(&self, channel: Channel, world: World) -> Result<(Confined, Consent), Stop> {
        let mut watch = Watch::of_fork(channel, world, budget());
        let niceness = self.snapshot.keep_up_with_caller()?;
        watch.await_ready()?;
        watch.tasks.set_niceness(niceness);
        let (process, resident_bytes) = (watch.tasks.root(), watch.tasks.usage(0).resident_bytes);
        let consent = watch.consent.take().ok_or(Stop::Ended)?;
        Ok((Confined { channel: watch.channel, process, resident_bytes }, consent))
    }
}
