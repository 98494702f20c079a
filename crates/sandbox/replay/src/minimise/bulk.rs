//! Bounds the trials for a request whose every byte is needed, as behind a checksum. An attacker chooses its length.
//!
//! No trial can tell more than that something which it changed is needed. So the only way not to try each part is to
//! know whose it is. A part stays untried only if it is well inside one request, and a sample that no input can foresee
//! shows that the fault needs nearly all of that request. It then is the attack, and no other client's.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use cordon_native::{Event, Transcript};

use super::overwrite::Patch;
use super::pieces::{Piece, Place, is_text};
use super::replays::Trial;
use super::rounds::{even_groups, split};
use super::scout::Expected;
use super::{GaveUp, Search};
use crate::sandbox::Ending;

/// Up to this many parts are always tried one by one.
pub(super) const TRIED_PARTS_MAX: usize = 2048;
/// So many parts of a request must all be needed. If one in twenty is spare, that fails but once in 700 times.
const SAMPLE_PARTS: usize = 128;
/// Every part is tried that is this near to a request's end, or to a part that was spare.
const MARGIN_BYTES: usize = 48;
/// The most pieces into which the reads are cut, to find where the server answers.
const PIECES_MAX: usize = 2048;

/// Numbers the bytes of all the reads, so that each sender's follow each other.
struct Offsets {
    of_reads: BTreeMap<usize, usize>,
    /// Where a request may end. So far, that is where senders do, and lines of text.
    ends: BTreeSet<usize>,
}

impl Offsets {
    fn new(search: &Search, kept: &[usize]) -> Self {
        let mut reads = Vec::from_iter(search.reads(kept));
        let sender = |at: usize| search.draft.owners[at];
        reads.sort_by_key(|((at, _), _)| sender(*at));
        let (mut of_reads, mut ends, mut offset) = (BTreeMap::new(), BTreeSet::from([0]), 0);
        for stream in reads.chunk_by(|one, next| sender(one.0.0) == sender(next.0.0)) {
            for ((at, _), read) in stream {
                of_reads.insert(*at, offset);
                if is_text(read) {
                    ends.extend(memchr::memchr_iter(b'\n', read).map(|it| offset + it));
                }
                offset += read.len();
                ends.extend(
                    matches!(search.draft.events[*at], Event::Datagram { .. }).then_some(offset),
                );
            }
            ends.insert(offset);
        }
        Self { of_reads, ends }
    }

    fn of<'a>(&'a self, patch: &'a Patch) -> impl Iterator<Item = usize> {
        patch.places.iter().map(|(at, offset)| self.of_reads[at] + offset)
    }
}

impl Search<'_> {
    /// Finishes a step that has `parked` these of its patches.
    pub(super) fn finish_parked(
        &mut self,
        kept: &[usize],
        patches: &[Patch],
        mut parked: Vec<usize>,
    ) -> Result<(), GaveUp> {
        let copies = |some: &[usize]| Vec::from_iter(some.iter().map(|nth| patches[*nth].clone()));
        let try_each = |search: &mut Self, some: &[usize]| {
            search.patch_each(even_groups(some.len()), kept, &copies(some))
        };
        let mut offsets = Offsets::new(self, kept);
        let is_read = |nth: &usize| self.draft.input(patches[*nth].places[0].0).is_some();
        let answers = if parked.iter().all(is_read) { self.answers(kept)? } else { None };
        let Some(answers) = answers else { return try_each(self, &parked).map(drop) };
        offsets.ends.extend(answers.into_iter().map(|(at, offset)| offsets.of_reads[&at] + offset));
        loop {
            let taken = patches.iter().filter(|it| it.target(&self.draft) == it.bytes);
            let edges = BTreeSet::from_iter(
                taken.flat_map(|it| offsets.of(it)).chain(offsets.ends.iter().copied()),
            );
            let is_near = |nth: &mut usize| {
                let reach = MARGIN_BYTES + patches[*nth].bytes.len();
                let around = |at: usize| at.saturating_sub(reach)..at + reach;
                offsets.of(&patches[*nth]).any(|at| edges.range(around(at)).next().is_some())
            };
            let near = Vec::from_iter(parked.extract_if(.., is_near));
            if !try_each(self, &near)? {
                break;
            }
        }
        // A patch belongs to a request only if all its places do.
        let mut requests = BTreeMap::<_, Vec<usize>>::new();
        for nth in parked {
            let starts =
                offsets.of(&patches[nth]).map(|at| offsets.ends.range(..=at).next_back().copied());
            requests.entry(BTreeSet::from_iter(starts)).or_default().push(nth);
        }
        let (lottery, mut others) = (RandomState::new(), Vec::new());
        for mut parts in requests.into_values() {
            if parts.len() < TRIED_PARTS_MAX / 2 {
                others.append(&mut parts);
                continue;
            }
            parts.sort_by_cached_key(|nth| lottery.hash_one(nth));
            let mut rest = parts.split_off(SAMPLE_PARTS);
            rest.sort_unstable();
            match try_each(self, &parts)? {
                true => others.append(&mut rest),
                false => self.untried.extend(copies(&rest)),
            }
        }
        others.sort_unstable();
        try_each(self, &others).map(drop)
    }

    /// Says whether a piece is inside binary data that has been shown to be all needed. Text in another script does not
    /// count, since no byte of it can be overwritten by itself.
    pub(super) fn is_in_needed_data(&self, kept: &[usize]) -> impl Fn(&Piece) -> bool + use<> {
        let is_data = |(_, read): &Piece| {
            5 * read.utf8_chunks().map(|it| it.invalid().len()).sum::<usize>() > read.len()
        };
        let data = self.reads(kept).filter(|it| !self.untried.is_empty() && is_data(it));
        let mut data =
            BTreeMap::from_iter(data.map(|((at, _), read)| (at, vec![false; read.len()])));
        let bytes = self.untried.iter().filter(|it| it.bytes.len() == 1).flat_map(|it| &it.places);
        bytes.for_each(|(at, offset)| _ = data.get_mut(at).map(|it| it[*offset] = true));
        move |((at, offset), piece)| {
            data.get(at).is_some_and(|it| {
                2 * it[*offset..][..piece.len()].iter().filter(|it| **it).count() > piece.len()
            })
        }
    }

    /// Sends the reads in pieces, and returns each place by which the server has answered or faulted. It cuts finer
    /// around those each time. Returns `None` if the fault does not come so, or if there are too many to find.
    fn answers(&self, kept: &[usize]) -> Result<Option<Vec<Place>>, GaveUp> {
        let total: usize = self.reads(kept).map(|it| it.1.len()).sum();
        let mut cuts = BTreeSet::<Place>::new();
        for ((at, _), read) in self.reads(kept) {
            cuts.extend(
                split(&(0..read.len()), 1 + 64 * read.len() / total).map(|it| (at, it.end)),
            );
        }
        while cuts.len() <= PIECES_MAX {
            let (mut events, mut pieces) = (Vec::new(), Vec::new());
            for &at in kept {
                let Event::Data { connection, bytes } = &self.draft.events[at] else {
                    events.push(self.draft.events[at].clone());
                    pieces.push(None);
                    continue;
                };
                let mut start = 0;
                for &(_, end) in cuts.range((at, 0)..(at + 1, 0)) {
                    events.push(Event::Data {
                        connection: *connection,
                        bytes: bytes.slice(start..end),
                    });
                    pieces.push(Some((at, std::mem::replace(&mut start, end)..end)));
                }
            }
            let (positions, ending) = (Vec::from_iter(0..events.len()), Ending::Usual);
            let trial = Trial {
                transcript: Transcript { clock: self.draft.clock, events },
                positions,
                ending,
                is_decisive: false,
            };
            let outcome = self.ask(1, &|_| trial.clone(), Expected::None)?.remove(0);
            let Some(shown) = outcome else { return Ok(None) };
            let ends = shown.answered.iter().copied().chain([shown.last]);
            let ends = Vec::from_iter(ends.filter_map(|nth| pieces.get(nth)?.clone()));
            let coarse = ends.iter().filter(|it| it.1.len() > MARGIN_BYTES / 2);
            let before = cuts.len();
            cuts.extend(coarse.flat_map(|(at, piece)| split(piece, 16).map(|it| (*at, it.end))));
            if cuts.len() == before {
                return Ok(Some(ends.into_iter().map(|(at, piece)| (at, piece.end)).collect()));
            }
        }
        Ok(None)
    }
}
