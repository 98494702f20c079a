//! Rewrites a recording before it is minimised, so that the build's own back ends and logins take the place of the live ones.
//!
//! The result is an ordinary transcript, which every host replays for itself. What is replaced here is dropped unseen, so a
//! real password stays behind even though the live server needed it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cordon_native::{Abstention, Event, Transcript, Verdict};

use super::pieces::is_text;
use super::replays::IsWanted;
use super::{Clients, last_client};
use crate::Sandbox;
use crate::sandbox::{Ending, Shortcut};

const TRIAL_PROCESSOR: Duration = Duration::from_secs(1);
/// A hasty search tries so many of a session's last reads after a login, and any other so many from either end.
const HASTY_READS_MAX: usize = 4;
const READS_MAX: usize = 48;
/// A client may send its attack in one read with its login. So many places are tried inside each of the last two.
const INNER_CUTS_MAX: usize = 512;

fn is_client(event: &Event) -> bool {
    matches!(event, Event::Open { .. } | Event::Datagram { .. })
}

fn is_of_file(event: &Event) -> bool {
    matches!(event, Event::Dial { connection, .. } | Event::Data { connection, .. }
        if (Event::FIRST_FILE..Event::FIRST_OF_START_UP).contains(connection))
}

/// Returns what the minimiser is to work on.
pub(super) fn recast(
    sandbox: &Sandbox,
    recording: &Transcript,
    is_wanted: IsWanted,
    clients: Clients,
    deadline: Instant,
) -> Transcript {
    let (bundle, mut recording) = (sandbox.bundle(), recording.clone());
    let takes_files = !bundle.manifest.additions.customer_files.is_empty();
    recording.events.retain(|it| it.note_kind() != Some(Event::PROGRAM_NOTE));
    let files = Vec::from_iter(recording.events.extract_if(.., |it| is_of_file(it)));
    let files = if takes_files { files } else { Vec::new() };
    if bundle.is_worker() {
        forget_start_up(&mut recording.events);
    }
    let logins = bundle.manifest.chosen().map_or(0, |it| it.logins.len());
    let reproduces = |events: &Vec<Event>, shortcut| {
        let trial = Transcript { events: [&files[..], events].concat(), ..Transcript::default() };
        match sandbox.replay_with_progress(&trial, Ending::Usual, TRIAL_PROCESSOR, shortcut).0 {
            Verdict::Faulted(faults) => faults.iter().any(is_wanted),
            Verdict::Clean => false,
            Verdict::Abstained(why) => why == Abstention::Unavailable,
        }
    };
    if logins > 0 {
        let own = last_client(&recording).events;
        let mut sessions = sessions(own.clone(), logins, clients);
        // A fault that needs no login must not wait for the others, nor lose its search's time to them.
        let likeliest = Vec::from_iter(sessions.by_ref().take(logins));
        let until = Instant::now() + deadline.saturating_duration_since(Instant::now()) / 2;
        let first = |all: &mut dyn Iterator<Item = Vec<Event>>, shortcut| {
            all.take_while(|_| Instant::now() < until).find(|it| reproduces(it, shortcut))
        };
        let [quick, thorough] = [Clients::Last, clients]
            .map(|it| self::sessions(own.clone(), logins, it).map(from_login_on));
        let further = thorough.filter(|_| clients == Clients::Any);
        let may_be_quick = !sandbox.trials().distrusts_rewinding.load(Relaxed);
        let mut local = own.clone();
        local.retain(|it| it.note_kind() != Some(Event::ORIGIN_NOTE));
        let found = first(
            &mut quick.chain([local]).chain(further).filter(|_| may_be_quick),
            Shortcut::Alone,
        );
        let mut sessions = likeliest.into_iter().chain([own]).chain(sessions);
        if let Some(events) = found.or_else(|| first(&mut sessions, Shortcut::Never)) {
            recording = Transcript { events, ..Transcript::default() };
        }
    }
    recording.events.splice(..0, files);
    recording
}

/// Drops all that a worker was told before its first client. The back ends that it has dialled by then get the numbers
/// of the build's own, so that their later answers still reach it.
fn forget_start_up(events: &mut Vec<Event>) {
    let start_up = events.iter().take_while(|it| !is_client(it)).count();
    let dials = events.drain(..start_up).filter(|it| matches!(it, Event::Dial { .. }));
    let mut dials = Vec::from_iter(dials.take(usize::from(u16::MAX)));
    let recorded = dials.iter_mut().filter_map(|it| it.connection_mut().copied());
    let numbers: BTreeMap<_, _> = recorded.zip(Event::FIRST_OF_START_UP..).collect();
    events.splice(..0, dials);
    for number in events.iter_mut().filter_map(Event::connection_mut) {
        *number = *numbers.get(number).unwrap_or(number);
    }
}

/// Leaves out a handshake and all before it, since the build's account may need none.
fn from_login_on(mut events: Vec<Event>) -> Vec<Event> {
    let opening = events.iter().position(|it| matches!(it, Event::Open { .. }));
    let login = events.iter().position(|it| it.note_kind() == Some(Event::LOGIN_NOTE));
    if let Some((opening, login)) = opening.zip(login) {
        events.drain(opening + 1..login);
        if let Event::Open { tls, .. } = &mut events[opening] {
            *tls = false;
        }
    }
    events
}

/// One client's events, with each login in the place of more and more of its input. The likeliest come first.
fn sessions(
    mut events: Vec<Event>,
    logins: usize,
    clients: Clients,
) -> impl Iterator<Item = Vec<Event>> {
    // The throwaway account is for a local client.
    events.retain(|it| it.note_kind() != Some(Event::ORIGIN_NOTE));
    // A login follows the handshake, if there is one.
    let opening = events.iter().rposition(|it| matches!(it, Event::Open { .. }));
    let notes = |at: usize| events[at + 1..].iter().take_while(|it| it.note_kind().is_some());
    let first = opening.map_or(events.len(), |at| at + 1 + notes(at).count());
    let reads = (first..events.len()).filter(|at| matches!(events[*at], Event::Data { .. }));
    let reads = Vec::from_iter(reads);
    let most = if clients == Clients::Last { HASTY_READS_MAX } else { READS_MAX };
    let (earlier, latest) = reads.split_at(reads.len().saturating_sub(most));
    let mut cuts = Vec::from_iter(latest.iter().rev().map(|at| (*at, 0)));
    if clients == Clients::Any {
        cuts.extend(earlier.iter().take(most).map(|at| (*at, 0)));
        for at in latest.iter().rev().take(2) {
            let Event::Data { bytes, .. } = &events[*at] else { continue };
            let is_binary = !is_text(bytes);
            let inner = (1..bytes.len()).filter(|it| is_binary || bytes[it - 1] == b'\n');
            cuts.extend(inner.take(INNER_CUTS_MAX).map(|offset| (*at, offset)));
        }
    }
    let choices = cuts.into_iter().flat_map(move |cut| (0..logins).map(move |it| (cut, it as u8)));
    choices.map(move |((at, offset), login)| {
        let note = Event::new_note(Event::LOGIN_NOTE, &[login]);
        let mut session = [&events[..first], &[note], &events[at..]].concat();
        if let Event::Data { bytes, .. } = &mut session[first + 1] {
            *bytes = bytes.slice(offset..);
        }
        session
    })
}
