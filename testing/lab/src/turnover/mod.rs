//! `cordon lab turnover`: replaces every host of a fleet several times, and checks the promises.
//!
//! A scenario has a fixed set of hosts, so this run has a script and checks of its own. One
//! datacenter at a time, new hosts join with a token, the old ones are removed, and some others
//! crash. There is one outbreak during the joins and another during the removals, and f members are
//! traitors throughout.

mod checks;
mod commands;
mod findings;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cordon_control_block::{Arrivals, ControlBlock, Role, TraitorKind, wan};
use cordon_fixtures::fresh;
use cordon_ledger::Retention;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use crate::fleet::layout::Layout;
use crate::fleet::{self, Fleet};
use crate::history::HostId;
use crate::inputs::Inputs;
use crate::scenario::Scenario;
use findings::Findings;

/// One host in this many crashes in each step. Half of those lose their data.
const CRASHED_ONE_IN: usize = 30;
const ASSIGN_TRAITORS_EVERY: Duration = Duration::from_millis(50);
/// These limits are so small that the log is soon pruned, and new and wiped hosts start from a
/// checkpoint.
const RETENTION: Retention = Retention { checkpoint_every: 16, history_bytes: 128 << 10 };

#[derive(clap::Args)]
pub struct Options {
    /// Where result.json goes, and the fleet's folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[arg(long, value_name = "N", default_value_t = 200)]
    hosts: u32,
    /// Members: 3f+1
    #[arg(long, value_name = "N", default_value_t = 31)]
    committee: u32,
    #[arg(long, value_name = "N", default_value_t = 12)]
    datacenters: u32,
    /// How often every host is replaced
    #[arg(long, value_name = "N", default_value_t = 3)]
    times: u32,
    /// At the end, this many further hosts join at once
    #[arg(long, value_name = "N", default_value_t = 500)]
    crowd: u32,
}

struct Turnover {
    fleet: Fleet,
    control_block: ControlBlock,
    state: Mutex<State>,
    findings: Mutex<Findings>,
}

#[derive(Default)]
struct State {
    /// The hosts that are running, ready, and not about to be removed.
    steady: BTreeSet<HostId>,
    /// The members and nominees, as last seen.
    seated: BTreeSet<HostId>,
    traitors: BTreeSet<HostId>,
    /// Every host that has been made a traitor, in order.
    all_traitors: Vec<HostId>,
    bugs: u32,
}

/// Returns whether every promise held.
pub fn run(options: &Options) -> Result<bool> {
    let mut scenario = Scenario::default();
    (scenario.hosts, scenario.committee) = (options.hosts, options.committee);
    (scenario.datacenters, scenario.seed) = (options.datacenters, rand::random());
    (scenario.rotate_every, scenario.retention) = (Duration::from_secs(60), RETENTION);
    scenario.check_fleet()?;
    let layout = Layout::new(&options.out.join("fleet"), options.hosts, Vec::new(), 0)?;
    let dir = layout.dir.clone();
    fleet::claim(&dir, false)?;
    let services = Inputs::load(&[], &[fresh::NAME].into(), &layout.shared())?.built();
    let hosts = options.hosts * (options.times + 1) + options.crowd;
    let constants = fleet::constants(&scenario, Some(std::process::id()));
    let control_block =
        ControlBlock::create(&dir, cordon_control_block::Fleet { hosts, ..constants })?;
    control_block.set_network_conditions(scenario.wan_rtt, 0.0);
    Arrivals::create(&dir, layout.local(), std::iter::empty())?;
    let fleet = Fleet::found(&scenario, layout, &services, true)?;
    let state = Mutex::new(State { steady: (0..options.hosts).collect(), ..State::default() });
    let run = Arc::new(Turnover { fleet, control_block, state, findings: Mutex::default() });
    crate::block_on(async {
        tokio::select! {
            interrupted = crate::interrupted() => Err(interrupted),
            ran = run.run_steps(options) => ran,
        }
    })
    .inspect_err(|_| run.fleet.processes.close())?;
    run.fleet.processes.close();
    let findings = run.findings.lock();
    fs::write(options.out.join("result.json"), serde_json::to_string_pretty(&findings.to_json())?)?;
    print!("{findings}");
    if findings.all_held() {
        fleet::clear(&dir);
    }
    Ok(findings.all_held())
}

impl Turnover {
    async fn run_steps(self: &Arc<Self>, options: &Options) -> Result<()> {
        let Options { hosts, datacenters, times, crowd, .. } = *options;
        self.fleet.boot().await?;
        self.assign_traitors().await;
        let run = self.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(ASSIGN_TRAITORS_EVERY).await;
                run.assign_traitors().await;
            }
        });
        for time in 0..times {
            for datacenter in 0..datacenters {
                let founders = wan::hosts_of(datacenter, hosts, datacenters);
                let old: Vec<HostId> = founders.map(|founder| time * hosts + founder).collect();
                if let Some(first) = old.first() {
                    self.grow(&format!("dc{datacenter}"), first + hosts, old.len() as u32, true)
                        .await?;
                    self.shrink(&old).await?;
                }
            }
            self.check_logs().await?;
            eprintln!("replaced {} of {times} times", time + 1);
        }
        if crowd > 0 {
            self.grow("crowd", (times + 1) * hosts, crowd, false).await?;
            self.check_logs().await?;
        }
        self.audit().await
    }

    /// Adds `count` hosts, with ids from `first`, during an outbreak.
    async fn grow(
        &self,
        datacenter: &str,
        first: HostId,
        count: u32,
        eligible: bool,
    ) -> Result<()> {
        let joins = self.join(datacenter, first..first + count, eligible);
        tokio::try_join!(joins, self.outbreak("joins"))?;
        self.start(&Vec::from_iter(first..first + count), "new").await
    }

    /// Removes the `old` hosts during an outbreak, while some others crash.
    async fn shrink(&self, old: &[HostId]) -> Result<()> {
        let crashed = {
            let mut state = self.state.lock();
            state.steady.retain(|host| !old.contains(host));
            // With f traitors, a member that crashed would be one fault too many.
            let ordinary = state.steady.difference(&state.seated).copied();
            let crashed =
                ordinary.sample(&mut rand::rng(), state.steady.len().div_ceil(CRASHED_ONE_IN));
            state.steady.retain(|host| !crashed.contains(host));
            crashed
        };
        self.fleet.processes.kill(&crashed);
        tokio::try_join!(self.remove(old), self.outbreak("removals"))?;
        self.fleet.processes.kill(old);
        for &host in old {
            crate::blocking(|| fs::remove_dir_all(self.fleet.layout.home(host))).await.ok();
        }
        for &host in crashed.iter().step_by(2) {
            fs::remove_dir_all(self.fleet.layout.data(host)).context("cannot wipe a host")?;
        }
        self.start(&crashed, "crashed").await
    }

    /// Keeps exactly f of the current members lying. A traitor that loses its seat becomes honest
    /// again, so that there are never more than f.
    async fn assign_traitors(&self) {
        let Some(status) = self.committee_status().await else { return };
        let (mut state, f) = (self.state.lock(), status.committee.len() / 3);
        state.seated = status.committee.iter().chain(&status.nominees).copied().collect();
        let retired = state.traitors.extract_if(.., |host| !status.committee.contains(host));
        let mut roles: Vec<_> = retired.map(|host| (host, Role::Honest)).collect();
        let honest = status.committee.iter().copied().filter(|host| !state.traitors.contains(host));
        for host in honest.sample(&mut rand::rng(), f - state.traitors.len()) {
            let traitor_kind =
                TraitorKind::EACH[state.all_traitors.len() % TraitorKind::EACH.len()];
            roles.push((host, Role::Traitor(traitor_kind)));
            state.traitors.insert(host);
            state.all_traitors.push(host);
        }
        if !roles.is_empty() {
            self.control_block.set_roles(roles);
            self.findings.lock().traitors = state.all_traitors.len();
        }
    }
}
