//! Decides whether evidence may leave although some of its trials prove nothing.
//!
//! A stand-in may only make the server slow, or make it turn to a helper or a file that the sandbox lacks. Its trial then
//! lacks the fault, where a real server might have had it all the same.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;

use super::binary::is_made_up;
use super::mask::SECRET_BYTES_MIN;
use super::overwrite::Patch;
use super::replays::Doubt;
use super::tagged::PROBE_EVERY_BYTES;
use super::{GaveUp, Search};
use crate::sandbox::Wants;

/// A proxy dials for each request that has no fault, so all that its attacker needs is in doubt. That is withheld only if
/// it has a value of so many bytes.
const VALUE_BYTES_MIN: usize = 6;
/// A byte that is repeated counts only so often, since a long run is filler.
const REPEATS_MAX: usize = 3;

/// The zeroes and ones in binary data are its framing, or stand-ins.
fn is_value(bytes: &[u8]) -> bool {
    let runs = bytes.chunk_by(u8::eq).filter(|it| it[0] > 1);
    runs.map(|it| it.len().min(REPEATS_MAX)).sum::<usize>() >= VALUE_BYTES_MIN
}

impl Search<'_> {
    /// Gives up if a client's value would stay on the word of such trials. `originals` are the kept events' contents
    /// before they were overwritten.
    pub(super) fn check_doubts(&self, kept: &[usize], originals: &[Bytes]) -> Result<(), GaveUp> {
        if self.is_scout() || !self.replays.has_doubts() {
            return Ok(());
        }
        let (mut slow_bytes, mut hindered) = (0, Vec::new());
        for patch in self.refused.iter().map(|it| &it.patch) {
            match self.replays.doubt_of(&self.trial_with(kept, patch)) {
                Some(Doubt::Slow) => slow_bytes += patch.bytes.len(),
                Some(Doubt::Hindered(wants)) => hindered.push((patch, wants)),
                None => {}
            }
        }
        let originals = BTreeMap::from_iter(kept.iter().copied().zip(originals));
        let mut keeps_value_beyond = |usual: &Wants| {
            hindered.retain(|it| it.1.go_beyond(usual));
            self.keeps_value(hindered.iter().map(|it| it.0), &originals)
        };
        // What the server misses on its way to the fault, or with no client, is not a stand-in's doing.
        let is_in_doubt = slow_bytes >= SECRET_BYTES_MIN
            || keeps_value_beyond(&self.shown.wants)?
                && keeps_value_beyond(&self.shown.wants.and(self.replays.sandbox.idle_wants()))?;
        if is_in_doubt { Err(GaveUp) } else { Ok(()) }
    }

    /// Whether these patches cover a value, apart from words that every host knows, and the search's own stand-ins.
    fn keeps_value<'a>(
        &self,
        patches: impl Iterator<Item = &'a Patch>,
        originals: &BTreeMap<usize, &Bytes>,
    ) -> Result<bool, GaveUp> {
        let mut covered = BTreeMap::<usize, BTreeSet<usize>>::new();
        for patch in patches {
            for (at, offset) in &patch.places {
                covered.entry(*at).or_default().extend(*offset..offset + patch.bytes.len());
            }
        }
        for (at, offsets) in covered {
            let read = self.draft.contents(at);
            let original = originals.get(&at).filter(|it| it.len() == read.len());
            let is_stand_in = |offset: usize| {
                is_made_up(&[read[offset]]) && original.is_some_and(|it| it[offset] != read[offset])
            };
            let offsets = Vec::from_iter(offsets.into_iter().filter(|it| !is_stand_in(*it)));
            let rows = offsets.chunk_by(|one, next| next - one <= PROBE_EVERY_BYTES);
            let rows = rows.map(|it| it[0]..it[it.len() - 1] + 1);
            let rows = Vec::from_iter(rows.filter(|it| is_value(&read[it.clone()])));
            let public = self.public_bytes(&read, rows.clone())?;
            let has_value = |mut row: Range<usize>| {
                read[row.clone()]
                    .split(|_| row.next().is_some_and(|it| public.contains(&it)))
                    .any(is_value)
            };
            if rows.into_iter().any(has_value) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
