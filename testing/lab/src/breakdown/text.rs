//! The breakdown as tables, which the terminal, `time.md` and the report all show.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use super::limit::{HOST_MS, sorted};
use super::{Breakdown, Last, Load, Phase, SlowMachine, Timed};
use crate::history::{CORE_USES, Run};

/// Further outbreaks are only in `time.json`.
const ROWS_MAX: usize = 24;

pub struct Table {
    pub title: &'static str,
    pub note: String,
    pub headings: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Phase {
    fn label(self) -> &'static str {
        match self {
            Self::Reported => "The detector's server has reported",
            Self::Recorded => "Its agent has the recording",
            Self::Evidence => "Evidence is ready",
            Self::Witnessed => "Witnessed",
            Self::Admitted => "Admitted by f+1 members",
            Self::FirstHost => "The first host enforces",
            Self::HalfOfHosts => "Half of the hosts",
            Self::NineTenthsOfHosts => "90% of the hosts",
            Self::NearlyAllHosts => "99% of the hosts",
            Self::LastHost => "The last host",
            Self::LastHostNotLeftOut => "... without machines that were left out",
            Self::LastHostNotRobbed => "... without robbed or left-out machines",
            Self::HalfOfServers => "Half of the servers are armed",
            Self::NineTenthsOfServers => "90% of the servers",
            Self::LastServer => "The last server",
            Self::HalfOfMachines => "Half of the machines have finished",
            Self::NineTenthsOfMachines => "90% of the machines",
            Self::All => "Every host and server",
        }
    }
}

impl Breakdown {
    pub fn tables(&self) -> Vec<Table> {
        if self.outbreaks.is_empty() {
            return Vec::new();
        }
        let slow = Some(self.slow_machines()).filter(|it| !it.rows.is_empty());
        let tables = [self.phases(), self.each_outbreak(), self.loads(), self.last_hosts()];
        tables.into_iter().chain(slow).collect()
    }

    /// The slowest outbreaks, in the order in which they began.
    pub fn slowest(&self) -> Vec<&Timed> {
        let mut all = Vec::from_iter(&self.outbreaks);
        all.sort_by_key(|it| Reverse(it.ms(Phase::All).unwrap_or_default().to_bits()));
        all.truncate(ROWS_MAX);
        all.sort_by_key(|it| it.number);
        all
    }

    fn median(&self, figure: impl Fn(&Timed) -> Option<f64>) -> Option<f64> {
        let all = sorted(self.outbreaks.iter().filter_map(figure));
        all.get(all.len() / 2).copied()
    }

    fn phases(&self) -> Table {
        let phases = BTreeSet::from_iter(self.outbreaks.iter().flat_map(|it| it.phases.keys()));
        let row = |&phase: &Phase| {
            let worst = sorted(self.outbreaks.iter().filter_map(|it| it.ms(phase))).pop();
            let limit = self.median(|it| Some(it.phases.get(&phase)?.limit_ms));
            let times = [self.median(|it| it.ms(phase)), worst, limit].map(cell);
            [phase.label().into()].into_iter().chain(times).collect()
        };
        let start = match self.outbreaks.iter().filter(|it| it.is_real).count() {
            0 => "as an agent was handed a captured input",
            real if real == self.outbreaks.len() => {
                "as the faulting request was sent to a real server"
            }
            _ => {
                "as the faulting request was sent to a real server, or an agent was handed a captured input"
            }
        };
        let mut note = format!(
            "Milliseconds, from a clock that started {start}. A machine finishes with its last healthy host. \
             The limit is the median outbreak's, and adds up three things. The detector, the witnesses and the \
             members replay the input in turn, at the {} ms that the lab measured in a warm sandbox. It travels to \
             the members, and 2f+1 seals travel to the last datacenter, in {} ms. Each host needs {HOST_MS} ms of a \
             core, which makes {} ms. It allows nothing for shrinking the input, for the disk or for arming.",
            cell(self.median(|it| Some(it.limit.replay_ms))),
            cell(self.median(|it| it.limit.network_ms.last().copied())),
            cell(self.median(|it| Some(it.limit.hosts_ms))),
        );
        if let Some(unread @ 1..) = self.outbreaks.iter().map(|it| it.unread).max() {
            note += &format!(
                " Up to {unread} hosts did not answer the lab in time. They have their times here from their shared \
                 memory, and none in result.json."
            );
        }
        let headings = words(["Phase", "Median outbreak", "Worst", "Limit"]);
        Table {
            title: "Where the time went",
            note,
            headings,
            rows: phases.into_iter().map(row).collect(),
        }
    }

    fn each_outbreak(&self) -> Table {
        use Phase::*;
        let row = |it: &Timed| {
            let phases = [
                Reported,
                Evidence,
                Witnessed,
                Admitted,
                FirstHost,
                NineTenthsOfHosts,
                LastHost,
                All,
            ];
            let limit = it.phases.get(&All).map(|it| it.limit_ms);
            let times = phases.map(|phase| it.ms(phase)).into_iter().chain([limit]);
            [it.name()].into_iter().chain(times.map(cell)).collect()
        };
        let headings = words([
            "Outbreak",
            "Reported",
            "Evidence",
            "Witnessed",
            "Admitted",
            "First host",
            "90%",
            "Last host",
            "All armed",
            "Limit",
        ]);
        let (count, rows) = (self.outbreaks.len(), self.slowest().into_iter().map(row).collect());
        let note = match count > ROWS_MAX {
            true => format!("These are the {ROWS_MAX} slowest of {count}."),
            false => String::new(),
        };
        Table { title: "Each outbreak", note, headings, rows }
    }

    /// What the cores did at three times, each as a mean over the outbreaks.
    pub fn mean_loads(&self) -> Vec<(&'static str, Load)> {
        let mean = |load: &dyn Fn(&Timed) -> Option<Load>| {
            let all = Vec::from_iter(self.outbreaks.iter().filter_map(load));
            let share =
                |it: usize| all.iter().map(|load| load.percent[it]).sum::<f64>() / all.len() as f64;
            let runnable_max = all.iter().map(|it| it.runnable_max).max()?;
            Some(Load { percent: std::array::from_fn(share), runnable_max })
        };
        let loads = [
            ("All machines, before the first outbreak", self.before),
            ("All machines, up to 90% of the hosts", mean(&|it| it.load)),
            ("The last machine, from the first host on", mean(&|it| it.last.as_ref()?.load)),
        ];
        loads.into_iter().filter_map(|(name, load)| Some((name, load?))).collect()
    }

    fn loads(&self) -> Table {
        let row = |(name, load): (&str, Load)| {
            let shares = load.percent.map(|it| format!("{it:.0}"));
            [name.into()].into_iter().chain(shares).chain([load.runnable_max.to_string()]).collect()
        };
        let headings =
            ["% of the cores' time"].into_iter().chain(CORE_USES).chain(["most runnable threads"]);
        let note = "Each machine's kernel counted these, for the cores that the lab may use. They include the \
                    lab's own work. Sending counts as programs and the kernel, and a hypervisor takes stolen time.";
        let rows = self.mean_loads().into_iter().map(row).collect();
        Table { title: "What the cores did", note: note.into(), headings: words(headings), rows }
    }

    fn last_hosts(&self) -> Table {
        let row = |it: &Timed| {
            let Last { host, armed_ms, load, because } = it.last.as_ref()?;
            let times =
                [host.received_ms, host.read_ms, host.immunity_ms, *armed_ms, host.core_wait_ms];
            let shares = [load.map(|it| it.idle()), load.map(|it| it.stolen())];
            let names = [it.name(), host.host.to_string(), host.place.to_string()];
            let figures = times.into_iter().chain(shares).map(cell);
            Some(names.into_iter().chain(figures).chain([because.to_string()]).collect())
        };
        let headings = words([
            "Outbreak",
            "Host",
            "Machine",
            "Packet arrived",
            "Read",
            "Enforced",
            "Armed",
            "Waited for a core",
            "% idle",
            "% stolen",
            "Why",
        ]);
        let lasts = || self.outbreaks.iter().filter_map(|it| it.last.as_ref());
        let mut note =
            format!("In all outbreaks: {}.", commonest(lasts().map(|it| it.because.into())));
        if self.run.machines > 1 {
            let places = commonest(lasts().map(|it| format!("machine {}", it.host.place)));
            note += &format!(" Most often last: {places}.");
        }
        let rows = self.slowest().into_iter().filter_map(row).collect();
        Table { title: "Why the last were last", note, headings, rows }
    }

    fn slow_machines(&self) -> Table {
        let mut machines = BTreeMap::<u32, Vec<&SlowMachine>>::new();
        for (&place, it) in self.outbreaks.iter().flat_map(|it| &it.slow_machines) {
            machines.entry(place).or_default().push(it);
        }
        let worst = |all: &[&SlowMachine]| {
            sorted(all.iter().map(|it| it.ms.unwrap_or(f64::INFINITY))).pop()
        };
        let mut machines = Vec::from_iter(machines);
        machines.sort_by_key(|(_, all)| Reverse(worst(all).map(f64::to_bits)));
        let row = |(place, all): &(u32, Vec<&SlowMachine>)| {
            vec![
                place.to_string(),
                cell(worst(all)),
                all.iter().map(|it| it.late_hosts).max().unwrap_or(0).to_string(),
                all.iter().filter(|it| it.is_robbed()).count().to_string(),
                cell(sorted(all.iter().filter_map(|it| it.stolen_percent)).pop()),
                if all[0].is_left_out { "yes" } else { "no" }.into(),
            ]
        };
        let headings = words([
            "Machine",
            "Last host, at worst",
            "Most late hosts",
            "Outbreaks in which it was robbed",
            "Most % stolen",
            "Left out",
        ]);
        let robbed = |it: &Timed| it.slow_machines.values().filter(|it| it.is_robbed()).count();
        let note = format!(
            "Machines that had a late host, were left out or were robbed: {}. One is robbed if its hypervisor takes \
             over a third of its time, from the start of an outbreak until its last host. Robbed machines in the \
             median outbreak: {:.0} of {}.",
            machines.len(),
            self.median(|it| Some(robbed(it) as f64)).unwrap_or_default(),
            self.run.machines,
        );
        let rows = machines.iter().take(ROWS_MAX).map(row).collect();
        Table { title: "The slow machines", note, headings, rows }
    }
}

impl Timed {
    pub fn name(&self) -> String {
        format!("{} {}/{}", self.number, self.service, self.bug)
    }
}

fn commonest(items: impl Iterator<Item = String>) -> String {
    let mut counts = BTreeMap::<_, u32>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|it| Reverse(it.1));
    Vec::from_iter(counts.iter().take(5).map(|(item, count)| format!("{item} ({count})")))
        .join(", ")
}

fn words<'a>(words: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    words.into_iter().map(String::from).collect()
}

fn cell(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(f64::INFINITY) => "never".into(),
        Some(value @ ..10.0) => format!("{value:.1}"),
        Some(value) => format!("{value:.0}"),
    }
}

/// Markdown, whose columns line up in a terminal too.
impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Run { scenario, hosts, datacenters, committee, seed, machines, wan_rtt_ms, .. } =
            &self.run;
        writeln!(
            f,
            "`{scenario}`, seed {seed}. Hosts: {hosts}. Members: {committee}. Datacenters: {datacenters}, up to \
             {wan_rtt_ms} ms apart. Machines: {machines}, whose clocks agree within {:.1} ms. Cores: {}. \
             Timed outbreaks: {}.",
            self.clock_error_ms,
            self.cores,
            self.outbreaks.len()
        )?;
        if self.losses > 0 {
            writeln!(
                f,
                "Servers or machines that were lost: {}. result.json lists them.",
                self.losses
            )?;
        }
        self.tables().iter().try_for_each(|table| write!(f, "\n{table}"))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let width = |column: usize| {
            self.rows.iter().chain([&self.headings]).map(|row| row[column].len()).max().unwrap_or(0)
        };
        let widths = Vec::from_iter((0..self.headings.len()).map(width));
        let rule = Vec::from_iter(widths.iter().map(|&width| "-".repeat(width)));
        writeln!(f, "## {}\n", self.title)?;
        for row in [&self.headings, &rule].into_iter().chain(&self.rows) {
            row.iter().zip(&widths).try_for_each(|(cell, &width)| write!(f, "| {cell:width$} "))?;
            writeln!(f, "|")?;
        }
        if self.note.is_empty() { Ok(()) } else { writeln!(f, "\n{}", self.note) }
    }
}
