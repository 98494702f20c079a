//! Starts one variant of a server, and reads what it has used.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cordon_native::{Table, link};
use tempfile::TempDir;

use crate::agent::Agent;
use crate::traffic::Service;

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

    pub fn program(self, service: Service) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::Asan => "asan",
            Self::NoHook => "unhooked",
            _ => service.protected_program(),
        }
    }
}

/// A process that is killed when this is dropped.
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
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub struct Server {
    process: Process,
    agent: Option<Agent>,
    pub port: u16,
    _scratch: TempDir,
}

/// Fills `into` with links to the service's files, except that the server will listen on `port`.
fn configure(folder: &Path, into: &Path, service: Service, port: u16) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let (from, to) = (folder.join(&name), into.join(&name));
        if from.extension().is_some_and(|ending| ending == "conf") {
            let text = fs::read_to_string(from)?;
            fs::write(to, text.replace(&service.port().to_string(), &port.to_string()))?;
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
        program: &str,
        table: &Table,
    ) -> Result<Self> {
        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let connect = || TcpStream::connect(("127.0.0.1", port));
        let (program, scratch) = (folder.join(program), tempfile::tempdir()?);
        configure(&folder.join("protected"), scratch.path(), service, port)?;
        let api = scratch.path().join("api");
        let listener = UnixListener::bind(link::socket_path(&api))?;
        listener.set_nonblocking(true)?;
        let is_protected = setup.is_protected();
        let mut command = Command::new(if is_protected { cordon } else { &program });
        if is_protected {
            let detect = if setup == Setup::Detector { "always" } else { "never" };
            command.args(["run", service.name(), "--detect", detect, "--api"]).arg(api);
            command.arg("--").arg(&program);
        }
        command.args(service.arguments()).current_dir(&scratch);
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

    pub fn arm(&mut self, table: &Table) -> Result<()> {
        self.agent.as_mut().context("the server is not protected")?.send(table)
    }
}

/// The processor time of all of a process's threads.
pub fn cpu_us(pid: u32) -> Result<f64> {
    let of_thread = |thread: fs::DirEntry| {
        let fields = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        fields.split(' ').next()?.parse::<f64>().ok()
    };
    Ok(fs::read_dir(format!("/proc/{pid}/task"))?.flatten().filter_map(of_thread).sum::<f64>()
        / 1e3)
}

/// The most that a process has had resident, and its page tables.
pub fn peak_memory_mb(pid: u32) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let lines =
        status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmPTE"));
    Ok(lines.filter_map(|line| line.split_whitespace().nth(1)?.parse::<f64>().ok()).sum::<f64>()
        / 1024.0)
}
