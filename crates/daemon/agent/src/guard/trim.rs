//! Removes padding from a large exploit before it is reported.
//!
//! An input is sent whole to about fifty hosts, so one of megabytes misses the deadlines. Trimming is
//! delta debugging (Zeller and Hildebrandt, 2002): cut out a part, and keep the cut if the faults stay
//! the same. It stops as soon as the input is small, so as to leave as much of the original as it can.
//! The host keeps the whole input too, for upgrades, and a header on the shorter one gives its digest.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_ledger::{BugId, TRIMMED_BYTES};
use cordon_sandbox::{Program, TRIMMED_HEADER_BYTES, trimmed_header};

use crate::limits::TRIM_FOR;

/// How much of an input is kept, so that it has [`TRIMMED_BYTES`] with its header.
const KEPT_BYTES: usize = TRIMMED_BYTES - TRIMMED_HEADER_BYTES;

/// Returns a shorter input that trips exactly the same faults, and how long its replay took. Returns
/// `None` if the input is small already, or no cut was found in time.
pub(crate) fn trim(program: &Program, input: &Bytes) -> Option<(Bytes, Duration)> {
    // A transcript cannot be cut at arbitrary bytes. `cordon_replay::minimise` shortens those.
    if input.len() <= TRIMMED_BYTES || program.takes_transcripts() {
        return None;
    }
    let (whole, header) = (faults(program, input)?, trimmed_header(input));
    let evidence = |shorter: &[u8]| [&header, shorter].concat();
    let (began, mut took) = (Instant::now(), None);
    let shortest = shrink(input.clone(), |shorter| {
        let trial = Instant::now();
        if trial - began >= TRIM_FOR {
            return None;
        }
        let shorter = evidence(shorter);
        let (has_same_faults, takes) = (faults(program, &shorter)? == whole, trial.elapsed());
        // A witness has less time than this replay had, and the shorter the input, the less it has.
        let is_proved = |&(bug, ..): &(BugId, _, _)| program.proves(&shorter, bug).unwrap_or(false);
        let trips = has_same_faults && whole.iter().all(is_proved);
        if trips {
            took = Some(takes);
        }
        Some(trips)
    });
    // A cut that is shorter than the header would only make the evidence longer.
    Some((Bytes::from(evidence(&shortest)), took?)).filter(|it| it.0.len() < input.len())
}

/// The bug of each fault, and how far it reaches. A shorter overflow would pass for fixed on a build
/// that has only a larger buffer, and the upgrade would then depend on the one host that has the whole input.
fn faults(program: &Program, input: &[u8]) -> Option<BTreeSet<(BugId, bool, u64)>> {
    let faults = program.explain(input).ok()?.into_iter().filter(|fault| !fault.tolerated);
    Some(faults.map(|fault| (fault.bug, fault.write, fault.extent)).collect())
}

/// Shrinks an input that is too large to be sent as it is.
fn shrink(input: Bytes, trips: impl FnMut(&[u8]) -> Option<bool>) -> Bytes {
    if input.len() <= TRIMMED_BYTES {
        return input;
    }
    shrink_to(input, KEPT_BYTES, TRIMMED_BYTES / 4, trips)
}

/// Cuts parts of at least `cut_min` bytes out of an input of over `size` bytes, until it has no more than that.
/// Returns the last input that `trips` accepted, or `input`. It stops when `trips` returns `None`.
pub(crate) fn shrink_to(
    mut input: Bytes,
    size: usize,
    cut_min: usize,
    mut trips: impl FnMut(&[u8]) -> Option<bool>,
) -> Bytes {
    let without = |input: &[u8], start, end| Bytes::from([&input[..start], &input[end..]].concat());
    // Padding is usually one run at the end, at the start or in the middle, and these trials are cheap.
    for start in [size, 0, size / 2] {
        let shorter = without(&input, start, start + input.len() - size);
        match trips(&shorter) {
            Some(true) => return shorter,
            Some(false) => {}
            None => return input,
        }
    }
    // Cuts are powers of two, so that records of a fixed size usually stay aligned.
    let mut cut = input.len().next_power_of_two() / 2;
    while cut >= cut_min {
        let mut start = 0;
        while start < input.len() && input.len() > size {
            let shorter = without(&input, start, input.len().min(start + cut));
            match trips(&shorter) {
                Some(true) => input = shorter,
                Some(false) => start += cut,
                None => return input,
            }
        }
        cut /= 2;
    }
    input
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: usize = 4 << 20;

    /// Shrinks an input that needs each of the bytes at `places`. Returns its size, and the bytes replayed.
    fn shrunk(places: &[usize]) -> (usize, usize) {
        let (mut input, mut replayed) = (vec![0; SIZE], 0);
        places.iter().for_each(|&place| input[place] = 1);
        let trips = |input: &[u8]| input.iter().filter(|&&byte| byte == 1).count() == places.len();
        let input = shrink(input.into(), |shorter| {
            replayed += shorter.len();
            Some(trips(shorter))
        });
        assert!(trips(&input));
        (input.len(), replayed)
    }

    #[test]
    fn one_run_of_padding_goes_in_a_few_small_replays() {
        for places in [&[0][..], &[SIZE - 1], &[0, SIZE - 1]] {
            let (size, replayed) = shrunk(places);
            assert!(size == KEPT_BYTES && replayed <= 3 * TRIMMED_BYTES, "{places:?}");
        }
    }

    #[test]
    fn padding_around_and_between_the_parts_of_an_exploit_goes_too() {
        for places in [&[SIZE / 3][..], &[0, SIZE / 3, SIZE - 1]] {
            let (size, replayed) = shrunk(places);
            assert!(size <= KEPT_BYTES && replayed <= 10 * SIZE, "{places:?}: {size}, {replayed}");
        }
    }

    #[test]
    fn an_input_is_kept_if_it_is_small_or_needs_all_its_bytes_or_time_runs_out() {
        let (small, large) = (Bytes::from(vec![7; TRIMMED_BYTES]), Bytes::from(vec![7; 200_000]));
        assert_eq!(shrink(small.clone(), |_| unreachable!()), small);
        assert_eq!(shrink(large.clone(), |_| Some(false)), large);
        assert_eq!(shrink(large.clone(), |_| None), large);
    }
}
