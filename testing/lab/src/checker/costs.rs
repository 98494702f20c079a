//! Adds up what the run cost: the CPU, memory and packets of the hosts, and the lab's own use.

use std::collections::BTreeMap;

use crate::facts::Facts;
use crate::history::{Counters, Micros, Record, SECOND};
use crate::outcome::{Cost, Deploys, Junk, millis, round};

/// One machine's CPU readings. Each has a time, the lab's CPU time and the hosts' CPU time.
type Readings = Vec<(Micros, u64, u64)>;

pub fn cost(facts: &Facts) -> Cost {
    let mut cost = Cost::default();
    let mut cpu = BTreeMap::<u32, Readings>::new();
    let (mut idle_hosts, mut idle_kb) = (0, 0);
    let megabytes = |kb: u64| round(kb as f64 / 1024.0, 2);
    for line in facts.lines {
        match &line.record {
            Record::Ready { cores } if line.t <= facts.began => cost.cores += cores,
            Record::Cpu { lab_us, hosts_us } if line.t >= facts.began - SECOND / 2 => {
                cpu.entry(line.place).or_default().push((line.t, *lab_us, *hosts_us));
            }
            Record::IdleMemory { hosts, total_kb, max_kb } => {
                (idle_hosts, idle_kb) = (idle_hosts + u64::from(*hosts), idle_kb + total_kb);
                cost.idle_memory_max_mb = cost.idle_memory_max_mb.max(megabytes(*max_kb));
            }
            Record::PeakMemory { member_kb, ordinary_kb, lab_kb } => {
                cost.member_peak_mb = cost.member_peak_mb.max(megabytes(*member_kb));
                cost.ordinary_peak_mb = cost.ordinary_peak_mb.max(megabytes(*ordinary_kb));
                cost.lab_peak_mb = cost.lab_peak_mb.max(megabytes(*lab_kb));
            }
            Record::Disk { eligible_max_kb, others_max_kb } => {
                cost.eligible_disk_mb = cost.eligible_disk_mb.max(megabytes(*eligible_max_kb));
                cost.others_disk_mb = cost.others_disk_mb.max(megabytes(*others_max_kb));
            }
            Record::Counters { members, ordinary } => {
                add(&mut cost.member_counters, members);
                add(&mut cost.ordinary_counters, ordinary);
            }
            Record::Played { late_us, .. } => {
                cost.lab_late_ms = cost.lab_late_ms.max(millis(*late_us))
            }
            Record::Clock { error_us, .. } => {
                cost.clock_error_ms = cost.clock_error_ms.max(*error_us as f64 / 1e3);
            }
            _ => {}
        }
    }
    cost.idle_memory_mb = megabytes(idle_kb / idle_hosts.max(1));
    let hosts = f64::from(facts.run.hosts);
    let (lab, fleet) = cores_used(&cpu, Micros::MAX).unwrap_or_default();
    (cost.lab_cores, cost.hosts_cores) = (round(lab, 3), round(fleet, 3));
    let idle = cores_used(&cpu, first_disturbance(facts));
    cost.idle_cpu_percent = idle.map(|(_, fleet)| round(100.0 * fleet / hosts, 4));
    let sent = |counters: &Counters| total(counters, "packets_sent");
    cost.packets_per_host =
        round((sent(&cost.member_counters) + sent(&cost.ordinary_counters)) / hosts, 1);
    cost
}

/// The mean number of cores that the lab and the hosts kept busy, up to `until`.
fn cores_used(cpu: &BTreeMap<u32, Readings>, until: Micros) -> Option<(f64, f64)> {
    let mut used = (0.0, 0.0);
    for readings in cpu.values() {
        let readings = &readings[..readings.partition_point(|reading| reading.0 <= until)];
        let [first, .., last] = readings else { return None };
        let elapsed = (last.0 - first.0).max(1) as f64;
        used.0 += last.1.saturating_sub(first.1) as f64 / elapsed;
        used.1 += last.2.saturating_sub(first.2) as f64 / elapsed;
    }
    Some(used)
}

pub fn stolen_percent(facts: &Facts, from: Micros, to: Micros) -> u64 {
    let lines = &facts.lines[facts.lines.partition_point(|line| line.t <= from)..];
    let stolen =
        lines.iter().take_while(|line| line.t <= to + SECOND).map(|line| match line.record {
            Record::Stolen { percent } => percent,
            _ => 0,
        });
    stolen.max().unwrap_or(0)
}

fn first_disturbance(facts: &Facts) -> Micros {
    let disturbs = |record: &Record| {
        use Record::{Check, Detection, Fault, Rotation};
        matches!(record, Fault { .. } | Detection { .. } | Check { .. } | Rotation { .. })
    };
    facts.lines.iter().find(|line| disturbs(&line.record)).map_or(Micros::MAX, |line| line.t)
}

pub fn junk(facts: &Facts, cost: &Cost) -> Junk {
    let at_members = |name| total(&cost.member_counters, name) as u64;
    let mut junk = Junk {
        received: at_members("reports_received"),
        queued: at_members("reports_queued"),
        refused: at_members("reports_refused"),
        ..Junk::default()
    };
    for line in facts.lines {
        if let Record::Lies { junk_offered, junk_answered, busy_replies, other } = line.record {
            junk.offered += junk_offered;
            junk.answered += junk_answered;
            junk.busy_replies += busy_replies;
            junk.other_lies += other;
        }
    }
    junk
}

pub fn deploys(facts: &Facts) -> Deploys {
    let mut deploys = Deploys::default();
    for line in facts.lines {
        match &line.record {
            Record::Deploy { error: Some(error), .. } => deploys.failures.push(error.clone()),
            Record::Deploy { took_us, .. } => deploys.took_ms.push(millis(*took_us)),
            _ => {}
        }
    }
    deploys
}

pub fn ran_on(cost: &Cost) -> u64 {
    let both = [&cost.member_counters, &cost.ordinary_counters];
    both.map(|counters| total(counters, "outcome=\"ran_on") as u64).iter().sum()
}

fn add(sum: &mut Counters, more: &Counters) {
    more.iter().for_each(|(name, value)| *sum.entry(name.clone()).or_default() += value);
}

fn total(counters: &Counters, part_of_name: &str) -> f64 {
    counters.iter().filter(|(name, _)| name.contains(part_of_name)).fold(0.0, |sum, (_, v)| sum + v)
}
