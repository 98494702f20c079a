//! A service's enrolled builds, and the replay on one of them of what was detected on another.
//!
//! An edit can give a bug another name. The servers of the other builds then need a signature of their own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_host::{Detection, Finding, Input};
use cordon_ledger::{BugId, BuildId, Digest, Signature};
use cordon_native::identity::Identity;
use cordon_native::{BugName, Class, SHORT_READ_BYTES, TRANSCRIPT_FORMAT};
use cordon_replay::Bundle;
use cordon_sandbox::{Elsewhere, Fault, Outcome, Program};

use crate::guard::trim::trim;
use crate::shared::fitting::{cut_to_fit, shortest};
use crate::shared::{Agent, EngineEvent};

pub(crate) struct Builds {
    /// The server's own build comes first, and then the others from the newest to the oldest.
    pub loaded: Vec<(BuildId, Arc<Program>)>,
    /// The heads of those, and of the builds that are on their way, in the same order.
    pub heads: Vec<(BuildId, Arc<Bundle>)>,
    /// The newest of the heads that has the server's program and libraries.
    pub own: Option<BuildId>,
    /// Whether some build is not loaded.
    pub lacks_some: bool,
    /// Whether the host has not even the head of some build.
    pub lacks_a_head: bool,
}

impl Agent {
    /// The enrolled builds of `service`, for a `server` of it or for none.
    pub fn builds(&self, service: &str, server: Option<Identity>) -> Builds {
        let (mut loaded, mut heads, mut lacks_some, mut lacks_a_head) =
            (Vec::new(), Vec::new(), false, false);
        for (id, build) in self.guard.services().enrolled(service) {
            let (program, head) =
                (self.programs.get(build.module.digest), self.programs.head(build.module.digest));
            lacks_some |= program.is_none();
            lacks_a_head |= program.is_none() && head.is_none();
            loaded.extend(program.filter(|it| !it.is_retired()).map(|it| (id, it)));
            heads.extend(head.map(|it| (id, it)));
        }
        let identities = || Vec::from_iter(heads.iter().map(|it| (it.0, it.1.identity())));
        let own = server.and_then(|it| it.find(&identities()));
        loaded.sort_by_key(|it| Some(it.0) != own);
        heads.sort_by_key(|it| Some(it.0) != own);
        Builds { loaded, heads, own, lacks_some, lacks_a_head }
    }

    /// Has the hosts that will check a `server`'s fault start their sandboxes, while this one makes its evidence.
    pub fn announce_search(&self, service: &str, server: Identity, fault: BugName) {
        let Builds { loaded, .. } = self.builds(service, Some(server));
        if let Some(&(build, _)) = loaded.first() {
            self.post(EngineEvent::Searching(Signature { build, bug: fault.id() }));
        }
    }

    /// Has the host hold the builds of a service that one of its servers or callers uses.
    pub fn note_use(&self, service: &str) {
        if !self.used_services.renew(service) && self.guard.active_build(service).is_some() {
            self.used_services.add(service);
            self.post(EngineEvent::Input(Input::Used(service.into())));
        }
    }

    /// Carries out [`cordon_host::Action::Follow`]. Returns `None` if a replay could not be run.
    pub fn follow(
        &self,
        origin: &Detection,
        (build, module): (BuildId, Digest),
        submitted: &[BugId],
    ) -> Option<Finding> {
        let (services, program) = (self.guard.services(), self.programs.get(module)?);
        let nothing = Detection { build, bugs: Vec::new(), ..origin.clone() };
        if program.is_retired() {
            return Some(nothing.into());
        }
        let mut detection = nothing.clone();
        let first = services.build(origin.build).map(|it| it.module.digest);
        let is_enrolled = services.live_build(origin.build).is_some();
        let loaded = first.and_then(|it| self.programs.get(it)).filter(|it| !it.is_retired());
        let own = submitted.iter().copied().filter_map(BugName::from_id);
        let mut known = Vec::from_iter(self.guard.decided_names(build).into_iter().chain(own));
        let mut has_more = false;
        match loaded.filter(|_| is_enrolled && program.check_size(&origin.input).is_ok()) {
            Some(first) => self.compare_builds((origin, &first), (&mut detection, &program))?,
            None => {
                has_more =
                    self.detect_afresh((origin, first), (&mut detection, &program), &known)?
            }
        }
        detection.bugs.retain(|&bug| {
            let new = new_name(bug, &known);
            known.extend(new);
            new.is_some()
        });
        // A witness that finds nothing takes this host for a liar. One that abstains does not, and another may succeed.
        let mut took = Duration::ZERO;
        detection.bugs.retain(|&bug| {
            let (began, proof) = (Instant::now(), program.proves(&detection.input, bug));
            took = took.max(began.elapsed());
            proof.unwrap_or(true)
        });
        if detection.bugs.is_empty() {
            return Some(nothing.into());
        }
        let (trimmed, takes) = trim(&program, &detection.input).unzip();
        Some(Finding { detection, trimmed, took: takes.unwrap_or(took), has_more })
    }

    /// Gives `found` the counterpart on `program` of each bug that `origin` has on the `first`, unless that is revoked.
    /// It adds any other fault that a guard would report there.
    fn compare_builds(
        &self,
        (origin, first): (&Detection, &Program),
        (found, program): (&mut Detection, &Program),
    ) -> Option<()> {
        let is_revoked = |it| self.guard.services().ruling(it).is_some_and(|it| it.is_revoked);
        let (revoked, wanted): (Vec<_>, _) = origin.signatures().partition(|&it| is_revoked(it));
        for Signature { bug, .. } in wanted {
            let mut outcome = first.follow(bug, &origin.input, program).ok()?;
            // The part of the input that uses up this build's budget may be one that the bug does not need.
            if outcome.0 == Elsewhere::Unfinished
                && let Some(shorter) = shortest(first, &origin.input, &origin.bugs)
            {
                outcome = first.follow(bug, &shorter, program).ok()?;
            }
            match outcome {
                (Elsewhere::Named(bug) | Elsewhere::OtherBug(bug), input) => {
                    found.bugs.push(bug);
                    found.input = input;
                }
                (Elsewhere::Unfinished, _) => tracing::warn!(
                    service = program.name(),
                    build = found.build.0,
                    "an exploit's replay does not finish on this build, so it gets no signature there"
                ),
                _ => {}
            }
        }
        let mut others = program.run(&found.input).ok()?.reportable;
        for Signature { bug, .. } in revoked {
            match first.follow(bug, &origin.input, program).ok()?.0 {
                Elsewhere::Named(moved) => others.retain(|&it| !BugName::id_covers(moved, it)),
                // Any of them could be the revoked one.
                _ => others.clear(),
            }
        }
        found.bugs.extend(others);
        Some(())
    }

    /// Gives `found` what the input trips on `program`, where it cannot be compared with its replay on the `first` module.
    /// Returns whether further bugs were left out because they did not fit.
    fn detect_afresh(
        &self,
        (origin, first): (&Detection, Option<Digest>),
        (found, program): (&mut Detection, &Program),
        known: &[BugName],
    ) -> Option<bool> {
        // A real server may have replaced a harness.
        if program.takes_transcripts() && !origin.input.starts_with(TRANSCRIPT_FORMAT) {
            found.input = program.evidence_from_harness(&origin.input).ok()?;
        }
        let reported =
            |input: &Bytes, reads| self.reported_reads((origin, first), program, input, reads);
        if program.check_size(&found.input).is_err() {
            let is_new = |&bug: &BugId| new_name(bug, known).is_some();
            match cut_to_fit(program, &found.input, origin.has_reads, is_new, reported)? {
                Some(cut) => {
                    (found.input, found.bugs) = (cut.evidence, cut.bugs);
                    return Some(cut.is_partial);
                }
                None => tracing::warn!(
                    service = program.name(),
                    build = found.build.0,
                    "an exploit is over this build's max_request_bytes, and no part that fits trips a new bug there"
                ),
            }
            return Some(false);
        }
        let Outcome { bugs: mut reads, reportable, .. } = program.run(&found.input).ok()?;
        reads.retain(|it| !reportable.contains(it));
        let has_reads = !reads.is_empty();
        let is_retired = self.guard.services().live_build(origin.build).is_none();
        let mut reads = reported(&origin.input, reads)?;
        if let Some(first) = first.filter(|_| has_reads && is_retired && reads.is_empty()) {
            let moved = |it: &Program| self.moved_reads((origin, it), (found, program));
            reads = self.programs.with_any(first, moved).unwrap_or(Some(Vec::new()))?;
        }
        found.bugs = [reportable, reads].concat();
        Some(false)
    }

    /// For each read among the bugs of `origin`, the read of its class that a detector of `program` would report by itself.
    /// Nothing shows that the two are one bug, so this is only for a `first` build that can get no entry beside it.
    fn moved_reads(
        &self,
        (origin, first): (&Detection, &Program),
        (found, program): (&Detection, &Program),
    ) -> Option<Vec<BugId>> {
        if !(first.takes_transcripts() && program.takes_transcripts()) {
            return Some(Vec::new());
        }
        let (before, after) =
            (first.explain(&origin.input).ok()?, program.explain(&found.input).ok()?);
        let class = |fault: &Fault| BugName::from_id(fault.bug).map(|it| it.class);
        let is_reported = |fault: &&Fault| {
            !fault.write
                && (class(fault) != Some(Class::Bounds) || fault.extent > SHORT_READ_BYTES)
                && before.iter().all(|it| !BugName::id_covers(it.bug, fault.bug))
                && !self.guard.is_revoked(found.build, fault.bug)
        };
        let gone = before.iter().filter(|it| {
            !it.write
                && origin.bugs.contains(&it.bug)
                && !self.guard.is_revoked(origin.build, it.bug)
        });
        let moved = |own| after.iter().filter(is_reported).find(|it| class(it) == class(own));
        Some(gone.filter_map(moved).map(|it| it.bug).collect())
    }

    /// Those of the `reads` of `input` on `program` that are bugs for which `origin` was reported. A guard reports no
    /// such read by itself, since it may be harmless, and a detector's word covers only the bugs that it met.
    fn reported_reads(
        &self,
        (origin, first): (&Detection, Option<Digest>),
        program: &Program,
        input: &Bytes,
        mut reads: Vec<BugId>,
    ) -> Option<Vec<BugId>> {
        let is_named = |&read: &BugId| {
            origin.has_reads && origin.bugs.iter().any(|&bug| BugName::id_covers(bug, read))
        };
        let mut renamed = Vec::new();
        if let Some(first) = first.filter(|_| !reads.iter().all(is_named)) {
            if self.guard.services().live_build(origin.build).is_some() {
                // It is being fetched, so a later try can compare the two.
                self.programs.get(first)?;
            }
            let module = Digest(program.digest());
            renamed = self.programs.counterparts((first, &origin.bugs), module, input)?;
        }
        reads.retain(|it| is_named(it) || renamed.contains(it));
        Some(reads)
    }
}

/// The name of `bug`, unless one of the `known` names covers it.
fn new_name(bug: BugId, known: &[BugName]) -> Option<BugName> {
    BugName::from_id(bug).filter(|&name| !known.iter().any(|it| it.covers(name)))
}
