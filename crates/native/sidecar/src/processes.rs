//! What `/proc` says of the server's processes.

use std::collections::BTreeSet;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

use crate::layout::{MAILBOX_DESCRIPTOR, SPARE_DESCRIPTOR, TABLE_DESCRIPTOR};

/// What `/proc` calls a table.
pub const TABLE_LINK: &str = "/memfd:cordon-table (deleted)";

/// The field of `/proc/PID/stat` that is `at` places after the process's name.
fn field(pid: u32, at: usize) -> Option<String> {
    let status = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
    Some(String::from_utf8_lossy(&status).rsplit_once(')')?.1.split_whitespace().nth(at)?.into())
}

/// Whether a signal or a debugger has stopped the process, or it has the runtime and no mailbox.
fn cannot_report(pid: u32) -> bool {
    field(pid, 0).is_some_and(|state| state.eq_ignore_ascii_case("t"))
        || (has_own_file(pid, TABLE_DESCRIPTOR, TABLE_DESCRIPTOR) && !has_this_mailbox(pid))
}

/// Whether the server's main process can report a fault. If it has workers, one of those must be able to as well.
pub fn can_detect(main: u32) -> bool {
    let children = std::fs::read_to_string(format!("/proc/{main}/task/{main}/children"));
    let (children, program) = (children.unwrap_or_default(), program_inode(main));
    let children = children.split_whitespace().filter_map(|it| it.parse().ok());
    let mut workers = children.filter(|&it| program_inode(it) == program).peekable();
    !cannot_report(main) && (workers.peek().is_none() || !workers.all(cannot_report))
}

pub fn descendants(ancestor: u32) -> BTreeSet<u32> {
    let (mut found, mut pending) = (BTreeSet::new(), vec![ancestor]);
    while let Some(pid) = pending.pop() {
        for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten()
        {
            let children =
                std::fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            let children = children.split_whitespace().filter_map(|it| it.parse().ok());
            pending.extend(children.filter(|&it| found.insert(it)));
        }
    }
    found
}

/// Whether the process surely has no sidecar's table, either open or mapped.
pub fn lacks_table(pid: u32) -> bool {
    let spare = std::fs::read_link(format!("/proc/{pid}/fd/{SPARE_DESCRIPTOR}"));
    let lacks = |maps: Vec<u8>| !String::from_utf8_lossy(&maps).contains(TABLE_LINK);
    !spare.is_ok_and(|it| it.as_os_str() == TABLE_LINK)
        && std::fs::read(format!("/proc/{pid}/maps")).is_ok_and(lacks)
}

pub fn is_running(pid: u32) -> bool {
    let exists = |it| test_kill_process(it) != Err(Errno::SRCH);
    Pid::from_raw((pid as i32).max(0)).is_some_and(exists)
        && field(pid, 0).is_none_or(|it| it != "Z")
}

pub fn parent(pid: u32) -> Option<u32> {
    field(pid, 1)?.parse().ok()
}

pub fn program_inode(pid: u32) -> Option<u64> {
    Some(std::fs::metadata(format!("/proc/{pid}/exe")).ok()?.ino())
}

/// Whether the process has the spare copy of this sidecar's table.
pub fn has_this_table(pid: u32) -> bool {
    has_own_file(pid, SPARE_DESCRIPTOR, TABLE_DESCRIPTOR)
}

pub fn has_this_mailbox(pid: u32) -> bool {
    has_own_file(pid, MAILBOX_DESCRIPTOR, MAILBOX_DESCRIPTOR)
}

/// Waits until the process has ended, or for a second.
pub fn await_end_briefly(pid: u32) {
    let pid = Pid::from_raw(pid.try_into().unwrap_or(0));
    let end = pid.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    let mut ends = Vec::from_iter(end.iter().map(|end| PollFd::new(end, PollFlags::IN)));
    // A process that has just been reaped has no such descriptor, and an old kernel has none.
    let longest = if end.is_some() {
        Timespec { tv_sec: 1, tv_nsec: 0 }
    } else {
        Timespec { tv_sec: 0, tv_nsec: 50_000_000 }
    };
    poll(&mut ends, Some(&longest)).ok();
}

/// Whether the process's descriptor `its` is the file that this sidecar has at `own`.
fn has_own_file(pid: u32, its: RawFd, own: RawFd) -> bool {
    let file = |path| std::fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let own = file(format!("/proc/self/fd/{own}"));
    own.is_some() && own == file(format!("/proc/{pid}/fd/{its}"))
}
