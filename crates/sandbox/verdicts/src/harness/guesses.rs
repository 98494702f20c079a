//! Finds out whether it matters what a request's reads outside its objects return.
//!
//! A server has other bytes there than the sandbox. So the request is run again with guesses in their
//! place. If every guess gives the same trace, the program has discarded them.

use std::collections::BTreeSet;

use cordon_native::Verdict;
use cordon_replay::{Called, Mode, Request};

use super::Harness;
use crate::outcome::distinct;
use crate::program::present;
use crate::server::{Role, faults, is_read};
use crate::{BugId, Error, Outcome};

/// Each bit, and each pair of neighbouring bits, has all its values among these. Tables of flags hold 1.
const GUESSES: [u8; 5] = [0, 1, 0x55, 0xaa, 0xff];
/// When every value of a byte is tried, each gets this fraction of the request's budget.
const SHARE_OF_BUDGET: u32 = 32;

impl Harness {
    /// Whether a request that trips only tolerated faults is clean whatever they read.
    pub(super) fn is_clean_for_any_guess(&self, request: Request) -> Result<bool, Error> {
        let tries = self.guess(request)?;
        if tries.iter().any(|called| called.verdict != Verdict::Clean) {
            return Ok(false);
        }
        if have_one_trace(&tries) || tries.iter().any(|called| called.unknown_bytes > 1) {
            return Ok(have_one_trace(&tries));
        }
        for called in self.try_every_value(request) {
            if called?.verdict != Verdict::Clean {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Completes the outcome of a request that faults after it has read outside. A fault is reported only
    /// if no value of those bytes avoids it. One that some guess leads to is among the `guesses`.
    pub(super) fn weigh_guesses(
        &self,
        request: Request,
        called: &Called,
        outcome: &mut Outcome,
    ) -> Result<(), Error> {
        if !reads_outside(called) {
            return Ok(());
        }
        let processor = request.processor / GUESSES.len() as u32;
        let tries = self.guess(Request { processor, ..request })?;
        outcome.guesses =
            distinct(tries.iter().flat_map(bugs).filter(|bug| !outcome.bugs.contains(bug)));

        let first = faults(&called.verdict, false).next().filter(|_| called.tolerated.is_empty());
        let is_first = |bug: &BugId| first.is_some_and(|fault| fault.name.id() == *bug);
        let reportable = &mut outcome.reportable;
        let has_one_byte = |it: &Called| it.trace.is_some() && it.unknown_bytes <= 1;
        let can_try_all = tries.iter().all(has_one_byte);
        let can_tell = can_try_all || have_one_trace(&tries);
        let always_occurs = |bug: &BugId| tries.iter().all(|it| bugs(it).contains(bug));
        reportable.retain(|bug| is_first(bug) || (can_tell && always_occurs(bug)));
        let mut others = self.try_every_value(request);
        while can_try_all
            && !reportable.iter().all(is_first)
            && let Some(other) = others.next().transpose()?
        {
            let found = if has_one_byte(&other) { bugs(&other) } else { BTreeSet::new() };
            reportable.retain(|bug| is_first(bug) || found.contains(bug));
        }
        Ok(())
    }

    /// The bugs that a request may trip, if its faulting writes go ahead and its faulting reads return anything.
    pub fn suspects(&self, bytes: &[u8]) -> Result<BTreeSet<BugId>, Error> {
        let request =
            Request { mode: Mode::PastWrites, ..self.request(bytes, present(), Role::Witness) };
        let called = self.sandbox().call(request)?;
        let mut suspects = bugs(&called);
        if reads_outside(&called) {
            let mut tries = self.guess(request)?;
            if !have_one_trace(&tries) {
                tries.append(&mut self.try_every_value(request).collect::<Result<_, _>>()?);
            }
            suspects.extend(tries.iter().flat_map(bugs));
        }
        Ok(suspects)
    }

    fn guess(&self, request: Request) -> Result<Vec<Called>, Error> {
        let with = |guess| Ok(self.sandbox().screen(Request { guess: Some(guess), ..request })?);
        GUESSES.into_iter().map(with).collect()
    }

    fn try_every_value(&self, request: Request) -> impl Iterator<Item = Result<Called, Error>> {
        let request = Request { processor: request.processor / SHARE_OF_BUDGET, ..request };
        (0..=u8::MAX)
            .map(move |it| Ok(self.sandbox().screen(Request { guess: Some(it), ..request })?))
    }
}

fn reads_outside(called: &Called) -> bool {
    faults(&called.verdict, false).chain(&called.tolerated).any(is_read)
}

fn have_one_trace(tries: &[Called]) -> bool {
    tries.iter().all(|called| called.trace.is_some() && called.trace == tries[0].trace)
}

fn bugs(called: &Called) -> BTreeSet<BugId> {
    let all = faults(&called.verdict, false).chain(faults(&called.verdict, true));
    all.map(|fault| fault.name.id()).collect()
}
