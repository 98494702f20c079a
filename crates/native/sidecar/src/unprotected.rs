//! Starts a program that has no runtime which this version can arm, and keeps the agent aware of it.
//!
//! A routine update can put a stock binary in a server's place. Refusing it would stop that service on every host. So it
//! runs with no table, and a small process tells the agent of a server with no enrolled build, which is a gap in the status.

use std::io::{self, Write};
use std::os::fd::{AsFd, IntoRawFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use cordon_native::identity::Identity;
use cordon_native::link::{self, Armed, Detect, Hello, ToAgent};
use nix::sys::signal::SigSet;
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};

use crate::layout::SPARE_DESCRIPTOR;
use crate::run::Link;
use crate::sidecar::{close_inherited_descriptors, detach};
use crate::{foster, signals};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A runtime of another version may look for its table under the numbers below this.
const FIRST_DESCRIPTOR: i32 = SPARE_DESCRIPTOR + 10;

/// `cordon run` starts this. Its input is a pipe that the server holds open.
#[derive(clap::Args)]
pub struct Unprotected {
    #[command(flatten)]
    link: Link,
    #[arg(long)]
    pid: u32,
}

/// Starts the process that speaks for this one, which is about to become the server.
pub(crate) fn announce(link: &Link) -> Result<()> {
    let (ended, held) = io::pipe()?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["unprotected", "--pid", &std::process::id().to_string(), "--api"]);
    command.arg(std::path::absolute(&link.api)?).args(["--", &link.name]);
    command.stdin(ended).stdout(Stdio::null());
    ensure!(
        signals::with_exit_statuses(|| foster::status_of(&mut command))?.success(),
        "its sidecar failed"
    );
    // Without it, the gap only ends too early if the server becomes a daemon.
    if let Ok(held) = fcntl_dupfd_cloexec(held, FIRST_DESCRIPTOR) {
        fcntl_setfd(&held, FdFlags::empty())?;
        _ = held.into_raw_fd();
    }
    Ok(())
}

impl Unprotected {
    /// Returns once the server's first process has ended, and so has every other that kept the pipe open.
    pub fn run(self) -> Result<()> {
        close_inherited_descriptors();
        let mut pipe = std::fs::File::from(io::stdin().as_fd().try_clone_to_owned()?);
        // This folder stands for that process alone, even once another has its id.
        let process = std::fs::File::open(format!("/proc/{}", self.pid))?;
        SigSet::all().thread_block()?;
        detach(|| _ = nix::sys::prctl::set_name(c"cordon-sidecar"))?;
        thread::spawn(move || {
            loop {
                self.tell_agent().ok();
                thread::sleep(LOOK_EVERY);
            }
        });
        io::copy(&mut pipe, &mut io::sink())?;
        // An ended process has no executable, even before its parent has waited for it.
        let is_gone = |error| error == rustix::io::Errno::NOENT || error == rustix::io::Errno::SRCH;
        while !rustix::fs::readlinkat(&process, "exe", []).is_err_and(is_gone) {
            thread::sleep(LOOK_EVERY);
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
