//! Measures the hosts' sandboxes, which are processes of their own that come and go.

use std::collections::HashMap;
use std::fs;

use crate::history::HostId;

/// `/proc` counts processor time in these.
const TICK_US: u64 = 10_000;

#[derive(Default)]
pub struct Sandboxes {
    /// The last processor time seen of each sandbox, by its first process's id and time of starting.
    ticks: HashMap<(u32, u64), u64>,
    processes: HashMap<HostId, Vec<u32>>,
}

struct Stat {
    parent: u32,
    /// This includes the children that it has reaped.
    ticks: u64,
    started: u64,
}

impl Sandboxes {
    /// Finds the descendants of the hosts, which are given by process id.
    pub fn scan(&mut self, hosts: &HashMap<u32, HostId>) {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let others = pids.filter(|pid| !hosts.contains_key(pid));
        let stats: HashMap<_, _> = others.filter_map(|pid| Some((pid, stat(pid)?))).collect();
        let mut ticks = HashMap::<_, u64>::new();
        self.processes.clear();
        for (pid, own) in &stats {
            let lineage =
                std::iter::successors(Some((pid, own)), |it| stats.get_key_value(&it.1.parent));
            let (&first, top) = lineage.take(stats.len()).last().unwrap_or((pid, own));
            if let Some(&host) = hosts.get(&top.parent) {
                *ticks.entry((first, top.started)).or_default() += own.ticks;
                self.processes.entry(host).or_default().push(*pid);
            }
        }
        for (sandbox, now) in ticks {
            self.ticks.entry(sandbox).and_modify(|seen| *seen = now.max(*seen)).or_insert(now);
        }
    }

    /// The processor time of every sandbox that a scan has seen.
    pub fn cpu_us(&self) -> u64 {
        self.ticks.values().sum::<u64>() * TICK_US
    }

    /// The memory of a host's sandboxes that no file backs. A page that forks share counts once.
    pub fn memory_kb(&self, host: HostId) -> u64 {
        let pids = self.processes.get(&host).into_iter().flatten();
        pids.filter_map(|&pid| super::processes::kilobytes(pid, "smaps_rollup", "Pss_Anon:")).sum()
    }
}

fn stat(pid: u32) -> Option<Stat> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    // The numbers are those of proc_pid_stat(5).
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some(Stat {
        parent: field(4)? as u32,
        ticks: (14..=17).map(field).sum::<Option<_>>()?,
        started: field(22)?,
    })
}
