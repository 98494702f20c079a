//! Keeps a service's module in its `build/` folder, and builds it again when that is out of date.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Error;

/// The path of the [`Stamp`]. Its name is distinctive because `build/` may also hold the files of
/// the service's own build system.
const STAMP: &str = "build/cordon-stamp.json";

#[derive(Clone, Debug)]
pub struct Built {
    pub name: String,
    pub digest: [u8; 32],
    pub path: PathBuf,
    pub warnings: Vec<String>,
}

/// A record of what the current module was built from, by which a later build can be skipped.
#[derive(Serialize, Deserialize)]
struct Stamp {
    /// The hash of each file, unless it was absent.
    inputs: BTreeMap<PathBuf, Option<String>>,
    fingerprint: String,
    module: String,
    warnings: Vec<String>,
}

impl Stamp {
    fn save(&self, service_dir: &Path) -> Result<(), Error> {
        replace(&service_dir.join(STAMP), &serde_json::to_vec_pretty(self).map_err(Error::engine)?)
    }
}

/// Receives one line of progress at a time.
type Progress<'a> = &'a dyn Fn(&str);

/// Builds a service into its `build/` folder. If the module there is up to date, nothing is written
/// and no compiler is needed.
pub fn build(service_dir: &Path) -> Result<Built, Error> {
    build_with_progress(service_dir, &|_| {})
}

/// Like [`build`], but passes a line to `progress` at each stage.
pub fn build_with_progress(service_dir: &Path, progress: Progress) -> Result<Built, Error> {
    let path = service_dir.join("service.toml");
    if path.try_exists().is_ok_and(|exists| !exists) {
        return Err(Error::NotAService(service_dir.into()));
    }
    let config = cordon_replay::Config::read(&path)?;
    match config.is_harness() {
        true => pack_harness(service_dir, &config.name, progress),
        false => pack_server(service_dir, progress),
    }
}

fn pack_harness(service_dir: &Path, name: &str, progress: Progress) -> Result<Built, Error> {
    let benign = read_benign(service_dir)?;
    if let Some(built) = up_to_date(service_dir, name, &benign) {
        return Ok(built);
    }
    let (folder, _lock) = lock_build_folder(service_dir)?;
    if let Some(built) = up_to_date(service_dir, name, &benign) {
        return Ok(built);
    }
    progress("compiling the harness, and replaying its benign requests");
    let cordon_replay::Built { name, bundle, warnings, inputs } =
        cordon_replay::build(service_dir)?;
    let fingerprint = fingerprint(&benign);
    let inputs =
        inputs.into_iter().map(|it| (it.clone(), state_of(&service_dir.join(it)))).collect();
    let (digest, path) = save_module(&folder, &bundle)?;
    let stamp = Stamp { inputs, fingerprint, module: digest.to_string(), warnings };
    stamp.save(service_dir)?;
    Ok(Built { name, digest: digest.into(), path, warnings: stamp.warnings })
}

/// Packs a real server, which its owner has already compiled.
fn pack_server(service_dir: &Path, progress: Progress) -> Result<Built, Error> {
    progress("packing the server, and replaying its benign requests");
    let built = cordon_replay::build(service_dir)?;
    let (folder, _lock) = lock_build_folder(service_dir)?;
    let (digest, path) = save_module(&folder, &built.bundle)?;
    Ok(Built { name: built.name, digest: digest.into(), path, warnings: built.warnings })
}

/// Returns the service's `build/`, and a lock that keeps other builds out of it.
fn lock_build_folder(service_dir: &Path) -> Result<(PathBuf, File), Error> {
    let folder = service_dir.join("build");
    let lock = fs::create_dir_all(&folder)
        .and_then(|()| File::open(&folder))
        .map_err(Error::file(&folder))?;
    lock.lock().map_err(Error::file(&folder))?;
    Ok((folder, lock))
}

/// Writes a module under its hash, and removes those of earlier builds.
fn save_module(folder: &Path, module: &[u8]) -> Result<(blake3::Hash, PathBuf), Error> {
    let digest = blake3::hash(module);
    let path = folder.join(format!("{digest}.module"));
    replace(&path, module)?;
    for old in files_in(folder)? {
        if old != path && is_built_module(&old) {
            fs::remove_file(&old).map_err(Error::file(&old))?;
        }
    }
    Ok((digest, path))
}

/// Returns whether `build` wrote this file, which is so only if the file is named after its own
/// hash.
fn is_built_module(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".module"));
    let claimed = name.and_then(|name| blake3::Hash::from_hex(name).ok());
    claimed.is_some_and(|claimed| fs::read(path).is_ok_and(|it| blake3::hash(&it) == claimed))
}

fn up_to_date(service: &Path, name: &str, benign: &[Vec<u8>]) -> Option<Built> {
    let stamp: Stamp = serde_json::from_slice(&fs::read(service.join(STAMP)).ok()?).ok()?;
    let digest = blake3::Hash::from_hex(&stamp.module).ok()?;
    let path = service.join(format!("build/{digest}.module"));
    // A machine that only runs the module need not have the system's headers.
    let is_unchanged = |(input, then): (&PathBuf, &Option<String>)| {
        let now = state_of(&service.join(input));
        now == *then || (now.is_none() && input.starts_with("/usr"))
    };
    let current = fingerprint(benign) == stamp.fingerprint
        && stamp.inputs.iter().all(is_unchanged)
        && blake3::hash(&fs::read(&path).ok()?) == digest;
    current.then(|| Built {
        name: name.into(),
        digest: digest.into(),
        path,
        warnings: stamp.warnings,
    })
}

fn state_of(input: &Path) -> Option<String> {
    input.exists().then(|| blake3::hash(&fs::read(input).unwrap_or_default()).to_string())
}

fn fingerprint(benign: &[Vec<u8>]) -> String {
    let mut hasher = blake3::Hasher::new();
    let mut add = |bytes: &[u8]| _ = hasher.update(blake3::hash(bytes).as_bytes());
    add(&cordon_replay::sources_digest());
    benign.iter().for_each(|request| add(request));
    hasher.finalize().to_string()
}

fn read_benign(service: &Path) -> Result<Vec<Vec<u8>>, Error> {
    let paths = cordon_replay::benign_files(service)?;
    paths.iter().map(|path| fs::read(path).map_err(Error::file(path))).collect()
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries =
        fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = entries.map_err(Error::file(folder))?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

/// Replaces a file atomically. Readers take no lock, so they must never see half of it.
fn replace(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let mut draft = tempfile::Builder::new();
    let draft = draft.permissions(PermissionsExt::from_mode(0o666));
    let write = || {
        let mut draft = draft.tempfile_in(path.parent().unwrap_or(path))?;
        draft.write_all(bytes)?;
        draft.persist(path).map(drop).map_err(std::io::Error::from)
    };
    write().map_err(Error::file(path))
}
