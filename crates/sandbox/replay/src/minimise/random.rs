//! Overwrites the random bytes that a fault does not need. A server may draw many clients' tokens in one call.

use cordon_native::Event;

use super::overwrite::Patch;
use super::{GaveUp, Search};

/// They are tried in blocks of this size, since a fault that needs one byte of a token needs them all.
const BLOCK_BYTES: usize = 4;

/// The stand-ins look random, since a server may draw again until its bytes are in range or unlike any earlier ones.
fn blocks(at: usize, bytes: &[u8]) -> Vec<Patch> {
    let mut made_up = vec![0; bytes.len()];
    blake3::Hasher::new().update(&(at as u64).to_le_bytes()).finalize_xof().fill(&mut made_up);
    let blocks = made_up.chunks(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES));
    blocks
        .map(|(block, offset)| Patch { places: vec![(at, offset)], bytes: block.into() })
        .collect()
}

impl Search<'_> {
    pub(super) fn overwrite_random_bytes(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let patches = kept.iter().flat_map(|at| match &self.draft.events[*at] {
            event @ Event::Random { bytes } if event.note_kind().is_none() => blocks(*at, bytes),
            _ => Vec::new(),
        });
        self.patch(kept, &Vec::from_iter(patches))
    }
}
