//! Plays a search's trials, several at once where that cannot change their outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, OnceLock, PoisonError};
use std::thread::{Builder, available_parallelism};
use std::time::{Duration, Instant};

use cordon_native::{Abstention, Class, Event, Fault, Transcript, Verdict};

use super::GaveUp;
use super::draft::Kept;
use crate::Sandbox;
use crate::sandbox::{Ending, Played, Progress, Rewinders, TrialKey, shortages};

/// The most processor time for one replay.
const REPLAY_PROCESSOR_MAX: Duration = Duration::from_secs(1);
/// A trial may take this many times as long as the draft did, since other replays can slow it down.
const SLOWDOWN_MAX: u32 = 4;
/// The most cores that a search uses. Few of its rounds could keep more busy.
const CORES_MAX: usize = 8;
/// The most threads that help all searches together. Each search also has its own.
static HELPERS_MAX: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(1, usize::from).min(CORES_MAX) - 1);
static HELPERS: AtomicUsize = AtomicUsize::new(0);
/// Replays slow each other down, and one that outgrew its budget for that reason would make a part seem needed. So they
/// are played one at a time once a replay with the fault has taken this long.
const QUICK_REPLAY_MAX: Duration = Duration::from_millis(400);
/// A replay takes descriptors for each connection, which the agent must not lack.
const CONNECTIONS_MAX: usize = 32;
/// Most searches need fewer trials than this, and rewinders would cost them more than they saved.
const SHORT_SEARCH_TRIALS: usize = 24;
/// So many rewound trials that lacked the fault are played again in ordinary forks.
const SAMPLE_TRIALS: usize = 4;

pub(super) type IsWanted<'a> = &'a (dyn Fn(&Fault) -> bool + Sync);

#[derive(Clone)]
pub(super) struct Trial {
    pub transcript: Transcript,
    /// The position in the draft of each event.
    pub positions: Kept,
    pub ending: Ending,
}

/// What a replay that had the fault has shown.
#[derive(Clone, Default)]
pub(super) struct Shown {
    /// The fault came by the time that the server had been given this event.
    pub last: usize,
    /// The positions of the events that the server answered.
    pub answered: BTreeSet<usize>,
    /// How far outside its object the fault reached.
    pub overrun_bytes: u64,
}

pub(super) enum Outcome {
    Reproduced(Shown),
    /// This event stopped the server in some other way.
    StoppedBy(usize),
    /// The budget ran out at this event, which may be no costlier than the others.
    ExhaustedAt(usize),
    Failed,
}

impl Outcome {
    pub fn shown(self) -> Option<Shown> {
        if let Self::Reproduced(shown) = self { Some(shown) } else { None }
    }
}

/// One search's way to the sandbox.
pub(super) struct Replays<'a> {
    sandbox: &'a Sandbox,
    is_wanted: IsWanted<'a>,
    began: Instant,
    /// How long the latest replay with the fault took, in microseconds.
    took_us: AtomicU64,
    /// Whether the host has run short of something while this search was playing.
    is_cramped: AtomicBool,
    only_forks: bool,
    asked: AtomicUsize,
    rewinders: OnceLock<Option<Rewinders>>,
    /// The rewound trials that lacked the fault, with the lowest numbers in a lottery that no input can foresee.
    sample: Mutex<BTreeMap<u64, Trial>>,
    lottery: RandomState,
}

/// A share of [`HELPERS_MAX`].
struct Helper(());

impl Helper {
    fn take() -> Option<Self> {
        HELPERS.fetch_update(Relaxed, Relaxed, |it| (it < *HELPERS_MAX).then_some(it + 1)).ok()?;
        Some(Self(()))
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        HELPERS.fetch_sub(1, Relaxed);
    }
}

impl<'a> Replays<'a> {
    pub fn new(sandbox: &'a Sandbox, is_wanted: IsWanted<'a>) -> Self {
        let (took_us, is_cramped, only_forks, asked, rewinders, sample, lottery) =
            Default::default();
        let began = Instant::now();
        Self {
            sandbox,
            is_wanted,
            began,
            took_us,
            is_cramped,
            only_forks,
            asked,
            rewinders,
            sample,
            lottery,
        }
    }

    /// Whether a recording may begin with a worker's first dials, or with customers' files.
    pub fn has_start_up(&self) -> bool {
        let bundle = self.sandbox.bundle();
        bundle.is_worker() || !bundle.manifest.additions.customer_files.is_empty()
    }

    /// Plays a trial that no later one repeats, and cuts it short at the deadline.
    pub fn play(&self, trial: &Trial, deadline: Instant) -> Result<Outcome, GaveUp> {
        let cpu = time_left(deadline)?.min(REPLAY_PROCESSOR_MAX);
        self.count_round(1);
        match self.judge(self.play_within(trial, cpu, None), trial)? {
            Outcome::ExhaustedAt(_) if cpu < REPLAY_PROCESSOR_MAX => Err(GaveUp),
            outcome => Ok(outcome),
        }
    }

    /// Plays one trial, unless the same has been played lately.
    pub fn recall(&self, trial: &Trial, deadline: Instant) -> Result<Option<Shown>, GaveUp> {
        self.count_round(1);
        self.recall_alone(trial, deadline)
    }

    fn count_round(&self, trials: usize) {
        self.sandbox.trials().rounds.fetch_add(1, Relaxed);
        tracing::trace!(trials, "round");
    }

    fn recall_alone(&self, trial: &Trial, deadline: Instant) -> Result<Option<Shown>, GaveUp> {
        time_left(deadline)?;
        Ok(self.judge(self.recall_or_play(trial).0, trial)?.shown())
    }

    /// Says that about this many more trials will follow. A long search has its rewinders forked now.
    pub fn expect(&self, count: usize) {
        if self.asked.fetch_add(count, Relaxed) + count > SHORT_SEARCH_TRIALS
            && !self.is_cramped.load(Relaxed)
        {
            let rewinders = || self.sandbox.rewinders(*HELPERS_MAX + 1);
            self.rewinders.get_or_init(|| self.trusts_rewinding().then(rewinders)?);
        }
    }

    /// Returns what each of `count` trials has shown. The outcomes are the same on any number of cores.
    ///
    /// If the first trial `is_premise` of the others and lacks the fault, the others' outcomes mean nothing.
    pub fn recall_all(
        &self,
        count: usize,
        make: &(dyn Fn(usize) -> Trial + Sync),
        is_premise: bool,
        deadline: Instant,
    ) -> Result<Vec<Option<Shown>>, GaveUp> {
        self.count_round(count);
        self.expect(count);
        let outcomes = Vec::from_iter((0..count).map(|_| OnceLock::<Option<Shown>>::new()));
        let is_futile = || is_premise && matches!(outcomes[0].get(), Some(None));
        if count > 1 && self.may_share() {
            if self.asked.load(Relaxed) > SHORT_SEARCH_TRIALS {
                let forks = self.rewinders().map_or(usize::MAX, |_| 1 + SAMPLE_TRIALS);
                self.sandbox.keep_forks_ready(forks.min(*HELPERS_MAX + 1));
            }
            share(count, &|nth| {
                if self.may_share()
                    && !is_futile()
                    && time_left(deadline).is_ok()
                    && let trial = make(nth)
                    && connections(&trial.transcript) <= CONNECTIONS_MAX
                    && let (played, true) = self.recall_or_play(&trial)
                    && let Ok(outcome) = self.judge(played, &trial)
                {
                    _ = outcomes[nth].set(outcome.shown());
                }
            });
        }
        // Whatever could not be played beside others is played alone.
        for (nth, outcome) in outcomes.iter().enumerate() {
            if outcome.get().is_none() && !is_futile() {
                _ = outcome.set(self.recall_alone(&make(nth), deadline)?);
            }
        }
        Ok(outcomes.into_iter().map(|it| it.into_inner().flatten()).collect())
    }

    /// A rewound trial that misses the fault makes a part stay, and one that finds it wrongly spoils the evidence. So
    /// the evidence must have its fault in each rewinder and in an ordinary fork, and a sample of the trials that lacked
    /// it must do so in ordinary forks too. If one differs, no later search of this sandbox rewinds.
    pub fn confirms(&self, evidence: &Transcript, deadline: Instant) -> Result<bool, GaveUp> {
        let sample =
            std::mem::take(&mut *self.sample.lock().unwrap_or_else(PoisonError::into_inner));
        let rewinders = self.rewinders.get().and_then(Option::as_ref);
        if sample.is_empty() && !rewinders.is_some_and(Rewinders::have_played) {
            return Ok(true);
        }
        let (transcript, positions) = (evidence.clone(), vec![0; evidence.events.len()]);
        let whole = Trial { transcript, positions, ending: Ending::Usual };
        let are_sound = AtomicBool::new(true);
        share(rewinders.map_or(0, Rewinders::idle_count), &|_| {
            let played = self.play_within(&whole, REPLAY_PROCESSOR_MAX, rewinders);
            are_sound.fetch_and(self.has_fault(&played), Relaxed);
        });
        let trials = Vec::from_iter([whole].into_iter().chain(sample.into_values()));
        let mut ordinary = Replays::new(self.sandbox, self.is_wanted);
        ordinary.only_forks = true;
        ordinary.took_us = self.took_us.load(Relaxed).into();
        ordinary.is_cramped = self.is_cramped.load(Relaxed).into();
        let shown =
            ordinary.recall_all(trials.len(), &|nth| trials[nth].clone(), false, deadline)?;
        let agree =
            are_sound.into_inner() && shown[0].is_some() && shown[1..].iter().all(Option::is_none);
        if !agree {
            tracing::warn!(
                service = self.sandbox.bundle().name(),
                "a rewound replay differed, so searches are slower from now on"
            );
            self.sandbox.trials().distrusts_rewinding.store(true, Relaxed);
        }
        Ok(agree)
    }

    fn trusts_rewinding(&self) -> bool {
        !self.only_forks && !self.sandbox.trials().distrusts_rewinding.load(Relaxed)
    }

    fn rewinders(&self) -> Option<&Rewinders> {
        self.rewinders.get()?.as_ref().filter(|it| it.are_of_use())
    }

    fn took(&self) -> Duration {
        Duration::from_micros(self.took_us.load(Relaxed))
    }

    fn witness_budget(&self, transcript: &Transcript) -> Duration {
        self.sandbox.bundle().witness_budget(transcript.encode().len())
    }

    /// Whether a witness would have time to spare for this, which has just had the fault.
    pub fn is_quick_enough(&self, transcript: &Transcript) -> bool {
        self.took() < self.witness_budget(transcript) * 2 / 3
    }

    /// A change may send the server into a loop. A trial that is far slower than the draft, and too slow for a witness,
    /// could not become evidence, so there is no need to wait for its end.
    fn budget(&self, trial: &Trial) -> Duration {
        (self.witness_budget(&trial.transcript) * 3 / 2)
            .max(self.took() * SLOWDOWN_MAX)
            .min(REPLAY_PROCESSOR_MAX)
    }

    fn may_share(&self) -> bool {
        self.took() <= QUICK_REPLAY_MAX && !self.is_cramped.load(Relaxed)
    }

    fn has_fault(&self, played: &Played) -> bool {
        matches!(&played.verdict, Verdict::Faulted(faults) if faults.iter().any(self.is_wanted))
    }

    fn play_within(&self, trial: &Trial, cpu: Duration, rewinders: Option<&Rewinders>) -> Played {
        let began = Instant::now();
        let (verdict, progress) =
            self.sandbox.replay_with_progress(&trial.transcript, trial.ending, cpu, rewinders);
        let played = Played { began, may_be_rewound: rewinders.is_some(), verdict, progress };
        let (has_fault, events) = (self.has_fault(&played), trial.positions.len());
        tracing::trace!(has_fault, events, took = ?began.elapsed(), played.may_be_rewound, "trial");
        if has_fault {
            self.took_us.store(began.elapsed().as_micros() as u64, Relaxed);
        }
        played
    }

    /// One attack may trip several faults, each of which has a search, and a hasty search that runs out of time is
    /// followed by a patient one. So the replay has its whole budget however near the deadline is.
    ///
    /// Also returns whether the host had room throughout. A server that is refused a thread may seem to lack the fault.
    fn recall_or_play(&self, trial: &Trial) -> (Played, bool) {
        let (trials, key) = (self.sandbox.trials(), TrialKey::new(&trial.transcript, trial.ending));
        if trial.transcript.events.is_empty() {
            let (began, progress) = (self.began, Progress::default());
            return (
                Played { began, may_be_rewound: false, verdict: Verdict::Clean, progress },
                true,
            );
        }
        let (before, remembered) = (shortages(), trials.get(key).filter(|it| self.still_holds(it)));
        let is_new = remembered.is_none();
        let played = remembered
            .unwrap_or_else(|| self.play_within(trial, self.budget(trial), self.rewinders()));
        let had_room = !is_new || shortages() == before;
        if !had_room {
            self.is_cramped.store(true, Relaxed);
            self.rewinders().inspect(|it| it.retire());
            self.sandbox.keep_forks_ready(1);
        } else if is_new {
            trials.add(key, &played);
        }
        let is_exhausted = played.verdict == Verdict::Abstained(Abstention::OverBudget);
        if had_room && played.may_be_rewound && !self.has_fault(&played) && !is_exhausted {
            let mut sample = self.sample.lock().unwrap_or_else(PoisonError::into_inner);
            sample.insert(self.lottery.hash_one(key), trial.clone());
            if sample.len() > SAMPLE_TRIALS {
                sample.pop_last();
            }
        }
        (played, had_room)
    }

    /// A replay that lacks the fault makes a part stay, so it must lack it for a reason that cannot have passed.
    fn still_holds(&self, played: &Played) -> bool {
        let is_fresh = played.began >= self.began;
        match played.verdict {
            _ if played.may_be_rewound && !self.trusts_rewinding() => false,
            // Another fault may have ended the replay, and have been lifted since.
            Verdict::Faulted(_) => is_fresh || self.has_fault(played),
            Verdict::Abstained(Abstention::OverBudget) => is_fresh,
            Verdict::Abstained(Abstention::Unavailable) => false,
            Verdict::Abstained(Abstention::Inconclusive) | Verdict::Clean => true,
        }
    }

    fn judge(&self, played: Played, Trial { positions, .. }: &Trial) -> Result<Outcome, GaveUp> {
        let Played { verdict, progress: Progress { played, answered, .. }, .. } = played;
        let last = positions.iter().take(played).max().copied();
        Ok(match verdict {
            Verdict::Faulted(faults) if faults.iter().any(self.is_wanted) => {
                let overruns = faults.iter().filter(|it| it.name.class == Class::Bounds);
                let extents = overruns.filter(|it| (self.is_wanted)(it)).map(|it| it.extent);
                Outcome::Reproduced(Shown {
                    last: last.unwrap_or(usize::MAX),
                    answered: answered.into_iter().map(|nth| positions[nth]).collect(),
                    overrun_bytes: extents.max().unwrap_or(0),
                })
            }
            Verdict::Abstained(Abstention::Unavailable) => return Err(GaveUp),
            Verdict::Abstained(Abstention::OverBudget) => {
                last.map_or(Outcome::Failed, Outcome::ExhaustedAt)
            }
            _ => last.map_or(Outcome::Failed, Outcome::StoppedBy),
        })
    }
}

impl Drop for Replays<'_> {
    fn drop(&mut self) {
        self.sandbox.keep_forks_ready(1);
    }
}

/// Calls `work` with each number below `count`, on as many threads as are free.
fn share(count: usize, work: &(dyn Fn(usize) + Sync)) {
    let next = AtomicUsize::new(0);
    let numbers =
        || std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|it| *it < count);
    std::thread::scope(|scope| {
        for helper in std::iter::from_fn(Helper::take).take(count.saturating_sub(1)) {
            let help = move || {
                numbers().for_each(work);
                drop(helper);
            };
            _ = Builder::new().name("replay".into()).spawn_scoped(scope, help);
        }
        numbers().for_each(work);
    });
}

fn time_left(deadline: Instant) -> Result<Duration, GaveUp> {
    deadline.checked_duration_since(Instant::now()).ok_or(GaveUp)
}

fn connections(transcript: &Transcript) -> usize {
    let opens = |event: &&Event| matches!(event, Event::Open { .. } | Event::Dial { .. });
    transcript.events.iter().filter(opens).count()
}
