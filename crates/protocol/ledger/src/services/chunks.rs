//! Checks a module chunk by chunk, against the digest that the log gives for the whole.
//!
//! BLAKE3 hashes a file as a binary tree. A chunk's size is a power of two, so each chunk is a subtree,
//! and the hashes of all the chunks lead to the file's digest.

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};

use crate::limits::MODULE_CHUNK_BYTES;
use crate::{Digest, Module};

/// The hash of each chunk of `file`. A file of one chunk needs none, and is checked by its digest.
pub fn chunk_hashes(file: &[u8]) -> Vec<Digest> {
    (0..).zip(file.chunks(MODULE_CHUNK_BYTES)).map(|(number, it)| chunk_hash(number, it)).collect()
}

/// `chunk` must be neither empty nor longer than a chunk.
pub fn chunk_hash(number: u32, chunk: &[u8]) -> Digest {
    let offset = u64::from(number) * MODULE_CHUNK_BYTES as u64;
    Digest(blake3::Hasher::new().set_input_offset(offset).update(chunk).finalize_non_root())
}

/// The two subtrees over at least two `hashes`. The left one is the largest that is complete.
fn subtrees(hashes: &[Digest]) -> [ChainingValue; 2] {
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    [left, right].map(|side| match side {
        [only] => only.0,
        _ => {
            let [left, right] = subtrees(side);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

impl Module {
    pub fn chunks(&self) -> u32 {
        self.bytes.div_ceil(MODULE_CHUNK_BYTES as u32).max(1)
    }

    /// Whether `hashes` are those of this module's chunks, of which there must be several.
    pub fn has_chunk_hashes(&self, hashes: &[Digest]) -> bool {
        hashes.len() > 1 && hashes.len() == self.chunks() as usize && {
            let [left, right] = subtrees(hashes);
            merge_subtrees_root(&left, &right, Mode::Hash) == self.digest.0
        }
    }

    /// Whether `bytes` are the chunk with this number. `hashes` must have been checked, or be empty.
    pub fn has_chunk(&self, hashes: &[Digest], number: u32, bytes: &[u8]) -> bool {
        let left = u64::from(self.bytes).checked_sub(u64::from(number) * MODULE_CHUNK_BYTES as u64);
        if left.map(|left| left.min(MODULE_CHUNK_BYTES as u64)) != Some(bytes.len() as u64) {
            return false;
        }
        match hashes.get(number as usize) {
            Some(&hash) => chunk_hash(number, bytes) == hash,
            None => self.chunks() == 1 && number == 0 && Digest::of_bytes(bytes) == self.digest,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_true_chunks_of_a_file_of_any_length_pass_and_no_others() {
        let lengths = (1..10).flat_map(|n| [-1, 0, 1].map(|by| n * MODULE_CHUNK_BYTES as i32 + by));
        for length in lengths {
            let file: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let (digest, bytes) = (Digest::of_bytes(&file), length as u32);
            let module = Module { name: "toy".into(), digest, bytes };
            let mut hashes = chunk_hashes(&file);
            assert_eq!(module.has_chunk_hashes(&hashes), module.chunks() > 1);
            hashes.retain(|_| module.chunks() > 1);
            for (number, chunk) in (0..).zip(file.chunks(MODULE_CHUNK_BYTES)) {
                assert!(module.has_chunk(&hashes, number, chunk));
                assert!(!module.has_chunk(&hashes, number + 1, chunk));
                assert!(!module.has_chunk(&hashes, number, &vec![255; chunk.len()]));
            }
            assert!(!module.has_chunk(&hashes, module.chunks(), &[]));
            hashes.reverse();
            assert!(!module.has_chunk_hashes(&hashes));
        }
    }
}
