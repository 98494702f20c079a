//! This machine's host processes: starting, signalling, killing and measuring them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use rustix::process::{getpriority_process, setpriority_pgrp, setpriority_process};

use super::crowding;
use super::sandboxes::Sandboxes;
use super::slow_cores::{SlowCores, confine};
use crate::history::HostId;

/// The environment variable that tells a host its niceness.
pub const NICENESS: &str = "CORDON_LAB_NICENESS";

/// Ends its processes when dropped.
pub struct Processes {
    /// The threads that start hosts. The kernel's parent-death signal fires when the parent
    /// *thread* exits, so these threads last as long as the fleet.
    parents: rayon::ThreadPool,
    /// The niceness with which the lab was started.
    niceness: i32,
    children: Mutex<BTreeMap<HostId, Child>>,
    dying: Mutex<Vec<Child>>,
    /// The CPU time of hosts that the lab has killed.
    spent_us: AtomicU64,
    sandboxes: RwLock<Sandboxes>,
    /// Read-locked while a host is being started, so that no host starts after `close`.
    closed: RwLock<bool>,
    /// Each process is killed with its group.
    have_workers: bool,
    /// The hosts that are starved, and their cores.
    starved: RwLock<Option<(BTreeSet<HostId>, SlowCores)>>,
}

impl Processes {
    /// Processes that `have_hooks` are started with the highest priority, which [`crate::hooks`] gives up. A start
    /// would otherwise queue behind every host that is already running, and a whole machine's would take many seconds.
    pub fn new(have_hooks: bool) -> Result<Self> {
        let niceness = getpriority_process(None)?;
        let raise = move |_| _ = setpriority_process(None, if have_hooks { -20 } else { niceness });
        let parents =
            rayon::ThreadPoolBuilder::new().num_threads(4).start_handler(raise).build()?;
        let (children, dying, spent_us, sandboxes, closed) = Default::default();
        Ok(Self {
            parents,
            niceness,
            children,
            dying,
            spent_us,
            sandboxes,
            closed,
            have_workers: false,
            starved: RwLock::default(),
        })
    }

    /// See [`crowding::fix_addresses`].
    pub fn fix_addresses(&self) {
        self.parents.broadcast(|_| crowding::fix_addresses());
    }

    /// Real servers, whose workers would outlive them.
    pub fn with_workers() -> Result<Self> {
        let mut processes = Self::new(false)?;
        processes.have_workers = true;
        Ok(processes)
    }

    /// Starts `hosts` several at a time. `command` is called just before each starts, and gives
    /// its arguments and the file for its output.
    pub fn start(
        &self,
        hosts: &[HostId],
        command: impl Fn(HostId) -> Result<(Vec<String>, File)> + Sync,
    ) -> Result<()> {
        let start = |&host: &HostId| {
            let closed = self.closed.read();
            ensure!(!*closed, "the fleet is shutting down");
            let (argv, log) = command(host)?;
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?);
            // Thousands of hosts cannot each have their own copy of the program in memory.
            command.env("CORDON_LAB_HOST", "1").env(NICENESS, self.niceness.to_string());
            // In its own process group, a host does not get the terminal's Ctrl-C, and the kernel
            // sends it SIGHUP if it is orphaned while paused.
            let child = command.stderr(log).process_group(0).spawn();
            let child = child.with_context(|| {
                format!("cannot start host {host}: see `ulimit -u`, kernel.pid_max and free memory")
            })?;
            self.place(host, child.id());
            self.children.lock().insert(host, child);
            Ok(())
        };
        self.wait_for_killed();
        self.parents.install(|| hosts.par_iter().try_for_each(start))
    }

    /// Gives `hosts`, of `local` in all, their share of the cores to themselves, and steals from those cores. It
    /// ends any earlier starving.
    pub fn starve(&self, hosts: &[HostId], local: usize, stolen: f64) -> Result<()> {
        let share = hosts.len() as f64 / local as f64;
        let cores = (share > 0.0).then(|| SlowCores::new(share, stolen)).transpose()?;
        let starved = cores.map(|cores| (hosts.iter().copied().collect(), cores));
        let was_starving = std::mem::replace(&mut *self.starved.write(), starved).is_some();
        let all = rustix::thread::sched_getaffinity(None)?;
        for (host, pid) in self.pids() {
            match hosts {
                [] if was_starving => confine(pid.as_raw() as u32, &all),
                _ => self.place(host, pid.as_raw() as u32),
            }
        }
        Ok(())
    }

    fn place(&self, host: HostId, pid: u32) {
        if let Some((starved, cores)) = &*self.starved.read() {
            confine(pid, if starved.contains(&host) { &cores.slow } else { &cores.others });
        }
    }

    /// Runs a command to its end, at these processes' priority and not at the lab's.
    pub fn run(&self, command: &mut Command) -> std::io::Result<Output> {
        self.parents.install(|| command.output())
    }

    pub fn pid(&self, host: HostId) -> Option<u32> {
        self.children.lock().get(&host).map(Child::id)
    }

    /// Signals hosts. No pid can have been reused, because a child is reaped only under the same
    /// lock.
    pub fn signal(&self, hosts: &[HostId], signal: Signal) {
        let children = self.children.lock();
        for child in hosts.iter().filter_map(|host| children.get(host)) {
            // It fails only for a host that has died, which `reap` reports.
            let _ = kill(pid(child), signal);
        }
    }

    /// Kills `hosts` as nearly at once as possible. It does not wait for them to exit, because on a
    /// busy machine that would give the fleet a second to recover before the next event.
    pub fn kill(&self, hosts: &[HostId]) {
        // Remove the children first, or `reap` could report that they died by themselves.
        let killed: Vec<_> =
            hosts.iter().filter_map(|host| self.children.lock().remove(host)).collect();
        self.spent_us.fetch_add(killed.iter().map(|child| cpu_us(pid(child))).sum(), Relaxed);
        for child in &killed {
            // An exiting process locks the files that all hosts map. Raise its priority, so that it
            // does not hold those locks while it waits behind hundreds of others for a core.
            let _ = setpriority_pgrp(Some(rustix::process::Pid::from_child(child)), -20);
            let kill = if self.have_workers { killpg } else { kill };
            let _ = kill(pid(child), Signal::SIGKILL);
        }
        self.dying.lock().extend(killed);
    }

    /// Waits until every killed host has let go of its files and ports.
    fn wait_for_killed(&self) {
        self.dying.lock().drain(..).for_each(|mut child| drop(child.wait()));
    }

    /// Kills every host, and starts no more.
    pub fn close(&self) {
        *self.closed.write() = true;
        *self.starved.write() = None;
        let hosts: Vec<_> = self.children.lock().keys().copied().collect();
        self.kill(&hosts);
        self.wait_for_killed();
    }

    /// Lets the hosts outlive this value and this process.
    pub fn release(&self) {
        self.children.lock().clear();
    }

    /// The hosts that have exited by themselves, and how.
    pub fn reap(&self) -> Vec<(HostId, String)> {
        self.dying.lock().retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        let mut dead = Vec::new();
        for (host, _) in self.pids() {
            let mut children = self.children.lock();
            if let Some(Ok(Some(status))) = children.get_mut(&host).map(Child::try_wait) {
                dead.push((host, status.to_string()));
                children.remove(&host);
            }
        }
        dead
    }

    /// The measurements of hosts include the sandboxes that this last found.
    pub fn find_sandboxes(&self) {
        let hosts = self.pids().into_iter().map(|(host, pid)| (pid.as_raw() as u32, host));
        self.sandboxes.write().scan(&hosts.collect());
    }

    pub fn cpu_us(&self) -> u64 {
        let running: u64 = self.pids().into_iter().map(|(_, pid)| cpu_us(pid)).sum();
        running + self.spent_us.load(Relaxed) + self.sandboxes.read().cpu_us()
    }

    /// How long the host's engine has waited for a core since the host started.
    pub fn core_wait_us(&self, host: HostId) -> Option<u64> {
        let schedstat = File::open(format!("/proc/{}/schedstat", self.pid(host)?));
        crate::trace::core_wait_us(&schedstat.ok()?)
    }

    pub fn memory_kb(&self, host: HostId, field: Memory) -> Option<u64> {
        Some(memory_kb(self.pid(host)?, field)? + self.sandboxes.read().memory_kb(host))
    }

    fn pids(&self) -> Vec<(HostId, Pid)> {
        self.children.lock().iter().map(|(host, child)| (*host, pid(child))).collect()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.close();
    }
}

fn pid(child: &Child) -> Pid {
    Pid::from_raw(child.id() as i32)
}

/// A process's CPU time, from its CPU clock. `/proc` counts in ticks of 10 ms, which is too coarse
/// for an idle host.
pub fn cpu_us(pid: Pid) -> u64 {
    let time = nix::time::clock_getcpuclockid(pid).and_then(|clock| clock.now());
    time.map_or(0, |time| std::time::Duration::from(time).as_micros() as u64)
}

/// The ticks that a hypervisor has taken from this machine, and all of its ticks.
pub fn stolen_ticks() -> Option<(u64, u64)> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
    let ticks: Vec<u64> = ticks.collect::<Option<_>>()?;
    Some((*ticks.last()?, ticks.iter().sum()))
}

#[derive(Clone, Copy)]
pub enum Memory {
    /// Resident now, and backed by no file that others share.
    Own,
    /// The most that was ever resident.
    Peak,
}

pub fn memory_kb(pid: u32, field: Memory) -> Option<u64> {
    let name = match field {
        Memory::Own => "RssAnon:",
        Memory::Peak => "VmHWM:",
    };
    kilobytes(pid, "status", name)
}

pub(super) fn kilobytes(pid: u32, file: &str, name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}
