//! Finds the few parts that must stay among many, with few replays.

use std::collections::HashSet;
use std::ops::Range;

use bytes::Bytes;

use super::GaveUp;
use super::draft::Kept;

/// Goes through `parts`, and offers runs of them to `take`, which says whether it could do without that run. A run
/// doubles after each success and halves after each failure, so each part that stays has been offered alone.
///
/// The exception is a part that would give away nothing, because it has no `secret`, or the same as one that had to
/// stay. Once such a part has had to stay too, those like it that follow are not offered.
pub(super) fn sweep(
    parts: &[Kept],
    secrets: &[Vec<Bytes>],
    mut take: impl FnMut(Offer) -> Result<bool, GaveUp>,
) -> Result<(), GaveUp> {
    let (mut offer, mut known) = (Offer::first(parts), HashSet::from([&[][..]]));
    while !offer.is_past_the_end() {
        let (run, is_taken) = (offer.range(), take(offer)?);
        offer = offer.after(is_taken);
        if !is_taken && run.len() == 1 && !known.insert(&secrets[run.start]) {
            offer.at += secrets[run.end..].iter().take_while(|it| known.contains(&it[..])).count();
        }
    }
    Ok(())
}

/// A run of parts, with enough of its sweep's state to guess which runs will follow.
#[derive(Clone, Copy)]
pub(super) struct Offer<'a> {
    parts: &'a [Kept],
    at: usize,
    step: usize,
    /// Most faults need only the last part, so all the others are offered first.
    is_opening: bool,
    /// The end of a run that was refused, until the part that had to stay has been found.
    refused_end: Option<usize>,
    follows_a_refusal: bool,
    /// How many offers of each [`Offer::kind`] were refused, and how many were taken.
    tallies: [[f32; 2]; 8],
}

impl<'a> Offer<'a> {
    fn first(parts: &'a [Kept]) -> Self {
        let is_opening = parts.len() > 2;
        let step = if is_opening { parts.len() - 1 } else { 1 };
        let (refused_end, follows_a_refusal, tallies) = (None, false, [[1.0; 2]; 8]);
        Self { parts, at: 0, step, is_opening, refused_end, follows_a_refusal, tallies }
    }

    fn range(&self) -> Range<usize> {
        self.at..self.parts.len().min(self.at + self.step)
    }

    pub fn run(&self) -> Kept {
        self.parts[self.range()].concat()
    }

    pub fn is_past_the_end(&self) -> bool {
        self.at >= self.parts.len()
    }

    /// The next offer, unless the sweep skips some parts.
    pub fn after(mut self, is_taken: bool) -> Self {
        let run = self.range();
        if !self.has_been_refused() {
            self.tallies[self.kind()][usize::from(is_taken)] += 1.0;
        }
        self.follows_a_refusal = !is_taken;
        if is_taken {
            (self.at, self.step) = (run.end, 2 * self.step);
            self.refused_end = self.refused_end.filter(|end| *end > run.end);
        } else if run.len() > 1 {
            self.step = if self.is_opening { 1 } else { run.len() / 2 };
            self.refused_end = Some(self.refused_end.map_or(run.end, |end| end.min(run.end)));
        } else {
            (self.at, self.refused_end) = (run.end, None);
        }
        Self { is_opening: false, ..self }
    }

    /// A guess at the chance that this offer will be taken.
    pub fn chance(&self) -> f32 {
        let [refused, taken] = self.tallies[self.kind()];
        if self.has_been_refused() { 0.0 } else { taken / (refused + taken) }
    }

    /// Whether it has all that is left of a run that was refused.
    pub fn has_been_refused(&self) -> bool {
        self.refused_end.is_some_and(|end| end <= self.range().end)
    }

    fn kind(&self) -> usize {
        let traits = [self.range().len() > 1, self.refused_end.is_some(), self.follows_a_refusal];
        traits.into_iter().fold(0, |kind, it| 2 * kind + usize::from(it))
    }
}
