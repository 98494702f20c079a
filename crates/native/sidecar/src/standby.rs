//! The *standby*: an idle copy of the sidecar, which takes over if the sidecar is killed.
//!
//! Once the table is sealed, a process can get a writable mapping of it only by inheriting one. So there
//! are always two that have it, and whichever outlives the other forks a new standby.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::prctl::{set_name, set_pdeathsig};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork, getpid, getppid, setsid};

use crate::table::TableWriter;
use crate::title;

/// A machine that is short of memory or processes is not asked for a standby more often than this. Nor is one
/// that kills each new sidecar.
const REPLACE_AFTER: Duration = Duration::from_millis(10);

pub enum Role {
    Sidecar(Standby),
    Standby(Predecessor),
}

/// It is `None` if the system refused the fork.
pub struct Standby(Option<Pid>);
pub struct Predecessor(Pid);

/// Returns in both processes. Every signal must be blocked, and no other thread may hold a lock.
#[expect(unsafe_code)]
pub fn split(table: &TableWriter) -> Role {
    let sidecar = getpid();
    title::restore();
    set_name(c"cordon-sidecar").ok();
    // SAFETY: The C library makes its allocator usable in the child, and the caller sees to other locks.
    match unsafe { fork() } {
        Ok(ForkResult::Child) => {
            table.become_standby();
            // So no kill by name, command line, group or session takes both.
            setsid().ok();
            title::set(b"table-standby");
            set_name(c"table-standby").ok();
            Role::Standby(Predecessor(sidecar))
        }
        Ok(ForkResult::Parent { child }) => Role::Sidecar(Standby(Some(child))),
        Err(_) => Role::Sidecar(Standby(None)),
    }
}

impl Standby {
    pub fn outlive(self) {
        self.0.map(|child| waitpid(child, None));
        sleep(REPLACE_AFTER);
    }
}

impl Predecessor {
    pub fn outlive(self) {
        set_pdeathsig(Signal::SIGHUP).expect("it is a signal");
        while getppid() == self.0 {
            SigSet::from(Signal::SIGHUP).wait().ok();
        }
        sleep(REPLACE_AFTER);
    }
}
