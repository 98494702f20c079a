//! The replays of a bundle that has a harness.

use std::io;

use cordon_native::{Abstention, BugName, Fault, Verdict};

use super::{
    BENIGN_PROCESSOR, Conditions, End, Judged, Mode, Outcome, Request, Sandbox, Snapshot, Stop,
    Unknown, is_known, judge, lesson, play_past,
};
use crate::{Bundle, Error, evidence};

/// A guess that needs a fork of its own gets one such share of the request's budget.
const SHARES_OF_BUDGET: u32 = 32;
/// A share is short enough for noise to use it up, so this many guesses get a second try with the whole budget.
const SECOND_TRIES: usize = 4;

/// What a harness did with one request.
pub struct Called {
    pub verdict: Verdict,
    pub tolerated: Vec<Fault>,
    /// Whether it might have done something else on another date.
    pub depends_on_date: bool,
    /// Whether the same is true of its start-up.
    pub start_up_depends_on_date: bool,
    /// A request that ends the program has finished.
    pub end: End,
    /// Whether it stopped for want of time, room, a file or a program, where a server would have gone on.
    pub was_cut_short: bool,
    /// Set by a caller whose further replay of the request was unfinished.
    pub may_hide_more: bool,
    pub unknown: Unknown,
    /// Some stored builds say only that they have read such bytes, and not whether they have used them.
    /// Their signatures were earned by guesses alone, so guesses must still be enough for their evidence.
    pub follows_unknowns: bool,
    /// Whether its start-up used or kept bytes from outside its objects.
    pub start_up_has_unknown: bool,
    pub start_up_missed_files: bool,
    /// The faults that came only after it or its start-up had used such bytes, in their order.
    pub doubted: Vec<BugName>,
    /// Whether [`Sandbox::call`] with [`Mode::Plain`] would only repeat this replay, on any date.
    pub ran_plainly: bool,
}

impl Sandbox {
    /// Replays a request in a fresh fork.
    pub fn call(&self, mut request: Request) -> Result<Called, Error> {
        request
            .wanted
            .take_if(|name| self.bundle().tolerated().iter().any(|it| it.0.name.site == name.site));
        self.call_with(request, Snapshot::request)
    }

    /// If a read outside an object leaves a doubt, this plays the request again and follows those bytes. That
    /// takes more time and stack, so it is believed only if it finds the same faults.
    fn call_with(
        &self,
        request: Request,
        play: impl Fn(&Snapshot, Request) -> io::Result<Outcome>,
    ) -> Result<Called, Error> {
        self.0.with_snapshot(|snapshot| {
            let call = |request| {
                let play = |passes: Option<_>| match passes {
                    Some(passes) => snapshot.request_past(request, &passes),
                    None => play(snapshot, request),
                };
                play_past(self.bundle(), self.0.lifts.get(), play).map(|it| Called::new(self.bundle(), snapshot, &it))
            };
            let called = call(request)?;
            let faults =
                matches!(&called.verdict, Verdict::Faulted(all) if all.iter().any(|it| !it.far));
            let has_doubt = match faults && request.mode != Mode::PastWrites {
                true => !called.doubted.is_empty(),
                false => called.unknown != Unknown::Unused,
            };
            if !has_doubt || request.guess.is_some() || !called.follows_unknowns {
                return Ok(called);
            }
            let followed = call(Request { follows: true, ..request })?;
            Ok(if followed.verdict == called.verdict { followed } else { called })
        })
        .and_then(|called| match called.verdict {
            Verdict::Abstained(Abstention::Unavailable) => Err(io::Error::other("the replay was killed, or could not be watched").into()),
            _ => Ok(called),
        })
    }

    /// Like [`Sandbox::call`], but many times quicker for a request that is clean, or trips only armed names.
    /// A fork that has run earlier inputs may say so, so this is not for evidence.
    pub fn screen(&self, request: Request) -> Result<Called, Error> {
        self.call_with(request, |snapshot, request| {
            let is_expected = |it: &Outcome| it.heard.faults.iter().all(|it| self.is_armed_for(it));
            let outcome = snapshot.screen(request).filter(is_expected);
            let outcome = outcome.map_or_else(|| snapshot.request(request), Ok)?;
            if !is_expected(&outcome) {
                snapshot.put_off_reuse();
            }
            Ok(outcome)
        })
    }

    /// Replays a request with each of the 256 guesses, which share its budget. It stops early at the end
    /// of that, at a system call, or at a crash.
    pub fn sweep(&self, request: Request) -> Result<Vec<Called>, Error> {
        self.0.with_snapshot(|snapshot| {
            let outcomes = snapshot.sweep(request, |_| true)?;
            Ok(outcomes.iter().map(|it| Called::new(self.bundle(), snapshot, it)).collect())
        })
    }

    /// Whether a request is clean with each value of its one unknown byte, and reads no other. A reusable fork
    /// can usually say so in one exchange.
    pub fn is_clean_for_every_guess(&self, request: Request) -> Result<bool, Error> {
        let is_clean = |it: &Called| it.verdict == Verdict::Clean && it.unknown != Unknown::Several;
        let all = self.0.with_snapshot(|snapshot| {
            let outcome = snapshot.screen(Request { mode: Mode::EveryGuess, ..request });
            Ok(outcome.map(|it| Called::new(self.bundle(), snapshot, &it)))
        })?;
        Ok(all.is_some_and(|it| is_clean(&it)) || self.holds_for_every_guess(request, is_clean)?)
    }

    /// Whether `holds` is true of a request's replay with each of the 256 guesses. Those that a sweep
    /// does not reach get a fork each, in which a costly request is left unfinished.
    pub fn holds_for_every_guess(
        &self,
        request: Request,
        holds: impl Fn(&Called) -> bool,
    ) -> Result<bool, Error> {
        self.0.with_snapshot(|snapshot| {
            let holds = |outcome: &Outcome| holds(&Called::new(self.bundle(), snapshot, outcome));
            let swept = snapshot.sweep(request, holds)?.iter().take_while(|it| holds(it)).count();
            let (processor, mut failures) = (request.processor / SHARES_OF_BUDGET, 0);
            for guess in (0..=u8::MAX).skip(swept) {
                let request = Request { guess: Some(guess), ..request };
                if !holds(&snapshot.request(Request { processor, ..request })?) {
                    failures += 1;
                    if failures > SECOND_TRIES || !holds(&snapshot.request(request)?) {
                        return Ok(false);
                    }
                }
            }
            Ok(true)
        })
    }

    /// Like [`Sandbox::call`], in a program that has started with the last request's date and guess.
    pub fn call_after_start_up(&self, requests: &[Request]) -> Result<Vec<Called>, Error> {
        let like = requests.last().copied().map(Conditions::Like);
        let snapshot = self.0.start(&[], false, like)?;
        let names = self.0.state().names.clone();
        snapshot.arm(&names)?;
        let call = |request: &Request| {
            Ok(Called::new(self.bundle(), &snapshot, &snapshot.request(*request)?))
        };
        requests.iter().map(call).collect()
    }

    /// Whether a name that was given to [`Sandbox::arm`] covers this fault.
    pub fn is_armed_for(&self, fault: &Fault) -> bool {
        self.0.state().names.iter().any(|name| name.covers(fault.name))
    }

    /// Returns whether start-up and the benign requests trip every fault that the bundle tolerates.
    pub fn earns_its_tolerance(&self) -> Result<bool, Error> {
        let bundle = self.bundle();
        let names: Vec<_> = bundle.tolerated().iter().map(|it| it.0.name).collect();
        let snapshot = self.0.start(&names, true, None)?;
        let mut tripped = snapshot.start_up_faults.clone();
        for (bytes, date) in
            bundle.benign().into_iter().filter(|_| !names.is_empty()).map(evidence::split)
        {
            for mode in [Mode::Plain, Mode::Spaced] {
                let request = Request::new(bytes, date, BENIGN_PROCESSOR, mode);
                tripped.extend(snapshot.request(request)?.heard.faults);
            }
        }
        let lessons: Vec<_> = tripped.iter().map(lesson).collect();
        Ok(bundle.tolerated().iter().all(|claimed| lessons.iter().any(|it| it.excuses(&claimed.0))))
    }
}

impl Called {
    fn new(bundle: &Bundle, snapshot: &Snapshot, outcome: &Outcome) -> Self {
        let is_tolerated = |fault: &&Fault| is_known(bundle, fault) && bundle.tolerates(fault);
        let (Judged { verdict, end }, heard) = (judge(bundle, outcome), &outcome.heard);
        let names = |faults: &[Fault]| -> Vec<_> {
            faults.iter().filter(|it| !it.far && !bundle.tolerates(it)).map(|it| it.name).collect()
        };
        let certain = names(heard.certain_faults.as_ref().unwrap_or(&heard.faults));
        let mut doubted = names(&heard.faults);
        let reads_outside = |fault: &Fault| fault.is_read() && !fault.far;
        let doubts_all =
            !snapshot.follows_unknowns && snapshot.start_up_faults.iter().any(reads_outside);
        doubted.retain(|name| doubts_all || !certain.contains(name));
        let has_read = heard.faults.iter().any(reads_outside);
        let unless_answered = if has_read { Unknown::Several } else { Unknown::Unused };
        Self {
            end,
            was_cut_short: matches!(
                outcome.stop,
                Some(Stop::OverBudget | Stop::Hung | Stop::Failed(_))
            ) || heard.has_met_limit(),
            verdict,
            tolerated: outcome.heard.faults.iter().filter(is_tolerated).copied().collect(),
            may_hide_more: false,
            unknown: match doubts_all {
                true => Unknown::Several,
                false => heard.answer.map_or(unless_answered, |answer| answer.unknown),
            },
            follows_unknowns: snapshot.follows_unknowns,
            start_up_has_unknown: snapshot.has_unknown || doubts_all,
            start_up_missed_files: !snapshot.unknown_paths.is_empty(),
            doubted,
            ran_plainly: heard.answer.is_some_and(|answer| answer.ran_plainly),
            depends_on_date: outcome.clock_moved,
            start_up_depends_on_date: snapshot.uptime_ns > 0,
        }
    }
}
