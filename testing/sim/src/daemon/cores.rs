//! Cores that all machines share, as they do in the lab. Without them a host's work takes no time.
//!
//! Each event waits in its thread's inbox. A free core goes to the thread that has had least for its weight,
//! for one slice. The costs are rough, and are taken from profiles of the lab (`journal/decisions/bounded-work.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cordon_host::{Action, Host, Message};
use cordon_ledger::{HostId, Time, encode};
use rustc_hash::FxHashSet;

use super::{Event, Task};
use crate::{Verdict, World, ms};

const SLICE: Time = ms(3);
pub(crate) const WAKING: Time = Time::from_micros(60);
/// At each end.
pub(crate) const DATAGRAM: Time = Time::from_micros(8);
const DATAGRAM_BYTES: usize = 1150;
/// For the first message between two hosts, at both ends together.
const LINK_KEYS: Time = Time::from_micros(100);
pub(crate) const CERTIFICATE: Time = Time::from_micros(300);
pub(crate) const REPLAY: Time = ms(3);
/// The kernel's weights for an ordinary host, one that races a deadline, and a member.
const WEIGHTS: [u32; 3] = [1, 3, 28];
/// A socket's buffer holds about this many messages, and drops the rest.
const INBOX_MAX: usize = 4096;

/// What the fleet has done on its shared cores.
#[derive(Clone, Debug, Default)]
pub struct Work {
    pub time: Time,
    pub replays: usize,
    /// By the kind of message. Only intake's kinds are told apart.
    pub datagrams: BTreeMap<&'static str, usize>,
    /// The messages of gossip that the crowd has sent meanwhile, if there is one.
    pub crowd: BTreeMap<&'static str, usize>,
}

/// Each machine has an engine, and a worker for its replays.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ThreadId {
    machine: usize,
    is_worker: bool,
}

#[derive(Default)]
struct Thread {
    /// The results of workers, and messages between members, which have sockets of their own.
    first: VecDeque<Event>,
    inbox: VecDeque<Event>,
    /// As in the agent, an ordinary host's timers fire once it has read its socket.
    ticks: Vec<Event>,
    /// The time that it has had, divided by its weight.
    had: Time,
    /// Whether it is running or waits for a core.
    is_awake: bool,
}

impl Thread {
    fn next(&mut self) -> Option<Event> {
        self.first.pop_front().or_else(|| self.inbox.pop_front())
    }
}

#[derive(Default)]
pub(crate) struct Cores {
    idle: usize,
    threads: BTreeMap<ThreadId, Thread>,
    runnable: BTreeSet<(Time, ThreadId)>,
    /// What the last thread to get a core had had. One that wakes counts as having had no less.
    floor: Time,
    linked: FxHashSet<(HostId, HostId)>,
    work: Work,
}

impl Cores {
    fn thread(&mut self, id: ThreadId) -> &mut Thread {
        self.threads.entry(id).or_default()
    }

    fn post(&mut self, id: ThreadId, event: Event, is_among_members: bool) {
        let thread = self.threads.entry(id).or_default();
        match event {
            Event::Task { task: Task::Tick, .. } => thread.ticks.push(event),
            Event::Packet { .. } if !is_among_members => {
                thread.inbox.extend((thread.inbox.len() < INBOX_MAX).then_some(event))
            }
            _ => thread.first.push_back(event),
        }
        if !std::mem::replace(&mut thread.is_awake, true) {
            thread.had = thread.had.max(self.floor);
            self.runnable.insert((thread.had, id));
        }
    }

    pub fn charge(&mut self, host: HostId, action: &Action) {
        self.work.time += match action {
            Action::Send { to, message } => {
                let kind = match message {
                    Message::Intake(message) => message.into(),
                    Message::Gossip(_) => "gossip",
                    Message::Committee(_) => "committee",
                    _ => "other",
                };
                let sent = to.len() * datagrams(message);
                *self.work.datagrams.entry(kind).or_default() += sent;
                let new = to.iter().filter(|&&it| self.linked.insert((it.min(host), it.max(host))));
                DATAGRAM * sent as u32 + LINK_KEYS * new.count() as u32
            }
            Action::Enforce(_) | Action::Install(_) => CERTIFICATE,
            _ => Time::ZERO,
        };
    }
}

fn datagrams(message: &Message) -> usize {
    encode(message).len().div_ceil(DATAGRAM_BYTES)
}

impl World {
    /// From now on all hosts run on this many cores.
    pub fn share_cores(&mut self, cores: usize) {
        self.cores = Some(Cores { idle: cores, ..Cores::default() });
    }

    /// Every link's keys must be derived again.
    pub(crate) fn forget_links(&mut self) {
        self.cores().linked.clear();
    }

    /// The work since the last call.
    pub fn take_work(&mut self) -> Work {
        std::mem::take(&mut self.cores().work)
    }

    fn cores(&mut self) -> &mut Cores {
        self.cores.as_mut().expect("the cores are shared")
    }

    pub(super) fn wait_for_core(&mut self, machine: usize, event: Event) -> Verdict {
        let is_worker = matches!(event, Event::Task { task: Task::Replayed { .. }, .. });
        let committee = self.chain().committee();
        let is_among_members = committee.has(self.machines[machine].host)
            && matches!(event, Event::Packet { from, .. } if committee.has(from));
        self.cores().post(ThreadId { machine, is_worker }, event, is_among_members);
        self.use_idle_cores()
    }

    pub(super) fn end_slice(&mut self, id: ThreadId) -> Verdict {
        let cores = self.cores();
        if id.is_worker
            && let Some(replayed) = cores.thread(id).next()
        {
            cores.post(ThreadId { is_worker: false, ..id }, replayed, false);
        }
        let thread = cores.threads.entry(id).or_default();
        thread.is_awake = thread.first.len() + thread.inbox.len() + thread.ticks.len() > 0;
        cores.runnable.extend(thread.is_awake.then_some((thread.had, id)));
        cores.idle += 1;
        self.use_idle_cores()
    }

    fn use_idle_cores(&mut self) -> Verdict {
        while let cores @ Cores { idle: 1.., .. } = self.cores()
            && let Some((had, id)) = cores.runnable.pop_first()
        {
            let before = cores.work.time;
            (cores.idle, cores.floor) = (cores.idle - 1, cores.floor.max(had));
            cores.work.time += if id.is_worker { REPLAY } else { WAKING };
            cores.work.replays += usize::from(id.is_worker);
            let host = self.machines[id.machine].host;
            let is_member = self.chain().committee().has(host);
            if !id.is_worker {
                self.run_engine(id, before + SLICE, is_member)?;
            }
            let is_awaited = self.host(host).is_some_and(Host::is_racing_a_deadline);
            let weight = WEIGHTS[if is_member { 2 } else { is_awaited.into() }];
            let took = self.cores().work.time - before;
            self.cores().thread(id).had += took / weight;
            self.schedule(self.now + took, Event::SliceEnds(id));
        }
        Ok(())
    }

    fn run_engine(&mut self, id: ThreadId, until: Time, is_member: bool) -> Verdict {
        while self.cores().work.time < until
            && let Some(event) = self.cores().thread(id).next()
        {
            if let Event::Packet { message, .. } = &event {
                self.cores().work.time += DATAGRAM * datagrams(message) as u32;
            }
            self.handle_at(id.machine, event)?;
        }
        let thread = self.cores().thread(id);
        if is_member || thread.inbox.is_empty() {
            let ticks = std::mem::take(&mut thread.ticks);
            ticks.into_iter().try_for_each(|tick| self.handle_at(id.machine, tick))?;
        }
        Ok(())
    }
}
