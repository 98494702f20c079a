//! Files that are built once and then kept, each under a digest of all that it is built from.

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crate::Error;

const UNUSED_MAX: Duration = Duration::from_secs(24 * 3600);

fn folder() -> Result<PathBuf, Error> {
    let set = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let users = || set("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
    let folder =
        set("CORDON_CACHE").or_else(|| Some(users()?.join("cordon"))).ok_or(Error::NoCache)?;
    std::path::absolute(&folder).map_err(Error::file(&folder))
}

/// Returns the cached file or folder `name`. If it is missing, `build` must make it in the empty folder that it
/// is given. Of the many compilers that `make -j` starts, one builds while the others wait.
pub(crate) fn get_or_build(
    name: &str,
    digest: blake3::Hash,
    build: impl FnOnce(&Path) -> Result<(), Error>,
) -> Result<PathBuf, Error> {
    let entry = folder()?.join(&digest.to_hex()[..32]);
    let path = entry.join(name);
    if path.exists() {
        return Ok(path);
    }
    fs::create_dir_all(&entry).map_err(Error::file(&entry))?;
    let lock = File::open(&entry).map_err(Error::file(&entry))?;
    lock.lock().map_err(Error::file(&entry))?;
    if !path.exists() {
        let scratch = tempfile::tempdir_in(&entry).map_err(Error::file(&entry))?;
        build(scratch.path())?;
        let built = scratch.path().join(name);
        File::open(&built).and_then(|file| file.sync_all()).map_err(Error::file(&built))?;
        fs::rename(&built, &path).map_err(Error::file(&path))?;
    }
    Ok(path)
}

/// Returns a cached folder that holds these programs, each of which is a name and a shell script.
pub fn script_folder(scripts: &BTreeMap<String, String>) -> Result<PathBuf, Error> {
    get_or_build("bin", blake3::hash(format!("{scripts:?}").as_bytes()), |scratch| {
        let folder = scratch.join("bin");
        fs::create_dir(&folder).map_err(Error::file(&folder))?;
        scripts.iter().try_for_each(|(name, body)| {
            let path = folder.join(name);
            let file = File::options().write(true).create_new(true).mode(0o755).open(&path);
            file.and_then(|mut it| writeln!(it, "#!/bin/sh\n{body}").and_then(|()| it.sync_all()))
                .map_err(Error::file(&path))
        })
    })
}

/// Like [`get_or_build`], for a file that comes of a user's sources. There is no end to those, so building
/// one deletes the others of its name that have not been used for a day.
pub(crate) fn get_or_build_briefly(
    name: &str,
    digest: blake3::Hash,
    build: impl FnOnce(&Path) -> Result<(), Error>,
) -> Result<PathBuf, Error> {
    let path = get_or_build(name, digest, |scratch| {
        for entry in fs::read_dir(folder()?).into_iter().flatten().flatten() {
            let used = fs::metadata(entry.path().join(name)).and_then(|it| it.modified());
            if used.is_ok_and(|used| used.elapsed().is_ok_and(|age| age > UNUSED_MAX)) {
                _ = fs::remove_dir_all(entry.path());
            }
        }
        build(scratch)
    })?;
    _ = File::open(&path).and_then(|file| file.set_modified(SystemTime::now()));
    Ok(path)
}
