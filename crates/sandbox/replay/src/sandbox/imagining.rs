//! Finds out whether a server's replay rests on something that it missed, by replaying as if that were there.
//!
//! A miss alone must not excuse a fault, or an attacker would ask for a missing file first.

use std::io;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use cordon_native::{BugName, Class, Transcript};

use super::lacks::{Lack, Lacks, at_least};
use super::renaming::renamings;
use super::snapshot::Conditions;
use super::watch::Passes;
use super::{Outcome, Sandbox, Snapshot};
use crate::Error;

/// A snapshot keeps this many others running. Any further one is started for each use.
const TWINS_KEPT_MAX: usize = 4;
/// The most variables that are tried one by one.
const VARIABLES_MAX: usize = 16;
/// A server that finds one thing may go on to miss another. It is given what it misses this many times at most.
const ROUNDS_MAX: usize = 16;
/// Among the imagined names, this makes a folder of each path that the server only asks about.
const AS_FOLDERS: &str = "/";

/// One input, which can be played on machines that have more than the sandbox.
pub(super) struct Inquiry<'a> {
    pub sandbox: &'a Sandbox,
    pub snapshot: &'a Snapshot,
    pub transcript: &'a Transcript,
    pub cpu: Duration,
    pub passes: Option<Passes>,
}

impl Inquiry<'_> {
    pub fn outcome(&self) -> io::Result<Outcome> {
        let mut outcome = self.play(self.snapshot, self.transcript, &[])?;
        let (found, lacks) = (self.names(&outcome), &outcome.heard.lacks);
        // A crash is what a correct program does for want of anything. Other faults need a file's contents.
        let (crashes, others): (Vec<BugName>, _) =
            found.iter().partition(|it| matches!(it.class, Class::Wild | Class::Division));
        outcome.doubtful.extend(self.avoided_by(lacks, Lack::Opened, others)?);
        outcome.doubtful.extend(self.avoided_by(lacks, Lack::OfKernel, crashes.clone())?);
        for crash in crashes {
            let files = at_least(&self.snapshot.lacks, Lack::OfKernel);
            if self.is_spared(crash, &files)? || self.uses_unset_variable(crash, lacks)? {
                outcome.doubtful.push(crash);
            }
        }
        outcome.needs_missing_file =
            outcome.stop.is_none() && self.may_go_further(lacks, &found)?;
        Ok(outcome)
    }

    /// Whether the files that the input missed may hide something other than the faults that it `found`.
    fn may_go_further(&self, lacks: &Lacks, found: &[BugName]) -> io::Result<bool> {
        let needs_contents = |lacks: &Lacks| !at_least(lacks, Lack::Opened).is_empty();
        let differs = |imagined: &[&str]| {
            let (_, again) = self.play_providing(imagined, |_, it| it != Lack::Variable, false)?;
            io::Result::Ok(again.is_none_or(|it| {
                it.stop.is_some()
                    || needs_contents(&it.heard.lacks)
                    || self.names(&it).iter().any(|name| !found.contains(name))
            }))
        };
        let files = at_least(lacks, Lack::OfKernel);
        let has_asked = !at_least(lacks, Lack::Asked).is_empty();
        let has_looked = has_asked || lacks.values().any(|it| *it == Lack::OfKernel);
        Ok(needs_contents(lacks)
            || (has_looked && differs(&files)?)
            || (has_asked && differs(&[&files[..], &[AS_FOLDERS]].concat())?))
    }

    /// Plays with the `first` things, and again with each `wanted` one that the input then misses. It returns them
    /// all, with the last replay.
    fn play_providing(
        &self,
        first: &[&str],
        wanted: impl Fn(&str, Lack) -> bool,
        from_start: bool,
    ) -> io::Result<(Vec<String>, Option<Outcome>)> {
        let (mut all, mut rounds) = (Vec::from_iter(first.iter().map(ToString::to_string)), 0);
        loop {
            let outcome = match from_start {
                true => self.play_from_start(&borrowed(&all))?,
                false => Some(self.play(self.snapshot, self.transcript, &borrowed(&all))?),
            };
            let lacks = outcome.iter().flat_map(|it| &it.heard.lacks);
            let more = lacks.filter(|(name, lack)| wanted(name, **lack) && !all.contains(name));
            let more = Vec::from_iter(more.map(|it| it.0.clone()));
            rounds += 1;
            if more.is_empty() || rounds == ROUNDS_MAX {
                return Ok((all, outcome));
            }
            all.extend(more);
        }
    }

    fn play(
        &self,
        snapshot: &Snapshot,
        transcript: &Transcript,
        imagined: &[&str],
    ) -> io::Result<Outcome> {
        snapshot.replay_with(transcript, self.cpu, self.passes.clone(), imagined)
    }

    fn names(&self, outcome: &Outcome) -> Vec<BugName> {
        let faults = outcome.heard.faults.iter();
        faults.filter(|it| !self.sandbox.bundle().tolerates(it)).map(|it| it.name).collect()
    }

    /// Those of `faults` that do not come if the input finds the files that it misses in at `least` this way.
    fn avoided_by(
        &self,
        lacks: &Lacks,
        least: Lack,
        mut faults: Vec<BugName>,
    ) -> io::Result<Vec<BugName>> {
        let missed = at_least(lacks, least);
        if missed.is_empty() || faults.is_empty() {
            return Ok(Vec::new());
        }
        let (files, again) = self.play_providing(&missed, |_, lack| lack >= least, false)?;
        let files = borrowed(&files);
        // If the rounds ran out, the last replay has missed yet another file, and its faults show nothing.
        let has_all =
            |it: &Outcome| at_least(&it.heard.lacks, least).iter().all(|it| files.contains(it));
        let again = again.filter(has_all);
        faults.retain(|it| !self.has(again.as_ref(), *it));
        for renaming in renamings(self.transcript, &missed) {
            // A changed input may lead to another file that every machine has. Its fault then shows nothing.
            let is_renamed = |path: &&str| files.iter().any(|it| renaming.turns(it, path));
            let play = |places| self.play(self.snapshot, &renaming.of_first(places), &files);
            // A later copy of the name may be a part of the attack, so this seeks the fewest changes that will do.
            let (mut too_few, mut enough, mut places) = (0, renaming.places(), renaming.places());
            while !faults.is_empty() && places > too_few {
                let again = play(places)?;
                let paths = at_least(&again.heard.lacks, least);
                if paths.iter().all(is_renamed) {
                    faults.retain(|it| !self.has(Some(&again), *it));
                }
                match paths.iter().any(|it| missed.contains(it)) {
                    true => too_few = places,
                    false => enough = places,
                }
                places = too_few.midpoint(enough);
            }
            if faults.is_empty() {
                break;
            }
        }
        Ok(faults)
    }

    fn has(&self, outcome: Option<&Outcome>, fault: BugName) -> bool {
        outcome.is_some_and(|it| self.names(it).contains(&fault))
    }

    /// Whether the crash is the use of a variable that the program takes for granted. It then goes away with a value,
    /// and stays with a wild pointer in the value's place. A variable that only switches something does not do both.
    fn uses_unset_variable(&self, crash: BugName, lacks: &Lacks) -> io::Result<bool> {
        let missed = lacks.iter().chain(&self.snapshot.lacks).filter(|it| *it.1 == Lack::Variable);
        let missed = Vec::from_iter(missed.map(|it| it.0.as_str()));
        if missed.is_empty() {
            return Ok(false);
        }
        let is_later = |name: &str, lack| lack == Lack::Variable && !missed.contains(&name);
        let (all, with_all) = self.play_providing(&missed, is_later, true)?;
        if self.has(with_all.as_ref(), crash) {
            return Ok(false);
        }
        for variable in missed.iter().take(VARIABLES_MAX) {
            let (few, with_few) = self.play_providing(&[variable], is_later, true)?;
            for (given, outcome) in [(&few, &with_few), (&all, &with_all)] {
                let wild = [&given[..], &[format!("!{variable}")]].concat();
                if self.ends_without(outcome.as_ref(), crash)
                    && self.has(self.play_from_start(&borrowed(&wild))?.as_ref(), crash)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn is_spared(&self, crash: BugName, imagined: &[&str]) -> io::Result<bool> {
        let again = if imagined.is_empty() { None } else { self.play_from_start(imagined)? };
        Ok(self.ends_without(again.as_ref(), crash))
    }

    /// An empty file may keep a server from working at all, which says nothing about this crash.
    fn ends_without(&self, outcome: Option<&Outcome>, crash: BugName) -> bool {
        outcome.is_some_and(|it| it.stop.is_none()) && !self.has(outcome, crash)
    }

    /// Plays in a server that has had these things since it started, unless it cannot start so.
    fn play_from_start(&self, imagined: &[&str]) -> io::Result<Option<Outcome>> {
        let mut early = imagined.to_vec();
        early.retain(|it| self.snapshot.lacks.contains_key(it.trim_start_matches('!')));
        early.sort_unstable();
        early.dedup();
        if early.is_empty() {
            return self.play(self.snapshot, self.transcript, imagined).map(Some);
        }
        let twins = || self.snapshot.twins.lock().unwrap_or_else(PoisonError::into_inner);
        let (shared, key) = (&self.sandbox.0, early.join("\0"));
        let kept = twins().get(&key).cloned();
        let twin = match kept {
            Some(twin) => twin,
            None => match shared.start(&[], shared.learning, Some(Conditions::Imagining(&early))) {
                Err(Error::NeverListens(_)) => None,
                started => Some(Arc::new(started.map_err(io::Error::other)?)),
            },
        };
        if twin.is_none() || twins().values().flatten().count() < TWINS_KEPT_MAX {
            twins().insert(key, twin.clone());
        }
        twin.map(|it| self.play(&it, self.transcript, imagined)).transpose()
    }
}

fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}
