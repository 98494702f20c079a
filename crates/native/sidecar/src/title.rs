//! Changes the command line that other processes see for this one.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

/// The position of `arg_start` in `/proc/self/stat`, among the fields that follow the name.
const START_FIELD: usize = 45;

static ORIGINAL: LazyLock<Vec<u8>> =
    LazyLock::new(|| fs::read("/proc/self/cmdline").unwrap_or_default());

/// Returns `None` if the system does not allow it.
pub fn set(title: &[u8]) -> Option<()> {
    let mut bytes = title.to_vec();
    bytes.resize(ORIGINAL.len(), 0);
    let status = fs::read_to_string("/proc/self/stat").ok()?;
    let start = status.rsplit_once(')')?.1.split_whitespace().nth(START_FIELD)?.parse().ok()?;
    File::options().write(true).open("/proc/self/mem").ok()?.write_all_at(&bytes, start).ok()
}

pub fn restore() -> Option<()> {
    set(&ORIGINAL)
}
