//! Lets the hosts of a very crowded machine share the processor's caches.
//!
//! Each host wakes to find that hundreds of others have run since, and spends most of its turn on misses. With the
//! program at one address, and in huge pages, it finds the others' branch predictions and walks fewer page tables. No
//! real host gains that, so a machine that is crowded only as much as the benchmarks' is left as it is.
//! `journal/decisions/crowded-machines.md` has the measurements.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use nix::libc;
use rustix::mm::{MapFlags, ProtFlags, mmap};

const HOSTS_PER_CORE: usize = 150;

pub fn is_crowded(hosts: usize) -> bool {
    hosts > HOSTS_PER_CORE * crate::cores()
}

/// Copies the program in one write, for which the kernel caches it in huge pages if the file system can. The
/// copy stays locked in memory until the lab ends, as the lab's own program does.
#[expect(unsafe_code)]
pub fn copy_program(program: &Path, folder: &Path) -> io::Result<PathBuf> {
    let copy = folder.join("cordon");
    _ = fs::remove_file(&copy);
    let bytes = fs::read(program)?;
    fs::OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o755)
        .open(&copy)?
        .write_all(&bytes)?;
    let (flags, file) = (MapFlags::SHARED | MapFlags::LOCKED, fs::File::open(&copy)?);
    // SAFETY: the kernel chooses the address, and nothing reads from it.
    _ = unsafe { mmap(std::ptr::null_mut(), bytes.len(), ProtFlags::READ, flags, file, 0) };
    Ok(copy)
}

/// The programs that the calling thread starts will all have the same addresses, if the system permits that.
#[expect(unsafe_code)]
pub fn fix_addresses() {
    // SAFETY: the call takes no pointer, and changes nothing in this process.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
}
