//! What `/proc` says of the server's processes.

use std::os::unix::fs::MetadataExt;

use crate::layout::{SPARE_DESCRIPTOR, TABLE_DESCRIPTOR};

/// The field of `/proc/PID/stat` that is `at` places after the process's name.
fn field(pid: u32, at: usize) -> Option<String> {
    let status = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
    Some(String::from_utf8_lossy(&status).rsplit_once(')')?.1.split_whitespace().nth(at)?.into())
}

/// Whether a signal has stopped the process.
pub fn is_stopped(pid: u32) -> bool {
    field(pid, 0).is_some_and(|state| state == "T")
}

pub fn parent(pid: u32) -> Option<u32> {
    field(pid, 1)?.parse().ok()
}

pub fn program_inode(pid: u32) -> Option<u64> {
    Some(std::fs::metadata(format!("/proc/{pid}/exe")).ok()?.ino())
}

/// Whether the process has the spare copy of this sidecar's table.
pub fn has_this_table(pid: u32) -> bool {
    let file = |path| std::fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let own = file(format!("/proc/self/fd/{TABLE_DESCRIPTOR}"));
    own.is_some() && own == file(format!("/proc/{pid}/fd/{SPARE_DESCRIPTOR}"))
}
