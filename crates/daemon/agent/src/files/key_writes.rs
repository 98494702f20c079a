//! The writes that a running agent makes to its key folder, and which of them must be tried again.

use std::io;

use cordon_host::{Input, Lift};
use cordon_ledger::{Epoch, Height, PublicKey, Time};

use crate::files::key_folder::KeyFolder;
use crate::limits::KEY_WRITE_RETRY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyWrite {
    MakeTermKey(Epoch),
    SaveTermKey(Epoch),
    EraseTermKey(PublicKey),
    HighWater(Height),
    Lift(Lift),
}

impl KeyWrite {
    pub fn run(self, keys: &KeyFolder) -> io::Result<Option<Input>> {
        match self {
            Self::MakeTermKey(epoch) => {
                return Ok(Some(Input::TermKey { epoch, key: keys.make_term_key(epoch)? }));
            }
            Self::SaveTermKey(epoch) => {
                keys.save_term_key(epoch)?;
                return Ok(Some(Input::TermKeySaved { epoch, saved: true }));
            }
            Self::EraseTermKey(key) => keys.erase_term_key(key)?,
            Self::HighWater(height) => keys.high_water.raise(height)?,
            Self::Lift(lift) => {
                keys.note_lift(lift)?;
                return Ok(Some(Input::LiftSynced(lift)));
            }
        }
        Ok(None)
    }

    pub fn purpose(self) -> &'static str {
        match self {
            Self::MakeTermKey(_) => "make a term key",
            Self::SaveTermKey(_) => "save a term key again",
            Self::EraseTermKey(_) => "erase a term key",
            Self::HighWater(_) => "save the high-water mark",
            Self::Lift(Lift { signature: None, .. }) => "save the height of the last lift",
            Self::Lift(_) => "note a revocation",
        }
    }

    /// Whether this write makes `other` needless.
    pub fn covers(self, other: Self) -> bool {
        match (self, other) {
            (Self::MakeTermKey(this), Self::MakeTermKey(other)) => this >= other,
            (Self::HighWater(this), Self::HighWater(other)) => this >= other,
            (Self::Lift(this), Self::Lift(other)) => this.covers(other),
            _ => self == other,
        }
    }
}

/// The writes that have failed. There is one of each kind at most, and one for each key to save
/// or erase and each revocation.
#[derive(Default)]
pub(crate) struct FailedKeyWrites {
    writes: Vec<KeyWrite>,
    retry_at: Time,
    /// The disk counts as failing until this time, by which the next try should have ended.
    failing_until: Time,
}

impl FailedKeyWrites {
    /// Returns whether this failure is the first of a series.
    pub fn add(&mut self, now: Time, write: KeyWrite) -> bool {
        if self.writes.is_empty() {
            self.retry_at = now + KEY_WRITE_RETRY;
        }
        if !self.writes.iter().any(|known| known.covers(write)) {
            self.writes.retain(|&known| !write.covers(known));
            self.writes.push(write);
        }
        std::mem::replace(&mut self.failing_until, now + 3 * KEY_WRITE_RETRY) <= now
    }

    pub fn take_due(&mut self, now: Time) -> Vec<KeyWrite> {
        if now < self.retry_at { Vec::new() } else { std::mem::take(&mut self.writes) }
    }

    pub fn is_failing(&self, now: Time) -> bool {
        now < self.failing_until
    }

    pub fn next_tick(&self) -> Option<Time> {
        (!self.writes.is_empty()).then_some(self.retry_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_writes_are_tried_again_and_do_not_pile_up() {
        let (mut failed, now) = (FailedKeyWrites::default(), Time::from_secs(1));
        failed.add(now, KeyWrite::MakeTermKey(Epoch(1)));
        for height in [2, 3, 1] {
            failed.add(now, KeyWrite::HighWater(Height(height)));
        }
        assert_eq!(failed.take_due(now), []);
        let due = failed.next_tick().unwrap();
        assert!(failed.is_failing(due));
        let again = [KeyWrite::MakeTermKey(Epoch(1)), KeyWrite::HighWater(Height(3))];
        assert_eq!(failed.take_due(due), again);
        assert!(failed.next_tick().is_none() && !failed.is_failing(now + 3 * KEY_WRITE_RETRY));
    }
}
