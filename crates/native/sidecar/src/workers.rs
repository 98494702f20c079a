//! Notices a worker that has the runtime and no table, as one behind `sudo` does. Only root can see another user's.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::processes;
use crate::run::check_program;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A server with thousands of threads is looked at less often, so that this takes only such a part of the time.
const PART_OF_TIME: u32 = 100;

pub struct Workers {
    /// The processes that had no table at the last look, each with its program's inode. A process needs a moment to
    /// find its table, so only the next look asks whether it has the runtime.
    suspects: BTreeMap<(u32, u64), Option<bool>>,
    next_look: Instant,
}

impl Workers {
    pub fn new() -> Self {
        Self { suspects: BTreeMap::new(), next_look: Instant::now() }
    }

    /// Whether any descendant of `main` is such a worker.
    pub fn has_unarmed(&mut self, main: u32) -> bool {
        let start = Instant::now();
        if start >= self.next_look {
            self.look(main);
            self.next_look = start + LOOK_EVERY.max(start.elapsed() * PART_OF_TIME);
        }
        self.suspects.values().any(|&has_runtime| has_runtime == Some(true))
    }

    fn look(&mut self, main: u32) {
        let earlier = std::mem::take(&mut self.suspects);
        for pid in processes::descendants(main).into_iter().filter(|&it| processes::lacks_table(it))
        {
            let Some(inode) = processes::program_inode(pid) else { continue };
            let check = || check_program(Path::new(&format!("/proc/{pid}/exe"))).is_ok();
            let has_runtime = earlier.get(&(pid, inode)).map(|known| known.unwrap_or_else(check));
            self.suspects.insert((pid, inode), has_runtime);
        }
    }
}
