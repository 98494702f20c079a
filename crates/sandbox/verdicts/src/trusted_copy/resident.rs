//! Sealed copies in memory of the code cache's files, which are what a host maps.
//!
//! A read error on a page of a mapped file kills a process with SIGBUS, and so does cutting the file
//! short. Neither can happen to a sealed memfd. The hosts of one machine still share one copy: the host
//! that makes it leaves its process id and descriptor in a note, and others open that through `/proc`.
//! The note also has a [`stamp`], which spares them from hashing again what that host has checked.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{
    MemfdFlags, Mode, OFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create, open,
};
use rustix::process::{Resource, geteuid, getrlimit};

const SEALS: SealFlags = SealFlags::SHRINK.union(SealFlags::GROW).union(SealFlags::WRITE);
/// Some file systems give two changes the same time unless they are this far apart.
const FILE_TIME_STEP_MAX: Duration = Duration::from_secs(2);

pub fn copy(mut contents: impl Read, size: u64) -> io::Result<File> {
    // The limit holds for a memfd too, and a write beyond it would kill the process with SIGXFSZ.
    if getrlimit(Resource::Fsize).current.is_some_and(|size_max| size > size_max) {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut file = File::from(memfd_create("cordon", flags)?);
    io::copy(&mut contents, &mut file)?;
    fcntl_add_seals(&file, SEALS)?;
    Ok(file)
}

/// Where the copy of the file at `original` is offered.
pub fn note(original: &Path) -> PathBuf {
    original.with_extension("offer")
}

/// Offers a copy to other processes, for as long as this one keeps that descriptor open.
pub fn offer(copy: &File, original: &Path, stamp: &str) -> io::Result<()> {
    fs::write(note(original), format!("{} {} {stamp}\n", std::process::id(), copy.as_raw_fd()))
}

/// Identifies a copy, and the present versions of the `files` that it came from. There is no stamp unless those
/// have clearly not changed `since` that time.
pub fn stamp(copy: &File, files: [&Path; 2], since: SystemTime) -> Option<String> {
    let version = |it: fs::Metadata| (it.ctime(), it.ctime_nsec(), it.dev(), it.ino(), it.len());
    let limit = since.duration_since(SystemTime::UNIX_EPOCH + FILE_TIME_STEP_MAX).ok()?.as_secs();
    let [a, b] = files.map(|it| it.metadata().ok().map(version).filter(|it| it.0 < limit as i64));
    let versions = format!("{:?}", [version(copy.metadata().ok()?), a?, b?]);
    Some(blake3::hash(versions.as_bytes()).to_string())
}

/// Opens the copy that a note offers. The note may be stale, so the caller must check the contents or the stamp.
pub fn offered(original: &Path) -> Option<(File, String)> {
    let note = fs::read_to_string(note(original)).ok()?;
    let mut numbers = note.split_whitespace().map(|word| word.parse::<u32>().ok());
    let path = format!("/proc/{}/fd/{}", numbers.next()??, numbers.next()??);
    // Any user may have that process id by now, and opening a pipe or a file with a lease would block.
    // So the file is pinned without being opened, and is opened only if this user made it as a copy.
    let pinned = File::from(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?);
    let path = format!("/proc/self/fd/{}", pinned.as_raw_fd());
    if fs::read_link(&path).ok()? != Path::new("/memfd:cordon (deleted)")
        || !pinned.metadata().is_ok_and(|it| it.is_file() && it.uid() == geteuid().as_raw())
    {
        return None;
    }
    let stamp = note.split_whitespace().nth(2).unwrap_or_default();
    Some((File::open(path).ok().filter(is_sealed)?, stamp.into()))
}

pub fn is_sealed(file: &File) -> bool {
    fcntl_get_seals(file).is_ok_and(|it| it.contains(SEALS))
}
