//! Has a search's trials played, several at once where that cannot change their outcomes, and judges them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Scope;
use std::time::{Duration, Instant};

use cordon_native::{Abstention, Class, Fault, Transcript, Verdict};

use super::GaveUp;
use super::draft::Kept;
use super::players::{Done, Job, Players, Purpose};
use crate::Sandbox;
use crate::sandbox::{Ending, Opening, Played, Progress, Rewinders, TrialKey, Wants};

/// The most processor time for one replay.
const REPLAY_PROCESSOR_MAX: Duration = Duration::from_secs(1);
/// A trial may take this many times as long as the draft did, since other replays can slow it down.
const SLOWDOWN_MAX: u32 = 4;
/// A guess may take this long in any case. The search cannot end until its guesses have.
const GUESS_PROCESSOR_MIN: Duration = Duration::from_millis(20);
/// Replays slow each other down, and one that outgrew its budget for that reason would make a part seem needed. So they
/// are played one at a time once a replay with the fault has taken this long.
const QUICK_REPLAY_MAX: Duration = Duration::from_millis(400);
/// So many rewound trials that lacked the fault are played again in ordinary forks.
const SAMPLE_TRIALS: usize = 4;
/// The most replays that a search keeps for itself. The sandbox remembers more, but not all.
const RECENT_MAX: usize = 256;

pub(super) type IsWanted<'a> = &'a (dyn Fn(&Fault) -> bool + Sync);

/// Is given the outcomes that a round has so far, and returns up to so many trials that may follow it.
type LookAhead<'a> = &'a dyn Fn(&[Option<Option<Shown>>], usize) -> Vec<Trial>;

#[derive(Clone, PartialEq)]
pub(super) struct Trial {
    pub transcript: Transcript,
    /// The position in the draft of each event.
    pub positions: Kept,
    pub ending: Ending,
    /// Whether a part stays if this lacks the fault. It must then not merely be slow.
    pub is_decisive: bool,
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
    pub has_forked: bool,
    pub opening: Option<Opening>,
    pub wants: Wants,
}

/// Why a trial may have lacked the fault only in the sandbox.
#[derive(Clone)]
pub(super) enum Doubt {
    /// It ran out of its budget.
    Slow,
    Hindered(Wants),
}

pub(super) enum Outcome {
    Reproduced(Shown),
    /// This event stopped the server in some other way.
    StoppedBy(usize),
    /// The budget ran out at this event, which may be no costlier than the others.
    ExhaustedAt(usize),
    Failed,
}

impl Trial {
    fn key(&self) -> TrialKey {
        TrialKey::new(&self.transcript, self.ending)
    }
}

impl Outcome {
    fn shown(self) -> Option<Shown> {
        if let Self::Reproduced(shown) = self { Some(shown) } else { None }
    }
}

/// One search's way to the sandbox.
pub(super) struct Replays<'a> {
    pub sandbox: &'a Sandbox,
    is_wanted: IsWanted<'a>,
    began: Instant,
    /// The processor time of the latest replay with the fault. A crowded host changes that far less than real time.
    took: Cell<Duration>,
    /// Without these, the search's own thread plays each trial, in an ordinary fork.
    players: RefCell<Option<Players>>,
    rewinders: RefCell<Option<Arc<Rewinders>>>,
    recent: RefCell<HashMap<TrialKey, Played>>,
    /// The rewound trials that lacked the fault, with the lowest numbers in a lottery that no input can foresee.
    sample: RefCell<BTreeMap<u64, Trial>>,
    lottery: RandomState,
    /// The decisive trials that lacked the fault, and prove nothing.
    doubts: RefCell<HashMap<TrialKey, Doubt>>,
}

impl<'a> Replays<'a> {
    /// Gives `search` its replays, and a function that starts their players once some replay has had the fault. It
    /// returns when those have ended.
    pub fn run<T>(
        sandbox: &'a Sandbox,
        is_wanted: IsWanted<'a>,
        search: impl FnOnce(&Self, &dyn Fn(&Shown)) -> T,
    ) -> T {
        sandbox.trials().forget_old();
        let ((took, players, rewinders, recent, sample, lottery, doubts), began) =
            (Default::default(), Instant::now());
        let replays = Self {
            sandbox,
            is_wanted,
            began,
            took,
            players,
            rewinders,
            recent,
            sample,
            lottery,
            doubts,
        };
        std::thread::scope(|scope| {
            // It is dropped in here, even in a panic, since the players end only then.
            let replays = replays;
            search(&replays, &|first| replays.start_players(scope, first))
        })
    }

    fn start_players<'scope>(&self, scope: &'scope Scope<'scope, '_>, first: &Shown)
    where
        'a: 'scope,
    {
        let may_rewind = self.trusts_rewinding() && (!first.has_forked || first.opening.is_some());
        let rewinders =
            may_rewind.then(|| self.sandbox.rewinders(first.opening)).flatten().map(Arc::new);
        self.players.replace(Players::start(scope, self.sandbox, rewinders.as_ref()));
        self.rewinders.replace(rewinders);
    }

    /// Whether a recording may begin with a worker's first dials, or with customers' files.
    pub fn has_start_up(&self) -> bool {
        let bundle = self.sandbox.bundle();
        bundle.is_worker() || !bundle.manifest.additions.customer_files.is_empty()
    }

    /// Plays a trial in no rewinder, and cuts it short at the deadline.
    pub fn play(&self, trial: &Trial, deadline: Instant) -> Result<Outcome, GaveUp> {
        let cpu = time_left(deadline)?.min(REPLAY_PROCESSOR_MAX);
        // A patient search begins with the trials of the hasty one.
        let earlier = self.sandbox.trials().get(trial.key());
        if let Some(played) = earlier.filter(|it| !it.may_be_rewound && has_no_fault(it)) {
            return self.judge(played, trial);
        }
        self.count_round();
        let purpose = if self.trusts_rewinding() { Purpose::First } else { Purpose::Wanted };
        let done = Job { cpu, ..self.job(trial, purpose) }.play(self.sandbox, None);
        let played = done.played.clone();
        if has_no_fault(&played) {
            self.keep(done)
        } else {
            self.note_time(&done)
        }
        match self.judge(played, trial)? {
            Outcome::ExhaustedAt(_) if cpu < REPLAY_PROCESSOR_MAX => Err(GaveUp),
            outcome => Ok(outcome),
        }
    }

    /// Returns what each of `count` trials has shown, and plays those that have not been played lately. It ends early if
    /// the first `is_premise` of the others, and lacks the fault.
    pub fn round(
        &self,
        count: usize,
        make: &dyn Fn(usize) -> Trial,
        is_premise: bool,
        deadline: Instant,
        look_ahead: LookAhead,
    ) -> Result<Vec<Option<Shown>>, GaveUp> {
        time_left(deadline)?;
        let (mut outcomes, mut open) = (vec![None; count], Vec::<(usize, TrialKey, Trial)>::new());
        let (mut unasked, mut guesses, mut begun) = (0..count, None, 0);
        let inherited = self.with_players(|it| it.playing());
        loop {
            for (nth, key, trial) in std::mem::take(&mut open) {
                match self.recall(key, &trial) {
                    Some(played) => outcomes[nth] = Some(self.believe(played, key, trial)?),
                    None => open.push((nth, key, trial)),
                }
            }
            if is_premise && matches!(outcomes[0], Some(None)) {
                break;
            }
            let is_playing = |key| self.with_players(|it| it.is_playing(key));
            if let Some((.., trial)) = open.iter().find(|it| !is_playing(it.1)) {
                time_left(deadline)?;
                begun += usize::from(self.begin_or_wait(trial, Purpose::Wanted));
            } else if let Some(nth) = unasked.next() {
                let trial = make(nth);
                open.push((nth, trial.key(), trial));
            } else if open.is_empty() {
                break;
            } else {
                // Trials take about equally long, so guesses fill the round's last turn, and delay no later one.
                let turns = |it: &Players| it.idle_in_last_turn(inherited + begun);
                let idle = if self.may_share() { self.with_players(turns) } else { 0 };
                if idle > 0 && guesses.is_none() {
                    guesses = Some(look_ahead(&outcomes, idle).into_iter().peekable());
                }
                match guesses.as_mut().and_then(|it| it.peek()) {
                    Some(guess) if !self.begin_or_wait(guess, Purpose::Guess) => {}
                    Some(_) => _ = guesses.as_mut().and_then(Iterator::next),
                    None => self.wait(),
                }
            }
        }
        tracing::trace!(count, begun, "round");
        if begun > 0 {
            self.count_round();
        }
        Ok(outcomes.into_iter().map(Option::flatten).collect())
    }

    /// What the trial has shown, if it has been played.
    pub fn peek(&self, trial: &Trial) -> Option<Option<Shown>> {
        Some(self.judge(self.recall(trial.key(), trial)?, trial).ok()?.shown())
    }

    /// Whether the server answered the last event of a trial that has just been played, or hung up.
    pub fn has_reacted(&self, trial: &Trial) -> Result<bool, GaveUp> {
        Ok(self.recall(trial.key(), trial).ok_or(GaveUp)?.progress.has_reacted)
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubts.borrow().is_empty()
    }

    pub fn doubt_of(&self, trial: &Trial) -> Option<Doubt> {
        self.doubts.borrow().get(&trial.key()).cloned()
    }

    pub fn is_playing(&self, trial: &Trial) -> bool {
        self.with_players(|it| it.is_playing(trial.key()))
    }

    fn with_players<T: Default>(&self, ask: impl FnOnce(&Players) -> T) -> T {
        self.players.borrow().as_ref().map(ask).unwrap_or_default()
    }

    fn count_round(&self) {
        self.sandbox.trials().rounds.fetch_add(1, Relaxed);
    }

    /// Returns whether the trial has begun. If not, some player has become free instead.
    fn begin_or_wait(&self, trial: &Trial, purpose: Purpose) -> bool {
        let mut players = self.players.borrow_mut();
        match players.as_mut() {
            Some(it) if it.has_room_for(&trial.transcript, self.may_share()) => {
                let has_rewinders =
                    self.rewinders.borrow().as_ref().is_some_and(|it| it.are_of_use());
                if !has_rewinders {
                    self.sandbox.keep_forks_ready(it.width());
                }
                it.give(self.job(trial, purpose));
            }
            Some(_) => {
                drop(players);
                self.wait();
                return false;
            }
            None if purpose == Purpose::Guess => {}
            None => self.keep(self.job(trial, purpose).play(self.sandbox, None)),
        }
        true
    }

    fn wait(&self) {
        let done = self.players.borrow_mut().as_mut().and_then(Players::wait);
        match done {
            // The search goes on alone, so that no replay is short of what another holds.
            Some(done) if !done.had_room => {
                self.players.take().into_iter().for_each(Players::dismiss);
                self.sandbox.keep_forks_ready(1);
            }
            Some(Done { purpose: Purpose::Guess, played, .. }) if played.is_exhausted() => {}
            Some(done) => self.keep(done),
            None => {}
        }
    }

    fn keep(&self, done: Done) {
        self.note_time(&done);
        if done.had_room {
            self.sandbox.trials().add(done.key, &done.played);
        }
        let mut recent = self.recent.borrow_mut();
        if recent.len() >= RECENT_MAX {
            recent.clear();
        }
        recent.insert(done.key, done.played);
    }

    fn note_time(&self, Done { played, took, purpose, .. }: &Done) {
        let has_fault = self.has_fault(played);
        tracing::trace!(has_fault, ?took, ?played.progress.processor, ?purpose, played.may_be_rewound, "trial");
        if has_fault {
            self.took.set(played.progress.processor);
        }
    }

    /// One attack may trip several faults, each of which has a search, and a hasty search that runs out of time is
    /// followed by a patient one. So the replay has its whole budget however near the deadline is.
    ///
    /// A change may send the server into a loop. A trial that is far slower than the draft, and too slow for a witness,
    /// could not become evidence, so there is no need to wait for its end unless it is decisive.
    fn job(&self, trial: &Trial, purpose: Purpose) -> Job {
        let least = match purpose {
            Purpose::Guess => GUESS_PROCESSOR_MIN,
            _ if trial.is_decisive => REPLAY_PROCESSOR_MAX,
            _ => self.witness_budget(&trial.transcript) * 3 / 2,
        };
        let cpu = (self.took.get() * SLOWDOWN_MAX).max(least).min(REPLAY_PROCESSOR_MAX);
        let (transcript, ending) = (trial.transcript.clone(), trial.ending);
        Job { key: trial.key(), transcript, ending, cpu, purpose }
    }

    fn recall(&self, key: TrialKey, trial: &Trial) -> Option<Played> {
        if trial.transcript.events.is_empty() {
            let (began, cpu, progress) = (self.began, Duration::ZERO, Progress::default());
            let verdict = Verdict::Clean;
            return Some(Played { began, cpu, may_be_rewound: false, verdict, progress });
        }
        let recent = self.recent.borrow().get(&key).cloned();
        let played = recent.or_else(|| self.sandbox.trials().get(key).filter(|it| self.holds(it)));
        played
            .filter(|it| !(trial.is_decisive && it.is_exhausted() && it.cpu < REPLAY_PROCESSOR_MAX))
    }

    /// A replay that lacks the fault makes a part stay, so it must lack it for a reason that cannot have passed.
    fn holds(&self, played: &Played) -> bool {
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

    /// Judges a replay on which the search will act.
    fn believe(
        &self,
        played: Played,
        key: TrialKey,
        trial: Trial,
    ) -> Result<Option<Shown>, GaveUp> {
        let wants = &played.progress.wants;
        if trial.is_decisive && played.is_exhausted() {
            self.doubts.borrow_mut().insert(key, Doubt::Slow);
        } else if trial.is_decisive
            && !self.has_fault(&played)
            && wants.go_beyond(&Wants::default())
        {
            self.doubts.borrow_mut().insert(key, Doubt::Hindered(wants.clone()));
        }
        let is_doubted =
            played.may_be_rewound && !self.has_fault(&played) && !played.is_exhausted();
        let shown = self.judge(played, &trial)?.shown();
        if is_doubted {
            let mut sample = self.sample.borrow_mut();
            sample.insert(self.lottery.hash_one(key), trial);
            if sample.len() > SAMPLE_TRIALS {
                sample.pop_last();
            }
        }
        Ok(shown)
    }

    /// Has the forks made that [`Self::confirms`] will take.
    pub fn expect_end(&self) {
        if self.rewinders.borrow().as_ref().is_some_and(|it| it.are_of_use()) {
            self.sandbox.keep_forks_ready(2 + SAMPLE_TRIALS);
        }
    }

    /// A rewound trial that misses the fault makes a part stay, and one that finds it wrongly spoils the evidence. So
    /// the evidence must have its fault in each rewinder and in an ordinary fork, and a sample of the trials that lacked
    /// it must do so in ordinary forks too. If one differs, no later search of this sandbox rewinds.
    pub fn confirms(&self, evidence: &Transcript) -> Result<bool, GaveUp> {
        let sample = self.sample.take();
        if sample.is_empty() && !self.rewinders.take().is_some_and(|it| it.have_played()) {
            return Ok(true);
        }
        self.count_round();
        let (transcript, positions, ending) = (evidence.clone(), Vec::new(), Ending::Usual);
        let whole = Trial { transcript, positions, ending, is_decisive: true };
        let trials = [&whole].into_iter().chain(sample.values());
        let checks = Vec::from_iter(trials.map(|it| self.job(it, Purpose::Check)));
        let shared = if self.may_share() { &checks[..] } else { &[] };
        let farewell = self.job(&whole, Purpose::Farewell);
        let finish = |it: Players| it.finish(shared, &farewell);
        let mut all = self.players.take().map(finish).unwrap_or_default();
        all.retain(|it| it.had_room && it.purpose != Purpose::Guess);
        for check in checks {
            if !all.iter().any(|it| (it.key, it.purpose) == (check.key, Purpose::Check)) {
                all.push(check.play(self.sandbox, None));
            }
        }
        all.iter().for_each(|it| self.note_time(it));
        if all.iter().any(|it| it.played.verdict == Verdict::Abstained(Abstention::Unavailable)) {
            return Err(GaveUp);
        }
        let mut checked = all.iter().filter(|it| it.purpose != Purpose::Wanted);
        let agree = checked.all(|it| self.has_fault(&it.played) == (it.key == farewell.key));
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
        !self.sandbox.trials().distrusts_rewinding.load(Relaxed)
    }

    fn witness_budget(&self, transcript: &Transcript) -> Duration {
        self.sandbox.bundle().witness_budget(transcript.encode().len())
    }

    /// Whether a witness would have time to spare for this, which has just had the fault.
    pub fn is_quick_enough(&self, transcript: &Transcript) -> bool {
        self.took.get() < self.witness_budget(transcript) * 2 / 3
    }

    fn may_share(&self) -> bool {
        self.took.get() <= QUICK_REPLAY_MAX
    }

    fn has_fault(&self, played: &Played) -> bool {
        matches!(&played.verdict, Verdict::Faulted(faults) if faults.iter().any(self.is_wanted))
    }

    fn judge(&self, played: Played, Trial { positions, .. }: &Trial) -> Result<Outcome, GaveUp> {
        let Played {
            verdict,
            progress: Progress { played, answered, has_forked, opening, wants, .. },
            ..
        } = played;
        let last = positions.iter().take(played).max().copied();
        Ok(match verdict {
            Verdict::Faulted(faults) if faults.iter().any(self.is_wanted) => {
                let overruns = faults.iter().filter(|it| it.name.class == Class::Bounds);
                let extents = overruns.filter(|it| (self.is_wanted)(it)).map(|it| it.extent);
                Outcome::Reproduced(Shown {
                    last: last.unwrap_or(usize::MAX),
                    answered: answered.into_iter().map(|nth| positions[nth]).collect(),
                    overrun_bytes: extents.max().unwrap_or(0),
                    has_forked,
                    opening,
                    wants,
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

/// Whether the replay came to its end with no fault. A trial need not show that it is finished, so few are called clean.
fn has_no_fault(played: &Played) -> bool {
    matches!(played.verdict, Verdict::Clean | Verdict::Abstained(Abstention::Inconclusive))
}

fn time_left(deadline: Instant) -> Result<Duration, GaveUp> {
    deadline.checked_duration_since(Instant::now()).ok_or(GaveUp)
}
