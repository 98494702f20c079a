//! How far ahead of their machine's other work the agent's threads run, if the system permits that.
//!
//! Every host relays at once, so relaying must not outrank the few detectors and witnesses on which the next certificate
//! depends. It does outrank the guard's checks, since attacks multiply for as long as that certificate is on its way.
//!
//! A thread cannot raise its priority until it has a core. So those that a detection may wake sleep as
//! [`Urgency::Awaited`], and lower themselves for other work. A new thread has the priority of its parent.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::limits::{NICENESS_PER_URGENCY, REAL_TIME_HOSTS_MIN};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Nobody is waiting for this work, so it gets a tenth of a core that a server wants.
    Background = -3,
    /// The priority with which the agent was started.
    Check = -1,
    Usual,
    /// A branch of the tree. Its leaves would ask all their neighbours for each pulse that it passed on late.
    Branch,
    /// A detection that can still be confirmed in time is waiting for this work.
    Awaited,
    /// Only a certificate ends the submitters' work, so a few members must outweigh hundreds of those.
    Member,
}

/// The engine's thread, and its usual niceness. It is set only if the system lets threads raise their priority.
static ENGINE: OnceLock<(Pid, i32)> = OnceLock::new();

/// Makes the calling thread the engine's, and raises it to [`Urgency::Usual`].
pub(crate) fn raise_above_checks() {
    let usual = getpriority_process(None).unwrap_or(0) - NICENESS_PER_URGENCY;
    if setpriority_process(None, usual).is_ok() {
        ENGINE.get_or_init(|| (rustix::thread::gettid(), usual));
    }
}

/// Gives the calling thread this niceness, or else the nearest that the system permits.
pub(crate) fn set_niceness(niceness: i32) {
    leave_real_time();
    _ = (niceness..20).find(|&it| setpriority_process(None, it).is_ok());
}

/// Whether a new thread may have inherited the real-time class from the engine.
static HAS_BEEN_REAL_TIME: AtomicBool = AtomicBool::new(false);

/// Keeps the engine in the real-time class while it serves many `hosts`, if the system permits that. It then needs
/// much of a core, which no niceness secures among hundreds of other hosts. See `journal/bugs/crowded-catch-up.md`.
pub(crate) fn serve_fleet(hosts: usize) {
    let is_large = hosts >= REAL_TIME_HOSTS_MIN;
    if (is_large || HAS_BEEN_REAL_TIME.load(Relaxed))
        && cordon_replay::set_real_time(is_large).is_ok()
    {
        HAS_BEEN_REAL_TIME.store(true, Relaxed);
    }
}

/// Takes the calling thread out of that class, unless it is the engine's.
pub(crate) fn leave_real_time() {
    let is_engine = || ENGINE.get().is_some_and(|it| it.0 == rustix::thread::gettid());
    if HAS_BEEN_REAL_TIME.load(Relaxed) && !is_engine() {
        _ = cordon_replay::set_real_time(false);
    }
}

impl Urgency {
    pub fn niceness(self, usual: i32) -> i32 {
        usual - NICENESS_PER_URGENCY * self as i32
    }

    /// Gives the calling thread this urgency.
    pub fn assume(self) {
        ENGINE.get().inspect(|(_, usual)| set_niceness(self.niceness(*usual)));
    }

    /// Runs `work` at this urgency, on a worker that then sleeps.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.assume();
        let outcome = work();
        stay_alert();
        outcome
    }
}

/// Raises the calling thread to [`Urgency::Awaited`], unless it is higher.
pub(crate) fn stay_alert() {
    leave_real_time();
    alert(None);
}

/// Does the same to the engine's thread.
pub(crate) fn alert_engine() {
    alert(ENGINE.get().map(|(thread, _)| *thread));
}

fn alert(thread: Option<Pid>) {
    if let Some(((_, usual), now)) = ENGINE.get().zip(getpriority_process(thread).ok()) {
        _ = (Urgency::Awaited.niceness(*usual)..now)
            .find(|&it| setpriority_process(thread, it).is_ok());
    }
}
