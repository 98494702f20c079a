//! Measures the CPU time, memory and counters of the hosts, and those of the lab itself.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use cordon_control_block::Counter;
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{machine::Machine, reader::sweep, state::RunState};
use crate::fleet::disk;
use crate::fleet::processes::{Memory, cpu_us, memory_kb, stolen_ticks};
use crate::history::{Counters, HostId, Record};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A sample of thousands of processes holds a core ahead of every host, so samples take only this part of the time.
const SAMPLING_ONE_IN: u32 = 50;

pub struct Meter {
    machine: Arc<Machine>,
    stopped: CancellationToken,
    members: Mutex<Tally>,
    ordinary: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    peak_kb: u64,
    counters: Counters,
}

impl Meter {
    pub fn new(machine: Arc<Machine>) -> Self {
        let stopped = CancellationToken::new();
        Self { machine, stopped, members: Mutex::default(), ordinary: Mutex::default() }
    }

    /// Samples CPU time until stopped, and notices hosts that have died.
    pub fn start(self: &Arc<Self>) {
        let (meter, machine) = (self.clone(), self.machine.clone());
        self.machine.tasks.spawn(async move { machine.sample_cores().await });
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(async move {
            let mut due = Instant::now();
            for second in 0_u32.. {
                let before = stolen_ticks();
                // The first few tell what idle hosts cost.
                if second < 3 || Instant::now() >= due {
                    let began = Instant::now();
                    crate::blocking(|| meter.sample()).await;
                    due = began + began.elapsed() * SAMPLING_ONE_IN;
                }
                tokio::time::sleep(SAMPLE_EVERY).await;
                if let Some((before, after)) = before.zip(stolen_ticks()) {
                    let ticks = after.1.saturating_sub(before.1).max(1);
                    let percent = 100 * after.0.saturating_sub(before.0) / ticks;
                    meter.machine.record(Record::Stolen { percent });
                }
            }
        }));
    }

    pub fn stop(&self) {
        self.stopped.cancel();
        self.sample();
    }

    fn sample(&self) {
        let (machine, processes) = (&self.machine, &self.machine.fleet.processes);
        processes.find_sandboxes();
        machine.record(Record::Cpu { lab_us: cpu_us(Pid::this()), hosts_us: processes.cpu_us() });
        self.notice_deaths();
    }

    fn notice_deaths(&self) {
        for (host, how) in self.machine.fleet.processes.reap() {
            let how = format!("{how}; {}", self.machine.fleet.last_log_line(host));
            self.machine.record(Record::Died { host, how });
        }
    }

    pub fn measure_idle(&self) {
        let fleet = &self.machine.fleet;
        fleet.processes.find_sandboxes();
        let ordinary = fleet.layout.local().filter(|host| !fleet.founders.contains(host));
        let sizes: Vec<_> =
            ordinary.filter_map(|h| fleet.processes.memory_kb(h, Memory::Own)).collect();
        let (total_kb, max_kb) = (sizes.iter().sum(), sizes.iter().copied().max().unwrap_or(0));
        self.machine.record(Record::IdleMemory { hosts: sizes.len() as u32, total_kb, max_kb });
    }

    /// Adds one process's peak memory and counters to the totals. Call it once for each process: at
    /// the end of the run, or before the host is killed.
    pub async fn measure(&self, host: HostId) {
        let (fleet, state) = (&self.machine.fleet, &self.machine.state);
        let counters = fleet.api.counters(host).await;
        let peak_kb = fleet.processes.memory_kb(host, Memory::Peak).unwrap_or(0);
        let mut tally =
            if state.lock().ever_members.contains(&host) { &self.members } else { &self.ordinary }
                .lock();
        // The memory that a liar spends on a flood is the lab's cost, so it is left out.
        if self.machine.control_block.counter(host, Counter::JunkOffered).load(SeqCst) == 0 {
            tally.peak_kb = tally.peak_kb.max(peak_kb);
        }
        for (name, value) in counters.unwrap_or_default() {
            *tally.counters.entry(name).or_default() += value;
        }
    }

    pub async fn report(&self) {
        let machine = &self.machine;
        machine.fleet.processes.find_sandboxes();
        sweep(machine.local(RunState::answers), |host| self.measure(host)).await;
        self.notice_deaths();
        let [mut members, mut ordinary] =
            [&self.members, &self.ordinary].map(|t| std::mem::take(&mut *t.lock()));
        for (host, dropped) in machine.fleet.overflows() {
            let was_member = machine.state.lock().ever_members.contains(&host);
            let tally = if was_member { &mut members } else { &mut ordinary };
            *tally.counters.entry("socket_overflows".into()).or_default() += dropped;
        }
        let lab_kb = memory_kb(std::process::id(), Memory::Peak).unwrap_or(0);
        let (member_kb, ordinary_kb) = (members.peak_kb, ordinary.peak_kb);
        machine.record(Record::PeakMemory { member_kb, ordinary_kb, lab_kb });
        machine.record(Record::Counters { members: members.counters, ordinary: ordinary.counters });
        let largest = |is_eligible: bool| {
            let hosts = machine.local(|_, host| machine.scenario.is_eligible(host) == is_eligible);
            hosts.into_iter().map(|it| disk::kilobytes(&machine.fleet.layout.data(it))).max()
        };
        let [eligible_max_kb, others_max_kb] = [true, false].map(|it| largest(it).unwrap_or(0));
        machine.record(Record::Disk { eligible_max_kb, others_max_kb });
        let sum = |counter| {
            machine
                .fleet
                .layout
                .local()
                .map(|h| machine.control_block.counter(h, counter).load(SeqCst))
                .sum()
        };
        machine.record(Record::Lies {
            junk_offered: sum(Counter::JunkOffered),
            junk_answered: sum(Counter::JunkAnswered),
            busy_replies: sum(Counter::BusyReplies),
            other: sum(Counter::Lies),
        });
    }
}
