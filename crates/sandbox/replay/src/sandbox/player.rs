//! Plays a transcript to a replay, one event each time that the server has nothing left to do.

use std::time::Duration;

use cordon_native::{Clock, Event, Transcript};

use super::sessions::Opening;
use super::supplies::Supplies;
use super::tls::{Handshakes, Manner, Terms, is_own_note};
use super::wants::{Wants, wants_answer};
use super::watch::{Stop, TIME_MAX_NS, Watch};
use super::wire::Word;

/// The kernel hands a longer write to the reader in parts, and a quick server would see only the first.
const ATOMIC_WRITE_BYTES: usize = 32 << 10;
/// After the last event the clock takes these steps, in milliseconds, while the clients stay connected.
pub const LINGER_MS: [u64; 5] = [8, 32, 128, 512, 1024];
/// It takes these once the clients have closed.
const AFTER_CLOSING_MS: [u64; 2] = [128, 1024];
/// The most outgoing connections that may be promised and not yet made.
const DIALS_MAX: usize = 256;
/// A handshake takes a dozen bytes of a transcript, so it earns its own processor time. Only so many do.
const HANDSHAKE_PROCESSOR: Duration = Duration::from_millis(3);
const PAID_HANDSHAKES_MAX: usize = 256;
/// So do a worker's start-up, and the first login, which may start a session's own process.
const SUPPLY_PROCESSOR: Duration = Duration::from_millis(400);

/// What a replay shows of how else its input could have ended.
#[derive(Clone, Default)]
pub struct Outlook {
    /// A position for each address at which the server listens.
    pub listeners: Vec<u16>,
    /// The same for its datagram sockets.
    pub datagram_sockets: Vec<u16>,
    /// Whether a client could send anything. A server may hang up on it first.
    pub has_sent: bool,
    /// Whether, at the end, the server had left some of its input unread.
    pub is_unread: bool,
    /// Whether the server was waiting for a later time when the clients closed, or at the end.
    pub has_timer: bool,
    /// Whether the server still held a connection at the end, although its other side had closed.
    pub is_stuck: bool,
    /// Whether the server hung up while its client stayed, either with no reply or after a read had timed out.
    pub has_timed_out: bool,
    /// How many of the last events drew no reply, and left no thread asleep in the middle of its work.
    pub silent_events: usize,
    pub handshakes: Handshakes,
    /// Whether a session has ever waited while some other process had cause to wake.
    pub has_stirred_others: bool,
}

/// How far a replay got.
#[derive(Clone, Default)]
pub struct Progress {
    /// How many events the server was given, which tells the one that stopped it.
    pub played: usize,
    /// The position of each event that drew a reply, or left a thread asleep in the middle of its work.
    pub answered: Vec<usize>,
    /// Whether the server made a process, which it cannot do in a rewinder.
    pub has_forked: bool,
    /// The processor time that the input took, in the server and in its supervisor.
    pub processor: Duration,
    /// What the snapshot had been given, if it was a session's.
    pub opening: Option<Opening>,
    pub wants: Wants,
    /// Whether the last event was answered, or made the server hang up or stop.
    pub has_reacted: bool,
}

/// What follows a transcript's last event.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Ending {
    Usual,
    /// Nothing does, unless a thread is asleep in the middle of its work. That is several times as quick, but the absence
    /// of a fault then shows nothing.
    Abrupt,
}

/// The end of a transcript means that the clients have no more to say. A server may act on a request
/// only after a short wait, or only at the end of the stream, and any client can bring about both. So
/// some time passes, every client closes, and some more time passes.
pub fn play(
    watch: &mut Watch,
    supplies: &Supplies,
    transcript: &Transcript,
    ending: Ending,
    progress: &mut Progress,
    outlook: &mut Outlook,
) -> Result<(), Stop> {
    let played = play_events(watch, supplies, transcript, progress, outlook);
    progress.wants.is_prompt = wants_answer(watch);
    progress.has_reacted = played.is_err()
        || outlook.silent_events == 0
        || matches!(transcript.events.last(), Some(Event::Data { connection, .. }) if watch.peers.has_hung_up(*connection));
    played?;
    if ending == Ending::Abrupt && watch.world.get(Word::Dozing)? <= 1 {
        return Ok(());
    }
    if watch.peers.has_open_connection() {
        let was_held = watch.peers.server_holds_connection();
        linger(watch, &LINGER_MS)?;
        outlook.has_stirred_others |= progress.opening.is_some() && watch.has_stirred_others();
        let is_silent = outlook.silent_events > 0 && !watch.peers.has_answered;
        outlook.has_timed_out = was_held
            && !watch.peers.server_holds_connection()
            && (is_silent || watch.world.has_read_timed_out()?);
        outlook.has_timer = has_timer(watch)?;
        watch.peers.close(None);
        flush(watch)?;
    }
    linger(watch, &AFTER_CLOSING_MS)?;
    outlook.has_stirred_others |= progress.opening.is_some() && watch.has_stirred_others();
    outlook.has_timer |= has_timer(watch)?;
    outlook.is_unread = watch.peers.has_unread_input();
    outlook.is_stuck = watch.peers.server_holds_connection();
    watch.check_whole_budget()
}

pub fn play_events(
    watch: &mut Watch,
    supplies: &Supplies,
    transcript: &Transcript,
    progress: &mut Progress,
    outlook: &mut Outlook,
) -> Result<(), Stop> {
    outlook.listeners = watch.peers.positions(&watch.peers.listeners);
    outlook.datagram_sockets = watch.peers.positions(&watch.peers.datagram_sockets);
    set_clock(watch, transcript.clock)?;
    watch.world.set(Word::Dozing, 1)?;
    if let files @ [_, ..] = &supplies.files(transcript)[..] {
        watch.world.set_files(files)?;
    }
    finish_start_up(watch, supplies, transcript)?;
    let mut login_processor = SUPPLY_PROCESSOR;
    let mut has_logged_in = progress.opening.is_some_and(|it| it.login.is_some());
    for events in transcript.events.chunk_by(|_, next| is_answer(next)) {
        let position = progress.played;
        progress.played += events.len();
        prepare_answers(watch, events)?;
        outlook.has_sent |= match events[0] {
            Event::Data { connection, .. } => watch.peers.is_connected(connection),
            Event::Datagram { .. } => true,
            _ => false,
        };
        deliver(watch, &events[0], &events[1..])?;
        if let Event::Open { connection, .. } = events[0] {
            let is_done = std::mem::take(&mut has_logged_in);
            for bytes in supplies.login(&events[1..]).into_iter().filter(|_| !is_done) {
                earn(watch, std::mem::take(&mut login_processor));
                deliver(watch, &Event::Data { connection, bytes }, &[])?;
                finish_dozing(watch)?;
            }
        }
        let is_silent =
            !std::mem::take(&mut watch.peers.has_answered) && watch.world.get(Word::Dozing)? <= 1;
        progress.answered.extend((!is_silent).then_some(position));
        outlook.silent_events = if is_silent { outlook.silent_events + 1 } else { 0 };
        outlook.has_stirred_others |= progress.opening.is_some() && watch.has_stirred_others();
        watch.check_budget_if_due()?;
    }
    Ok(())
}

/// The snapshot of a worker that dials as it starts is taken at its first dial, so the rest of start-up runs in each replay.
/// That is not the input's doing.
fn finish_start_up(
    watch: &mut Watch,
    supplies: &Supplies,
    transcript: &Transcript,
) -> Result<(), Stop> {
    if supplies.back_ends.is_empty() {
        return Ok(());
    }
    earn(watch, SUPPLY_PROCESSOR);
    watch.peers.understudies.back_ends = supplies.back_ends.clone();
    watch.settle()?;
    watch.world.set_rehearsed()?;
    watch.wake_all()?;
    flush(watch)?;
    watch.peers.understudies.give_way(transcript);
    watch.peers.has_answered = false;
    Ok(())
}

/// A server may sleep to hide how long it took to check a login, and a client would wait for that.
fn finish_dozing(watch: &mut Watch) -> Result<(), Stop> {
    for step_ms in LINGER_MS {
        if watch.world.get(Word::Dozing)? > 1 {
            linger(watch, &[step_ms])?;
        }
    }
    Ok(())
}

fn earn(watch: &mut Watch, processor: Duration) {
    watch.budget.processor = watch.budget.processor.saturating_add(processor);
    watch.budget.own_processor = watch.budget.own_processor.saturating_add(processor);
}

/// A recorder sees a dial, or a request for random bytes, after the event that caused it. The server
/// must find them ready when it handles that event.
pub fn is_answer(event: &Event) -> bool {
    matches!(event, Event::Dial { .. } | Event::Random { .. })
}

fn has_timer(watch: &Watch) -> Result<bool, Stop> {
    Ok(watch.world.get(Word::EarliestNs)? < TIME_MAX_NS)
}

fn set_clock(watch: &mut Watch, clock: Clock) -> Result<(), Stop> {
    if clock == Clock::default() {
        return Ok(());
    }
    let uptime_ns = clock.uptime_ns.max(watch.world.get(Word::UptimeNs)?).min(TIME_MAX_NS);
    watch.world.set(Word::UptimeNs, uptime_ns)?;
    if clock.date_ns != 0 {
        watch
            .world
            .set(Word::StartedNs, clock.date_ns.min(TIME_MAX_NS).saturating_sub(uptime_ns))?;
    }
    watch.wake_all()
}

fn prepare_answers(watch: &mut Watch, events: &[Event]) -> Result<(), Stop> {
    let (mut random, mut numbers, earlier) = (Vec::new(), Vec::new(), watch.peers.dials.len());
    let speaks_tls = watch.peers.handshakes.manner != Manner::Skipped;
    for (at, event) in events.iter().enumerate() {
        match event {
            _ if speaks_tls && event.note_kind() == Some(Event::NUMBERS_NOTE) => {
                numbers.extend(event.note(Event::NUMBERS_NOTE).unwrap_or_default());
            }
            _ if speaks_tls && is_own_note(event) => {}
            Event::Random { bytes } => random.extend_from_slice(bytes),
            Event::Dial { connection, tls }
                if *connection < Event::FIRST_FILE && watch.peers.dials.len() < DIALS_MAX =>
            {
                let terms = (*tls && speaks_tls).then(|| Terms::of(&events[at + 1..]));
                // An earlier promise may never be taken up, if its request is not in the transcript.
                watch.peers.dials.insert(watch.peers.dials.len() - earlier, (*connection, terms));
                watch.world.set(Word::Dials, watch.peers.dials.len() as u64)?;
            }
            _ => {}
        }
    }
    if !random.is_empty() {
        watch.world.set_random(&random)?;
    }
    if !numbers.is_empty() {
        watch.world.set_numbers(&numbers)?;
    }
    Ok(())
}

fn deliver(watch: &mut Watch, event: &Event, notes: &[Event]) -> Result<(), Stop> {
    let manner = watch.peers.handshakes.manner;
    match event {
        Event::Open { connection, tls: true, .. }
            if manner != Manner::Skipped && watch.peers.is_connected(*connection) =>
        {
            greet(watch, *connection, notes)?;
        }
        // The server has hung up before the handshake.
        Event::Open { connection, tls: true, .. }
            if manner != Manner::Skipped && watch.peers.has_opened(*connection) => {}
        Event::Open { connection, listener, tls } => {
            watch.peers.open(*connection, *listener, *tls)?;
            watch.peers.handshakes.has_greeted |= *tls && manner == Manner::AsRecorded;
            watch.settle()?;
            if *tls && matches!(manner, Manner::AsRecorded | Manner::WithStandIns) {
                greet(watch, *connection, notes)?;
            }
        }
        Event::Datagram { peer, listener, bytes } => {
            watch.world.set(Word::Peer, (*peer).into())?;
            watch.peers.send_datagram(*listener, bytes);
            watch.settle()?;
        }
        Event::Data { connection, bytes } => watch.peers.queue(*connection, bytes),
        Event::Close { connection } => {
            let abrupt = [Event::RESET_NOTE, Event::CUT_SHORT_NOTE];
            if notes.iter().filter_map(Event::note_kind).any(|kind| abrupt.contains(&kind)) {
                watch.peers.cut_short(*connection);
            }
            watch.peers.close(Some(*connection));
        }
        Event::Pause { ns } => {
            watch.advance_to(watch.world.get(Word::UptimeNs)?.saturating_add(*ns))?
        }
        Event::Dial { .. } | Event::Random { .. } => {}
    }
    flush(watch)
}

/// Begins a handshake. The server's TLS library may seed itself to answer, and must not take the random bytes that were
/// recorded for the server.
fn greet(watch: &mut Watch, connection: u32, notes: &[Event]) -> Result<(), Stop> {
    let words = [Word::RandomLength, Word::RandomTaken];
    let kept = [watch.world.get(words[0])?, watch.world.get(words[1])?];
    watch.world.set(Word::RandomLength, 0)?;
    watch.peers.start_tls(connection, &Terms::of(notes))?;
    watch.peers.flush();
    watch.settle()?;
    let handshakes = watch.peers.handshakes;
    if handshakes.has_answer && handshakes.begun <= PAID_HANDSHAKES_MAX {
        earn(watch, HANDSHAKE_PROCESSOR);
    }
    Ok(words.into_iter().zip(kept).try_for_each(|(word, value)| watch.world.set(word, value))?)
}

/// Sends what the connections have queued, for as long as the server takes it.
fn flush(watch: &mut Watch) -> Result<(), Stop> {
    loop {
        let hold = watch.peers.largest_unsent() > ATOMIC_WRITE_BYTES;
        if hold {
            watch.world.set(Word::Held, 1)?;
            watch.wake_all()?;
        }
        let sent = watch.peers.flush();
        if hold {
            watch.world.set(Word::Held, 0)?;
            watch.wake_all()?;
        } else if sent {
            watch.settle()?;
        }
        // A thread may have asked for the others to be woken at once, to learn whether they still hold a lock.
        if watch.world.get(Word::EarliestNs)? == 0 {
            watch.wake_all()?;
        } else if !sent {
            return Ok(());
        }
    }
}

/// The pauses that follow a transcript's last event while its clients stay.
pub fn lingering() -> [Event; LINGER_MS.len()] {
    LINGER_MS.map(|ms| Event::Pause { ns: ms * 1_000_000 })
}

pub fn linger(watch: &mut Watch, steps_ms: &[u64]) -> Result<(), Stop> {
    steps_ms.iter().try_for_each(|ms| deliver(watch, &Event::Pause { ns: ms * 1_000_000 }, &[]))
}
