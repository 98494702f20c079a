//! Reads a crash from the mailbox, and names the functions in its call stack.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use bytes::Buf;
use cordon_native::link::{CRASH_FRAMES_MAX, Crash, Frame};
use nix::sys::signal::Signal;

use crate::layout::{CRASH_BYTES, CRASH_FRAME_BYTES};

/// `record` is a `struct cordon_crash`.
pub fn describe(record: &[u8; CRASH_BYTES]) -> Crash {
    let mut rest = &record[..];
    let (started_s, signal, count) = (rest.get_i64_le(), rest.get_i32_le(), rest.get_u32_le());
    let frames = rest.chunks_exact(CRASH_FRAME_BYTES).take(CRASH_FRAMES_MAX.min(count as usize));
    let frame = |mut frame: &[u8]| {
        let address = frame.get_u64_le();
        let path = CStr::from_bytes_until_nul(frame).unwrap_or_default();
        let path = Path::new(OsStr::from_bytes(path.to_bytes()));
        Frame::in_file(open_if_unchanged(path, started_s), path, address)
    };
    let signal = Signal::try_from(signal).map_or("a signal", Signal::as_str).to_owned();
    Crash { signal, stack: frames.map(frame).collect() }
}

/// A file that has changed since the process started may be another version, with other functions.
fn open_if_unchanged(path: &Path, started_s: i64) -> Option<File> {
    // Opening a device could have an effect.
    path.metadata().ok().filter(|it| it.is_file() && it.ctime() <= started_s)?;
    File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()
}
