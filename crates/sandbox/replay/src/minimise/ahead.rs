//! Plays on other cores the replays that a search will probably need next.
//!
//! Each trial depends on the outcome of the last, so a search cannot be shared out. It asks for the same replays in the
//! same order, whatever has been played ahead, and so its evidence is the same on any number of cores.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{Builder, Scope, available_parallelism};
use std::time::{Duration, Instant};

use cordon_native::{Abstention, Event, Fault, Transcript, Verdict};

use super::REPLAY_PROCESSOR_MAX;
use super::draft::Kept;
use super::sweep::Offer;
use crate::Sandbox;
use crate::sandbox::{Ending, Played, Slot, TrialKey};

/// The most replays that all searches together play ahead at once. They leave a core to the search, and one to the server.
/// More than three gained nothing: see `journal/bugs/attack-of-many-needed-bytes.md`.
static AHEAD_MAX: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(0, |it| it.get().saturating_sub(2).min(3)));
static AHEAD: AtomicUsize = AtomicUsize::new(0);

/// Most searches need fewer replays than this, and those play none ahead.
const SHORT_SEARCH_REPLAYS: usize = 32;
/// How many guesses are weighed before each replay, including those that have been played.
const GUESSES_MAX: usize = 32;
/// Replays slow each other down, and one that outgrew its budget for that reason would make a part seem needed. So none is
/// played ahead once a replay with the fault has taken this long.
const QUICK_REPLAY_MAX: Duration = Duration::from_millis(250);
/// Guessing takes time in proportion to a transcript's size, and remembering takes memory for each event and fault.
const BYTES_MAX: usize = 128 << 10;
const EVENTS_MAX: usize = 1024;
const FAULTS_MAX: usize = 64;
/// A replay takes descriptors for each connection, which the search's own must not lack.
const CONNECTIONS_MAX: usize = 16;

/// One search's way to the sandbox.
#[derive(Clone, Copy)]
pub(super) struct Replays<'scope, 'a> {
    sandbox: &'a Sandbox,
    pub is_wanted: &'a dyn Fn(&Fault) -> bool,
    scope: &'scope Scope<'scope, 'a>,
    began: Instant,
    asked: usize,
    is_quick: bool,
    /// Replays share the host's limit on tasks, and one that is refused a thread may seem to lack the fault.
    has_cloned: bool,
}

/// A share of [`AHEAD_MAX`].
struct Core(());

impl Core {
    fn take() -> Option<Self> {
        AHEAD.fetch_update(Relaxed, Relaxed, |it| (it < *AHEAD_MAX).then_some(it + 1)).ok()?;
        Some(Self(()))
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        AHEAD.fetch_sub(1, Relaxed);
    }
}

fn play(sandbox: &Sandbox, transcript: &Transcript, ending: Ending, cpu: Duration) -> Played {
    let began = Instant::now();
    let (verdict, progress) = sandbox.replay_with_progress(transcript, ending, cpu);
    Played { began, cpu, verdict, progress }
}

fn is_small(played: &Played) -> bool {
    !matches!(&played.verdict, Verdict::Faulted(faults) if faults.len() > FAULTS_MAX)
}

fn may_play_ahead(transcript: &Transcript) -> bool {
    let opens = |event: &&Event| matches!(event, Event::Open { .. } | Event::Dial { .. });
    transcript.events.len() <= EVENTS_MAX
        && transcript.events.iter().filter(opens).count() <= CONNECTIONS_MAX
        && transcript.encode().len() <= BYTES_MAX
}

impl<'scope, 'a> Replays<'scope, 'a> {
    pub fn new(
        sandbox: &'a Sandbox,
        is_wanted: &'a dyn Fn(&Fault) -> bool,
        scope: &'scope Scope<'scope, 'a>,
    ) -> Self {
        let (asked, is_quick, has_cloned) = Default::default();
        Self { sandbox, is_wanted, scope, began: Instant::now(), asked, is_quick, has_cloned }
    }

    fn has_fault(&self, played: &Played) -> bool {
        matches!(&played.verdict, Verdict::Faulted(faults) if faults.iter().any(self.is_wanted))
    }

    pub fn play(&mut self, transcript: &Transcript, ending: Ending, cpu: Duration) -> Played {
        let played = play(self.sandbox, transcript, ending, cpu);
        self.has_cloned |= played.progress.has_cloned;
        if self.has_fault(&played) {
            self.is_quick = played.began.elapsed() < QUICK_REPLAY_MAX;
        }
        played
    }

    /// Like [`Replays::play`], unless the same has been played lately. One attack may trip several faults, each of which
    /// has a search, and a hasty search that runs out of time is followed by a patient one.
    ///
    /// The replay has its whole budget however near the deadline is, since a verdict need not show that it was cut short.
    pub fn recall(&mut self, transcript: &Transcript, ending: Ending) -> Played {
        let cpu = REPLAY_PROCESSOR_MAX;
        self.asked += 1;
        if transcript.events.len() > EVENTS_MAX {
            return self.play(transcript, ending, cpu);
        }
        let (trials, key) = (self.sandbox.trials(), TrialKey::new(transcript, ending));
        let (slot, mut own) = (trials.get(key).unwrap_or_else(|| trials.add(key)), None);
        let first =
            || Some(own.insert(self.play(transcript, ending, cpu)).clone()).filter(is_small);
        let remembered = slot.get_or_init(first).clone();
        own.or(remembered.filter(|it| self.still_holds(it)))
            .unwrap_or_else(|| self.play(transcript, ending, cpu))
    }

    /// A replay that lacks the fault makes a part stay, so it must lack it for a reason that cannot have passed.
    fn still_holds(&self, played: &Played) -> bool {
        let is_fresh = played.began >= self.began;
        match played.verdict {
            // Another fault may have ended the replay, and have been lifted since.
            Verdict::Faulted(_) => is_fresh || self.has_fault(played),
            Verdict::Abstained(Abstention::OverBudget) => is_fresh,
            Verdict::Abstained(Abstention::Unavailable) => false,
            Verdict::Abstained(Abstention::Inconclusive) | Verdict::Clean => true,
        }
    }

    /// Starts the replays for the offers that are likeliest to follow this one. `imagine` gives what would be played
    /// for a run, once some others had been taken.
    pub fn look_ahead(
        &self,
        offer: Offer,
        mut imagine: impl FnMut(&[usize], &[usize]) -> (Transcript, Ending),
    ) {
        if !self.is_quick || self.has_cloned || self.asked < SHORT_SEARCH_REPLAYS {
            return;
        }
        let mut guesses = vec![(1.0_f32, offer, Kept::new())];
        let (trials, mut unfinished) = (self.sandbox.trials(), 0);
        for nth in 0..GUESSES_MAX {
            guesses.sort_by(|one, other| one.0.total_cmp(&other.0));
            let has_core = AHEAD.load(Relaxed) < *AHEAD_MAX;
            let Some((chance, offer, taken)) = guesses.pop().filter(|_| has_core) else {
                return;
            };
            let run = offer.run();
            let (transcript, ending) = imagine(&taken, &run);
            if !may_play_ahead(&transcript) {
                return;
            }
            let key = TrialKey::new(&transcript, ending);
            let slot = trials.get(key);
            let played = slot.as_ref().and_then(|it| it.get()?.as_ref());
            unfinished += usize::from(played.is_none());
            // If the search need not wait for this offer, it will be back at once with the next.
            if unfinished == 0 || unfinished > *AHEAD_MAX + 1 {
                return;
            }
            let success = played.map_or(offer.chance(), |it| self.has_fault(it).into());
            let next = [
                (chance * (1.0 - success), offer.after(false), taken.clone()),
                (chance * success, offer.after(true), [taken, run].concat()),
            ];
            guesses.extend(next.into_iter().filter(|it| it.0 > 0.0 && !it.1.is_past_the_end()));
            if let Some(core) = (nth > 0 && slot.is_none()).then(Core::take).flatten() {
                self.start(core, trials.add(key), transcript, ending);
            }
        }
    }

    /// If there is no thread for it, the slot stays empty until a search needs it.
    fn start(&self, core: Core, slot: Slot, transcript: Transcript, ending: Ending) {
        let sandbox = self.sandbox;
        let work = move || {
            slot.get_or_init(|| {
                let _core = core;
                let played = play(sandbox, &transcript, ending, REPLAY_PROCESSOR_MAX);
                Some(played).filter(|it| is_small(it) && !it.progress.has_cloned)
            });
        };
        _ = Builder::new().name("replay".into()).spawn_scoped(self.scope, work);
    }
}
