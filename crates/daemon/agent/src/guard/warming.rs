//! Starts, stops and checks sandboxes in the background, as their [budget](crate::guard::budget) says.
//!
//! It does one or two things at a time, at a low priority, so that the host's own servers keep their cores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use cordon_host::Need;
use cordon_ledger::Digest;
use cordon_replay::{Error, Keep, Kept, Sandbox, own_time};
use cordon_sandbox::Program;

use crate::files::config::Config;
use crate::guard::budget::{Budget, Claim, share};
use crate::guard::turns::{Turn, Turns};
use crate::limits::{
    CORES_FOR_TWO_WARMERS, SANDBOX_TRIAL_PAUSE_MAX, SCRUB_EVERY, SCRUB_PAUSE, WARMING_REST_MAX,
    WARMING_SHARE,
};
use crate::locks::lock_mutex;
use crate::niceness::Urgency;

/// What the host is, as far as its sandboxes are concerned.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Duties {
    /// A nominee counts too, so that it begins to warm up before its term.
    pub is_member: bool,
    pub needs: Arc<BTreeMap<String, Need>>,
    /// The services that have a detector here.
    pub detected: BTreeSet<String>,
    /// Until the host has caught up, only a member's and a detector's sandboxes start.
    pub has_been_ready: bool,
}

pub(crate) struct Warming {
    /// The budgets of an ordinary host and of a member.
    budgets: [Budget; 2],
    cores: usize,
    salt: u64,
    state: Mutex<State>,
    /// Whether a chore was last held back for another host of this machine.
    pub awaits_turn: AtomicBool,
}

struct State {
    duties: Duties,
    busy: BTreeSet<Digest>,
    /// When each module's last chore failed.
    failed: BTreeMap<Digest, Instant>,
    /// The module that was last scrubbed, and when.
    scrubbed: (Option<Digest>, Instant),
    turns: Turns,
    is_winding_down: bool,
}

/// Whoever gets one must [`Warming::run`] it.
pub(crate) struct Chore {
    pub module: Digest,
    program: Arc<Program>,
    work: Work,
    is_for_detector: bool,
    _turn: Option<Arc<Turn>>,
}

#[derive(Clone, Copy)]
enum Work {
    Keep(Keep),
    /// Finds out what a program costs that has no room so far, since it may be slow enough to deserve some.
    Measure(Keep),
    /// A build that is only stored has no unpacked copy to check, or one that may be deleted.
    Scrub {
        is_unpacked: bool,
    },
}

impl Chore {
    pub fn is_scrub(&self) -> bool {
        matches!(self.work, Work::Scrub { .. })
    }
}

impl Warming {
    pub fn new(config: &Config) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (duties, busy, failed) = Default::default();
        let (salt, scrubbed) = (rand::random::<u64>(), (None, Instant::now()));
        let turns = config
            .code_cache
            .as_ref()
            .map(|it| Turns::in_folder(it, salt % cores.div_ceil(2) as u64));
        Self {
            budgets: Budget::of(config),
            cores,
            salt,
            state: Mutex::new(State {
                duties,
                busy,
                failed,
                scrubbed,
                turns: turns.unwrap_or_default(),
                is_winding_down: false,
            }),
            awaits_turn: false.into(),
        }
    }

    /// Whether a chore is running or waiting.
    pub fn has_chores(&self) -> bool {
        let state = lock_mutex(&self.state);
        !state.busy.is_empty() || !state.duties.has_been_ready || self.awaits_turn.load(Relaxed)
    }

    /// Returns whether they have changed.
    pub fn set_duties(&self, duties: Duties) -> bool {
        let known = &mut lock_mutex(&self.state).duties;
        let duties =
            Duties { has_been_ready: known.has_been_ready || duties.has_been_ready, ..duties };
        std::mem::replace(known, duties) != *known
    }

    /// The next thing to do about the `loaded` programs, which are in order, unless enough is being done already.
    pub fn next_chore(&self, loaded: &[(Digest, Arc<Program>)]) -> Option<Chore> {
        let state = &mut *lock_mutex(&self.state);
        if state.is_winding_down || state.busy.len() > warmers(self.cores) {
            return None;
        }
        let (duties, now) = (&state.duties, Instant::now());
        state.failed.retain(|_, at| now < *at + SANDBOX_TRIAL_PAUSE_MAX);
        let loaded = Vec::from_iter(loaded.iter().filter_map(|it| Some((it, it.1.native()?))));
        let claims = Vec::from_iter(loaded.iter().map(|((module, _), sandbox)| Claim {
            kept: sandbox.kept_lately(),
            need: duties.needs.get(sandbox.bundle().name()).copied(),
            is_detected: duties.detected.contains(sandbox.bundle().name()),
            lot: u64::from_le_bytes(std::array::from_fn(|it| module.0[it])) ^ self.salt,
        }));
        let mut shares =
            share(self.budgets[usize::from(duties.is_member)], duties.is_member, &claims);
        shares.retain(|&(at, level)| {
            let (module, claim) = (loaded[at].0.0, &claims[at]);
            // A detector's start must not wait for a slow chore of less importance, or for its rest.
            let warmers = warmers(self.cores) + usize::from(claim.is_detected);
            (duties.has_been_ready || level >= Keep::Fork)
                && state.busy.len() < warmers
                && !(state.busy.contains(&module) || state.failed.contains_key(&module))
        });
        // Room is made before it is taken.
        shares.sort_by_key(|&(at, level)| claims[at].kept.level <= Some(level));
        let change = shares.iter().find_map(|&(at, level)| match claims[at].kept {
            kept if kept.cost.is_none()
                && level < Keep::Program
                && claims[at].may_run(duties.is_member) =>
            {
                Some((at, Work::Measure(level)))
            }
            // A sandbox that has never started has nothing to give up, and that needs no thread and no turn.
            Kept { level: None, cost: None, .. } if level == Keep::Nothing => None,
            kept => (kept.level != Some(level)).then_some((at, Work::Keep(level))),
        });
        let scrub = || {
            let pause = SCRUB_EVERY.checked_div(loaded.len() as u32)?.max(SCRUB_PAUSE);
            let (last, _) = Some(state.scrubbed).filter(|it| now >= it.1 + pause)?;
            let next =
                shares.iter().map(|it| it.0).min_by_key(|&at| (Some(loaded[at].0.0) <= last, at));
            Some((next?, Work::Scrub { is_unpacked: claims[next?].may_run(duties.is_member) }))
        };
        self.awaits_turn.store(false, Relaxed);
        let (at, work) = change.or_else(scrub)?;
        // Members and detectors are few, and an outbreak needs each of them.
        let is_exempt = duties.is_member || claims[at].is_detected;
        let turn = if is_exempt { None } else { state.turns.take() };
        if !is_exempt && turn.is_none() {
            self.awaits_turn.store(true, Relaxed);
            return None;
        }
        let (module, program) = loaded[at].0.clone();
        if let Work::Scrub { .. } = work {
            state.scrubbed = (Some(module), now);
        }
        state.busy.insert(module);
        Some(Chore { module, program, work, is_for_detector: claims[at].is_detected, _turn: turn })
    }

    pub fn run(&self, chore: Chore) -> Result<(), Error> {
        let kept = || chore.program.native().map(Sandbox::kept).unwrap_or_default();
        let (was_running, began, used) = (kept().is_running, Instant::now(), own_time());
        let outcome = chore.program.native().map_or(Ok(()), |it| chore.work.run(it));
        // Unpacking and hashing take this thread's time. A program's start and its end take the program's.
        let took = match (was_running, kept()) {
            (false, Kept { is_running: true, cost: Some(cost), .. }) => {
                own_time() - used + cost.start_up
            }
            (true, Kept { is_running: false, .. }) => began.elapsed(),
            _ => own_time() - used,
        };
        if !chore.is_for_detector {
            std::thread::sleep(rest_after(took, self.cores, runnable_threads()));
        }
        let mut state = lock_mutex(&self.state);
        state.busy.remove(&chore.module);
        state.failed.extend(outcome.is_err().then(|| (chore.module, Instant::now())));
        outcome
    }

    /// Ends all chores, and returns the programs that an agent should [stop](Self::stop_gently) before it exits.
    ///
    /// The kernel takes seconds to free a member's sandboxes, on every core at once, and at the agent's weight. What an
    /// ordinary host may keep is too little to matter, and a detector's are needed until the end.
    pub fn wind_down(&self, loaded: Vec<(Digest, Arc<Program>)>) -> Vec<Arc<Program>> {
        let state = &mut *lock_mutex(&self.state);
        state.is_winding_down = true;
        let mut bytes = 0;
        let is_surplus = |program: &Arc<Program>| {
            let kept = program.native().map(Sandbox::kept).filter(|it| it.is_running);
            let Some(cost) = kept.and_then(|it| it.cost) else { return false };
            bytes += cost.bytes;
            bytes > self.budgets[0].bytes && !state.duties.detected.contains(program.name())
        };
        loaded.into_iter().map(|it| it.1).filter(is_surplus).collect()
    }

    /// Stops the `programs` within the chores' share of the cores, for as long as the machine is busy.
    pub fn stop_gently(&self, programs: &[Arc<Program>]) {
        for sandbox in programs.iter().filter_map(|it| it.native()) {
            if runnable_threads() <= self.cores {
                return;
            }
            let began = Instant::now();
            sandbox.stop();
            std::thread::sleep(rest_after(began.elapsed(), self.cores, runnable_threads()));
        }
    }
}

impl Work {
    fn run(self, sandbox: &Sandbox) -> Result<(), Error> {
        // Files and namespaces are made under locks that others wait for, so that is not done at the lowest priority.
        let start = |level| {
            Urgency::Check.run(|| sandbox.prepare())?;
            Urgency::Background.run(|| sandbox.keep(level))
        };
        match self {
            Self::Keep(level @ (Keep::Program | Keep::Fork | Keep::Search)) => {
                // A snapshot's priority only ever rises, and the forks for plain checks must not outrank the engine.
                start(level).map(|()| Urgency::Check.run(|| sandbox.stand_by()))
            }
            Self::Keep(level) => Urgency::Check.run(|| sandbox.keep(level)),
            Self::Measure(_) if sandbox.recall_cost() => Ok(()),
            Self::Measure(level) => start(Keep::Program).inspect_err(|_| _ = sandbox.keep(level)),
            Self::Scrub { is_unpacked: false } => Ok(()),
            Self::Scrub { is_unpacked: true } => {
                // This also marks the copy as in use, so that the cache keeps it.
                Urgency::Check.run(|| sandbox.unpack())?;
                Urgency::Background.run(|| sandbox.scrub(SCRUB_EVERY / 2))
            }
        }
    }
}

fn warmers(cores: usize) -> usize {
    if cores >= CORES_FOR_TWO_WARMERS { 2 } else { 1 }
}

/// Niceness counts only within a scheduling group, and the servers may have their own. So on a busy machine a chore that
/// `took` this long is followed by a rest, which holds all chores together to their share of its cores.
fn rest_after(took: Duration, cores: usize, runnable_threads: usize) -> Duration {
    let period = took.div_f64(WARMING_SHARE * cores as f64 / warmers(cores) as f64);
    let is_busy = runnable_threads > cores;
    period.saturating_sub(took).min(WARMING_REST_MAX) * u32::from(is_busy)
}

fn runnable_threads() -> usize {
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    load.split([' ', '/']).nth(3).and_then(|it| it.parse().ok()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_small_and_busy_machine_rests_between_chores() {
        let rest =
            |cores, runnable| rest_after(Duration::from_millis(300), cores, runnable).as_millis();
        assert_eq!([rest(1, 2), rest(5, 6), rest(20, 21)], [5700, 900, 300]);
        assert_eq!([rest(5, 3), rest(40, 99)], [0, 0]);
    }
}
