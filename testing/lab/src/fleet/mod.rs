//! A fleet of real `cordon agent` processes, or this machine's share of one.

mod crowding;
pub mod disk;
mod founding;
pub mod layout;
pub mod operator;
pub mod processes;
mod sandboxes;
pub mod servers;
mod slow_cores;
mod up_down;

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, OpenOptions};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cordon_control_block::{Arrivals, ControlBlock};
use cordon_ledger::Roster;
use futures_util::{StreamExt, stream};

use crate::api::{Api, Status};
use crate::history::HostId;
use crate::inputs::Built;
use crate::scenario::Scenario;
use layout::Layout;
use processes::Processes;
pub use up_down::{Up, down, end_all, up};

/// Starting fails when no host has become ready for this long.
const BOOT_PATIENCE: Duration = Duration::from_secs(240);
const SETTLE_WITHIN: Duration = Duration::from_secs(60);
/// A crowded host takes a while to answer, so asking one at a time would be most of a start.
const ASKED_AT_ONCE: usize = 16;
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Marks a folder as the lab's, so that it never clears one of the user's.
const MARKER: &str = ".cordon-lab";

pub struct Fleet {
    pub layout: Layout,
    pub api: Api,
    pub processes: Processes,
    /// The roster's digest.
    pub id: String,
    /// Hosts share its copy in memory for as long as this is held.
    _roster: Arc<Roster>,
    /// The first committee.
    pub founders: Vec<HostId>,
    program: PathBuf,
    /// Whether hosts read the control block. If not, they run exactly as they would in production.
    on_control_block: bool,
}

impl Fleet {
    /// Writes the roster, and the keys and configuration of this machine's hosts.
    pub fn found(
        scenario: &Scenario,
        layout: Layout,
        services: &[Built],
        on_control_block: bool,
    ) -> Result<Self> {
        check_thread_limit(layout.local().len())?;
        let sockets = layout::sockets(&layout.dir);
        fs::create_dir_all(&sockets)?;
        let api = Api::new(sockets);
        let (roster, founders) = founding::found(scenario, &layout, &api, services)?;
        let id = roster.id().to_string();
        let (processes, mut program) =
            (Processes::new(on_control_block)?, std::env::current_exe()?);
        if on_control_block && crowding::is_crowded(layout.local().len()) {
            program = crowding::copy_program(&program, &layout.shared())?;
            processes.fix_addresses();
        }
        Ok(Self {
            layout,
            api,
            processes,
            id,
            _roster: roster,
            founders,
            program,
            on_control_block,
        })
    }

    pub fn command(&self, host: HostId) -> Vec<String> {
        let text = |path: &Path| path.to_string_lossy().into_owned();
        let mut argv = vec![text(&self.program), "agent".into()];
        argv.extend(["--config".into(), text(&self.layout.config(host))]);
        if self.on_control_block {
            argv.extend(["--lab".into(), text(&self.layout.dir)]);
        }
        argv
    }

    /// Starts hosts without waiting for them. `first` runs just before each.
    pub fn start(
        &self,
        hosts: &[HostId],
        first: impl Fn(HostId) -> Result<()> + Sync,
    ) -> Result<()> {
        self.processes.start(hosts, |host| {
            first(host)?;
            let log = OpenOptions::new().create(true).append(true).open(self.layout.log(host))?;
            Ok((self.command(host), log))
        })
    }

    /// The last line of a host's log.
    pub fn last_log_line(&self, host: HostId) -> String {
        let said = fs::read_to_string(self.layout.log(host)).unwrap_or_default();
        format!("its log ends with: {}", said.lines().next_back().unwrap_or("(nothing)"))
    }

    /// Starts this machine's hosts and waits until all are ready. Members start first, because no
    /// host can be ready before they are.
    pub async fn boot(&self) -> Result<()> {
        let (members, others): (Vec<_>, Vec<_>) =
            self.layout.local().partition(|host| self.founders.contains(host));
        for hosts in [members, others] {
            crate::blocking(|| self.start(&hosts, |_| Ok(()))).await?;
        }
        match self.await_hosts(BOOT_PATIENCE, |status| status.ready).await? {
            Some(host) => bail!("host {host} never got ready; {}", self.last_log_line(host)),
            None => Ok(()),
        }
    }

    /// Waits until no host is still starting sandboxes in the background. Returns whether that happened in time.
    pub async fn settle(&self) -> Result<bool> {
        let settled = self.await_hosts(SETTLE_WITHIN, |status| !status.warming);
        match tokio::time::timeout(SETTLE_WITHIN, settled).await {
            Ok(busy) => Ok(busy?.is_none()),
            Err(_) => Ok(false),
        }
    }

    /// Waits until each host has once shown a status that `is_wanted`. If none has for as long as `patience`, it
    /// returns one that has not.
    async fn await_hosts(
        &self,
        patience: Duration,
        is_wanted: fn(&Status) -> bool,
    ) -> Result<Option<HostId>> {
        let ask = async |host| {
            while !self.api.status(host).await.as_ref().is_some_and(is_wanted) {
                tokio::time::sleep(ASK_EVERY).await;
            }
            host
        };
        let mut waiting = BTreeSet::from_iter(self.layout.local());
        let mut answers =
            stream::iter(self.layout.local()).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let mut since = Instant::now();
        while !waiting.is_empty() && since.elapsed() < patience {
            if let Ok(Some(host)) = tokio::time::timeout(4 * ASK_EVERY, answers.next()).await {
                waiting.remove(&host);
                since = Instant::now();
            } else if let Some((dead, how)) = self.processes.reap().first() {
                bail!("host {dead} ended as it started ({how}); {}", self.last_log_line(*dead));
            }
        }
        Ok(waiting.pop_first())
    }

    /// For each socket of a running host, how many datagrams the kernel has dropped because it was full.
    pub fn overflows(&self) -> Vec<(HostId, f64)> {
        let name = |host| {
            let address = self.layout.address(host);
            (
                format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port()),
                host,
            )
        };
        let hosts = HashMap::<_, _>::from_iter(self.layout.local().map(name));
        let socket = |line: &str| {
            let mut columns = line.split_whitespace();
            Some((*hosts.get(columns.nth(1)?)?, columns.next_back()?.parse().ok()?))
        };
        fs::read_to_string("/proc/net/udp").unwrap_or_default().lines().filter_map(socket).collect()
    }

    /// Wakes hosts with a stray datagram, so that they read the control block now. An idle host
    /// sleeps for a long time.
    pub fn wake(&self, hosts: &[HostId]) {
        let Some(&first) = hosts.first() else { return };
        let Ok(socket) = UdpSocket::bind((*self.layout.address(first).ip(), 0)) else { return };
        for &host in hosts {
            // If the datagram is lost, the host reads the control block at its next timer.
            let _ = socket.send_to(&[0], self.layout.address(host));
        }
    }
}

pub fn control_block(
    scenario: &Scenario,
    layout: &Layout,
    lab_pid: Option<u32>,
) -> Result<ControlBlock> {
    Ok(ControlBlock::create(&layout.dir, constants(scenario, lab_pid))?)
}

pub fn constants(scenario: &Scenario, lab_pid: Option<u32>) -> cordon_control_block::Fleet {
    let Scenario { hosts, datacenters, seed, .. } = *scenario;
    cordon_control_block::Fleet { hosts, founders: hosts, datacenters, seed, lab_pid }
}

/// Reserves `dir` for a new fleet, and clears any earlier one. With `resume`, the hosts' data
/// stays.
pub fn claim(dir: &Path, resume: bool) -> Result<()> {
    let (shown, running) = (dir.display(), up_down::running(dir).len());
    ensure!(
        running == 0,
        "{running} hosts are running in {shown}: `cordon lab down --dir {shown}`"
    );
    let ours = dir.join(MARKER).exists();
    let taken = parts(dir).into_iter().find(|part| part.starts_with(dir) && part.exists());
    if let (false, Some(part)) = (ours, taken) {
        bail!("{} is in the way, and is not the lab's: give another folder", part.display());
    }
    if !resume {
        clear(dir);
    }
    fs::create_dir_all(dir)?;
    fs::write(dir.join(MARKER), "").with_context(|| format!("cannot write in {shown}"))
}

/// Removes what a fleet made, and `dir` too if that was all.
pub fn clear(dir: &Path) {
    for part in parts(dir) {
        let _ = fs::remove_dir_all(&part).or_else(|_| fs::remove_file(&part));
    }
    let _ = fs::remove_dir(dir);
}

fn parts(dir: &Path) -> Vec<PathBuf> {
    let names =
        [MARKER, ControlBlock::FILE, Arrivals::FILE, "fleet.json", "operator.toml", "shared"];
    let parts = names.into_iter().map(|name| dir.join(name));
    parts.chain([layout::homes(dir), layout::sockets(dir)]).collect()
}

/// Checks that the system allows enough threads. The lab never changes a system setting.
fn check_thread_limit(hosts: usize) -> Result<()> {
    const THREADS_PER_HOST: usize = 4;
    let setting = fs::read_to_string("/proc/sys/kernel/pid_max").unwrap_or_default();
    let (needed, allowed) =
        (hosts * THREADS_PER_HOST, setting.trim().parse().unwrap_or(usize::MAX));
    ensure!(
        needed < allowed,
        "{hosts} hosts need {needed} threads, and kernel.pid_max is {allowed}: give fewer hosts, \
         or spread them with `--machines`"
    );
    Ok(())
}
