//! Overwrites reads with made-up ones of the same length.
//!
//! Showing that each of n reads is needed takes n replays, and an attacker chooses n. But padding is needed only for
//! its size, so one replay can show that none of its contents are.

use std::collections::HashMap;

use bytes::Bytes;

/// Returns a stand-in for each of `reads`. It keeps the words at either end that `model` has too, such as a command's
/// name, and has a serial number in place of the rest. Reads that differ get different numbers, if those fit.
pub fn stand_ins<'a>(reads: impl Iterator<Item = &'a Bytes>, model: &[u8]) -> Vec<Bytes> {
    let mut serials = HashMap::<usize, HashMap<&[u8], usize>>::new();
    let stand_in = |read: &'a Bytes| {
        let start = shared_words(read.iter(), model.iter());
        let end = read.len() - shared_words(read[start..].iter().rev(), model.iter().rev());
        let of_length = serials.entry(end - start).or_default();
        let next = of_length.len();
        let mut serial = *of_length.entry(&read[start..end]).or_insert(next);
        let mut made = read.to_vec();
        for byte in made[start..end].iter_mut().rev() {
            (*byte, serial) = (b'0' + (serial % 10) as u8, serial / 10);
        }
        made.into()
    };
    reads.map(stand_in).collect()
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
