//! Makes some of this machine's cores slow, as a hypervisor does when it gives their time to another guest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A thief leaves its core alone for this long at a time, on average.
const GAP: Duration = Duration::from_millis(8);

/// The time is stolen until this is dropped.
pub struct SlowCores {
    pub slow: CpuSet,
    /// The rest of the lab's cores, or all of them if all are slow.
    pub others: CpuSet,
    _thieves_stay: Arc<()>,
}

impl SlowCores {
    /// Takes this `share` of the cores, or at least one, and has a real-time thread use the share `stolen` of each.
    pub fn new(share: f64, stolen: f64) -> Result<Self> {
        let all = sched_getaffinity(None)?;
        let cores = (0..CpuSet::MAX_CPU).rev().filter(|&it| all.is_set(it));
        let count = (share * f64::from(all.count())).round().max(1.0) as usize;
        let (mut slow, mut others, alive) = (CpuSet::new(), all, Arc::new(()));
        for core in cores.take(count) {
            slow.set(core);
            others.unset(core);
            start_thief(core, stolen, &alive)
                .context("`starve` needs the right to real-time scheduling: run the lab as root")?;
        }
        let others = if others.count() == 0 { all } else { others };
        Ok(Self { slow, others, _thieves_stay: alive })
    }
}

fn start_thief(core: usize, stolen: f64, alive: &Arc<()>) -> Result<()> {
    let ((started, outcome), alive) = (std::sync::mpsc::channel(), Arc::downgrade(alive));
    std::thread::Builder::new().name("thief".into()).spawn(move || {
        let mut only = CpuSet::new();
        only.set(core);
        let pinned = sched_setaffinity(None, &only).map_err(Into::into);
        _ = started.send(pinned.and_then(|()| cordon_replay::set_real_time(true)));
        while alive.strong_count() > 0 {
            // A fixed period could fall into step with the fleet's timers.
            let gap = GAP.mul_f64(rand::random_range(0.5..1.5));
            let until = Instant::now() + gap.mul_f64(stolen / (1.0 - stolen));
            while Instant::now() < until {}
            std::thread::sleep(gap);
        }
    })?;
    Ok(outcome.recv()??)
}

/// Confines a process's threads and its descendants to `cores`. One that has just ended is skipped.
pub fn confine(pid: u32, cores: &CpuSet) {
    for task in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let thread = task.file_name().to_str().and_then(|it| it.parse().ok());
        if let Some(thread) = thread.and_then(rustix::process::Pid::from_raw) {
            _ = sched_setaffinity(Some(thread), cores);
        }
        let children = std::fs::read_to_string(task.path().join("children")).unwrap_or_default();
        children.split_whitespace().flat_map(str::parse).for_each(|child| confine(child, cores));
    }
}
