//! The local override: what this host allows whatever the log says. It needs no quorum or network.
//!
//! It is set by a file in the key folder, and not by a call to the API. The guarded service can
//! reach the API, and a service that has been broken into must not be able to turn off its guard.

use std::collections::BTreeSet;
use std::{fs, io};

use anyhow::{Context, Result};
use cordon_ledger::{BugId, BuildId, LogIndex, Services, Signature};
use serde::{Deserialize, Serialize};

use crate::files::config::Config;
use crate::files::replace::replace_file;
use crate::files::setup::parse_toml;

const FILE: &str = "override.toml";
/// Starts a line that holds a [`Note`]. An older version skips it as a comment, and drops it when it saves the file.
const NOTE: &str = "#cordon ";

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
    /// The entries that were last given without their bugs. They may stand for more than `bugs` says.
    #[serde(skip)]
    pending: BTreeSet<LogIndex>,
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

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    Lifts(EntryBug),
    Pending(LogIndex),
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
        self.pending.insert(entry);
        known.iter().filter(|it| it.entry == entry).for_each(|it| self.add_bug(it.clone()));
    }

    fn add_bug(&mut self, bug: EntryBug) {
        self.pending.remove(&bug.entry);
        self.bugs.insert(bug);
    }

    /// The entries whose bugs have not been noted. Only these go by their numbers.
    fn bare_entries(&self) -> BTreeSet<LogIndex> {
        &(&self.entries - &self.bugs.iter().map(|it| it.entry).collect()) | &self.pending
    }

    /// The bugs that this log has for the entries that still go by their numbers.
    pub(crate) fn bugs_to_note(&self, services: &Services) -> Vec<EntryBug> {
        let bug_at = |entry| EntryBug::new(services, entry, services.signature_at(entry)?);
        self.bare_entries().into_iter().filter_map(bug_at).collect()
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
        Ok(read(config)?.0)
    }

    fn parse(text: &str) -> Result<Self> {
        let mut overrides: Self = parse_toml(text)?;
        let Self { entries, bugs, pending, .. } = &mut overrides;
        for note in text.lines().filter_map(|line| line.strip_prefix(NOTE)) {
            match serde_json::from_str(note) {
                Ok(Note::Lifts(it)) => bugs.extend(entries.contains(&it.entry).then_some(it)),
                Ok(Note::Pending(entry)) => pending.extend(entries.get(&entry)),
                Err(error) => tracing::warn!(%error, "skipping a damaged note in {FILE}"),
            }
        }
        Ok(overrides)
    }

    /// The caller must have locked the key folder since it loaded the override.
    pub fn save(&self, config: &Config) -> Result<()> {
        match write(config, &self.with_notes(&toml::to_string(self)?)?) {
            Err(_) if self.is_empty() => remove(config).map_err(|it| with_advice(config, it)),
            written => written,
        }
    }

    /// Replaces the notes in `text`, and keeps its other lines.
    fn with_notes(&self, text: &str) -> Result<String> {
        let kept = text.lines().filter(|line| !line.starts_with(NOTE));
        let mut text = String::from_iter(kept.flat_map(|line| [line, "\n"]));
        let bugs = self.bugs.iter().cloned().map(Note::Lifts);
        for note in bugs.chain(self.pending.iter().copied().map(Note::Pending)) {
            text += &format!("{NOTE}{}\n", serde_json::to_string(&note)?);
        }
        Ok(text)
    }

    /// Notes the bugs of entries that an older version saved, or that were forced or given while the agent was down.
    pub(crate) fn note_bugs(config: &Config, services: &Services) -> Result<()> {
        // To replace a link would cut the host off from later edits of its target.
        if config.keys.join(FILE).is_symlink()
            || Self::load(config)?.bugs_to_note(services).is_empty()
        {
            return Ok(());
        }
        // A command that holds the lock may be waiting for this agent.
        let folder = fs::File::open(&config.keys)?;
        folder.try_lock()?;
        let (mut overrides, text) = read(config)?;
        overrides.bugs_to_note(services).into_iter().for_each(|it| overrides.add_bug(it));
        write(config, &overrides.with_notes(&text)?)
    }
}

fn read(config: &Config) -> Result<(Overrides, String)> {
    let path = config.keys.join(FILE);
    let advice = || format!("cannot use {}; run `cordon override --clear`", path.display());
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
        text => text.with_context(advice)?,
    };
    Ok((Overrides::parse(&text).with_context(advice)?, text))
}

fn write(config: &Config, text: &str) -> Result<()> {
    // The file is readable by all, because root may write it and the agent's user must read it.
    let path = config.keys.join(FILE);
    replace_file(&path, text.as_bytes(), 0o644, true).map_err(|it| with_advice(config, it))
}

/// Unlike a write, this needs no space on the disk.
fn remove(config: &Config) -> io::Result<()> {
    match fs::remove_file(config.keys.join(FILE)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => fs::File::open(&config.keys)?.sync_all(),
    }
}

fn with_advice(config: &Config, error: io::Error) -> anyhow::Error {
    let advice = match error.kind() {
        io::ErrorKind::PermissionDenied => "; run this as root or as the agent's user",
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => "; free some space there",
        _ => "",
    };
    anyhow::Error::new(error).context(format!("cannot write in {}{advice}", config.keys.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_is_cut_short_leaves_its_entry_overridden() {
        let (keys, entry) = ("# ticket 7\nentries = [3]\n", LogIndex(3));
        let mut given = Overrides::default();
        let bug = EntryBug { entry, service: "toy".into(), bug: Default::default() };
        given.add_entry(entry, &[bug]);
        let text = given.with_notes(keys).unwrap();
        assert!(text.starts_with(keys));
        assert_eq!(Overrides::parse(&text).unwrap(), given);
        for end in keys.len()..text.len() - 1 {
            assert_eq!(Overrides::parse(&text[..end]).unwrap().bare_entries(), [entry].into());
        }
    }
}
