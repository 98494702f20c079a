//! The sidecar's process. One thread listens to the agent, one tells the agent what the server has
//! put in its mailbox, one waits for the server to end, and the first keeps a standby.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Barrier, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use cordon_native::identity::Identity;
use cordon_native::link::{
    self, Armed, Count, Detect, Hello, SIGN_OF_LIFE_EVERY, ToAgent, ToSidecar,
};
use cordon_native::{BugName, Edition, SiteKey};
use nix::sys::signal::{SigSet, Signal};
use nix::unistd::{dup2_stderr, dup2_stdin, dup2_stdout};
use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};

use crate::layout::{MAILBOX_DESCRIPTOR, REPORTS, TABLE_DESCRIPTOR};
use crate::mailbox::Mailbox;
use crate::processes;
use crate::run::{Choice, Link, leave_at};
use crate::standby::{self, Predecessor, Role};
use crate::successor::Executable;
use crate::table::TableWriter;
use crate::unsent::Unsent;
use crate::workers::Workers;

/// How long a server's start waits for a stuck agent. It then starts with the table on the disk.
const FIRST_TABLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for an agent that is catching up, and whose table may lack any signature.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_EVERY: Duration = Duration::from_millis(50);
/// An agent that closes this many connections in a row, with no message, is running and has too many servers.
const REFUSALS_OF_A_FULL_AGENT: u64 = 5;
/// How often the counts are sent, if the doorbell does not ring.
const TICK: Duration = Duration::from_secs(1);
/// A server that rings all the time gets no more of the sidecar's time, or the agent's, than this allows.
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(1);
/// A name whose report came to nothing waits this many times as long as that held up the others. The agent itself
/// holds back long searches, which hold up no other report.
const FUTILE_REPORT_BACKOFF: u32 = 3;
/// A report that takes this long to write belongs to a worker that has died.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
/// How long the sidecar outlives its server, if that is needed to deliver the server's last reports and counts.
const LINGER: Duration = Duration::from_secs(30);
/// The same after a signal such as SIGTERM. systemd starts a unit again only once all its processes have ended.
const LINGER_AFTER_SIGNAL: Duration = Duration::from_secs(2);

/// `cordon run` starts this, with the table as its input and the mailbox as its output.
/// So does a server that has lost its sidecar, with its last table and its process id in those.
#[derive(clap::Args)]
pub struct Sidecar {
    #[command(flatten)]
    link: Link,
    #[arg(long)]
    program: blake3::Hash,
    #[arg(long)]
    libraries: Option<blake3::Hash>,
}

struct Shared {
    arguments: Sidecar,
    mailbox: Mailbox,
    state: Mutex<State>,
}

struct State {
    writer: TableWriter,
    edition: Edition,
    identity: Identity,
    chosen: bool,
    /// The server has become a program with no runtime, or has a worker with no table. That enforces nothing of `armed`.
    is_unprotected: bool,
    armed: Armed,
    connection: Option<Connection>,
}

struct Connection {
    stream: Arc<UnixStream>,
    /// The agent counts as linked once it has sent a message.
    is_linked: bool,
    told: Option<Armed>,
    told_slowing_key: Option<SiteKey>,
    /// When the agent was last told that the server is not paused.
    told_alive_at: Option<Instant>,
    /// What the last message counted. An agent that leaves anything unread has not had that.
    last_counts: Vec<Count>,
    /// The report that the agent has yet to answer, and those that it has put off.
    reporting: Option<Sent>,
    searching: Vec<Sent>,
    wants_transcript: bool,
}

#[derive(Clone, Copy)]
struct Sent {
    slot: usize,
    name: BugName,
    at: Instant,
    /// How long the agent took to call for the next report, if it has.
    turn: Option<Duration>,
}

impl Sidecar {
    /// Arms the table, and lets `cordon run` go on by leaving the rest to a detached process.
    pub fn run(self) -> Result<()> {
        close_inherited_descriptors();
        let (mut file, mut last) =
            (File::from(io::stdin().as_fd().try_clone_to_owned()?), Vec::new());
        file.read_to_end(&mut last)?;
        file.set_len(0)?;
        let writer = TableWriter::new(&file)?;
        let mailbox = File::options().read(true).write(true).open("/proc/self/fd/1");
        let mailbox = mailbox.context("cannot open the mailbox; mount /proc")?;
        // A worker that has not inherited one of these opens it here.
        leave_at(TABLE_DESCRIPTOR, file.into()).ok();
        leave_at(MAILBOX_DESCRIPTOR, mailbox.try_clone()?.into()).ok();
        let mailbox = Mailbox::new(mailbox)?;
        let edition = self.link.saved_table(Edition::decode(&last)).unwrap_or_default();
        let running = Some(mailbox.main_process(0)).filter(|&pid| pid != 0);
        let pid = running.unwrap_or(mailbox.starter());
        let armed = Armed { pid, ..Armed::default() };
        let identity =
            Identity { program: self.program.into(), libraries: self.libraries.map(Into::into) };
        let state = Mutex::new(State {
            writer,
            edition,
            identity,
            chosen: false,
            is_unprotected: false,
            armed,
            connection: None,
        });
        let shared = Shared { arguments: self, mailbox, state };
        shared.publish(&mut shared.state());
        let mut first = shared.meet_agent(running.is_some());

        // Signals for the server's group or unit must not end the sidecar before the server.
        SigSet::all().thread_block()?;
        detach(|| shared.state().writer.become_sidecar())?;
        let shared: &'static Shared = Box::leak(Box::new(shared));
        // Each later pass is made by a standby, in its own process.
        loop {
            shared.serve(&mut first).outlive();
            if shared.mailbox.has_server_ended() {
                std::process::exit(0);
            }
            shared.mailbox.set_linked(false);
            let mut state = shared.state();
            state.writer.become_sidecar();
            if let Some(edition) = state.writer.last() {
                state.edition = edition;
            }
        }
    }
}

/// Goes on as a daemon. The first process, for which the server waits, ends once that has run `first`.
#[expect(unsafe_code)]
pub(crate) fn detach(first: impl FnOnce()) -> Result<()> {
    let (mut done, mut tell) = io::pipe()?;
    // SAFETY: There is no other thread yet.
    if unsafe { nix::unistd::fork() }?.is_parent() {
        drop(tell);
        std::process::exit(done.read_exact(&mut [0]).is_err().into());
    }
    nix::unistd::setsid()?;
    std::env::set_current_dir("/")?;
    let null = File::options().read(true).write(true).open("/dev/null")?;
    [dup2_stdin, dup2_stdout, dup2_stderr].iter().try_for_each(|redirect| redirect(&null))?;
    first();
    Ok(tell.write_all(&[0])?)
}

/// The server may have been given listening sockets or pipes, which must close when it ends.
#[expect(unsafe_code)]
pub(crate) fn close_inherited_descriptors() {
    // SAFETY: The process has only just started, so nothing in it owns a descriptor above 2.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
}

/// Every signal is blocked, so one that stops the unit is still pending however long ago it came.
#[expect(unsafe_code)]
fn linger() {
    let longest = nix::sys::time::TimeSpec::from(LINGER - LINGER_AFTER_SIGNAL);
    let mut wanted = SigSet::all();
    // The sidecar causes these itself.
    [Signal::SIGCHLD, Signal::SIGHUP, Signal::SIGPIPE].into_iter().for_each(|it| wanted.remove(it));
    // SAFETY: The kernel only reads the two structures.
    unsafe { libc::sigtimedwait(wanted.as_ref(), std::ptr::null_mut(), longest.as_ref()) };
    thread::sleep(LINGER_AFTER_SIGNAL);
}

/// Whether the agent has read all that it was sent, and is still connected.
#[expect(unsafe_code)]
fn has_read_all(mut stream: &UnixStream) -> bool {
    let mut unread: libc::c_int = 0;
    // SAFETY: This request writes one integer.
    unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &mut unread) };
    unread == 0 && stream.write(&[]).is_ok()
}

fn counts_in(message: &ToAgent) -> &[Count] {
    if let ToAgent::Counts(counts) = message { counts } else { &[] }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics")
    }

    /// Is the sidecar until the server has ended. It returns only in a new standby.
    fn serve(&'static self, first: &mut Option<Arc<UnixStream>>) -> Predecessor {
        let mut has_threads = false;
        loop {
            let mut state = self.state();
            match standby::split(&state.writer) {
                Role::Sidecar(standby) => {
                    drop(state);
                    if !std::mem::replace(&mut has_threads, true) {
                        self.start_threads(first.take());
                    }
                    standby.outlive();
                }
                Role::Standby(predecessor) => {
                    // The stream's other owners may be threads that this process lacks.
                    if let Some(Connection { stream, .. }) = state.connection.take() {
                        nix::unistd::close(stream.as_raw_fd()).ok();
                        std::mem::forget(stream);
                    }
                    *first = None;
                    return predecessor;
                }
            }
        }
    }

    /// A thread takes locks as it starts, which a fork must not copy. So this waits until all have started.
    fn start_threads(&'static self, first: Option<Arc<UnixStream>>) {
        let jobs: [Box<dyn FnOnce() + Send>; 3] = [
            Box::new(|| self.follow_agent(first)),
            Box::new(|| self.serve_mailbox()),
            Box::new(|| {
                self.mailbox.wait_for_server_to_end();
                self.mailbox.ring();
                // The mailbox's thread may be stuck in a write to the agent.
                linger();
            }),
        ];
        let started = Arc::new(Barrier::new(jobs.len() + 1));
        for job in jobs {
            let started = started.clone();
            thread::spawn(move || {
                started.wait();
                job();
                std::process::exit(0)
            });
        }
        started.wait();
    }

    fn detect(&self) -> Detect {
        match self.arguments.link.detect {
            None => Detect::IfChosen,
            Some(Choice::Always) => Detect::Always,
            Some(Choice::Never) => Detect::Never,
        }
    }

    fn publish(&self, state: &mut State) {
        let is_wanted = match self.detect() {
            Detect::IfChosen => state.chosen,
            choice => choice == Detect::Always,
        };
        state.armed.detector = is_wanted && state.edition.table.tolerated.is_some();
        state.armed.signatures = state.writer.publish(&state.edition, state.armed.detector);
        self.mailbox.wake_held();
        self.mailbox.ring();
    }

    /// The first connection, for which the server waits. Its owner is warned of what is missing.
    fn meet_agent(&self, is_server_running: bool) -> Option<Arc<UnixStream>> {
        let Link { name, api, .. } = &self.arguments.link;
        let met = self.connect().and_then(|stream| {
            stream.set_read_timeout(Some(FIRST_TABLE_TIMEOUT))?;
            self.receive(&stream)?;
            if !is_server_running {
                self.await_catching_up(&stream)?;
            }
            // The agent's status thus has the server by the time that it listens.
            let (_, news) = self.news(&mut 0);
            news.iter().try_for_each(|message| stream.as_ref().write_all(&link::frame(message)))?;
            stream.set_read_timeout(None).map(|()| stream)
        });
        let table = self.state().edition.table.clone();
        let count = table.enforced().count();
        let warning = match &met {
            Err(error) => format!(
                "cordon: no agent answers at {} ({error}); {name} starts with {count} signatures, and \
                 gets the rest when one does\n",
                api.display(),
            ),
            Ok(_) if table.provisional => format!(
                "cordon: the agent has not caught up; {name} starts with {count} signatures, and gets \
                 the rest when it has\n"
            ),
            Ok(_) if table.tolerated.is_none() => format!(
                "cordon: the fleet has no server named {name}; it is protected once it is enrolled\n"
            ),
            Ok(_) => String::new(),
        };
        // The server must start even if its log's disk is full.
        io::stderr().write_all(warning.as_bytes()).ok();
        met.inspect_err(|_| self.disconnect()).ok()
    }

    fn await_catching_up(&self, stream: &UnixStream) -> io::Result<()> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while self.state().edition.table.provisional && Instant::now() < deadline {
            // A timeout in the middle of a message would cost the connection, so this only looks.
            match rustix::net::recv(stream, &mut [0], RecvFlags::PEEK) {
                Err(Errno::AGAIN) => {}
                _ => self.receive(stream)?,
            }
        }
        Ok(())
    }

    fn connect(&self) -> io::Result<Arc<UnixStream>> {
        // The lock keeps a standby from being forked with a socket that it does not know to close.
        let mut state = self.state();
        // A blocking socket would wait for ever if a stuck agent's backlog were full.
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket =
            rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        let Link { name, api, .. } = &self.arguments.link;
        rustix::net::connect(&socket, &SocketAddrUnix::new(link::socket_path(api))?)?;
        let mut stream = UnixStream::from(socket);
        stream.set_nonblocking(false)?;
        stream.write_all(&Hello::frame(name.clone(), state.identity, self.detect()))?;
        let connection = Connection {
            stream: Arc::new(stream),
            is_linked: false,
            told: None,
            told_slowing_key: None,
            told_alive_at: None,
            last_counts: Vec::new(),
            reporting: None,
            searching: Vec::new(),
            wants_transcript: false,
        };
        Ok(state.connection.insert(connection).stream.clone())
    }

    fn disconnect(&self) {
        if let Some(connection) = self.state().connection.take() {
            connection.stream.shutdown(std::net::Shutdown::Both).ok();
        }
        self.mailbox.set_linked(false);
    }

    fn follow_agent(&self, mut first: Option<Arc<UnixStream>>) {
        // The server's unit may have a filter that kills a process for changing its priority.
        if !crate::priority::has_call_filter() {
            crate::wake_promptly();
        }
        let (mut refusals, mut saved_at) = (0, None);
        loop {
            if let Some(stream) = first.take().or_else(|| self.connect().ok()) {
                refusals += 1;
                while self.receive(&stream).inspect_err(|it| self.keep_unread(it)).is_ok() {
                    (refusals, saved_at) = (0, None);
                }
                self.disconnect();
                if refusals >= REFUSALS_OF_A_FULL_AGENT {
                    self.follow_files(&mut saved_at);
                }
            } else {
                refusals = 0;
            }
            thread::sleep(RECONNECT_EVERY);
        }
    }

    /// The kernel gives this error only if the agent has closed the connection with bytes unread.
    fn keep_unread(&self, error: &io::Error) {
        let last = self.state().connection.as_mut().map(|it| std::mem::take(&mut it.last_counts));
        if error.kind() == io::ErrorKind::ConnectionReset
            && let Some(counts) = last.filter(|it| !it.is_empty())
        {
            self.arguments.link.leave_unsent(&counts);
        }
    }

    /// An agent that has no room for this server still keeps the files current.
    fn follow_files(&self, saved_at: &mut Option<[Option<SystemTime>; 2]>) {
        let link = &self.arguments.link;
        if saved_at.replace(link.saved_at()) != *saved_at
            && let Some(edition) = link.saved_table(None)
        {
            let state = &mut *self.state();
            (state.edition, state.chosen) = (edition.after(&state.edition), false);
            self.publish(state);
        }
    }

    /// Obeys one message.
    fn receive(&self, stream: &UnixStream) -> io::Result<()> {
        let (message, serial) = ToSidecar::read(stream)?;

        let state = &mut *self.state();
        let connection = state.connection.as_mut().expect("only this thread disconnects");
        if !std::mem::replace(&mut connection.is_linked, true) {
            self.mailbox.set_linked(true);
        }
        match message {
            ToSidecar::Table { table, chosen } => {
                (state.edition, state.chosen) =
                    (Edition { serial, table }.after(&state.edition), chosen);
                self.publish(state);
            }
            ToSidecar::WantTranscript => {
                connection.wants_transcript = true;
                self.mailbox.ring();
            }
            ToSidecar::Answer { submitted } => {
                self.close(
                    connection.reporting.take().ok_or(io::ErrorKind::InvalidData)?,
                    submitted,
                );
            }
            ToSidecar::Searching => {
                if let Some(report) = connection.reporting.take() {
                    self.mailbox.mark_taken(report.slot);
                    connection.searching.push(Sent { turn: Some(report.at.elapsed()), ..report });
                }
                self.mailbox.ring();
            }
            ToSidecar::Searched { name, submitted } => {
                // A second report of one name gets no long search, so it is answered first.
                let nth = connection.searching.iter().rposition(|it| it.name == name);
                let report = nth.map(|nth| connection.searching.remove(nth));
                self.close(report.ok_or(io::ErrorKind::InvalidData)?, submitted);
            }
        }
        Ok(())
    }

    fn close(&self, report: Sent, submitted: bool) {
        if !submitted {
            let turn = report.turn.unwrap_or_else(|| report.at.elapsed());
            self.mailbox.release(report.slot, turn * FUTILE_REPORT_BACKOFF);
        }
        self.mailbox.free(report.slot);
        self.mailbox.ring();
    }

    /// Returns once the server has ended, and the agent has answered its reports.
    ///
    /// A report keeps its slot until it is answered, so an agent that restarts is sent it again.
    fn serve_mailbox(&self) {
        let (mut last_slot, mut executable, mut workers) = (0, Executable::new(), Workers::new());
        let (mut unfinished_since, mut unsent) = ([None; REPORTS], None);
        loop {
            let (rings, has_ended) = (self.mailbox.rings(), self.mailbox.has_server_ended());
            let awaits_crash = self.mailbox.settle_crashes();
            self.free_abandoned_slots(&mut unfinished_since);
            let (stream, mut messages) = self.news(&mut last_slot);
            if messages.iter().any(|it| !counts_in(it).is_empty()) {
                unsent.take().into_iter().for_each(Unsent::withdraw);
            }
            if has_ended && unsent.is_none() && self.mailbox.has_new_counts() {
                unsent = self.arguments.link.leave_unsent(&self.mailbox.untold_counts());
                // With no file, their only chance is that a stuck agent wakes.
                if unsent.is_none() && stream.is_some() {
                    messages.push(ToAgent::Counts(self.mailbox.new_counts()));
                }
            }
            let is_done = has_ended
                && !self.mailbox.has_report()
                && !self.mailbox.has_crash()
                && !self.mailbox.has_new_counts();
            // The agent then closes the connection, and the next one names the new program.
            let is_replaced = self.follow_execution(&mut executable, &mut workers);
            messages.extend((is_done || is_replaced).then_some(ToAgent::Ended));
            let stream = stream.or_else(|| {
                Some(self.state().connection.as_ref().filter(|_| is_replaced)?.stream.clone())
            });
            if let Some(stream) = stream {
                if let Some(last) = messages.last()
                    && let Some(connection) = &mut self.state().connection
                    && Arc::ptr_eq(&connection.stream, &stream)
                {
                    connection.last_counts = counts_in(last).into();
                }
                // If this fails, the other thread's read fails too, and that thread connects again.
                let send = |message| stream.as_ref().write_all(&link::frame(message));
                messages.iter().try_for_each(send).ok();
            }
            if is_done {
                return;
            }
            thread::sleep(PAUSE_BETWEEN_ROUNDS);
            // Nothing rings when the agent has read its messages, and a restart of the unit may be waiting.
            self.mailbox
                .wait(rings, if has_ended || awaits_crash { RECONNECT_EVERY } else { TICK });
        }
    }

    /// Returns whether the server has become another program.
    fn follow_execution(&self, executable: &mut Executable, workers: &mut Workers) -> bool {
        let State { armed, identity, .. } = *self.state();
        let new = executable
            .changed(armed.pid, &self.arguments.link.worker)
            .filter(|&it| it != identity.program);
        let is_unprotected = executable.is_unprotected || workers.has_unarmed(armed.pid);
        self.state().is_unprotected = is_unprotected;
        new.inspect(|&program| self.state().identity = Identity { program, libraries: None })
            .is_some()
    }

    fn free_abandoned_slots(&self, unfinished_since: &mut [Option<Instant>; REPORTS]) {
        for (slot, is_unfinished) in self.mailbox.unfinished().into_iter().enumerate() {
            let since = &mut unfinished_since[slot];
            *since = is_unfinished.then(|| since.unwrap_or_else(Instant::now));
            if since.take_if(|since| since.elapsed() > ABANDONED_AFTER).is_some() {
                self.mailbox.free(slot);
            }
        }
    }

    /// What the agent has not been told. The mailbox is read without the lock, which arming needs.
    fn news(&self, last_slot: &mut usize) -> (Option<Arc<UnixStream>>, Vec<ToAgent>) {
        let mut messages = Vec::new();
        let mut state = self.state();
        state.armed.pid = self.mailbox.main_process(state.armed.pid);
        self.mailbox.follow_daemon(state.armed.pid);
        let State { armed, connection, is_unprotected, .. } = &mut *state;
        let armed =
            if *is_unprotected { Armed { pid: armed.pid, ..Armed::default() } } else { *armed };
        let Some(connection) = connection.as_mut().filter(|it| it.is_linked) else {
            return (None, messages);
        };
        let is_first = connection.told.is_none();
        if connection.told.replace(armed) != Some(armed) {
            messages.push(ToAgent::Armed(armed));
        }
        let is_new = |(slot, _): &_| connection.searching.iter().all(|it| it.slot != *slot);
        if connection.reporting.is_none()
            && let Some((slot, fault)) = self.mailbox.reports_after(*last_slot).find(is_new)
        {
            (*last_slot, connection.reporting) =
                (slot, Some(Sent { slot, name: fault.name, at: Instant::now(), turn: None }));
            messages.push(ToAgent::Report(fault));
        }
        let wanted =
            connection.reporting.filter(|_| std::mem::take(&mut connection.wants_transcript));
        connection.told_alive_at.take_if(|at| at.elapsed() >= SIGN_OF_LIFE_EVERY);
        let owes_sign_of_life = connection.told_alive_at.is_none();
        connection.told_alive_at.get_or_insert_with(Instant::now);
        if let Some(key) = owes_sign_of_life.then(|| self.mailbox.take_slowing_key())
            && std::mem::replace(&mut connection.told_slowing_key, key) != key
        {
            messages.push(ToAgent::Slowed(key));
        }
        let (stream, pid) = (connection.stream.clone(), armed.pid);
        drop(state);

        messages.extend(wanted.map(|it| ToAgent::Transcript(self.mailbox.transcript(it.slot))));
        if is_first {
            messages.extend(self.arguments.link.take_unsent());
        }
        // A stuck agent is likely to be killed, with all that it has not read. So counts wait in the mailbox.
        if has_read_all(&stream) {
            if owes_sign_of_life && processes::can_detect(pid) {
                messages.push(ToAgent::Counts(Vec::new()));
            }
            messages.extend(self.mailbox.take_crashes().into_iter().map(ToAgent::Crash));
            let counts = self.mailbox.new_counts();
            messages.extend((!counts.is_empty()).then_some(ToAgent::Counts(counts)));
        }
        (Some(stream), messages)
    }
}
