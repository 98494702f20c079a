//! When a sandbox's program starts and stops.
//!
//! A replay starts the program if it must, and the program stops when it has been idle for a while. An owner with many
//! sandboxes tells each what to [keep](Sandbox::keep) ready beyond that.

use std::io;
use std::sync::{Arc, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, getpriority_process, setpriority_process};
use serde::{Deserialize, Serialize};

use super::cache::{self, Check};
use super::tasks::{Tasks, set_group_niceness};
use super::{SEARCH_CORES, Sandbox, Shared, Snapshot, State, set_real_time};
use crate::Error;

/// A program that is not kept running stops after this long without a replay.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// A replay that waits for another thread's start lends it its priority this often, in case a process was just made.
const LEND_EVERY: Duration = Duration::from_millis(10);

/// What a sandbox has ready between replays. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keep {
    Nothing,
    /// Its unpacked files and its namespaces.
    Namespaces,
    /// The program, stopped where it waits for its first client.
    Program,
    /// The next replay's process too. That has descriptors in flight, of which a user may have only so many.
    Fork,
    /// The processes in which the next search will play its trials too.
    Search,
}

/// What it takes to keep a program running, and to start it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub bytes: u64,
    /// Each thread and process takes a process id.
    pub threads: u64,
    /// The processor time of its start-up.
    pub start_up: Duration,
}

impl Cost {
    /// The cost at [`Keep::Search`]. The rewinders share one copy of the program's memory, and are one thread each.
    pub fn with_rewinders(self) -> Self {
        Self { bytes: 2 * self.bytes, threads: self.threads + *SEARCH_CORES as u64, ..self }
    }

    pub(super) fn of(tasks: &mut Tasks) -> Self {
        let (usage, threads) = (tasks.usage(0), tasks.thread_count() as u64);
        Self { bytes: usage.resident_bytes, threads, start_up: usage.processor }
    }
}

/// What the owner of a sandbox needs to know, to decide what that keeps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Kept {
    /// What the sandbox has ready for good. It is `None` if it has not been told, or has lost its program.
    pub level: Option<Keep>,
    /// Whether its program is running or starting, even if not for good.
    pub is_running: bool,
    pub cost: Option<Cost>,
    pub last_used: Option<Instant>,
}

impl Sandbox {
    /// Makes `level` ready, at the calling thread's priority, and gives up whatever is beyond it. A replay that has
    /// to wait for the start raises that thread's priority to its own.
    pub fn keep(&self, level: Keep) -> Result<(), Error> {
        let shared = &self.0;
        shared.state().keep = Some(level);
        if level >= Keep::Program {
            let snapshot = shared.running_snapshot()?;
            if level >= Keep::Fork {
                snapshot.prepare_sessions();
            }
            match (level, snapshot.for_search()) {
                (Keep::Search, it) => it.stock_rewinders(),
                (_, it) => it.stock.clear().for_each(|id| _ = it.end(id)),
            }
            return Ok(());
        }
        let mut state = shared.state();
        let is_idle = state.idle_in().is_none();
        let unwanted = state.snapshot.take_if(|_| is_idle);
        shared.time_idleness(&mut state)?;
        drop(state);
        drop(unwanted);
        match level {
            Keep::Nothing => shared.jail.release(),
            _ => self.prepare()?,
        }
        Ok(())
    }

    /// Starts the program for a replay that may come `within` this time. That does not count as a use.
    pub fn expect_replay(&self, within: Duration) -> Result<(), Error> {
        self.0.running_snapshot()?;
        let mut state = self.0.state();
        state.expected_until = Some(Instant::now() + within);
        Ok(self.0.time_idleness(&mut state).inspect_err(|_| state.snapshot = None)?)
    }

    /// Unpacks the files and makes the namespaces, unless they are there. A replay that waits for this raises it too.
    pub fn prepare(&self) -> Result<(), Error> {
        let (shared, state) = (&self.0, self.0.state_between_starts());
        if state.snapshot.is_some() {
            return Ok(());
        }
        let prepare = || {
            let unpacked = cache::unpack(&shared.bundle, &shared.cache, Check::Listing)?;
            Ok(shared.jail.namespaces(&unpacked).map(drop)?)
        };
        shared.as_starter(state, prepare).1
    }

    /// Gives a program that was started at a low priority that of the calling thread, so that it wakes promptly.
    pub fn stand_by(&self) {
        let state = self.0.state();
        _ = state.snapshot.as_ref().map(|it| it.keep_up_with_caller());
        self.0.fork_ahead(&state);
    }

    pub fn kept(&self) -> Kept {
        self.note_kept(&self.0.state())
    }

    /// The same without waiting, and so perhaps as it last was. A replay that has a low priority can lose its core
    /// for seconds while it holds the sandbox's lock.
    pub fn kept_lately(&self) -> Kept {
        self.0.state.try_lock().map_or_else(|_| *self.last_kept(), |state| self.note_kept(&state))
    }

    fn last_kept(&self) -> MutexGuard<'_, Kept> {
        self.0.last_kept.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn note_kept(&self, state: &State) -> Kept {
        let level = state.keep.filter(|&it| it < Keep::Program || state.snapshot.is_some());
        let lacks_stock =
            state.snapshot.as_ref().is_some_and(|it| !it.for_search().stock.is_filled());
        let kept = Kept {
            level: if lacks_stock { level.min(Some(Keep::Fork)) } else { level },
            is_running: state.snapshot.is_some() || state.starter.is_some(),
            cost: state.cost,
            last_used: state.last_used,
        };
        *self.last_kept() = kept;
        kept
    }

    /// Learns the program's [`Cost`] from an earlier start on this machine. Returns whether there was one.
    pub fn recall_cost(&self) -> bool {
        let noted = cache::noted_cost(&self.0.bundle, &self.0.cache);
        let mut state = self.0.state();
        state.cost = state.cost.or(noted);
        state.cost.is_some()
    }

    /// Hashes the unpacked files, unless that was done `within` this time. If they are damaged, it mends them and
    /// stops the program, which may have read them.
    pub fn scrub(&self, within: Duration) -> Result<(), Error> {
        let outcome = cache::scrub(&self.0.bundle, &self.0.cache, within);
        if !matches!(outcome, Ok(true)) {
            self.stop();
        }
        outcome.map(drop)
    }
}

impl State {
    /// How long until the program has been idle for long enough to stop, unless it has been.
    fn idle_in(&self) -> Option<Duration> {
        let until = self.last_used.map(|it| it + IDLE_MAX).max(self.expected_until);
        until?.checked_duration_since(Instant::now())
    }

    fn keeps_running(&self) -> bool {
        self.keep >= Some(Keep::Program)
    }
}

impl Shared {
    pub(super) fn fork_ahead(&self, state: &State) {
        if state.keep.is_none_or(|it| it >= Keep::Fork) {
            // If this fails, so will the next replay, which then starts the server again.
            _ = state.snapshot.as_ref().map(|it| it.prepare());
        }
    }

    /// The snapshot, for a replay.
    pub(super) fn snapshot(self: &Arc<Self>) -> Result<Arc<Snapshot>, Error> {
        let snapshot = self.running_snapshot()?;
        let mut state = self.state();
        state.last_used = Some(Instant::now());
        self.time_idleness(&mut state).inspect_err(|_| state.snapshot = None)?;
        Ok(snapshot)
    }

    /// Waits for any other thread's start, which then has at least the caller's priority.
    fn state_between_starts(&self) -> MutexGuard<'_, State> {
        let mut state = self.state();
        while let Some(starter) = state.starter {
            lend_priority(starter);
            let woken = self.changed.wait_timeout(state, LEND_EVERY);
            state = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
        state
    }

    /// Does a step of a start, without the lock.
    fn as_starter<T>(
        &self,
        mut state: MutexGuard<State>,
        step: impl FnOnce() -> T,
    ) -> (MutexGuard<'_, State>, T) {
        state.starter = Some(rustix::thread::gettid());
        drop(state);
        let outcome = step();
        let mut state = self.state();
        state.starter = None;
        self.changed.notify_all();
        (state, outcome)
    }

    fn running_snapshot(&self) -> Result<Arc<Snapshot>, Error> {
        let state = self.state_between_starts();
        if let Some(snapshot) = &state.snapshot {
            return Ok(snapshot.clone());
        }
        if state.dropped {
            return Err(io::Error::from(io::ErrorKind::Interrupted).into());
        }
        // Names would slow start-up, whose faults are all tolerated.
        let (mut state, started) = self.as_starter(state, || self.start(&[], self.learning, None));
        let snapshot = Arc::new(started?);
        if !state.names.is_empty() {
            snapshot.arm(&state.names)?;
        }
        if !state.dropped {
            state.snapshot = Some(snapshot.clone());
        }
        let is_news = state.cost.replace(snapshot.cost).is_none() && state.keep.is_some();
        drop(state);
        if is_news {
            _ = cache::note_cost(&self.bundle, &self.cache, snapshot.cost);
        }
        Ok(snapshot)
    }

    /// Has a thread stop the snapshot once that is idle, unless it is kept.
    fn time_idleness(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        if !state.is_timed && state.snapshot.is_some() && !state.keeps_running() {
            let shared = self.clone();
            std::thread::Builder::new().name("sandbox".into()).spawn(move || {
                _ = set_real_time(false);
                shared.stop_when_idle()
            })?;
            state.is_timed = true;
        }
        Ok(())
    }

    fn stop_when_idle(&self) {
        let mut state = self.state();
        while let Some(left) = state.idle_in().filter(|_| state.snapshot.is_some()) {
            state =
                self.changed.wait_timeout(state, left).unwrap_or_else(PoisonError::into_inner).0;
        }
        state.is_timed = false;
        let (keeps_running, level) = (state.keeps_running(), state.keep);
        let unwanted = state.snapshot.take_if(|_| !keeps_running);
        drop(state);
        drop(unwanted);
        if level == Some(Keep::Nothing) {
            self.jail.release();
        }
    }
}

/// Raises a thread, and the program that it is starting, to the caller's priority, if the system permits that.
fn lend_priority(starter: Pid) {
    let Ok(niceness) = getpriority_process(None) else { return };
    let is_no_higher = |&task: &Pid| getpriority_process(Some(task)).is_ok_and(|it| it >= niceness);
    let children = std::fs::read_to_string(format!("/proc/self/task/{starter}/children"));
    // The newest child is the last. It makes the namespaces, or comes to lead the process group of the sandbox.
    let newest =
        children.ok().and_then(|it| Pid::from_raw(it.split_whitespace().last()?.parse().ok()?));
    for task in [starter].into_iter().chain(newest).filter(is_no_higher) {
        _ = setpriority_process(Some(task), niceness);
        if task != starter {
            set_group_niceness(task.as_raw_pid(), niceness);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::bundle::{Bundle, Contents};
    use crate::site_table::SiteTable;

    #[test]
    fn what_was_last_kept_is_known_while_a_replay_holds_the_lock() {
        let empty = Bundle {
            manifest: postcard::from_bytes(&[0; 1024]).unwrap(),
            sites: SiteTable(Bytes::new()),
            benign: Bytes::new(),
            contents: Contents::InMemory(Bytes::new()),
        };
        let sandbox = Sandbox::new(Arc::new(empty), "");
        sandbox.keep(Keep::Nothing).unwrap();
        assert_eq!(sandbox.kept_lately().level, Some(Keep::Nothing));
        let _replay = sandbox.0.state();
        assert_eq!(sandbox.kept_lately().level, Some(Keep::Nothing));
    }
}
