//! Notices that a server has executed its next version.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cordon_native::identity::hash_if_checked;

use crate::run::check_program;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The device and inode that the server's executable had at the last look.
pub struct Executable {
    file: (u64, u64),
    looked_at: Instant,
    /// That file has no runtime. It may be a shell, through which the server is restarting.
    pub is_unprotected: bool,
}

impl Executable {
    pub fn new() -> Self {
        Self { file: (0, 0), looked_at: Instant::now(), is_unprotected: false }
    }

    /// The hash of the program that the process runs, if that is another file than last time. A master's is
    /// that of the `worker` which it will start next.
    pub fn changed(&mut self, pid: u32, worker: Option<&Path>) -> Option<[u8; 32]> {
        self.looked_at = (self.looked_at.elapsed() >= LOOK_EVERY).then(Instant::now)?;
        let path = worker.map_or(format!("/proc/{pid}/exe").into(), PathBuf::from);
        let file = path.metadata().ok().map(|it| (it.dev(), it.ino()));
        self.file = file.filter(|&it| it != self.file)?;
        let hash = hash_if_checked(&path);
        self.is_unprotected = matches!(hash, Ok(None)) && check_program(&path).is_err();
        hash.ok()?
    }
}
