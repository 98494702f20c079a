//! Overwrites reads with made-up ones of the same length.
//!
//! Showing that each of n reads is needed takes n replays, and an attacker chooses n. But padding is needed only for
//! its size, so one replay can show that none of its contents are.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;

/// With more different reads than this, the search first tries to overwrite them.
pub const UNMASKED_READS_MAX: usize = 64;
/// Fewer bytes than this are not taken for a secret.
pub const SECRET_BYTES_MIN: usize = 3;

/// Returns a stand-in for each of `reads`. It keeps the words at either end that a neighbour has too, such as a command's
/// name, and has a serial number in place of the rest. Reads that differ get different numbers, if those fit.
pub fn stand_ins(reads: &[&Bytes]) -> Vec<Bytes> {
    let mut serials = HashMap::<usize, HashMap<&[u8], usize>>::new();
    let stand_in = |nth: usize| {
        let read = reads[nth];
        let Range { start, end } = own_part(reads, nth);
        if end - start < SECRET_BYTES_MIN.min(read.len()) {
            return read.clone();
        }
        let of_length = serials.entry(end - start).or_default();
        let next = of_length.len();
        let mut serial = *of_length.entry(&read[start..end]).or_insert(next);
        let mut made = read.to_vec();
        for byte in made[start..end].iter_mut().rev() {
            (*byte, serial) = (b'0' + (serial % 10) as u8, serial / 10);
        }
        made.into()
    };
    (0..reads.len()).map(stand_in).collect()
}

/// What is left of a read without the words at either end that its most similar neighbour has too.
pub fn own_part(reads: &[impl AsRef<[u8]>], nth: usize) -> Range<usize> {
    let read = reads[nth].as_ref();
    let beside = |model: &[u8]| {
        let start = shared_words(read.iter(), model.iter());
        start..read.len() - shared_words(read[start..].iter().rev(), model.iter().rev())
    };
    let near = reads[nth.saturating_sub(2)..reads.len().min(nth + 3)].iter().map(AsRef::as_ref);
    near.filter(|it| *it != read).map(beside).min_by_key(Range::len).unwrap_or(0..read.len())
}

/// The length of what two texts begin with, without a last word that may be only part of one.
fn shared_words<'a>(
    one: impl Iterator<Item = &'a u8>,
    other: impl Iterator<Item = &'a u8>,
) -> usize {
    let shared = one.zip(other).take_while(|(one, other)| one == other);
    let ends = shared.zip(1..).filter(|((byte, _), _)| !byte.is_ascii_alphanumeric());
    ends.last().map_or(0, |(_, length)| length)
}
