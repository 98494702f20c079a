//! Finds the few parts that must stay among many, in rounds of trials that can all be played at once.
//!
//! Each trial of a round does without one group of parts. The groups that were refused are split for the next round,
//! so each part that stays has been tried alone. Those that were taken may not be spare all together, so the next
//! round begins with a trial of that. No round depends on the number of cores, and so neither does the evidence.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use bytes::Bytes;

use super::bulk::TRIED_PARTS_MAX;
use super::draft::{Draft, Kept};
use super::replays::{Shown, Trial};
use super::scout::Expected;
use super::{GaveUp, Search};
use crate::sandbox::Ending;

/// A round has about this many groups while few are refused, since fewer would leave cores idle.
pub(super) const ROUND_GROUPS: usize = 8;
/// Fewer refused groups than this say little about the parts in them.
const PARKED_GROUPS_MIN: usize = 64;

/// The draft with some events left out, and with other contents for some.
#[derive(Clone)]
pub(super) struct Version {
    pub kept: Kept,
    pub reads: BTreeMap<usize, Bytes>,
}

/// Some parts, by their numbers.
pub(super) type Group = Vec<usize>;

/// Makes a version do without some parts.
pub(super) type Spare<'a> = &'a dyn Fn(&Draft, &mut Version, &[usize]);

pub(super) enum Parts<'a> {
    /// They are dropped, and each has these contents.
    Events(&'a [Vec<Bytes>]),
    /// They are overwritten. The fault must then reach as far, since the evidence will be replayed on later builds,
    /// whose buffer may be only a little larger.
    Contents,
    /// The same, but the last step will try again whatever stays. So no trial here waits long for the fault, and the
    /// rounds end early if nearly all of many groups are refused.
    FirstContents,
    /// The same for parts that are made up already, and so will probably all be spare.
    StandIns,
}

#[derive(Default)]
pub(super) struct Stayed {
    /// Each part that was refused, with how many times the draft had changed by then.
    pub refused: Vec<(usize, u64)>,
    /// The parts that were spare at one time, but perhaps not together with some other.
    pub rivals: HashSet<usize>,
    /// The parts that have not been tried alone, because the rounds ended early.
    pub parked: Vec<usize>,
}

pub(super) fn split(
    group: &Range<usize>,
    ways: usize,
) -> impl Iterator<Item = Range<usize>> + use<> {
    let (start, length, ways) = (group.start, group.len(), ways.min(group.len()));
    (0..ways).map(move |nth| start + nth * length / ways..start + (nth + 1) * length / ways)
}

fn is_dense(refused: usize, tried: usize) -> bool {
    4 * refused > 3 * tried
}

/// The first round's groups for so many parts, if nothing is known of them.
pub(super) fn even_groups(count: usize) -> Vec<Group> {
    split_all(&[Vec::from_iter(0..count)], 1)
}

pub(super) fn each_alone(count: usize) -> Vec<Group> {
    (0..count).map(|nth| vec![nth]).collect()
}

/// Quarters find a part in as few trials as halves do, and in half the rounds. Where most groups are refused, even those
/// would only add rounds and trials on the way to single parts.
fn split_all(refused: &[Group], tried: usize) -> Vec<Group> {
    let dense_ways = if is_dense(refused.len(), tried) { 8 } else { 4 };
    let ways = (ROUND_GROUPS / refused.len().max(1)).max(dense_ways);
    let ways_for = |it: &Group| if it.len() < 2 * ways { it.len() } else { ways };
    refused
        .iter()
        .flat_map(|it| split(&(0..it.len()), ways_for(it)).map(|some| it[some].to_vec()))
        .collect()
}

/// Groups that were spare before a conflict mostly still are, apart from the first. So single parts are tried together.
fn regrouped(groups: Vec<Group>) -> Vec<Group> {
    let (first, others) = groups.split_at(groups.len().min(1));
    let (singles, larger): (Vec<_>, Vec<_>) = others.iter().cloned().partition(|it| it.len() == 1);
    let joined = even_groups(singles.len())
        .into_iter()
        .map(|it| it.iter().map(|nth| singles[*nth][0]).collect());
    first.iter().cloned().chain(larger).chain(joined).collect()
}

/// Keeps a flood of equal events from having a trial each. An event gives away nothing if it equals one that has had to
/// stay, so only the first groups with any contents are split, until they show whether those must.
#[derive(Default)]
struct Repeats<'a> {
    needed: HashSet<&'a [Bytes]>,
    waiting: Vec<Group>,
}

impl<'a> Repeats<'a> {
    fn worth_splitting(&mut self, contents: &'a [Vec<Bytes>], refused: Vec<Group>) -> Vec<Group> {
        let mut groups = [refused, std::mem::take(&mut self.waiting)].concat();
        if groups.iter().map(Group::len).sum::<usize>() <= ROUND_GROUPS {
            return groups;
        }
        groups.sort_by_key(|it| it[0]);
        let mut seen = HashSet::new();
        groups.retain(|group| {
            let all = group.iter().map(|nth| &contents[*nth][..]);
            let open = Vec::from_iter(all.filter(|it| !self.needed.contains(it)));
            let is_new = open.iter().any(|it| !seen.contains(it));
            self.waiting.extend((!is_new && !open.is_empty()).then(|| group.clone()));
            seen.extend(open);
            is_new
        });
        groups
    }
}

impl Search<'_> {
    /// Does without all the parts that it can, beginning with these groups. If it gives up, `kept` and the draft still
    /// have the fault.
    pub(super) fn rounds(
        &mut self,
        mut groups: Vec<Group>,
        kept: &mut Kept,
        parts: Parts,
        spare: Spare,
    ) -> Result<Stayed, GaveUp> {
        let reach = if let Parts::Events(_) = parts { 0 } else { self.shown.overrun_bytes };
        let (mut taken, mut stayed, mut repeats) =
            (Vec::<Group>::new(), Stayed::default(), Repeats::default());
        let is_final =
            self.optional_trials.is_none() && matches!(parts, Parts::Events(_) | Parts::Contents);
        let mut is_cut_short = false;
        let mut is_hopeful = matches!(parts, Parts::StandIns);
        while !groups.is_empty() || !taken.is_empty() {
            if let Some(left) = &mut self.optional_trials {
                is_cut_short |= groups.len() > *left;
                groups.truncate(*left);
                *left -= groups.len();
            }
            let mut hoped = Version { kept: kept.clone(), reads: BTreeMap::new() };
            spare(&self.draft, &mut hoped, &taken.concat());
            let expected = match (taken.is_empty(), std::mem::take(&mut is_hopeful)) {
                (false, _) => Expected::Premise,
                (true, true) => Expected::All,
                (true, false) => Expected::None,
            };
            let mut outcomes = self.round(&hoped, expected, &groups, spare, reach, is_final)?;
            if !taken.is_empty() {
                let Some(shown) = outcomes.remove(0) else {
                    let others = self.take_compatible(kept, &mut taken, spare, reach)?;
                    stayed.rivals.extend(others.iter().filter(|it| it.len() == 1).flatten());
                    groups.extend(regrouped(others));
                    continue;
                };
                self.adopt(kept, hoped, shown);
            }
            let (tried, mut refused) = (groups.len(), Vec::new());
            taken.clear();
            for (group, outcome) in groups.into_iter().zip(outcomes) {
                match (outcome, group.len()) {
                    (Some(_), _) => taken.push(group),
                    (None, 1) => stayed.refused.push((group[0], self.changes)),
                    (None, _) => refused.push(group),
                }
            }
            let is_all_needed =
                refused.len() >= PARKED_GROUPS_MIN && is_dense(refused.len(), tried);
            match parts {
                Parts::Events(contents) => {
                    repeats.needed.extend(stayed.refused.iter().map(|it| &contents[it.0][..]));
                    refused = repeats.worth_splitting(contents, refused);
                }
                Parts::FirstContents if is_all_needed => {
                    stayed.parked.extend(refused.drain(..).flatten())
                }
                Parts::StandIns
                    if is_all_needed
                        && refused.iter().map(Group::len).sum::<usize>() > TRIED_PARTS_MAX =>
                {
                    stayed.parked.extend(refused.drain(..).flatten());
                }
                Parts::Contents | Parts::FirstContents | Parts::StandIns => {}
            }
            groups = split_all(&refused, tried);
        }
        self.shown.overrun_bytes = if reach > 0 { reach } else { self.shown.overrun_bytes };
        if is_cut_short { Err(GaveUp) } else { Ok(stayed) }
    }

    /// Tries `base` without each group, and first by itself if that is a premise.
    fn round(
        &self,
        base: &Version,
        expected: Expected,
        groups: &[Group],
        spare: Spare,
        reach: u64,
        is_final: bool,
    ) -> Result<Vec<Option<Shown>>, GaveUp> {
        let is_unproved = expected == Expected::Premise;
        let make = |nth: usize| {
            let group = nth.checked_sub(is_unproved.into()).map_or(&[][..], |at| &groups[at]);
            let mut version = base.clone();
            spare(&self.draft, &mut version, group);
            // A part stays if its own trial fails. So that waits for a fault that comes later, as behind a wrong password.
            let is_alone = group.len() == 1 && is_final;
            let ending = if is_alone { Ending::Usual } else { self.ending };
            Trial { is_decisive: is_alone, ..self.trial_of(&version, ending) }
        };
        self.outcomes(groups.len() + usize::from(is_unproved), &make, expected, reach)
    }

    pub(super) fn outcomes(
        &self,
        count: usize,
        make: &dyn Fn(usize) -> Trial,
        expected: Expected,
        reach: u64,
    ) -> Result<Vec<Option<Shown>>, GaveUp> {
        let outcomes = self.ask(count, make, expected)?;
        Ok(outcomes.into_iter().map(|it| it.filter(|it| it.overrun_bytes >= reach)).collect())
    }

    /// Of groups that are each spare but not all together, does without as many of the first as it can. Returns the
    /// others, which must be tried again.
    fn take_compatible(
        &mut self,
        kept: &mut Kept,
        taken: &mut Vec<Group>,
        spare: Spare,
        reach: u64,
    ) -> Result<Vec<Group>, GaveUp> {
        let without = |count: usize| {
            let mut version = Version { kept: kept.clone(), reads: BTreeMap::new() };
            spare(&self.draft, &mut version, &taken[..count].concat());
            version
        };
        // All of them may do after all, if the fault is only later without them.
        let (mut open, mut best) = (1..taken.len() + 1, None);
        while !open.is_empty() {
            let counts = Vec::from_iter(split(&open, ROUND_GROUPS).map(|it| it.start));
            let make = |nth: usize| self.trial_of(&without(counts[nth]), Ending::Usual);
            for (count, shown) in
                counts.iter().zip(self.outcomes(counts.len(), &make, Expected::None, reach)?)
            {
                let Some(shown) = shown else {
                    open.end = *count;
                    break;
                };
                (open.start, best) = (count + 1, Some((*count, shown)));
            }
        }
        // The first has had the fault once, even if that comes only now and then.
        let (count, shown) = best.unwrap_or((1, self.shown.clone()));
        if count == taken.len() {
            self.ending = Ending::Usual;
        }
        self.adopt(kept, without(count), shown);
        Ok(std::mem::take(taken).split_off(count))
    }

    fn adopt(&mut self, kept: &mut Kept, version: Version, shown: Shown) {
        for (at, read) in version.reads {
            self.draft.replace(at, read);
            self.masked.insert(at);
        }
        (*kept, self.shown, self.changes) = (version.kept, shown, self.changes + 1);
    }
}
