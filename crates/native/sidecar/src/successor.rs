//! Notices that a server has executed its next version.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use cordon_native::identity::{Identity, hash_if_checked};

use crate::run::check_program;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The device and inode that each of the server's executables had at the last look.
pub struct Executable {
    files: Vec<(u64, u64)>,
    looked_at: Instant,
    /// One of those files has no runtime. It may be a shell, through which the server is restarting.
    pub is_unprotected: bool,
}

impl Executable {
    pub fn new() -> Self {
        Self { files: Vec::new(), looked_at: Instant::now(), is_unprotected: false }
    }

    /// The hash of the program that the process runs, if that is another file than last time. A master's is
    /// that of the `workers` which it will start next.
    pub fn changed(&mut self, pid: u32, workers: &[PathBuf]) -> Option<[u8; 32]> {
        self.looked_at = (self.looked_at.elapsed() >= LOOK_EVERY).then(Instant::now)?;
        let own = [format!("/proc/{pid}/exe").into()];
        let paths = if workers.is_empty() { &own } else { workers };
        let files = paths.iter().map(|path| path.metadata().ok().map(|it| (it.dev(), it.ino())));
        self.files = files.collect::<Option<_>>().filter(|it| *it != self.files)?;
        let hashes = Vec::from_iter(paths.iter().map(|it| hash_if_checked(it)));
        let mut programs = paths.iter().zip(&hashes);
        self.is_unprotected =
            programs.any(|(path, hash)| matches!(hash, Ok(None)) && check_program(path).is_err());
        let identities =
            hashes.into_iter().map(|it| Some(Identity { program: it.ok()??, libraries: None }));
        Some(Identity::of_programs(&identities.collect::<Option<Vec<_>>>()?).program)
    }
}
