//! The note, beside a member's keys, of how far it has voted.

use cordon_committee::WalRecord;
use cordon_ledger::{Height, Phase, Round};
use serde::{Deserialize, Serialize};

/// A member's latest binding vote, which is any but a prevote in round 0, and its latest lock.
///
/// The store writes this note after it has synced the vote, and before it answers that sync. So the
/// note covers every binding vote that was sealed, and a store that falls short of it has lost data.
/// A power cut cannot have that effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastVote {
    /// This is 0 if the host has cast no binding vote.
    pub height: Height,
    step: Option<(Round, Phase)>,
    lock: Option<Round>,
}

impl LastVote {
    /// The note once `record` has been saved for `height`, if that record is a binding vote.
    pub fn after(self, height: Height, record: &WalRecord) -> Option<Self> {
        let (step, lock) = match record {
            WalRecord::Lock(polka) => ((polka.round, Phase::Precommit), Some(polka.round)),
            WalRecord::Vote(vote) if (vote.round, vote.phase) != (Round(0), Phase::Prevote) => {
                ((vote.round, vote.phase), None)
            }
            WalRecord::Vote(_) | WalRecord::Proof(..) => return None,
        };
        let before = if self.height == height { self } else { Self::default() };
        Some(Self { height, step: before.step.max(Some(step)), lock: before.lock.max(lock) })
    }

    /// Every note that was written has one.
    pub fn has_step(self) -> bool {
        self.step.is_some()
    }

    /// Whether a member that resumes this height from `records` is as far on, and as firmly locked,
    /// as the note says that it was.
    pub(crate) fn is_shown_by(self, records: &[WalRecord]) -> bool {
        let add = |shown: Self, record| shown.after(self.height, record).unwrap_or(shown);
        let shown = records.iter().fold(Self::default(), add);
        shown.step >= self.step && shown.lock >= self.lock
    }
}
