//! The checker's findings, as `result.json` and as the terminal's summary. A time is `null` if the
//! thing never happened.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::{Counters, HostId, Micros, Run};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Certified,
    OneLog,
    Durable,
    Deadline,
    LogDeadline,
    CatchUp,
    NoFalseBlock,
    VariantsBlocked,
    ExplicitBusy,
}

impl Promise {
    pub const ALL: [Self; 9] = [
        Self::Certified,
        Self::OneLog,
        Self::Durable,
        Self::Deadline,
        Self::LogDeadline,
        Self::CatchUp,
        Self::NoFalseBlock,
        Self::VariantsBlocked,
        Self::ExplicitBusy,
    ];

    pub fn untested_because(self) -> &'static str {
        match self {
            Self::Certified => "no signature was ordered",
            Self::OneLog => "the log stayed empty",
            Self::Durable => "the run needs both an entry and a crash",
            Self::Deadline | Self::LogDeadline => "no outbreak was timed",
            Self::CatchUp => "no host came back",
            Self::NoFalseBlock => "no legitimate request was sent",
            Self::VariantsBlocked => "no unseen variant was sent to an immune host",
            Self::ExplicitBusy => "no detection was submitted",
        }
    }
}

/// How often a promise broke, with descriptions of the first few breaches.
#[derive(Debug, Default, Serialize)]
pub struct Breaches {
    pub count: u64,
    pub first: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Outcome {
    pub hosts: u32,
    pub promises: BTreeMap<Promise, bool>,
    pub breaches: BTreeMap<Promise, Breaches>,
    /// The promises that are true in `promises` only because the run gave them no chance to break.
    pub untested: Vec<Promise>,
    /// The servers and machines that the run had to do without.
    pub losses: Vec<String>,
    pub catch_up_ms: CatchUp,
    pub legit: Legit,
    pub attacks: Attacks,
    pub servers: Servers,
    pub infected: usize,
    pub busy_replies: u64,
    pub junk_sent: u64,
    pub signatures: usize,
    pub certificates: u64,
    pub epochs: usize,
    pub deploys: Deploys,
    /// Whether the audit verified the certificates' seals. It needs a reachable quorum.
    pub audited: bool,
    pub run: Run,
    pub junk: Junk,
    pub cost: Cost,
    pub outbreaks: Vec<Outbreak>,
}

#[derive(Debug, Serialize)]
pub struct Outbreak {
    pub service: String,
    pub bug: String,
    pub healthy: usize,
    pub installed: usize,
    /// Healthy hosts that took over two seconds to enforce it, or never did.
    pub late: usize,
    /// How many of those each machine had.
    pub late_by_place: BTreeMap<u32, usize>,
    pub confirm_ms: Option<f64>,
    pub immunity_ms: Spread,
    /// Until every healthy host enforced it, and any real server on one was armed.
    pub protected_ms: Option<f64>,
    /// The first host's time and every host's, for the signature's entry in the log.
    pub ordered_ms: Option<f64>,
    pub logged_ms: Spread,
    pub deadline_applies: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excuse: Option<String>,
    pub in_time: bool,
    pub covered: bool,
    pub at_s: f64,
    pub reporters: usize,
    /// From the first reporter's detection to the last one's.
    pub detected_over_ms: f64,
    pub input_bytes_max: usize,
    pub entries: Vec<u64>,
    /// The rounds that ordering took. More than one means that there was a view change.
    pub rounds: Option<u32>,
    pub faulty_members: usize,
    /// The most time that any machine lost to its hypervisor in one second of the outbreak. It
    /// excuses nothing.
    pub stolen_percent: u64,
    /// Hosts under each kind of fault during the outbreak.
    pub faults: BTreeMap<String, u32>,
    pub stages_ms: BTreeMap<String, f64>,
    pub probed_ms: Option<f64>,
    /// Up to fifty late hosts, and at least the three slowest healthy ones, the slowest first.
    pub slowest: Vec<SlowHost>,
    /// Time to immunity at each hundredth of the healthy hosts, for the report's plot.
    #[serde(skip)]
    pub curve_ms: Vec<f64>,
}

/// Where a host's time went. Times count from the start of the outbreak. This excuses nothing.
#[derive(Debug, Serialize)]
pub struct SlowHost {
    pub host: HostId,
    /// The host's machine.
    pub place: u32,
    pub immunity_ms: Option<f64>,
    /// When the packet that brought the signature reached its socket.
    pub received_ms: Option<f64>,
    /// When it read that packet.
    pub read_ms: Option<f64>,
    /// How long its engine had waited for a core by the time that it was immune.
    pub core_wait_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Spread {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl Spread {
    /// `times` must be sorted, with `None` last.
    pub fn of(times: &[Option<Micros>]) -> Self {
        Self { p50: rank(times, 50), p99: rank(times, 99), max: rank(times, 100) }
    }

    pub fn curve(times: &[Option<Micros>]) -> Vec<f64> {
        (0..=100).map_while(|percent| rank(times, percent)).collect()
    }
}

/// `times` must be sorted, with `None` last.
pub fn rank(times: &[Option<Micros>], percent: usize) -> Option<f64> {
    let position = (times.len() * percent).div_ceil(100).saturating_sub(1);
    times.get(position).map_or(Some(0.0), |time| time.map(millis))
}

#[derive(Debug, Serialize)]
pub struct CatchUp {
    pub hosts: usize,
    pub max: Option<f64>,
    pub never: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct Legit {
    pub sent: u64,
    pub blocked: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Attacks {
    pub sent: u64,
    pub allowed: u64,
    /// Those of the allowed that were answered `unchecked`, which the lab's clients let pass.
    pub unchecked: u64,
}

/// The requests that went to real servers. An attack counts once its server is armed, or should be.
#[derive(Debug, Default, Serialize)]
pub struct Servers {
    pub hosts: usize,
    pub legit: Legit,
    pub attacks: Attacks,
    /// Those of the attacks whose fault was made harmless, but whose request was not undone.
    pub attacks_ran_on: u64,
    /// The stopped faults whose requests could not be undone, as the hosts count them.
    pub ran_on: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Deploys {
    /// How long each `cordon upgrade` took that succeeded.
    pub took_ms: Vec<f64>,
    pub failures: Vec<String>,
}

/// The liars count `offered`, `answered` and `busy_replies`. The members count `received`, `queued`
/// and `refused`, which include true reports.
#[derive(Debug, Default, Serialize)]
pub struct Junk {
    pub offered: u64,
    pub answered: u64,
    pub busy_replies: u64,
    pub received: u64,
    pub queued: u64,
    pub refused: u64,
    pub other_lies: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Cost {
    pub cores: u32,
    /// Cores kept busy, on average, while the scenario ran.
    pub hosts_cores: f64,
    pub lab_cores: f64,
    /// The most that any step was behind the scenario's clock.
    pub lab_late_ms: f64,
    /// One host's share of a core before the first event.
    pub idle_cpu_percent: Option<f64>,
    /// An ordinary host's own memory before the first event: the mean, and the most.
    pub idle_memory_mb: f64,
    pub idle_memory_max_mb: f64,
    /// Peak resident memory, shared pages included.
    pub member_peak_mb: f64,
    pub ordinary_peak_mb: f64,
    pub lab_peak_mb: f64,
    /// The largest `data` of an eligible host, and of any other. Builds that the lab supplied are not in it.
    pub eligible_disk_mb: f64,
    pub others_disk_mb: f64,
    pub packets_per_host: f64,
    /// A bound on how wrong a time from another machine can be.
    pub clock_error_ms: f64,
    pub member_counters: Counters,
    pub ordinary_counters: Counters,
}

pub fn millis(us: Micros) -> f64 {
    round(us as f64 / 1e3, 1)
}

pub fn round(value: f64, decimals: i32) -> f64 {
    (value * 10f64.powi(decimals)).round() / 10f64.powi(decimals)
}

impl Outcome {
    pub fn held(&self) -> bool {
        self.breaches.is_empty()
    }

    /// The outbreaks that count: those that were neither excused nor covered already.
    pub fn timed(&self) -> impl Iterator<Item = &Outbreak> {
        self.timed_with_numbers().map(|(_, outbreak)| outbreak)
    }

    /// The outbreaks that count, each with its number among all outbreaks, from 1.
    pub fn timed_with_numbers(&self) -> impl Iterator<Item = (u32, &Outbreak)> {
        (1..).zip(&self.outbreaks).filter(|(_, it)| it.deadline_applies && !it.covered)
    }

    /// The median and the worst of a figure over the outbreaks that count.
    pub fn median_and_worst(&self, figure: fn(&Outbreak) -> Option<f64>) -> Option<[f64; 2]> {
        let mut all: Vec<_> = self.timed().map(|o| figure(o).unwrap_or(f64::INFINITY)).collect();
        all.sort_by(f64::total_cmp);
        Some([*all.get(all.len() / 2)?, *all.last()?])
    }
}

fn words(ms: Option<f64>) -> String {
    ms.filter(|ms| ms.is_finite()).map_or("never".into(), |ms| format!("{} ms", ms.round()))
}

/// The summary that ends every run. Its last line is the time to immunity.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (promise, breaches) in &self.breaches {
            writeln!(f, "BROKEN: {promise:?}, {} times", breaches.count)?;
            breaches.first.iter().try_for_each(|text| writeln!(f, "  {text}"))?;
        }
        if let [first, ..] = &self.losses[..] {
            writeln!(f, "SERVERS OR MACHINES LOST: {}. The first: {first}", self.losses.len())?;
        }
        if self.held() {
            writeln!(
                f,
                "{}",
                if self.untested.is_empty() { "every promise held" } else { "no promise broke" }
            )?;
        }
        for promise in &self.untested {
            writeln!(f, "NOT TESTED: {promise:?}, because {}", promise.untested_because())?;
        }
        let Cost { hosts_cores, lab_cores, cores, .. } = self.cost;
        writeln!(f, "cores busy: hosts {hosts_cores:.2}, lab {lab_cores:.2}, of {cores}")?;
        if self.catch_up_ms.hosts > 0 {
            let CatchUp { hosts, max, .. } = self.catch_up_ms;
            writeln!(f, "time to catch up: {} (the slowest of {hosts} returns)", words(max))?;
        }
        if let Servers { hosts: hosts @ 1.., legit, attacks, attacks_ran_on, ran_on } =
            &self.servers
        {
            let stopped = attacks.sent - attacks.allowed - attacks_ran_on;
            let answered = legit.sent - legit.blocked;
            writeln!(
                f,
                "real servers: {hosts}, which stopped {stopped} of {} attacks once armed, and answered \
                 {answered} of {} other clients",
                attacks.sent, legit.sent
            )?;
            if *ran_on > 0 {
                writeln!(
                    f,
                    "attacks that ran on, with only their fault stopped: {attacks_ran_on} (the hosts counted {ran_on} such faults in all)"
                )?;
            }
        }
        self.deploys.failures.iter().try_for_each(|it| writeln!(f, "A DEPLOY FAILED: {it}"))?;
        if let Some(slowest) = self.deploys.took_ms.iter().copied().reduce(f64::max) {
            let Cost { ordinary_peak_mb, member_peak_mb, others_disk_mb, .. } = self.cost;
            writeln!(
                f,
                "deploys: {}, the slowest in {}; the most memory: {member_peak_mb:.0} MB for a member and \
                 {ordinary_peak_mb:.0} for another host; the most disk: {others_disk_mb:.0} MB for one that is not eligible",
                self.deploys.took_ms.len(),
                words(Some(slowest))
            )?;
        }
        writeln!(f, "hosts infected: {} of {}", self.infected, self.hosts)?;
        writeln!(f, "legitimate requests blocked: {} of {}", self.legit.blocked, self.legit.sent)?;
        let Attacks { sent, allowed, unchecked } = self.attacks;
        writeln!(f, "unseen variants allowed: {} of {sent}", allowed - unchecked)?;
        if unchecked > 0 {
            writeln!(f, "unseen variants answered `unchecked`: {unchecked} of {sent}")?;
        }
        let confirm = self.median_and_worst(|outbreak| outbreak.confirm_ms);
        let immunity = self.median_and_worst(|outbreak| outbreak.protected_ms);
        let (Some(confirm), Some(immunity)) = (confirm, immunity) else {
            return writeln!(f, "outbreaks: {}, none of them timed", self.outbreaks.len());
        };
        let [confirm, immunity] = [confirm, immunity].map(|both| both.map(|ms| words(Some(ms))));
        if self.outbreaks.len() > 1 {
            let (all, timed) = (self.outbreaks.len(), self.timed().count());
            let changed = self.timed().filter(|outbreak| outbreak.rounds > Some(1)).count();
            writeln!(
                f,
                "outbreaks: {all}, of which {timed} timed and {changed} with a view change"
            )?;
            writeln!(
                f,
                "the median: confirmed in {}, immune in {}; the worst:",
                confirm[0], immunity[0]
            )?;
        }
        let worst = |figure| words(self.median_and_worst(figure).map(|[_, worst]| worst));
        writeln!(f, "time to the first host's log: {}", worst(|it| it.ordered_ms))?;
        writeln!(f, "time to every host's log: {}", worst(|it| it.logged_ms.max))?;
        writeln!(f, "time to confirm: {}", confirm[1])?;
        writeln!(f, "time to immunity: {}", immunity[1])
    }
}
