//! The minimiser's recent replays. One attack may have several searches, which ask for much the same.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use cordon_native::{Abstention, BugName, Fault, Transcript, Verdict};

use super::player::{Ending, Progress};

/// When this many are remembered, the older half are forgotten. A patient search must find all of a hasty one's.
const REMEMBERED_MAX: usize = 16 << 10;
/// Remembering takes memory for each fault, and for each event that was answered. Only a few may have many of those.
const DETAILS_MAX: usize = 1024;
const DETAILED_MAX: usize = 2048;
const FEW_DETAILS_MAX: usize = 32;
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
    /// Its budget.
    pub cpu: Duration,
    pub may_be_rewound: bool,
    pub verdict: Verdict,
    pub progress: Progress,
}

impl Played {
    pub fn is_exhausted(&self) -> bool {
        self.verdict == Verdict::Abstained(Abstention::OverBudget)
    }
}

#[derive(Default)]
pub struct Trials {
    played: Mutex<HashMap<TrialKey, Played>>,
    /// The latest evidence, and the fault that it was made for.
    evidence: Mutex<Option<(BugName, Transcript)>>,
    /// Whether a rewound trial of this build has ever differed from one in an ordinary fork.
    pub distrusts_rewinding: AtomicBool,
    pub rounds: AtomicU64,
    /// Whether the build has each word that a search has lately asked about, by the word's digest.
    pub(super) words: Mutex<HashMap<blake3::Hash, bool>>,
}

impl Trials {
    pub fn get(&self, key: TrialKey) -> Option<Played> {
        let all = self.played.lock().unwrap_or_else(PoisonError::into_inner);
        all.get(&key).filter(|it| it.began.elapsed() < AGE_MAX).cloned()
    }

    pub fn keep_evidence(&self, name: BugName, evidence: &Transcript) {
        *self.evidence.lock().unwrap_or_else(PoisonError::into_inner) =
            Some((name, evidence.clone()));
    }

    /// Returns the latest evidence if it has lately tripped such a fault too, beside the one that it was made for.
    pub fn evidence_with(&self, is_wanted: impl Fn(&Fault) -> bool) -> Option<Transcript> {
        let (own, evidence) =
            self.evidence.lock().unwrap_or_else(PoisonError::into_inner).clone()?;
        let trips = |ending| match self.get(TrialKey::new(&evidence, ending)).map(|it| it.verdict) {
            Some(Verdict::Faulted(faults)) => {
                faults.iter().any(|it| it.name != own && is_wanted(it))
            }
            _ => false,
        };
        (trips(Ending::Usual) || trips(Ending::Abrupt)).then_some(evidence)
    }

    /// Frees the memory of those that are too old to be used.
    pub fn forget_old(&self) {
        let mut all = self.played.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, it| it.began.elapsed() < AGE_MAX);
        all.shrink_to_fit();
    }

    pub fn add(&self, key: TrialKey, played: &Played) {
        let mut played = played.clone();
        let mut all = self.played.lock().unwrap_or_else(PoisonError::into_inner);
        let details_max = if all.len() < DETAILED_MAX { DETAILS_MAX } else { FEW_DETAILS_MAX };
        match &played.verdict {
            Verdict::Faulted(faults)
                if 4 * faults.len() + played.progress.answered.len() > details_max =>
            {
                return;
            }
            Verdict::Faulted(_) => {}
            Verdict::Clean | Verdict::Abstained(_) => played.progress.answered = Vec::new(),
        }
        if all.len() >= REMEMBERED_MAX {
            let mut times = Vec::from_iter(all.values().map(|it| it.began));
            let middle = *times.select_nth_unstable(REMEMBERED_MAX / 2).1;
            all.retain(|_, it| it.began > middle);
        }
        all.insert(key, played);
    }
}
