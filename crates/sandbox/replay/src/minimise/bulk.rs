//! Saves three trials in four where thousands of bytes in a row seem needed, as behind a checksum.
//!
//! A spare value may lie anywhere among them, and only a trial that changes nothing else can find it. So every fourth
//! byte is tried, and the bytes between two of those are tried once either has turned out to be spare.

use bytes::Bytes;

use super::Search;
use super::draft::Draft;
use super::overwrite::Patch;
use super::tagged::PROBE_EVERY_BYTES;

/// Up to this many parts are always tried one by one.
pub(super) const TRIED_PARTS_MAX: usize = 2048;

/// A patch that needs no trial for as long as the bytes around it stay.
#[derive(Clone)]
pub(super) struct Untried {
    pub patch: Patch,
    surroundings: Bytes,
}

fn surroundings(draft: &Draft, patch: &Patch) -> Bytes {
    let ((at, offset), reach) = (patch.places[0], PROBE_EVERY_BYTES);
    let read = draft.contents(at);
    read.slice(offset.saturating_sub(reach)..read.len().min(offset + reach))
}

/// Says of each patch whether it lies in a short gap after one that is tried. They are in order, and may overlap.
fn gaps(patches: &[Patch]) -> Vec<bool> {
    let mut probe_end = None;
    let is_in_gap = |(nth, patch): (usize, &Patch)| {
        let next = patches.get(nth + 1).map(|it| it.places[0]);
        let (at, offset) = patch.places[0];
        // A long probe that is needed says nothing of the parts inside it.
        let is_in_gap = probe_end.zip(next).is_some_and(|((read, end), next)| {
            next.0 == read && next.1 < end + PROBE_EVERY_BYTES && offset >= end
        }) && patch.places.len() == 1;
        if !is_in_gap {
            probe_end = Some((at, offset + patch.bytes.len()));
        }
        is_in_gap
    };
    patches.iter().enumerate().map(is_in_gap).collect()
}

impl Search<'_> {
    /// Leaves enough of these patches to the last step that no value can hide between them.
    pub(super) fn defer_probes(&mut self, mut patches: Vec<Patch>) {
        patches.sort_by_key(|it| it.places[0]);
        for (is_in_gap, patch) in gaps(&patches).into_iter().zip(patches) {
            if is_in_gap {
                self.untried
                    .push(Untried { surroundings: surroundings(&self.draft, &patch), patch });
            } else {
                self.defer([patch]);
            }
        }
    }

    /// Leaves to the last step each untried patch beside which something has changed.
    pub(super) fn open_gaps(&mut self) {
        let is_open = |it: &mut Untried| surroundings(&self.draft, &it.patch) != it.surroundings;
        let opened = Vec::from_iter(self.untried.extract_if(.., is_open).map(|it| it.patch));
        self.defer(opened);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_fourth_byte_is_tried_even_inside_a_longer_patch() {
        let patch = |offset, length| Patch { places: vec![(0, offset)], bytes: vec![0; length] };
        let tried_bytes = |patches: &[Patch]| {
            let all = gaps(patches).into_iter().zip(patches);
            let tried = all.filter(|(is_in_gap, it)| !is_in_gap && it.bytes.len() == 1);
            Vec::from_iter(tried.map(|(_, it)| it.places[0].1))
        };
        let mut patches = Vec::from_iter((0..17).map(|offset| patch(offset, 1)));
        assert_eq!(tried_bytes(&patches), [0, 4, 8, 12, 16]);
        patches.insert(0, patch(0, 17));
        assert_eq!(tried_bytes(&patches), [0, 4, 8, 12, 16]);
    }
}
