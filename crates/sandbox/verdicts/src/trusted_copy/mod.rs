//! Copies of files in the code cache, which are made once on each machine and then used by every host on
//! it. Hosts map them from memory, and not from the disk (see [`resident`]).
//!
//! Whoever can write to the cache can run code as the host, so it must be as private as the host's
//! keys. The hash at the end of each file only detects damage.

mod resident;
mod source;

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use cordon_replay::StoredFile;
use memmap2::{Mmap, MmapOptions};

use crate::Error;

const HASH_BYTES: usize = blake3::OUT_LEN;

/// A file's contents as they were when they were hashed.
///
/// A file outside the cache must not be mapped. Whoever changed it in place would change what the
/// host had already checked, and truncating it, as `cp` does, would kill the host with SIGBUS.
pub struct TrustedCopy {
    /// The contents, followed by their hash.
    map: Mmap,
    /// Other hosts can share the copy while this is open.
    _file: File,
    path: PathBuf,
    digest: blake3::Hash,
}

impl TrustedCopy {
    /// Copies a file into the cache in `folder`, unless that has its contents already.
    pub fn of(original: &Path, folder: &Path) -> Result<TrustedCopy, Error> {
        let all = |file: &mut dyn Read| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).map(|_| bytes).map_err(Error::file(original))
        };
        let copy = Self::of_part(original, folder, "copy", all)?;
        if !copy.map.ends_with(copy.digest.as_bytes()) {
            return Err(changed(original));
        }
        Ok(copy)
    }

    /// Like [`TrustedCopy::of`], but keeps only what `part` returns. The digest is that of the whole file.
    pub fn of_part(
        original: &Path,
        folder: &Path,
        extension: &str,
        part: impl FnOnce(&mut dyn Read) -> Result<Vec<u8>, Error>,
    ) -> Result<TrustedCopy, Error> {
        let read = || StoredFile::open(original).map(|it| it.reader(0));
        let hash = || Ok(blake3::Hasher::new().update_reader(read()?)?.finalize());
        let began = SystemTime::now();
        let (digest, file) = find_checked(original, folder, extension, began).unzip();
        let version = source::version(original);
        let known = digest.or_else(|| source::known_digest(original, folder, version.as_deref()?));
        let digest = known.map_or_else(hash, Ok).map_err(Error::file(original))?;
        let path = folder.join(format!("{digest}.{extension}"));
        let make = || {
            let file = read().map_err(Error::file(original))?;
            let mut reader = Hashed(file, blake3::Hasher::new());
            let (bytes, Hashed(rest, mut hasher)) = (part(&mut reader), reader);
            hasher.update_reader(rest).map_err(Error::file(original))?;
            if hasher.finalize() == digest { bytes } else { Err(changed(original)) }
        };
        let file = file.map_or_else(|| open(&path, (original, began), make), Ok)?;
        let map = map(&file).map_err(Error::file(&path))?;
        if known.is_none() && source::named_digest(original) == Some(digest) {
            // Without the note, the next start hashes the file again.
            _ = version.map(|it| fs::write(source::note(&path), it));
        }
        Ok(TrustedCopy { map, _file: file, path, digest })
    }

    pub fn digest(&self) -> blake3::Hash {
        self.digest
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }
}

/// Hashes what is read from a file.
struct Hashed<R>(R, blake3::Hasher);

impl<R: Read> Read for Hashed<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into).inspect(|&length| _ = self.1.update(&into[..length]))
    }
}

fn changed(original: &Path) -> Error {
    Error::file(original)(io::Error::other("it changed while it was read"))
}

impl AsRef<[u8]> for TrustedCopy {
    fn as_ref(&self) -> &[u8] {
        &self.map[..self.map.len() - HASH_BYTES]
    }
}

/// The digest of `original` and its copy, if a running host has checked them, and no file has changed since.
fn find_checked(
    original: &Path,
    folder: &Path,
    extension: &str,
    now: SystemTime,
) -> Option<(blake3::Hash, File)> {
    let paths = match source::named_digest(original) {
        Some(digest) => vec![folder.join(format!("{digest}.{extension}"))],
        None => fs::read_dir(folder).ok()?.flatten().map(|entry| entry.path()).collect(),
    };
    paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == extension)).find_map(
        |path| {
            let digest = path.file_stem()?.to_str()?.parse().ok()?;
            let (copy, stamp) = resident::offered(&path)?;
            (resident::stamp(&copy, [original, &path], now)? == stamp).then_some((digest, copy))
        },
    )
}

/// Opens a copy in memory of a file of the cache, and calls `make` for its contents if the file is
/// missing or damaged. If the disk is full or read-only, the file is made again at the next start.
/// The caller `began` to read the `original` at that time.
fn open(
    path: &Path,
    (original, began): (&Path, SystemTime),
    make: impl FnOnce() -> Result<Vec<u8>, Error>,
) -> Result<File, Error> {
    if let Some(shared) = open_shared(path) {
        return Ok(shared);
    }
    let lock = lock(path);
    if let Some(shared) = open_shared(path) {
        return Ok(shared);
    }
    let file = match load(path) {
        Some(file) => file,
        None => {
            let mut bytes = make()?;
            bytes.extend(blake3::hash(&bytes).as_bytes());
            if lock.is_ok() {
                save(path, &bytes).ok();
            }
            let copy = resident::copy(&bytes[..], bytes.len() as u64);
            copy.or_else(|error| load(path).ok_or(error)).map_err(Error::file(path))?
        }
    };
    let stamp = resident::stamp(&file, [original, path], began).unwrap_or_default();
    lock.and_then(|_held| resident::offer(&file, path, &stamp)).ok();
    Ok(file)
}

/// Opens the copy that another host has made, if it is the same as the intact file on the disk.
fn open_shared(path: &Path) -> Option<File> {
    let (shared, saved) = (resident::offered(path)?.0, File::open(path).ok()?);
    let has_same_size = shared.metadata().ok()?.len() == saved.metadata().ok()?.len();
    (has_same_size && checked_hash(&shared)? == checked_hash(&saved)?).then_some(shared)
}

/// Copies an intact file into memory. If a limit or a policy forbids that, it returns the file itself.
fn load(path: &Path) -> Option<File> {
    let saved = File::open(path).ok()?;
    let file = resident::copy(&saved, saved.metadata().ok()?.len()).unwrap_or(saved);
    checked_hash(&file).map(|_| file)
}

/// The hash at the end of a file, if the rest matches it.
fn checked_hash(mut file: &File) -> Option<blake3::Hash> {
    let (size, mut hash) =
        (file.metadata().ok()?.len().checked_sub(HASH_BYTES as u64)?, [0; HASH_BYTES]);
    file.read_exact_at(&mut hash, size).and_then(|()| file.rewind()).ok()?;
    let actual = blake3::Hasher::new().update_reader(file.take(size)).ok()?.finalize();
    (actual == hash).then_some(actual)
}

/// A file of the cache, and the notes about it.
pub fn with_note(path: PathBuf) -> Vec<PathBuf> {
    let source = Some(source::note(&path)).filter(|it| it.exists());
    [resident::note(&path), path].into_iter().chain(source).collect()
}

/// Locks a file of the cache, which waits for any other host that is making or copying the same file.
fn lock(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let lock = File::create(path.with_extension("lock"))?;
    lock.lock()?;
    Ok(lock)
}

/// Saves a file by renaming a new one over it, because other hosts may be reading the old one.
fn save(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let saved = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path));
    saved.inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Maps a file that [`open`] has returned. Older kernels allow only a private mapping of a sealed file,
/// but its pages are shared all the same. Any other file is read into this process's own memory.
#[expect(unsafe_code)]
fn map(file: &File) -> io::Result<Mmap> {
    if !resident::is_sealed(file) {
        let mut own = MmapOptions::new().len(file.metadata()?.len() as usize).map_anon()?;
        return file.read_exact_at(&mut own, 0).and_then(|()| own.make_read_only());
    }
    // SAFETY: a sealed file cannot change.
    unsafe { MmapOptions::new().map_copy_read_only(file) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    fn open_as(path: &Path, contents: &[u8]) -> File {
        let file = open(path, (path, SystemTime::now()), || Ok(contents.to_vec())).unwrap();
        assert!(map(&file).unwrap().starts_with(contents));
        file
    }

    #[test]
    fn hosts_share_one_copy_which_outlasts_the_file_on_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a.code");
        let [first, second] = [(); 2].map(|()| open_as(&path, b"code"));
        assert_eq!(first.metadata().unwrap().ino(), second.metadata().unwrap().ino());
        fs::write(&path, b"").unwrap();
        assert_eq!(second.metadata().unwrap().len(), 4 + HASH_BYTES as u64);
        assert!(first.set_len(0).is_err() && first.write_all_at(b"x", 0).is_err());
    }

    #[test]
    fn a_copy_needs_no_hashing_only_while_it_is_open_and_its_files_are_old_and_unchanged() {
        let later = SystemTime::now() + std::time::Duration::from_secs(86_400);
        let is_found = |began, meddle: &dyn Fn([&Path; 2], &mut File)| {
            let folder = tempfile::tempdir().unwrap();
            let (original, digest) = (folder.path().join("roster"), blake3::hash(b"code"));
            let path = folder.path().join(format!("{digest}.copy"));
            fs::write(&original, b"code").unwrap();
            let mut copy = open(&path, (&original, began), || Ok(b"code".into())).unwrap();
            meddle([&original, &path], &mut copy);
            let found = find_checked(&original, folder.path(), "copy", later);
            found.inspect(|it| assert_eq!(it.0, digest)).is_some()
        };
        assert!(is_found(later, &|_, _| {}));
        assert!(!is_found(SystemTime::now(), &|_, _| {}));
        for file in 0..2 {
            assert!(!is_found(later, &|files, _| fs::write(files[file], b"other").unwrap()));
        }
        let reuse_descriptor = |_: [&Path; 2], copy: &mut File| {
            let other = resident::copy(&b"other"[..], 5).unwrap();
            let mut descriptor = std::mem::replace(copy, other).into();
            rustix::io::dup2(&*copy, &mut descriptor).unwrap();
            *copy = descriptor.into();
        };
        assert!(!is_found(later, &reuse_descriptor));
    }

    #[test]
    fn a_file_that_is_named_by_its_digest_is_hashed_again_only_once_it_has_changed() {
        let (folder, contents) = (tempfile::tempdir().unwrap(), vec![7; 1 << 20]);
        let digest = blake3::hash(&contents);
        let (original, cache) =
            (folder.path().join(format!("{digest}.module")), folder.path().join("cache"));
        let bytes_read = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
            counts.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
        };
        let load = || {
            let before = bytes_read();
            let copy = TrustedCopy::of_part(&original, &cache, "head", |it| {
                let mut head = vec![0; 9];
                it.read_exact(&mut head).unwrap();
                Ok(head)
            });
            (copy.unwrap().digest() == digest, bytes_read() - before >= 1 << 20)
        };
        fs::write(&original, &contents).unwrap();
        assert_eq!([load(), load()], [(true, true), (true, false)]);
        fs::write(folder.path().join("other"), vec![8; 1 << 20]).unwrap();
        fs::rename(folder.path().join("other"), &original).unwrap();
        assert_eq!([load(), load()], [(false, true), (false, true)]);
    }

    #[test]
    fn a_note_that_leads_to_other_contents_or_to_nothing_is_ignored() {
        let folder = tempfile::tempdir().unwrap();
        let [a, b] = ["a.code", "b.code"].map(|name| folder.path().join(name));
        let _open = [open_as(&a, b"this"), open_as(&b, b"that")];
        for note in [fs::read(resident::note(&b)).unwrap(), b"0 0".to_vec(), vec![255]] {
            fs::write(resident::note(&a), note).unwrap();
            let file = open(&a, (&a, SystemTime::now()), || panic!("the file is intact")).unwrap();
            assert!(map(&file).unwrap().starts_with(b"this"));
        }
    }
}
