//! What a replay found, in the terms from which the guard reaches its verdict.

use std::collections::BTreeSet;

use cordon_native::BugName;
use cordon_replay::{End, evidence};

use crate::BugId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Every distinct bug that the request tripped and that is not tolerated, in sorted order.
    pub bugs: Vec<BugId>,
    /// The bugs that the guard may report without a detector, in the order in which they were
    /// tripped. These are all of `bugs` except the reads that the service has not asked for, and
    /// the faults that depend on a guess, or on a date that evidence cannot carry.
    pub reportable: Vec<BugId>,
    /// Those of a real server's `bugs` that are only short reads, which no member confirms.
    pub short_reads: Vec<BugId>,
    /// The faults that a signature can block. The guard leaves out one that comes only of the years that
    /// seem to pass after start-up.
    pub faults: Vec<Tripped>,
    /// The faults that were left out so. Whether they occur depends on how long the server has run, or on
    /// an over-read. Their signatures do not block the request, but it is unchecked unless
    /// they are revoked or overridden.
    pub doubtful: Vec<Tripped>,
    /// Whether there are some of those, and all its faults come after a use of bytes from outside an object.
    pub has_guessed_fault: bool,
    /// The further bugs that the request trips if its faulting reads return other bytes. Only
    /// [`Program::screen`](crate::Program::screen) finds these.
    pub guesses: Vec<BugId>,
    /// Every fault is tolerated, but what the program does next depends on the bytes that it read
    /// outside an object. Only [`Program::screen`](crate::Program::screen) finds this out.
    pub depends_on_guess: bool,
    /// How far the replay got. That it was unfinished is never an exploit, but any `bugs` that were
    /// found before it stopped still count. So an empty `bugs` means nothing: ask [`Outcome::is_clean`].
    pub end: End,
    /// Whether no replay of this service can be finished. Only [`Program::screen`](crate::Program::screen) sets this.
    pub is_partial: bool,
    /// The time that the request's [evidence](Self::evidence) must carry, if any.
    pub date: Option<u64>,
    /// The request's evidence, if it was replayed in a real server.
    pub transcript: Option<Vec<u8>>,
    /// The accesses that landed in another object. Each is a fault only if a signature names
    /// its site.
    pub far: Vec<BugName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tripped {
    pub(crate) bug: BugId,
    /// The signature that decides it. This is `bug`, unless [`Outcome::match_signatures`] has found another.
    signature: BugId,
}

impl Tripped {
    pub(crate) fn new(name: BugName) -> Self {
        Self { bug: name.id(), signature: name.id() }
    }

    fn names(&self) -> [&BugId; 2] {
        [&self.bug, &self.signature]
    }
}

impl Outcome {
    /// Whether the input is known to trip nothing, which only a finished, faithful replay can show.
    pub fn is_clean(&self) -> bool {
        let faults = self.bugs.len() + self.faults.len() + self.doubtful.len() + self.far.len();
        matches!(self.end, End::Finished(_)) && faults == 0 && !self.depends_on_guess
    }

    /// Whether the replay stopped for another reason than a fault.
    pub fn is_unfinished(&self) -> bool {
        self.end.unfinished().is_some()
    }

    /// Whether this outcome has every bug of `other`.
    pub(crate) fn covers(&self, other: &Outcome) -> bool {
        other.bugs.iter().all(|bug| self.bugs.contains(bug))
    }

    /// Returns what to report for the request, if that is not the request itself.
    pub fn evidence(&self, request: &[u8]) -> Option<Vec<u8>> {
        self.transcript.clone().or_else(|| self.date.map(|time| evidence::dated(request, time)))
    }

    /// Returns the size of what to report for a request of this size.
    pub fn evidence_bytes(&self, request_bytes: usize) -> usize {
        let dated = request_bytes + self.date.map_or(0, |_| evidence::HEADER_BYTES);
        self.transcript.as_ref().map_or(dated, Vec::len)
    }

    /// Gives each fault the signature that decides it, and takes it out of
    /// `reportable`. `known` has the service's signatures, and `blocks` says whether one blocks on this host.
    ///
    /// A fault's own name decides first, so that revoking it always lifts the block. Next comes a
    /// signature that covers the fault and blocks, and then one that covers it and has been lifted.
    pub fn match_signatures(
        &mut self,
        known: impl FnOnce() -> Vec<BugId>,
        blocks: impl Fn(BugId) -> bool,
    ) {
        self.match_names(|| known().into_iter().filter_map(BugName::from_id).collect(), blocks);
    }

    /// The same, for a caller that has the signatures' names.
    pub fn match_names(
        &mut self,
        known: impl FnOnce() -> Vec<BugName>,
        blocks: impl Fn(BugId) -> bool,
    ) {
        if self.faults.is_empty() && self.far.is_empty() && self.possible_bugs().next().is_none() {
            return;
        }
        let known = known();
        let is_at_named_site = |far: &&BugName| {
            known.iter().any(|name| (name.class, name.site) == (far.class, far.site))
        };
        self.faults.extend(self.far.iter().filter(is_at_named_site).copied().map(Tripped::new));
        let guessed: Vec<_> = self.guesses.iter().filter_map(|id| BugName::from_id(*id)).collect();
        let covering = known.iter().filter(|name| guessed.iter().any(|it| name.covers(*it)));
        self.guesses = covering.map(|name| name.id()).collect();
        for tripped in self.faults.iter_mut().chain(&mut self.doubtful) {
            let Some(fault) = BugName::from_id(tripped.bug) else { continue };
            let covering = known.iter().filter(|name| name.covers(fault));
            let ranks = covering.map(|name| (*name != fault, !blocks(name.id()), name.id()));
            if let Some((.., id)) = ranks.min() {
                tripped.signature = id;
                self.reportable.retain(|bug| *bug != tripped.bug);
            }
        }
    }

    /// Takes out each bug that another covers, so that one bug gets one signature, which one revocation lifts.
    /// `tripped` has the bugs in order. The earliest stays, since a variant that crashes there reaches no other.
    pub(crate) fn drop_redundant_bugs(&mut self, tripped: impl Iterator<Item = BugName>) {
        let mut kept: Vec<BugName> = Vec::new();
        for name in self.reportable.iter().filter_map(|id| BugName::from_id(*id)).chain(tripped) {
            if !kept.iter().any(|earlier| earlier.covers(name)) {
                kept.push(name);
            }
        }
        self.bugs = distinct(kept.into_iter().map(BugName::id));
        self.reportable.retain(|bug| self.bugs.contains(bug));
    }

    /// Whether the request trips a fault that is not tolerated, or may for the bytes that it reads outside an object.
    pub fn has_faults(&self) -> bool {
        !self.bugs.is_empty() || self.has_guessed_fault
    }

    /// Returns the bugs that [`Outcome::match_signatures`] left to a signature with another name, each
    /// with that signature.
    pub fn covered(&self) -> impl Iterator<Item = (BugId, BugId)> {
        self.faults
            .iter()
            .map(|it| (it.bug, it.signature))
            .filter(|(bug, signature)| bug != signature)
    }

    /// Returns the bugs whose signatures block the request. A bug `is_decided` if its signature is
    /// confirmed, ordered or revoked.
    ///
    /// The guesses are left out if every bug that the request certainly trips is decided. Either one
    /// of those bugs then blocks the request anyway, or operators have revoked or overridden them
    /// all, and a guess must not undo that.
    pub fn names(&self, is_decided: impl Fn(&BugId) -> bool) -> impl Iterator<Item = BugId> {
        let guesses = if self.bugs.iter().all(is_decided) { &[][..] } else { &self.guesses };
        self.faults.iter().flat_map(Tripped::names).chain(guesses).copied()
    }

    /// Returns the bugs that the request may trip. A signature for one of them leaves it unchecked.
    pub fn possible_bugs(&self) -> impl Iterator<Item = &BugId> {
        self.guesses.iter().chain(self.doubtful.iter().flat_map(Tripped::names))
    }

    /// Returns a bug that the guard may not report, and that is not decided under any of its names.
    /// Nothing says whether such a read is harmless, so the guard cannot vouch for the request.
    pub fn unreported_read(&self, is_decided: impl Fn(&BugId) -> bool) -> Option<BugId> {
        let faults = self.faults.iter().chain(&self.doubtful);
        let undecided = faults.filter(|it| !it.names().into_iter().any(&is_decided));
        undecided.map(|it| it.bug).find(|bug| !self.reportable.contains(bug))
    }
}

pub(crate) fn distinct<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.collect::<BTreeSet<_>>().into_iter().collect()
}
