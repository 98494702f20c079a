//! What a replay found, in the terms from which the guard reaches its verdict.

use std::collections::BTreeSet;

use crate::bug::{BugId, Classifier};
use crate::evidence;
use crate::module::Manifest;
use crate::replay::{Run, Violation};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Every distinct bug that the request tripped and that is not tolerated, in sorted order.
    pub bugs: Vec<BugId>,
    /// The bugs that the guard may report without a detector, in the order in which they were
    /// tripped. These are all of `bugs` except the reads that the service has not asked for, and
    /// the faults that depend on a guess, or on a date that evidence cannot carry.
    pub reportable: Vec<BugId>,
    /// For each fault, its bug and then the names that the bug could have in other variants. A
    /// signature for any of these blocks the request. The guard leaves out a fault that comes only of
    /// the years that seem to pass after start-up.
    pub aliases: Vec<[BugId; 4]>,
    /// The names of such faults, and of those that the request trips after a recent start-up. Which of
    /// them occur depends on how long the server has run. Their signatures do not block the request, but
    /// it is unchecked unless they are revoked or overridden.
    pub depends_on_uptime: Vec<[BugId; 4]>,
    /// The sandbox cannot know what an out-of-bounds read would return on a real server, so it
    /// guesses 0. [`Program::screen`](crate::Program::screen) then runs the request again with 1, and
    /// these are the bugs that the second attempt trips.
    pub guesses: Vec<BugId>,
    /// Every fault is tolerated, but what the program does next depends on the bytes that it read
    /// outside an object. Only [`Program::screen`](crate::Program::screen) finds this out.
    pub depends_on_guess: bool,
    /// The replay could not be finished. That alone is never an exploit, but any `bugs` that were
    /// found before it stopped still count.
    pub over_budget: bool,
    /// The time that the request's [evidence](Self::evidence) must carry, if any.
    pub date: Option<u64>,
}

impl Outcome {
    pub(crate) fn faultless(run: &Run) -> Outcome {
        Outcome { over_budget: !run.finished, ..Outcome::default() }
    }

    pub(crate) fn classified(run: &Run, classifier: &Classifier, manifest: &Manifest) -> Outcome {
        let real = || run.violations.iter().filter(|violation| !classifier.tolerates(violation));
        let (name, mut seen) =
            (|violation: &Violation| classifier.name(violation), BTreeSet::new());
        let reportable =
            real().filter(|violation| violation.is_reportable(manifest.short_read_bytes)).map(name);
        Outcome {
            bugs: distinct(real().map(name)),
            reportable: reportable.filter(|bug| seen.insert(*bug)).collect(),
            aliases: distinct(real().map(|violation| classifier.names(violation))),
            ..Outcome::faultless(run)
        }
    }

    /// Whether this outcome has every bug of `other`.
    pub(crate) fn covers(&self, other: &Outcome) -> bool {
        other.bugs.iter().all(|bug| self.bugs.contains(bug))
    }

    /// Returns what to report for the request, if that is not the request itself.
    pub fn evidence(&self, request: &[u8]) -> Option<Vec<u8>> {
        self.date.map(|time| evidence::dated(request, time))
    }

    /// Returns the size of what to report for a request of this size.
    pub fn evidence_bytes(&self, request_bytes: usize) -> usize {
        request_bytes + self.date.map_or(0, |_| evidence::HEADER_BYTES)
    }

    /// Returns the bugs whose signatures block the request. A bug `is_decided` if its signature is
    /// confirmed, ordered or revoked.
    ///
    /// The guesses are left out if every bug that the request certainly trips is decided. Either one
    /// of those bugs then blocks the request anyway, or operators have revoked or overridden them
    /// all, and a guess must not undo that.
    pub fn names(&self, is_decided: impl Fn(&BugId) -> bool) -> impl Iterator<Item = BugId> {
        let guesses = if self.bugs.iter().all(is_decided) { &[][..] } else { &self.guesses };
        self.aliases.iter().flatten().chain(guesses).copied()
    }

    /// Returns the bugs that the request may trip. A signature for one of them leaves it unchecked.
    pub fn possible_bugs(&self) -> impl Iterator<Item = &BugId> {
        self.guesses.iter().chain(self.depends_on_uptime.as_flattened())
    }

    /// Returns a bug that the guard may not report, and that is not decided under any of its names.
    /// Nothing says whether such a read is harmless, so the guard cannot vouch for the request.
    pub fn unreported_read(&self, is_decided: impl Fn(&BugId) -> bool) -> Option<BugId> {
        let faults = self.aliases.iter().chain(&self.depends_on_uptime);
        let undecided = faults.filter(|names| !names.iter().any(&is_decided));
        undecided.map(|names| names[0]).find(|bug| !self.reportable.contains(bug))
    }
}

fn distinct<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.collect::<BTreeSet<_>>().into_iter().collect()
}
