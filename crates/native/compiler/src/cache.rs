//! Files that are built once and then kept, each under a digest of all that it is built from.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::Error;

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
