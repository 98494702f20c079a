//! Finds the trials that a search will ask for next, so that cores which a round leaves idle can play them.
//!
//! Most of a search's rounds are small, and most of those end as expected. So a copy of the search, called a scout, runs
//! ahead on the expected outcomes. The search itself believes none of them, and its evidence is the same without a scout.

use std::rc::Rc;

use super::draft::Kept;
use super::replays::{Shown, Trial};
use super::{GaveUp, Search};

/// A larger draft has no scout, since copying it would take longer than a trial.
const EVENTS_MAX: usize = 8 << 10;
const BYTES_MAX: usize = 64 << 10;

/// A part of the search. A scout begins where the present one did.
pub(super) type Stage = fn(&mut Search, &mut Kept) -> Result<(), GaveUp>;

/// What each trial of a round has shown, if it had the fault.
pub(super) type Outcomes = Vec<Option<Shown>>;

/// Which trials of a round will probably have the fault.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Expected {
    All,
    None,
    /// Only the first. If that lacks it, the others' outcomes mean nothing.
    Premise,
}

#[derive(Clone, Default)]
pub(super) enum Role<'a> {
    #[default]
    Alone,
    Leader {
        start: Rc<(Search<'a>, Kept)>,
        stages: &'static [Stage],
        /// Each round since the start.
        rounds: Vec<Result<Rc<Outcomes>, GaveUp>>,
    },
    Scout {
        /// The rounds that its leader has had, with the next one last.
        rounds: Vec<Result<Rc<Outcomes>, GaveUp>>,
        found: Vec<Trial>,
        wanted: usize,
    },
}

impl Search<'_> {
    pub(super) fn lead(&mut self, kept: &mut Kept, stages: &'static [Stage]) -> Result<(), GaveUp> {
        for (nth, stage) in stages.iter().enumerate() {
            self.role.take();
            let bytes: usize = self.reads(kept).map(|it| it.1.len()).sum();
            if self.draft.events.len() <= EVENTS_MAX && bytes <= BYTES_MAX {
                let start = Rc::new((self.clone(), kept.clone()));
                self.role.replace(Role::Leader { start, stages: &stages[nth..], rounds: vec![] });
            }
            stage(self, kept)?;
        }
        Ok(())
    }

    pub(super) fn is_scout(&self) -> bool {
        matches!(*self.role.borrow(), Role::Scout { .. })
    }

    /// Returns what each of `count` trials has shown. The outcomes are the same on any number of cores.
    pub(super) fn ask(
        &self,
        count: usize,
        make: &dyn Fn(usize) -> Trial,
        expected: Expected,
    ) -> Result<Outcomes, GaveUp> {
        let guess = |nth: usize| {
            let has_fault = expected == Expected::All || (expected, nth) == (Expected::Premise, 0);
            has_fault.then(|| self.shown.clone())
        };
        let play = |look_ahead: &dyn Fn(&[Option<_>], usize) -> _| {
            let is_premise = expected == Expected::Premise;
            self.replays.round(count, make, is_premise, self.deadline, look_ahead)
        };
        match &mut *self.role.borrow_mut() {
            Role::Alone => play(&|_, _| Vec::new()),
            Role::Leader { start, stages, rounds } => {
                let outcomes = play(&|known, wanted| {
                    let or_guess = |nth: usize| known[nth].clone().unwrap_or_else(|| guess(nth));
                    let present = Ok(Rc::new((0..count).map(or_guess).collect()));
                    let rounds = [present].into_iter().chain(rounds.iter().rev().cloned());
                    scout(start, stages, rounds.collect(), wanted)
                });
                rounds.push(outcomes.clone().map(Rc::new));
                outcomes
            }
            Role::Scout { rounds, found, wanted } => match rounds.pop() {
                // A scout may go another way than its leader did, as at a lottery.
                Some(round) => Some(round?.to_vec()).filter(|it| it.len() == count).ok_or(GaveUp),
                None => Result::from_iter((0..count).map(|nth| {
                    let trial = (found.len() < *wanted).then(|| make(nth)).ok_or(GaveUp)?;
                    Ok(self.replays.peek(&trial).unwrap_or_else(|| {
                        let is_new = !self.replays.is_playing(&trial) && !found.contains(&trial);
                        found.extend(is_new.then_some(trial));
                        guess(nth)
                    }))
                })),
            },
        }
    }
}

fn scout(
    start: &(Search, Kept),
    stages: &[Stage],
    rounds: Vec<Result<Rc<Outcomes>, GaveUp>>,
    wanted: usize,
) -> Vec<Trial> {
    let (mut search, mut kept) = start.clone();
    search.role.replace(Role::Scout { rounds, found: Vec::new(), wanted });
    _ = stages.iter().try_for_each(|stage| stage(&mut search, &mut kept));
    if let Role::Scout { found, .. } = search.role.take() { found } else { Vec::new() }
}
