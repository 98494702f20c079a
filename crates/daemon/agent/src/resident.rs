//! Keeps the agent's program and its libraries in memory. The kernel could otherwise drop their pages, and would
//! kill the agent if the disk failed to read one again.

use std::ffi::c_void;
use std::io;

use rustix::mm::{Advice, MlockAllFlags, MprotectFlags, madvise, mlockall, mprotect};

/// Locks the pages, or else copies them if it `may_copy`. Call this before [`run`](crate::run), since it covers all
/// that the process has mapped so far.
pub fn keep_program_in_memory(may_copy: bool) {
    crate::start_logging();
    if mlockall(MlockAllFlags::CURRENT).is_err()
        && may_copy
        && let Err(error) = copy_mapped_files()
    {
        tracing::warn!(%error, "a read error on the program's disk could kill it; raise `ulimit -l`");
    }
}

/// A page that has been made ready for a write is the process's own, and is never read from its file again.
#[expect(unsafe_code)]
fn copy_mapped_files() -> io::Result<()> {
    let maps = std::fs::read("/proc/self/maps")?;
    for (start, bytes, rights) in String::from_utf8_lossy(&maps).lines().filter_map(private_file) {
        // SAFETY: these files stay mapped for good. No byte changes, and no page loses a right.
        unsafe {
            mprotect(start, bytes, rights | MprotectFlags::WRITE)?;
            let copied = madvise(start, bytes, Advice::LinuxPopulateWrite);
            mprotect(start, bytes, rights).and(copied)?;
        }
    }
    Ok(())
}

/// The start, size and rights in a line of `/proc/self/maps`, if it is a private, readable mapping of a file.
fn private_file(line: &str) -> Option<(*mut c_void, usize, MprotectFlags)> {
    let [range, rights, _, _, inode, ..] = Vec::from_iter(line.split(' '))[..] else { return None };
    let more = match rights {
        "r--p" => MprotectFlags::empty(),
        "rw-p" => MprotectFlags::WRITE,
        "r-xp" => MprotectFlags::EXEC,
        _ => return None,
    };
    let (start, end) = range.split_once('-')?;
    let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
    (inode != "0").then_some((start? as _, end? - start?, MprotectFlags::READ | more))
}
