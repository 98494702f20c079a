//! A loaded module, and the ways to run a request against it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::UNIX_EPOCH;

use crate::Error;
use crate::bug::{BugId, Classifier, Fault, Tolerated};
use crate::evidence;
use crate::guesses::Guesses;
use crate::limits::{EVIDENCE_DATES, FIXED_TIME_SECONDS, REQUEST_BYTES_MAX};
use crate::module::{Manifest, Module};
use crate::outcome::Outcome;
use crate::replay::{Attempt, Conditions, Image, Run, Runner, TrustedCopy, Violation, with_note};

/// A loaded module. It uses little more than a mapped file until its first request, and threads may
/// share it.
pub struct Program {
    path: PathBuf,
    bytes: TrustedCopy,
    manifest: Manifest,
    runner: Runner,
    /// The interpreter's view of the quick copy, which is made when a session first grows long.
    image: OnceLock<Option<Image>>,
    /// The last result of [`Program::tolerated_at`], and its time.
    dated_tolerance: Mutex<Option<(u64, Vec<Tolerated>)>>,
}

impl Program {
    /// Loads a module. The first host on a machine to load it copies it, compiles it, runs its start-up, and
    /// saves the results in `code_cache`. Whoever can write to that folder can run code in this
    /// process.
    pub fn load(module: &Path, code_cache: &Path) -> Result<Program, Error> {
        let bytes = TrustedCopy::of(module, code_cache)?;
        // The copy of a module that cannot be used would otherwise stay in the cache for good.
        let copy = with_note(bytes.path().into());
        Program::from_copy(module, bytes, code_cache).inspect_err(|_| _ = copy.map(fs::remove_file))
    }

    fn from_copy(module: &Path, bytes: TrustedCopy, code_cache: &Path) -> Result<Program, Error> {
        let (bad, digest) = (Error::bad_module(module), bytes.digest());
        let claimed =
            module.file_stem().map(|stem| blake3::Hash::from_hex(stem.as_encoded_bytes()));
        if matches!(claimed, Some(Ok(claimed)) if claimed != digest) {
            return Err(bad("its contents do not match its name"));
        }
        let Module { sites, manifest, quick, thorough, .. } =
            Module::decode(bytes.as_ref()).map_err(bad)?;
        let runner = Runner::new(quick, thorough, &sites, code_cache, present())?;
        let (path, image) = (module.to_path_buf(), OnceLock::new());
        Ok(Program { path, bytes, manifest, runner, image, dated_tolerance: Mutex::default() })
    }

    pub fn digest(&self) -> [u8; 32] {
        self.bytes.digest().into()
    }

    /// Returns this program's files in the code cache. Builds that differ only in their benign
    /// requests share most of them. They may be removed at any time, and the next `load` makes them again.
    pub fn cached_files(&self) -> Vec<PathBuf> {
        let files = self.runner.cached_files().into_iter().chain([self.bytes.path().into()]);
        files.flat_map(with_note).collect()
    }

    pub fn name(&self) -> &str {
        &self.manifest.name
    }

    pub fn max_request_bytes(&self) -> usize {
        self.manifest.max_request_bytes
    }

    /// Whether the owner wants the requests that the guard cannot vouch for to be blocked.
    pub fn blocks_unchecked(&self) -> bool {
        self.manifest.blocks_unchecked
    }

    /// Whether an input is all that a client has sent so far: see [`crate::Program::session`].
    pub fn has_sessions(&self) -> bool {
        self.manifest.session
    }

    pub fn request(&self) -> Option<&str> {
        self.manifest.request.as_deref()
    }

    /// Replays the benign requests, and confirms that exactly their faults are tolerated.
    pub fn check_tolerance(&self) -> Result<(), Error> {
        let mut violations = Vec::new();
        for request in self.module()?.benign {
            violations.extend(self.replay(request)?.violations);
        }
        match self.classifier()?.tolerance(&violations) == self.manifest.tolerated {
            true => Ok(()),
            false => Err(Error::Tolerance(self.manifest.name.clone())),
        }
    }

    /// Returns one of the benign requests that trips a tolerated fault, with that fault's bug.
    pub fn tolerated_request(&self) -> Result<Option<(BugId, &[u8])>, Error> {
        if !self.manifest.tolerated.is_empty() {
            for request in self.module()?.benign {
                if let Some(fault) = self.explain(request)?.first() {
                    return Ok(Some((fault.bug, request)));
                }
            }
        }
        Ok(None)
    }

    /// Runs a request, or dated evidence, in the thorough copy, from the state that start-up left.
    /// Every host gets the same outcome, unless its own machine fails, which is an error.
    pub fn run(&self, input: &[u8]) -> Result<Outcome, Error> {
        self.check_size(input)?;
        self.run_any_size(input)
    }

    /// Like [`Program::run`], but the request may be over `max_request_bytes`, as one that the guard checks may.
    pub fn run_any_size(&self, input: &[u8]) -> Result<Outcome, Error> {
        self.outcome(input, &self.replay(input)?)
    }

    /// Fails if the request in some evidence is over `max_request_bytes`.
    pub fn check_size(&self, input: &[u8]) -> Result<(), Error> {
        fits(evidence::split(input).0.len(), self.manifest.max_request_bytes)
    }

    /// Like [`Program::run`], for a detector's input, all of which is a request. The outcome is that of its
    /// [evidence](Outcome::evidence), which has the present time if the request trips further bugs then.
    pub fn detect_request(&self, request: &[u8]) -> Result<Outcome, Error> {
        fits(request.len(), self.manifest.max_request_bytes)?;
        let (fixed, run) = self.replay_at(request, evidence::escaping_date(request))?;
        let may_differ = run.has_read_time && !run.start_up_read_time;
        if !may_differ || !(fixed.bugs.is_empty() || evidence::has_room_for_date(request)) {
            return Ok(fixed);
        }
        let (dated, _) = self.replay_at(request, Some(date_for(&run, present())))?;
        Ok(if fixed.covers(&dated) { fixed } else { dated })
    }

    /// Like [`Program::detect_request`], for a file that may instead hold evidence with a header.
    pub fn detect(&self, input: &[u8]) -> Result<Outcome, Error> {
        if !evidence::has_header(input) {
            return self.detect_request(input);
        }
        let as_evidence = self.run(input)?;
        match self.detect_request(input) {
            Ok(it) if !it.bugs.is_empty() && it.covers(&as_evidence) => Ok(it),
            Ok(_) | Err(Error::TooLarge { .. }) => Ok(as_evidence),
            Err(error) => Err(error),
        }
    }

    /// Replays the evidence that has this request and this date.
    fn replay_at(&self, request: &[u8], date: Option<u64>) -> Result<(Outcome, Run), Error> {
        let dated = date.map(|time| evidence::dated(request, time));
        let input = dated.as_deref().unwrap_or(request);
        let run = self.replay(input)?;
        Ok((Outcome { date, ..self.outcome(input, &run)? }, run))
    }

    /// Returns whether some evidence has a date that this program cannot replay it at.
    pub fn ignores_date(&self, input: &[u8]) -> Result<bool, Error> {
        Ok(evidence::split(input).1 != FIXED_TIME_SECONDS && self.replay(input)?.start_up_read_time)
    }

    /// Returns the outcome of some evidence, given its replay.
    fn outcome(&self, input: &[u8], run: &Run) -> Result<Outcome, Error> {
        match run.violations.is_empty() {
            true => Ok(Outcome::faultless(run)),
            false => {
                Ok(Outcome::classified(run, &self.classifier_for(input, run)?, &self.manifest))
            }
        }
    }

    /// Returns the classifier for a replay of some evidence.
    fn classifier_for(&self, input: &[u8], run: &Run) -> Result<Classifier<'_>, Error> {
        let (request, time) = evidence::split(input);
        Ok(self.classifier_at(request, run, date_for(run, time))?.0)
    }

    /// Returns the classifier for a request's run at `time`, and whether the run trips a bug that the
    /// request does not trip at the fixed time.
    ///
    /// `build` replayed the benign requests only at the fixed time. For a fault that needs another
    /// time, what they trip at that time is tolerated too. Otherwise a harmless read past a date's
    /// text could make a benign request an exploit, on a date that a liar may choose. This never
    /// excuses a bug that the request also trips at the fixed time.
    fn classifier_at(
        &self,
        request: &[u8],
        run: &Run,
        time: u64,
    ) -> Result<(Classifier<'_>, bool), Error> {
        let mut classifier = self.classifier()?;
        let outcome = |run: &Run| Outcome::classified(run, &classifier, &self.manifest);
        if time == FIXED_TIME_SECONDS || !run.has_read_time || outcome(run).bugs.is_empty() {
            return Ok((classifier, false));
        }
        let conditions = self.conditions(request.len(), FIXED_TIME_SECONDS)?;
        let fixed = outcome(&self.runner.run(request, conditions)?);
        let needs_time = outcome(run).bugs.iter().any(|bug| !fixed.bugs.contains(bug));
        if needs_time {
            let mut tolerated = self.tolerated_at(time)?;
            tolerated.retain(|known| !fixed.aliases.as_flattened().contains(&known.bug));
            classifier.tolerated.to_mut().extend(tolerated);
        }
        Ok((classifier, needs_time))
    }

    fn tolerated_at(&self, time: u64) -> Result<Vec<Tolerated>, Error> {
        let last = || self.dated_tolerance.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, tolerated)) = last().as_ref().filter(|(at, _)| *at == time) {
            return Ok(tolerated.clone());
        }
        let mut violations = Vec::new();
        for benign in self.module()?.benign {
            let (request, _) = evidence::split(benign);
            let conditions = self.conditions(request.len(), time)?;
            violations.extend(self.runner.screen(request, conditions)?.violations);
        }
        let tolerated = self.classifier()?.tolerance(&violations);
        *last() = Some((time, tolerated.clone()));
        Ok(tolerated)
    }

    /// Decides whether a request's evidence needs a date. A fault that other hosts would not find even
    /// so must not be reported, or they would take this host for a liar.
    fn date_or_withhold(
        &self,
        request: &[u8],
        (run, time): (&Run, u64),
        outcome: &mut Outcome,
    ) -> Result<(), Error> {
        if outcome.reportable.is_empty() {
            return Ok(());
        }
        outcome.date = evidence::escaping_date(request);
        let mut agreed = self.replay_at(request, outcome.date)?.0.bugs;
        if !outcome.reportable.iter().all(|bug| agreed.contains(bug))
            && date_for(run, time) == time
            && request.len() <= self.manifest.max_request_bytes
            && evidence::has_room_for_date(request)
        {
            (agreed, outcome.date) = (self.replay_at(request, Some(time))?.0.bugs, Some(time));
        }
        outcome.reportable.retain(|bug| agreed.contains(bug));
        Ok(())
    }

    /// Takes from an outcome's names those of the faults that come only of the leap of years since
    /// start-up, and so leaves the request unchecked and not blocked. The request trips them neither at
    /// the fixed time nor after a recent start-up.
    fn excuse_leap(
        &self,
        request: &[u8],
        conditions: Conditions,
        outcome: &mut Outcome,
    ) -> Result<(), Error> {
        let recent = self.runner.run_after_recent_start_up(request, conditions)?;
        let Some(recent) = recent.filter(|run| run.finished) else { return Ok(()) };
        let fixed =
            self.runner.run(request, Conditions { time: FIXED_TIME_SECONDS, ..conditions })?;
        let classifier = self.classifier()?;
        let [recent, fixed] = [&recent, &fixed]
            .map(|run| Outcome::classified(run, &classifier, &self.manifest).aliases);
        let is_real = |bug| recent.iter().chain(&fixed).any(|names| names.contains(&bug));
        let excused: Vec<_> = outcome.aliases.extract_if(.., |names| !is_real(names[0])).collect();
        if !excused.is_empty() {
            outcome.guesses.retain(|name| !excused.as_flattened().contains(name));
            outcome.depends_on_uptime = [excused, recent].concat();
        }
        Ok(())
    }

    /// Returns whether a request trips `bug`. Following a runaway loop to its end can take a tenth
    /// of a second, and several hosts do so one after another. So this first tries a replay that
    /// stops after a few failed checks, which usually finds the bug.
    pub fn proves(&self, input: &[u8], bug: BugId) -> Result<bool, Error> {
        self.check_size(input)?;
        let start = self.replay_evidence(input, Attempt::Brief)?;
        let found = self.outcome(input, &start)?.bugs.contains(&bug);
        Ok(found || (start.checks_left == 0 && self.run(input)?.bugs.contains(&bug)))
    }

    /// Runs a request for the guard. It tries the quick copy first, so it is faster than
    /// [`Program::run`] for a clean request and slower for an exploit. The two find different bugs
    /// only for a request that comes close to its budget, or whose path depends on the date: this
    /// replay starts at the present time, as the server's will.
    ///
    /// It accepts up to [`REQUEST_BYTES_MAX`], whatever the service's `max_request_bytes`, because
    /// an attacker could otherwise pad a request until it was too large to check.
    pub fn screen(&self, request: &[u8]) -> Result<Outcome, Error> {
        Ok(self.screen_and_count(request, present())?.0)
    }

    /// Like [`Program::screen`], but also returns the steps that the request took. There is no
    /// count if it tripped a fault, since the thorough copy takes more steps than the quick one.
    pub(crate) fn screen_and_count(
        &self,
        request: &[u8],
        time: u64,
    ) -> Result<(Outcome, Option<u64>), Error> {
        let conditions = self.conditions(request.len(), time)?;
        let run = self.runner.screen(request, conditions)?;
        if run.violations.is_empty() && run.end.unknown_bytes == 0 {
            return Ok((Outcome::faultless(&run), Some(run.steps)));
        }
        let (classifier, needs_time) = self.classifier_at(request, &run, time)?;
        let mut outcome = Outcome::classified(&run, &classifier, &self.manifest);
        // If start-up read the clock, the benign requests may trip a fault only because years seem to
        // have passed. That does not show that the fault is harmless on a server.
        if needs_time && run.start_up_read_time {
            let strict = Outcome::classified(&run, &self.classifier()?, &self.manifest);
            outcome.over_budget |= strict.aliases != outcome.aliases;
        }
        if needs_time || evidence::has_header(request) {
            self.date_or_withhold(request, (&run, time), &mut outcome)?;
        }
        let (runner, classifier) = (&self.runner, &classifier);
        let wasm = self.module()?.thorough.wasm;
        let guesses = Guesses { runner, wasm, classifier, request, conditions, first: &run };
        guesses.withhold_faults(&mut outcome.reportable, self.manifest.short_read_bytes)?;
        // The sandbox cannot know what lies beside an object on a server. If reading a zero there
        // ends the parse, a request could hide a confirmed bug behind an out-of-bounds read. So the
        // request is run again with other values.
        if run.finished && outcome.bugs.is_empty() {
            outcome.depends_on_guess = !guesses.are_harmless()?;
        } else if run.finished && run.guessed {
            let attempt = Attempt::Second { checks_left: run.checks_left };
            let second = self.runner.attempt(request, conditions, attempt)?;
            outcome.over_budget |= !second.finished;
            outcome.guesses =
                Outcome::classified(&second, classifier, &self.manifest).aliases.concat();
        }
        if needs_time && !outcome.aliases.is_empty() {
            self.excuse_leap(request, conditions, &mut outcome)?;
        }
        Ok((outcome, None))
    }

    /// Returns the names of the bugs that a request may trip, if its faulting reads return other
    /// bytes. This can take hundreds of replays, so it is for a request that would otherwise pass
    /// because its own bugs are revoked or overridden.
    pub fn suspects(&self, request: &[u8]) -> Result<BTreeSet<BugId>, Error> {
        let conditions = self.conditions(request.len(), present())?;
        let (runner, time) = (&self.runner, conditions.time);
        let first = &runner.run(request, conditions)?;
        // What the benign requests trip after a leap of years is not known to be harmless.
        let classifier = &self.classifier_at(request, first, date_for(first, time))?.0;
        let wasm = self.module()?.thorough.wasm;
        match first.end.unknown_bytes > 0 || first.violations.iter().any(Violation::is_read) {
            true => Guesses { runner, wasm, classifier, request, conditions, first }.suspects(),
            false => Ok(BTreeSet::new()),
        }
    }

    pub(crate) fn image(&self) -> Option<&Image> {
        self.image.get_or_init(|| self.runner.image(self.module().ok()?.quick.wasm)).as_ref()
    }

    /// Returns the faults that a request trips, tolerated ones included, in the order in which they
    /// first occur.
    pub fn explain(&self, input: &[u8]) -> Result<Vec<Fault>, Error> {
        let run = self.replay(input)?;
        Ok(self.classifier_for(input, &run)?.explain(&run.violations))
    }

    /// Returns the first fault that `input` trips under the name `bug`.
    pub fn fault(&self, input: &[u8], bug: BugId) -> Option<Fault> {
        self.explain(input).ok()?.into_iter().find(|fault| fault.bug == bug)
    }

    /// Explains why the replay of a request that is over budget had to stop.
    pub fn why_unfinished(&self, input: &[u8]) -> Result<String, Error> {
        Ok(self.replay(input)?.why_it_ended(&self.classifier()?.sites))
    }

    fn replay(&self, input: &[u8]) -> Result<Run, Error> {
        self.replay_evidence(input, Attempt::First)
    }

    fn replay_evidence(&self, input: &[u8], attempt: Attempt) -> Result<Run, Error> {
        evidence::replay(input, |request, time| {
            self.runner.attempt(request, self.conditions(request.len(), time)?, attempt)
        })
    }

    pub(crate) fn conditions(&self, size: usize, time: u64) -> Result<Conditions, Error> {
        fits(size, REQUEST_BYTES_MAX)?;
        Ok(Conditions { steps: self.manifest.budget.for_request(size), time })
    }

    fn module(&self) -> Result<Module<'_>, Error> {
        Module::decode(self.bytes.as_ref()).map_err(Error::bad_module(&self.path))
    }

    fn classifier(&self) -> Result<Classifier<'_>, Error> {
        let sites =
            Module::decode_sites(self.bytes.as_ref()).map_err(Error::bad_module(&self.path))?;
        Ok(Classifier { sites, tolerated: self.manifest.tolerated.as_slice().into() })
    }
}

/// Returns `time` if evidence for the program that made `run` can carry it, and otherwise the fixed time.
fn date_for(run: &Run, time: u64) -> u64 {
    let is_valid = EVIDENCE_DATES.contains(&time) && !run.start_up_read_time;
    if is_valid { time } else { FIXED_TIME_SECONDS }
}

/// Returns the host's calendar time in seconds.
pub(crate) fn present() -> u64 {
    UNIX_EPOCH.elapsed().map_or(FIXED_TIME_SECONDS, |since| since.as_secs())
}

pub(crate) fn fits(size: usize, limit: usize) -> Result<(), Error> {
    if size > limit { Err(Error::TooLarge { size, limit }) } else { Ok(()) }
}
