//! Finds out whether the result of a replay rests on the sandbox's guesses.
//!
//! The sandbox cannot know what a read outside an object, or of a freed one, returns on a server.
//! The first replay guesses zeros. Each *probe* replays the request with another value in all such
//! bytes. If a few probes all have the first replay's trace, the program discarded the bytes. If not,
//! and there is only one such byte, its 256 values are all tried. Otherwise nothing is certain.

use std::collections::BTreeSet;

use crate::Error;
use crate::bug::{BugId, Classifier};
use crate::limits::{BYTES_PER_STEP, FAILED_CHECKS_MIN, PROBE_BUDGETS, SPARE_CHECKS};
use crate::replay::{Attempt, Conditions, Progress, Run, Runner, Violation};

/// With zero, these give each pair of neighbouring bits all four of its values.
const FIRST_FILLERS: [u8; 3] = [0xff, 0x55, 0xaa];

/// What the probes assume of a freed object. A fault that follows from its old bytes is no guess,
/// but other bytes could lead to further faults.
enum Freed {
    KeepsItsBytes,
    MayBeReused,
}

/// Whether the probes may take equal traces to mean that one unknown byte is discarded.
#[derive(PartialEq)]
enum Trace {
    Trusted,
    /// All the byte's values are tried. The trace decides only if that would cost too much.
    LastResort,
}

pub struct Guesses<'a> {
    pub runner: &'a Runner,
    pub classifier: &'a Classifier<'a>,
    pub request: &'a [u8],
    pub conditions: Conditions,
    pub first: &'a Run,
}

impl Guesses<'_> {
    /// Returns whether a request whose faults are all tolerated takes the same number of steps, and
    /// trips nothing else, whatever its reads return.
    pub fn are_harmless(&self) -> Result<bool, Error> {
        let first = self.first;
        if first.end.unknown_bytes == 0 && !first.violations.iter().any(Violation::is_read) {
            return Ok(true);
        }
        self.always(Freed::MayBeReused, Trace::Trusted, |run| {
            let is_same = run.steps == first.steps || run.end.unknown_bytes == 0;
            let is_tolerated = run.violations.iter().all(|it| self.classifier.tolerates(it));
            (run.finished && is_same && is_tolerated).then_some(run.end)
        })
    }

    /// A read that is not reported may be harmless on a server, and the guess may then be all that
    /// causes a later fault, such as a division by zero. So this keeps only the bugs that the request
    /// trips whatever such reads return.
    pub fn withhold_faults(
        &self,
        reportable: &mut Vec<BugId>,
        short_read_bytes: Option<u64>,
    ) -> Result<(), Error> {
        let is_reported =
            |it: &Violation| !self.classifier.tolerates(it) && it.is_reportable(short_read_bytes);
        let violations = &self.first.violations;
        let Some(index) = violations.iter().position(is_reported) else { return Ok(()) };
        let follows_a_read = violations[..index].iter().any(Violation::is_read);
        if !follows_a_read && violations[index].first.unknown_bytes == 0 {
            return Ok(());
        }
        // Trying each bug by itself could take a thousand rounds, and the guard reports only one.
        while !reportable.is_empty()
            && !self.always(Freed::KeepsItsBytes, Trace::LastResort, |run| {
                self.trips_all(run, reportable)
            })?
        {
            reportable.truncate(usize::from(reportable.len() > 1));
        }
        Ok(())
    }

    /// Returns the names of all the bugs that the probes trip.
    pub fn suspects(&self) -> Result<BTreeSet<BugId>, Error> {
        let mut names = BTreeSet::new();
        self.always(Freed::MayBeReused, Trace::Trusted, |run| {
            let real = run.violations.iter().filter(|it| !self.classifier.tolerates(it));
            names.extend(real.flat_map(|it| self.classifier.names(it)));
            Some(run.end)
        })?;
        Ok(names)
    }

    /// Returns the point by which a run has tripped all these bugs, if it does.
    fn trips_all(&self, run: &Run, bugs: &[BugId]) -> Option<Progress> {
        let mut left = bugs.to_vec();
        let last = run.violations.iter().find(|violation| {
            if !self.classifier.tolerates(violation) {
                let name = self.classifier.name(violation);
                left.retain(|bug| *bug != name);
            }
            left.is_empty()
        });
        last.map(|violation| violation.first)
    }

    /// Returns whether every replay reaches some goal, whatever the unknown bytes are. `reaches`
    /// gives the point at which a run does so.
    fn always(
        &self,
        freed: Freed,
        trace: Trace,
        mut reaches: impl FnMut(&Run) -> Option<Progress>,
    ) -> Result<bool, Error> {
        let Some(goal) = reaches(self.first) else { return Ok(false) };
        let checks_left = goal.failed_checks + SPARE_CHECKS;
        let fills_freed = matches!(freed, Freed::MayBeReused);
        let probe = |filler, steps| {
            let attempt = Attempt::Probe { filler, fills_freed, checks_left };
            let conditions = Conditions { steps, ..self.conditions };
            self.runner.attempt(self.request, conditions, attempt)
        };
        let mut is_discarded = true;
        // The first replay found a freed object's old bytes, so it has not tried zeros there.
        let zeros = (fills_freed && goal.has_read_freed).then_some(0);
        for filler in FIRST_FILLERS.into_iter().chain(zeros) {
            let Some(other) = reaches(&probe(filler, self.conditions.steps)?) else {
                return Ok(false);
            };
            is_discarded &= other.trace == goal.trace || other.unknown_bytes == 0;
        }
        let is_settled = is_discarded && (trace == Trace::Trusted || goal.unknown_bytes != 1);
        if is_settled || checks_left > FAILED_CHECKS_MIN / 256 {
            return Ok(is_discarded);
        }
        let steps = self.conditions.steps / (256 / PROBE_BUDGETS) as i64;
        for filler in 1..=u8::MAX {
            let run = probe(filler, steps)?;
            // The limit on steps alone bounds nothing: recursion earns more, and memory is slow to touch.
            let cost = run.steps + run.used_bytes as u64 / BYTES_PER_STEP as u64;
            let reached = reaches(&run);
            if reached.is_none() && !run.is_out_of_steps() {
                return Ok(false);
            } else if reached.is_none_or(|it| it.unknown_bytes > 1) || cost > 2 * steps as u64 {
                return Ok(is_discarded);
            }
        }
        Ok(true)
    }
}
