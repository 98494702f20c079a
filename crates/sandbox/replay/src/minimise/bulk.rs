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

impl Search<'_> {
    /// Leaves enough of these patches to the last step that no value can hide between them.
    pub(super) fn defer_probes(&mut self, mut patches: Vec<Patch>) {
        patches.sort_by_key(|it| it.places[0]);
        let (mut patches, mut probe_end) = (patches.into_iter().peekable(), None);
        while let Some(patch) = patches.next() {
            let next = patches.peek().map(|it| it.places[0]);
            let is_in_gap = probe_end.zip(next).is_some_and(|((read, end), (at, offset))| {
                at == read && offset < end + PROBE_EVERY_BYTES
            });
            if is_in_gap && patch.places.len() == 1 {
                self.untried
                    .push(Untried { surroundings: surroundings(&self.draft, &patch), patch });
            } else {
                probe_end = Some((patch.places[0].0, patch.places[0].1 + patch.bytes.len()));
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
