//! The local override: what this host allows whatever the log says. It needs no quorum or network.
//!
//! It is set by a file in the key folder, and not by a call to the API. The guarded service can
//! reach the API, and a service that has been broken into must not be able to turn off its guard.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use cordon_ledger::{BugId, BuildId, LogIndex, Services, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::config::Config;
use crate::files::replace::replace_file;
use crate::files::setup::parse_toml;

const FILE: &str = "override.toml";
/// This is a file of its own, because older versions refuse a key that they do not know.
const BUGS_FILE: &str = "override-bugs.toml";

/// The requests that the guard only counts, and does not block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Overrides {
    pub everything: bool,
    pub services: BTreeSet<String>,
    /// Single signatures, by the index of their entries in the log. Each also covers the signatures
    /// that upgrades have carried over from it.
    pub entries: BTreeSet<LogIndex>,
    /// What those entries stood for when they were given. A bug gets another entry if it is signed
    /// again, and an entry's number goes to another bug if the end of the log is given up.
    #[serde(skip)]
    bugs: BTreeSet<EntryBug>,
}

/// An entry's bug, in terms that do not depend on the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryBug {
    entry: LogIndex,
    service: String,
    #[serde(with = "hex::serde")]
    bug: BugId,
}

impl EntryBug {
    pub(crate) fn new(services: &Services, entry: LogIndex, signature: Signature) -> Option<Self> {
        let service = services.build(signature.build)?.module.name.clone();
        Some(Self { entry, service, bug: signature.bug })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct NotedBugs {
    bugs: BTreeSet<EntryBug>,
}

/// What an override can name on a host, by that host's own log.
#[derive(Serialize, Deserialize)]
pub struct Guarded {
    pub services: BTreeSet<String>,
    /// The entries that stand for a signature of an enrolled service.
    pub entries: BTreeSet<LogIndex>,
    /// Their bugs. An older agent gives none.
    #[serde(default)]
    pub bugs: Vec<EntryBug>,
}

impl Overrides {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn covers(&self, service: &str) -> bool {
        self.everything || self.services.contains(service)
    }

    /// Adds an entry. It stands for its bug among `known`, as well as for any that it stood for before.
    pub fn add_entry(&mut self, entry: LogIndex, known: &[EntryBug]) {
        self.entries.insert(entry);
        self.bugs.extend(known.iter().filter(|it| it.entry == entry).cloned());
    }

    /// The entries whose bugs have not been noted. Only these go by their numbers.
    fn bare_entries(&self) -> BTreeSet<LogIndex> {
        &self.entries - &self.bugs.iter().map(|it| it.entry).collect()
    }

    /// The entries that this log has for the overridden bugs.
    pub(crate) fn entries_in(&self, services: &Services) -> BTreeSet<LogIndex> {
        let mut entries = self.bare_entries();
        for &EntryBug { entry, ref service, bug } in &self.bugs {
            let signatures = services.history(service).map(|(build, _)| Signature { build, bug });
            for latest in signatures.filter_map(|it| services.ordered_at(it)) {
                // An upgrade may have carried the entry over before its signature was ordered again.
                let is_replaced = entry < latest && services.signature_at(entry).is_none();
                entries.extend(is_replaced.then_some(entry).into_iter().chain([latest]));
            }
        }
        entries
    }

    /// The first names of the overridden bugs of this build's service, whether or not the log has them.
    pub(crate) fn first_names(&self, services: &Services, build: BuildId) -> BTreeSet<BugId> {
        let service = services.build(build).map(|it| &it.module.name);
        let ours = self.bugs.iter().filter(|it| Some(&it.service) == service);
        ours.map(|it| services.first_name(Signature { build, bug: it.bug })).collect()
    }

    pub fn load(config: &Config) -> Result<Self> {
        let mut overrides: Self = read(&config.keys.join(FILE))?;
        if !overrides.entries.is_empty() {
            overrides.bugs = read::<NotedBugs>(&config.keys.join(BUGS_FILE))?.bugs;
            overrides.bugs.retain(|it| overrides.entries.contains(&it.entry));
        }
        Ok(overrides)
    }

    /// The caller must have locked the key folder since it loaded the override.
    pub fn save(&self, config: &Config) -> Result<()> {
        self.save_bugs(config)?;
        write(config, FILE, self)
    }

    fn save_bugs(&self, config: &Config) -> Result<()> {
        if self.bugs.is_empty() && !config.keys.join(BUGS_FILE).exists() {
            return Ok(());
        }
        write(config, BUGS_FILE, &NotedBugs { bugs: self.bugs.clone() })
    }

    /// Notes the bugs of entries that an older version saved, or that were given while the agent was down or behind.
    pub(crate) fn note_bugs(config: &Config, services: &Services) -> Result<()> {
        if Self::load(config)?.bare_entries().is_empty() {
            return Ok(());
        }
        // A command that holds the lock may be waiting for this agent.
        let folder = fs::File::open(&config.keys)?;
        folder.try_lock()?;
        let mut overrides = Self::load(config)?;
        let bug_at = |entry| EntryBug::new(services, entry, services.signature_at(entry)?);
        overrides.bugs.extend(overrides.bare_entries().into_iter().filter_map(bug_at));
        overrides.save_bugs(config)
    }
}

fn read<T: Default + DeserializeOwned>(path: &Path) -> Result<T> {
    let advice = || format!("cannot use {}; run `cordon override --clear`", path.display());
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        text => parse_toml(&text.with_context(advice)?).with_context(advice),
    }
}

fn write(config: &Config, name: &str, value: &impl Serialize) -> Result<()> {
    // The file is readable by all, because root may write it and the agent's user must read it.
    let (path, text) = (config.keys.join(name), toml::to_string(value)?);
    replace_file(&path, text.as_bytes(), 0o644, true).with_context(|| {
        format!(
            "cannot write in {}; run this as root or as the agent's user",
            config.keys.display()
        )
    })
}
