//! Supervises start-up or one replay until it has nothing left to do, and keeps it within its budget.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, PipeReader, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cordon_native::{BugName, Fault};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::confine::{STACK_BYTES, STACK_BYTES_MAX};
use super::consent::Consent;
use super::cores;
use super::crashes::Crashes;
use super::lacks::{self, KnownFolders, Lacks};
use super::peers::Peers;
use super::stacks::Stacks;
use super::tasks::{Tasks, Usage, own_time};
use super::wants;
use super::wire::{
    Answer, CAN_REWIND, Channel, FOLLOWS_UNKNOWNS, HAS_FULL_MACHINE, HAS_REAL_TLS, HAS_SESSIONS,
    HAS_UNKNOWN, Kind, Message, NEEDS_FREE_NAME, REFUSED_BY_HOST, Word, World,
};
use crate::Harness;

/// The most different faults that are kept. The one that ends a replay is kept in any case.
pub const FAULTS_MAX: usize = 4096;
const LISTENERS_MAX: usize = 256;
const LOOSE_ENDS_MAX: usize = 256;
const UNKNOWN_PATHS_MAX: usize = 256;
const NEW_NAMES_MAX: usize = 8;
const OUTPUT_BYTES_MAX: usize = 2048;
/// The supervisor checks the budget this often, and sleeps no longer.
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// While the server gets no processor, the interval grows up to this. On a crowded machine the checks
/// would otherwise take the time that it is waiting for.
const STARVED_CHECK_INTERVAL: Duration = Duration::from_millis(16);
/// A harness's start-up has no input to guard against, and a check costs as much as a tenth of a short one.
const START_UP_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A rewinder's trial is usually ready well before its first check.
const SET_UP_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A server that is still not idle after it has been given so many turns may be waiting for a disk or another core.
const TURNS_MAX: usize = 32;
/// Files cost more to measure, so only one check in this many includes them.
const CHECKS_PER_FILE_CHECK: u64 = 16;
/// A run has hung after this many times its budget, and [`BACKSTOP_MIN`] more. Time that it or the
/// supervisor spends waiting for a processor does not count.
const BACKSTOP_FACTOR: u32 = 20;
const BACKSTOP_MIN: Duration = Duration::from_secs(10);
const BACKSTOP_BUDGET_MAX: Duration = Duration::from_secs(60);
/// The supervisor spends at most this many times a replay's budget on it, and [`SUPERVISOR_MIN`] more.
const SUPERVISOR_FACTOR: u32 = 2;
const SUPERVISOR_MIN: Duration = Duration::from_millis(100);
/// A stack that start-up has enlarged is no part of the budget, or no endless recursion would reach its end. Each byte
/// beyond the usual size earns this much processor time.
const STACK_NS_PER_BYTE: u64 = 8;
/// The virtual clock stops at about 140 years, well before anything overflows.
pub const TIME_MAX_NS: u64 = 1 << 62;

/// Says whether a replay goes on after a fault, if the program can.
pub type Passes = Arc<dyn Fn(&Fault) -> bool + Send + Sync>;

/// Why a server can take no more input.
#[derive(Debug)]
pub enum Stop {
    /// It reported a fault that cannot go ahead.
    Faulted,
    OverBudget,
    /// It ended, or sent nonsense.
    Ended,
    /// It neither runs nor falls idle.
    Hung,
    /// The supervisor itself failed, perhaps for lack of descriptors.
    Failed(io::Error),
}

impl From<io::Error> for Stop {
    fn from(cause: io::Error) -> Self {
        Self::Failed(cause)
    }
}

pub struct Budget {
    pub processor: Duration,
    /// The reading of the supervising thread's own processor clock at which it gives up. Some events cost
    /// the supervisor more than they cost the server.
    pub own_processor: Duration,
    pub memory_bytes: u64,
    /// What each process may have in memory without being charged for it.
    pub baseline_bytes: u64,
    pub backstop: Duration,
}

impl Budget {
    pub fn new(processor: Duration, memory_bytes: u64) -> Self {
        let backstop = BACKSTOP_MIN + processor.min(BACKSTOP_BUDGET_MAX) * BACKSTOP_FACTOR;
        Self { processor, own_processor: Duration::MAX, memory_bytes, baseline_bytes: 0, backstop }
    }
}

/// What the library has said so far.
#[derive(Default)]
pub struct Heard {
    /// Each has the greatest extent that was reported for it.
    pub faults: Vec<Fault>,
    pub crashes: Crashes,
    pub stacks: Stacks,
    /// What `faults` held when a harness first used bytes from outside an object, if it has changed since.
    pub certain_faults: Option<Vec<Fault>>,
    /// Whether some record was not a fault at all.
    pub garbled: bool,
    pub waiting: Option<i32>,
    /// Each address at which start-up has waited for a client, with the process that did.
    pub awaited: BTreeSet<(u64, i32)>,
    /// For each process of start-up, which of its forks made it.
    pub forks: BTreeMap<i32, u64>,
    pub frozen: bool,
    /// Whether start-up has used or kept bytes from outside its objects.
    pub has_unknown: bool,
    pub follows_unknowns: bool,
    pub has_full_machine: bool,
    pub has_real_tls: bool,
    pub can_rewind: bool,
    pub has_sessions: bool,
    /// The process that says that it is a rewinder's trial, and is ready.
    pub trial: Option<i32>,
    /// The process of a harness that has made no thread or child, and so has frozen itself.
    pub lone_process: Option<i32>,
    /// Whether the server took a client's TLS.
    pub plaintext: bool,
    /// The first system call that failed here, where a real machine might have made it.
    pub refused: Option<u32>,
    /// Whether a request met a limit of the replay library.
    pub gave_up: bool,
    pub answer: Option<Answer>,
    /// The paths at which a harness found nothing, although a real machine may have something there.
    pub unknown_paths: BTreeSet<String>,
    /// The same for a server, whose replay goes on.
    pub lacks: Lacks,
    /// What [`wants::note_miss`] has noted.
    pub misses: Vec<u64>,
    /// The first names that an input needed to be free, although a real machine may have them.
    pub new_names: Vec<String>,
    pub exit_status: Option<i32>,
    /// The end of what start-up printed.
    pub output: Vec<u8>,
}

impl Heard {
    /// Whether the program needed a call, a file or more room than the sandbox has.
    pub fn has_met_limit(&self) -> bool {
        self.refused.is_some() || self.gave_up || !self.unknown_paths.is_empty()
    }
}

pub struct Watch {
    pub channel: Channel,
    pub world: World,
    pub peers: Peers,
    pub tasks: Tasks,
    pub budget: Budget,
    pub heard: Heard,
    pub output: Option<PipeReader>,
    /// Whether the server has yet to be given any input.
    pub trusted: bool,
    /// A fault with this name ends the replay.
    pub wanted: Option<BugName>,
    pub passes: Option<Passes>,
    pub harness: Option<Arc<Harness>>,
    pub known_folders: Arc<KnownFolders>,
    /// The ends of pipes and pairs that only a process outside the snapshot had.
    loose_ends: Vec<OwnedFd>,
    pub consent: Option<Consent>,
    checked: Instant,
    interval: Duration,
    checks: u64,
    /// The most by which a stack has outgrown the usual size.
    extra_stack_bytes: u64,
    /// The server's processor time at the last check, and the supervisor's.
    used: Option<(Duration, Duration)>,
    buffer: Vec<u8>,
}

impl Watch {
    pub fn new(channel: Channel, world: World, tasks: Tasks, budget: Budget) -> Self {
        let (peers, heard, checked) = (Peers::default(), Heard::default(), Instant::now());
        let buffer = vec![0; 1 << 16];
        Self {
            channel,
            world,
            peers,
            tasks,
            budget,
            heard,
            output: None,
            trusted: true,
            wanted: None,
            passes: None,
            harness: None,
            known_folders: Arc::default(),
            loose_ends: Vec::new(),
            consent: None,
            interval: CHECK_INTERVAL,
            checks: 0,
            extra_stack_bytes: 0,
            used: None,
            checked,
            buffer,
        }
    }

    pub fn of_fork(channel: Channel, world: World, budget: Budget) -> Self {
        Self::new(channel, world, Tasks::new(0, true), budget)
    }

    /// Gives the replay this much processor time, from now on.
    pub fn allow(&mut self, processor: Duration) {
        let own = processor.saturating_mul(SUPERVISOR_FACTOR).saturating_add(SUPERVISOR_MIN);
        let used = (self.tasks.processor_time(), own_time());
        (self.checked, self.interval, self.used) = (Instant::now(), CHECK_INTERVAL, Some(used));
        self.budget = Budget {
            processor: used.0.saturating_add(processor),
            own_processor: used.1.saturating_add(own),
            baseline_bytes: self.budget.baseline_bytes,
            ..Budget::new(processor, self.budget.memory_bytes)
        };
    }

    /// Listens until a harness is silent and asleep. Its answer ends the replay, like any `Stop`.
    pub fn await_answer(&mut self) -> Result<(), Stop> {
        while self.serve(self.interval)? || self.check_budget()? {
            self.check_budget_if_due()?;
        }
        Ok(())
    }

    /// Listens to a harness's start-up until it waits for a request, or for anything else.
    pub fn await_start_up(&mut self) -> Result<(), Stop> {
        while !self.heard.frozen && self.heard.waiting.is_none() {
            let has_heard = self.serve(START_UP_CHECK_INTERVAL)?;
            let is_due = !has_heard || self.checked.elapsed() >= START_UP_CHECK_INTERVAL;
            if is_due && !self.heard.frozen && !self.check_budget()? {
                break;
            }
        }
        Ok(())
    }

    /// Waits for a new replay to say that it is confined.
    pub fn await_ready(&mut self) -> Result<(), Stop> {
        let began = Instant::now();
        while !self.tasks.has_root() {
            if began.elapsed() > self.budget.backstop {
                return Err(Stop::Hung);
            }
            self.serve(CHECK_INTERVAL * 100)?;
        }
        Ok(())
    }

    /// Watches a rewinder until its next trial is ready, and returns what that says is its process.
    pub fn await_trial(&mut self) -> Result<i32, Stop> {
        loop {
            self.serve(SET_UP_CHECK_INTERVAL)?;
            if let Some(process) = self.heard.trial {
                return Ok(process);
            }
            if self.checked.elapsed() >= SET_UP_CHECK_INTERVAL {
                // The rewinder's consent comes before its trial exists.
                self.tasks.expect_more();
                self.check_budget()?;
            }
        }
    }

    /// Returns once every thread sleeps, and nothing waits for the supervisor.
    pub fn settle(&mut self) -> Result<(), Stop> {
        let (began, mut turns) = (Instant::now(), 0..TURNS_MAX);
        loop {
            let patience =
                match turns.next().is_some() && cores::give_way(|| self.tasks.known_time()) {
                    true => Duration::ZERO,
                    false => (began.elapsed() / 8).clamp(Duration::from_micros(1), self.interval),
                };
            let idle =
                !self.serve(patience)? && self.tasks.is_idle() && !self.serve(Duration::ZERO)?;
            self.check_budget_if_due()?;
            if idle {
                return if self.tasks.root_has_ended() { Err(Stop::Ended) } else { Ok(()) };
            }
        }
    }

    pub fn check_budget_if_due(&mut self) -> Result<(), Stop> {
        if self.checked.elapsed() >= self.interval { self.check_budget().map(drop) } else { Ok(()) }
    }

    /// Includes the files if the replay has run for long enough to fill any.
    pub fn check_whole_budget(&mut self) -> Result<(), Stop> {
        if self.tasks.processor_time() > CHECK_INTERVAL * CHECKS_PER_FILE_CHECK as u32 {
            self.checks = CHECKS_PER_FILE_CHECK - 1;
        }
        self.check_budget().map(drop)
    }

    /// Returns whether the server wants a processor.
    pub fn check_budget(&mut self) -> Result<bool, Stop> {
        self.checks += 1;
        let Usage {
            processor: used,
            resident_bytes: mut bytes,
            stack_bytes,
            wants_processor,
            is_paused,
        } = self.tasks.usage(self.budget.baseline_bytes);
        if self.checks.is_multiple_of(CHECKS_PER_FILE_CHECK) {
            bytes += self.tasks.written_bytes();
        }
        let (own, interval) = (own_time(), std::mem::replace(&mut self.interval, CHECK_INTERVAL));
        if !wants_processor {
            self.budget.backstop = self.budget.backstop.checked_sub(interval).ok_or(Stop::Hung)?;
        }
        if let Some((_, own_earlier)) = self.used.replace((used, own)).filter(|it| it.0 == used) {
            self.interval = (interval * 4).min(STARVED_CHECK_INTERVAL);
            // The input is not to blame for the cost of watching a server that gets no processor.
            if wants_processor || is_paused {
                let watching = own.saturating_sub(own_earlier);
                self.budget.own_processor = self.budget.own_processor.saturating_add(watching);
            }
        }
        self.checked = Instant::now();
        self.extra_stack_bytes = self
            .extra_stack_bytes
            .max(stack_bytes.min(STACK_BYTES_MAX).saturating_sub(STACK_BYTES));
        let earned = Duration::from_nanos(self.extra_stack_bytes * STACK_NS_PER_BYTE);
        let is_over = used.saturating_sub(earned) > self.budget.processor
            || own.saturating_sub(earned) > self.budget.own_processor
            || bytes.saturating_sub(self.extra_stack_bytes) > self.budget.memory_bytes;
        if is_over { Err(Stop::OverBudget) } else { Ok(wants_processor) }
    }

    /// Returns whether the server has written to a process that replays lack, such as its master.
    pub fn has_called_for_help(&self) -> bool {
        self.has_loose_end(|events| events == PollFlags::IN)
    }

    /// Whether it has written to such a process, or has closed what leads to one.
    pub fn has_stirred_others(&self) -> bool {
        !self.loose_ends.is_empty() && self.has_loose_end(|events| !events.is_empty())
    }

    fn has_loose_end(&self, with: fn(PollFlags) -> bool) -> bool {
        let mut ends: Vec<_> =
            self.loose_ends.iter().map(|it| PollFd::new(it, PollFlags::IN)).collect();
        _ = poll(&mut ends, Some(&Timespec::default()));
        ends.iter().any(|end| with(end.revents()))
    }

    /// Whether a process that the replay made has ended, although it neither exited nor was told to by another.
    pub fn has_lost_child(&mut self) -> io::Result<bool> {
        let expected = self.world.children()?;
        if expected == 0 {
            return Ok(false);
        }
        self.tasks.expect_more();
        let living = BTreeSet::from_iter(self.tasks.living().into_iter().map(|it| it.0));
        let told = self.consent.iter().flat_map(|it| it.signalled.difference(&living)).count();
        Ok(living.len() + told <= expected)
    }

    pub fn has_made_threads(&self) -> bool {
        self.consent.as_ref().is_some_and(|it| it.clones > 0)
    }

    /// Whether something outside the replay has ended its first process, as the kernel does for lack of memory.
    pub fn was_killed(&self) -> bool {
        let root = self.tasks.root();
        self.tasks.root_was_killed() && !self.consent.iter().any(|it| it.signalled.contains(&root))
    }

    /// Lets the clock run until `done`, or until nothing is waiting for a time before `limit_ns`.
    pub fn run_until(&mut self, limit_ns: u64, done: fn(&Heard) -> bool) -> Result<(), Stop> {
        self.settle()?;
        while !done(&self.heard) {
            match self.world.get(Word::EarliestNs)? {
                earliest if earliest < limit_ns => self.advance_to(earliest)?,
                _ => break,
            }
        }
        Ok(())
    }

    /// Moves the clock forward to this uptime, and runs whatever was waiting for it.
    pub fn advance_to(&mut self, uptime_ns: u64) -> Result<(), Stop> {
        let uptime_ns = uptime_ns.max(self.world.get(Word::UptimeNs)?).min(TIME_MAX_NS);
        self.world.set(Word::UptimeNs, uptime_ns)?;
        if self.world.get(Word::EarliestNs)? > uptime_ns {
            return Ok(());
        }
        self.wake(self.world.get(Word::Timed)?)
    }

    /// Makes each waiting thread look at the world again, and say anew when it wants to wake.
    pub fn wake_all(&mut self) -> Result<(), Stop> {
        self.wake(u64::MAX)
    }

    fn wake(&mut self, threads: u64) -> Result<(), Stop> {
        self.world.set(Word::EarliestNs, u64::MAX)?;
        self.world.set(Word::Timed, 0)?;
        self.tasks.wake(threads);
        self.settle()
    }

    /// Handles one round of whatever is waiting for the supervisor, and returns whether anything was.
    fn serve(&mut self, patience: Duration) -> Result<bool, Stop> {
        let channel = self.channel.0.as_fd();
        let consent = self.consent.as_ref().map_or(channel, |it| it.listener.as_fd());
        let output = self.output.as_ref().map_or(channel, AsFd::as_fd);
        let own = [channel, consent, output].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        let peers =
            self.peers.watched().map(|(_, it, events)| PollFd::from_borrowed_fd(it, events));
        let mut polled: Vec<_> = own.into_iter().chain(peers).collect();
        match poll(&mut polled, Timespec::try_from(patience).ok().as_ref()) {
            Ok(0) => return Ok(false),
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(cause) => return Err(Stop::Failed(cause.into())),
        }
        let events: Vec<_> = polled.iter().map(PollFd::revents).collect();
        let keys: Vec<_> = self.peers.watched().map(|(key, ..)| key).collect();
        for (key, events) in keys.into_iter().zip(&events[3..]).filter(|it| !it.1.is_empty()) {
            self.peers.drain(key, *events, &mut self.buffer);
        }
        if let Some(consent) = self.consent.as_mut().filter(|_| events[1].contains(PollFlags::IN)) {
            consent.answer(&mut self.tasks)?;
        }
        if !events[2].is_empty() {
            self.read_output();
        }
        if let Some(message) = self.channel.receive().map_err(|_| Stop::Ended)? {
            self.hear(message)?;
        }
        Ok(true)
    }

    fn read_output(&mut self) {
        match self.output.as_mut().map(|output| output.read(&mut self.buffer)) {
            Some(Ok(size @ 1..)) => {
                let output = &mut self.heard.output;
                output.extend(&self.buffer[..size]);
                output.drain(..output.len().saturating_sub(OUTPUT_BYTES_MAX));
            }
            _ => self.output = None,
        }
    }

    fn hear(&mut self, message: Message) -> Result<(), Stop> {
        let Message { kind, number, id, fault, descriptor, text } = message;
        let trusted = self.trusted;
        let add = |listeners: &mut Vec<_>| {
            listeners.extend((listeners.len() < LISTENERS_MAX).then_some((id, number)));
        };
        if matches!(kind, Kind::Fault | Kind::Crashing) && id != 0 {
            self.heard.certain_faults.get_or_insert_with(|| self.heard.faults.clone());
        }
        if matches!(kind, Kind::Fault | Kind::Crashing) {
            Fault::decode(&fault).into_iter().for_each(|it| self.heard.stacks.add_fault(it.name));
        }
        match (kind, descriptor) {
            (Kind::Call, _) => self.heard.stacks.add_call(text, id),
            (Kind::Fault, _) => {
                self.heard.answer = Answer::decode(number).filter(|_| number != 0);
                return self.hear_fault(Fault::decode(&fault), number != 0);
            }
            (Kind::Crashing | Kind::Recovered, _) => {
                let fault = Fault::decode(&fault).ok_or(Stop::Ended)?;
                match kind {
                    Kind::Crashing => self.heard.crashes.begin(fault, &self.heard.faults),
                    _ => self.heard.crashes.recover(fault),
                }
            }
            (Kind::Socket, Some(socket)) => self.peers.add_socket(id, number, socket),
            (Kind::Dialled, _) => self.peers.dialled(id, number)?,
            (Kind::Resumed, _) if trusted => self.peers.resumed(id, number),
            (Kind::Output, Some(pipe)) if trusted => self.output = Some(pipe.into()),
            (Kind::NoHandshake, _) => self.peers.handshakes.has_stood_in = true,
            (Kind::Refused, _) if id == REFUSED_BY_HOST => {
                return Err(
                    io::Error::other("this host allows no further thread or process").into()
                );
            }
            (Kind::Exec | Kind::Refused, _) => {
                let is_exec = kind == Kind::Exec;
                self.heard.refused.get_or_insert(if is_exec {
                    libc::SYS_execve as u32
                } else {
                    number
                });
                // A later fault might be the sandbox's alone. But a server that runs helpers needs signatures too.
                if !trusted && (self.harness.is_some() || !is_exec) {
                    return Err(Stop::Ended);
                }
            }
            (Kind::Plaintext, _) => self.heard.plaintext = true,
            (Kind::Listener | Kind::Datagrams, _) if !trusted => self.peers.listen_late(id),
            (Kind::Listener, _) => add(&mut self.peers.listeners),
            (Kind::Datagrams, _) => add(&mut self.peers.datagram_sockets),
            (Kind::Forked, _) if trusted => _ = self.heard.forks.insert(number as i32, id),
            (Kind::LooseEnd, Some(end)) if trusted && self.loose_ends.len() < LOOSE_ENDS_MAX => {
                self.loose_ends.push(end);
            }
            (Kind::Waiting, _) if trusted => {
                self.heard.waiting.get_or_insert(number as i32);
                self.heard.awaited.insert((id, number as i32));
            }
            (Kind::Frozen, _) if trusted => {
                self.heard.frozen = true;
                self.heard.has_unknown = id as u8 & HAS_UNKNOWN != 0;
                self.heard.follows_unknowns = id as u8 & FOLLOWS_UNKNOWNS != 0;
                self.heard.has_full_machine = id as u8 & HAS_FULL_MACHINE != 0;
                self.heard.has_real_tls = id as u8 & HAS_REAL_TLS != 0;
                self.heard.can_rewind = id as u8 & CAN_REWIND != 0;
                self.heard.has_sessions = id as u8 & HAS_SESSIONS != 0;
                self.heard.lone_process = self.heard.waiting.is_none().then_some(number as i32);
            }
            (Kind::Ready, _) if trusted && self.consent.is_some() => {
                self.heard.trial = Some(number as i32)
            }
            (Kind::Ready, listener) if trusted => {
                self.tasks = Tasks::new(number as i32, true);
                self.consent = listener.map(Consent::new);
            }
            (Kind::Missing, _) if number == NEEDS_FREE_NAME => {
                let names = &mut self.heard.new_names;
                if names.len() < NEW_NAMES_MAX && !self.known_folders.hold(&text) {
                    names.push(text);
                }
            }
            (Kind::Missing, _) if self.harness.is_none() => {
                if let Some(lack) = self.known_folders.weigh(&text, trusted, number) {
                    if !trusted {
                        wants::note_miss(&mut self.heard.misses, &text, lack);
                    }
                    lacks::note(&mut self.heard.lacks, text, lack);
                }
            }
            (Kind::Missing, _) if !text.starts_with('/') => {}
            (Kind::Missing, _)
                if self.harness.as_ref().is_none_or(|it| it.knows(&text, trusted)) => {}
            (Kind::Missing, _) => {
                if self.heard.unknown_paths.len() < UNKNOWN_PATHS_MAX {
                    self.heard.unknown_paths.insert(text);
                }
                // Any fault from here on might be the sandbox's alone.
                return if trusted { Ok(()) } else { Err(Stop::Ended) };
            }
            (Kind::Answer, _) => {
                self.heard.answer = Answer::decode(number);
                return Err(Stop::Ended);
            }
            (Kind::Exited, _) => {
                self.heard.exit_status = trusted.then_some(number as i32);
                self.heard.gave_up = !trusted;
                return Err(Stop::Ended);
            }
            _ => return Err(Stop::Ended),
        }
        Ok(())
    }

    fn hear_fault(&mut self, fault: Option<Fault>, last: bool) -> Result<(), Stop> {
        let Some(fault) = fault else {
            self.heard.garbled = true;
            return Err(Stop::Ended);
        };
        let last = last
            || (self.wanted == Some(fault.name) && !fault.far)
            || self.passes.as_ref().is_some_and(|passes| !passes(&fault));
        let faults = &mut self.heard.faults;
        let kind = |fault: &Fault| (fault.name, fault.write, fault.far, fault.sides);
        match faults.iter().position(|known| kind(known) == kind(&fault)) {
            Some(at) => faults[at].extent = faults[at].extent.max(fault.extent),
            None if last || faults.len() < FAULTS_MAX => faults.push(fault),
            None => {}
        }
        if last { Err(Stop::Faulted) } else { Ok(()) }
    }
}
