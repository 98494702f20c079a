//! Cuts a detector's recording down to what its fault needs.
//!
//! The recording holds other clients' plaintext, and the result goes to other hosts. So an event of any
//! connection but the faulting one stays only if a replay without it has failed to fault.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use cordon_native::{Abstention, BugName, Clock, Event, Fault, Transcript, Verdict};

use crate::Sandbox;
use crate::sandbox::{Progress, is_answer};

/// The most processor time for one replay.
const REPLAY_PROCESSOR_MAX: Duration = Duration::from_secs(1);
/// The replays that the faulting connection's own events get however slow the host is. An attacker who sends
/// one byte at a time must not be able to delay the report for long.
const OWN_REPLAYS_MAX: usize = 24;
/// The events that those leave untried get the rest of the first such share of the time, on up to this many threads.
const SIFTING_SHARES: u32 = 50;
const SIFTING_THREADS_MAX: usize = 4;
/// A shorter pause between two reads may be only the time that a busy server took.
const REQUEST_GAP_NS: u64 = 10_000_000;
/// More reads than this between two needed ones are probably pieces of one request, and are tried last.
const READS_TRIED_SINGLY_MAX: usize = 8;

/// A client with more events than this is replayed only if the fault does not come without it.
const QUIET_EVENTS_MAX: usize = 32;
/// How many events before a dial may be the request that caused it. Other threads' can come between.
const CALLERS_MAX: usize = 8;

/// Whose events a search may keep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clients {
    /// It gives up after one replay, unless the last client's input faults by itself.
    Last,
    Any,
}

/// Whose an event is. Time belongs to nobody.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Nobody,
    Connection(u32),
    Peer(u32),
}

/// Positions in the recording, in order.
type Kept = Vec<usize>;

/// The deadline has passed, or the sandbox cannot run.
struct GaveUp;

enum Trial {
    /// The fault came, by the time that the server had been given this event.
    Reproduced(usize),
    /// This event stopped the server in some other way.
    StoppedBy(usize),
    Failed,
}

struct Search<'a> {
    sandbox: &'a Sandbox,
    events: &'a [Event],
    owners: Vec<Owner>,
    clock: Clock,
    is_wanted: &'a (dyn Fn(&Fault) -> bool + Sync),
    deadline: Instant,
    /// The positions of the events that the server has answered in some replay.
    answered: Mutex<BTreeSet<usize>>,
}

/// Returns `None` if the fault does not come again, or if the deadline passes while the transcript may
/// still hold something of another client's that the fault does not need. A far access does not count.
pub fn minimise(
    sandbox: &Sandbox,
    recording: &Transcript,
    name: BugName,
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    minimise_for(sandbox, recording, &|fault| fault.name == name && !fault.far, clients, deadline)
}

pub(crate) fn minimise_for(
    sandbox: &Sandbox,
    recording: &Transcript,
    is_wanted: &(dyn Fn(&Fault) -> bool + Sync),
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    let events = &with_prompt_answers(&recording.events);
    let (owners, clock, answered) = (owners(events), Clock::default(), Mutex::default());
    let mut search = Search { sandbox, events, owners, clock, is_wanted, deadline, answered };
    let kept = search.run(recording.clock, clients).ok()??;
    Some(search.transcript(&kept).0)
}

/// The last client's input by itself, with no clock and no random bytes.
pub fn last_client(recording: &Transcript) -> Transcript {
    let events = plain_events_of_last(&recording.events).map(|at| recording.events[at].clone());
    Transcript { clock: Clock::default(), events: events.collect() }
}

fn plain_events_of_last(events: &[Event]) -> impl Iterator<Item = usize> {
    let owners = owners(events);
    let last = owners.iter().copied().rfind(|owner| *owner != Owner::Nobody);
    (0..events.len())
        .filter(move |at| Some(owners[*at]) == last && !matches!(events[*at], Event::Random { .. }))
}

/// A live server takes time to get from a request to its dial, and a replay takes none. So dials and
/// random bytes move ahead of the pauses before them.
fn with_prompt_answers(events: &[Event]) -> Vec<Event> {
    let is_pause = |event: &Event| matches!(event, Event::Pause { .. });
    let mut events = events.to_vec();
    for run in events.chunk_by_mut(|_, next| is_pause(next) || is_answer(next)) {
        run.sort_by_key(is_pause);
    }
    events
}

/// Random bytes belong to the client whose event made the server ask for them.
fn owners(events: &[Event]) -> Vec<Owner> {
    let mut last = Owner::Nobody;
    let owner = |event: &Event| {
        last = match event {
            Event::Open { connection, .. }
            | Event::Dial { connection, .. }
            | Event::Data { connection, .. }
            | Event::Close { connection } => Owner::Connection(*connection),
            Event::Datagram { peer, .. } => Owner::Peer(*peer),
            Event::Pause { .. } => Owner::Nobody,
            Event::Random { .. } => last,
        };
        last
    };
    events.iter().map(owner).collect()
}

fn without(kept: &[usize], events: &[usize]) -> Kept {
    let gone = BTreeSet::from_iter(events);
    kept.iter().copied().filter(|it| !gone.contains(it)).collect()
}

impl Search<'_> {
    fn answered(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.answered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run(&mut self, clock: Clock, clients: Clients) -> Result<Option<Kept>, GaveUp> {
        let (began, mut recent) = (Instant::now(), Vec::new());
        let mut seen = BTreeSet::from([Owner::Nobody]);
        recent.extend(self.owners.iter().rev().copied().filter(|owner| seen.insert(*owner)));
        if recent.is_empty() {
            return Ok(None);
        }

        // Most attacks are one connection, whatever the time and the random bytes.
        let mut kept: Kept = plain_events_of_last(self.events).collect();
        if !self.reproduces(&kept)? {
            if clients == Clients::Last {
                return Ok(None);
            }
            self.clock = clock;
            let Some(found) = self.find_company(&recent)? else { return Ok(None) };
            kept = found;
            self.drop_others(&mut kept)?;
        }
        // The attacker decides how long the rest takes, so running out of time must not stop the report.
        if !matches!(self.drop_own(&mut kept), Ok(true)) {
            self.deadline = began + self.deadline.saturating_duration_since(began) / SIFTING_SHARES;
            // A server may read a request's length apart from its body.
            _ = (1..=2).try_for_each(|width| self.sift(&mut kept, width));
        }
        Ok(Some(kept))
    }

    fn events_of(&self, owners: &[Owner]) -> impl Iterator<Item = usize> {
        let owners: BTreeSet<_> = owners.iter().copied().collect();
        (0..self.events.len()).filter(move |at| owners.contains(&self.owners[*at]))
    }

    /// Tries the likeliest and cheapest sets of clients first.
    fn find_company(&self, recent: &[Owner]) -> Result<Option<Kept>, GaveUp> {
        let last = recent[0];
        let is_dial = |at: &usize| matches!(self.events[*at], Event::Dial { .. });
        let before_dial = &self.owners[..self.events_of(&[last]).find(is_dial).unwrap_or(0)];
        let callers = before_dial.iter().rev().filter(|owner| **owner != Owner::Nobody);
        let mut sets: Vec<_> =
            callers.take(CALLERS_MAX).map(|caller| vec![last, *caller]).collect();

        let mut counts = BTreeMap::<_, usize>::new();
        self.owners.iter().for_each(|owner| *counts.entry(*owner).or_default() += 1);
        let is_quiet = |owner: &Owner| *owner == last || counts[owner] <= QUIET_EVENTS_MAX;
        sets.extend([recent.iter().copied().filter(is_quiet).collect(), recent.to_vec()]);
        sets.dedup();
        sets.iter().find_map(|set| self.widen(set).transpose()).transpose()
    }

    /// Adds clients, the most recent first, until the fault comes. The recording may hold earlier attacks,
    /// which the live server survived, so an event that stops the replay is left out from then on.
    fn widen(&self, recent: &[Owner]) -> Result<Option<Kept>, GaveUp> {
        let mut left_out = BTreeSet::new();
        let found = self.widen_without(recent, &mut left_out)?;
        if found.is_some() || left_out.is_empty() {
            return Ok(found);
        }
        // Such an attack may have come in pieces, of which the first would garble its client's next request.
        let stops: BTreeMap<_, _> = left_out.iter().map(|at| (self.owners[*at], *at)).collect();
        let is_before_stop =
            |at: &usize| stops.get(&self.owners[*at]).is_some_and(|stop| at < stop);
        left_out.extend((0..self.events.len()).filter(|at| is_before_stop(at) && !self.opens(*at)));
        self.widen_without(recent, &mut left_out)
    }

    fn widen_without(
        &self,
        recent: &[Owner],
        left_out: &mut BTreeSet<usize>,
    ) -> Result<Option<Kept>, GaveUp> {
        let mut count = 1;
        loop {
            let owners = [&recent[..count], &[Owner::Nobody]].concat();
            let mut kept: Kept =
                self.events_of(&owners).filter(|at| !left_out.contains(at)).collect();
            match self.trial(&kept)? {
                Trial::Reproduced(last) => {
                    kept.retain(|at| *at <= last);
                    return Ok(Some(kept));
                }
                // Without its last event, the recording cannot be expected to fault.
                Trial::StoppedBy(at) if Some(&at) != kept.last() => _ = left_out.insert(at),
                _ if count == recent.len() => return Ok(None),
                _ => count = recent.len().min(count * 4),
            }
        }
    }

    fn faulting_owner(&self, kept: &Kept) -> Option<Owner> {
        kept.iter().rev().map(|at| self.owners[*at]).find(|owner| *owner != Owner::Nobody)
    }

    /// Drops whole clients, the clock, and then single events, until nothing more can go.
    fn drop_others(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        let mut clients = BTreeMap::<_, Kept>::new();
        kept.iter().for_each(|at| clients.entry(self.owners[*at]).or_default().push(*at));
        self.reduce(kept, clients.into_values().collect(), &mut (0..usize::MAX))?;

        let clock = std::mem::take(&mut self.clock);
        if clock != self.clock && !self.reproduces(kept)? {
            self.clock = clock;
        }
        let own = self.faulting_owner(kept);
        // Pauses that have become neighbours are played as one, so they go or stay as one.
        let runs = kept.chunk_by(|one, next| self.is_pause(*one) && self.is_pause(*next));
        let parts = runs.filter(|run| Some(self.owners[run[0]]) != own && !self.opens(run[0]));
        self.reduce(kept, parts.map(<[_]>::to_vec).collect(), &mut (0..usize::MAX))
    }

    /// A connection from a proxy carries many clients' requests, so its earlier events should go too.
    ///
    /// A server may take one request in dozens of reads. So reads with no reply or pause between them go
    /// as one, or else from either end, in case they are requests that need no reply. A few are each tried.
    /// Returns whether that was all of them.
    fn drop_own(&self, kept: &mut Kept) -> Result<bool, GaveUp> {
        let goes_on = |at: &usize, next: &usize| self.is_one_request(*at, *next);
        let (events, mut has_tried_all) = (self.own_events(kept), true);
        let mut requests = Vec::from_iter(events.chunk_by(goes_on).map(<[_]>::to_vec));
        let replays = &mut (0..OWN_REPLAYS_MAX);
        if requests.len() > 1 {
            self.reduce(kept, requests.clone(), replays)?;
        }
        requests.retain(|request| kept.binary_search(&request[0]).is_ok());
        for mut reads in requests.into_iter().filter(|it| it.len() > 1) {
            // The last event of all is the one that faults.
            reads.retain(|at| Some(at) != events.last());
            let mut rest = self.trim(kept, reads, replays)?;
            rest.reverse();
            let between = self.trim(kept, rest, replays)?;
            if between.len() <= READS_TRIED_SINGLY_MAX {
                self.reduce(kept, between.into_iter().map(|at| vec![at]).collect(), replays)?;
            } else {
                has_tried_all = false;
            }
        }
        Ok(has_tried_all)
    }

    fn own_events(&self, kept: &Kept) -> Kept {
        let own = self.faulting_owner(kept);
        kept.iter()
            .copied()
            .filter(|at| Some(self.owners[*at]) == own && !self.opens(*at))
            .collect()
    }

    /// Tries without each run of `width` of the faulting connection's events. One that equals a needed run
    /// gives away nothing more, and so stays untried.
    fn sift(&self, kept: &mut Kept, width: usize) -> Result<(), GaveUp> {
        let threads =
            thread::available_parallelism().map_or(1, usize::from).min(SIFTING_THREADS_MAX);
        let contents = |run: &[usize]| Vec::from_iter(run.iter().map(|at| &self.events[*at]));
        let mut needed = Vec::new();
        loop {
            let own = self.own_events(kept);
            let untried = own.windows(width).filter(|run| !needed.contains(&contents(run)));
            let runs = Vec::from_iter(untried.take(threads));
            if runs.is_empty() {
                return Ok(());
            }
            let are_spare: Result<Vec<_>, _> = thread::scope(|scope| {
                let begin = |rest: Kept| {
                    thread::Builder::new().spawn_scoped(scope, move || self.reproduces(&rest))
                };
                let trials = Vec::from_iter(runs.iter().map(|run| begin(without(kept, run))));
                trials
                    .into_iter()
                    .map(|it| it.ok().and_then(|it| it.join().ok()).ok_or(GaveUp)?)
                    .collect()
            });
            let mut spare = None;
            for (run, is_spare) in runs.into_iter().zip(are_spare?) {
                match is_spare {
                    true => spare = spare.or(Some(run)),
                    false => needed.push(contents(run)),
                }
            }
            if let Some(run) = spare {
                *kept = without(kept, run);
                let later = own.iter().copied().filter(|at| *at > run[width - 1]);
                self.trim(kept, later.collect(), &mut (0..usize::MAX))?;
            }
        }
    }

    /// Drops `reads` in their order until one is needed, and returns those after it.
    fn trim(
        &self,
        kept: &mut Kept,
        mut reads: Kept,
        replays: &mut Range<usize>,
    ) -> Result<Kept, GaveUp> {
        let mut step = 1;
        while step > 0 {
            if step <= reads.len() && self.try_without(kept, &reads[..step], replays)? {
                reads.drain(..step);
                step *= 2;
            } else {
                step /= 2;
            }
        }
        Ok(reads.into_iter().skip(1).collect())
    }

    fn is_one_request(&self, read: usize, next: usize) -> bool {
        let pause_ns = |event: &Event| if let Event::Pause { ns } = event { *ns } else { 0 };
        let gap_ns = self.events[read..next].iter().map(pause_ns).fold(0, u64::saturating_add);
        [read, next].iter().all(|at| matches!(self.events[*at], Event::Data { .. }))
            && gap_ns < REQUEST_GAP_NS
            && !self.answered().contains(&read)
    }

    /// Takes some events out of `kept` if the fault comes without them. That uses up one of `replays`.
    fn try_without(
        &self,
        kept: &mut Kept,
        events: &[usize],
        replays: &mut Range<usize>,
    ) -> Result<bool, GaveUp> {
        replays.next().ok_or(GaveUp)?;
        let rest = without(kept, events);
        let reproduces = self.reproduces(&rest)?;
        if reproduces {
            *kept = rest;
        }
        Ok(reproduces)
    }

    /// Delta debugging: removes ever smaller runs of `parts`, until no single one can be removed.
    fn reduce(
        &self,
        kept: &mut Kept,
        mut parts: Vec<Kept>,
        replays: &mut Range<usize>,
    ) -> Result<(), GaveUp> {
        let mut size = parts.len().div_ceil(2);
        while !parts.is_empty() {
            let (mut at, mut removed_late) = (0, false);
            while at < parts.len() {
                let run = at..parts.len().min(at + size);
                if self.try_without(kept, &parts[run.clone()].concat(), replays)? {
                    parts.drain(run);
                    // A part that had to stay earlier in this pass may have been needed only by these.
                    removed_late |= at > 0;
                } else {
                    at += size;
                }
            }
            if size == 1 && !removed_late {
                break;
            }
            size = size.div_ceil(2);
        }
        Ok(())
    }

    fn is_pause(&self, at: usize) -> bool {
        matches!(self.events[at], Event::Pause { .. })
    }

    fn opens(&self, at: usize) -> bool {
        matches!(self.events[at], Event::Open { .. } | Event::Dial { .. })
    }

    /// Also returns the position in the recording of each event.
    fn transcript(&self, kept: &[usize]) -> (Transcript, Kept) {
        let (mut events, mut positions) = (Vec::new(), Vec::new());
        for &at in kept {
            if let (Some(Event::Pause { ns: total }), Event::Pause { ns }) =
                (events.last_mut(), &self.events[at])
            {
                *total = total.saturating_add(*ns);
                positions.pop();
            } else {
                events.push(self.events[at].clone());
            }
            positions.push(at);
        }
        (Transcript { clock: self.clock, events }, positions)
    }

    fn reproduces(&self, kept: &[usize]) -> Result<bool, GaveUp> {
        Ok(matches!(self.trial(kept)?, Trial::Reproduced(_)))
    }

    fn trial(&self, kept: &[usize]) -> Result<Trial, GaveUp> {
        let left = self.deadline.checked_duration_since(Instant::now()).ok_or(GaveUp)?;
        let (transcript, positions) = self.transcript(kept);
        let cpu = left.min(REPLAY_PROCESSOR_MAX);
        let (verdict, Progress { played, answered }) =
            self.sandbox.replay_with_progress(&transcript, cpu);
        self.answered().extend(answered.into_iter().map(|nth| positions[nth]));
        let last = played.checked_sub(1).and_then(|nth| positions.get(nth)).copied();
        Ok(match verdict {
            Verdict::Faulted(faults) if faults.iter().any(self.is_wanted) => {
                Trial::Reproduced(last.unwrap_or(usize::MAX))
            }
            Verdict::Abstained(Abstention::Unavailable) => return Err(GaveUp),
            // A replay that was cut short does not show that what it lacked is needed.
            Verdict::Abstained(Abstention::OverBudget) if cpu < REPLAY_PROCESSOR_MAX => {
                return Err(GaveUp);
            }
            _ => last.map_or(Trial::Failed, Trial::StoppedBy),
        })
    }
}
