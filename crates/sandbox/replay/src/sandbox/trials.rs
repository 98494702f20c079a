//! The minimiser's recent replays. One may be played before a search needs it, or by another search.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use cordon_native::{Transcript, Verdict};

use super::player::{Ending, Progress};

/// When this many are remembered, the older half are forgotten.
const REMEMBERED_MAX: usize = 2048;
/// A replay is remembered for this long.
const AGE_MAX: Duration = Duration::from_secs(10);

/// The digest of a transcript, and what followed its last event.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TrialKey([u8; 32], Ending);

impl TrialKey {
    pub fn new(transcript: &Transcript, ending: Ending) -> Self {
        Self(blake3::hash(&transcript.encode()).into(), ending)
    }
}

#[derive(Clone)]
pub struct Played {
    pub began: Instant,
    /// The processor time that it was allowed.
    pub cpu: Duration,
    pub verdict: Verdict,
    pub progress: Progress,
}

/// The first to ask plays the replay, and others wait for that. It is `None` if it was not fit to keep.
pub type Slot = Arc<OnceLock<Option<Played>>>;

#[derive(Default)]
pub struct Trials(Mutex<HashMap<TrialKey, (Instant, Slot)>>);

impl Trials {
    pub fn get(&self, key: TrialKey) -> Option<Slot> {
        let slots = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        slots.get(&key).filter(|(made, _)| made.elapsed() < AGE_MAX).map(|it| it.1.clone())
    }

    /// Returns an empty slot, which replaces any that the key had.
    pub fn add(&self, key: TrialKey) -> Slot {
        let (mut slots, slot) =
            (self.0.lock().unwrap_or_else(PoisonError::into_inner), Slot::default());
        if slots.len() >= REMEMBERED_MAX {
            let mut times = Vec::from_iter(slots.values().map(|it| it.0));
            let middle = *times.select_nth_unstable(REMEMBERED_MAX / 2).1;
            slots.retain(|_, (made, _)| *made > middle);
        }
        slots.insert(key, (Instant::now(), slot.clone()));
        slot
    }
}
