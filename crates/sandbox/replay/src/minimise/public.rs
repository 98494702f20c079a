//! Tells the words that every host knows, such as a command's or a header's name, from a client's own values.

use std::collections::BTreeSet;
use std::ops::Range;

use super::mask::SECRET_BYTES_MIN;
use super::pieces::words;
use super::{GaveUp, Search};

/// It takes too long to look for more of one read's words than this in the build.
const LOOKED_UP_MAX: usize = 256;
/// A number this near to a power of two is an attacker's choice, and nobody's secret.
const LIMIT_DISTANCE_MAX: u128 = 256;

fn is_near_limit(word: &[u8]) -> bool {
    let word = str::from_utf8(word).unwrap_or_default().trim_start_matches("0x");
    let mut numbers = [10, 16].into_iter().flat_map(|radix| u128::from_str_radix(word, radix));
    numbers.any(|it| (0..128).any(|bits| it.abs_diff(1 << bits) <= LIMIT_DISTANCE_MAX))
}

impl Search<'_> {
    /// The offsets of the public words in these ranges, which are in order. A scout ends here, since this reads files.
    pub(super) fn public_bytes(
        &self,
        read: &[u8],
        mut ranges: Vec<Range<usize>>,
    ) -> Result<BTreeSet<usize>, GaveUp> {
        ranges.dedup_by(|later, first| {
            (later.start <= first.end).then(|| first.end = later.end).is_some()
        });
        let all = ranges.into_iter().flat_map(|it| words(((0, it.start), &read[it])));
        let all = Vec::from_iter(all.filter(|it| it.1.len() >= SECRET_BYTES_MIN));
        if !all.is_empty() && self.is_scout() {
            return Err(GaveUp);
        }
        let sought = BTreeSet::from_iter(all.iter().map(|it| it.1));
        let known =
            self.replays.sandbox.words_of_build(sought.into_iter().take(LOOKED_UP_MAX).collect());
        let public = all.into_iter().filter(|it| known.contains(it.1) || is_near_limit(it.1));
        Ok(public.flat_map(|((_, offset), word)| offset..offset + word.len()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_number_near_a_power_of_two_is_a_limit() {
        assert!(
            ["4294967295", "2147483650", "0x7fffffff"]
                .iter()
                .all(|it| is_near_limit(it.as_bytes()))
        );
        assert!(!["4111793482", "c0ffee", "hunter2"].iter().any(|it| is_near_limit(it.as_bytes())));
    }
}
