//! What became of each earlier signature, by its entry.

use std::collections::BTreeMap;
use std::fmt;

use cordon_ledger::{LogIndex, Module};
use serde::Serialize;

pub(super) enum Fate {
    Carried,
    Fixed,
    StillRevoked,
    Overruled,
    Doubtful(&'static str),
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
    /// The captured exploit no longer trips the bug on the new build.
    fixed: Vec<LogIndex>,
    still_revoked: Vec<LogIndex>,
    /// A later decision about the same bug holds instead.
    overruled: Vec<LogIndex>,
    /// The replay proves nothing either way, for the reason given. These stop an upgrade without
    /// `--force`.
    pub doubtful: BTreeMap<LogIndex, &'static str>,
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
            Fate::Fixed => fates.fixed.push(entry),
            Fate::StillRevoked => fates.still_revoked.push(entry),
            Fate::Overruled => fates.overruled.push(entry),
            Fate::Doubtful(why) => drop(fates.doubtful.insert(entry, why)),
        }
        fates.renamed.extend((!names.is_empty()).then_some((entry, names)));
    }
}

impl Fates {
    fn write(&self, f: &mut fmt::Formatter, noun: &str) -> fmt::Result {
        let outcomes = [
            (&self.carried, "the exploit still works, and stays blocked"),
            (&self.fixed, "the captured exploit no longer trips this bug"),
            (&self.still_revoked, "stays revoked"),
            (&self.overruled, "a later decision about this bug holds instead"),
        ];
        let settled =
            outcomes.iter().flat_map(|(all, outcome)| all.iter().map(move |i| (i, outcome)));
        for (index, outcome) in BTreeMap::from_iter(settled.chain(&self.doubtful)) {
            let names = self.renamed.get(index).map(|it| format!(", now as bug {}", it.join(", ")));
            writeln!(f, "  {noun} {index}: {outcome}{}", names.unwrap_or_default())?;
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
