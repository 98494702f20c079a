//! Finds out whether a server's replay rests on something that it missed, by replaying as if that were there.
//!
//! A miss alone must not excuse a fault, or an attacker would ask for a missing file first.

use std::io;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use cordon_native::{BugName, Class, Event, Transcript};

use super::lacks::{Lack, Lacks, at_least};
use super::snapshot::Conditions;
use super::watch::Passes;
use super::{Outcome, Sandbox, Snapshot};
use crate::Error;

/// A snapshot keeps this many others running. Any further one is started for each use.
const TWINS_KEPT_MAX: usize = 4;
/// The most variables that are tried one by one.
const VARIABLES_MAX: usize = 16;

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
        outcome.doubtful.extend(self.avoided_by(&at_least(lacks, Lack::Opened), others)?);
        outcome
            .doubtful
            .extend(self.avoided_by(&at_least(lacks, Lack::OfKernel), crashes.clone())?);
        for crash in crashes {
            let files = at_least(&self.snapshot.lacks, Lack::OfKernel);
            if self.is_spared(crash, &files)? || self.uses_unset_variable(crash, lacks)? {
                outcome.doubtful.push(crash);
            }
        }
        if let (None, Some(&worst)) = (&outcome.stop, lacks.values().max())
            && worst >= Lack::Asked
        {
            outcome.needs_missing_file = worst == Lack::Opened || {
                let again =
                    self.play(self.snapshot, self.transcript, &at_least(lacks, Lack::Asked))?;
                again.stop.is_some() || self.names(&again).iter().any(|it| !found.contains(it))
            };
        }
        Ok(outcome)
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

    /// Those of `faults` that do not come if the input finds these files.
    fn avoided_by(&self, files: &[&str], mut faults: Vec<BugName>) -> io::Result<Vec<BugName>> {
        if files.is_empty() || faults.is_empty() {
            return Ok(Vec::new());
        }
        for transcript in [Some(self.transcript), with_other_names(self.transcript, files).as_ref()]
        {
            if let Some(transcript) = transcript.filter(|_| !faults.is_empty()) {
                let again = self.names(&self.play(self.snapshot, transcript, files)?);
                faults.retain(|it| !again.contains(it));
            }
        }
        Ok(faults)
    }

    /// Whether the crash is the use of a variable that the program takes for granted. It then goes away with a value,
    /// and stays with a wild pointer in the value's place. A variable that only switches something does not do both.
    fn uses_unset_variable(&self, crash: BugName, lacks: &Lacks) -> io::Result<bool> {
        let all = lacks.iter().chain(&self.snapshot.lacks).filter(|it| *it.1 == Lack::Variable);
        let all = Vec::from_iter(all.map(|it| it.0.as_str()));
        let recurs = |it: Option<Outcome>| it.is_some_and(|it| self.names(&it).contains(&crash));
        if all.is_empty() || recurs(self.play_from_start(&all)?) {
            return Ok(false);
        }
        for variable in all.into_iter().take(VARIABLES_MAX) {
            if self.is_spared(crash, &[variable])?
                && recurs(self.play_from_start(&[&format!("!{variable}")])?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An empty file may keep a server from working at all, which says nothing about this crash.
    fn is_spared(&self, crash: BugName, imagined: &[&str]) -> io::Result<bool> {
        let again = if imagined.is_empty() { None } else { self.play_from_start(imagined)? };
        Ok(again.is_some_and(|it| it.stop.is_none() && !self.names(&it).contains(&crash)))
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

/// Changes a letter wherever the clients name one of these files. A client that chose the path can choose one that no
/// machine has, so a fault on that path is real.
fn with_other_names(transcript: &Transcript, paths: &[&str]) -> Option<Transcript> {
    let names = paths.iter().filter_map(|it| it.rsplit_once('/')).map(|it| it.1);
    let mut changed = transcript.clone();
    for event in &mut changed.events {
        let (Event::Data { bytes, .. } | Event::Datagram { bytes, .. }) = event else { continue };
        let mut copy = bytes.to_vec();
        for name in names.clone().filter(|it| !it.is_empty()) {
            for at in memchr::memmem::find_iter(bytes, name) {
                copy[at] = if bytes[at] == b'q' { b'z' } else { b'q' };
            }
        }
        *bytes = copy.into();
    }
    (changed != *transcript).then_some(changed)
}
