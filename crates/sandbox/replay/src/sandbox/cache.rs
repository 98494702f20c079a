//! Unpacks a bundle once, for every agent that shares a cache folder.
//!
//! Each running sandbox holds a shared lock on its copy, and only a copy that nobody has locked is ever deleted. A copy's
//! name includes the id of this boot, because its files are not synced, and may be damaged after a loss of power.
//!
//! Most starts run at a low priority, and a replay must not queue behind them. So a start from a whole copy takes no
//! exclusive lock and writes nothing, and whoever makes a copy holds up only those who need that one.
//!
//! Hashing a copy takes longer than starting most programs. So a start only checks that no file has changed since the
//! copy was last hashed. That cannot show a disk's own damage, for which [`scrub`] hashes the copy in the background.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;

use super::Cost;
use crate::Error;
use crate::bundle::{Bundle, LOADER, Launch};

const PREFIX: &str = "bundle-";
/// A copy that no sandbox has started for this long is deleted when another is unpacked.
const UNUSED_MAX: Duration = Duration::from_secs(24 * 3600);
/// Noting a use writes to the disk's journal, which may be busy.
const USE_NOTED_EVERY: Duration = Duration::from_secs(600);
/// Every file seems to date from the middle of 2025, shortly before the sandbox's clock starts.
const MODIFIED: Duration = Duration::from_secs(1_750_000_000);
/// This file in a copy has the hash of all the others, as they were written.
const HASH: &str = "hash";
/// This file has the hash of the others' stamps, from before they were last hashed. Its date is that of the check.
const CHECKED: &str = "checked";
/// A start hashes a copy itself if nothing has done so for this long.
const CHECK_LASTS: Duration = Duration::from_secs(24 * 3600);
/// This file has the [`Cost`] of the program's last start.
const COST: &str = "cost";
/// Whoever writes a copy has locked this file in it.
const WRITING: &str = "writing";
const URANDOM: &str = "/dev/urandom";
const URANDOM_BYTES: u64 = 1 << 20;

pub struct Unpacked {
    /// The folder that the server sees as `/`.
    pub root: PathBuf,
    /// An empty folder, in which a mount namespace can build its own root.
    pub jail: PathBuf,
    /// Each of the copy's folders, as it was when the copy was known to be whole.
    folders: Vec<(PathBuf, Option<Stamp>)>,
    _lock: File,
    _spare: Option<TempDir>,
}

/// An inode, and the time of its last change. A folder's changes whenever it gains or loses an entry.
pub type Stamp = (u64, i64, i64);

pub fn stamp(path: &Path) -> Option<Stamp> {
    fs::metadata(path).ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}

impl Unpacked {
    /// Whether no file has been deleted or replaced. Operators may delete the cache at any time.
    pub fn is_intact(&self) -> bool {
        self.folders.iter().all(|(path, then)| then.is_some() && stamp(path) == *then)
    }
}

fn stamp_folders(copy: &Path, launch: &Launch) -> Vec<(PathBuf, Option<Stamp>)> {
    let paths = launch.entries.iter().map(|it| it.path.as_str()).chain([URANDOM]);
    let folders = BTreeSet::from_iter(paths.filter_map(|it| Some(it.rsplit_once('/')?.0)));
    let real = folders.into_iter().map(|it| inside(&copy.join("root"), it));
    real.map(|path| (path.clone(), stamp(&path))).collect()
}

/// How closely a copy that is already there is examined.
#[derive(Clone, Copy, PartialEq)]
pub enum Check {
    /// Sizes and dates, for a caller that runs nothing. An agent does this as it catches up.
    Listing,
    /// Every byte too, unless they were checked within this time, and no file has changed since.
    Contents(Duration),
}

impl Check {
    /// The check before the files are run.
    pub const TO_RUN: Self = Self::Contents(CHECK_LASTS);
}

/// If the cache's disk is full or read-only, the copy is a temporary one, so that the host still replays.
pub fn unpack(bundle: &Bundle, cache: &Path, check: Check) -> Result<Unpacked, Error> {
    let in_spare = || {
        let spare = tempfile::Builder::new()
            .prefix("cordon-code-")
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir()?;
        let unpacked = unpack_in(bundle, spare.path(), check)?;
        Ok::<_, Error>(Unpacked { _spare: Some(spare), ..unpacked })
    };
    unpack_in(bundle, cache, check).or_else(|error| match &error {
        Error::File { cause, .. } | Error::Sandbox(cause) if cause.raw_os_error().is_some() => {
            in_spare().map_err(|_| error)
        }
        _ => Err(error),
    })
}

pub fn discard(bundle: &Bundle, cache: &Path) -> io::Result<()> {
    remove_if_unused(&locate(&bundle.manifest.launch, &enter(cache)?)?.0)
}

/// Hashes the bundle's copy unless that was done `within` this time, and mends it. Returns whether it was whole.
pub fn scrub(bundle: &Bundle, cache: &Path, within: Duration) -> Result<bool, Error> {
    let (launch, check) = (&bundle.manifest.launch, Check::Contents(within));
    let was_whole = is_whole(&locate(launch, cache)?.0, launch, check);
    if was_whole { Ok(true) } else { unpack(bundle, cache, check).map(|_| false) }
}

/// Only the first start of a copy notes it.
pub fn note_cost(bundle: &Bundle, cache: &Path, cost: Cost) -> io::Result<()> {
    if noted_cost(bundle, cache).is_some() {
        return Ok(());
    }
    let bytes = postcard::to_stdvec(&cost).map_err(io::Error::other)?;
    write_note(&locate(&bundle.manifest.launch, cache)?.0.join(COST), &bytes)
}

/// Truncating a file would wait for the disk, with the file locked against everyone else.
fn write_note(path: &Path, bytes: &[u8]) -> io::Result<()> {
    open_note(path)?.write_all_at(bytes, 0)
}

fn open_note(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).open(path)
}

pub fn noted_cost(bundle: &Bundle, cache: &Path) -> Option<Cost> {
    let (copy, _) = locate(&bundle.manifest.launch, cache).ok()?;
    postcard::from_bytes(&fs::read(copy.join(COST)).ok()?).ok()
}

/// Returns the folder of a bundle's copy, and the ending that all of this boot's copies have.
fn locate(launch: &Launch, cache: &Path) -> io::Result<(PathBuf, String)> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let boot = format!("-{}", boot.trim());
    let key = blake3::hash(&postcard::to_stdvec(launch).map_err(io::Error::other)?);
    Ok((cache.join(format!("{PREFIX}{}{boot}", &key.to_hex()[..32])), boot))
}

fn unpack_in(bundle: &Bundle, cache: &Path, check: Check) -> Result<Unpacked, Error> {
    let launch = &bundle.manifest.launch;
    let cache = enter(cache).map_err(Error::file(cache))?;
    let (copy, boot) = locate(launch, &cache)?;
    let lock = hold(&copy).map_err(Error::file(&copy))?;
    // The stamps come before the check, so that they miss no deletion after it.
    let examine = || Some(stamp_folders(&copy, launch)).filter(|_| is_whole(&copy, launch, check));
    let write = || {
        let contents = bundle.contents.checked(launch.contents)?;
        let contents = contents.ok_or_else(|| Error::Bundle("its files are damaged".into()))?;
        sweep(&cache, &boot);
        replace(&copy, launch, contents).map_err(Error::file(&copy))?;
        examine().ok_or_else(|| Error::file(&copy)(rustix::io::Errno::NOENT.into()))
    };
    let folders = match examine() {
        Some(folders) => folders,
        None => write_once(&copy, examine, write)?,
    };
    if !lock.metadata()?.modified()?.elapsed().is_ok_and(|age| age < USE_NOTED_EVERY) {
        lock.set_modified(SystemTime::now())?;
    }
    Ok(Unpacked {
        root: copy.join("root"),
        jail: copy.join("jail"),
        folders,
        _lock: lock,
        _spare: None,
    })
}

/// Keeps a copy's folder from being deleted, and makes it if it is missing.
fn hold(copy: &Path) -> io::Result<File> {
    loop {
        if !copy.is_dir() {
            DirBuilder::new().recursive(true).mode(0o700).create(copy)?;
        }
        match File::open(copy).and_then(|lock| lock.lock_shared().map(|()| lock)) {
            Ok(lock) if is_at(&lock, copy) => return Ok(lock),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            // It has just been deleted.
            _ => {}
        }
    }
}

fn is_at(folder: &File, path: &Path) -> bool {
    folder.metadata().is_ok_and(|it| Some(it.ino()) == stamp(path).map(|it| it.0))
}

/// Calls `write`, unless someone else does so meanwhile. All who wait for one writer then go on together, where with
/// an exclusive lock each would have to get a core in turn.
fn write_once<T>(
    copy: &Path,
    examine: impl Fn() -> Option<T>,
    write: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Error> {
    let lock = open_note(&copy.join(WRITING)).map_err(Error::file(copy))?;
    if lock.try_lock().is_err() {
        lock.lock_shared().and_then(|()| lock.unlock())?;
        if let Some(found) = examine() {
            return Ok(found);
        }
        lock.lock()?;
    }
    let outcome = examine().map_or_else(write, Ok);
    // A child that another thread is starting may hold a copy of this descriptor, so closing is not enough.
    lock.unlock()?;
    outcome
}

/// The programs in the cache are run, so nobody else may be able to change them.
fn enter(cache: &Path) -> io::Result<PathBuf> {
    // `mkdir` locks the parent even if the folder exists, so agents that share a cache would queue for it.
    if !cache.is_dir() {
        DirBuilder::new().recursive(true).mode(0o700).create(cache)?;
    }
    let cache = cache.canonicalize()?;
    let status = cache.metadata()?;
    if status.uid() != rustix::process::geteuid().as_raw() || status.mode() & 0o002 != 0 {
        return Err(io::Error::other("another user can write to this folder"));
    }
    if cache.as_os_str().as_encoded_bytes().iter().any(|byte| b":;$".contains(byte)) {
        return Err(io::Error::other("the loader cannot use a path with `:`, `;` or `$` in it"));
    }
    Ok(cache)
}

pub fn inside(root: &Path, path: &str) -> PathBuf {
    root.join(path.trim_start_matches('/'))
}

/// Notices files that another program has deleted or written to, or that the disk has damaged, which would silently change verdicts.
fn is_whole(copy: &Path, launch: &Launch, check: Check) -> bool {
    let (root, modified) = (copy.join("root"), SystemTime::UNIX_EPOCH + MODIFIED);
    inside(&root, URANDOM).exists()
        && launch.entries.iter().all(|entry| {
            fs::symlink_metadata(inside(&root, &entry.path)).is_ok_and(|it| {
                it.is_file().then_some(it.len()) == entry.size
                    && (!it.is_file() || it.modified().is_ok_and(|at| at == modified))
            })
        })
        && fs::read(copy.join(HASH)).is_ok_and(|hash| match check {
            Check::Listing => true,
            Check::Contents(within) => has_hash(copy, launch, &hash, within).unwrap_or(false),
        })
}

fn has_hash(copy: &Path, launch: &Launch, hash: &[u8], within: Duration) -> io::Result<bool> {
    let note = copy.join(CHECKED);
    let age =
        fs::metadata(&note).and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
    let stamps = hash_stamps(copy, launch)?;
    let is_known = age.is_some_and(|it| it < within)
        && fs::read(note).is_ok_and(|it| it.starts_with(stamps.as_bytes()));
    Ok(is_known || hash_and_note(copy, launch, Some(hash))? == *hash)
}

/// Hashes a copy's files, and notes that they are whole unless another hash was `expected`.
fn hash_and_note(
    copy: &Path,
    launch: &Launch,
    expected: Option<&[u8]>,
) -> io::Result<blake3::Hash> {
    // The stamps come before the hashing, so that they miss no write during it.
    let (stamps, mut hasher) = (hash_stamps(copy, launch)?, blake3::Hasher::new());
    for path in files(copy, launch) {
        hasher.update_reader(File::open(path)?)?;
    }
    let (hash, note) = (hasher.finalize(), copy.join(CHECKED));
    // Without the note, the next start hashes the copy again.
    _ = match expected.is_none_or(|it| hash == *it) {
        true => write_note(&note, stamps.as_bytes()),
        false => fs::remove_file(note),
    };
    Ok(hash)
}

fn hash_stamps(copy: &Path, launch: &Launch) -> io::Result<blake3::Hash> {
    let stamps = Vec::from_iter(files(copy, launch).map(|it| stamp(&it)));
    Ok(blake3::hash(&postcard::to_stdvec(&stamps).map_err(io::Error::other)?))
}

fn files(copy: &Path, launch: &Launch) -> impl Iterator<Item = PathBuf> {
    let (root, files) = (copy.join("root"), launch.entries.iter().filter(|it| it.size.is_some()));
    files.map(|it| it.path.as_str()).chain([URANDOM]).map(move |path| inside(&root, path))
}

/// Others may be sweeping too, so a copy may vanish at any moment.
fn sweep(cache: &Path, boot: &str) {
    for entry in fs::read_dir(cache).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let Some(name) = name.to_str().filter(|name| name.starts_with(PREFIX)) else { continue };
        let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        if !name.ends_with(boot) || age.is_ok_and(|it| it.is_ok_and(|age| age > UNUSED_MAX)) {
            _ = remove_if_unused(&entry.path());
        }
    }
}

fn remove_if_unused(copy: &Path) -> io::Result<()> {
    let lock = File::open(copy)?;
    if lock.try_lock().is_err() || !is_at(&lock, copy) {
        return Ok(());
    }
    // A child that another thread is starting may hold a copy of this descriptor, so closing is not enough.
    fs::remove_dir_all(copy).and(lock.unlock())
}

/// Puts each file in place by a rename, so that it also mends a copy that other sandboxes are using.
fn replace(copy: &Path, launch: &Launch, contents: impl Read) -> io::Result<()> {
    let root = copy.join("root");
    // Without this file nobody takes the copy for whole.
    _ = fs::remove_file(copy.join(HASH));
    let folders = |path: &Path| DirBuilder::new().recursive(true).mode(0o700).create(path);
    let write = |path: &str, mode: u32, contents: &mut dyn Read| {
        let (draft, path) = (copy.join("part"), inside(&root, path));
        folders(path.parent().unwrap_or(&root))?;
        _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).open(&draft)?;
        file.set_permissions(Permissions::from_mode(mode))?;
        io::copy(contents, &mut file)?;
        file.set_modified(SystemTime::UNIX_EPOCH + MODIFIED)?;
        // A child that another thread is starting may have a copy of this descriptor, and the kernel
        // will not run a file that is open for writing. The lock lasts until every copy is closed.
        file.lock()?;
        drop(file);
        File::open(&draft)?.lock_shared()?;
        fs::rename(&draft, path)
    };
    let mut random = blake3::Hasher::new_derive_key("cordon sandbox urandom 1").finalize_xof();
    write(URANDOM, 0o600, &mut (&mut random).take(URANDOM_BYTES))?;
    let mut contents = zstd::Decoder::new(contents)?;
    for entry in &launch.entries {
        let (path, mode) = (inside(&root, &entry.path), entry.mode & 0o755);
        if let Some(size) = entry.size {
            let needed = if entry.path == LOADER { 0o500 } else { 0o400 };
            write(&entry.path, mode | needed, &mut (&mut contents).take(size))?;
        } else {
            folders(&path)?;
            fs::set_permissions(path, Permissions::from_mode(mode | 0o700))?;
        }
    }
    fs::write(copy.join(HASH), hash_and_note(copy, launch, None)?.as_bytes())
}
