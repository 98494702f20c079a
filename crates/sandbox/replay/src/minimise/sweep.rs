//! Finds the few parts that must stay among many, with few replays.

use std::collections::HashSet;

use bytes::Bytes;

use super::GaveUp;
use super::draft::Kept;

/// Goes through `parts`, and offers runs of them to `take`, which says whether it could do without that run. A run
/// doubles after each success and halves after each failure, so each part that stays has been offered alone.
///
/// The exception is a part that would give away nothing, because it has no `secret`, or the same as one that had to
/// stay. Once such a part has had to stay too, those like it that follow are not offered.
pub(super) fn sweep(
    parts: &[Kept],
    secrets: &[Vec<Bytes>],
    mut take: impl FnMut(&[usize]) -> Result<bool, GaveUp>,
) -> Result<(), GaveUp> {
    // Most faults need only the last part.
    let is_done = parts.len() > 2 && take(&parts[..parts.len() - 1].concat())?;
    let (mut at, mut step) = (if is_done { parts.len() - 1 } else { 0 }, 1);
    let mut known = HashSet::from([&[][..]]);
    while at < parts.len() {
        let run = &parts[at..parts.len().min(at + step)];
        if take(&run.concat())? {
            (at, step) = (at + run.len(), 2 * step);
        } else if run.len() > 1 {
            step = run.len() / 2;
        } else if known.insert(&secrets[at]) {
            at += 1;
        } else {
            at += secrets[at..].iter().take_while(|it| known.contains(&it[..])).count();
        }
    }
    Ok(())
}
