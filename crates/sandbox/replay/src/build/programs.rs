//! Packs each of a service's programs, with what it needs to be replayed alone.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::config::Config;
use super::tree::Tree;
use super::worker::Worker;
use crate::Error;
use crate::bundle::Program;
use crate::rehearsal::Rehearsal;

const LOGINS_MAX: usize = 16;
const LOGIN_BYTES_MAX: usize = 64 << 10;
const REHEARSAL_BYTES_MAX: usize = 8 << 20;

/// What `service.toml` says of one program.
pub(super) struct Declared<'a> {
    pub command: &'a [String],
    pub worker: Option<&'a Worker>,
    logins: &'a [String],
    /// Its path as the server sees it, and its real path.
    pub path: PathBuf,
    pub source: PathBuf,
}

impl<'a> Declared<'a> {
    pub fn harness(path: PathBuf, source: PathBuf) -> Self {
        Self { command: &[], worker: None, logins: &[], path, source }
    }

    pub fn all(folder: &Path, config: &'a Config) -> Result<Vec<Self>, Error> {
        let first = (&config.command, config.worker.as_ref(), &config.logins);
        let further = config.programs.iter().map(|it| (&it.command, Some(&it.worker), &it.logins));
        let (mut all, mut names) = (Vec::new(), BTreeSet::new());
        for (command, worker, logins) in [first].into_iter().chain(further) {
            let (path, source) = find(folder, &command[0])?;
            if !names.insert(path.file_name().map(ToOwned::to_owned)) {
                return Err(Error::service(&source, "another of the programs has the same name"));
            }
            if logins.len() > LOGINS_MAX {
                return Err(Error::service(&source, format!("it may have {LOGINS_MAX} `logins`")));
            }
            all.push(Self { command, worker, logins, path, source });
        }
        Ok(all)
    }

    /// Its back ends and logins go into `tree` too, which is searched for keys. The result has no path yet.
    pub fn read(&self, tree: &mut Tree, folder: &Path) -> Result<Program, Error> {
        let mut read = |name: &String, bytes_max: usize| {
            let (source, bytes) = (folder.join(name), tree.read(&folder.join(name))?);
            if !(1..=bytes_max).contains(&bytes.len()) {
                return Err(Error::service(
                    &source,
                    format!("it must have 1 to {bytes_max} bytes"),
                ));
            }
            tree.add_named(Path::new(name), name).map(|()| bytes)
        };
        let logins = self.logins.iter().map(|it| read(it, LOGIN_BYTES_MAX));
        let logins = logins.collect::<Result<_, _>>()?;
        let mut back_ends = Vec::new();
        if let Some(name) = self.worker.and_then(|it| it.back_ends.as_ref()) {
            let rehearsal: Rehearsal = toml::from_slice(&read(name, REHEARSAL_BYTES_MAX)?)
                .map_err(|problem| Error::service(&folder.join(name), problem.to_string()))?;
            back_ends = rehearsal.back_ends;
        }
        let (command, path) = (self.command.into(), String::new());
        Ok(Program { command, path, early_snapshot: None, back_ends, logins })
    }
}

/// Returns the program's path as the server sees it, and its real path. A bare name is looked for in the
/// service's folder, and then as a shell would.
fn find(folder: &Path, word: &str) -> Result<(PathBuf, PathBuf), Error> {
    if folder.join(word).is_file() {
        return Ok((word.into(), folder.join(word)));
    }
    let search = std::env::var_os("PATH").filter(|_| !word.contains('/')).unwrap_or_default();
    let found = std::env::split_paths(&search)
        .map(|it| it.join(word))
        .find(|it| it.is_absolute() && it.is_file());
    let missing =
        "`command` names this program, which does not exist. Build it with `cordon cc` first";
    found.map(|it| (it.clone(), it)).ok_or_else(|| Error::service(&folder.join(word), missing))
}
