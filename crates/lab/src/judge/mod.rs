//! The judge: holds a history against the promises. It does no I/O and trusts no summary.

mod catch_up;
mod clients;
mod costs;
mod faults;
mod logs;
mod outbreaks;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::history::{Call, FaultKind, HostId, Line, Micros, Reading, Record, Run, SECOND};
use crate::outcome::{Outcome, round};
pub use catch_up::CATCH_UP_WITHIN;
use faults::Faults;
use logs::Log;
pub use outbreaks::Outbreak;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Certified,
    OneLog,
    Durable,
    Deadline,
    CatchUp,
    NoFalseBlock,
    VariantsBlocked,
    ExplicitBusy,
}

impl Promise {
    const ALL: [Self; 8] = [
        Self::Certified,
        Self::OneLog,
        Self::Durable,
        Self::Deadline,
        Self::CatchUp,
        Self::NoFalseBlock,
        Self::VariantsBlocked,
        Self::ExplicitBusy,
    ];
}

/// How often a promise broke, with the first few cases in words.
#[derive(Debug, Default, Serialize)]
pub struct Breaches {
    pub count: u64,
    pub first: Vec<String>,
}

#[derive(Default)]
pub struct Verdict(BTreeMap<Promise, Breaches>);

impl Verdict {
    fn breach(&mut self, promise: Promise, text: String) {
        let breaches = self.0.entry(promise).or_default();
        breaches.count += 1;
        if breaches.first.len() < 10 {
            breaches.first.push(text);
        }
    }
}

/// A history, indexed for the questions that the judge and the report ask of it.
pub struct Case<'a> {
    pub run: &'a Run,
    /// In order of time.
    pub lines: &'a [Line],
    pub began: Micros,
    pub end: Micros,
    pub faults: Faults,
    log: Log<'a>,
    milestones: HashMap<u64, Vec<(HostId, &'a str, Micros)>>,
    checks: Vec<(Micros, &'a Call)>,
}

impl<'a> Case<'a> {
    /// Fails if a machine's share is missing: hosts that nobody watched must not pass as healthy,
    /// nor fail as stragglers.
    pub fn new(lines: &'a mut [Line]) -> Result<Self> {
        lines.sort_by_key(|line| line.t);
        let lines = &*lines;
        let (mut run, mut began, mut finished) = (None, None, BTreeSet::new());
        let (mut milestones, mut checks) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for line in lines {
            match &line.record {
                Record::Run(first) => run = Some(first),
                Record::Began {} => began = Some(line.t),
                Record::Finished {} => drop(finished.insert(line.place)),
                Record::Milestone { host, index, stage } => {
                    milestones.entry(*index).or_default().push((*host, stage.as_str(), line.t));
                }
                Record::Check { call } => checks.push((line.t, call)),
                _ => {}
            }
        }
        let run = run.context("the history of place 0 is missing")?;
        let began = began.context("the run ended before its scenario began")?;
        let end = lines.last().map_or(began, |line| line.t);
        let faults = Faults::new(run, lines);
        let lost = |place: &u32| {
            let host = cordon_board::wan::hosts_of(*place, run.hosts, run.machines).start;
            faults.during(host, end, end).any(|span| span.kind == FaultKind::Outside)
        };
        let missing: Vec<_> =
            (0..run.machines).filter(|place| !finished.contains(place) && !lost(place)).collect();
        ensure!(missing.is_empty(), "the history of places {missing:?} is missing or cut short");
        Ok(Self { run, lines, began, end, faults, log: Log::new(lines), milestones, checks })
    }

    pub fn judge(&self) -> Outcome {
        let verdict = &mut Verdict::default();
        logs::certified(self, verdict);
        logs::one_log(self, verdict);
        logs::durable(self, verdict);
        let outbreaks = Outbreak::all(self);
        let cost = costs::cost(self);
        let junk = costs::junk(self, &cost);
        let infected = |host: &HostId| {
            self.faults.spans(*host).iter().any(|span| span.kind == FaultKind::Infected)
        };
        Outcome {
            hosts: self.run.hosts,
            outbreaks: outbreaks.iter().map(|outbreak| outbreak.judge(self, verdict)).collect(),
            catch_up_ms: catch_up::judge(self, verdict),
            legit: clients::no_false_block(self, verdict),
            attacks: clients::variants_blocked(self, &outbreaks, verdict),
            infected: (0..self.run.hosts).filter(infected).count(),
            busy_replies: clients::explicit_busy(self, verdict) + junk.busy_replies,
            junk_sent: junk.offered,
            signatures: self.log.signature_count(),
            promises: Promise::ALL.map(|p| (p, !verdict.0.contains_key(&p))).into(),
            breaches: std::mem::take(&mut verdict.0),
            run: self.run.clone(),
            epochs: self.faults.committees.len(),
            audited: self.lines.iter().any(|line| matches!(line.record, Record::Audit { .. })),
            junk,
            cost,
        }
    }

    /// `at` as seconds since the scenario began.
    pub fn seconds(&self, at: Micros) -> f64 {
        round((at - self.began) as f64 / SECOND as f64, 3)
    }

    /// Only correct hosts' readings say anything about the log.
    fn readings(&self) -> impl Iterator<Item = (Micros, &'a Reading)> {
        self.lines.iter().filter_map(|line| match &line.record {
            Record::Reading(reading) if self.faults.correct(reading.host, line.t) => {
                Some((line.t, reading))
            }
            _ => None,
        })
    }

    fn checks(&self) -> impl Iterator<Item = (Micros, &'a Call)> {
        self.checks.iter().copied()
    }

    fn milestones(&self, index: u64) -> impl Iterator<Item = (HostId, &'a str, Micros)> {
        self.milestones.get(&index).into_iter().flatten().copied()
    }
}
