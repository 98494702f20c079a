//! A loaded module, ready to judge requests.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use memmap2::Mmap;

use crate::Error;
use crate::bug::{BugId, Fault, Judge};
use crate::module::{Manifest, Module};
use crate::replay::{self, Attempt, Image, Run, Runner, Trip};

/// The largest request that the sandbox can run, for any service.
pub const REQUEST_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Every distinct bug that the request tripped and that is not tolerated: sorted, and at most
    /// [`BUGS_MAX`](crate::BUGS_MAX).
    pub bugs: Vec<BugId>,
    /// Those of `bugs` that the guard may report by itself: all but the short over-reads. They
    /// are in the order in which they were tripped.
    pub reportable: Vec<BugId>,
    /// `bugs`, and what they would be named in other variants. A signature for any of these
    /// blocks the request.
    pub aliases: Vec<BugId>,
    /// What it trips if its stray reads find something else. This is a guess, and only
    /// [`Program::screen`] makes it.
    pub guesses: Vec<BugId>,
    /// The replay could not be finished. That is never an exploit, but `bugs` found before are.
    pub over_budget: bool,
}

impl Outcome {
    fn faultless(run: &Run) -> Outcome {
        Outcome { over_budget: !run.finished, ..Outcome::default() }
    }

    fn judged(run: &Run, judge: &Judge, manifest: &Manifest) -> Outcome {
        let real = || run.trips.iter().filter(|trip| !judge.tolerates(trip));
        let (name, mut seen) = (|trip: &Trip| judge.name(trip), BTreeSet::new());
        let serious =
            real().filter(|trip| !trip.is_short_read(manifest.short_read_bytes)).map(name);
        Outcome {
            bugs: distinct(real().map(name)),
            reportable: serious.filter(|bug| seen.insert(*bug)).collect(),
            aliases: distinct(real().flat_map(|trip| judge.names(trip))),
            ..Outcome::faultless(run)
        }
    }

    /// A signature for any of these blocks the request. No guess counts against one whose bugs an
    /// operator has all lifted.
    pub fn names(&self, is_lifted: impl Fn(&BugId) -> bool) -> impl Iterator<Item = BugId> {
        let guesses = if self.bugs.iter().all(is_lifted) { &[][..] } else { &self.guesses };
        self.aliases.iter().chain(guesses).copied()
    }
}

/// Until its first request a program is little more than a mapped file. Threads may share it.
pub struct Program {
    path: PathBuf,
    bytes: Mmap,
    digest: [u8; 32],
    manifest: Manifest,
    runner: Runner,
    /// Made for the first long session.
    image: OnceLock<Option<Image>>,
}

impl Program {
    /// Loads a module. It is compiled and started up here, once for each machine, and the results go
    /// in `code_cache`. Whoever can write to that folder can run code in this process.
    pub fn load(module: &Path, code_cache: &Path) -> Result<Program, Error> {
        let bad = |problem| Error::BadModule { path: module.to_path_buf(), problem };
        let bytes = std::fs::File::open(module).and_then(|file| replay::map(&file));
        let bytes = bytes.map_err(Error::file(module))?;
        let digest = blake3::hash(&bytes);
        let claimed =
            module.file_stem().map(|stem| blake3::Hash::from_hex(stem.as_encoded_bytes()));
        if matches!(claimed, Some(Ok(claimed)) if claimed != digest) {
            return Err(bad("its contents do not match its name"));
        }
        let Module { sites, manifest, quick, thorough, .. } =
            Module::decode(&bytes).map_err(bad)?;
        let runner = Runner::new(quick, thorough, &sites, code_cache)?;
        let (path, image) = (module.to_path_buf(), OnceLock::new());
        Ok(Program { path, bytes, digest: digest.into(), manifest, runner, image })
    }

    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Its files in the code cache. Builds that differ only in their benign requests have the same.
    /// They may be removed at any time, and are then made again by the next `load`.
    pub fn cached_files(&self) -> Vec<PathBuf> {
        self.runner.cached_files()
    }

    pub fn name(&self) -> &str {
        &self.manifest.name
    }

    pub fn max_request_bytes(&self) -> usize {
        self.manifest.max_request_bytes
    }

    /// Whether the owner wants requests that are too large or over budget to be blocked.
    pub fn blocks_unchecked(&self) -> bool {
        self.manifest.blocks_unchecked
    }

    /// Whether an input is all that a client has sent so far: see [`Program::session`].
    pub fn has_sessions(&self) -> bool {
        self.manifest.session
    }

    /// Replays the benign requests, and confirms that exactly their faults are tolerated.
    pub fn check_tolerance(&self) -> Result<(), Error> {
        let mut trips = Vec::new();
        for request in self.module()?.benign {
            trips.extend(self.replay(request)?.trips);
        }
        match self.judge()?.tolerance(&trips) == self.manifest.tolerated {
            true => Ok(()),
            false => Err(Error::Tolerance(self.manifest.name.clone())),
        }
    }

    /// One of the benign requests that trips a tolerated fault, with that fault's bug.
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

    /// Runs a request from the state that start-up left. Every host gets the same outcome, or a local error.
    pub fn run(&self, input: &[u8]) -> Result<Outcome, Error> {
        fits(input.len(), self.manifest.max_request_bytes)?;
        let run = self.replay(input)?;
        match run.trips.is_empty() {
            true => Ok(Outcome::faultless(&run)),
            false => Ok(Outcome::judged(&run, &self.judge()?, &self.manifest)),
        }
    }

    /// Whether a request trips `bug`. Following a runaway loop to its end can take a tenth of a
    /// second, on each host in turn, so this first looks at how the replay starts.
    pub fn proves(&self, input: &[u8], bug: BugId) -> Result<bool, Error> {
        fits(input.len(), self.manifest.max_request_bytes)?;
        let start = self.runner.attempt(input, self.budget(input.len())?, Attempt::Brief)?;
        let found = Outcome::judged(&start, &self.judge()?, &self.manifest).bugs.contains(&bug);
        Ok(found || (start.checks_left == 0 && self.run(input)?.bugs.contains(&bug)))
    }

    /// Like `run`, for the guard: faster for a clean request, and slower for an exploit. The two
    /// find different bugs only for a request that comes close to its budget.
    ///
    /// It takes up to [`REQUEST_BYTES_MAX`], whatever the service's `max_request_bytes`, because an
    /// attacker could otherwise pad a request until it was too large to check.
    pub fn screen(&self, request: &[u8]) -> Result<Outcome, Error> {
        Ok(self.screen_and_count(request)?.0)
    }

    /// Also returns the steps that the request took, unless it tripped a fault: the thorough copy takes more.
    pub(crate) fn screen_and_count(&self, request: &[u8]) -> Result<(Outcome, Option<u64>), Error> {
        let steps = self.budget(request.len())?;
        let run = self.runner.screen(request, steps)?;
        Ok((self.judge_screened(&run, request, steps)?, run.trips.is_empty().then_some(run.steps)))
    }

    pub(crate) fn image(&self) -> Option<&Image> {
        self.image.get_or_init(|| self.runner.image(self.module().ok()?.quick.wasm)).as_ref()
    }

    fn judge_screened(&self, run: &Run, request: &[u8], steps: i64) -> Result<Outcome, Error> {
        if run.trips.is_empty() {
            return Ok(Outcome::faultless(run));
        }
        let judge = self.judge()?;
        let mut outcome = Outcome::judged(run, &judge, &self.manifest);
        // Nobody knows what lies beside an object on a server. If a zero there ends the parse, a
        // request could hide a certified bug behind a stray read, so the other answer is tried too.
        if run.guessed && run.finished && !outcome.bugs.is_empty() {
            let attempt = Attempt::Second { checks_left: run.checks_left };
            let second = self.runner.attempt(request, steps, attempt)?;
            outcome.over_budget = second.checks_left == 0;
            outcome.guesses = Outcome::judged(&second, &judge, &self.manifest).aliases;
        }
        Ok(outcome)
    }

    /// The faults that a request trips, tolerated ones included, in the order of their first trip.
    pub fn explain(&self, input: &[u8]) -> Result<Vec<Fault>, Error> {
        Ok(self.judge()?.explain(&self.replay(input)?.trips))
    }

    /// The first fault in `input` that belongs to `bug`.
    pub fn fault(&self, input: &[u8], bug: BugId) -> Option<Fault> {
        self.explain(input).ok()?.into_iter().find(|fault| fault.bug == bug)
    }

    /// Why the replay of a request that is over budget had to stop.
    pub fn why_unfinished(&self, input: &[u8]) -> Result<String, Error> {
        Ok(self.replay(input)?.why_it_ended(&self.judge()?.sites))
    }

    fn replay(&self, input: &[u8]) -> Result<Run, Error> {
        self.runner.run(input, self.budget(input.len())?)
    }

    pub(crate) fn budget(&self, size: usize) -> Result<i64, Error> {
        fits(size, REQUEST_BYTES_MAX)?;
        Ok(self.manifest.budget.for_request(size))
    }

    fn module(&self) -> Result<Module<'_>, Error> {
        Module::decode(&self.bytes)
            .map_err(|problem| Error::BadModule { path: self.path.clone(), problem })
    }

    fn judge(&self) -> Result<Judge<'_>, Error> {
        let sites = Module::decode_sites(&self.bytes);
        let sites =
            sites.map_err(|problem| Error::BadModule { path: self.path.clone(), problem })?;
        Ok(Judge { sites, tolerated: &self.manifest.tolerated })
    }
}

fn distinct(bugs: impl Iterator<Item = BugId>) -> Vec<BugId> {
    bugs.collect::<BTreeSet<_>>().into_iter().collect()
}

fn fits(size: usize, limit: usize) -> Result<(), Error> {
    if size > limit { Err(Error::TooLarge { size, limit }) } else { Ok(()) }
}
