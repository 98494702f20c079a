//! Starts one variant of a server, and reads what it has used.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cordon_native::{Table, link};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::agent::Agent;
use crate::service::Service;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Setup {
    Plain,
    /// AddressSanitizer
    Asan,
    /// No signature
    Dormant,
    /// One signature, whose site and object the build lacks
    Patched,
    /// The signature of one planted bug, with a row for each
    Planted,
    /// One signature that each round draws from the whole program
    Drawn,
    /// 32 signatures, as the example ships
    Signatures,
    /// 32 signatures, without the example's hook
    NoHook,
    Detector,
}

impl Setup {
    pub fn is_protected(self) -> bool {
        self >= Self::Dormant
    }

    /// The folder of its variant of the server.
    pub fn variant(self) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::Asan => "asan",
            Self::NoHook => "unhooked",
            _ => "protected",
        }
    }
}

/// A process and all its descendants.
pub fn family(pid: u32) -> Vec<u32> {
    let children =
        fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    let children = children.split_whitespace().filter_map(|it| it.parse().ok());
    [pid].into_iter().chain(children.flat_map(family)).collect()
}

/// A process that is killed, with its workers, when this is dropped.
pub struct Process(pub Child);

impl Process {
    /// Tries `attempt` until it works, or the process has ended.
    pub fn wait_for<T>(&mut self, attempt: impl Fn() -> std::io::Result<T>) -> Result<T> {
        loop {
            ensure!(self.0.try_wait()?.is_none(), "a server ended as it started");
            match attempt() {
                Ok(result) => return Ok(result),
                Err(_) => std::thread::sleep(Duration::from_millis(5)),
            }
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        for process in family(self.0.id()).into_iter().filter_map(|it| Pid::from_raw(it as i32)) {
            kill_process(process, Signal::KILL).ok();
        }
        self.0.wait().ok();
    }
}

pub struct Server {
    process: Process,
    agent: Option<Agent>,
    pub port: u16,
    _scratch: TempDir,
}

/// Fills `into` with links to the service's files, except that the server will listen on `port`, and has its own `data`.
fn configure(folder: &Path, into: &Path, service: Service, port: u16) -> Result<()> {
    let (settings, usual_port) = service.profile().settings;
    let folder = folder.join(settings);
    for entry in fs::read_dir(&folder)? {
        let name = entry?.file_name();
        let (from, to) = (folder.join(&name), into.join(&name));
        if from.extension().is_some_and(|ending| ending == "conf") {
            let text = fs::read_to_string(from)?.replace(usual_port, &port.to_string());
            fs::write(to, text.replace("ROOT", &into.to_string_lossy()))?;
        } else if name == "data" {
            ensure!(
                Command::new("cp").arg("-a").args([from, to]).status()?.success(),
                "cannot copy the data"
            );
        } else {
            std::os::unix::fs::symlink(from, to)?;
        }
    }
    Ok(())
}

impl Server {
    pub fn start(
        cordon: &Path,
        folder: &Path,
        service: Service,
        setup: Setup,
        variant: &str,
        table: &Table,
    ) -> Result<Self> {
        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let connect = || TcpStream::connect(("127.0.0.1", port));
        let (profile, scratch) = (service.profile(), tempfile::tempdir()?);
        configure(folder, scratch.path(), service, port)?;
        let api = scratch.path().join("api");
        let listener = UnixListener::bind(link::socket_path(&api))?;
        listener.set_nonblocking(true)?;
        let is_protected = setup.is_protected();
        let mut command = Command::new("unshare");
        command
            .args(["--map-user=1000", "--map-group=1000"].iter().filter(|_| profile.refuses_root));
        if is_protected {
            let detect = if setup == Setup::Detector { "always" } else { "never" };
            command
                .arg(cordon)
                .args(["run", profile.name, "--detect", detect, "--api"])
                .arg(api)
                .arg("--");
        }
        command.arg(folder.join(variant).join(profile.program));
        command.args(profile.arguments).current_dir(&scratch);
        let mut process = Process(command.stdin(Stdio::null()).spawn()?);
        let mut agent = None;
        if is_protected {
            agent.insert(Agent::new(process.wait_for(|| listener.accept())?.0)?).send(table)?;
        }
        process.wait_for(connect)?;
        Ok(Self { process, agent, port, _scratch: scratch })
    }

    pub fn pid(&self) -> u32 {
        self.process.0.id()
    }

    /// Whether it has said that a signature keeps it checking everywhere.
    pub fn was_slowed(&mut self) -> Result<bool> {
        self.agent.as_mut().map_or(Ok(false), Agent::has_heard_of_slowing)
    }

    pub fn arm(&mut self, table: &Table) -> Result<()> {
        self.agent.as_mut().context("the server is not protected")?.send(table)
    }
}

/// The processor time of all of a server's processes and threads, and of the children that have ended.
pub fn cpu_us(pid: u32) -> f64 {
    const TICK_US: f64 = 10_000.0;
    let of_thread = |thread: fs::DirEntry| {
        let fields = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some(fields.split(' ').next()?.parse::<f64>().ok()? / 1e3)
    };
    let of_process = |pid| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let of_children = stat.rsplit_once(") ")?.1.split(' ').skip(13).take(2);
        let ticks: f64 = of_children.filter_map(|it| it.parse::<f64>().ok()).sum();
        let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        Some(threads.filter_map(of_thread).sum::<f64>() + ticks * TICK_US)
    };
    family(pid).into_iter().filter_map(of_process).sum()
}

/// The most that any living process of a server has had resident, and its page tables.
pub fn peak_memory_mb(pid: u32) -> f64 {
    let of_process = |pid| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let lines =
            status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmPTE"));
        lines.filter_map(|line| line.split_whitespace().nth(1)?.parse::<f64>().ok()).sum::<f64>()
    };
    family(pid).into_iter().map(of_process).fold(0.0, f64::max) / 1024.0
}
