//! What became of each earlier signature, by its entry.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use cordon_ledger::{LogIndex, Module};
use serde::Serialize;

use crate::audit::export::{Export, OpenExport};
use crate::file::Format;
use crate::output::printable;

const PLACE_BYTES_MAX: usize = 400;

/// What an operator has agreed to, beyond an upgrade that leaves no doubt.
#[derive(Default, clap::Args)]
pub struct Consent {
    /// Go on in spite of doubts that lift no signature. For a draft that removes or moves a host, do
    /// not wait until the members can spare it
    #[arg(long)]
    pub(crate) force: bool,
    /// Upgrade even if this signature cannot be carried over, and its bug may not be fixed. May be repeated
    #[arg(long, value_name = "INDEX", value_parser = |text: &str| text.parse().map(LogIndex))]
    pub(crate) lift: Vec<LogIndex>,
    #[command(flatten)]
    pub(crate) imported: EarlierExports,
}

#[derive(Default, clap::Args)]
pub struct EarlierExports {
    /// An export from which revocations were imported. Its evidence shows where their bugs have moved. May be repeated
    #[arg(long = "imported", value_name = "FILE")]
    pub(crate) paths: Vec<PathBuf>,
}

impl EarlierExports {
    pub(crate) fn open(&self) -> Result<Vec<OpenExport>> {
        self.paths.iter().map(|it| Export::load(it)?.open()).collect()
    }
}

pub(super) enum Fate {
    Carried,
    /// It is carried over, and some hosts or all only observe it.
    Observed,
    Fixed,
    StillRevoked,
    Overruled,
    Doubtful(&'static str),
    /// The doubt is about a signature that guards block now, and that the new build would lack.
    Endangered(&'static str),
}

#[derive(Serialize)]
pub(crate) struct Report {
    service: String,
    module: String,
    #[serde(flatten)]
    pub own: Fates,
    /// These entries are those of the export's log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub imported: Option<Fates>,
}

#[derive(Default, Serialize)]
pub(crate) struct Fates {
    /// The exploit still works, and is blocked on the new build too.
    pub carried: Vec<LogIndex>,
    /// Those of the carried that some hosts or all only observe.
    observed: Vec<LogIndex>,
    /// The captured exploit no longer trips the bug on the new build. Its signature stays in force.
    pub fixed: Vec<LogIndex>,
    /// Those of the fixed whose names the new build still has, each with the functions and globals that have them.
    pub still_armed: BTreeMap<LogIndex, BTreeSet<String>>,
    still_revoked: Vec<LogIndex>,
    /// Another decision about the same bug holds instead.
    overruled: Vec<LogIndex>,
    /// The replay proves nothing either way, for the reason given. [`Report::objection`] says
    /// what it takes to go on.
    pub doubtful: BTreeMap<LogIndex, String>,
    /// Those of the doubtful that guards block now, and that the new build lacks.
    endangered: BTreeSet<LogIndex>,
    /// The bugs that have other names on the new build.
    renamed: BTreeMap<LogIndex, Vec<String>>,
}

impl Report {
    pub fn new(module: &Module) -> Self {
        let (service, module) = (module.name.clone(), module.digest.to_string());
        Self { service, module, own: Fates::default(), imported: None }
    }

    pub(super) fn add(&mut self, imported: bool, entry: LogIndex, fate: Fate, names: Vec<String>) {
        let fates = if imported { self.imported.get_or_insert_default() } else { &mut self.own };
        match fate {
            Fate::Carried => fates.carried.push(entry),
            Fate::Observed => {
                [&mut fates.carried, &mut fates.observed].into_iter().for_each(|it| it.push(entry))
            }
            Fate::Fixed => fates.fixed.push(entry),
            Fate::StillRevoked => fates.still_revoked.push(entry),
            Fate::Overruled => fates.overruled.push(entry),
            Fate::Doubtful(why) => drop(fates.doubtful.insert(entry, why.into())),
            Fate::Endangered(why) => {
                fates.doubtful.insert(entry, why.into());
                fates.endangered.insert(entry);
            }
        }
        fates.renamed.extend((!names.is_empty()).then_some((entry, names)));
    }

    /// Fails with `heading` and the [`Report::objection`], if there is one.
    pub fn ensure_consent(&self, consent: &Consent, command: &str, heading: &str) -> Result<()> {
        self.objection(consent, command).map_or(Ok(()), |it| Err(anyhow!("{heading}:\n{it}")))
    }

    /// Why the build may not be enrolled with only this consent, if it may not. `command` is what
    /// the operator has run, without its options.
    pub fn objection(&self, consent: &Consent, command: &str) -> Option<String> {
        let Fates { doubtful, endangered, .. } = &self.own;
        let is_unnamed = |entry: &&LogIndex| !consent.lift.contains(entry);
        let needs_force = doubtful.keys().filter(is_unnamed).any(|it| !endangered.contains(it));
        if endangered.iter().filter(is_unnamed).count() == 0 && (consent.force || !needs_force) {
            return None;
        }
        let named = BTreeSet::from_iter(endangered.iter().chain(&consent.lift));
        let lifts = String::from_iter(named.iter().map(|entry| format!(" --lift {entry}")));
        let force = if needs_force || consent.force { " --force" } else { "" };
        let effect =
            if named.is_empty() { "go on" } else { "stop blocking by the entries that it names" };
        Some(format!(
            "{self}Fix the new build, or bring back what is missing. This would {effect}:\n  {command}{force}{lifts}"
        ))
    }
}

impl Fates {
    fn write(&self, f: &mut fmt::Formatter, noun: &str) -> fmt::Result {
        let outcomes = [
            (&self.carried, "the exploit still works, and stays blocked"),
            (
                &self.observed,
                "the exploit still works, and stays blocked where it is not only observed",
            ),
            (&self.fixed, "the captured exploit no longer trips this bug"),
            (&self.still_revoked, "stays revoked"),
            (&self.overruled, "another decision about this bug holds instead"),
        ];
        let settled =
            outcomes.iter().flat_map(|(all, outcome)| all.iter().map(move |i| (i, *outcome)));
        let doubtful = self.doubtful.iter().map(|(index, why)| (index, &why[..]));
        for (index, outcome) in BTreeMap::from_iter(settled.chain(doubtful)) {
            let names = self.renamed.get(index).map(|it| format!(", now as bug {}", it.join(", ")));
            writeln!(f, "  {noun} {index}: {outcome}{}", names.unwrap_or_default())?;
            if let Some(places) = self.still_armed.get(index) {
                let places = Vec::from_iter(places.iter().map(|it| printable(it, PLACE_BYTES_MAX)))
                    .join(" and ");
                writeln!(
                    f,
                    "    Its signature still slows this build's servers. If the bug is wholly fixed, put\n    \
                     __attribute__((annotate(\"cordon.patched {index}\"))) on {places}, compile and upgrade again."
                )?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}, build {}", self.service, self.module)?;
        self.own.write(f, "entry")?;
        self.imported.iter().try_for_each(|fates| fates.write(f, "the export's entry"))
    }
}
