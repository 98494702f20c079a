//! Finds the ends of requests that share a read with the attack, draw no reply and cannot be overwritten.
//!
//! Such a request leaves a stretch of bytes that have all had to stay, as behind a checksum, and can only be dropped whole.
//! If all that comes before some offset can be sent twice and the fault still comes, a request probably ends there.

use std::collections::{BTreeMap, BTreeSet};

use cordon_native::Event;
use memchr::memmem;

use super::overwrite::Patch;
use super::pieces::{Place, is_text, lines};
use super::rounds::Version;
use super::scout::Expected;
use super::{GaveUp, Search};

/// A stretch has so many needed bytes in twice that room. Framing seldom has, and nor have a line's keywords.
const BINARY_STRETCH_BYTES_MIN: usize = 6;
const TEXT_STRETCH_BYTES_MIN: usize = 16;
/// A word that has this is mostly overwritten, although it may not be as a whole.
const STAND_IN: &[u8] = b"000000";
/// A request may have this much before and after its stretch.
const HEADER_BYTES_MAX: usize = 16;
/// The most offsets that are tried. An attacker chooses how long its own stretch is.
pub(super) const STARTS_MAX: usize = 1024;

impl Search<'_> {
    /// Gives the draft a seam at each end that it finds.
    pub(super) fn find_silent_ends(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let starts = self.possible_starts();
        let repeating = |nth: usize| {
            let (at, offset) = starts[nth];
            let read = self.draft.contents(at);
            let reads = BTreeMap::from([(at, [&read[..offset], &read[..]].concat().into())]);
            self.trial_of(&Version { kept: kept.into(), reads }, self.ending)
        };
        let outcomes = self.ask(starts.len(), &repeating, Expected::None)?;
        let ends = starts.iter().zip(outcomes).filter_map(|(start, shown)| shown.map(|_| *start));
        for ends in Vec::from_iter(ends).chunk_by(|one, next| one.0 == next.0) {
            let (at, mut start) = (ends[0].0, 0);
            let ends = ends.iter().map(|it| it.1).chain([self.draft.contents(at).len()]);
            let lengths = ends.map(|end| end - std::mem::replace(&mut start, end));
            self.draft.seams.insert(at, lengths.collect());
        }
        Ok(())
    }

    fn possible_starts(&self) -> Vec<Place> {
        let mut needed = BTreeMap::<usize, BTreeSet<usize>>::new();
        let is_own = |it: &&Patch| memmem::find(&it.target(&self.draft), STAND_IN).is_none();
        for patch in self.patches_that_failed().filter(is_own) {
            for (at, offset) in &patch.places {
                needed.entry(*at).or_default().extend(*offset..offset + patch.bytes.len());
            }
        }
        let mut starts = BTreeSet::new();
        for (at, needed) in needed {
            let Event::Data { bytes: read, .. } = &self.draft.events[at] else { continue };
            for ((_, start), line) in lines(((at, 0), read)) {
                let (end, is_text) = (start + line.len(), is_text(line));
                let least = if is_text { TEXT_STRETCH_BYTES_MIN } else { BINARY_STRETCH_BYTES_MIN };
                let needed = needed.range(start..end).copied().filter(|it| read[*it] >= b' ');
                let needed = Vec::from_iter(needed);
                let stretches = needed.windows(least).map(|it| it[0]..it[least - 1]);
                let is_dense = |it: &std::ops::Range<usize>| {
                    it.len() < 2 * least && !(is_text && read[it.clone()].contains(&b'\n'))
                };
                let near = stretches.filter(is_dense).flat_map(|it| {
                    it.start.saturating_sub(HEADER_BYTES_MAX).max(start + 1)
                        ..end.min(it.end + HEADER_BYTES_MAX)
                });
                let may_start =
                    |offset: &usize| !is_text || read[offset - 1].is_ascii_punctuation();
                for offset in near.filter(may_start) {
                    if starts.len() == STARTS_MAX {
                        return starts.into_iter().collect();
                    }
                    starts.insert((at, offset));
                }
            }
        }
        starts.into_iter().collect()
    }
}
