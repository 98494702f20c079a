//! A bundle's file, of which the largest [pieces](crate::pieces) may be shared with other bundles.
//!
//! Such a file has a hole for each. A folder beside it has the piece, under the number of its first byte, as a hard link
//! into a pool. So a bundle needs nothing but its own two names, and the pool's count of links says what is in use.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::pieces::{PIECE_LIST_BYTES_MAX, Piece, pieces};

/// A smaller piece is not worth a file of its own.
const SHARED_BYTES_MIN: usize = 4 << 20;
const POOL: &str = "pool";
const COPY_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct StoredFile {
    file: Arc<File>,
    /// They are opened for each read, so that they take no descriptors.
    shared: Arc<[(Range<u64>, PathBuf)]>,
}

impl From<File> for StoredFile {
    fn from(file: File) -> Self {
        Self { file: file.into(), shared: Arc::default() }
    }
}

impl StoredFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let part = |entry: fs::DirEntry| {
            let start: u64 = entry.file_name().to_str()?.parse().ok()?;
            Some((start..start.checked_add(entry.metadata().ok()?.len())?, entry.path()))
        };
        let entries = fs::read_dir(Self::folder(path)).into_iter().flatten().flatten();
        Ok(Self { file: File::open(path)?.into(), shared: entries.filter_map(part).collect() })
    }

    /// Where the shared pieces of the file at `path` are.
    pub fn folder(path: &Path) -> PathBuf {
        path.with_extension("pieces")
    }

    pub fn bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// The file that has the byte `at`, its offset there, and where the bytes that this file has end.
    pub fn locate(&self, at: u64) -> io::Result<(Arc<File>, u64, u64)> {
        if let Some((range, path)) = self.shared.iter().find(|it| it.0.contains(&at)) {
            return Ok((File::open(path)?.into(), at - range.start, range.end));
        }
        let next = self.shared.iter().map(|it| it.0.start).filter(|&it| it > at).min();
        Ok((self.file.clone(), at, next.unwrap_or(u64::MAX)))
    }

    pub fn reader(&self, from: u64) -> impl Read + use<> {
        Reader(self.clone(), from)
    }

    pub fn read_exact_at(&self, into: &mut [u8], at: u64) -> io::Result<()> {
        self.reader(at).read_exact(into)
    }

    pub fn pieces(&self) -> Vec<Piece> {
        let bytes = self.bytes().unwrap_or(0);
        let start = bytes.saturating_sub(PIECE_LIST_BYTES_MAX as u64);
        let mut tail = vec![0; (bytes - start) as usize];
        self.read_exact_at(&mut tail, start).map_or(Vec::new(), |()| pieces(&tail, bytes as u32))
    }

    /// Puts the large pieces of a whole file in the pool beside `path`, durably, and leaves holes in their place. The
    /// file itself must not be in use, and gets that path afterwards.
    pub fn share(file: &File, path: &Path) -> io::Result<()> {
        let whole = Self::from(file.try_clone()?);
        let (folder, pool) = (Self::folder(path), path.with_file_name(POOL));
        for Piece { range, hash } in whole.pieces() {
            let (start, length) = (u64::from(range.start), range.len() as u64);
            let own = || whole.reader(start).take(length);
            // The list is only the build's own word.
            if range.len() < SHARED_BYTES_MIN || hash_of(own())? != hash {
                continue;
            }
            [&folder, &pool].into_iter().try_for_each(fs::create_dir_all)?;
            let pooled = pool.join(blake3::Hash::from(hash).to_string());
            let (link, draft) = (folder.join(start.to_string()), folder.join("draft"));
            _ = fs::remove_file(&draft);
            let is_linked = fs::hard_link(&pooled, &draft).is_ok();
            if !(is_linked && hash_of(File::open(&draft)?).is_ok_and(|it| it == hash)) {
                _ = fs::remove_file(&draft);
                let mut copy = io::BufWriter::with_capacity(COPY_BYTES, File::create_new(&draft)?);
                io::copy(&mut own(), &mut copy)?;
                copy.into_inner()?.sync_all()?;
                _ = fs::remove_file(&pooled);
                _ = fs::hard_link(&draft, &pooled);
            }
            fs::rename(&draft, link)?;
            // A rename does nothing if both names are of one file.
            _ = fs::remove_file(&draft);
            File::open(&folder)?.sync_all()?;
            let flags =
                rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
            // If the file system cannot do this, the piece is only stored twice.
            _ = rustix::fs::fallocate(file, flags, start, length);
        }
        Ok(())
    }

    /// Deletes a bundle, and each piece in the pool that no other has.
    pub fn remove(path: &Path) -> io::Result<()> {
        fs::remove_file(path)?;
        _ = fs::remove_dir_all(Self::folder(path));
        let pooled = fs::read_dir(path.with_file_name(POOL)).into_iter().flatten().flatten();
        let mut unused = pooled.filter(|it| it.metadata().is_ok_and(|it| it.nlink() == 1));
        unused.try_for_each(|it| fs::remove_file(it.path()))
    }
}

fn hash_of(bytes: impl Read) -> io::Result<[u8; blake3::OUT_LEN]> {
    Ok(blake3::Hasher::new().update_reader(bytes)?.finalize().into())
}

struct Reader(StoredFile, u64);

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let (file, offset, end) = self.0.locate(self.1)?;
        let room = (end - self.1).min(into.len() as u64) as usize;
        file.read_at(&mut into[..room], offset).inspect(|&it| self.1 += it as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_piece_is_stored_once_is_replaced_if_damaged_and_goes_with_its_last_bundle() {
        let (folder, mut large) = (tempfile::tempdir().unwrap(), vec![0; SHARED_BYTES_MIN + 99]);
        blake3::Hasher::new().finalize_xof().fill(&mut large);
        let store = |name: &str| {
            let bundle = crate::pieces::pack(&[name.as_bytes(), &large]).unwrap();
            let path = folder.path().join(name);
            fs::write(&path, &bundle).unwrap();
            StoredFile::share(&File::options().read(true).write(true).open(&path).unwrap(), &path)
                .unwrap();
            let mut read = Vec::new();
            StoredFile::open(&path).unwrap().reader(0).read_to_end(&mut read).unwrap();
            assert!(read == bundle && path.metadata().unwrap().blocks() < 100);
            path
        };
        let pooled = || {
            Vec::from_iter(
                fs::read_dir(folder.path().join(POOL)).unwrap().map(|it| it.unwrap().path()),
            )
        };
        let paths = ["first", "second"].map(store);
        assert_eq!(Vec::from_iter(pooled().iter().map(|it| it.metadata().unwrap().nlink())), [3]);
        File::options().write(true).open(&pooled()[0]).unwrap().write_at(b"damage", 9).unwrap();
        let third = store("third");
        paths.iter().for_each(|it| StoredFile::remove(it).unwrap());
        assert_eq!(pooled().len(), 1);
        StoredFile::remove(&third).unwrap();
        assert!(pooled().is_empty());
    }
}
