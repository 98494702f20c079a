//! Starts a program that has no runtime which this version can arm, and keeps the agent aware of it.
//!
//! A routine update can put a stock binary in a server's place. Refusing it would stop that service on every host. So it
//! runs with no table, and a small process tells the agent of a server with no enrolled build, which is a gap in the status.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cordon_native::identity::Identity;
use cordon_native::link::{self, Armed, Detect, Hello, ToAgent};
use nix::sys::signal::SigSet;
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::run::Link;
use crate::sidecar::{close_inherited_descriptors, detach};
use crate::{foster, signals};

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// `cordon run` starts this.
#[derive(clap::Args)]
pub struct Unprotected {
    #[command(flatten)]
    link: Link,
    #[arg(long)]
    pid: u32,
}

/// Starts the process that speaks for this one, which is about to become the server.
pub(crate) fn announce(link: &Link) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["unprotected", "--pid", &std::process::id().to_string(), "--api"]);
    command.arg(std::path::absolute(&link.api)?).args(["--", &link.name]);
    command.stdin(Stdio::null()).stdout(Stdio::null());
    ensure!(
        signals::with_exit_statuses(|| foster::status_of(&mut command))?.success(),
        "its sidecar failed"
    );
    let limit = Rlimit { current: Some(mark(std::process::id())), ..getrlimit(Resource::Locks) };
    setrlimit(Resource::Locks, limit).context("its limit on file locks must be unlimited")
}

/// The limit on file locks by which the server's processes are known. Linux ignores that limit, and shows it to every
/// user. Unlike a descriptor, a session or the environment, it survives all that a process does to become a daemon.
fn mark(first_process: u32) -> u64 {
    (1 << 40) + u64::from(first_process)
}

/// Returns the folder in `/proc` of a running process that has this mark.
fn find_marked(mark: u64) -> Option<File> {
    let mark = mark.to_string();
    fs::read_dir("/proc").ok()?.flatten().find_map(|entry| {
        let process = File::open(entry.path()).ok()?;
        let limits = fs::read_to_string(entry.path().join("limits")).ok()?;
        let limit = limits.lines().find_map(|line| line.strip_prefix("Max file locks"))?;
        (limit.split_whitespace().next()? == mark && is_running(&process)).then_some(process)
    })
}

/// An ended process has no executable, even before its parent has waited for it.
fn is_running(process: &File) -> bool {
    !matches!(rustix::fs::readlinkat(process, "exe", []), Err(Errno::NOENT | Errno::SRCH))
}

impl Unprotected {
    /// Returns once the server's first process has ended, and so has every process that came from it.
    pub fn run(self) -> Result<()> {
        close_inherited_descriptors();
        // This folder stands for that process alone, even once another has its id.
        let mut watched = Some(File::open(format!("/proc/{}", self.pid))?);
        let mark = mark(self.pid);
        SigSet::all().thread_block()?;
        detach(|| _ = nix::sys::prctl::set_name(c"cordon-sidecar"))?;
        thread::spawn(move || {
            loop {
                self.tell_agent().ok();
                thread::sleep(LOOK_EVERY);
            }
        });
        while let Some(process) = watched {
            while is_running(&process) {
                thread::sleep(LOOK_EVERY);
            }
            // One search can miss a process that forks and ends during it.
            watched = find_marked(mark).or_else(|| find_marked(mark));
        }
        Ok(())
    }

    /// Returns when the agent has gone.
    fn tell_agent(&self) -> io::Result<u64> {
        let mut stream = UnixStream::connect(link::socket_path(&self.link.api))?;
        // No build has this hash. The program's own might be enrolled, if another version compiled it.
        let identity = Identity { program: [0; 32], libraries: None };
        stream.write_all(&Hello::frame(self.link.name.clone(), identity, Detect::Never))?;
        stream.write_all(&link::frame(&ToAgent::Armed(Armed {
            pid: self.pid,
            ..Armed::default()
        })))?;
        io::copy(&mut stream, &mut io::sink())
    }
}
