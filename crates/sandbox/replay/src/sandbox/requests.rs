//! Gives a harness one request, in a fork of its own or in one that undoes each request and takes another.

use std::io;
use std::sync::PoisonError;
use std::time::Duration;

use cordon_native::BugName;

use super::player::{LINGER_MS, linger};
use super::snapshot::{Fork, Outcome, Snapshot, budget};
use super::watch::{Passes, Stop, TIME_MAX_NS, Watch};
use super::wire::{Kind, RequestEnd, Word, World};

/// A reusable fork costs as much to prepare as several plain ones, so this many requests come before the first.
const REQUESTS_BEFORE_REUSE: u32 = 4;
/// In an outbreak more names soon follow, and each change ends the reusable forks.
const REQUESTS_AFTER_ARMING: u32 = 16;
/// A request that makes a system call ends a reusable fork. If one ends this young, the next is put off.
const USES_TO_PAY_OFF: u32 = 4;
const REQUESTS_AFTER_FAILURE: u32 = 32;
/// This bounds what an input could do to later requests, if it took a fork over without tripping a check.
const USES_MAX: u32 = 4096;
const IDLE_MAX: usize = 16;

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub bytes: &'a [u8],
    /// The date, in seconds.
    pub date: u64,
    pub processor: Duration,
    pub mode: Mode,
    /// What each byte that it reads outside its objects is to hold.
    pub guess: Option<u8>,
    /// Whether to run slower code, which can tell if it uses those bytes. A guess implies this.
    pub follows: bool,
    /// The replay may stop at a fault with this name.
    pub wanted: Option<BugName>,
}

impl<'a> Request<'a> {
    pub fn new(bytes: &'a [u8], date: u64, processor: Duration, mode: Mode) -> Self {
        Self { bytes, date, processor, mode, guess: None, follows: false, wanted: None }
    }

    pub(super) fn set_conditions(&self, world: &World) -> io::Result<()> {
        world.set_date(self.date)?;
        let word = [
            self.mode as u8,
            self.guess.is_some().into(),
            self.guess.unwrap_or(0),
            self.follows.into(),
        ];
        world.set(Word::ModeAndGuess, u32::from_le_bytes(word).into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Plain,
    /// Faulting writes go ahead, as they do in a server once their signatures are lifted.
    PastWrites,
    /// Heap blocks lie far apart. That shows an access which would jump into another, but costs a page for each.
    Spaced,
    /// The same, for a few blocks whose origins are armed. Hosts differ in those, so this is not for evidence.
    NamedSpaced,
    /// A reusable fork repeats that with each of the 256 guesses, and answers once for them all.
    EveryGuess,
}

struct Reusable {
    id: u64,
    watch: Watch,
    uses: u32,
}

impl Reusable {
    /// Also returns whether the fork can take another request.
    fn play(&mut self, request: Request) -> (Outcome, bool) {
        self.uses += 1;
        let stop = play(&mut self.watch, request).err();
        let heard = std::mem::take(&mut self.watch.heard);
        let answer = heard.answer.filter(|it| it.end != RequestEnd::Exited && !heard.garbled);
        let clock_moved = answer.is_some_and(|answer| answer.read_clock);
        (Outcome { stop, heard, clock_moved, ..Outcome::default() }, answer.is_some())
    }
}

pub struct Reuse {
    idle: Vec<Reusable>,
    /// How many requests must come before another reusable fork is made.
    wait: u32,
    /// Forks with lower ids than this were armed with other names.
    first_id: u64,
}

impl Default for Reuse {
    fn default() -> Self {
        Self { idle: Vec::new(), wait: REQUESTS_BEFORE_REUSE, first_id: 0 }
    }
}

impl Snapshot {
    pub fn request(&self, request: Request) -> io::Result<Outcome> {
        self.in_fork(request.processor, None, |watch, _| self.play_out(watch, request))
    }

    /// The same, where `passes` decides which faulting writes go ahead.
    pub fn request_past(&self, request: Request, passes: &Passes) -> io::Result<Outcome> {
        self.in_fork(request.processor, None, |watch, _| {
            watch.passes = Some(passes.clone());
            self.play_out(watch, Request { mode: Mode::PastWrites, ..request })
        })
    }

    /// A harness may return while another thread or process is still at work, so those get some more time.
    fn play_out(&self, watch: &mut Watch, request: Request) -> Result<(), Stop> {
        play(watch, request)?;
        let answer = watch.heard.answer.filter(|it| it.end == RequestEnd::Returned);
        if answer.is_none() || (self.lone_bytes.is_some() && !watch.has_made_threads()) {
            return Ok(());
        }
        let uptime_ns = watch.world.get(Word::UptimeNs)?;
        let end = watch.settle().and_then(|()| linger(watch, &LINGER_MS));
        watch.world.set(Word::UptimeNs, uptime_ns)?;
        // The request has returned, even if another thread then ends the program.
        watch.heard.answer =
            watch.heard.answer.filter(|it| it.end != RequestEnd::Exited).or(answer);
        match end {
            // The library of an older build exits as soon as it has answered.
            Err(Stop::Ended) if !watch.heard.has_met_limit() && !watch.was_killed() => Ok(()),
            end => end,
        }
    }

    /// Returns `None` unless a reusable fork can play the request.
    pub fn screen(&self, request: Request) -> Option<Outcome> {
        let mut fork = self.reusable()?;
        fork.watch.allow(request.processor);
        let (outcome, is_alive) = fork.play(request);

        let mut reuse = self.reuse.lock().unwrap_or_else(PoisonError::into_inner);
        if !is_alive && fork.uses < USES_TO_PAY_OFF {
            reuse.wait = REQUESTS_AFTER_FAILURE;
        }
        let is_current = fork.uses < USES_MAX && fork.id >= reuse.first_id;
        if is_alive && is_current && reuse.idle.len() < IDLE_MAX {
            reuse.idle.push(fork);
        } else {
            _ = self.end(fork.id);
        }
        (is_alive || matches!(outcome.stop, Some(Stop::OverBudget))).then_some(outcome)
    }

    /// Plays a request with every guess, in a reusable fork of its own, for as long as that and one budget last.
    pub fn sweep(
        &self,
        request: Request,
        goes_on: impl Fn(&Outcome) -> bool,
    ) -> io::Result<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        let Some(mut fork) = self.await_reusable(self.fork(Kind::ForkReusable)?) else {
            return Ok(outcomes);
        };
        fork.watch.allow(request.processor);
        for guess in 0..=u8::MAX {
            let (outcome, is_alive) =
                fork.play(Request { guess: Some(guess), wanted: None, ..request });
            let is_last = !is_alive || !goes_on(&outcome);
            outcomes.push(outcome);
            if is_last || fork.watch.check_budget_if_due().is_err() {
                break;
            }
        }
        self.end(fork.id).map(|()| outcomes)
    }

    fn reusable(&self) -> Option<Reusable> {
        let mut reuse = self.reuse.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(idle) = reuse.idle.pop() {
            return Some(idle);
        }
        if reuse.wait > 0 {
            reuse.wait -= 1;
            return None;
        }
        let fork = self.fork(Kind::ForkReusable).ok()?;
        drop(reuse);
        let reusable = self.await_reusable(fork);
        if reusable.is_none() {
            self.reuse.lock().unwrap_or_else(PoisonError::into_inner).wait = REQUESTS_AFTER_FAILURE;
        }
        reusable
    }

    fn await_reusable(&self, Fork { id, channel, world }: Fork) -> Option<Reusable> {
        let mut watch = Watch::of_fork(channel, world, budget());
        self.begin(&mut watch).inspect_err(|_| _ = self.end(id)).ok()?;
        Some(Reusable { id, watch, uses: 0 })
    }

    /// A request that needed a fork of its own is no reason to prepare a reusable one.
    pub fn put_off_reuse(&self) {
        let mut reuse = self.reuse.lock().unwrap_or_else(PoisonError::into_inner);
        reuse.wait += u32::from(reuse.wait < REQUESTS_BEFORE_REUSE);
    }

    /// Ends the reusable forks that came before the fork `first_id`.
    pub(super) fn retire_reusable(&self, first_id: u64) -> io::Result<()> {
        let mut reuse = self.reuse.lock().unwrap_or_else(PoisonError::into_inner);
        reuse.first_id = first_id;
        reuse.wait = reuse.wait.max(REQUESTS_AFTER_ARMING);
        reuse.idle.drain(..).try_for_each(|fork| self.end(fork.id))
    }
}

fn play(watch: &mut Watch, request: Request) -> Result<(), Stop> {
    watch.wanted = request.wanted;
    watch.world.set_request(request.bytes)?;
    request.set_conditions(&watch.world)?;
    watch.channel.send(Kind::Request, request.bytes.len() as u64, &[]).map_err(|_| Stop::Ended)?;
    // Only a harness that sleeps or has threads needs watching through `/proc`, which is slow.
    let waited = watch.await_answer().and_then(|()| watch.run_until(TIME_MAX_NS, |_| false));
    match waited {
        Err(Stop::Faulted) => Err(Stop::Faulted),
        _ if watch.heard.answer.is_some() => Ok(()),
        Ok(()) => Err(Stop::Hung),
        Err(stop) => Err(stop),
    }
}
