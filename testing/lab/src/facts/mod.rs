//! A history, indexed for the questions that the checker and the report ask of it.

mod faults;
mod log;

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};

use crate::history::{
    Call, Delivery, FaultKind, HostId, Line, Micros, Reading, Record, Run, SECOND,
};
use crate::outcome::round;
use faults::Faults;
pub use faults::Span;
pub use log::Event;
use log::Log;

pub struct Facts<'a> {
    pub run: &'a Run,
    /// In order of time.
    pub lines: &'a [Line],
    pub began: Micros,
    pub end: Micros,
    pub faults: Faults,
    pub log: Log<'a>,
    milestones: HashMap<u64, Vec<(HostId, &'a str, Micros)>>,
    checks: Vec<(Micros, &'a Call)>,
    /// By outbreak and host.
    pub deliveries: HashMap<(u32, HostId), &'a Delivery>,
    /// By outbreak and host: when its real server was armed, or `None` if the lab gave up waiting.
    pub armed: HashMap<(u32, HostId), Option<Micros>>,
    /// The same for when an attacked detector's report, and then its recording, reached the agent.
    pub reports: HashMap<(u32, HostId), [Micros; 2]>,
    /// The machines that the run stopped waiting for.
    pub left_out: BTreeSet<u32>,
    /// By outbreak and host: see [`Record::Unread`].
    pub unread: HashMap<(u32, HostId), Micros>,
}

impl<'a> Facts<'a> {
    /// Fails if a machine's history is missing, unless the run left that machine out or lost it to a fault.
    pub fn new(lines: &'a mut [Line]) -> Result<Self> {
        lines.sort_by_key(|line| line.t);
        let lines = &*lines;
        let (mut run, mut began, mut finished) = (None, None, BTreeSet::new());
        let (mut milestones, mut checks) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        let (mut deliveries, mut armed, mut reports) =
            (HashMap::new(), HashMap::new(), HashMap::new());
        let (mut left_out, mut unread) = (BTreeSet::new(), HashMap::new());
        for line in lines {
            match &line.record {
                Record::Run(first) => run = Some(first),
                Record::Began {} => began = Some(line.t),
                Record::Finished {} => drop(finished.insert(line.place)),
                &Record::LeftOut { place, .. } => _ = left_out.insert(place),
                Record::Unread { outbreak, enforced } => {
                    unread.extend(enforced.iter().map(|&(host, at)| ((*outbreak, host), at)));
                }
                Record::Milestone { host, index, stage } => {
                    milestones.entry(*index).or_default().push((*host, stage.as_str(), line.t));
                }
                Record::Check { call } => checks.push((line.t, call)),
                Record::Delivery(it) => drop(deliveries.insert((it.outbreak, it.host), it)),
                &Record::Armed { outbreak, host } => {
                    _ = armed.insert((outbreak, host), Some(line.t))
                }
                &Record::Report { outbreak, host, recorded } => {
                    reports.entry((outbreak, host)).or_insert([line.t, recorded]);
                }
                &Record::Unarmed { outbreak, host } => _ = armed.insert((outbreak, host), None),
                _ => {}
            }
        }
        let run = run.context("the history of place 0 is missing")?;
        let began = began.context("the run ended before its scenario began")?;
        let end = lines.last().map_or(began, |line| line.t);
        let faults = Faults::new(run, lines);
        let lost = |place: &u32| {
            let host = cordon_control_block::wan::hosts_of(*place, run.hosts, run.machines).start;
            faults.during(host, end, end).any(|span| span.kind == FaultKind::Outside)
        };
        finished.extend(&left_out);
        let missing: Vec<_> =
            (0..run.machines).filter(|place| !finished.contains(place) && !lost(place)).collect();
        ensure!(missing.is_empty(), "the history of places {missing:?} is missing or cut short");
        let log = Log::new(run.hosts, lines);
        Ok(Self {
            run,
            lines,
            began,
            end,
            faults,
            log,
            milestones,
            checks,
            deliveries,
            armed,
            reports,
            left_out,
            unread,
        })
    }

    pub fn place_of(&self, host: HostId) -> u32 {
        cordon_control_block::wan::part_of(host, self.run.hosts, self.run.machines)
    }

    /// `at` as seconds since the scenario began.
    pub fn seconds(&self, at: Micros) -> f64 {
        round((at - self.began) as f64 / SECOND as f64, 3)
    }

    /// The readings of correct hosts. Those of other hosts prove nothing about the log.
    pub fn readings(&self) -> impl Iterator<Item = (Micros, &'a Reading)> {
        self.lines.iter().filter_map(|line| match &line.record {
            Record::Reading(reading) if self.faults.correct(reading.host, line.t) => {
                Some((line.t, reading))
            }
            _ => None,
        })
    }

    pub fn checks(&self) -> impl Iterator<Item = (Micros, &'a Call)> {
        self.checks.iter().copied()
    }

    pub fn milestones(&self, index: u64) -> impl Iterator<Item = (HostId, &'a str, Micros)> {
        self.milestones.get(&index).into_iter().flatten().copied()
    }
}
