//! Overwrites binary data, byte by byte.
//!
//! A byte first gets a stand-in of its own kind, which a length, a string or a name is likeliest to do with. That would
//! show which kind it was. So the stand-ins are then levelled: made all alike, unless the fault needs the difference.

use std::cmp::Reverse;
use std::collections::HashMap;

use bytes::Bytes;

use super::framing::{Chance, chance};
use super::mask::{SECRET_BYTES_MIN, UNMASKED_READS_MAX, own_part};
use super::overwrite::Patch;
use super::pieces::{Piece, is_text, lines, runs};
use super::rounds::split;
use super::{GaveUp, Search};

/// A run is a copy of an earlier one if so many bytes around it are too.
const COPY_BYTES_MIN: usize = 4;
/// Copies are looked for at only so many distances. A spare copy stays with a needed one, so an attacker who fills the
/// input with needed guesses has only this many at any other client's bytes.
const DISTANCES_MAX: usize = 8;
/// A distance counts only if so many bytes repeat at it.
const COPIES_MIN: usize = 8;

/// A byte with more copies than this is probably in each record's header.
const FRAMING_COPIES_MIN: usize = 4;
/// The first round has this many groups of unlikely bytes, twice as many of likelier ones, and tries up to so many likely bytes by themselves.
const FIRST_GROUPS: usize = 8;
const FIRST_SINGLES_MAX: usize = 128;
/// Bytes that could all be stand-ins may be a value by themselves, as flags are, if they have so many runs.
const FLAG_RUNS_MIN: usize = 8;

/// A count or a length must not grow, or the replay might outgrow a witness's budget.
fn made_up_byte(byte: u8) -> u8 {
    if byte >= b'0' { b'0' } else { byte.min(1) }
}

/// Whether the bytes could all be stand-ins.
pub(super) fn is_made_up(bytes: &[u8]) -> bool {
    bytes.iter().all(|it| made_up_byte(*it) == *it)
}

/// For each byte, the position of the first of those that it is a copy of, or its own.
fn originals(bytes: &[u8]) -> Vec<usize> {
    let (mut latest, mut counts) = (HashMap::new(), HashMap::<usize, usize>::new());
    let is_varied = |window: &[u8]| window.iter().any(|it| *it != window[0]);
    for (at, window) in bytes.windows(COPY_BYTES_MIN).enumerate().filter(|it| is_varied(it.1)) {
        if let Some(earlier) = latest.insert(window, at) {
            *counts.entry(at - earlier).or_default() += 1;
        }
    }
    let mut distances = Vec::from_iter(counts.into_iter().filter(|it| it.1 >= COPIES_MIN));
    distances.sort_by_key(|(distance, count)| (Reverse(*count), *distance));
    let mut sources = Vec::from_iter(0..bytes.len());
    for (distance, _) in distances.into_iter().take(DISTANCES_MAX).rev() {
        let pairs = bytes.windows(COPY_BYTES_MIN).zip(bytes[distance..].windows(COPY_BYTES_MIN));
        for (at, _) in pairs.enumerate().filter(|(_, (one, other))| one == other && is_varied(one))
        {
            (at..at + COPY_BYTES_MIN).for_each(|it| sources[it + distance] = it);
        }
    }
    (0..bytes.len()).for_each(|at| sources[at] = sources[sources[at]]);
    sources
}

impl Search<'_> {
    /// A run of equal bytes goes or stays as one, and together with its copies. Those tell nothing more, and a fault
    /// may need them only to be equal.
    pub(super) fn overwrite_binary(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let runs = Vec::from_iter(self.binary_runs(kept));
        let bytes = Vec::from_iter(runs.iter().flat_map(|it| it.1).copied());
        let (originals, mut start) = (originals(&bytes), 0);
        let (mut patches, mut numbers) = (Vec::<(Chance, Patch)>::new(), HashMap::new());
        for (place, run) in runs {
            if made_up_byte(run[0]) != run[0] {
                let nth = *numbers.entry((originals[start], run.len())).or_insert(patches.len());
                if nth == patches.len() {
                    let patch =
                        Patch { places: vec![], bytes: vec![made_up_byte(run[0]); run.len()] };
                    patches.push((chance(&self.draft.contents(place.0), place.1), patch));
                }
                patches[nth].1.places.push(place);
                if patches[nth].1.places.len() > FRAMING_COPIES_MIN {
                    patches[nth].0 = Chance::Good;
                }
            }
            start += run.len();
        }
        patches.sort_by_key(|it| it.0);
        let [fair, good] =
            [Chance::Fair, Chance::Good].map(|of| patches.partition_point(|it| it.0 < of));
        let first = split(&(0..fair), FIRST_GROUPS)
            .chain(split(&(fair..good), 2 * FIRST_GROUPS))
            .chain(split(&(good..patches.len()), FIRST_SINGLES_MAX))
            .map(Vec::from_iter)
            .collect();
        let patches = Vec::from_iter(patches.into_iter().map(|it| it.1));
        self.patch_from(first, kept, &patches)
    }

    /// The runs of equal bytes in binary reads. A byte or two that tell a flood's reads apart are serial numbers, and so
    /// is a stand-in's own part. One sender's lines of text are left out, since an attack needs most of those.
    fn binary_runs<'a>(&'a self, kept: &'a [usize]) -> impl Iterator<Item = Piece<'a>> {
        let (places, binary): (Vec<_>, Vec<_>) =
            self.reads(kept).filter(|read| !is_text(read.1)).unzip();
        let tries_text = self.has_several_senders(kept);
        places.into_iter().enumerate().flat_map(move |(nth, place)| {
            let own = own_part(&binary, nth);
            let is_serial = binary.len() > UNMASKED_READS_MAX
                && (own.len() < SECRET_BYTES_MIN.min(binary[nth].len())
                    || binary[nth][own.clone()].iter().all(u8::is_ascii_digit));
            lines((place, binary[nth]))
                .filter(move |line| tries_text || !is_text(line.1))
                .flat_map(|line| runs(line, |byte| *byte))
                .filter(move |((_, offset), _)| !(is_serial && own.contains(offset)))
        })
    }

    /// Makes each stretch of stand-ins all zeroes, or failing that all `0`. One that will do with neither has a needed
    /// byte in it, and is then levelled run by run.
    pub(super) fn level_stand_ins(
        &mut self,
        kept: &[usize],
        originals: &[Bytes],
    ) -> Result<(), GaveUp> {
        for (nth, filler) in [0, b'0', 0, b'0'].into_iter().enumerate() {
            let stretches = self.stretches(kept, originals).filter(|(_, it)| {
                let is_level = it.iter().all(|byte| *byte == it[0]);
                if nth == 0 {
                    it != &[0].repeat(it.len())
                } else {
                    !is_level && it.len() >= SECRET_BYTES_MIN
                }
            });
            let pieces: Vec<_> = match nth {
                0 | 1 => stretches.collect(),
                _ => stretches.flat_map(|it| runs(it, |byte| *byte)).collect(),
            };
            let pieces = pieces
                .into_iter()
                .filter(|(_, it)| it.iter().any(|byte| *byte != filler) && (nth < 3 || it[0] != 0));
            let patch = |(place, bytes): Piece| Patch {
                places: vec![place],
                bytes: vec![filler; bytes.len()],
            };
            let patches = Vec::from_iter(pieces.map(patch));
            self.level(kept, &patches)?;
        }
        Ok(())
    }

    /// Each stretch runs from one overwritten byte to another. Between them are only bytes that could be stand-ins.
    fn stretches<'a>(
        &'a self,
        kept: &'a [usize],
        originals: &'a [Bytes],
    ) -> impl Iterator<Item = Piece<'a>> {
        let binary = self.reads(kept).filter(|((at, _), _)| !is_text(&originals[*at]));
        let tries_text = self.has_several_senders(kept);
        let lines = binary.flat_map(lines).filter(move |((at, offset), line)| {
            tries_text || !is_text(&originals[*at][*offset..][..line.len()])
        });
        let alike = lines.flat_map(|line| runs(line, |byte| made_up_byte(*byte) == *byte));
        alike.filter(|it| made_up_byte(it.1[0]) == it.1[0]).filter_map(|((at, offset), run)| {
            let mut unchanged =
                originals[at][offset..][..run.len()].split(|it| !is_made_up(&[*it]));
            let has_flags = unchanged.any(|it| it.chunk_by(u8::eq).count() >= FLAG_RUNS_MIN);
            let is_changed = |nth: &usize| has_flags || run[*nth] != originals[at][offset + nth];
            let (first, last) =
                ((0..run.len()).find(is_changed)?, (0..run.len()).rfind(is_changed)?);
            Some(((at, offset + first), &run[first..=last]))
        })
    }
}
