//! Finds out whether a server's replay rests on something that it missed, by replaying as if that were there.
//!
//! A real machine lies between the sandbox, which has nothing outside the build, and a full machine, which has every
//! file except those whose names were made up just now. A verdict stands only if both agree on it. A miss alone must
//! not excuse a fault, or an attacker would ask for a missing file first.

use std::io;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use cordon_native::{BugName, Class, Event, Transcript};

use super::lacks::{BACK_END, Lack, Lacks, MEMORY, at_least, names_a_thread, of_kind};
use super::player::{Ending, lingering};
use super::renaming::{MADE_UP, renamings};
use super::sessions::Shortcut;
use super::snapshot::Conditions;
use super::watch::Passes;
use super::{Outcome, Sandbox, Snapshot};
use crate::Error;

/// A snapshot keeps this many others running. Any further one is started for each use.
const TWINS_KEPT_MAX: usize = 4;
/// The guard tries each mixture of this many missing things. It does not vouch for a request that asks about more.
const MIXED_MAX: usize = 5;
/// The rules of `imagined` in the library's `wire.h` that give a server all that it opens, or asks about.
const ALL_OPENED: &str = "*";
const ALL_ASKED: &str = "?";
const ALL_TAKEN: &str = "+";
const ALL_VARIABLES: &str = "$";
/// No kernel's files are empty, so stand-ins for them would cause crashes of their own.
const NONE_OF_KERNEL: [&str; 2] = ["-/proc", "-/sys"];

/// One input, which can be played on machines that have more than the sandbox.
pub(super) struct Inquiry<'a> {
    pub sandbox: &'a Sandbox,
    pub snapshot: &'a Snapshot,
    pub transcript: &'a Transcript,
    pub ending: Ending,
    pub cpu: Duration,
    pub passes: Option<Passes>,
    pub shortcut: Shortcut<'a>,
}

impl Inquiry<'_> {
    pub fn outcome(&self) -> io::Result<Outcome> {
        self.outcome_unless(|_| false)
    }

    /// To show that a replay is finished can take three more. Those are left out if the faults that it found are
    /// `enough` for the caller, and it then shows the absence of none.
    pub fn outcome_unless(&self, enough: impl Fn(&Outcome) -> bool) -> io::Result<Outcome> {
        let mut outcome = self.play(self.snapshot, self.transcript, &[])?;
        let (found, lacks) = (self.names(&outcome), &outcome.heard.lacks);
        // A crash is what a correct program does for want of anything. Other faults need a file's contents.
        let (crashes, others): (Vec<BugName>, _) = found
            .iter()
            .partition(|it| matches!(it.class, Class::Wild | Class::Division | Class::Abort));
        let opened = [&NONE_OF_KERNEL[..], &[ALL_OPENED]].concat();
        outcome.doubtful.extend(self.avoided_by(
            &at_least(lacks, Lack::Opened),
            &opened,
            others,
        )?);
        let files = at_least(lacks, Lack::OfKernel);
        outcome.doubtful.extend(self.avoided_by(
            &files,
            &[ALL_OPENED, ALL_ASKED],
            crashes.clone(),
        )?);
        for crash in crashes {
            let files = at_least(&self.snapshot.lacks, Lack::OfKernel);
            if self.is_spared(crash, &files)? || self.rests_on_variable(crash, lacks)? {
                outcome.doubtful.push(crash);
            }
        }
        outcome.needs_missing_file =
            outcome.stop.is_none() && (enough(&outcome) || self.may_go_further(lacks, &found)?);
        Ok(outcome)
    }

    /// Whether the files that the input missed may hide something other than the faults that it `found`.
    fn may_go_further(&self, lacks: &Lacks, found: &[BugName]) -> io::Result<bool> {
        if self.needs_details(lacks, |idle| self.play(self.snapshot, idle, &[]))? {
            return Ok(true);
        }
        if lacks.values().all(|it| *it < Lack::OfKernel || *it == Lack::InStartUp) {
            return Ok(false);
        }
        if !self.snapshot.has_full_machine {
            return Ok(true);
        }
        Ok(self.lacks_if_alike(lacks, &[], found)?.is_none())
    }

    /// Plays where all that the server asks about is there, unless it is `absent`. Returns what it asked about, if it
    /// ends as it did in the sandbox.
    fn lacks_if_alike(
        &self,
        lacks: &Lacks,
        absent: &[&str],
        found: &[BugName],
    ) -> io::Result<Option<Lacks>> {
        // The input may ask for a file that a timer watches too.
        let absent = Vec::from_iter(absent.iter().copied().map(kept_missing));
        let files = [borrowed(&absent), at_least(lacks, Lack::OfKernel)].concat();
        let rules = [&NONE_OF_KERNEL[..], &[ALL_ASKED]].concat();
        let play = |it: &Transcript| self.play_on_full_machine(it, &files, &rules);
        let again = play(self.transcript)?;
        let differs =
            self.differs(&again, found) || self.needs_details(&again.heard.lacks, play)?;
        Ok((!differs).then_some(again.heard.lacks))
    }

    fn differs(&self, again: &Outcome, found: &[BugName]) -> bool {
        again.stop.is_some() || self.names(again).iter().any(|name| !found.contains(name))
    }

    /// The guard's word lets a request through, so it also tries the machines between the sandbox and the full one.
    pub fn outcome_for_guard(&self) -> io::Result<Outcome> {
        let mut outcome = self.outcome()?;
        let (found, lacks) = (self.names(&outcome), &outcome.heard.lacks);
        if outcome.stop.is_none() && !outcome.needs_missing_file {
            outcome.needs_missing_file = self.differs_on_a_mixture(lacks, &found)?
                || self.differs_after_a_vast_start(lacks, &found)?
                || self.differs_if_names_are_taken(&outcome, &found)?;
        }
        Ok(outcome)
    }

    /// Tries the names that the input needs to be free, in the sandbox and where all that it asks about is there.
    fn differs_if_names_are_taken(&self, first: &Outcome, found: &[BugName]) -> io::Result<bool> {
        if self.differs_if_taken(&first.heard.new_names, &[], found)? {
            return Ok(true);
        }
        if at_least(&first.heard.lacks, Lack::Asked).is_empty() {
            return Ok(false);
        }
        let rules = [&NONE_OF_KERNEL[..], &[ALL_ASKED]].concat();
        let again = self.play_on_full_machine(self.transcript, &[], &rules)?;
        self.differs_if_taken(&again.heard.new_names, &rules, found)
    }

    /// Whether the input has another fault, or opens another file, with one of these names taken or with all. A
    /// server may rightly wait for a name or give up, so an unfinished replay casts no doubt.
    fn differs_if_taken(
        &self,
        names: &[String],
        rules: &[&str],
        found: &[BugName],
    ) -> io::Result<bool> {
        for taken in borrowed(names).into_iter().chain(names.first().map(|_| ALL_TAKEN)) {
            let play = |it: &Transcript| self.play_on_full_machine(it, &[taken], rules);
            let again = play(self.transcript)?;
            let mut faults = self.names(&again);
            faults.retain(|it| !found.contains(it));
            let opened = of_kind(&again.heard.lacks, Lack::Opened);
            if faults.is_empty() && opened.is_empty() {
                continue;
            }
            let idle = play(&self.no_client())?;
            if faults.iter().any(|it| !self.has(&idle, *it))
                || opened.iter().any(|it| !idle.heard.lacks.contains_key(*it))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// No stand-in can answer for a back end, so a request that dials one on any of those machines may go further.
    fn differs_on_a_mixture(&self, lacks: &Lacks, found: &[BugName]) -> io::Result<bool> {
        let asked = |lacks: &Lacks| {
            let names = [at_least(lacks, Lack::Asked), of_kind(lacks, Lack::BackEnd)].concat();
            // The file that names a thread has another path in each replay.
            Vec::from_iter(
                names.into_iter().filter(|it| !it.starts_with("/proc/")).map(String::from),
            )
        };
        if asked(lacks).is_empty() {
            return Ok(false);
        }
        // What timers ask about counts as one thing, since they do so in every replay.
        let no_client = self.no_client();
        let rules = [&NONE_OF_KERNEL[..], &[ALL_ASKED]].concat();
        let mut watched = asked(&self.play(self.snapshot, &no_client, &[])?.heard.lacks);
        watched.extend(asked(&self.play_on_full_machine(&no_client, &[], &rules)?.heard.lacks));
        let mut things = Vec::from_iter(Some(watched).filter(|it| !it.is_empty()));
        let mut names = asked(lacks);
        // Each bit stands for a thing that is absent. The sandbox itself has none of them.
        for mixture in 0usize.. {
            names.retain(|name| !things.iter().any(|it| it.contains(name)));
            things.extend(names.iter().map(|it| vec![it.clone()]));
            if things.len() > MIXED_MAX || names.iter().any(|it| it == BACK_END) {
                break;
            }
            if mixture + 1 == 1 << things.len() {
                return Ok(false);
            }
            let absent = things.iter().enumerate().filter(|(nth, _)| mixture >> nth & 1 == 1);
            let absent = Vec::from_iter(absent.flat_map(|(_, it)| borrowed(it)));
            let Some(more) = self.lacks_if_alike(lacks, &absent, found)? else { break };
            names = asked(&more);
        }
        Ok(true)
    }

    /// Whether the figures for memory that start-up has read may turn the input away.
    fn differs_after_a_vast_start(&self, lacks: &Lacks, found: &[BugName]) -> io::Result<bool> {
        let has_read = self.snapshot.lacks.contains_key(MEMORY);
        let again = if has_read { self.play_from_start(&[MEMORY])? } else { None };
        let is_new = |name: &String| !lacks.contains_key(name) && !names_a_thread(name);
        let asks_more = |again: &Outcome| again.heard.lacks.keys().any(is_new);
        Ok(again.is_some_and(|it| self.differs(&it, found) || asks_more(&it)))
    }

    /// Whether the input wanted to know more of a missing file than that it is there. No stand-in can answer that.
    fn needs_details(
        &self,
        lacks: &Lacks,
        on_same_machine: impl Fn(&Transcript) -> io::Result<Outcome>,
    ) -> io::Result<bool> {
        let has_opened = !of_kind(lacks, Lack::Opened).is_empty();
        let watched = [of_kind(lacks, Lack::OfKernel), of_kind(lacks, Lack::Examined)].concat();
        if has_opened || watched.is_empty() {
            return Ok(has_opened);
        }
        // Timers watch such files in every replay. What the server misses with no client is not the input's doing.
        let idle = on_same_machine(&self.no_client())?;
        Ok(watched.iter().any(|it| !idle.heard.lacks.contains_key(*it)))
    }

    fn no_client(&self) -> Transcript {
        let pauses = self.transcript.events.iter().filter(|it| matches!(it, Event::Pause { .. }));
        let events = pauses.cloned().chain(lingering());
        Transcript { events: events.collect(), ..self.transcript.clone() }
    }

    /// Plays where the `missed` things are there, and so is all else that `rules` grant and a real machine may have.
    fn play_on_full_machine(
        &self,
        transcript: &Transcript,
        missed: &[&str],
        rules: &[&str],
    ) -> io::Result<Outcome> {
        let made_up =
            MADE_UP.iter().flat_map(|it| [format!("~{it}"), format!("~{}", it.to_uppercase())]);
        let absent =
            Vec::from_iter(made_up.chain(self.snapshot.known_folders.paths().map(kept_missing)));
        self.play(self.snapshot, transcript, &[&borrowed(&absent), missed, rules].concat())
    }

    fn play(
        &self,
        snapshot: &Snapshot,
        transcript: &Transcript,
        imagined: &[&str],
    ) -> io::Result<Outcome> {
        let play = |it: &Snapshot| {
            let (passes, rewinder) = (self.passes.clone(), self.shortcut.rewinder());
            it.replay_with(transcript, self.ending, self.cpu, passes, imagined, rewinder)
        };
        let is_twin = !std::ptr::eq(snapshot, self.snapshot);
        let shortcut = if is_twin { Shortcut::Never } else { self.shortcut };
        shortcut.take(snapshot, transcript, play).map_or_else(|| play(snapshot), Ok)
    }

    fn names(&self, outcome: &Outcome) -> Vec<BugName> {
        let faults = outcome.heard.faults.iter();
        faults.filter(|it| !self.sandbox.bundle().tolerates(it)).map(|it| it.name).collect()
    }

    /// Those of `faults` that no client brings about on a full machine, even if it asks for other names than it `missed`.
    fn avoided_by(
        &self,
        missed: &[&str],
        rules: &[&str],
        mut faults: Vec<BugName>,
    ) -> io::Result<Vec<BugName>> {
        if missed.is_empty() || faults.is_empty() {
            return Ok(Vec::new());
        }
        if !self.snapshot.has_full_machine {
            return Ok(faults);
        }
        let again = self.play_on_full_machine(self.transcript, missed, rules)?;
        faults.retain(|it| !self.has(&again, *it));
        let mut renamings = renamings(self.transcript, missed);
        while !faults.is_empty()
            && let Some(renaming) = renamings.next()
        {
            // A later copy of the name may be a part of the attack, so this seeks the fewest changes that will do.
            let (mut too_few, mut enough, mut places) = (0, renaming.places(), renaming.places());
            while !faults.is_empty() && places > too_few {
                let again = self.play_on_full_machine(&renaming.of_first(places), missed, rules)?;
                faults.retain(|it| !self.has(&again, *it));
                match missed.iter().any(|it| again.heard.lacks.contains_key(*it)) {
                    true => too_few = places,
                    false => enough = places,
                }
                places = too_few.midpoint(enough);
            }
        }
        Ok(faults)
    }

    fn has(&self, outcome: &Outcome, fault: BugName) -> bool {
        self.names(outcome).contains(&fault)
    }

    /// Whether the crash needs a variable to be unset, and no client can choose which.
    fn rests_on_variable(&self, crash: BugName, lacks: &Lacks) -> io::Result<bool> {
        if !self.snapshot.has_full_machine {
            return Ok(lacks
                .values()
                .chain(self.snapshot.lacks.values())
                .any(|it| *it == Lack::Variable));
        }
        let Some(variable) = self.unset_variable_in(crash, lacks)? else { return Ok(false) };
        Ok(self.snapshot.lacks.contains_key(&variable)
            || !self.avoided_by(&[&variable], &[ALL_VARIABLES], vec![crash])?.is_empty())
    }

    /// The variable that the crashing code takes for granted. The crash then goes away with a value, and stays with a
    /// wild pointer in the value's place. A variable that only switches something does not do both.
    fn unset_variable_in(&self, crash: BugName, lacks: &Lacks) -> io::Result<Option<String>> {
        let missed = [lacks, &self.snapshot.lacks].map(|it| of_kind(it, Lack::Variable)).concat();
        // This is `None` if the server cannot start so. It also finds each variable that it goes on to ask for.
        let crashes = |given: &[&str]| {
            let unset = missed.iter().copied().filter(|it| !given.contains(it)).map(kept_missing);
            let unset = Vec::from_iter(unset);
            let again =
                self.play_from_start(&[given, &borrowed(&unset), &[ALL_VARIABLES]].concat())?;
            io::Result::Ok(again.map(|it| self.has(&it, crash)))
        };
        let with_all = if missed.is_empty() { Some(true) } else { crashes(&missed)? };
        for variable in missed.iter().filter(|_| with_all != Some(true)) {
            let (one, wild) = ([*variable], format!("!{variable}"));
            for (given, has_crashed) in [(&one[..], crashes(&one)?), (&missed, with_all)] {
                if has_crashed == Some(false) && crashes(&[given, &[&wild]].concat())? == Some(true)
                {
                    return Ok(Some(variable.to_string()));
                }
            }
        }
        Ok(None)
    }

    /// An empty file may keep a server from working at all, which says nothing about this crash.
    fn is_spared(&self, crash: BugName, imagined: &[&str]) -> io::Result<bool> {
        let again = if imagined.is_empty() { None } else { self.play_from_start(imagined)? };
        Ok(again.is_some_and(|it| it.stop.is_none() && !self.has(&it, crash)))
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

fn kept_missing(name: &str) -> String {
    format!("-{name}")
}

fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}
