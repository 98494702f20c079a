//! Watches a tree of processes through `/proc`: whether all of its threads sleep, and what it has used.
//!
//! The kernel marks a thread as running in the very call that wakes it. So if every thread is asleep in
//! two passes, and none used the processor in between, the server has nothing left to do.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use super::wire::WAKE_SIGNAL;

/// The status files of this many threads stay open. Any others are opened for each reading.
const OPEN_FILES_MAX: usize = 32;
const PAGE_BYTES: u64 = 4096;

struct Thread {
    process: i32,
    id: i32,
    status: Option<File>,
}

struct Status {
    state: u8,
    parent: i32,
    resident_bytes: u64,
}

pub struct Tasks {
    root: i32,
    threads: Vec<Thread>,
    /// The processor time of each process, as last read. Those that have ended stay.
    times: BTreeMap<i32, Duration>,
    /// Whether a thread may have been made since the last listing.
    stale: bool,
    /// Whether the caller hears of each new thread, and then calls [`Self::expect_more`].
    told_of_threads: bool,
}

impl Tasks {
    pub fn new(root: i32, told_of_threads: bool) -> Self {
        Self { root, threads: Vec::new(), times: BTreeMap::new(), stale: true, told_of_threads }
    }

    pub fn has_root(&self) -> bool {
        self.root != 0
    }

    pub fn expect_more(&mut self) {
        self.stale = true;
    }

    fn list(&mut self) {
        if !self.stale {
            return;
        }
        self.threads.clear();
        let mut processes = vec![self.root];
        while let Some(process) = processes.pop() {
            for entry in
                fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten()
            {
                let Ok(id) = entry.file_name().to_string_lossy().parse() else { continue };
                let children =
                    fs::read_to_string(entry.path().join("children")).unwrap_or_default();
                processes.extend(children.split_whitespace().flat_map(str::parse::<i32>));
                let mut thread = Thread { process, id, status: None };
                if self.threads.len() < OPEN_FILES_MAX {
                    thread.status = thread.open();
                }
                self.threads.push(thread);
            }
        }
    }

    pub fn thread_count(&mut self) -> usize {
        self.list();
        self.threads.len()
    }

    pub fn processes(&mut self) -> Vec<i32> {
        self.list();
        let mut processes: Vec<_> = self.threads.iter().map(|thread| thread.process).collect();
        processes.dedup();
        processes
    }

    fn all_sleep(&mut self) -> bool {
        self.list();
        for thread in &self.threads {
            match thread.read() {
                Some(Status { state: b'S' | b'T' | b'Z', .. }) => {}
                Some(_) => return false,
                None => {
                    self.stale = true;
                    return false;
                }
            }
        }
        true
    }

    pub fn is_idle(&mut self) -> bool {
        // Checking the known threads first spares a listing while one of them is still busy.
        if self.threads.iter().any(|it| it.read().is_some_and(|status| status.state == b'R')) {
            return false;
        }
        let before = self.processor_time();
        // A thread shows as asleep just before its time is counted. If it woke or made one that the first
        // pass missed, only a second pass finds that.
        let idle = (0..2).all(|_| self.all_sleep()) && self.processor_time() == before;
        self.stale &= !(idle && self.told_of_threads);
        idle
    }

    pub fn root_has_ended(&self) -> bool {
        let mut threads = self.threads.iter().filter(|thread| thread.process == self.root);
        threads.all(|thread| thread.read().is_none_or(|status| status.state == b'Z'))
    }

    pub fn processor_time(&mut self) -> Duration {
        for process in self.processes() {
            let time = self.times.entry(process).or_default();
            *time = processor_time_of(process).max(*time);
        }
        self.times.values().sum()
    }

    /// Adds up what each process has in memory beyond `baseline_bytes`, which a fork shares.
    pub fn resident_bytes_over(&mut self, baseline_bytes: u64) -> u64 {
        self.list();
        let of_process = |threads: &[Thread]| {
            let mut sizes = threads.iter().filter_map(Thread::read).map(|it| it.resident_bytes);
            sizes.find(|size| *size > 0).unwrap_or(0).saturating_sub(baseline_bytes)
        };
        self.threads.chunk_by(|one, other| one.process == other.process).map(of_process).sum()
    }

    /// Adds up the files in memory that the root process has open.
    pub fn written_bytes(&self) -> u64 {
        let open = fs::read_dir(format!("/proc/{}/fd", self.root)).into_iter().flatten().flatten();
        let files = open.filter_map(|entry| fs::metadata(entry.path()).ok());
        let written = files.filter(|file| file.nlink() == 0).map(|it| (it.ino(), it.blocks()));
        written.collect::<BTreeMap<_, _>>().values().sum::<u64>() * 512
    }

    /// Lists each process that has not ended, with its parent. A parent comes before its children.
    pub fn living(&mut self) -> Vec<(i32, i32)> {
        self.list();
        let alive =
            |it: &Thread| Some((it.process, it.read().filter(|it| it.state != b'Z')?.parent));
        let mut living: Vec<_> = self.threads.iter().filter_map(alive).collect();
        living.dedup();
        living
    }

    /// Makes the threads look at their world again if `chosen` has the bit for their id modulo 64. They
    /// were all just seen asleep, so the ids are still theirs.
    pub fn wake(&self, chosen: u64) {
        for thread in self.threads.iter().filter(|thread| chosen >> (thread.id % 64) & 1 == 1) {
            // SAFETY: The call takes no pointer.
            #[expect(unsafe_code)]
            unsafe {
                libc::syscall(libc::SYS_tgkill, thread.process, thread.id, WAKE_SIGNAL)
            };
        }
    }
}

impl Thread {
    fn open(&self) -> Option<File> {
        File::open(format!("/proc/{}/task/{}/stat", self.process, self.id)).ok()
    }

    fn read(&self) -> Option<Status> {
        let mut line = [0; 1024];
        let size = match &self.status {
            Some(file) => file.read_at(&mut line, 0),
            None => self.open()?.read_at(&mut line, 0),
        };
        // The thread's name comes first, in brackets, and may hold any byte.
        let after_name = line[..size.ok()?].rsplit(|byte| *byte == b')').next()?;
        let mut fields = str::from_utf8(after_name).ok()?.split_whitespace();
        let state = fields.next()?.bytes().next()?;
        let parent = fields.next()?.parse().ok()?;
        let resident_bytes = fields.nth(19)?.parse::<u64>().ok()? * PAGE_BYTES;
        Some(Status { state, parent, resident_bytes })
    }
}

pub fn signal(process: i32, signal: i32) {
    // SAFETY: The call takes no pointer.
    #[expect(unsafe_code)]
    unsafe {
        libc::kill(process, signal)
    };
}

/// The processor time that the calling thread has used.
pub fn own_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap_or_default()
}

fn processor_time_of(process: i32) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: Each pointer is to a local of the right type. A failure leaves the time at zero.
    #[expect(unsafe_code)]
    unsafe {
        if libc::clock_getcpuclockid(process, &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
