//! Follows a bug from one build of a service to another, by replaying its evidence on both.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cordon_native::{BugName, Event, SiteKey, Transcript, Verdict};
use cordon_replay::evidence::split;
use cordon_replay::{End, Judged, Mode, Request, Sandbox};

use crate::server::faults;
use crate::{BugId, Error, Fault, Program};

/// The processor time for a replay that notices every jump, which makes each access many times slower.
const STRICT_BUDGET: Duration = Duration::from_secs(20);
/// That for one whose faulting writes go ahead. An agent makes those too, so it is short.
const PAST_WRITES_BUDGET: Duration = Duration::from_secs(1);

/// What a bug's evidence does on another build. Of two findings, the lesser says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Elsewhere {
    /// It trips the same bug, which has this name there.
    Named(BugId),
    /// It trips a fault like the bug's, which only that build tolerates.
    Tolerated,
    /// It trips a fault that it did not, and that any guard would report.
    OtherBug(BugId),
    /// It makes a faulting read that it did not, or a fault that hangs on such a read. That may be harmless.
    OtherRead,
    /// Its access now lands in another object. Only a signature for that very site stops it, and it can earn none.
    Jumps {
        at_same_site: bool,
    },
    TooLarge,
    Unfinished,
    /// It trips nothing, but the two builds differ in their engines or in what they take as input.
    Unmapped,
    Gone,
}

/// The evidence with a close for each connection that it leaves open, if it leaves any. A replay closes those only after
/// a while, and another build's time-out may come first.
fn leaving_at_once(evidence: &Bytes) -> Option<Bytes> {
    let mut transcript = Transcript::decode(evidence.clone()).ok()?;
    let mut open = BTreeSet::new();
    for event in &transcript.events {
        match *event {
            Event::Open { connection, .. } | Event::Dial { connection, .. } => {
                open.insert(connection)
            }
            Event::Close { connection } => open.remove(&connection),
            _ => continue,
        };
    }
    transcript.events.extend(open.iter().map(|&connection| Event::Close { connection }));
    (!open.is_empty()).then(|| transcript.encode().into())
}

impl Program {
    /// What becomes of `bug` on the `other` build, and the evidence as that build takes it. `evidence` trips the
    /// bug on this one.
    pub fn follow(
        &self,
        bug: BugId,
        evidence: &Bytes,
        other: &Program,
    ) -> Result<(Elsewhere, Bytes), Error> {
        let theirs = match self.takes_transcripts() {
            true => evidence.clone(),
            false => other.evidence_from_harness(evidence)?,
        };
        let mut outcome = self.compare(bug, evidence, other, &theirs)?;
        if !matches!(outcome, Elsewhere::Named(_)) {
            for variant in other.at_other_listeners(&theirs)? {
                match self.compare(bug, evidence, other, &variant)? {
                    found @ Elsewhere::Named(_) => return Ok((found, variant)),
                    // If the listeners have changed, this may be the one that the evidence was for.
                    Elsewhere::Unfinished if self.positions()? != other.positions()? => {
                        outcome = outcome.min(Elsewhere::Unfinished)
                    }
                    _ => {}
                }
            }
            if let Some(variant) = leaving_at_once(&theirs).filter(|_| other.takes_transcripts())
                && let found @ Elsewhere::Named(_) = self.compare(bug, evidence, other, &variant)?
            {
                return Ok((found, variant));
            }
        }
        Ok((outcome, theirs))
    }

    /// Like [`Program::follow`], for a caller that takes [`Elsewhere::Gone`] for a fix. An ordinary replay shows
    /// neither tolerated faults nor jumps, so this looks for those too.
    pub fn follow_closely(
        &self,
        bug: BugId,
        evidence: &Bytes,
        other: &Program,
    ) -> Result<(Elsewhere, Bytes), Error> {
        let (mut outcome, theirs) = self.follow(bug, evidence, other)?;
        let may_hide =
            !matches!(outcome, Elsewhere::Named(_) | Elsewhere::TooLarge | Elsewhere::Unfinished);
        if let Some(own) = may_hide.then(|| self.fault(evidence, bug)).flatten() {
            let before = self.every_fault(evidence)?.unwrap_or_default();
            for input in [theirs.clone()].into_iter().chain(other.at_other_listeners(&theirs)?) {
                let after = other.every_fault(&input)?;
                let hidden =
                    after.iter().flatten().filter_map(|it| self.hides(&own, &before, other, it));
                let unknown = (after.is_none() && input == theirs).then_some(Elsewhere::Unfinished);
                outcome = hidden.chain(unknown).fold(outcome, Elsewhere::min);
            }
        }
        Ok((outcome, theirs))
    }

    /// What it means that the evidence of `own` has this `fault` on the other build. Here it has those `before`.
    fn hides(
        &self,
        own: &Fault,
        before: &[cordon_native::Fault],
        other: &Program,
        fault: &cordon_native::Fault,
    ) -> Option<Elsewhere> {
        let (ours, theirs, name) = (self.server()?, other.server()?, BugName::from_id(own.bug)?);
        let function = theirs.for_people(fault).function;
        // An edit renames harmless faults too, but seldom changes both their function and their extent.
        let is_alike = |old: &cordon_native::Fault| {
            (old.name.class, old.write, old.far) == (fault.name.class, fault.write, fault.far)
                && (ours.for_people(old).function == function || old.extent == fault.extent)
        };
        let mut tolerated = ours.sandbox().bundle().tolerated().iter().map(|it| &it.0);
        let mut others =
            before.iter().filter(|it| !name.covers(it.name) && !name.covers(fault.name));
        let is_old =
            others.any(is_alike) || tolerated.any(|it| is_alike(it) && it.extent >= fault.extent);
        if fault.write != own.write || is_old {
            None
        } else if theirs.sandbox().bundle().tolerated().iter().any(|it| it.excuses(fault)) {
            Some(Elsewhere::Tolerated)
        } else {
            fault.far.then_some(Elsewhere::Jumps { at_same_site: fault.name.site == name.site })
        }
    }

    /// All that some evidence trips if its faults go ahead, or `None` if its replay shows nothing.
    fn every_fault(&self, evidence: &Bytes) -> Result<Option<Vec<cordon_native::Fault>>, Error> {
        let sandbox = self.server().ok_or(Error::Retired)?.strictly()?;
        Ok(match self.past_writes(sandbox, evidence, STRICT_BUDGET)?.verdict {
            Verdict::Faulted(faults) => Some(faults),
            Verdict::Clean => Some(Vec::new()),
            Verdict::Abstained(_) => None,
        })
    }

    fn bugs_past_writes(&self, evidence: &[u8]) -> Result<(Vec<Fault>, End), Error> {
        let server = self.server().ok_or(Error::Retired)?;
        let Judged { verdict, end } =
            self.past_writes(server.sandbox(), evidence, PAST_WRITES_BUDGET)?;
        Ok((bugs(faults(&verdict, false).map(|it| server.for_people(it)).collect()), end))
    }

    fn past_writes(
        &self,
        sandbox: &Sandbox,
        evidence: &[u8],
        budget: Duration,
    ) -> Result<Judged, Error> {
        if self.takes_transcripts() {
            let transcript =
                Transcript::decode(Bytes::copy_from_slice(evidence)).map_err(Error::engine)?;
            return Ok(sandbox.judge_past_writes(&transcript, budget));
        }
        let (request, date) = split(evidence);
        let called = sandbox.call(Request::new(request, date, budget, Mode::PastWrites))?;
        Ok(Judged { verdict: called.verdict, end: called.end })
    }

    fn positions(&self) -> Result<BTreeSet<u16>, Error> {
        let sandbox = self.native().filter(|_| self.takes_transcripts());
        Ok(sandbox.map(|it| it.positions()).transpose()?.into_iter().flatten().collect())
    }

    /// A transcript names a listener by its position, which an edit can change. These are the same events, with the
    /// last client at each other position. Any other listeners are moved along with it, and then left where they were.
    fn at_other_listeners(&self, evidence: &Bytes) -> Result<Vec<Bytes>, Error> {
        let Ok(transcript) = Transcript::decode(evidence.clone()) else { return Ok(Vec::new()) };
        let last = listeners(&mut transcript.clone()).last().copied().unwrap_or_default();
        let mut variants = Vec::new();
        for position in self.positions()?.into_iter().filter(|&it| it != last) {
            for moves_all in [true, false] {
                let mut variant = transcript.clone();
                for listener in listeners(&mut variant).filter(|it| moves_all || **it == last) {
                    *listener = listener.saturating_add(position).saturating_sub(last);
                }
                variants.push(variant.encode().into());
            }
        }
        variants.dedup();
        Ok(variants)
    }

    /// A harness's evidence as this build takes it. A real server gets its request from one client.
    pub fn evidence_from_harness(&self, evidence: &Bytes) -> Result<Bytes, Error> {
        Ok(match self.takes_transcripts() {
            true => self.screen(split(evidence).0)?.transcript.unwrap_or_default().into(),
            false => evidence.clone(),
        })
    }

    fn compare(
        &self,
        bug: BugId,
        ours: &[u8],
        other: &Program,
        theirs: &[u8],
    ) -> Result<Elsewhere, Error> {
        if other.check_size(theirs).is_err() {
            return Ok(Elsewhere::TooLarge);
        }
        let outcome = other.run(theirs)?;
        if outcome.bugs.contains(&bug) {
            return Ok(Elsewhere::Named(bug));
        }
        let mut before = bugs(self.explain(ours)?);
        let mut after = if outcome.bugs.is_empty() { vec![] } else { bugs(other.explain(theirs)?) };
        let mut end = outcome.end;
        // A bug can be signed behind a write that is revoked, at which those replays stop.
        if before.iter().all(|it| it.bug != bug) {
            ((before, _), (after, end)) =
                (self.bugs_past_writes(ours)?, other.bugs_past_writes(theirs)?);
            if after.iter().any(|it| it.bug == bug) {
                return Ok(Elsewhere::Named(bug));
            }
        }
        let (gone, new) = (missing(&before, &after), missing(&after, &before));
        let own = before.iter().find(|it| it.bug == bug);
        let kind = |it: &Program| (it.native().is_some(), it.takes_transcripts());
        let pair = own.and_then(|own| Some((own, in_place_of(own, &gone, &new)?)));
        Ok(
            if let Some((own, same)) = pair
                && !self.are_two_bugs((own, ours), other, (same, theirs))?
            {
                // A short read can get no signature under its new name.
                match outcome.short_reads.contains(&same.bug) {
                    true => Elsewhere::OtherRead,
                    false => Elsewhere::Named(same.bug),
                }
            } else if let Some(fault) = new.iter().find(|it| outcome.reportable.contains(&it.bug)) {
                Elsewhere::OtherBug(fault.bug)
            } else if !new.is_empty() || other.may_still_trip(bug, theirs)? {
                Elsewhere::OtherRead
            } else if end.unfinished().is_some() {
                Elsewhere::Unfinished
            } else if kind(self) != kind(other) {
                Elsewhere::Unmapped
            } else {
                Elsewhere::Gone
            },
        )
    }

    /// Whether the fault of the `other` build that looks `like` this build's `own` is a second bug, which this build
    /// has too. A replay stops at its first faulting write, so fixing one bug can uncover the next.
    fn are_two_bugs(
        &self,
        (own, ours): (&Fault, &[u8]),
        other: &Program,
        (like, theirs): (&Fault, &[u8]),
    ) -> Result<bool, Error> {
        if BugName::id_covers(own.bug, like.bug) {
            return Ok(false);
        }
        let is_known_here = own.function != like.function
            && self.has_site_of(like.bug)
            && self.has_object_of(like.bug);
        let (before, end) = self.bugs_past_writes(ours)?;
        // Only a replay that runs to its end shows that no twin lay behind the bug.
        if is_known_here && !(matches!(end, End::Finished(_)) && self.are_twins(own, other, like)) {
            return Ok(true);
        }
        let before = overruns(own, before);
        let after = overruns(like, other.bugs_past_writes(theirs)?.0);
        Ok(in_place_of(own, &missing(&before, &after), &missing(&after, &before))
            .is_none_or(|it| it.bug != like.bug))
    }

    /// Whether two functions seem to have traded names: the `other` build still has the name of `own`, and its fault
    /// `like` it overruns a variable of the same name by as much.
    fn are_twins(&self, own: &Fault, other: &Program, like: &Fault) -> bool {
        let variable = |build: &Program, fault: &Fault| {
            build.native()?.bundle().sites().get(BugName::from_id(fault.bug)?.object)?.variable
        };
        (own.kind, own.extent) == (like.kind, like.extent)
            && variable(self, own).is_some_and(|it| Some(it) == variable(other, like))
            && other.has_site_of(own.bug)
            && other.has_object_of(own.bug)
    }

    /// A replay of evidence leaves out a crash that a missed file, or other bytes beside an object, might avoid.
    fn may_still_trip(&self, bug: BugId, evidence: &[u8]) -> Result<bool, Error> {
        let seen = self.harness().map(|it| it.screen(split(evidence).0)).transpose()?;
        Ok(seen.is_some_and(|it| it.has_guessed_fault || it.bugs.contains(&bug)))
    }

    /// Whether this is a native build with the place in the source that `bug` names.
    pub fn has_site_of(&self, bug: BugId) -> bool {
        BugName::from_id(bug).is_some_and(|name| self.has_site(name.site))
    }

    /// The same for the object that `bug` misuses.
    pub fn has_object_of(&self, bug: BugId) -> bool {
        BugName::from_id(bug).is_some_and(|name| self.has_site(name.object))
    }

    fn has_site(&self, key: SiteKey) -> bool {
        self.native().is_some_and(|it| it.bundle().sites().get(key).is_some())
    }
}

fn listeners(transcript: &mut Transcript) -> impl Iterator<Item = &mut u16> {
    transcript.events.iter_mut().filter_map(|event| match event {
        Event::Open { listener, .. } | Event::Datagram { listener, .. } => {
            Some(listener).filter(|it| **it != Event::UNBOUND)
        }
        _ => None,
    })
}

/// The first fault of each bug.
fn bugs(faults: Vec<Fault>) -> Vec<Fault> {
    let mut seen = BTreeSet::new();
    faults.into_iter().filter(|it| !it.tolerated && seen.insert(it.bug)).collect()
}

/// One fault for each overrun, beginning with `first`. One that goes ahead often faults at several sites.
fn overruns(first: &Fault, faults: Vec<Fault>) -> Vec<Fault> {
    let mut kept = vec![first.clone()];
    for fault in faults {
        if !kept.iter().any(|it| BugName::id_covers(it.bug, fault.bug)) {
            kept.push(fault);
        }
    }
    kept
}

fn missing<'a>(faults: &'a [Fault], from: &[Fault]) -> Vec<&'a Fault> {
    faults.iter().filter(|fault| from.iter().all(|it| it.bug != fault.bug)).collect()
}

/// The one of the `new` faults that has the site or the object of `own`, or else looks like it. Several that
/// look alike are paired in order, if as many are `gone`. So no other bug of the same input takes its place.
fn in_place_of<'a>(own: &Fault, gone: &[&'a Fault], new: &[&'a Fault]) -> Option<&'a Fault> {
    let shares_a_key = |fault: &Fault| {
        let names = BugName::from_id(own.bug).zip(BugName::from_id(fault.bug));
        names.is_some_and(|(own, its)| own.covers(its))
    };
    let is_in_its_function =
        |fault: &Fault| (fault.kind, &fault.function) == (own.kind, &own.function);
    let reaches_as_far = |fault: &Fault| (fault.kind, fault.extent) == (own.kind, own.extent);
    // Its object may have moved between the stack, the heap and a global.
    let class = |fault: &Fault| BugName::from_id(fault.bug).map(|it| it.class);
    let has_moved = |fault: &Fault| {
        class(fault) == class(own) && (fault.function == own.function || fault.extent == own.extent)
    };
    let tests: [&dyn Fn(&Fault) -> bool; 4] =
        [&shares_a_key, &is_in_its_function, &reaches_as_far, &has_moved];
    tests.into_iter().find_map(|is_alike| {
        let alike = |faults: &[&'a Fault]| {
            let alike = faults.iter().filter(|it| it.write == own.write && is_alike(it));
            Vec::from_iter(alike.copied())
        };
        let (ours, theirs) = (alike(gone), alike(new));
        let position = ours.iter().position(|it| it.bug == own.bug)?;
        (ours.len() == theirs.len()).then(|| theirs[position])
    })
}
