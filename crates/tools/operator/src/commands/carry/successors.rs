//! Finds what one bug of an old build is called on a new one, by replaying its exploits on both.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use cordon_ledger::{BugId, Build};
use cordon_sandbox::{Fault, Outcome, Program, trimmed_from};

use crate::client::copies::Copies;

const MADE_TOLERATED: &str =
    "its exploit trips a fault that the new benign requests make tolerated";

/// The bug's names on the new build, each with an input that trips it there. If there is no name and
/// no doubt, the bug is fixed.
#[derive(Clone, Default)]
pub(super) struct Successors {
    pub bugs: BTreeMap<BugId, Bytes>,
    pub doubt: Option<&'static str>,
}

pub(super) struct Comparison<'a> {
    pub known: &'a Build,
    pub old: &'a Program,
    pub new: &'a Program,
    /// How many members must hold an input before it is sure that a correct one does.
    pub weak_quorum: usize,
    /// Whether to block a bug that may be a revoked one under a new name.
    pub force: bool,
}

impl Comparison<'_> {
    /// The successors that the members' `copies` show. If they show none and were trimmed, the new
    /// build may need the bytes that were cut out, so the `original` of each such copy decides.
    pub fn successors(
        &self,
        bug: BugId,
        copies: &Copies,
        mut original: impl FnMut(&[u8]) -> Option<Bytes>,
    ) -> Result<Successors> {
        let found = self.successors_in(bug, copies)?;
        let trimmed = Vec::from_iter(copies.0.keys().filter(|it| trimmed_from(it).is_some()));
        if !found.bugs.is_empty() || trimmed.is_empty() {
            return Ok(found);
        }
        // No member vouches for an original, so it has no holders.
        let (mut all, mut has_all) = (copies.clone(), true);
        for evidence in trimmed {
            match original(evidence).filter(|it| self.trips_old(bug, it)) {
                Some(input) => _ = all.0.entry(input).or_default(),
                None => has_all = false,
            }
        }
        let mut found = self.successors_in(bug, &all)?;
        if found.bugs.is_empty() && !has_all {
            found.doubt.get_or_insert(
                "its evidence may be trimmed, and the whole exploit could not be fetched",
            );
        }
        Ok(found)
    }

    /// Whether a capture trips `bug` on the old build. It may date from a build that took longer requests.
    fn trips_old(&self, bug: BugId, capture: &[u8]) -> bool {
        self.old.run_any_size(capture).is_ok_and(|it| it.bugs.contains(&bug))
    }

    /// A bug whose fault looks the same on the new build has that as its only successor. Otherwise its
    /// successors are among the faults that its exploit trips on the new build and not on the old. So
    /// no other bug that the exploit happens to trip is signed or revoked in its place.
    fn successors_in(&self, bug: BugId, copies: &Copies) -> Result<Successors> {
        let (mut found, mut support) = (Successors::default(), BTreeMap::<BugId, usize>::new());
        let is_in_force = self.known.ordered.contains_key(&bug);
        for (input, holders) in &copies.0 {
            if self.new.check_size(input).is_err() {
                found.doubt = Some("its exploit is over the new max_request_bytes");
                continue;
            }
            let (before, after) = (Replay::of(self.old, input)?, Replay::of(self.new, input)?);
            let names = match before.counterpart(bug, &after) {
                Some(same) => vec![(same, !is_in_force)],
                None => {
                    found.doubt = doubt(is_in_force, &before, &after).or(found.doubt);
                    self.changed_faults(bug, &before, &after)
                }
            };
            for (name, needs_support) in names {
                let support = support.entry(name).or_default();
                *support += holders.len();
                if !needs_support || *support >= self.weak_quorum {
                    found.bugs.insert(name, input.clone());
                }
            }
        }
        if !found.bugs.is_empty() {
            // A traitor's copy could otherwise put any bug in doubt.
            found.doubt = None;
        } else if !support.is_empty() {
            found.doubt =
                Some("fewer than f+1 members' exploits trip the same bug on the new build");
        }
        Ok(found)
    }

    /// The bugs that `bug` may have become. Each comes with whether f+1 members' inputs must show it.
    /// They need not for a fault that a guard would report, since any client can get that one signed.
    fn changed_faults(&self, bug: BugId, before: &Replay, after: &Replay) -> Vec<(BugId, bool)> {
        let (gone, new) = (before.without_counterpart(after), after.without_counterpart(before));
        let is_in_force = |bug: &BugId| self.known.ordered.contains_key(bug);
        let is_revoked = |bug: &BugId| self.known.revoked.contains_key(bug);
        let is_certain = if is_in_force(&bug) {
            // Legitimate requests make faulting reads too, so a read is signed only in place of a read.
            !before.outcome.reportable.contains(&bug) && gone.iter().all(is_in_force)
        } else {
            gone.iter().all(|it| *it == bug || is_revoked(it)) && new.len() <= gone.len()
        };
        let may_block = is_in_force(&bug) && (self.force || !gone.iter().any(is_revoked));
        let name = |it| match may_block && after.outcome.reportable.contains(&it) {
            true => Some((it, false)),
            false => is_certain.then_some((it, true)),
        };
        new.into_iter().filter_map(name).collect()
    }
}

/// What `bug` is called on the `new` build, if `input` trips it on the `old` one, and a fault that looks the same there.
pub(super) fn survivor(bug: BugId, input: &[u8], old: &Program, new: &Program) -> Option<BugId> {
    new.check_size(input).ok()?;
    let replay = |program| Replay::of(program, input).ok();
    replay(old)?.counterpart(bug, &replay(new)?)
}

/// Says why a bug may not be fixed, although its fault is not among those `after` the upgrade.
fn doubt(is_in_force: bool, before: &Replay, after: &Replay) -> Option<&'static str> {
    if after.outcome.over_budget && !before.outcome.over_budget {
        Some("its exploit now runs out of budget")
    } else if after.ignores_date && !before.ignores_date {
        Some("its exploit needs a date, and the new build's start-up reads the clock")
    } else if is_in_force && !after.tolerated.is_subset(&before.tolerated) {
        Some(MADE_TOLERATED)
    } else if !after.without_counterpart(before).is_empty() {
        Some("its exploit trips a fault that it did not, which may or may not be the same bug")
    } else {
        None
    }
}

/// What one input does on one build.
struct Replay {
    outcome: Outcome,
    /// Each bug in the order of its first fault, with a description of that fault. A bug's name means
    /// nothing on another build, and nor does a line number, so the description has neither.
    bugs: Vec<(BugId, String)>,
    /// The functions in which it trips tolerated faults.
    tolerated: BTreeSet<String>,
    ignores_date: bool,
}

impl Replay {
    fn of(program: &Program, input: &[u8]) -> Result<Self> {
        let (outcome, ignores_date) = (program.run_any_size(input)?, false);
        let (mut bugs, mut tolerated) = (Vec::new(), BTreeSet::new());
        for Fault { bug, kind, write, function, object, tolerated: is_tolerated, .. } in
            program.explain(input)?
        {
            if is_tolerated {
                tolerated.insert(function);
            } else if bugs.iter().all(|(other, _)| *other != bug) {
                let object = object.unwrap_or_default();
                let object = object.rsplit_once(" at ").map_or(&object[..], |(name, _)| name);
                bugs.push((bug, format!("{kind} {write} {function} {object}")));
            }
        }
        Ok(Self { outcome, bugs, tolerated, ignores_date })
    }

    /// The bug of `other` whose fault looks like that of `bug`. Several that look alike are paired in
    /// order, if both builds have as many.
    fn counterpart(&self, bug: BugId, other: &Self) -> Option<BugId> {
        let (_, description) = self.bugs.iter().find(|it| it.0 == bug)?;
        let alike = |replay: &Self| {
            Vec::from_iter(replay.bugs.iter().filter(|it| it.1 == *description).map(|it| it.0))
        };
        let (ours, theirs) = (alike(self), alike(other));
        let position = ours.iter().position(|&it| it == bug)?;
        (ours.len() == theirs.len()).then(|| theirs[position])
    }

    fn without_counterpart(&self, other: &Self) -> Vec<BugId> {
        let bugs = self.bugs.iter().map(|it| it.0);
        bugs.filter(|&bug| self.counterpart(bug, other).is_none()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// The program has a bug from 2024 on.
    fn program(start_up: &str) -> Program {
        let dir = tempfile::tempdir().unwrap();
        let harness = format!(
            "#include <time.h>
            static volatile char table[16];
            int LLVMFuzzerInitialize(int *count, char ***words) {{ {start_up}; return 0; }}
            int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {{
                return time(0) > 1704067200 ? table[size] = 1 : 0;
            }}"
        );
        let settings = "name = 'toy'\nsources = ['harness.c']\nmax_request_bytes = 64\n";
        fs::write(dir.path().join("harness.c"), harness).unwrap();
        fs::write(dir.path().join("service.toml"), settings).unwrap();
        let built = cordon_sandbox::build(dir.path()).unwrap();
        Program::load(&built.path, &dir.path().join("code")).unwrap()
    }

    #[test]
    fn a_bug_is_not_taken_for_fixed_because_the_new_build_ignores_its_date() {
        let outcome = Outcome { date: Some(1_800_000_000), ..Outcome::default() };
        let evidence = outcome.evidence(&[0; 16]).unwrap();
        let [before, after] =
            ["", "time(0)"].map(|start_up| Replay::of(&program(start_up), &evidence).unwrap());
        assert!(before.bugs.len() == 1 && after.bugs.is_empty());
        assert!(doubt(true, &before, &after).is_some());
        assert_eq!(doubt(true, &before, &before), None);
    }
}
