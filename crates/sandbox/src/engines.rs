//! A loaded build of a service, whichever engine replays it.
//!
//! A service with `sources` is replayed in its WebAssembly twin (`program.rs`), and one with a `command`
//! in the real program (`server.rs`). `harness.rs` replays a native build of `sources`.
//! The twin's methods document what each call means.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use cordon_native::{TABLE_FORMAT, TRANSCRIPT_FORMAT};
use cordon_replay::{BUNDLE_FORMAT, Sandbox};

use crate::harness::Harness;
use crate::program::Program as Twin;
use crate::server::{Role, Server};
use crate::{BugId, Error, Fault, Outcome};

/// The first line of each format of the two engines.
pub const HEADINGS: [&[u8]; 4] =
    [crate::module::FORMAT, BUNDLE_FORMAT, TRANSCRIPT_FORMAT, TABLE_FORMAT];

/// A loaded build. It uses little memory until its first request, and threads may share it.
pub struct Program(Engine);

enum Engine {
    Twin(Box<Twin>),
    Server(Box<Server>),
    Harness(Box<Harness>),
}

/// Defines methods that both engines have.
macro_rules! in_either_engine {
    ($($(#[$doc:meta])* fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        $(#[$doc])*
        pub fn $name(&self, $($argument: $kind),*) -> $result {
            match &self.0 {
                Engine::Twin(twin) => twin.$name($($argument),*),
                Engine::Server(server) => server.$name($($argument),*),
                Engine::Harness(harness) => harness.$name($($argument),*),
            }
        }
    )*};
}

/// Calls a method that a harness has in either engine. A real server gives `$otherwise`.
macro_rules! with_harness {
    ($program:ident.$name:ident($($argument:ident),*), $otherwise:expr) => {
        match &$program.0 {
            Engine::Twin(twin) => twin.$name($($argument),*),
            Engine::Harness(harness) => harness.$name($($argument),*),
            Engine::Server(_) => $otherwise,
        }
    };
}

impl Program {
    /// Loads a build from its file. Whoever can write to `code_cache` can run code in this process.
    pub fn load(module: &Path, code_cache: &Path) -> Result<Program, Error> {
        let mut format = Vec::new();
        File::open(module)
            .and_then(|file| file.take(BUNDLE_FORMAT.len() as u64).read_to_end(&mut format))
            .map_err(Error::file(module))?;
        if !Self::is_native(&format) {
            return Ok(Program(Engine::Twin(Twin::load(module, code_cache)?.into())));
        }
        let server = Server::load(module, code_cache)?;
        Ok(Program(match server.sandbox().bundle().harness().cloned() {
            Some(settings) => Engine::Harness(Harness { server, settings }.into()),
            None => Engine::Server(server.into()),
        }))
    }

    /// Whether these are the bytes of a native build.
    pub fn is_native(module: &[u8]) -> bool {
        module.starts_with(BUNDLE_FORMAT)
    }

    /// Names a running server's fault by this build's table of sites. Only a real server has one.
    pub fn describe(&self, fault: &cordon_native::Fault) -> Option<Fault> {
        match &self.0 {
            Engine::Twin(_) | Engine::Harness(_) => None,
            Engine::Server(server) => Some(server.for_people(fault)),
        }
    }

    /// The sandbox of a native build, whose bugs are `BugName`s.
    pub fn native(&self) -> Option<&Sandbox> {
        self.server().map(Server::sandbox)
    }

    pub(crate) fn server(&self) -> Option<&Server> {
        match &self.0 {
            Engine::Twin(_) => None,
            Engine::Server(server) => Some(server),
            Engine::Harness(harness) => Some(&harness.server),
        }
    }

    /// Whether its evidence is a transcript, and not a request.
    pub fn takes_transcripts(&self) -> bool {
        matches!(self.0, Engine::Server(_))
    }

    pub(crate) fn harness(&self) -> Option<&Harness> {
        if let Engine::Harness(harness) = &self.0 { Some(harness) } else { None }
    }

    pub(crate) fn twin(&self) -> Option<&Twin> {
        match &self.0 {
            Engine::Twin(twin) => Some(twin),
            Engine::Server(_) | Engine::Harness(_) => None,
        }
    }

    in_either_engine! {
        fn digest() -> [u8; 32];
        fn name() -> &str;
        fn max_request_bytes() -> usize;
        /// This program's files in the code cache, which the next `load` makes again.
        fn cached_files() -> Vec<PathBuf>;
        /// What a member checks before it votes to enrol the build.
        fn check_tolerance() -> Result<(), Error>;
        /// Replays some evidence.
        fn run(evidence: &[u8]) -> Result<Outcome, Error>;
        /// Replays a detector's request, which may have at most `max_request_bytes`.
        fn detect_request(request: &[u8]) -> Result<Outcome, Error>;
        /// Replays a request for the guard.
        fn screen(request: &[u8]) -> Result<Outcome, Error>;
        /// Whether a witness finds `bug` in some evidence. An error is an abstention.
        fn proves(evidence: &[u8], bug: BugId) -> Result<bool, Error>;
        /// The faults that some evidence trips, in the order in which they first occur.
        fn explain(evidence: &[u8]) -> Result<Vec<Fault>, Error>;
        /// The first fault of some evidence that a signature for `bug` blocks.
        fn fault(evidence: &[u8], bug: BugId) -> Option<Fault>;
        /// Explains why a replay had to stop.
        fn why_unfinished(evidence: &[u8]) -> Result<String, Error>;
    }

    /// Like [`Program::proves`], with a member's longer budget.
    pub fn confirms(&self, evidence: &[u8], bug: BugId) -> Result<bool, Error> {
        match &self.0 {
            Engine::Twin(twin) => twin.proves(evidence, bug),
            Engine::Server(server) => server.finds(evidence, bug, Role::Member),
            Engine::Harness(harness) => harness.finds(evidence, bug, Role::Member),
        }
    }

    /// Replays the contents of a file that a user has named, which may be a request or evidence.
    pub fn detect_file(&self, path: &Path, contents: &[u8]) -> Result<Outcome, Error> {
        match &self.0 {
            Engine::Twin(twin) => twin.detect(contents),
            Engine::Server(server) => server.detect_file(path, contents),
            Engine::Harness(harness) => harness.detect(contents),
        }
    }

    /// Like [`Program::detect_file`], for a file whose name says nothing.
    pub fn detect(&self, contents: &[u8]) -> Result<Outcome, Error> {
        self.detect_file(Path::new(""), contents)
    }

    /// Like [`Program::run`], but the request may be over `max_request_bytes`.
    pub fn run_any_size(&self, evidence: &[u8]) -> Result<Outcome, Error> {
        with_harness!(self.run_any_size(evidence), self.run(evidence))
    }

    /// Fails if the request in some evidence is over `max_request_bytes`. A transcript has no such limit.
    pub fn check_size(&self, evidence: &[u8]) -> Result<(), Error> {
        with_harness!(self.check_size(evidence), Ok(()))
    }

    /// Whether the owner wants the requests that the guard cannot vouch for to be blocked.
    pub fn blocks_unchecked(&self) -> bool {
        self.twin().is_some_and(Twin::blocks_unchecked)
            || self.harness().is_some_and(|it| it.settings.block_unchecked)
    }

    /// Whether an input is all that a client has sent so far: see [`Program::session`].
    pub fn has_sessions(&self) -> bool {
        self.twin().is_some_and(Twin::has_sessions)
            || self.harness().is_some_and(|it| it.settings.session)
    }

    /// Whether the program takes what a proxy with this `--request` sends. A harness for sessions needs all
    /// that a client has sent, whatever its service says.
    pub fn takes(&self, kind: &str) -> bool {
        let native = || self.harness()?.settings.request.as_deref();
        self.twin().and_then(Twin::request).or_else(native).is_none_or(|request| request == kind)
            && (matches!(kind, "session" | "connection") || !self.has_sessions())
    }

    /// Returns one of a harness's benign requests that trips a tolerated fault, with that fault's bug.
    pub fn tolerated_request(&self) -> Result<Option<(BugId, &[u8])>, Error> {
        with_harness!(self.tolerated_request(), Ok(None))
    }

    /// Whether some evidence has a date that this program cannot replay it at.
    pub fn ignores_date(&self, evidence: &[u8]) -> Result<bool, Error> {
        self.twin().map_or(Ok(false), |twin| twin.ignores_date(evidence))
    }

    /// The bugs that a request to a harness may go on to trip, if its faults go ahead.
    pub fn suspects(&self, request: &[u8]) -> Result<BTreeSet<BugId>, Error> {
        with_harness!(self.suspects(request), Ok(BTreeSet::new()))
    }
}
