//! Where the time went in each outbreak: `time.json`, `time.md`, and part of the report.
//!
//! It explains times and excuses none. Like the checker, it reads only the history.

mod cores;
mod limit;
mod text;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::checker::{Finished, IMMUNE_WITHIN, Outbreak};
use crate::facts::Facts;
use crate::history::{Micros, Run};
use crate::outcome::{self, Outcome, SlowHost, millis, rank};
use cores::Cores;
pub use cores::Load;
use limit::Limit;
pub use text::Table;

/// A machine is robbed in an outbreak if its hypervisor takes more than this, from the start until it has finished.
const ROBBED_PERCENT: f64 = 100.0 / 3.0;

#[derive(Serialize)]
pub struct Breakdown {
    run: Run,
    cores: u32,
    clock_error_ms: f64,
    /// How many servers and machines the run had to do without.
    losses: usize,
    /// What all cores did before the first outbreak.
    before: Option<Load>,
    /// Those that were neither excused nor covered already.
    pub outbreaks: Vec<Timed>,
}

#[derive(Serialize)]
pub struct Timed {
    /// Its position among all outbreaks, from 1.
    pub number: u32,
    pub service: String,
    pub bug: String,
    /// Its clock started as an attack was sent to a real server, and not as evidence was handed to an agent.
    pub is_real: bool,
    /// The phases that it had.
    pub phases: BTreeMap<Phase, Reached>,
    limit: Limit,
    /// What all cores did until 90% of the hosts enforced it.
    pub load: Option<Load>,
    last: Option<Last>,
    /// The machines that were robbed or left out, or had a late host.
    slow_machines: BTreeMap<u32, SlowMachine>,
    /// How many healthy hosts have a time only from their shared memory.
    unread: usize,
}

#[derive(Serialize)]
struct SlowMachine {
    /// When its last healthy host finished.
    ms: Option<f64>,
    late_hosts: usize,
    stolen_percent: Option<f64>,
    is_left_out: bool,
}

impl SlowMachine {
    fn is_robbed(&self) -> bool {
        self.stolen_percent.is_some_and(|it| it > ROBBED_PERCENT)
    }
}

/// Times count from the start of the outbreak.
#[derive(Clone, Copy, Serialize)]
pub struct Reached {
    /// It is `None` if that never happened.
    pub ms: Option<f64>,
    pub limit_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Reported,
    Recorded,
    Evidence,
    Witnessed,
    Admitted,
    FirstHost,
    HalfOfHosts,
    NineTenthsOfHosts,
    NearlyAllHosts,
    LastHost,
    LastHostNotLeftOut,
    LastHostNotRobbed,
    HalfOfServers,
    NineTenthsOfServers,
    LastServer,
    HalfOfMachines,
    NineTenthsOfMachines,
    All,
}

/// The healthy host that finished last.
#[derive(Serialize)]
struct Last {
    #[serde(flatten)]
    host: SlowHost,
    armed_ms: Option<f64>,
    /// What its machine's cores did, from when the first host enforced the signature until this one finished.
    load: Option<Load>,
    because: &'static str,
}

impl Breakdown {
    pub fn new(facts: &Facts, outcome: &Outcome) -> Self {
        let (all, cores) = (Outbreak::all(facts), Cores::new(facts));
        let timed = outcome.timed_with_numbers().map(|(number, result)| {
            Timed::new(facts, &cores, number, &all[number as usize - 1], result, outcome.cost.cores)
        });
        Self {
            run: outcome.run.clone(),
            cores: outcome.cost.cores,
            clock_error_ms: outcome.cost.clock_error_ms,
            losses: outcome.losses.len(),
            before: all.first().and_then(|first| cores.of_all(facts.began, first.start)),
            outbreaks: timed.collect(),
        }
    }
}

impl Timed {
    fn new(
        facts: &Facts,
        cores: &Cores,
        number: u32,
        outbreak: &Outbreak,
        result: &outcome::Outbreak,
        core_count: u32,
    ) -> Self {
        use Phase::*;
        let limit = Limit::new(facts, outbreak, core_count);
        let (finished, unread) = with_unread(facts, outbreak);
        let at = |ms: Option<f64>| ms.map_or(facts.end, |ms| outbreak.start + (ms * 1e3) as Micros);
        // The hosts are in order of finishing, so each machine keeps its last.
        let (mut machines, mut late) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        for it in &finished {
            machines.insert(facts.place_of(it.host), it.done);
            let is_late = it.enforced.is_none_or(|us| us > IMMUNE_WITHIN);
            *late.entry(facts.place_of(it.host)).or_default() += usize::from(is_late);
        }
        let describe = |(&place, done): (&u32, &Option<Micros>)| {
            let (ms, is_left_out) = (done.map(millis), facts.left_out.contains(&place));
            let stolen_percent = cores.of(place, outbreak.start, at(ms)).map(|it| it.stolen());
            let it = SlowMachine { ms, late_hosts: late[&place], stolen_percent, is_left_out };
            let is_slow = is_left_out || it.is_robbed() || it.late_hosts > 0;
            (is_slow && facts.run.machines > 1).then_some((place, it))
        };
        let slow_machines = BTreeMap::from_iter(machines.iter().filter_map(describe));
        let without = |is_omitted: fn(&SlowMachine) -> bool| {
            let machine = |it: &Finished| slow_machines.get(&facts.place_of(it.host));
            let others = finished.iter().filter(|it| !machine(it).is_some_and(is_omitted));
            Vec::from_iter(others.map(|it| it.enforced))
        };
        let mut phases = BTreeMap::new();
        let mut add = |phase, ms, limit_ms| _ = phases.insert(phase, Reached { ms, limit_ms });
        let first = result.confirm_ms;
        for (phase, stage, limit_ms) in [
            (Reported, "reported", 0.0),
            (Recorded, "recorded", 0.0),
            (Evidence, "detected", limit.replay_ms),
            (Witnessed, "witnessed", 2.0 * limit.replay_ms),
            (Admitted, "admitted", limit.admitted_ms()),
        ] {
            result.stages_ms.get(stage).inspect(|&&ms| add(phase, Some(ms), limit_ms));
        }
        add(FirstHost, first, limit.until(0));
        let mut add_shares = |phases: &[(Phase, usize)], mut times: Vec<Option<Micros>>| {
            times.sort_unstable_by_key(|took| took.unwrap_or(Micros::MAX));
            for &(phase, percent) in phases.iter().filter(|_| !times.is_empty()) {
                add(phase, rank(&times, percent), limit.until(percent));
            }
        };
        add_shares(
            &[(HalfOfHosts, 50), (NineTenthsOfHosts, 90), (NearlyAllHosts, 99), (LastHost, 100)],
            finished.iter().map(|it| it.enforced).collect(),
        );
        add_shares(
            &[(HalfOfServers, 50), (NineTenthsOfServers, 90), (LastServer, 100)],
            finished.iter().filter(|it| it.has_server).map(|it| it.done).collect(),
        );
        if !facts.left_out.is_empty() {
            add_shares(&[(LastHostNotLeftOut, 100)], without(|it| it.is_left_out));
        }
        if machines.len() > 1 {
            add_shares(&[(LastHostNotRobbed, 100)], without(|it| it.is_left_out || it.is_robbed()));
        }
        let shares = [(HalfOfMachines, 50), (NineTenthsOfMachines, 90), (All, 100)];
        add_shares(
            &shares[if machines.len() > 1 { 0 } else { 2 }..],
            machines.into_values().collect(),
        );

        let most = phases.get(&NineTenthsOfHosts).and_then(|it| it.ms);
        let last = finished.last().map(|it| {
            let load = cores.of(facts.place_of(it.host), at(first), at(it.done.map(millis)));
            let armed_ms = it.done.filter(|_| it.has_server).map(millis);
            Last::new(outbreak.explain(facts, it.host, it.enforced), armed_ms, load, first)
        });
        Self {
            number,
            service: result.service.clone(),
            bug: result.bug.clone(),
            is_real: outbreak.is_real(),
            load: cores.of_all(outbreak.start, at(most)),
            phases,
            limit,
            last,
            slow_machines,
            unread,
        }
    }

    /// When the outbreak reached `phase`, which is infinite if it never did. It is `None` if it had no such phase.
    pub fn ms(&self, phase: Phase) -> Option<f64> {
        Some(self.phases.get(&phase)?.ms.unwrap_or(f64::INFINITY))
    }
}

/// The healthy hosts in the order in which they finished, and how many of them have their time from their shared memory.
fn with_unread(facts: &Facts, outbreak: &Outbreak) -> (Vec<Finished>, usize) {
    let (mut finished, mut unread) = (outbreak.finished(facts), 0);
    for it in finished.iter_mut().filter(|it| it.enforced.is_none()) {
        it.enforced =
            facts.unread.get(&(outbreak.id, it.host)).map(|at| (at - outbreak.start).max(0));
        it.done = it.enforced.filter(|_| !it.has_server);
        unread += usize::from(it.enforced.is_some());
    }
    finished.sort_by_key(|it| it.done.unwrap_or(Micros::MAX));
    (finished, unread)
}

impl Last {
    /// The cause is the longest of the host's four waits. One that was on its own machine is put down to
    /// that machine, if it lost much of its time or had none to spare.
    fn new(
        host: SlowHost,
        armed_ms: Option<f64>,
        load: Option<Load>,
        first_ms: Option<f64>,
    ) -> Self {
        let between = |from: Option<f64>, to: Option<f64>| Some(to? - from?);
        let on_its_machine = |usual| match &load {
            Some(load) if load.stolen() >= 25.0 => "its machine's time was stolen",
            Some(load) if load.idle() <= 10.0 => "its machine was full",
            _ => usual,
        };
        let waits = [
            (between(first_ms, host.received_ms), "its packet came last"),
            (between(host.received_ms, host.read_ms), on_its_machine("it read its packet late")),
            (between(host.read_ms, host.immunity_ms), on_its_machine("it was slow to enforce")),
            (between(host.immunity_ms, armed_ms), on_its_machine("its server was slow to arm")),
        ];
        let known = waits.into_iter().filter_map(|(ms, cause)| Some((ms?, cause)));
        let longest = known.max_by(|a, b| a.0.total_cmp(&b.0));
        let because = match (host.immunity_ms, longest) {
            (None, _) => "it never enforced",
            (_, None) => "unknown",
            (_, Some((_, cause))) => cause,
        };
        Self { host, armed_ms, load, because }
    }
}
