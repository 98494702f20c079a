//! What a crash does to a host's disk.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use rand::{Rng, RngExt, seq::IndexedRandom};

use crate::scenario::Disk;

/// Damages the append-only store, which is the largest file in `data`, and returns how much of it
/// is still known to be synced. `synced` is its length at the last sync. `earlier` holds its synced
/// lengths at earlier times: a copy made then is a prefix of the file now.
pub fn harm(
    data: &Path,
    disk: Disk,
    synced: u64,
    earlier: &[u64],
    rng: &mut impl Rng,
) -> Result<u64> {
    let files = fs::read_dir(data).into_iter().flatten().flatten();
    let Some(file) = files.max_by_key(|file| file.metadata().map_or(0, |meta| meta.len())) else {
        return Ok(0);
    };
    let file = OpenOptions::new().read(true).write(true).open(file.path())?;
    let length = file.metadata()?.len();
    let synced = synced.min(length);
    let kept = match disk {
        Disk::Kept => length,
        // Half of the time, keep part of the unsynced tail, so that the file ends within a record.
        Disk::UnsyncedLost if rng.random() => rng.random_range(synced..=length),
        Disk::UnsyncedLost => synced,
        Disk::Old => {
            let older: Vec<_> = earlier.iter().filter(|&&mark| mark < synced).collect();
            older.choose(rng).map_or(0, |mark| **mark)
        }
        Disk::Empty => {
            fs::remove_dir_all(data)?;
            fs::create_dir(data)?;
            return Ok(0);
        }
        Disk::Corrupt => {
            for _ in 0..rng.random_range(1..=4).min(length) {
                let (offset, mut byte) = (rng.random_range(0..length), [0]);
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ rng.random_range(1..=u8::MAX)], offset)?;
            }
            length
        }
    };
    file.set_len(kept)?;
    Ok(kept.min(synced))
}

/// The space that a file or folder takes.
pub fn kilobytes(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().map(|it| kilobytes(&it.path()));
    path.metadata().map_or(0, |it| it.blocks() / 2) + inside.sum::<u64>()
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn each_kind_of_disk_loses_what_it_should_and_no_more() {
        for seed in 0..50 {
            let after = |disk| {
                let data = tempfile::tempdir().unwrap();
                fs::write(data.path().join("log"), [7; 100]).unwrap();
                harm(data.path(), disk, 60, &[20, 40, 60], &mut StdRng::seed_from_u64(seed))
                    .unwrap();
                fs::read(data.path().join("log")).ok()
            };
            assert_eq!(after(Disk::Kept).unwrap(), [7; 100]);
            assert!((60..=100).contains(&after(Disk::UnsyncedLost).unwrap().len()));
            assert!([20, 40].contains(&after(Disk::Old).unwrap().len()));
            assert_eq!(after(Disk::Empty), None);
            assert_ne!(after(Disk::Corrupt).unwrap(), [7; 100]);
        }
    }
}
