//! Compresses each large file of a bundle by itself, so that it has the same bytes in every build that has that file.
//!
//! Such a *piece* is one Zstandard frame. The bundle ends with a list of its pieces, in a frame that decoders skip. A
//! host that is fetching a build reads that list first, and copies the pieces that it has in other builds.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::sync::Mutex;

use crate::bundle::compress;

/// Smaller files compress better together, and cost little to fetch again.
const PIECE_BYTES_MIN: usize = 64 << 10;
/// Only the largest pieces are listed.
const PIECES_MAX: usize = 512;
const SKIPPABLE_FRAME: u32 = 0x184d_2a5c;
/// An item has the distance from the piece's start to the list's, the piece's length, and its BLAKE3 hash.
const ITEM_BYTES: usize = 4 + 4 + blake3::OUT_LEN;
/// The list ends with the number of its items, and then this.
const MARK: &[u8; 8] = b"pieces 1";
const FRAMING_BYTES: usize = 4 + 4 + 4 + MARK.len();
const THREADS_MAX: usize = 8;

/// This many bytes from a bundle's end have all of its list.
pub const PIECE_LIST_BYTES_MAX: usize = FRAMING_BYTES + PIECES_MAX * ITEM_BYTES;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// Where it is in the bundle.
    pub range: Range<u32>,
    pub hash: [u8; blake3::OUT_LEN],
}

/// Returns the `files` compressed, end to end, and then the list.
pub(crate) fn pack(files: &[&[u8]]) -> io::Result<Vec<u8>> {
    let is_small = |file: &[u8]| file.len() < PIECE_BYTES_MIN;
    let runs = Vec::from_iter(files.chunk_by(|left, right| is_small(left) && is_small(right)));
    let (mut packed, mut pieces) = (Vec::new(), Vec::new());
    for (run, frame) in runs.iter().zip(compress_all(&runs)) {
        let start = packed.len();
        packed.extend(frame?);
        pieces.extend((!is_small(run[0])).then_some(start..packed.len()));
    }
    pieces.sort_by_key(|it| Reverse(it.len()));
    pieces.truncate(PIECES_MAX);
    let word = |number: usize| (number as u32).to_le_bytes();
    let mut list = SKIPPABLE_FRAME.to_le_bytes().to_vec();
    list.extend(word(pieces.len() * ITEM_BYTES + 4 + MARK.len()));
    for piece in &pieces {
        list.extend([word(packed.len() - piece.start), word(piece.len())].as_flattened());
        list.extend(blake3::hash(&packed[piece.clone()]).as_bytes());
    }
    packed.extend([&list[..], &word(pieces.len()), MARK].concat());
    Ok(packed)
}

fn compress_all(runs: &[&[&[u8]]]) -> Vec<io::Result<Vec<u8>>> {
    let mut frames = Vec::from_iter(runs.iter().map(|_| Ok(Vec::new())));
    let left = Mutex::new(runs.iter().zip(&mut frames));
    let work = || {
        while let Some((run, frame)) = left.lock().ok().and_then(|mut it| it.next()) {
            *frame = match run {
                [only] => compress(*only),
                several => compress(&several.concat()[..]),
            };
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    std::thread::scope(|scope| {
        // This thread does the work of any that the system refuses.
        (1..threads).for_each(|_| _ = std::thread::Builder::new().spawn_scoped(scope, work));
        work();
    });
    frames
}

/// The pieces of a bundle of this many `bytes`, which ends in `tail`. One that was built before 0.4.0 has none.
pub fn pieces(tail: &[u8], bytes: u32) -> Vec<Piece> {
    let read = || {
        let (before, count) = tail.strip_suffix(MARK)?.split_last_chunk()?;
        let count = Some(u32::from_le_bytes(*count) as usize).filter(|&it| it <= PIECES_MAX)?;
        let items = &before[before.len().checked_sub(count * ITEM_BYTES)?..];
        let list_start = bytes.checked_sub((items.len() + FRAMING_BYTES) as u32)?;
        let piece = |item: &[u8]| {
            let word = |at: usize| Some(u32::from_le_bytes(*item[at..].first_chunk()?));
            let (distance, length) = (word(0)?, word(4)?);
            let start = list_start.checked_sub(distance).filter(|_| length <= distance)?;
            Some(Piece { range: start..start + length, hash: *item.last_chunk()? })
        };
        items.chunks(ITEM_BYTES).map(piece).collect::<Option<_>>()
    };
    read().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u8, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn a_large_file_is_the_same_piece_in_any_bundle_and_the_files_decode_as_one() {
        let [shared, own, small] =
            [(1, 300_000), (2, 100_000), (3, 99)].map(|it| noise(it.0, it.1));
        let lists: [&[&[u8]]; 2] = [&[&small, &shared], &[&own, &small, &[], &shared, &small]];
        let [first, second] = lists.map(|files| {
            let bundle = [&b"head"[..], &pack(files).unwrap()].concat();
            assert_eq!(zstd::decode_all(&bundle[4..]).unwrap(), files.concat());
            let found = pieces(&bundle[bundle.len() - 200..], bundle.len() as u32);
            for Piece { range, hash } in &found {
                assert_eq!(blake3::hash(&bundle[range.start as usize..range.end as usize]), *hash);
            }
            found
        });
        assert_eq!((first.len(), second.len(), first[0].hash), (1, 2, second[0].hash));
    }

    #[test]
    fn no_damaged_list_names_bytes_outside_its_bundle() {
        let bundle = pack(&[&noise(1, 70_000)]).unwrap();
        for (at, value) in (0..60).flat_map(|at| [(at, 0), (at, 1), (at, 255)]) {
            let mut tail = bundle[bundle.len() - 60..].to_vec();
            tail[at] = value;
            for bytes in [0, 59, bundle.len() as u32] {
                assert!(pieces(&tail, bytes).iter().all(|it| it.range.end <= bytes));
            }
        }
    }
}
