//! `cordon lab run`: runs a scenario on real processes, on one machine or many.
//!
//! Machines are numbered by their *place* in `--machines`. At place 0, the [`coordinator`] turns the
//! scenario into events. On every machine, place 0 included, an [`executor`] carries them out on the
//! local hosts and records what happens. The records flow back to place 0 over the [`link`], and
//! become the history that the checker reads.
//!
//! | Where | Modules | Purpose |
//! |---|---|---|
//! | Place 0 | `coordinator`, `selection` | Decide when each step starts, and on which hosts |
//! | | `operations` | Rotate the committee and deploy builds, as the operator |
//! | | `observations`, `progress` | Summarise the history so far, and show it to the user |
//! | Every machine | `machine`, `state`, `plan` | Hold the fleet, the faults in force, and each step's bugs |
//! | | `executor`, `roles`, `stop_hosts` | Start and end faults |
//! | | `clients` | Send detections, attacks and legitimate requests |
//! | | `reader`, `catch_up`, `meter`, `finish` | Read the hosts' logs, times and costs |
//! | | `arming` | Read when the real servers were armed |
//! | | `stragglers`, `straggler_notes`, `cores` | Explain the slowest hosts, and what the cores did |
//! | | `recorder`, `recorded` | Write the history, without repeats |
//! | Between them | `link`, `feed`, `clock` | Carry events and records, and keep one time |

mod arming;
mod catch_up;
mod clients;
mod clock;
mod coordinator;
mod cores;
mod executor;
mod feed;
mod finish;
mod link;
mod machine;
mod meter;
mod observations;
mod operations;
mod plan;
mod progress;
mod reader;
mod recorded;
mod recorder;
mod roles;
mod selection;
mod state;
mod stop_hosts;
mod straggler_notes;
mod stragglers;

use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cordon_control_block::Arrivals;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::breakdown::Breakdown;
use crate::facts::Facts;
use crate::fleet::{self, Fleet, layout::Layout, servers::Servers};
use crate::history::{self, Record};
use crate::inputs::{Inputs, copies};
use crate::scenario::Scenario;
use coordinator::Coordinator;
use executor::Executor;
use link::Link;
use machine::Machine;
use plan::Plan;
use recorder::Recorder;
use state::{RunEvent, RunState};

const HISTORY: &str = "history.jsonl";

/// Time for the last message to cross the link before this process exits.
const LINGER: Duration = Duration::from_millis(500);
/// Place 0 waits this long for a machine to hear that the run is over. One that missed it would wait for minutes.
const FAREWELL: Duration = Duration::from_secs(15);

#[derive(clap::Args, Default)]
pub struct Options {
    /// Where result.json, history.jsonl and report.html go
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Where the hosts keep their keys and data [default: OUT/fleet]
    #[arg(long, value_name = "DIR")]
    pub work: Option<PathBuf>,
    /// Keep the hosts' keys and data afterwards
    #[arg(long)]
    pub keep: bool,
    /// Every machine's name or IPv4 address, in the same order on each
    #[arg(long, value_delimiter = ',', value_name = "A,B,C", requires = "place")]
    pub machines: Vec<String>,
    /// This machine's place in that list, from 0. Place 0 checks the history, and writes the result
    #[arg(long, value_name = "N", requires = "machines")]
    pub place: Option<u32>,
    /// The network itself delays packets by `wan_rtt`, so the lab must not
    #[arg(long)]
    pub wan_outside: bool,
    /// Machines will be cut off or lose power: record that as a fault, and go on
    #[arg(long, requires = "machines")]
    pub outside_faults: bool,
    /// Join a run again after a power cut, with the data that the hosts had
    #[arg(long, requires = "outside_faults")]
    pub resume: bool,
}

/// Returns whether every promise held.
pub fn run(scenario: Scenario, options: &Options) -> Result<bool> {
    // A real agent locks its program. The hosts share the lab's, which a kernel that reclaims cold pages would otherwise
    // read again in the middle of an outbreak.
    _ = rustix::mm::mlockall(rustix::mm::MlockAllFlags::CURRENT);
    let (machines, place) = (resolve(&options.machines)?, options.place.unwrap_or(0));
    ensure!(
        (place as usize) < machines.len().max(1),
        "`--place` counts from 0 within `--machines`"
    );
    ensure!(place > 0 || !options.resume, "place 0 keeps the run's state, and cannot resume");
    std::fs::create_dir_all(&options.out)
        .with_context(|| format!("cannot make {}", options.out.display()))?;
    let work = options.work.clone().unwrap_or_else(|| options.out.join("fleet"));
    let layout = Layout::new(&work, scenario.hosts, machines.clone(), place)?;
    let dir = layout.dir.clone();
    fleet::claim(&dir, options.resume)?;
    let held = prepare(scenario, layout, options).and_then(|machine| {
        let held =
            crate::block_on(run_machine(machine.clone(), machines.first().copied(), options));
        machine.servers.processes.close();
        machine.fleet.processes.close();
        machine.link.recorder.close().and(fleet::end_all(&dir)).and(held)
    });
    if !options.keep {
        fleet::clear(&dir);
    }
    held
}

fn resolve(machines: &[String]) -> Result<Vec<Ipv4Addr>> {
    let resolve = |name: &String| {
        let mut addresses = (name.as_str(), 0).to_socket_addrs().into_iter().flatten();
        let address = addresses.find_map(|address| match address.ip() {
            IpAddr::V4(ip) => Some(ip),
            IpAddr::V6(_) => None,
        });
        address.with_context(|| format!("`{name}` in `--machines` has no IPv4 address"))
    };
    machines.iter().map(resolve).collect()
}

fn prepare(scenario: Scenario, layout: Layout, options: &Options) -> Result<Arc<Machine>> {
    let started = Instant::now();
    // Remove an earlier run's results, so that they cannot be mistaken for this run's.
    for stale in ["result.json", "report.html", "time.md", "time.json"] {
        let _ = std::fs::remove_file(options.out.join(stale));
    }
    let named = Plan::services(&scenario);
    let packed = scenario.packed.iter().flat_map(|dir| named.iter().map(|name| dir.join(name)));
    let dirs = scenario.services.iter().cloned().chain(packed.filter(|it| it.is_dir()));
    let dirs = dirs.chain(copies::make_all(&scenario, &layout.shared())?);
    let inputs = Inputs::load(&Vec::from_iter(dirs), &named, &layout.shared())?;
    copies::check_room(&scenario, &inputs, &layout)?;
    let servers = local_servers(&scenario, &inputs, &layout)?;
    let mut plan = Plan::new(&scenario, &inputs)?;
    if layout.place == 0 {
        plan.name_spare_bugs(&inputs)?;
        plan.time_replays(&inputs);
    }
    let wanted = plan.wanted.iter();
    let wanted = wanted.filter_map(|it| Some((&it.service[..], hex::decode(&it.bug).ok()?)));
    let arrivals = Arrivals::create(&layout.dir, layout.local(), wanted)?;
    let recorder = Recorder::create(&options.out.join(HISTORY), layout.place)?;
    let control_block = fleet::control_block(&scenario, &layout, Some(std::process::id()))?;
    let fleet = Fleet::found(&scenario, layout, &inputs.built(), true)?;
    if options.outside_faults {
        // Keys and configuration must outlast a power cut, as a real host's would.
        nix::unistd::syncfs(std::fs::File::open(&fleet.layout.dir)?)?;
    }
    let agreed =
        format!("{} {} {} {:?}", fleet.id, scenario.text, options.outside_faults, plan.wanted);
    let fingerprint = blake3::hash(agreed.as_bytes()).to_string();
    let machine = Machine {
        started,
        link: Arc::new(Link::new(recorder, fleet.layout.machines(), fingerprint)),
        state: Mutex::new(RunState::new(scenario.hosts)),
        servers,
        recorded: Default::default(),
        stragglers: Default::default(),
        tasks: Default::default(),
        wan_outside: options.wan_outside,
        outside_faults: options.outside_faults,
        scenario,
        inputs,
        plan,
        fleet,
        control_block,
        arrivals,
    };
    machine.set_network_conditions(true);
    machine.say("it is prepared, and joins the others");
    Ok(Arc::new(machine))
}

fn local_servers(scenario: &Scenario, inputs: &Inputs, layout: &Layout) -> Result<Servers> {
    let named = Plan::services(scenario).into_iter();
    let real = named.filter_map(|service| Some((service, inputs.recipe(service)?)));
    let mut wanted = Vec::new();
    for (number, (service, recipe)) in (0..).zip(real) {
        let servers = scenario.servers_of(service, number);
        let local = servers.range(layout.local());
        wanted.extend(local.map(|(&host, &detects)| (service, recipe, host, detects)));
    }
    Servers::new(wanted)
}

async fn run_machine(
    machine: Arc<Machine>,
    first: Option<Ipv4Addr>,
    options: &Options,
) -> Result<bool> {
    let (link, place) = (machine.link.clone(), machine.fleet.layout.place);
    // The link has a thread of its own, so that a lab that is busy does not seem to be cut off.
    let linking = tokio::task::spawn_blocking({
        let link = link.clone();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        move || match first {
            None => Ok(()),
            Some(address) if place == 0 => runtime.block_on(link.serve(address)),
            Some(address) => runtime.block_on(link.follow(address, place)),
        }
    });
    let executing = tokio::spawn({
        let machine = machine.clone();
        async move {
            while place > 0 && machine.link.missed.get().is_none() {
                sleep(Duration::from_millis(10)).await;
            }
            let missed = machine.link.missed.get().copied().unwrap_or(0);
            Executor::new(machine).run(missed).await
        }
    });
    let held = tokio::select! {
        Ok(Err(error)) = linking => Err(error),
        held = executing => held?,
        held = coordinate(machine, &options.out), if place == 0 => held,
        interrupted = crate::interrupted() => Err(interrupted),
    };
    match &held {
        _ if first.is_none() => return held,
        _ if place == 0 => {
            let held = held.as_ref().copied().map_err(|error| format!("{error:#}"));
            link.events.push(RunEvent::Over { held });
            let (since, clock) = (Instant::now(), &link.recorder.clock);
            let is_there = |peer: &link::Peer| {
                !peer.has_left
                    && peer.heard.is_some_and(|at| clock.now() - at < clock::micros(FAREWELL))
            };
            while since.elapsed() < FAREWELL && link.peers.lock().iter().any(is_there) {
                sleep(Duration::from_millis(10)).await;
            }
        }
        Err(error) => link.recorder.record(Record::Failed { error: format!("{error:#}") }),
        Ok(_) => return held,
    }
    sleep(LINGER).await;
    held
}

async fn coordinate(machine: Arc<Machine>, out: &Path) -> Result<bool> {
    let left_out = Coordinator::new(machine.clone()).coordinate().await?;
    let out = out.to_owned();
    tokio::task::spawn_blocking(move || {
        machine.link.recorder.close()?;
        machine.servers.processes.close();
        machine.fleet.processes.close();
        let held = write_result(&out)?;
        ensure!(
            left_out.is_empty(),
            "the run left out places {left_out:?}, whose hosts count as late"
        );
        Ok(held)
    })
    .await?
}

/// `cordon lab merge`: one result from the histories in several folders, or again from one.
pub fn merge(folders: &[PathBuf], out: &Path) -> Result<bool> {
    std::fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    let histories: Vec<_> = folders.iter().map(|folder| folder.join(HISTORY)).collect();
    history::merge(&histories, &out.join(HISTORY))?;
    write_result(out)
}

/// Checks the history in `out`, and writes the result and the report. Returns whether every promise
/// held.
fn write_result(out: &Path) -> Result<bool> {
    let mut lines = history::read(&out.join(HISTORY))?;
    let facts = Facts::new(&mut lines)?;
    let outcome = crate::checker::check(&facts);
    let report = out.join("report.html");
    std::fs::write(out.join("result.json"), serde_json::to_string_pretty(&outcome)? + "\n")?;
    let breakdown = Breakdown::new(&facts, &outcome);
    std::fs::write(out.join("time.json"), serde_json::to_string_pretty(&breakdown)? + "\n")?;
    std::fs::write(out.join("time.md"), breakdown.to_string())?;
    std::fs::write(&report, crate::report::page(&facts, &outcome, &breakdown))?;
    print!("\n{breakdown}\nreport: {}\n{outcome}", report.display());
    Ok(outcome.held())
}
