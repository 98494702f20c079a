//! `cordon lab up` and `down`: a fleet that is left running, for others to drive.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;

use super::layout::{self, Layout};
use super::{Fleet, MARKER};
use crate::inputs::Inputs;
use crate::scenario::Scenario;

#[derive(clap::Args)]
pub struct Up {
    /// The fleet's folder
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, value_name = "N")]
    hosts: u32,
    /// Members: 3f+1
    #[arg(long, value_name = "N", default_value_t = 31)]
    committee: u32,
    #[arg(long, value_name = "N", default_value_t = 12)]
    datacenters: u32,
    /// A service to protect [default: the built-in services]
    #[arg(long = "service", value_name = "SERVICE_DIR")]
    services: Vec<PathBuf>,
    /// Delay packets, by up to this round trip between datacenters, such as 80ms
    #[arg(long, value_name = "TIME")]
    wan_rtt: Option<humantime::Duration>,
    /// How often the committee rotates
    #[arg(long, value_name = "TIME", default_value = "1h")]
    rotate_every: humantime::Duration,
}

pub fn up(options: Up) -> Result<()> {
    let mut scenario = Scenario::default();
    (scenario.hosts, scenario.committee) = (options.hosts, options.committee);
    (scenario.datacenters, scenario.seed) = (options.datacenters, rand::random());
    scenario.wan_rtt = options.wan_rtt.map_or(scenario.wan_rtt, Into::into);
    scenario.rotate_every = options.rotate_every.into();
    scenario.check_fleet()?;
    let layout = Layout::new(&options.dir, options.hosts, Vec::new(), 0)?;
    let dir = layout.dir.clone();
    super::claim(&dir, false)?;
    let fixture = cordon_fixtures::SERVICES.iter().map(|service| service.name);
    let fixture = fixture.filter(|_| options.services.is_empty()).collect();
    let services = Inputs::load(&options.services, &fixture, &layout.shared())?.built();
    if options.wan_rtt.is_some() {
        super::control_block(&scenario, &layout, None)?
            .set_network_conditions(scenario.wan_rtt, 0.0);
        cordon_control_block::Arrivals::create(&dir, layout.local(), std::iter::empty())?;
    }
    let fleet = Fleet::found(&scenario, layout, &services, options.wan_rtt.is_some())?;
    crate::block_on(async {
        tokio::select! {
            biased;
            interrupted = crate::interrupted() => Err(interrupted),
            booted = fleet.boot() => booted,
        }
    })?;
    let describe = |host| {
        json!({
            "id": host,
            "datacenter": cordon_control_block::wan::part_of(host, options.hosts, options.datacenters),
            "pid": fleet.processes.pid(host),
            "api": fleet.api.socket(host),
            "data": fleet.layout.data(host),
            "command": fleet.command(host),
        })
    };
    let hosts: Vec<_> = fleet.layout.local().map(describe).collect();
    let listing = dir.join("fleet.json");
    std::fs::write(&listing, serde_json::to_string_pretty(&json!({ "hosts": hosts }))? + "\n")?;
    fleet.processes.release();
    println!("{} hosts are ready, and listed in {}", options.hosts, listing.display());
    println!("try:  curl --unix-socket {} http://host/v1/status", fleet.api.socket(0).display());
    println!("stop: cordon lab down --dir {}", dir.display());
    Ok(())
}

pub fn down(dir: &Path) -> Result<()> {
    let advice = || format!("no fleet in {}: give the `--dir` that `lab up` had", dir.display());
    let dir = dir.canonicalize().with_context(advice)?;
    let hosts = running(&dir).len();
    ensure!(hosts > 0 || dir.join(MARKER).exists(), advice());
    end_all(&dir)?;
    let _ = std::fs::remove_dir_all(layout::sockets(&dir));
    println!("ended {hosts} hosts");
    Ok(())
}

/// Ends whatever is [`running`]. That includes a child that a killed host had begun to turn into a sandbox, which has
/// the host's arguments and its port until it executes its own program.
pub fn end_all(dir: &Path) -> Result<()> {
    let since = Instant::now();
    while let left @ [_, ..] = &running(dir)[..] {
        ensure!(since.elapsed().as_secs() < 60, "cannot end processes {left:?}: whose are they?");
        // An error means that the process has already exited.
        left.iter().for_each(|pid| _ = kill(*pid, Signal::SIGKILL));
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// Every process whose arguments are `agent --config DIR/hosts/…`, whoever started it. The pids in
/// fleet.json would miss restarted hosts, and might since have been reused.
pub fn running(dir: &Path) -> Vec<Pid> {
    let homes = layout::homes(dir);
    let is_host = |entry: std::fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?);
        let command = std::fs::read(entry.path().join("cmdline")).ok()?;
        let [_, b"agent", b"--config", config, ..] =
            command.split(|&b| b == 0).collect::<Vec<_>>()[..]
        else {
            return None;
        };
        Path::new(std::ffi::OsStr::from_bytes(config)).starts_with(&homes).then_some(pid)
    };
    std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(is_host).collect()
}
