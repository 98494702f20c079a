//! Snapshots of a session's own process, which spare a search the forks, the helpers and the login that come before it.
//!
//! A fork of the snapshot accepts one client and is sent one of the build's logins. It has then seen nothing that the
//! server's owner did not write, so the process that holds the connection can become a snapshot in its turn. Its replays
//! lack the other processes, as if those were paused. So a fault there is real, but the absence of one counts only if
//! none of them could have woken: by a timer, a signal, a descriptor or a futex. Only searches use sessions, and they check their evidence in the whole server.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use cordon_native::{BugName, Clock, Event, Transcript};

use super::player;
use super::rewinding::Rewinder;
use super::snapshot::{Fork, Outcome, Snapshot, budget};
use super::tasks::{Tasks, signal};
use super::tls::is_own_note;
use super::watch::{Stop, Watch};
use super::wire::{Kind, WAKE_SIGNAL, Word};

/// Any further opening is played in the whole server.
const SESSIONS_MAX: usize = 8;

/// What a session's snapshot has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Opening {
    listener: u16,
    pub(super) login: Option<u8>,
}

/// There is `None` for an opening that has no snapshot, as when the server does too little for it to matter.
type Place = Arc<OnceLock<Option<Arc<Snapshot>>>>;

#[derive(Default)]
pub struct Sessions(Mutex<BTreeMap<Opening, Place>>);

/// When a replay may be played in less than a fork of the whole server.
#[derive(Clone, Copy)]
pub enum Shortcut<'a> {
    Never,
    /// A session's snapshot has the first try, and only a fault there counts.
    ForFault,
    /// The same, and nothing else is tried.
    Alone,
    Rewinder(&'a Rewinder),
}

impl Opening {
    /// Returns the most of this transcript that a snapshot could have been given. A session takes no other client.
    fn of(transcript: &Transcript) -> Option<Self> {
        let is_supplied = |it: &Event| match it {
            Event::Dial { connection, .. } => *connection >= Event::FIRST_FILE,
            Event::Data { connection, .. } => {
                (Event::FIRST_FILE..Event::FIRST_OF_START_UP).contains(connection)
            }
            _ => it.note_kind() == Some(Event::PROGRAM_NOTE),
        };
        let first = transcript.events.iter().position(|it| !is_supplied(it))?;
        let [Event::Open { connection: own, listener, tls }, rest @ ..] =
            &transcript.events[first..]
        else {
            return None;
        };
        let is_of_session = |it: &Event| match it {
            Event::Open { connection, tls, .. } => connection == own && *tls,
            Event::Data { connection, .. } | Event::Close { connection } => {
                *connection < Event::FIRST_OF_START_UP
            }
            Event::Datagram { .. } => false,
            _ => true,
        };
        let notes = &rest[..rest.iter().take_while(|it| player::is_answer(it)).count()];
        let leaves_opening_alone =
            |it: &Event| is_own_note(it) && it.note_kind() != Some(Event::NUMBERS_NOTE);
        let fits = transcript.clock == Clock::default()
            && notes.iter().all(leaves_opening_alone)
            && rest.iter().all(is_of_session);
        let login = notes.iter().find_map(|it| it.note(Event::LOGIN_NOTE)?.first().copied());
        // A handshake's terms are the client's, so no snapshot can come after one.
        fits.then_some(Self { listener: *listener, login: login.filter(|_| !tls) })
    }

    fn transcript(self) -> Transcript {
        let open = Event::Open { connection: 0, listener: self.listener, tls: false };
        let login = self.login.map(|it| Event::new_note(Event::LOGIN_NOTE, &[it]));
        Transcript { events: [open].into_iter().chain(login).collect(), ..Transcript::default() }
    }
}

impl<'a> Shortcut<'a> {
    pub(super) fn rewinder(self) -> Option<&'a Rewinder> {
        if let Self::Rewinder(rewinder) = self { Some(rewinder) } else { None }
    }

    /// Returns `None` if the transcript must be played in the whole server.
    pub(super) fn take(
        self,
        whole: &Snapshot,
        transcript: &Transcript,
        play: impl Fn(&Snapshot) -> io::Result<Outcome>,
    ) -> Option<Outcome> {
        let opening = match self {
            Self::Never => None,
            Self::ForFault | Self::Alone => Opening::of(transcript),
            // The search has had its fault only in this session.
            Self::Rewinder(it) => it.opening().filter(|it| Opening::of(transcript) == Some(*it)),
        };
        let outcome = opening.and_then(|opening| {
            let session = whole.session(opening)?;
            let outcome = play(&session).inspect_err(|_| whole.sessions.forget(opening)).ok()?;
            let was_alone = session.alone_until_ns.is_none_or(|until_ns| {
                outcome.uptime_ns < until_ns
                    && !outcome.outlook.has_stirred_others
                    && !outcome.heard.has_met_limit()
            });
            let counts = match (&outcome.stop, self) {
                (Some(Stop::Faulted), Self::ForFault) | (_, Self::Alone) => true,
                (_, Self::ForFault) | (Some(Stop::Failed(_) | Stop::Hung), _) => false,
                _ => was_alone,
            };
            counts.then_some(outcome)
        });
        let unplayed = || Outcome { stop: Some(Stop::Ended), ..Outcome::default() };
        outcome.or_else(|| matches!(self, Self::Alone).then(unplayed))
    }
}

impl Sessions {
    fn all(&self) -> MutexGuard<'_, BTreeMap<Opening, Place>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn made(&self) -> Vec<Arc<Snapshot>> {
        self.all().values().filter_map(|it| it.get()?.clone()).collect()
    }

    /// One that is being made would have the old names, and so is forgotten.
    pub(super) fn arm(&self, names: &[BugName]) {
        self.all()
            .retain(|_, it| it.get().is_some_and(|it| it.iter().all(|it| it.arm(names).is_ok())));
    }

    /// Its next use makes it again.
    fn forget(&self, opening: Opening) {
        self.all().remove(&opening);
    }
}

impl Snapshot {
    /// Makes the sessions that a search is likeliest to need.
    pub(super) fn prepare_sessions(&self) {
        let logins = (0..=u8::MAX).take(self.supplies.login_count()).map(Some);
        logins.chain([None]).for_each(|login| _ = self.session(Opening { listener: 0, login }));
    }

    /// The snapshot in which a search is likeliest to play its trials.
    pub(super) fn for_search(self: &Arc<Self>) -> Arc<Self> {
        self.sessions.made().pop().unwrap_or_else(|| self.clone())
    }

    pub(super) fn session(&self, opening: Opening) -> Option<Arc<Self>> {
        let is_known = opening.login.is_none_or(|it| usize::from(it) < self.supplies.login_count());
        let mut all = self.sessions.all();
        let has_room = all.len() < SESSIONS_MAX || all.contains_key(&opening);
        if !(self.has_sessions && is_known && has_room) {
            return None;
        }
        let place = all.entry(opening).or_default().clone();
        drop(all);
        let make = || {
            let fork = self.fork(Kind::ForkSession).ok()?;
            let id = fork.id;
            let session = self.open_session(fork, opening);
            tracing::trace!(?opening, outcome = ?session.as_ref().map(Option::is_some), "session");
            if !matches!(session, Ok(Some(_))) {
                _ = self.end(id);
            }
            // The host may have room for it later.
            if matches!(session, Err(Stop::Failed(_))) {
                self.sessions.forget(opening);
            }
            session.ok()?.map(Arc::new)
        };
        place.get_or_init(make).clone()
    }

    fn open_session(&self, fork: Fork, opening: Opening) -> Result<Option<Self>, Stop> {
        let mut watch = Watch::of_fork(fork.channel, fork.world, budget());
        watch.known_folders = self.known_folders.clone();
        let niceness = self.keep_up_with_caller()?;
        watch.await_ready()?;
        let root = watch.tasks.root();
        // It is not confined yet, and so asks for no consent to its forks.
        watch.tasks = Tasks::new(root, false);
        watch.tasks.set_niceness(niceness);
        watch.run_until(self.listening_ns, |_| false)?;
        player::play_events(
            &mut watch,
            &self.supplies,
            &opening.transcript(),
            &mut Default::default(),
            &mut Default::default(),
        )?;
        let has_forked = watch.world.get(Word::ForksAndChildren)? as u32 > 0;
        let saves_work = has_forked || opening.login.is_some() || self.supplies.is_of_worker;
        let is_at_rest = watch.world.get(Word::Dozing)? <= 1 && !watch.peers.has_unread_input();
        if !saves_work || !is_at_rest || watch.heard.has_met_limit() {
            return Ok(None);
        }
        // A process ignores this unless it holds the connection. A parent often keeps its copy, so children go first.
        let living = watch.tasks.living();
        for &(process, _) in living.iter().rev() {
            signal(process, WAKE_SIGNAL);
            watch.settle()?;
            if watch.heard.frozen {
                // Only the others now say when they want to wake.
                watch.wake_all()?;
                let alone_until_ns = watch.world.get(Word::EarliestNs)?;
                let has_child = living.iter().any(|it| it.1 == process);
                if has_child || watch.tasks.may_await_shared_word(process) {
                    return Ok(None);
                }
                let others = watch.tasks.processes().into_iter().filter(|it| *it != process);
                others.for_each(|it| signal(it, libc::SIGKILL));
                let mut session = self.of_session(watch, fork.id, root, opening)?;
                session.alone_until_ns = has_forked.then_some(alone_until_ns);
                return Ok(Some(session));
            }
        }
        Ok(None)
    }
}
