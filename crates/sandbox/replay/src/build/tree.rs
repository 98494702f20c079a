//! Chooses the files that go into a bundle, and the paths at which the server sees them.
//!
//! A server's folder is packed whole, because a page or a script that start-up never opens can still
//! decide what a request does. Only what a build or Cordon leaves behind, and what is hidden, stays out.
//! Data from outside the folder is packed only if its owner has listed it. A harness gets only its `files`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use cordon_native::Sites;
use memchr::memmem;

use super::config::Config;
use super::{elf, keys};
use crate::Error;
use crate::bundle::{FILES_MAX, UNPACKED_BYTES_MAX};

/// The first two are ground truth for scoring, from which no agent may learn.
const NEVER_PACKED: [&str; 3] = ["attack", "legit", "build"];
const NOT_FOR_THE_SERVER: [&str; 2] = ["benign", "service.toml"];
const BUILD_INPUTS: [&str; 14] =
    ["c", "cc", "cpp", "cxx", "h", "hh", "hpp", "o", "lo", "a", "la", "d", "gcda", "gcno"];
const DEPTH_MAX: usize = 64;
/// Where the server sees its folder, unless something that is packed names the real place.
const NEUTRAL_FOLDER: &str = "/service";
const UNLISTED: &str = "Every host could read it, so it is packed only if `files` lists this path. \
    If it is secret or live data, give a harmless stand-in there";
/// Where a distribution installs what anyone can download.
const PUBLIC_FOLDERS: [&str; 5] = ["/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/share"];

pub struct Packed {
    /// Where it came from. It is empty for what the build makes up.
    pub source: PathBuf,
    /// A folder has none.
    pub bytes: Option<Vec<u8>>,
}

pub struct Tree<'a> {
    /// The service's folder, with no symbolic link in its path.
    folder: &'a Path,
    config: &'a Config,
    /// A relative path starts at the service's folder.
    pub entries: BTreeMap<PathBuf, Packed>,
    bytes: u64,
}

impl<'a> Tree<'a> {
    pub fn gather(folder: &'a Path, config: &'a Config) -> Result<Self, Error> {
        let mut tree = Self { folder, config, entries: BTreeMap::new(), bytes: 0 };
        if !config.is_harness() {
            tree.add_folder(Path::new(""), folder, false, 0)?;
        }
        // An argument such as `app.conf` or `--config=../app.conf` names a file that the server needs.
        let arguments = config.commands().flat_map(|it| it.iter().skip(1));
        for word in arguments.map(|word| word.rsplit('=').next().unwrap_or(word)) {
            let is_system =
                ["/dev", "/proc", "/sys"].iter().any(|it| Path::new(word).starts_with(it));
            let source = folder.join(word);
            if is_system || !source.is_file() || tree.is_listed(Path::new(word)) {
                continue;
            }
            if !tree.is_in_plain_view(&source) {
                let problem = format!(
                    "`command` names it, and it is hidden or outside the folder. {UNLISTED}"
                );
                return Err(Error::service(&source, problem));
            }
            tree.add_named(Path::new(word), word)?;
        }
        for (path, source) in &config.files {
            tree.add_named(Path::new(path), source)?;
        }
        for key in &config.throwaway_keys {
            if !tree.entries.values().any(|it| is_same_file(&it.source, &folder.join(key))) {
                tree.add_named(Path::new(key), key)?;
            }
        }
        Ok(tree)
    }

    /// Whether service.toml says what the server finds at this path.
    fn is_listed(&self, path: &Path) -> bool {
        let plain = |path: &Path| absolute(self.folder, path).map(PathBuf::from).ok();
        let keys = self.config.throwaway_keys.iter().map(|key| (key, key));
        self.config.files.iter().chain(keys).any(|(listed, source)| {
            let Some((path, listed)) = plain(path).zip(plain(Path::new(listed))) else {
                return false;
            };
            let is_given = |rest| self.folder.join(source).join(rest).exists();
            path == listed || path.strip_prefix(listed).is_ok_and(is_given)
        })
    }

    /// Whether the owner knows that hosts can read this: it is packed, or is in the folder and not hidden.
    fn is_in_plain_view(&self, source: &Path) -> bool {
        let real = source.canonicalize().unwrap_or_default();
        let is_hidden = |inner: &Path| inner.as_os_str().as_encoded_bytes().starts_with(b".");
        real.strip_prefix(self.folder).is_ok_and(|inner| !is_hidden(inner))
            || is_public(source)
            || self.files().any(|(packed, _)| is_same_file(packed, source))
    }

    /// Whether to pack what a folder holds at `path`. A link to a place that the owner has not listed is an error.
    fn may_follow(&self, path: &Path, source: &Path) -> Result<bool, Error> {
        if !source.is_symlink() || is_public(source) {
            return Ok(true);
        }
        let real = source.canonicalize().map_err(Error::file(source))?;
        let listed = self.config.files.values().chain(&self.config.throwaway_keys);
        let mut roots = listed.filter_map(|it| self.folder.join(it).canonicalize().ok());
        let is_shown = real.starts_with(self.folder) && self.is_in_plain_view(source);
        if is_shown || roots.any(|root| real.starts_with(root)) {
            return Ok(true);
        }
        let place = absolute(self.folder, path)?;
        let is_here = |key| absolute(self.folder, Path::new(key)).is_ok_and(|it| it == place);
        if self.config.files.keys().any(is_here) {
            return Ok(false);
        }
        let problem = format!(
            "it is a link to {}, which is hidden or outside the folder. {UNLISTED}",
            real.display()
        );
        Err(Error::service(source, problem))
    }

    fn is_forbidden(&self, source: &Path) -> bool {
        let real = source.canonicalize().unwrap_or_default();
        let forbidden = NEVER_PACKED.map(|name| self.folder.join(name));
        forbidden.into_iter().any(|it| real.starts_with(it.canonicalize().unwrap_or(it)))
    }

    pub fn add_named(&mut self, path: &Path, source: &str) -> Result<(), Error> {
        let source = self.folder.join(source);
        if self.is_forbidden(&source) {
            return Err(Error::service(
                &source,
                "no file in attack/, legit/ or build/ can be packed",
            ));
        }
        match fs::metadata(&source).map_err(Error::file(&source))? {
            status if status.is_dir() => self.add_folder(path, &source, true, 0),
            status if status.is_file() => self.add_file(path, &source),
            _ => Err(Error::service(&source, "only files and folders can be packed")),
        }
    }

    /// Unless the folder was `named` in service.toml, what a build leaves behind stays out.
    pub fn add_folder(
        &mut self,
        path: &Path,
        source: &Path,
        named: bool,
        depth: usize,
    ) -> Result<(), Error> {
        if depth > DEPTH_MAX {
            return Err(Error::service(source, "its folders are nested too deeply"));
        }
        self.add(path, Packed { source: source.into(), bytes: None })?;
        for entry in fs::read_dir(source).map_err(Error::file(source))? {
            let entry = entry.map_err(Error::file(source))?;
            let (name, source) = (entry.file_name(), entry.path());
            let path = path.join(&name);
            let is_hidden =
                name.as_encoded_bytes().starts_with(b".") && (depth == 0 || name == ".git");
            let is_ours = depth == 0 && NOT_FOR_THE_SERVER.iter().any(|it| name == *it);
            // A link to a folder above itself would never end.
            let is_loop = source
                .canonicalize()
                .is_ok_and(|real| entry.path().parent().is_some_and(|it| it.starts_with(real)));
            if (!named && (is_hidden || is_ours)) || is_loop || self.is_forbidden(&source) {
                continue;
            }
            if source.is_dir() {
                if self.may_follow(&path, &source)? {
                    self.add_folder(&path, &source, named, depth + 1)?;
                }
            } else if source.is_file() && (named || !is_build_input(&source)) {
                let bytes = self.read(&source)?;
                let is_wanted = (named || !elf::is_elf(&bytes)) && !keys::is_cordons_own(&bytes);
                if elf::is_library(&bytes) || (is_wanted && self.may_follow(&path, &source)?) {
                    self.add(&path, Packed { source, bytes: Some(bytes) })?;
                }
            }
        }
        Ok(())
    }

    /// Reads no more than the bundle has room for.
    pub fn read(&self, source: &Path) -> Result<Vec<u8>, Error> {
        let mut file = File::open(source).map_err(Error::file(source))?;
        if file.metadata().map_err(Error::file(source))?.len() > UNPACKED_BYTES_MAX - self.bytes {
            return Err(Error::service(source, "with this file, the bundle would hold over 1 GiB"));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).map_err(Error::file(source))?;
        Ok(bytes)
    }

    pub fn add_file(&mut self, path: &Path, source: &Path) -> Result<(), Error> {
        self.add(path, Packed { source: source.into(), bytes: Some(self.read(source)?) })
    }

    pub fn add(&mut self, path: &Path, packed: Packed) -> Result<(), Error> {
        let size = |packed: &Packed| packed.bytes.as_ref().map_or(0, |it| it.len() as u64);
        self.bytes += size(&packed);
        if self.entries.len() >= FILES_MAX || self.bytes > UNPACKED_BYTES_MAX {
            let problem =
                format!("a bundle may hold {FILES_MAX} files and 1 GiB, and this is beyond that");
            return Err(Error::service(&packed.source, problem));
        }
        let path = path.strip_prefix(self.folder).unwrap_or(path);
        let path = path.components().filter(|part| *part != Component::CurDir).collect();
        self.bytes -= self.entries.insert(path, packed).as_ref().map_or(0, size);
        Ok(())
    }

    pub fn files(&self) -> impl Iterator<Item = (&Path, &[u8])> {
        self.entries.values().filter_map(|it| Some((it.source.as_path(), it.bytes.as_deref()?)))
    }

    pub fn refuse_secret_keys(&self) -> Result<(), Error> {
        for (source, bytes) in self.files() {
            // A distribution's libraries have published keys for their self-tests, as GnuTLS does.
            let is_published =
                || elf::is_library(bytes) && is_public(source) && Sites::read(bytes).is_err();
            let problem = if keys::is_fleet_secret(source, bytes) {
                "it looks like a fleet's private key or token, and every host could read it. Move it \
                 out of the service's folder, and give `cordon init` and `cordon join` a --dir \
                 elsewhere. If it guards nothing, list the file in `throwaway_keys`"
            } else if keys::holds_private_key(bytes) && !is_published() {
                "it holds a private key, and every host could read it. Replace it with a key that \
                 guards nothing, and list the file in `throwaway_keys`"
            } else {
                continue;
            };
            let is_this = |key| is_same_file(source, &self.folder.join(key));
            if !self.config.throwaway_keys.iter().any(is_this) {
                return Err(Error::service(source, problem));
            }
        }
        Ok(())
    }

    /// Returns where the server sees its folder. Keeping the real place out of the bundle makes two
    /// builds in different places equal, but a configuration with absolute paths needs it.
    pub fn place(&self, config: &Config) -> PathBuf {
        if config.is_harness() {
            return "/".into();
        }
        let real = self.folder.as_os_str().as_encoded_bytes();
        let words = config.commands().flatten().map(String::as_bytes);
        let mut texts = words.chain(self.files().map(|(_, bytes)| bytes));
        let is_named = texts.any(|text| memmem::find(text, real).is_some());
        if is_named { self.folder.into() } else { NEUTRAL_FOLDER.into() }
    }
}

fn is_public(source: &Path) -> bool {
    let is_installed = |real: PathBuf| PUBLIC_FOLDERS.iter().any(|it| real.starts_with(it));
    source.canonicalize().is_ok_and(is_installed)
        && source.metadata().is_ok_and(|it| it.mode() & 0o004 != 0)
}

fn is_build_input(source: &Path) -> bool {
    source.extension().is_some_and(|ending| BUILD_INPUTS.iter().any(|it| ending == *it))
}

pub fn is_same_file(one: &Path, other: &Path) -> bool {
    one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|other| one == other))
}

/// Joins `path` to `folder` and removes its dots, as the replay library does.
pub fn absolute(folder: &Path, path: &Path) -> Result<String, Error> {
    let mut plain = PathBuf::new();
    for part in folder.join(path).components() {
        match part {
            Component::ParentDir => _ = plain.pop(),
            part => plain.push(part),
        }
    }
    plain.into_os_string().into_string().map_err(|_| Error::service(path, "its name is not UTF-8"))
}
