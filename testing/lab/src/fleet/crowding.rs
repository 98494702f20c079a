//! Lets the hosts of a very crowded machine share the processor's caches.
//!
//! Each host wakes to find that hundreds of others have run since, and spends most of its turn on misses. With the
//! program at one address, and in huge pages, it finds the others' branch predictions and walks fewer page tables. No
//! real host gains that, so a machine that is crowded only as much as the benchmarks' is left as it is.
//! `journal/decisions/crowded-machines.md` has the measurements.

use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use nix::libc;

const HOSTS_PER_CORE: usize = 150;

pub fn is_crowded(hosts: usize) -> bool {
    hosts > HOSTS_PER_CORE * crate::cores()
}

/// Copies the program in one write, for which the kernel caches it in huge pages if the file system can.
pub fn copy_program(program: &Path, folder: &Path) -> io::Result<PathBuf> {
    let copy = folder.join("cordon");
    _ = fs::remove_file(&copy);
    let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o755).open(&copy)?;
    io::Write::write_all(&mut file, &fs::read(program)?).map(|()| copy)
}

/// The programs that the calling thread starts will all have the same addresses, if the system permits that.
#[expect(unsafe_code)]
pub fn fix_addresses() {
    // SAFETY: the call takes no pointer, and changes nothing in this process.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
}
