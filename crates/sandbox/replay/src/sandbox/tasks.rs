//! Watches a tree of processes through `/proc`: whether all of its threads sleep, and what it has used.
//!
//! Only a thread that runs can wake another, or make one. So a server has nothing left to do if each of
//! its threads is off the run queue, and none has been switched out between a look before that and one after.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use rustix::process::{Pid, setpriority_pgrp};

use super::wire::WAKE_SIGNAL;

/// Two files of each of this many threads stay open. Any others are opened for each reading.
const OPEN_FILES_MAX: usize = 32;
/// A status is longer only if the agent is in hundreds of groups.
const STATUS_BYTES: usize = 4096;

struct Thread {
    process: i32,
    id: i32,
    status: Option<File>,
    call: Option<File>,
}

#[derive(PartialEq)]
struct Status {
    state: u8,
    parent: i32,
    resident_bytes: u64,
    stack_bytes: u64,
    /// How many threads its process has.
    threads: usize,
    /// How many times it has left a processor.
    switches: u64,
}

pub struct Usage {
    pub processor: Duration,
    pub resident_bytes: u64,
    /// The size of the largest main stack.
    pub stack_bytes: u64,
    pub wants_processor: bool,
    /// Whether a signal or a debugger has stopped a thread.
    pub is_paused: bool,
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
    /// The processes that another of the tree has stopped. They wait for it, as a sleeper does.
    suspended: BTreeSet<i32>,
    /// The position of the thread that was last seen at work.
    busy: usize,
    root_has_ended: bool,
}

impl Tasks {
    pub fn new(root: i32, told_of_threads: bool) -> Self {
        Self {
            root,
            threads: Vec::new(),
            times: BTreeMap::new(),
            stale: true,
            told_of_threads,
            suspended: BTreeSet::new(),
            busy: 0,
            root_has_ended: false,
        }
    }

    /// Spares a listing, if the caller knows that the root has one thread and no child.
    pub fn assume_alone(&mut self) {
        self.threads = vec![Thread { process: self.root, id: self.root, status: None, call: None }];
        self.stale = false;
    }

    pub fn has_root(&self) -> bool {
        self.root != 0
    }

    pub fn root(&self) -> i32 {
        self.root
    }

    /// The root must lead a process group.
    pub fn set_niceness(&self, niceness: i32) {
        set_group_niceness(self.root, niceness);
    }

    pub fn expect_more(&mut self) {
        self.stale = true;
    }

    /// Notes that the thread `sender` is about to signal a process.
    pub fn note_signal(&mut self, sender: i32, target: i32, signal: i32) {
        let is_to_itself = self.threads.iter().any(|it| (it.id, it.process) == (sender, target));
        match signal {
            libc::SIGSTOP | libc::SIGTSTP if !is_to_itself => _ = self.suspended.insert(target),
            libc::SIGCONT => _ = self.suspended.remove(&target),
            _ => {}
        }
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
                let mut thread = Thread { process, id, status: None, call: None };
                processes.extend(thread.children().into_iter().flatten());
                if self.threads.len() < OPEN_FILES_MAX {
                    (thread.status, thread.call) = (thread.open("status"), thread.open("syscall"));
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

    pub fn is_idle(&mut self) -> bool {
        // The thread that was busy at the last look usually still is, and this costs a tenth of its status.
        if self.threads.get(self.busy).is_some_and(Thread::is_running) {
            return false;
        }
        // Checking the known threads first spares a listing while one of them is still busy.
        if self.stale && self.wants_processor() {
            return false;
        }
        self.list();
        let Some(before) = self.sleepers() else { return false };
        let is_blocked =
            |(thread, status): (&Thread, &Status)| status.state != b'S' || thread.is_blocked();
        let idle = self.threads.iter().zip(&before).all(is_blocked)
            && (!self.stale || self.lists_all(&before))
            && self.sleepers().as_ref() == Some(&before);
        let mut own = self.threads.iter().zip(&before).filter(|it| it.0.process == self.root);
        self.root_has_ended = own.all(|(_, status)| status.state == b'Z');
        self.stale &= !(idle && self.told_of_threads);
        idle
    }

    fn wants_processor(&self) -> bool {
        self.threads.iter().any(|it| it.read().is_some_and(|status| status.state == b'R'))
    }

    /// Returns each thread's status, if they all look asleep. One that the host has stopped will go on with its work.
    fn sleepers(&mut self) -> Option<Vec<Status>> {
        let look = |(nth, thread): (usize, &Thread)| {
            let status = thread.read();
            self.stale |= status.is_none();
            let is_suspended = self.suspended.contains(&thread.process);
            let status =
                status.filter(|it| b"SZ".contains(&it.state) || (is_suspended && it.state == b'T'));
            self.busy = if status.is_none() { nth } else { self.busy };
            status
        };
        self.threads.iter().enumerate().map(look).collect()
    }

    /// A listing can miss whatever is made meanwhile, or comes after something that ends meanwhile. An
    /// orphan moves towards the root, so this looks there last.
    fn lists_all(&self, statuses: &[Status]) -> bool {
        let mut listed = BTreeMap::<_, usize>::new();
        self.threads.iter().for_each(|thread| *listed.entry(thread.process).or_default() += 1);
        self.threads.iter().zip(statuses).rev().all(|(thread, status)| {
            status.threads == listed[&thread.process]
                && thread.children().is_some_and(|all| all.iter().all(|it| listed.contains_key(it)))
        })
    }

    /// Whether it had when [`Self::is_idle`] last said yes.
    pub fn root_has_ended(&self) -> bool {
        self.root_has_ended
    }

    /// Whether one of the signals with which a host ends programs has ended the root. Its parent keeps its status
    /// until the replay is over, unless that was killed too.
    pub fn root_was_killed(&self) -> bool {
        let stat = fs::read(format!("/proc/{}/stat", self.root)).unwrap_or_default();
        let stat = String::from_utf8_lossy(&stat);
        let status = stat.split_whitespace().last().and_then(|it| it.parse().ok());
        status.is_none_or(|it| {
            [libc::SIGKILL, libc::SIGTERM, libc::SIGINT, libc::SIGHUP].contains(&it)
        })
    }

    pub fn processor_time(&mut self) -> Duration {
        self.list();
        self.known_time()
    }

    /// The same without a new listing.
    pub fn known_time(&mut self) -> Duration {
        for threads in self.threads.chunk_by(|one, other| one.process == other.process) {
            let time = self.times.entry(threads[0].process).or_default();
            *time = processor_time_of(threads[0].process).max(*time);
        }
        self.times.values().sum()
    }

    /// Each process's memory counts beyond `baseline_bytes`, which a fork shares.
    pub fn usage(&mut self, baseline_bytes: u64) -> Usage {
        let processor = self.processor_time();
        let mut usage = Usage {
            processor,
            resident_bytes: 0,
            stack_bytes: 0,
            wants_processor: false,
            is_paused: false,
        };
        for threads in self.threads.chunk_by(|one, other| one.process == other.process) {
            let mut size = 0;
            for status in threads.iter().filter_map(Thread::read) {
                size = status.resident_bytes.max(size);
                usage.stack_bytes = status.stack_bytes.max(usage.stack_bytes);
                usage.wants_processor |= status.state == b'R';
                usage.is_paused |= b"Tt".contains(&status.state);
                if size > 0 && usage.wants_processor {
                    break;
                }
            }
            usage.resident_bytes += size.saturating_sub(baseline_bytes);
        }
        usage
    }

    /// Adds up the files in memory that any process has open.
    pub fn written_bytes(&self) -> u64 {
        let processes = self.threads.chunk_by(|one, other| one.process == other.process);
        let open =
            processes.flat_map(|it| fs::read_dir(it[it.len() - 1].path("fd"))).flatten().flatten();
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

    /// Whether any thread may be waiting for another process to change a word of their shared memory.
    pub fn may_await_shared_word(&mut self, except: i32) -> bool {
        self.list();
        let awaits = |thread: &Thread| {
            let call = fs::read_to_string(thread.path("syscall")).ok()?;
            let mut words = call.split_whitespace();
            if words.next()?.parse() != Ok(libc::SYS_futex) {
                return Some(false);
            }
            let operation = i64::from_str_radix(words.nth(1)?.strip_prefix("0x")?, 16).ok()?;
            Some(operation & i64::from(libc::FUTEX_PRIVATE_FLAG) == 0)
        };
        let is_alive =
            |it: &&Thread| it.process != except && it.read().is_some_and(|it| it.state != b'Z');
        self.threads.iter().filter(is_alive).any(|it| awaits(it).unwrap_or(true))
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
    fn path(&self, file: &str) -> String {
        format!("/proc/{}/task/{}/{file}", self.process, self.id)
    }

    fn open(&self, name: &str) -> Option<File> {
        File::open(self.path(name)).ok()
    }

    fn start_of<'a>(
        &self,
        name: &str,
        open: Option<&File>,
        room: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let size = match open {
            Some(file) => file.read_at(room, 0),
            None => self.open(name)?.read_at(room, 0),
        };
        Some(&room[..size.ok()?])
    }

    fn children(&self) -> Option<Vec<i32>> {
        let children = fs::read_to_string(self.path("children")).ok()?;
        Some(children.split_whitespace().flat_map(str::parse).collect())
    }

    fn is_running(&self) -> bool {
        self.call.is_some()
            && self.start_of("syscall", self.call.as_ref(), &mut [0; 8]) == Some(b"running\n")
    }

    /// A thread marks itself as asleep before it looks whether it need sleep, and may be preempted in
    /// between. Only these two files ask the scheduler. Yama may forbid the first, and the second can lag.
    ///
    /// A thread of a frozen cgroup also looks asleep, but is in no system call if it was at work.
    fn is_blocked(&self) -> bool {
        match self.start_of("syscall", self.call.as_ref(), &mut [0; 8]) {
            Some(call) => call != b"running\n" && !call.starts_with(b"-1"),
            None => self.start_of("wchan", None, &mut [0; 2]).is_some_and(|place| place != b"0"),
        }
    }

    fn read(&self) -> Option<Status> {
        match self.start_of("status", self.status.as_ref(), &mut [0; STATUS_BYTES])? {
            text if text.len() < STATUS_BYTES => Status::parse(text),
            _ => Status::parse(&fs::read(self.path("status")).ok()?),
        }
    }
}

impl Status {
    /// The thread's name comes first, and may hold any byte but a newline.
    fn parse(text: &[u8]) -> Option<Self> {
        let mut rest = &text[memchr::memchr(b'\n', text)?..];
        // The labels are asked for in the order in which they come, so the text is read once.
        let mut field = |label: &str| {
            let mut starts = memchr::memchr_iter(b'\n', rest);
            let start = starts.find(|at| rest[*at..].starts_with(label.as_bytes()))?;
            rest = &rest[start + label.len()..];
            let value = rest.trim_ascii_start().split(u8::is_ascii_whitespace).next()?;
            str::from_utf8(value).ok()
        };
        let state = field("\nState:")?.bytes().next()?;
        let mut number = |label| field(label)?.parse::<u64>().ok();
        Some(Self {
            state,
            parent: number("\nPPid:")? as i32,
            resident_bytes: number("\nVmRSS:").unwrap_or(0) << 10,
            stack_bytes: number("\nVmStk:").unwrap_or(0) << 10,
            threads: number("\nThreads:")? as usize,
            switches: number("\nvoluntary_ctxt_switches:")?
                + number("\nnonvoluntary_ctxt_switches:")?,
        })
    }
}

/// The children of a process's first thread.
pub fn children_of(process: i32) -> Vec<i32> {
    Thread { process, id: process, status: None, call: None }.children().unwrap_or_default()
}

pub fn signal(process: i32, signal: i32) {
    // SAFETY: The call takes no pointer.
    #[expect(unsafe_code)]
    unsafe {
        libc::kill(process, signal)
    };
}

/// Does nothing if the system forbids that priority.
pub fn set_group_niceness(group: i32, niceness: i32) {
    _ = Pid::from_raw(group).map(|group| setpriority_pgrp(Some(group), niceness));
}

/// The processor time that the calling thread has used.
pub fn own_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap_or_default()
}

pub fn processor_time_of(process: i32) -> Duration {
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
