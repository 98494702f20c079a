//! Keeps the link's notes on peers' clocks, even if the key folder's disk is full.
//!
//! A peer's messages wait until its note is saved. So if the usual file cannot be replaced, the notes go into a spare
//! file, whose space was reserved earlier. Its halves take turns, so that a torn write loses no earlier notes.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cordon_ledger::{Digest, decode_start, encode};

use crate::files::replace::{create, replace};

const USUAL: &str = "fast-clocks";
const SPARE: &str = "spare-clocks";
/// Two copies of the notes on about 900 peers.
const SPARE_BYTES: usize = 64 << 10;
const HALF_BYTES: usize = SPARE_BYTES / 2;

/// A half counts only beside the very contents of the usual file that it was written to replace.
fn check(usual: &[u8], number: u64, notes: &[u8]) -> Digest {
    Digest::of("cordon spare clocks", &(usual, number, notes))
}

/// The usual file's contents, and the newest notes with their number, which is 0 for those contents.
fn read(folder: &Path) -> (Vec<u8>, (u64, Vec<u8>)) {
    let [usual, spare] = [USUAL, SPARE].map(|it| fs::read(folder.join(it)).unwrap_or_default());
    let intact = |half: &[u8]| {
        let (found, number, notes): (Digest, u64, Vec<u8>) = decode_start(half)?;
        (found == check(&usual, number, &notes)).then_some((number, notes))
    };
    let newest = spare.chunks(HALF_BYTES).filter_map(intact).max().unwrap_or((0, usual.clone()));
    (usual, newest)
}

pub(super) fn load(folder: &Path) -> Vec<u8> {
    read(folder).1.1
}

pub(super) fn save(folder: &Path, notes: &[u8]) -> io::Result<()> {
    let spare = folder.join(SPARE);
    let Err(error) = replace(&folder.join(USUAL), &[notes], true) else {
        if !spare.exists() {
            replace(&spare, &[&vec![0; SPARE_BYTES]], true).ok();
        }
        return Ok(());
    };
    let (usual, (last, _)) = read(folder);
    let half = encode(&(check(&usual, last + 1, notes), last + 1, notes));
    if half.len() > HALF_BYTES || !spare.exists() {
        return Err(error);
    }
    let file = create(&spare, false)?;
    file.write_all_at(&half, last % 2 * HALF_BYTES as u64)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_whole_notes_are_read_back_wherever_they_were_saved() -> io::Result<()> {
        let home = tempfile::tempdir()?;
        let (folder, obstacle) = (home.path(), home.path().join("fast-clocks.next"));
        save(folder, b"first")?;
        fs::create_dir(&obstacle)?;
        for notes in ["second", "third", "fourth"] {
            save(folder, notes.as_bytes())?;
            assert_eq!(load(folder), notes.as_bytes());
        }
        create(&folder.join(SPARE), false)?.write_all_at(b"torn", 34)?;
        assert_eq!(load(folder), b"third");
        fs::remove_dir(&obstacle)?;
        save(folder, b"fifth")?;
        assert_eq!(load(folder), b"fifth");
        Ok(())
    }
}
