//! Follows a bug from one build of a service to another, by replaying its evidence on both.

use bytes::Bytes;
use cordon_native::{BugName, SiteKey};
use cordon_replay::evidence::split;

use crate::{BugId, Error, Fault, Program};

/// What a bug's evidence does on another build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Elsewhere {
    /// It trips the same bug, which has this name there.
    Named(BugId),
    /// It trips a fault that it did not, and that any guard would report.
    OtherBug(BugId),
    /// It makes a faulting read that it did not, or a fault that hangs on such a read. That may be harmless.
    OtherRead,
    /// That build tolerates a fault like the bug's.
    Tolerated,
    TooLarge,
    Unfinished,
    /// It trips nothing, but the two builds differ in their engines or in what they take as input.
    Unmapped,
    Gone,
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
        Ok((self.compare(bug, evidence, other, &theirs)?, theirs))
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
        let before = bugs(self.explain(ours)?);
        let after = if outcome.bugs.is_empty() { vec![] } else { bugs(other.explain(theirs)?) };
        let (gone, new) = (missing(&before, &after), missing(&after, &before));
        let own = before.iter().find(|it| it.bug == bug);
        let kind = |it: &Program| (it.native().is_some(), it.takes_transcripts());
        Ok(if let Some(same) = own.and_then(|own| in_place_of(own, &gone, &new)) {
            Elsewhere::Named(same)
        } else if own.is_some_and(|own| other.tolerates_like(own)) {
            Elsewhere::Tolerated
        } else if let Some(fault) = new.iter().find(|it| outcome.reportable.contains(&it.bug)) {
            Elsewhere::OtherBug(fault.bug)
        } else if !new.is_empty() || other.may_still_trip(bug, theirs)? {
            Elsewhere::OtherRead
        } else if outcome.is_unfinished() {
            Elsewhere::Unfinished
        } else if kind(self) != kind(other) {
            Elsewhere::Unmapped
        } else {
            Elsewhere::Gone
        })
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

    /// A replay does not list the faults that a server tolerates, so this goes by the build's own list.
    fn tolerates_like(&self, fault: &Fault) -> bool {
        self.server().is_some_and(|server| {
            let tolerated = server.sandbox().bundle().tolerated().iter().filter(|it| !it.0.far);
            tolerated.map(|it| server.for_people(&it.0)).any(|it| {
                (&it.function, it.write) == (&fault.function, fault.write)
                    && it.extent >= fault.extent
            })
        })
    }
}

/// The first fault of each bug.
fn bugs(faults: Vec<Fault>) -> Vec<Fault> {
    let mut seen = std::collections::BTreeSet::new();
    faults.into_iter().filter(|it| !it.tolerated && seen.insert(it.bug)).collect()
}

fn missing<'a>(faults: &'a [Fault], from: &[Fault]) -> Vec<&'a Fault> {
    faults.iter().filter(|fault| from.iter().all(|it| it.bug != fault.bug)).collect()
}

/// The one of the `new` faults that has the site or the object of `own`, or else looks like it. Several that
/// look alike are paired in order, if as many are `gone`. So no other bug of the same input takes its place.
fn in_place_of(own: &Fault, gone: &[&Fault], new: &[&Fault]) -> Option<BugId> {
    let shares_a_key = |fault: &Fault| {
        let names = BugName::from_id(own.bug).zip(BugName::from_id(fault.bug));
        names.is_some_and(|(own, its)| own.covers(its))
    };
    let is_in_its_function =
        |fault: &Fault| (fault.kind, &fault.function) == (own.kind, &own.function);
    let reaches_as_far = |fault: &Fault| (fault.kind, fault.extent) == (own.kind, own.extent);
    let tests: [&dyn Fn(&Fault) -> bool; 3] = [&shares_a_key, &is_in_its_function, &reaches_as_far];
    tests.into_iter().find_map(|is_alike| {
        let alike = |faults: &[&Fault]| {
            let alike = faults.iter().filter(|it| it.write == own.write && is_alike(it));
            Vec::from_iter(alike.map(|it| it.bug))
        };
        let (ours, theirs) = (alike(gone), alike(new));
        let position = ours.iter().position(|&it| it == own.bug)?;
        (ours.len() == theirs.len()).then(|| theirs[position])
    })
}
