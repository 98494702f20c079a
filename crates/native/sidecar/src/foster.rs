//! Keeps the sidecar and its standby from becoming the server's children.
//!
//! A server that is a container's first process, or a subreaper, adopts them when they detach. If it then waits for
//! all its children before it ends, it waits for ever. So a *foster parent* adopts them instead. That is a child with
//! no exit signal, which `wait` overlooks.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};

use nix::sys::prctl::{get_child_subreaper, set_child_subreaper, set_name};
use nix::sys::signal::SigSet;
use nix::sys::wait::wait;

/// Like [`Command::status`], but this process never adopts what the command leaves behind.
#[expect(unsafe_code)]
pub fn status_of(command: &mut Command) -> io::Result<ExitStatus> {
    if std::process::id() != 1 && !get_child_subreaper().unwrap_or(false) {
        return command.status();
    }
    let (mut told, mut tell) = io::pipe()?;
    // SAFETY: With no flags this is a fork, and there is no other thread.
    match unsafe { libc::syscall(libc::SYS_clone, 0, 0, 0, 0, 0) } {
        ..0 => Err(io::Error::last_os_error()),
        0 => {
            set_child_subreaper(true).ok();
            set_name(c"cordon-foster").ok();
            if let Ok(status) = command.status() {
                SigSet::all().thread_block().ok();
                tell.write_all(&status.into_raw().to_ne_bytes()).ok();
            }
            // SAFETY: No descriptor is used again. One of them holds the lock that means that the server lives.
            unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) };
            while wait().is_ok() {}
            // SAFETY: It only ends the process.
            unsafe { libc::_exit(0) }
        }
        1.. => {
            drop(tell);
            let mut status = [0; 4];
            told.read_exact(&mut status).map(|()| ExitStatus::from_raw(i32::from_ne_bytes(status)))
        }
    }
}
