//! Judges the faults that a request trips after it has used bytes from outside its objects.
//!
//! A server has other bytes there than a replay. So the request is run again with guesses in their place, which
//! is a proof only for [`Unknown::OneByte`]. A guess can withhold a signature or a plain `allow`. It never brings
//! about a signature, and it blocks only a request that really faults.

use std::cell::RefCell;
use std::collections::BTreeSet;

use cordon_native::{BugName, Class};
use cordon_replay::{Called, Mode, Request, Unknown, evidence};

use super::{Harness, excuse};
use crate::program::present;
use crate::server::{Role, ends_by_damage, faults};
use crate::{BugId, Error};

/// These are always tried, and a sweep tries the others if it can.
/// Each bit, and each pair of neighbouring bits, has all its values among these. Tables of flags hold 1.
pub(super) const GUESSES: [u8; 5] = [0, 1, 0x55, 0xaa, 0xff];

impl Harness {
    /// Takes from `bugs` those that are doubted, unless no bytes could avoid them.
    ///
    /// A further overrun of an object that the request has certainly over-read is the same bug, and needs no proof.
    pub(super) fn keep_proven(
        &self,
        bugs: &mut Vec<BugId>,
        request: Request,
        called: &Called,
    ) -> Result<(), Error> {
        let certain_reads = faults(&called.verdict, false)
            .filter(|it| it.is_read() && !called.doubted.contains(&it.name));
        let needs_proof = |name: &BugName| {
            bugs.contains(&name.id()) && !certain_reads.clone().any(|it| it.name.covers(*name))
        };
        let doubted = Vec::from_iter(called.doubted.iter().copied().filter(needs_proof));
        if !doubted.is_empty() && !self.are_proven(&doubted, request, called)? {
            bugs.retain(|bug| doubted.iter().all(|name| name.id() != *bug));
        }
        Ok(())
    }

    fn are_proven(
        &self,
        doubted: &[BugName],
        request: Request,
        called: &Called,
    ) -> Result<bool, Error> {
        let has_all = |other: &Called| {
            other.unknown == Unknown::OneByte
                && doubted.iter().all(|name| names(other).any(|it| it == *name))
        };
        let may_hold = has_all(called) || !called.follows_unknowns;
        Ok(may_hold && self.sandbox().holds_for_every_guess(request, has_all)?)
    }

    /// A crash is what a correct program does for want of a byte or a file, and a guess spoils any pointer. So
    /// one that is doubted needs a proof, and must recur if the files that start-up missed are there.
    fn is_real_crash(
        &self,
        crash: BugName,
        request: Request,
        called: &Called,
    ) -> Result<bool, Error> {
        let is_proven = !called.doubted.contains(&crash)
            || (request.wanted.is_some() && called.unknown == Unknown::OneByte)
            || self.are_proven(&[crash], request, called)?;
        let needs_missing_file = || {
            let calls =
                self.sandbox().call_after_start_up(&[Request { guess: Some(0), ..request }]);
            calls.iter().flatten().any(|it| it.end.unfinished().is_none() && crash_of(it).is_none())
        };
        Ok(is_proven && !(called.start_up_missed_files && needs_missing_file()))
    }

    /// The bugs that a request trips with some guess.
    pub(super) fn guessed_bugs(&self, request: Request) -> Result<BTreeSet<BugId>, Error> {
        let mut bugs = BTreeSet::new();
        for request in with_each_guess(request) {
            bugs.extend(names(&self.sandbox().call(request)?).map(BugName::id));
        }
        Ok(bugs)
    }

    /// Replays a request. A doubted fault counts only if each guess leads to it too.
    pub(super) fn call_with_guesses(&self, request: Request) -> Result<Called, Error> {
        let mut called = self.call(request)?;
        let is_wanted = |name: &BugName| request.wanted.is_none_or(|wanted| wanted == *name);
        let mut doubted = Vec::from_iter(called.doubted.iter().copied().filter(is_wanted));
        if let Some(crash) = crash_of(&called).filter(is_wanted)
            && called.follows_unknowns
            && !self.is_real_crash(crash, request, &called)?
        {
            doubted.retain(|name| *name != crash);
            excuse(&mut called, |fault| fault.name == crash);
            called.tolerated.retain(|fault| fault.name != crash);
        }
        for request in with_each_guess(request) {
            let Some(&last) = doubted.last() else { break };
            let other = self.call(Request { wanted: Some(last), ..request })?;
            excuse_avoided(&mut called, &mut doubted, &other);
        }
        // Checking a report is urgent, and a liar could make its request too costly for a sweep.
        if !doubted.is_empty() && request.wanted.is_none() {
            for other in
                self.sandbox().sweep(request)?.iter().filter(|it| it.end.unfinished().is_none())
            {
                excuse_avoided(&mut called, &mut doubted, other);
            }
        }
        Ok(called)
    }

    /// Whether the guard should block this request only for a fault that is proven. If start-up or a benign request
    /// uses several unknown bytes, that would leave the service with no protection, so guesses have to do.
    /// A build that cannot tell a read from a use has no such excuse, since an upgrade mends it.
    pub(super) fn needs_proof_to_block(&self, called: &Called) -> Result<bool, Error> {
        Ok(!called.follows_unknowns
            || !(called.start_up_has_unknown || self.benign_uses_unknowns()?))
    }

    fn benign_uses_unknowns(&self) -> Result<bool, Error> {
        if let Some(&known) = self.benign_uses_unknowns.get() {
            return Ok(known);
        }
        let mut uses = false;
        for (bytes, date) in self.sandbox().bundle().benign().into_iter().map(evidence::split) {
            let called = self.sandbox().call(self.request(bytes, date, Role::Member))?;
            uses = called.unknown == Unknown::Several && called.end.unfinished().is_none();
            if uses {
                break;
            }
        }
        Ok(*self.benign_uses_unknowns.get_or_init(|| uses))
    }

    /// The faults that a request may trip, if its faulting writes go ahead and its faulting reads return anything.
    /// It is `None` if they cannot be listed.
    pub fn suspects(&self, bytes: &[u8]) -> Result<Option<BTreeSet<BugName>>, Error> {
        let request =
            Request { mode: Mode::PastWrites, ..self.request(bytes, present(), Role::Witness) };
        let suspects = RefCell::new(BTreeSet::new());
        let is_whole = |called: &Called| {
            suspects.borrow_mut().extend(names(called));
            !called.was_cut_short
                && called.unknown != Unknown::Several
                && !ends_by_damage(&called.verdict, called.end)
        };
        let called = self.sandbox().call(request)?;
        let may_hold = is_whole(&called) || !called.follows_unknowns;
        let are_all = match called.unknown {
            Unknown::Unused => is_whole(&called),
            _ => may_hold && self.sandbox().holds_for_every_guess(request, is_whole)?,
        };
        Ok(are_all.then(|| suspects.into_inner()))
    }
}

/// Excuses the doubted faults that the replay with a guess does not have.
fn excuse_avoided(called: &mut Called, doubted: &mut Vec<BugName>, guessed: &Called) {
    // A guess makes a wild pointer of any real one, and so says nothing of what would come after.
    if faults(&guessed.verdict, false).any(|fault| fault.name.class == Class::Wild) {
        return;
    }
    let found: BTreeSet<_> = names(guessed).collect();
    let avoided: BTreeSet<_> = doubted.extract_if(.., |it| !found.contains(it)).collect();
    if !avoided.is_empty() {
        called.end = guessed.end.unfinished().map_or(called.end, |_| called.end.and(guessed.end));
        excuse(called, |fault| avoided.contains(&fault.name));
    }
}

/// The fault that ended a replay, if it misused no object.
pub(super) fn crash_of(called: &Called) -> Option<BugName> {
    let last = faults(&called.verdict, false).last()?.name;
    matches!(last.class, Class::Wild | Class::Division).then_some(last)
}

fn with_each_guess(request: Request) -> impl Iterator<Item = Request> {
    GUESSES.into_iter().map(move |guess| Request { guess: Some(guess), ..request })
}

fn names(called: &Called) -> impl Iterator<Item = BugName> {
    faults(&called.verdict, false).chain(faults(&called.verdict, true)).map(|fault| fault.name)
}
