//! The supervisor of replays.
//!
//! An input may take a replay over. So the supervisor bounds all that it reads from one, believes only
//! the names that the build has, and measures time and memory from outside. The worst that a replay can
//! do is to give a false verdict on its own transcript.

mod cache;
mod calls;
mod child;
mod confine;
mod consent;
mod cores;
mod crashes;
mod filters;
mod imagining;
mod jail;
mod judge;
mod lacks;
mod lifetime;
mod lifts;
mod peers;
mod player;
mod programs;
mod ranges;
mod readings;
mod renaming;
mod requests;
mod rewinding;
mod routing;
mod sessions;
mod snapshot;
mod stacks;
mod start_up;
mod supplies;
mod tasks;
mod tls;
mod trials;
mod understudies;
mod vocabulary;
mod wants;
mod watch;
mod wire;

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use cordon_native::{Abstention, BugName, Fault, Tolerated, Transcript, Verdict};

use crate::{Bundle, Error};
pub use calls::Called;
pub use confine::{check_machine, reserve_descriptors, set_real_time};
pub use cores::SEARCH_CORES;
pub(crate) use cores::Seats;
use imagining::Inquiry;
pub(crate) use jail::Jail;
pub(crate) use judge::is_known;
use judge::judge;
pub use judge::{End, Finished, Judged};
pub(crate) use lacks::{BACK_END, Lack, at_least, list_files};
pub use lifetime::{Cost, Keep, Kept};
pub use lifts::may_damage;
use lifts::{Lifts, play_past};
pub(crate) use player::{Ending, Progress, is_answer};
pub(crate) use readings::{Entrance, each_reading, entrances};
pub use requests::{Mode, Request};
pub(crate) use rewinding::{Rewinder, Rewinders};
pub(crate) use sessions::{Opening, Shortcut};
pub(crate) use snapshot::{Conditions, Outcome, Snapshot, shortages};
pub(crate) use start_up::with_output;
pub use tasks::own_time;
pub use tls::AnyServer;
pub(crate) use trials::{Played, TrialKey, Trials};
pub(crate) use wants::Wants;
pub(crate) use watch::Stop;
pub(crate) use wire::TOLERATED_MAX;
pub use wire::Unknown;

/// The processor time for one benign request. It is generous, so that a busy machine builds the same bundle.
pub(crate) const BENIGN_PROCESSOR: Duration = Duration::from_secs(20);

/// Replays transcripts against one bundle. Any number of threads may use it at once, and each replay
/// takes up to about 580 of the caller's descriptors. Its processes end when it is dropped.
pub struct Sandbox(Arc<Shared>);

struct Shared {
    bundle: Arc<Bundle>,
    cache: PathBuf,
    learning: bool,
    jail: Jail,
    lifts: OnceLock<Lifts>,
    entrances: OnceLock<Vec<Entrance>>,
    trials: Trials,
    /// The sandboxes of the service's other programs, if this is that of its first.
    further: Vec<OnceLock<Sandbox>>,
    state: Mutex<State>,
    changed: Condvar,
    last_kept: Mutex<Kept>,
}

struct State {
    snapshot: Option<Arc<Snapshot>>,
    names: Vec<BugName>,
    arming: u64,
    /// It is `None` until [`Sandbox::keep`] has been called.
    keep: Option<Keep>,
    cost: Option<Cost>,
    /// The thread that is starting a snapshot. It does so without this lock.
    starter: Option<rustix::process::Pid>,
    /// Whether a thread is waiting to stop the snapshot.
    is_timed: bool,
    dropped: bool,
    discards_files: bool,
    last_used: Option<Instant>,
    expected_until: Option<Instant>,
}

impl Sandbox {
    /// Starts nothing yet. Agents that run as the same user may share `cache`.
    pub fn new(bundle: Arc<Bundle>, cache: impl Into<PathBuf>) -> Self {
        Self::with(bundle, cache.into(), false)
    }

    /// Its replays go on after every fault that the server can survive, as those of a build do.
    pub(crate) fn learning(bundle: Arc<Bundle>, cache: impl Into<PathBuf>) -> Self {
        Self::with(bundle, cache.into(), true)
    }

    fn with(bundle: Arc<Bundle>, cache: PathBuf, learning: bool) -> Self {
        let state = State {
            snapshot: None,
            names: Vec::new(),
            arming: 0,
            keep: None,
            cost: None,
            starter: None,
            is_timed: false,
            dropped: false,
            discards_files: false,
            last_used: None,
            expected_until: None,
        };
        let (state, changed) = (Mutex::new(state), Condvar::new());
        let (jail, lifts, entrances, trials) = Default::default();
        let count =
            if bundle.manifest.chosen == 0 { bundle.manifest.additions.programs.len() } else { 0 };
        Self(Arc::new(Shared {
            further: (1..count).map(|_| OnceLock::new()).collect(),
            bundle,
            cache,
            learning,
            jail,
            lifts,
            entrances,
            trials,
            state,
            changed,
            last_kept: Mutex::default(),
        }))
    }

    pub fn bundle(&self) -> &Arc<Bundle> {
        &self.0.bundle
    }

    /// Writes the bundle's files to the cache now, so that the first replay need not.
    pub fn unpack(&self) -> Result<(), Error> {
        cache::unpack(&self.0.bundle, &self.0.cache, cache::Check::Listing).map(drop)
    }

    /// The bundle's files are then deleted from the cache, unless another sandbox is running them.
    pub fn discard_files_when_dropped(&self) {
        self.0.state().discards_files = true;
    }

    /// Starts the server unless it is running, or says why replays will abstain.
    pub fn start(&self) -> Result<(), Error> {
        self.0.snapshot().map(drop)
    }

    /// Stops the server once its replays have ended. The next replay starts it again.
    pub fn stop(&self) {
        let snapshot = self.0.state().snapshot.take();
        self.0.changed.notify_all();
        drop(snapshot);
        self.0.further.iter().filter_map(OnceLock::get).for_each(Self::stop);
    }

    /// Tells later replays the names of the signatures. Every check is armed in any case, but only at
    /// these names' sites does a replay notice far accesses, as a live server does.
    pub fn arm(&self, names: &[BugName]) {
        let mut state = self.0.state();
        if state.names != names {
            (state.names, state.arming) = (names.into(), state.arming + 1);
            let broken = state.snapshot.take_if(|snapshot| snapshot.arm(names).is_err());
            self.0.fork_ahead(&state);
            drop(state);
            drop(broken);
        }
    }

    /// Has replays go on after each faulting write that `is_lifted`, as servers do. Only the first call counts.
    pub fn follow_lifts(&self, is_lifted: impl Fn(BugName) -> bool + Send + Sync + 'static) {
        self.0.lifts.get_or_init(|| Arc::new(is_lifted));
    }

    pub fn follows_lifts(&self) -> bool {
        self.0.lifts.get().is_some()
    }

    /// How many forks the running server has had, and how many trials have been played with none. Unlike time, those
    /// are costs that load does not change.
    pub fn forks_and_rewound(&self) -> [u64; 2] {
        let count = |it: &Snapshot| [&it.forks, &it.rewound].map(|it| it.load(Ordering::Relaxed));
        let whole = self.0.state().snapshot.clone();
        let all = whole.iter().flat_map(|it| it.sessions.made()).chain(whole.clone());
        all.map(|it| count(&it)).fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]])
    }

    /// How many times its searches have had to wait for replays. No number of cores could make that fewer.
    pub fn rounds(&self) -> u64 {
        self.0.trials.rounds.load(Ordering::Relaxed)
    }

    /// How many times the names have changed.
    pub fn arming(&self) -> u64 {
        self.0.state().arming
    }

    /// `cpu` limits the processor time of all the server's threads and processes together.
    pub fn replay(&self, transcript: &Transcript, cpu: Duration) -> Verdict {
        self.judge(transcript, cpu).verdict
    }

    /// Like [`Sandbox::replay`], and also says how a replay with faults ended.
    pub fn judge(&self, transcript: &Transcript, cpu: Duration) -> Judged {
        self.judge_if_any(self.outcome(transcript, cpu))
    }

    /// The same, but a replay that has a fault that `is_claimed` need not show that it is finished.
    pub fn judge_claim(
        &self,
        transcript: &Transcript,
        cpu: Duration,
        is_claimed: impl Fn(&Fault) -> bool,
    ) -> Judged {
        let has_claimed = |outcome: &Outcome| match judge(self.bundle(), outcome).verdict {
            Verdict::Faulted(faults) => faults.iter().any(|it| !it.far && is_claimed(it)),
            Verdict::Clean | Verdict::Abstained(_) => false,
        };
        let ask = |it: &Inquiry| it.outcome_unless(has_claimed);
        self.judge_if_any(self.inquire(transcript, Ending::Usual, cpu, Shortcut::Never, ask))
    }

    /// Like [`Sandbox::judge`], with every faulting write going ahead. The later faults may be the doing of the earlier.
    pub fn judge_past_writes(&self, transcript: &Transcript, cpu: Duration) -> Judged {
        self.judge_if_any(self.outcome_past_writes(transcript, cpu))
    }

    fn judge_if_any(&self, outcome: Option<Outcome>) -> Judged {
        outcome.map_or(Judged::abstained(Abstention::Unavailable), |it| judge(self.bundle(), &it))
    }

    /// A trial of the minimiser, which need not show that it is finished. Also returns how far the replay got. It counts
    /// no event as played if the server took them all and fell idle.
    pub(crate) fn replay_with_progress(
        &self,
        transcript: &Transcript,
        ending: Ending,
        cpu: Duration,
        shortcut: Shortcut,
    ) -> (Verdict, Progress) {
        // A verdict has far accesses alone only if its replay is finished.
        let is_enough = |it: &Outcome| !it.heard.faults.iter().any(|fault| fault.far);
        let ask = |it: &Inquiry| it.outcome_unless(|it| ending == Ending::Abrupt || is_enough(it));
        let Some(outcome) = self.inquire(transcript, ending, cpu, shortcut, ask) else {
            return (Verdict::Abstained(Abstention::Unavailable), Progress::default());
        };
        let played = if outcome.stop.is_some() { outcome.progress.played } else { 0 };
        (judge(&self.0.bundle, &outcome).verdict, Progress { played, ..outcome.progress })
    }

    /// Keeps this many replays forked in advance while a search takes them, so that each round starts at once.
    pub(crate) fn keep_forks_ready(&self, count: usize) {
        let snapshot = self.0.state().snapshot.clone();
        // If this fails, so will the next replay, which then starts the server again.
        _ = snapshot.map(|it| it.keep_ready(count));
    }

    /// Returns `None` unless the server is running, and its build's library can rewind.
    pub(crate) fn rewinders(&self, opening: Option<Opening>) -> Option<Rewinders> {
        let whole = self.0.state().snapshot.clone().filter(|it| it.can_rewind)?;
        opening.map_or(Some(whole.clone()), |it| whole.session(it)).map(Rewinders::new)
    }

    pub(crate) fn trials(&self) -> &Trials {
        &self.0.trials
    }

    /// Every fault that the transcript trips, however its replay ends.
    pub(crate) fn faults_of(&self, transcript: &Transcript, cpu: Duration) -> Vec<Fault> {
        self.outcome(transcript, cpu).map(|outcome| outcome.heard.faults).unwrap_or_default()
    }

    fn outcome(&self, transcript: &Transcript, cpu: Duration) -> Option<Outcome> {
        self.inquire(transcript, Ending::Usual, cpu, Shortcut::Never, |it| it.outcome())
    }

    fn inquire(
        &self,
        transcript: &Transcript,
        ending: Ending,
        cpu: Duration,
        shortcut: Shortcut,
        ask: impl Fn(&Inquiry) -> std::io::Result<Outcome>,
    ) -> Option<Outcome> {
        let sandbox = self.of_program(transcript)?;
        let replay = |snapshot: &Snapshot| {
            let play = |passes| {
                ask(&Inquiry { sandbox, snapshot, transcript, ending, cpu, passes, shortcut })
            };
            play_past(self.bundle(), self.0.lifts.get(), play)
        };
        sandbox.0.with_snapshot(replay).ok()
    }

    fn outcome_past_writes(&self, transcript: &Transcript, cpu: Duration) -> Option<Outcome> {
        let sandbox = self.of_program(transcript)?;
        let replay = |snapshot: &Snapshot| {
            let (ending, passes) = (Ending::Usual, Some(Arc::new(|_: &Fault| true) as _));
            Inquiry {
                sandbox,
                snapshot,
                transcript,
                ending,
                cpu,
                passes,
                shortcut: Shortcut::Never,
            }
            .outcome()
        };
        sandbox.0.with_snapshot(replay).ok()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.0.state().dropped = true;
        self.stop();
        if self.0.state().discards_files {
            _ = cache::discard(&self.0.bundle, &self.0.cache);
        }
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn start(
        &self,
        names: &[BugName],
        learning: bool,
        like: Option<Conditions>,
    ) -> Result<Snapshot, Error> {
        cores::leave();
        Snapshot::start(&self.bundle, &self.cache, &self.jail, names, learning, like)
    }

    fn complain(&self, error: &Error) {
        if !self.state().dropped {
            tracing::warn!(service = self.bundle.name(), %error, "cannot replay");
        }
    }

    /// The snapshot may have been killed, or have lost its files, since its last use, so a failure earns one fresh start.
    fn with_snapshot<T>(
        self: &Arc<Self>,
        work: impl Fn(&Snapshot) -> std::io::Result<T>,
    ) -> Result<T, Error> {
        let outcome = self.run(&work).or_else(|error| match error {
            Error::Sandbox(_) => self.run(&work),
            error => Err(error),
        });
        outcome.inspect_err(|error| self.complain(error))
    }

    fn run<T>(
        self: &Arc<Self>,
        work: impl Fn(&Snapshot) -> std::io::Result<T>,
    ) -> Result<T, Error> {
        let snapshot = self.snapshot()?;
        let outcome = work(&snapshot);
        if outcome.is_err() {
            self.state().snapshot.take_if(|current| Arc::ptr_eq(current, &snapshot));
            self.changed.notify_all();
        }
        self.fork_ahead(&self.state());
        Ok(outcome?)
    }
}

/// What to tolerate once a benign request has tripped `fault`. How far apart two objects lie differs from run to run.
pub(crate) fn lesson(fault: &Fault) -> Tolerated {
    Tolerated(Fault { extent: if fault.far { u64::MAX } else { fault.extent }, ..*fault })
}
