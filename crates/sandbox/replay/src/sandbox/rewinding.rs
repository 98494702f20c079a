//! Plays a search's trials in forks that put their memory back after each, which are called rewinders.
//!
//! Each trial is a new process that borrows a rewinder's memory, so it is supervised as any replay is. The library's
//! `rewinding.c` has the other side. A trial can take its rewinder over, so a rewinder serves only one search, is
//! stopped except while it is watched, and gives no verdict that another host will hear.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::consent::Consent;
use super::snapshot::{Fork, Outcome, Snapshot, budget};
use super::tasks::{Tasks, children_of, processor_time_of, signal};
use super::watch::{Budget, Stop, Watch};
use super::wire::{Channel, Kind, World};

/// The processor time in which a rewinder must put its memory back, and in which a trial must then get ready.
const SET_UP_PROCESSOR: Duration = Duration::from_secs(1);
/// A search stops rewinding once so many trials have needed an ordinary fork after all, and one in eight have.
const DECLINED_MAX: usize = 2;

/// The rewinders of one search. They end when this is dropped.
pub struct Rewinders {
    snapshot: Arc<Snapshot>,
    idle: Mutex<VecDeque<Rewinder>>,
    played: AtomicUsize,
    declined: AtomicUsize,
}

struct Rewinder {
    snapshot: Arc<Snapshot>,
    id: u64,
    stage: Option<Stage>,
}

enum Stage {
    Forked(Channel, World),
    Confined(Confined),
}

struct Confined {
    channel: Channel,
    process: i32,
    /// Its trials inherit its filter, and so ask for consent here too.
    consent: Consent,
    resident_bytes: u64,
}

impl Drop for Rewinder {
    fn drop(&mut self) {
        _ = self.snapshot.end(self.id);
    }
}

impl Rewinders {
    /// Has `count` forked at once, so that they are ready by the time that they are needed.
    pub(super) fn new(snapshot: Arc<Snapshot>, count: usize) -> Self {
        let idle = (0..count).map_while(|_| Rewinder::fork(&snapshot).ok()).collect();
        let (played, declined) = Default::default();
        Self { snapshot, idle: Mutex::new(idle), played, declined }
    }

    pub fn have_played(&self) -> bool {
        self.played.load(Relaxed) > 0
    }

    /// They take turns, so this many trials in a row give one to each.
    pub fn idle_count(&self) -> usize {
        self.idle().len()
    }

    pub fn are_of_use(&self) -> bool {
        self.declined.load(Relaxed) <= DECLINED_MAX.max(self.played.load(Relaxed) / 8)
    }

    /// Ends the rewinders, so that later trials have ordinary forks.
    pub fn retire(&self) {
        self.declined.store(usize::MAX / 2, Relaxed);
        self.idle().clear();
    }

    fn idle(&self) -> MutexGuard<'_, VecDeque<Rewinder>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `None` if the trial needs an ordinary fork.
    pub(super) fn play(
        &self,
        snapshot: &Snapshot,
        supervise: impl Fn(&mut Watch) -> io::Result<Outcome>,
    ) -> Option<Outcome> {
        if !std::ptr::eq(snapshot, &*self.snapshot) || !self.are_of_use() {
            return None;
        }
        let idle = self.idle().pop_front();
        let mut rewinder = idle.or_else(|| Rewinder::fork(&self.snapshot).ok())?;
        match rewinder.play(supervise) {
            Ok(Outcome { stop: Some(Stop::Failed(_)), .. }) | Err(_) => {
                self.declined.fetch_add(1, Relaxed);
                if !self.are_of_use() {
                    self.retire();
                }
                None
            }
            Ok(outcome) => {
                self.played.fetch_add(1, Relaxed);
                let is_worn = matches!(outcome.stop, Some(Stop::OverBudget | Stop::Hung));
                self.idle().extend((!is_worn && self.are_of_use()).then_some(rewinder));
                Some(outcome)
            }
        }
    }
}

impl Rewinder {
    fn fork(snapshot: &Arc<Snapshot>) -> io::Result<Self> {
        let Fork { id, channel, world } = snapshot.fork(Kind::ForkRewinder)?;
        Ok(Self { snapshot: snapshot.clone(), id, stage: Some(Stage::Forked(channel, world)) })
    }

    /// After an error, the rewinder is of no more use.
    fn play(
        &mut self,
        supervise: impl Fn(&mut Watch) -> io::Result<Outcome>,
    ) -> Result<Outcome, Stop> {
        let Confined { channel, process, consent, resident_bytes } = self.confined()?;
        let (world, (own, far)) = (World::new(self.snapshot.uptime_ns)?, Channel::new()?);
        channel.send(Kind::Fork, 0, &[far.as_fd(), world.0.as_fd()])?;
        drop(far);
        self.snapshot.rewound.fetch_add(1, Relaxed);
        let used = processor_time_of(process);
        let budget = Budget {
            baseline_bytes: resident_bytes,
            processor: used + SET_UP_PROCESSOR,
            ..Budget::new(SET_UP_PROCESSOR, budget().memory_bytes)
        };
        let mut watch = Watch::new(own, world, Tasks::new(process, true), budget);
        watch.consent = Some(consent.for_one_trial());
        signal(process, libc::SIGCONT);
        let trial = watch.await_trial()?;
        signal(process, libc::SIGSTOP);
        if children_of(process) != [trial] {
            return Err(Stop::Ended);
        }
        watch.tasks = Tasks::new(trial, true);
        let outcome = supervise(&mut watch);
        // Its parent is stopped, so the number is still its own.
        signal(trial, libc::SIGKILL);
        let confined = |consent| Confined { channel, process, consent, resident_bytes };
        self.stage = watch.consent.take().map(confined).map(Stage::Confined);
        Ok(outcome?)
    }

    fn confined(&mut self) -> Result<Confined, Stop> {
        let mut watch = match self.stage.take().ok_or(Stop::Ended)? {
            Stage::Confined(confined) => return Ok(confined),
            Stage::Forked(channel, world) => Watch::of_fork(channel, world, budget()),
        };
        let niceness = self.snapshot.keep_up_with_caller()?;
        watch.await_ready()?;
        watch.tasks.set_niceness(niceness);
        Ok(Confined {
            process: watch.tasks.root(),
            resident_bytes: watch.tasks.usage(0).resident_bytes,
            consent: watch.consent.take().ok_or(Stop::Ended)?,
            channel: watch.channel,
        })
    }
}
