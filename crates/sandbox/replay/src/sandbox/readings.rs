//! The transcripts that a raw request stands for.
//!
//! Its bytes say neither where and how they arrive, nor how long their client waits. A client that leaves soon
//! misses a fault behind a long wait. One that stays is dropped by the idle time-out of a server that
//! reads to the end of the stream. So a request is clean only if each reading of it is.

use std::io;
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use bytes::Bytes;
use cordon_native::{Abstention, BugName, Event, Transcript, Verdict};

use super::player::{Ending, Outlook, lingering};
use super::sessions::Shortcut;
use super::{End, Judged, Lack, Outcome, Sandbox, Snapshot, Stop, at_least, judge};
use crate::Bundle;
use crate::bundle::TLS_HANDSHAKE;

/// A patient client's first pause. Each is four times the last, up to a day. A pause ends one wait of a
/// chain, because the next begins only after it.
const PAUSE_FIRST_S: u64 = 4;
const PAUSE_MAX_S: u64 = 24 * 60 * 60;
/// How many pauses it tries, in turn, while the server keeps answering.
const PAUSES: [usize; 4] = [16, 64, 256, 1024];
/// A periodic timer never runs out, so a server that says nothing for this many pauses has finished.
const SILENT_PAUSES: usize = 12;
const PROBE_PROCESSOR: Duration = Duration::from_secs(1);

/// An address at which a server takes clients, by its position in a transcript.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Entrance {
    /// `habit` is how it parts with a client that sends only an empty line.
    Listener {
        position: u16,
        takes_tls: bool,
        habit: Parting,
    },
    Datagrams {
        position: u16,
    },
}

/// What a server does once its client has left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Parting {
    Usual,
    /// It keeps the connection, so it may be waiting in the middle of the request.
    Holds,
    /// It ends, as any client of a shutdown port makes it do.
    Ends,
}

impl Parting {
    fn of(outcome: &Outcome) -> Self {
        match outcome.stop {
            None if outcome.outlook.is_stuck => Self::Holds,
            Some(Stop::Ended) if !outcome.heard.has_met_limit() => Self::Ends,
            _ => Self::Usual,
        }
    }
}

impl Entrance {
    /// Whether the server has ended, as it does for any client here.
    pub(crate) fn ends_by_habit(self, outcome: &Outcome) -> bool {
        self.has_habit(Parting::Ends)
            && Parting::of(outcome) == Parting::Ends
            && at_least(&outcome.heard.lacks, Lack::Asked).is_empty()
            && outcome.heard.faults.is_empty()
    }

    fn is_stuck(self, outcome: &Outcome) -> bool {
        Parting::of(outcome) == Parting::Holds && !self.has_habit(Parting::Holds)
    }

    fn has_habit(self, parting: Parting) -> bool {
        matches!(self, Self::Listener { habit, .. } if habit == parting)
    }

    /// For TLS the request is plaintext, unless it begins with a handshake.
    pub(crate) fn transcript_of(self, bytes: Bytes) -> Transcript {
        let events = match self {
            Self::Listener { position, takes_tls, .. } => {
                let tls = takes_tls && bytes.first() != Some(&TLS_HANDSHAKE);
                let open = Event::Open { connection: 0, listener: position, tls };
                vec![open, Event::Data { connection: 0, bytes }]
            }
            Self::Datagrams { position } => {
                vec![Event::Datagram { peer: 0, listener: position, bytes }]
            }
        };
        Transcript { events, ..Transcript::default() }
    }
}

/// Finds a server's entrances. A connection that claims to be TLS shows whether a listener takes that.
pub(crate) fn entrances(snapshot: &Snapshot) -> io::Result<Vec<Entrance>> {
    let probe = |position| {
        let probe = Entrance::Listener { position, takes_tls: true, habit: Parting::Usual };
        match snapshot.replay(&probe.transcript_of(Bytes::from_static(b"\n")), PROBE_PROCESSOR)? {
            Outcome { stop: Some(Stop::Failed(cause)), .. } => Err(cause),
            outcome => Ok(outcome),
        }
    };
    let first = probe(0)?;
    let listener = |&position: &u16| {
        let later = (position != 0).then(|| probe(position)).transpose()?;
        let probed = later.as_ref().unwrap_or(&first);
        Ok(Entrance::Listener {
            position,
            takes_tls: probed.heard.plaintext,
            habit: Parting::of(probed),
        })
    };
    let Outlook { listeners, datagram_sockets, .. } = &first.outlook;
    let datagrams = datagram_sockets.iter().map(|&position| Ok(Entrance::Datagrams { position }));
    listeners.iter().map(listener).chain(datagrams).collect()
}

/// Gives `replay` each reading that could end differently from the earlier ones, until it breaks.
/// Otherwise returns whether the server finished with the request.
pub(crate) fn each_reading<T>(
    entrances: &[Entrance],
    request: &Bytes,
    mut replay: impl FnMut(Entrance, &Transcript) -> ControlFlow<T, Outlook>,
) -> ControlFlow<T, bool> {
    let mut hasty = Vec::new();
    for &entrance in entrances {
        let transcript = entrance.transcript_of(request.clone());
        let outlook = replay(entrance, &transcript)?;
        if outlook.has_timed_out {
            let mut leaving = transcript.clone();
            leaving.events.extend([Event::Close { connection: 0 }].into_iter().chain(lingering()));
            replay(entrance, &leaving)?;
        }
        hasty.push((entrance, transcript, outlook));
    }
    let mut has_finished = true;
    for (entrance, transcript, _) in hasty.into_iter().filter(|(.., outlook)| outlook.has_timer) {
        has_finished &= wait_out(transcript, &mut |it| replay(entrance, it))?;
    }
    Continue(has_finished)
}

fn wait_out<T>(
    mut transcript: Transcript,
    replay: &mut impl FnMut(&Transcript) -> ControlFlow<T, Outlook>,
) -> ControlFlow<T, bool> {
    let seconds =
        std::iter::successors(Some(PAUSE_FIRST_S), |last| Some(PAUSE_MAX_S.min(last * 4)));
    let mut pauses = seconds.map(|seconds| Event::Pause { ns: seconds * 1_000_000_000 });
    let request_events = transcript.events.len();
    for count in PAUSES {
        let missing = request_events + count - transcript.events.len();
        transcript.events.extend(pauses.by_ref().take(missing));
        let outlook = replay(&transcript)?;
        if !outlook.has_timer || outlook.silent_events >= SILENT_PAUSES {
            return Continue(true);
        }
    }
    Continue(false)
}

impl Sandbox {
    /// Replays the bytes of one connection or datagram, and returns the transcript that gave the
    /// verdict. `cpu` limits each of the few replays that this takes.
    pub fn replay_raw(&self, request: &Bytes, cpu: Duration) -> (Transcript, Judged) {
        self.judge_readings(request, |it| self.outcome(it, cpu), judge, |it| !self.is_lifted(it))
    }

    /// The same, for the guard. After a refused call, a replay says nothing of what a real server does.
    pub fn screen_raw(&self, request: &Bytes, cpu: Duration) -> (Transcript, Judged) {
        let judge = |bundle: &Bundle, outcome: &Outcome| match outcome
            .refused_in_start_up
            .or(outcome.heard.refused)
        {
            Some(_) => Judged::abstained(Abstention::Inconclusive),
            None => judge(bundle, outcome),
        };
        let replay = |it: &Transcript| {
            self.inquire(it, Ending::Usual, cpu, Shortcut::Never, |it| it.outcome_for_guard())
        };
        match self.judge_readings(request, replay, judge, |it| !self.is_lifted(it)) {
            (transcript, Judged { verdict, .. }) if self.bundle().has_more_than_a_replay() => {
                let faults = if let Verdict::Faulted(it) = verdict { it } else { Vec::new() };
                (transcript, Judged::new(faults, End::default()))
            }
            judged => judged,
        }
    }

    /// Every fault of every reading of a request, if its faulting writes go ahead.
    pub fn survey_raw(&self, request: &Bytes, cpu: Duration) -> Judged {
        self.judge_readings(request, |it| self.outcome_past_writes(it, cpu), judge, |_| false).1
    }

    /// Copies of one client's recording, in which it comes to each other port. A server that listens once for
    /// each processor counts its listeners differently on each machine, so a recorded position may mislead.
    pub fn at_other_ports(&self, recording: &Transcript) -> Vec<Transcript> {
        let moved = |entrance: &Entrance| {
            let mut copy = recording.clone();
            for event in &mut copy.events {
                match (event, *entrance) {
                    (Event::Open { listener, .. }, Entrance::Listener { position, .. })
                    | (Event::Datagram { listener, .. }, Entrance::Datagrams { position }) => {
                        *listener = position
                    }
                    _ => {}
                }
            }
            copy
        };
        let several = self.entrances().filter(|it| it.len() > 1).unwrap_or_default();
        several.iter().map(moved).filter(|it| it != recording).collect()
    }

    fn entrances(&self) -> Option<&[Entrance]> {
        let find =
            || self.0.with_snapshot(entrances).ok().map(|it| self.0.entrances.get_or_init(|| it));
        self.0.entrances.get().or_else(find).map(Vec::as_slice)
    }

    fn is_lifted(&self, name: BugName) -> bool {
        self.0.lifts.get().is_some_and(|is_lifted| is_lifted(name))
    }

    /// Returns the first reading with a fault that `settles` the matter. If there is none, it returns the faults of
    /// them all, with the transcript of the gravest.
    fn judge_readings(
        &self,
        request: &Bytes,
        replay: impl Fn(&Transcript) -> Option<Outcome>,
        judge: fn(&Bundle, &Outcome) -> Judged,
        settles: impl Fn(BugName) -> bool,
    ) -> (Transcript, Judged) {
        let usual = self.bundle().transcript_of(request.clone());
        let unavailable = (usual.clone(), Judged::abstained(Abstention::Unavailable));
        let Some(entrances) = self.entrances() else { return unavailable };
        let (mut gravest, mut all, mut ends) = ((false, false, usual), Vec::new(), Vec::new());
        let (mut has_sent, mut stuck) = (false, Vec::new());
        let flow = each_reading(entrances, request, |entrance, transcript| {
            // A child that another thread is starting may briefly hold a copy of the server's connection.
            let again = |it| if entrance.is_stuck(&it) { replay(transcript) } else { Some(it) };
            let Some(outcome) = replay(transcript).and_then(again) else {
                return Break(unavailable.clone());
            };
            let judged = judge(self.bundle(), &outcome);
            let faults =
                if let Verdict::Faulted(faults) = &judged.verdict { &faults[..] } else { &[] };
            if faults.iter().any(|it| !it.far && settles(it.name))
                || judged.end == unavailable.1.end
            {
                return Break((transcript.clone(), judged));
            }
            let gravity = (faults.iter().any(|it| !it.far), judged.end.unfinished().is_some());
            if gravity > (gravest.0, gravest.1) {
                gravest = (gravity.0, gravity.1, transcript.clone());
            }
            has_sent |= outcome.outlook.has_sent;
            all.extend(faults);
            ends.extend((!entrance.ends_by_habit(&outcome)).then_some(judged.end));
            // Only the most patient client shows whether the server ever finishes.
            stuck.retain(|it| *it != entrance);
            stuck.extend(entrance.is_stuck(&outcome).then_some(entrance));
            Continue(outcome.outlook)
        });
        match flow {
            Break(found) => found,
            Continue(has_finished) => {
                // A server that hangs up on every client has not seen the request.
                ends.extend((!has_sent).then(End::default));
                ends.extend((!has_finished).then_some(End::Unfinished(Abstention::OverBudget)));
                ends.extend((!stuck.is_empty()).then(End::default));
                (gravest.2, Judged::new(all, ends.into_iter().reduce(End::and).unwrap_or_default()))
            }
        }
    }
}

impl Sandbox {
    /// The position in a transcript of each address at which the server takes clients.
    pub fn positions(&self) -> Result<Vec<u16>, crate::Error> {
        let position = |it: &Entrance| match *it {
            Entrance::Listener { position, .. } | Entrance::Datagrams { position } => position,
        };
        if self.0.entrances.get().is_none() {
            _ = self.0.entrances.set(self.0.with_snapshot(entrances)?);
        }
        Ok(self.0.entrances.get().into_iter().flatten().map(position).collect())
    }
}
