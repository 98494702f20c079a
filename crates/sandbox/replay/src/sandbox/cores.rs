//! Keeps a search's thread and the replays that it supervises on one core.
//!
//! The two take turns dozens of times in a trial. To wake the other on an idle core costs more than most turns do, above
//! all in a virtual machine, and leaves its memory in the wrong cache.

use std::cell::Cell;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// The most cores that all searches use together. Few rounds could keep more busy.
pub static SEARCH_CORES: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(1, usize::from).min(8));

/// A turn that goes to another program for this long is lost. That may take one such share of a thread's time.
const LOST_TURN_MIN: Duration = Duration::from_micros(500);
const RESTS_PER_LOST_TURN: u32 = 16;

thread_local! {
    static CROWDED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The core on which this thread stays, and those that it had before.
    static SEAT: Cell<Option<(CpuSet, CpuSet)>> = const { Cell::new(None) };
}

/// The cores that one search's threads have taken.
#[derive(Default)]
pub struct Seats(Mutex<Vec<usize>>);

impl Seats {
    /// Keeps the calling thread where the scheduler has put it, or else on the next free core.
    pub fn take(&self) {
        let (Ok(allowed), first) = (sched_getaffinity(None), sched_getcpu()) else { return };
        let mut taken = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut cores = (first..CpuSet::MAX_CPU).chain(0..first.min(CpuSet::MAX_CPU));
        let Some(core) = cores.find(|it| allowed.is_set(*it) && !taken.contains(it)) else {
            return;
        };
        taken.push(core);
        drop(taken);
        let mut own = CpuSet::new();
        own.set(core);
        SEAT.set(sched_setaffinity(None, &own).ok().map(|()| (own, allowed)));
    }
}

/// Brings a thread of a replay to the caller's core, if that has one. Whatever it makes later stays there too.
pub(super) fn bring(thread: i32) {
    if let Some(((own, _), thread)) = SEAT.get().zip(Pid::from_raw(thread)) {
        _ = sched_setaffinity(Some(thread), &own);
    }
}

/// Lets the replay on the caller's core run until it sleeps, which needs no timer and leaves the core no idle moment.
/// Returns whether it did. Another program may get that turn instead, and the caller must then do without for a while.
pub(super) fn give_way(mut replays_time: impl FnMut() -> Duration) -> bool {
    let began = Instant::now();
    if SEAT.get().is_none() || CROWDED_UNTIL.get().is_some_and(|it| began < it) {
        return false;
    }
    let before = replays_time();
    std::thread::yield_now();
    let lost = began.elapsed().saturating_sub(replays_time().saturating_sub(before));
    if lost > LOST_TURN_MIN {
        CROWDED_UNTIL.set(Some(began + lost * RESTS_PER_LOST_TURN));
    }
    true
}

/// Gives the calling thread all its cores again, so that a program which it starts has them.
pub(super) fn leave() {
    _ = SEAT.take().map(|(_, allowed)| sched_setaffinity(None, &allowed));
}
