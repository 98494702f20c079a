//! Samples what this machine's cores are doing, often enough to tell one outbreak from the rest.

use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use super::machine::Machine;
use crate::history::{CoreSample, Record};

/// The kernel counts in hundredths of a second, so sampling faster would show little more.
const SAMPLE_EVERY: Duration = Duration::from_millis(25);
const SAMPLES_PER_RECORD: usize = 20;

impl Machine {
    /// Returns when the scenario is over.
    pub async fn sample_cores(&self) {
        let Ok(ours) = sched_getaffinity(Pid::this()) else { return };
        let (mut before, mut samples) = (None::<[u64; 6]>, Vec::new());
        loop {
            let is_over = self.state.lock().finished;
            let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
            let (totals, runnable) = parse(&text, &ours);
            let first = before.replace(totals).unwrap_or(totals);
            let ticks = std::array::from_fn(|it| totals[it].saturating_sub(first[it]) as u32);
            samples.push(CoreSample(self.now(), ticks, runnable));
            if is_over || samples.len() == SAMPLES_PER_RECORD {
                self.record(Record::Cores { samples: std::mem::take(&mut samples) });
            }
            if is_over {
                return;
            }
            tokio::time::sleep(SAMPLE_EVERY).await;
        }
    }
}

/// The ticks of `ours` in the order of [`crate::history::CORE_USES`], and the whole machine's runnable threads.
fn parse(stat: &str, ours: &CpuSet) -> ([u64; 6], u32) {
    let (mut totals, mut runnable) = ([0; 6], 0);
    for (name, numbers) in stat.lines().filter_map(|line| line.split_once(' ')) {
        let core = name.strip_prefix("cpu").and_then(|it| it.parse().ok());
        let numbers = || numbers.split(' ').filter_map(|it| it.parse::<u64>().ok());
        if name == "procs_running" {
            runnable = numbers().sum::<u64>() as u32;
        } else if core.is_some_and(|core| ours.is_set(core) == Ok(true)) {
            // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
            numbers().zip([0, 0, 1, 4, 3, 2, 2, 5]).for_each(|(ticks, it)| totals[it] += ticks);
        }
    }
    (totals, runnable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_labs_own_cores_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n\
                    cpu1 1 2 4 8 16 32 64 128 256 0\nintr 5 6\nprocs_running 7\n";
        let mut ours = CpuSet::new();
        ours.set(1).unwrap();
        assert_eq!(parse(stat, &ours), ([3, 4, 96, 16, 8, 128], 7));
    }
}
