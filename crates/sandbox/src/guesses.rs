//! Finds out whether the result of a replay rests on the sandbox's guesses.
//!
//! The sandbox cannot know what a read outside an object, or of a freed one, returns on a server.
//! The first replay guesses zeros. Each *probe* replays the request with another value in all such
//! bytes. If a few probes all have the first replay's trace, the program seems to discard the bytes, and
//! a *taint run* tries to prove that. If it cannot, and there is only one such byte, its 256 values are
//! all tried. Otherwise nothing is certain.

use std::collections::BTreeSet;

use crate::Error;
use crate::bug::{BugId, Classifier};
use crate::limits::{BYTES_PER_STEP, FAILED_CHECKS_MIN, PROBE_BUDGETS, SPARE_CHECKS};
use crate::replay::{Attempt, Conditions, Progress, Run, Runner, Violation};

/// With zero, these give each pair of neighbouring bits all four of its values.
const FIRST_FILLERS: [u8; 3] = [0xff, TAINT_FILLER, 0xaa];
/// The interpreter does not follow a NaN, and no floating-point number that is made of this byte is one.
const TAINT_FILLER: u8 = 0x55;

/// How far a run must get.
enum Goal {
    Faults,
    End,
}

pub struct Guesses<'a> {
    pub runner: &'a Runner,
    /// The thorough copy's code.
    pub wasm: &'a [u8],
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
        self.always(Goal::End, |run| {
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
        let violations = &self.first.violations;
        let first_read = violations.iter().position(Violation::is_read).unwrap_or(violations.len());
        let unguessed =
            violations.iter().take(first_read + 1).filter(|it| it.first.unknown_bytes == 0);
        let certain: BTreeSet<_> = unguessed
            .filter(|it| !self.classifier.tolerates(it) && it.is_reportable(short_read_bytes))
            .filter(|it| !self.may_begin_tolerated(it))
            .map(|it| self.classifier.name(it))
            .collect();
        // The later bugs matter too, since the guard reports one of them if the earlier are revoked.
        let mut doubtful: Vec<_> =
            reportable.extract_if(.., |bug| !certain.contains(bug)).collect();
        // Trying each bug by itself could take a thousand rounds, and the guard reports only one.
        while !doubtful.is_empty()
            && !self.always(Goal::Faults, |run| self.trips_all(run, &doubtful))?
        {
            doubtful.truncate(usize::from(doubtful.len() > 1));
        }
        reportable.extend(doubtful);
        Ok(())
    }

    /// Returns whether a shorter write would be tolerated. It is then unknown at which of its failed
    /// checks this one became a bug.
    fn may_begin_tolerated(&self, violation: &Violation) -> bool {
        violation.place.write && self.classifier.tolerates(&Violation { extent: 0, ..*violation })
    }

    /// Returns the names of all the bugs that the probes trip.
    pub fn suspects(&self) -> Result<BTreeSet<BugId>, Error> {
        let mut names = BTreeSet::new();
        self.always(Goal::End, |run| {
            let real = run.violations.iter().filter(|it| !self.classifier.tolerates(it));
            names.extend(real.flat_map(|it| self.classifier.names(it)));
            Some(run.end)
        })?;
        Ok(names)
    }

    /// Returns the point by which a run has tripped all these bugs, if it does.
    fn trips_all(&self, run: &Run, bugs: &[BugId]) -> Option<Progress> {
        let (mut left, mut needs_end) = (bugs.to_vec(), false);
        let last = run.violations.iter().find(|violation| {
            if !self.classifier.tolerates(violation) {
                let name = self.classifier.name(violation);
                needs_end |= left.contains(&name) && self.may_begin_tolerated(violation);
                left.retain(|bug| *bug != name);
            }
            left.is_empty()
        });
        last.map(|violation| if needs_end { run.end } else { violation.first })
    }

    /// Returns whether every replay reaches some goal, whatever the unknown bytes are. `reaches`
    /// gives the point at which a run does so.
    fn always(
        &self,
        kind: Goal,
        mut reaches: impl FnMut(&Run) -> Option<Progress>,
    ) -> Result<bool, Error> {
        let Some(goal) = reaches(self.first) else { return Ok(false) };
        let checks_left = goal.failed_checks + SPARE_CHECKS;
        let attempt = |filler| Attempt::Probe { filler, checks_left };
        let probe = |filler, steps| {
            let conditions = Conditions { steps, ..self.conditions };
            self.runner.attempt(self.request, conditions, attempt(filler))
        };
        let (mut seems_discarded, mut unknown_bytes) = (true, goal.unknown_bytes);
        // The first replay found a freed object's old bytes, so it has not tried zeros there.
        let zeros = goal.has_read_freed.then_some(0);
        for filler in FIRST_FILLERS.into_iter().chain(zeros) {
            let Some(other) = reaches(&probe(filler, self.conditions.steps)?) else {
                return Ok(false);
            };
            seems_discarded &= other.trace == goal.trace || other.unknown_bytes == 0;
            unknown_bytes = unknown_bytes.max(other.unknown_bytes);
        }
        if unknown_bytes == 0 {
            return Ok(true);
        } else if seems_discarded {
            let Guesses { runner, wasm, request, conditions, .. } = *self;
            let run = runner.taint_run(wasm, request, conditions, attempt(TAINT_FILLER))?;
            let is_proved = run.is_some_and(|run| match kind {
                Goal::Faults => reaches(&run).is_some(),
                // The probe with this filler took the same path, and reached the goal.
                Goal::End => run.finished,
            });
            if is_proved {
                return Ok(true);
            }
        }
        // Each probe gives a byte one value throughout, which is not proof enough for a report.
        let may_change = |at: Progress| matches!(kind, Goal::Faults) && at.has_reread;
        if checks_left > FAILED_CHECKS_MIN / 256 || may_change(goal) {
            return Ok(false);
        }
        let steps = self.conditions.steps / (256 / PROBE_BUDGETS) as i64;
        for filler in 1..=u8::MAX {
            let run = probe(filler, steps)?;
            // The limit on steps alone bounds nothing: recursion earns more, and memory is slow to touch.
            let cost = run.steps + run.used_bytes as u64 / BYTES_PER_STEP as u64;
            if reaches(&run).is_none_or(|it| it.unknown_bytes > 1 || may_change(it))
                || cost > 2 * steps as u64
            {
                return Ok(false);
            }
        }
        Ok(unknown_bytes == 1)
    }
}
