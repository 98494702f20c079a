//! The threads that play one search's trials. Each has a rewinder, and gets its next trial ready while the search thinks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{Builder, Scope};
use std::time::{Duration, Instant};

use cordon_native::{Abstention, Event, Transcript, Verdict};

use crate::Sandbox;
use crate::sandbox::{
    Ending, Played, Rewinder, Rewinders, SEARCH_CORES, Seats, Shortcut, TrialKey, shortages,
};

/// How many searches share the cores. Each may use at least one.
static SEARCHES: AtomicUsize = AtomicUsize::new(0);
/// The most connections of all the trials that are played at once. Each takes descriptors, which the agent must not lack.
const CONNECTIONS_MAX: usize = 256;
/// How often a player looks at a trial that is waiting for its input.
const WATCH_EVERY: Duration = Duration::from_millis(10);

/// Where a trial is played, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// In a session's snapshot if the fault comes there, because the search has yet to find it.
    First,
    /// In a rewinder if there is one, because the search has asked for it.
    Wanted,
    /// The same, because the search may ask for it soon.
    Guess,
    /// In an ordinary fork, to check the rewinders.
    Check,
    /// In the player's rewinder, as its last trial. It is left out if that has played no other.
    Farewell,
}

#[derive(Clone)]
pub(super) struct Job {
    pub key: TrialKey,
    pub transcript: Transcript,
    pub ending: Ending,
    pub cpu: Duration,
    pub purpose: Purpose,
}

pub(super) struct Done {
    pub key: TrialKey,
    pub purpose: Purpose,
    pub played: Played,
    pub took: Duration,
    /// Whether the host had room throughout. A server that is refused a thread may seem to lack the fault.
    pub had_room: bool,
}

enum Report {
    /// The player can take a job, and has just done this one.
    Free(Option<Done>),
    Ended,
}

/// Sends a player's reports, and says when it has ended, even in a panic.
struct Reporter(usize, Sender<(usize, Report)>);

impl Reporter {
    fn free(&self, done: Option<Done>) {
        _ = self.1.send((self.0, Report::Free(done)));
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        _ = self.1.send((self.0, Report::Ended));
    }
}

pub(super) struct Players {
    jobs: Vec<Sender<Job>>,
    reports: Receiver<(usize, Report)>,
    /// The first has been free longest, and so is likeliest to be ready.
    free: VecDeque<usize>,
    /// The trial of each player that has one, and how many connections that has.
    playing: BTreeMap<usize, (TrialKey, usize)>,
}

impl Job {
    pub fn play(self, sandbox: &Sandbox, rewinder: Option<&Rewinder>) -> Done {
        let Self { key, transcript, ending, cpu, purpose } = self;
        let rewinder = rewinder.filter(|_| purpose != Purpose::Check);
        let (began, before) = (Instant::now(), shortages());
        let otherwise =
            if purpose == Purpose::First { Shortcut::ForFault } else { Shortcut::Never };
        let shortcut = rewinder.map_or(otherwise, Shortcut::Rewinder);
        let (verdict, progress) = sandbox.replay_with_progress(&transcript, ending, cpu, shortcut);
        let had_room =
            shortages() == before && verdict != Verdict::Abstained(Abstention::Unavailable);
        let played = Played { began, cpu, may_be_rewound: rewinder.is_some(), verdict, progress };
        Done { key, purpose, played, took: began.elapsed(), had_room }
    }
}

fn serve(
    sandbox: &Sandbox,
    rewinder: Option<&Rewinder>,
    jobs: &Receiver<Job>,
    reporter: &Reporter,
) {
    rewinder.inspect(|it| it.prepare());
    reporter.free(None);
    loop {
        match jobs.recv_timeout(if rewinder.is_some() { WATCH_EVERY } else { Duration::MAX }) {
            Ok(job) if job.purpose == Purpose::Farewell => {
                let used = rewinder.filter(|it| it.has_played());
                return reporter.free(used.map(|it| job.play(sandbox, Some(it))));
            }
            Ok(job) => reporter.free(Some(job.play(sandbox, rewinder))),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        rewinder.inspect(|it| it.prepare());
    }
}

impl Players {
    /// Returns `None` if the host allows no further thread.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        sandbox: &'scope Sandbox,
        rewinders: Option<&Arc<Rewinders>>,
    ) -> Option<Self> {
        let (reporter, reports) = channel();
        let seats = Arc::new(Seats::default());
        let start = |nth: usize| {
            let seats = seats.clone();
            let ((sender, jobs), reporter, rewinders) =
                (channel(), reporter.clone(), rewinders.cloned());
            let work = move || {
                let reporter = Reporter(nth, reporter);
                seats.take();
                serve(sandbox, rewinders.map(Rewinder::new).as_ref(), &jobs, &reporter);
            };
            Builder::new().name("replay".into()).spawn_scoped(scope, work).ok().map(|_| sender)
        };
        let jobs = Vec::from_iter((0..*SEARCH_CORES).map_while(start));
        SEARCHES.fetch_add(1, Relaxed);
        let players = Self { jobs, reports, free: VecDeque::new(), playing: BTreeMap::new() };
        Some(players).filter(|it| !it.jobs.is_empty())
    }

    /// How many trials may be played at once.
    pub fn width(&self) -> usize {
        (*SEARCH_CORES / SEARCHES.load(Relaxed)).clamp(1, self.jobs.len())
    }

    pub fn playing(&self) -> usize {
        self.playing.len()
    }

    pub fn is_playing(&self, key: TrialKey) -> bool {
        self.playing.values().any(|it| it.0 == key)
    }

    /// How many players would have nothing to do while the last of so many trials were played.
    pub fn idle_in_last_turn(&self, trials: usize) -> usize {
        let width = self.width();
        trials.next_multiple_of(width) - trials
    }

    pub fn has_room_for(&self, transcript: &Transcript, may_share: bool) -> bool {
        let open = connections(transcript) + self.playing.values().map(|it| it.1).sum::<usize>();
        let may_join = may_share && self.playing() < self.width() && open <= CONNECTIONS_MAX;
        !self.free.is_empty() && (self.playing.is_empty() || may_join)
    }

    /// There must be [room](Self::has_room_for) for it.
    pub fn give(&mut self, job: Job) {
        let player = self.free.pop_front().expect("the caller has waited for room");
        self.playing.insert(player, (job.key, connections(&job.transcript)));
        _ = self.jobs[player].send(job);
    }

    /// Waits until some player is free. One must be playing, or have yet to start.
    pub fn wait(&mut self) -> Option<Done> {
        let Ok((player, Report::Free(done))) = self.reports.recv() else {
            panic!("a player has ended before it was told to");
        };
        self.playing.remove(&player);
        self.free.push_back(player);
        done
    }

    /// Plays the `checks`, and gives each player its `farewell`. Returns all that has been played since the last wait.
    pub fn finish(mut self, checks: &[Job], farewell: &Job) -> Vec<Done> {
        let most = checks.iter().chain([farewell]).map(|it| connections(&it.transcript)).max();
        let at_once = CONNECTIONS_MAX / most.unwrap_or(1).clamp(1, CONNECTIONS_MAX);
        let (players, mut all, mut ended) = (std::mem::take(&mut self.jobs), Vec::new(), 0);
        for (nth, player) in players.iter().enumerate() {
            while nth >= at_once + ended
                && let Ok((_, report)) = self.reports.recv()
            {
                match report {
                    Report::Free(done) => all.extend(done),
                    Report::Ended => ended += 1,
                }
            }
            let own = checks.iter().skip(nth).step_by(players.len());
            own.chain([farewell]).for_each(|job| _ = player.send(job.clone()));
        }
        all.extend(self.reports.iter().filter_map(|(_, report)| match report {
            Report::Free(done) => done,
            Report::Ended => None,
        }));
        all
    }

    /// Returns once every player has ended, and has had its rewinder ended.
    pub fn dismiss(mut self) {
        self.jobs.clear();
        self.reports.iter().for_each(drop);
    }
}

impl Drop for Players {
    fn drop(&mut self) {
        SEARCHES.fetch_sub(1, Relaxed);
    }
}

fn connections(transcript: &Transcript) -> usize {
    let opens = |event: &&Event| matches!(event, Event::Open { .. } | Event::Dial { .. });
    transcript.events.iter().filter(opens).count()
}
