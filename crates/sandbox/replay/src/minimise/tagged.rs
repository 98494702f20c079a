//! Looks inside the words that have had to stay. Each may be a needed tag, with a value before or behind it.

use std::collections::BTreeSet;

use super::overwrite::Patch;
use super::pieces::Place;

/// No value of this length stays inside a word, unless the fault needs it.
pub(super) const PROBE_EVERY_BYTES: usize = 4;

/// A server that checks a value's form is likeliest to take this, even for hexadecimal digits or base 32.
fn of_same_kind(byte: u8) -> u8 {
    match byte {
        b'A'..=b'Z' => b'A',
        b'a'..=b'z' => b'a',
        _ => b'2',
    }
}

/// The patches to try next for a `word` at these places. While it is as it was, they only probe every few of its bytes.
/// After that each byte is to become `0`, or else a stand-in of its own kind.
pub(super) fn patches(places: &[Place], word: &[u8], original: &[u8]) -> Vec<Patch> {
    let patch = |nth: usize, byte| Patch {
        places: places.iter().map(|(at, offset)| (*at, offset + nth)).collect(),
        bytes: vec![byte],
    };
    let open =
        (0..word.len()).filter(|nth| word[*nth].is_ascii_alphanumeric() && word[*nth] != b'0');
    let own =
        BTreeSet::from_iter(open.clone().filter(|nth| word[*nth] != of_same_kind(word[*nth])));
    let in_kind = |nth: &usize| patch(*nth, of_same_kind(word[*nth]));
    if word != original {
        return own.iter().map(in_kind).chain(open.map(|nth| patch(nth, b'0'))).collect();
    }
    // A byte that looks like a stand-in already cannot be probed, so the nearest on each side are.
    let nearest = |nth| [own.range(..=nth).next_back(), own.range(nth..).next()];
    let probes = (PROBE_EVERY_BYTES - 1..word.len()).step_by(PROBE_EVERY_BYTES).flat_map(nearest);
    BTreeSet::from_iter(probes.flatten()).into_iter().map(in_kind).collect()
}
