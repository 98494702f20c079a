//! Finds the ends of requests that share a read with the attack, draw no reply and cannot be overwritten.
//!
//! Such a request leaves a stretch of bytes that have all had to stay, as behind a checksum, and can only be dropped whole.
//! So every range around a stretch is dropped in turn. If those are too many, the server must show where requests end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use cordon_native::Event;
use memchr::memmem;

use super::overwrite::Patch;
use super::pieces::{Place, is_filler, is_text, lines};
use super::replays::Trial;
use super::rounds::{ROUND_GROUPS, Version, split};
use super::scout::Expected;
use super::{GaveUp, Search};
use crate::sandbox::Ending;

/// A stretch has so many needed bytes in twice that room. Framing seldom has, and nor have a line's keywords.
const BINARY_STRETCH_BYTES_MIN: usize = 6;
const TEXT_STRETCH_BYTES_MIN: usize = 16;
/// A word that has this is mostly overwritten, although it may not be as a whole.
const STAND_IN: &[u8] = b"000000";
/// A request may have this much before and after its stretch.
const HEADER_BYTES_MAX: usize = 16;
/// It may have this much, if it has no more spare bytes at its ends than the next.
const LONG_HEADER_BYTES_MAX: usize = 64;
const SPARE_END_BYTES_MAX: usize = 3;
/// The most ranges that are all tried. An attacker chooses how long its own stretch is.
const RANGES_MAX: usize = 4096;
/// The most offsets before which everything is sent twice, or dropped.
pub(super) const STARTS_MAX: usize = 1024;

/// A read that may hold such a request.
struct Suspect {
    at: usize,
    /// Each is as short as a stretch can be, so they overlap.
    stretches: Vec<Range<usize>>,
    /// Where a request may begin or end.
    edges: BTreeSet<usize>,
}

/// A read's position, and some of its bytes.
type Span = (usize, Range<usize>);

impl Suspect {
    fn stretch_from(&self, start: usize) -> Option<&Range<usize>> {
        self.stretches.get(self.stretches.partition_point(|it| it.start < start))
    }

    fn spans(&self) -> impl Iterator<Item = Span> {
        self.edges.iter().flat_map(move |start| {
            let ends =
                self.stretch_from(*start).into_iter().flat_map(|it| self.edges.range(it.end..));
            ends.map(|end| (self.at, *start..*end))
        })
    }
}

impl Search<'_> {
    /// Gives the draft a seam at each end that it finds.
    pub(super) fn find_silent_ends(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let (mut all, mut private) = (Vec::new(), Vec::new());
        for (at, needed) in self.needed_bytes() {
            let Some(suspect) = self.suspect(at, &needed, &BTreeSet::new()) else { continue };
            // A query has many keywords in a row, and a range for each two of their letters would take seconds.
            let public = self.public_bytes(&self.draft.contents(at), suspect.stretches.clone())?;
            private.extend(self.suspect(at, &needed, &public));
            all.push(suspect);
        }
        let mut ends = self.ends_by_dropping(kept, &private)?;
        if ends.is_empty() {
            ends = self.ends_by_repeating(kept, &all)?;
        }
        for ends in Vec::from_iter(ends).chunk_by(|one, next| one.0 == next.0) {
            let (at, mut start) = (ends[0].0, 0);
            let ends = ends.iter().map(|it| it.1).chain([self.draft.contents(at).len()]);
            let lengths = ends.map(|end| end - std::mem::replace(&mut start, end));
            self.draft.seams.insert(at, lengths.filter(|it| *it > 0).collect());
        }
        Ok(())
    }

    fn ends_by_dropping(
        &self,
        kept: &[usize],
        suspects: &[Suspect],
    ) -> Result<BTreeSet<Place>, GaveUp> {
        let mut spans =
            Vec::from_iter(suspects.iter().flat_map(Suspect::spans).take(RANGES_MAX + 1));
        if spans.len() > RANGES_MAX {
            spans.clear();
            for suspect in suspects {
                spans.extend(self.requests_in(kept, suspect)?);
            }
        }
        let without = |nth: usize| {
            let (at, Range { start, end }) = spans[nth];
            let read = self.draft.contents(at);
            self.trial_with_read(kept, at, [&read[..start], &read[end..]].concat().into())
        };
        let outcomes =
            self.outcomes(spans.len(), &without, Expected::None, self.shown.overrun_bytes)?;
        let mut spare =
            Vec::from_iter(spans.iter().zip(outcomes).filter_map(|it| it.1.and(Some(it.0))));
        // The latest goes first. One that begins inside a needed request may only give it the next request's body.
        spare.sort_by_key(|(at, range)| Reverse((*at, range.start, range.end)));
        spare.dedup_by(|earlier, kept| earlier.0 == kept.0 && earlier.1.end > kept.1.start);
        Ok(spare.into_iter().flat_map(|(at, it)| [(*at, it.start), (*at, it.end)]).collect())
    }

    fn trial_with_read(&self, kept: &[usize], at: usize, read: Bytes) -> Trial {
        let reads = BTreeMap::from([(at, read)]);
        self.trial_of(&Version { kept: kept.into(), reads }, self.ending)
    }

    /// A server refuses a spoilt request once it has the last byte, with a reply or by hanging up. This returns what may
    /// be the request of each stretch. It gives up on a server that does not wait for the rest of a request.
    fn requests_in(&self, kept: &[usize], suspect: &Suspect) -> Result<Vec<Span>, GaveUp> {
        let (at, read) = (suspect.at, self.draft.contents(suspect.at));
        let in_two = |kept: &[usize], offset: usize, rest: Bytes| {
            let mut trial = self.trial_with_read(kept, at, read.slice(..offset));
            let nth = trial.positions.iter().position(|it| *it == at).expect("that read is kept");
            let mut second = trial.transcript.events[nth].clone();
            if let Event::Data { bytes, .. } = &mut second {
                *bytes = rest;
            }
            trial.transcript.events.insert(nth + 1, second);
            trial.positions.insert(nth, at);
            trial
        };
        let middle = suspect.stretches[suspect.stretches.len() / 2].end - 1;
        self.ask(1, &|_| in_two(kept, middle, read.slice(middle..)), Expected::All)?[0]
            .as_ref()
            .ok_or(GaveUp)?;

        let (earlier, mut spans, mut done) =
            (&kept[..kept.partition_point(|it| *it <= at)], Vec::new(), 0);
        while let Some(stretch) = suspect.stretch_from(done) {
            let spoilt = stretch.end - 1;
            let until = |end: usize| {
                let rest = [&[read[spoilt] ^ 1][..], &read[spoilt + 1..end]].concat();
                Trial { ending: Ending::Abrupt, ..in_two(earlier, spoilt, rest.into()) }
            };
            let mut open = stretch.end..read.len();
            while !open.is_empty() {
                let ends = Vec::from_iter(split(&open, ROUND_GROUPS).map(|it| it.end - 1));
                self.ask(ends.len(), &|nth| until(ends[nth]), Expected::None)?;
                for end in ends {
                    if self.replays.has_reacted(&until(end))? {
                        open.end = end;
                        break;
                    }
                    open.start = end + 1;
                }
            }
            let starts =
                suspect.edges.range(stretch.start.saturating_sub(LONG_HEADER_BYTES_MAX)..=spoilt);
            spans.extend(starts.chain([&done]).map(|start| (at, *start..open.end)));
            done = open.end;
        }
        Ok(spans)
    }

    /// A server may check several requests only once it has them all. If all that comes before some offset can be sent
    /// twice and the fault still comes, a request probably ends there.
    fn ends_by_repeating(
        &self,
        kept: &[usize],
        suspects: &[Suspect],
    ) -> Result<BTreeSet<Place>, GaveUp> {
        let starts = suspects.iter().flat_map(|it| {
            it.edges.range(1..self.draft.contents(it.at).len()).map(|offset| (it.at, *offset))
        });
        let starts = Vec::from_iter(starts.take(STARTS_MAX));
        let repeating = |nth: usize| {
            let (at, offset) = starts[nth];
            let read = self.draft.contents(at);
            self.trial_with_read(kept, at, [&read[..offset], &read[..]].concat().into())
        };
        let outcomes = self.ask(starts.len(), &repeating, Expected::None)?;
        Ok(starts.iter().zip(outcomes).filter_map(|(start, shown)| shown.map(|_| *start)).collect())
    }

    /// The offsets that have had to stay, by their read's position.
    fn needed_bytes(&self) -> BTreeMap<usize, BTreeSet<usize>> {
        let mut needed = BTreeMap::<_, BTreeSet<_>>::new();
        let is_own = |it: &&Patch| {
            let bytes = it.target(&self.draft);
            memmem::find(&bytes, STAND_IN).is_none()
                && (bytes.len() < TEXT_STRETCH_BYTES_MIN || !is_filler(&bytes))
        };
        for patch in self.patches_that_failed().filter(is_own) {
            for (at, offset) in &patch.places {
                needed.entry(*at).or_default().extend(*offset..offset + patch.bytes.len());
            }
        }
        needed
    }

    /// No stretch has any of the `public` offsets.
    fn suspect(
        &self,
        at: usize,
        needed: &BTreeSet<usize>,
        public: &BTreeSet<usize>,
    ) -> Option<Suspect> {
        let Event::Data { bytes: read, .. } = &self.draft.events[at] else { return None };
        let (mut stretches, mut edges) = (Vec::new(), BTreeSet::new());
        for ((_, start), line) in lines(((at, 0), read)) {
            let (end, is_text) = (start + line.len(), is_text(line));
            let least = if is_text { TEXT_STRETCH_BYTES_MIN } else { BINARY_STRETCH_BYTES_MIN };
            let needed =
                Vec::from_iter(needed.range(start..end).copied().filter(|it| read[*it] >= b' '));
            let is_dense = |it: &Range<usize>| {
                it.len() <= 2 * least
                    && public.range(it.clone()).next().is_none()
                    && !(is_text && read[it.clone()].contains(&b'\n'))
            };
            for stretch in needed.windows(least).map(|it| it[0]..it[least - 1] + 1).filter(is_dense)
            {
                let near = stretch.start.saturating_sub(HEADER_BYTES_MAX).max(start + 1)
                    ..=end.min(stretch.end + HEADER_BYTES_MAX);
                edges.extend(near.filter(|it| !is_text || read[it - 1].is_ascii_punctuation()));
                stretches.push(stretch);
            }
        }
        for &offset in if is_text(read) { Default::default() } else { needed.iter() } {
            let later = &stretches[stretches.partition_point(|it| it.start <= offset)..];
            if later.first().is_some_and(|it| it.start <= offset + LONG_HEADER_BYTES_MAX) {
                edges.extend(offset.saturating_sub(SPARE_END_BYTES_MAX)..=offset);
            }
            let earlier = &stretches[..stretches.partition_point(|it| it.end <= offset)];
            if earlier.last().is_some_and(|it| offset < it.end + LONG_HEADER_BYTES_MAX) {
                edges.extend(offset + 1..=read.len().min(offset + 1 + SPARE_END_BYTES_MAX));
            }
        }
        edges.extend([0, read.len()]);
        (!stretches.is_empty()).then_some(Suspect { at, stretches, edges })
    }
}
