//! A loaded build of a service: a real server (`server.rs`), or a libFuzzer harness (`harness/`).

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use cordon_native::{BugName, Sides, TABLE_FORMAT, TRANSCRIPT_FORMAT};
use cordon_replay::{BUNDLE_FORMAT, FIXED_DATE, Sandbox};

use crate::harness::Harness;
use crate::server::{Role, Server};
use crate::{BugId, Error, Fault, Outcome};

/// The first line of a build for the WebAssembly engine of version 0.1.
const RETIRED_FORMAT: &[u8] = b"cordon module 36\n";

/// The first line of each format of builds and evidence.
pub const HEADINGS: [&[u8]; 4] = [RETIRED_FORMAT, BUNDLE_FORMAT, TRANSCRIPT_FORMAT, TABLE_FORMAT];

/// A loaded build. It uses little memory until its first request, and threads may share it.
pub struct Program(Kind);

enum Kind {
    Server(Box<Server>),
    Harness(Box<Harness>),
    /// Hosts keep its file, because the log names it, but never run it.
    Retired {
        digest: blake3::Hash,
    },
}

/// Calls a method that both a server and a harness have.
macro_rules! replay {
    ($program:ident.$name:ident($($argument:expr),*)) => {
        match &$program.0 {
            Kind::Server(server) => server.$name($($argument),*),
            Kind::Harness(harness) => harness.$name($($argument),*),
            Kind::Retired { .. } => Err(Error::Retired),
        }
    };
}

impl Program {
    /// Loads a build from its file. Whoever can write to `code_cache` can run code in this process.
    pub fn load(module: &Path, code_cache: &Path) -> Result<Program, Error> {
        let program = Self::load_packed(module, code_cache)?;
        // The first replay tries again if this fails.
        program.native().map(Sandbox::unpack);
        Ok(program)
    }

    /// The same for a build that may never be run here, so its files are not unpacked until then.
    pub fn load_packed(module: &Path, code_cache: &Path) -> Result<Program, Error> {
        if let Some(digest) = digest_if_retired(module).map_err(Error::file(module))? {
            return Ok(Program(Kind::Retired { digest }));
        }
        let server = Server::load(module, code_cache)?;
        Ok(Program(match server.sandbox().bundle().harness().cloned() {
            Some(settings) => Kind::Harness(Harness::new(server, settings).into()),
            None => Kind::Server(server.into()),
        }))
    }

    /// Whether it was built for the engine of version 0.1. Every replay of it fails with [`Error::Retired`].
    pub fn is_retired(&self) -> bool {
        matches!(self.0, Kind::Retired { .. })
    }

    /// Whether these are the bytes of a native build.
    pub fn is_native(module: &[u8]) -> bool {
        module.starts_with(BUNDLE_FORMAT)
    }

    /// Names a running server's fault by this build's table of sites. Only a real server has one.
    pub fn describe(&self, fault: &cordon_native::Fault) -> Option<Fault> {
        self.server().filter(|_| self.takes_transcripts()).map(|it| it.for_people(fault))
    }

    /// The kind and the place of a bug, which its name gives without a replay. It is `None` if this build lacks the site.
    pub fn locate(&self, bug: BugId) -> Option<Fault> {
        let (name, server) = (BugName::from_id(bug)?, self.server()?);
        server.sandbox().bundle().sites().get(name.site)?;
        let (write, extent, far, sides) = (false, 0, false, Sides::Unknown);
        Some(server.for_people(&cordon_native::Fault { name, write, extent, far, sides }))
    }

    /// The sandbox, which only a retired build lacks.
    pub fn native(&self) -> Option<&Sandbox> {
        self.server().map(Server::sandbox)
    }

    pub(crate) fn server(&self) -> Option<&Server> {
        match &self.0 {
            Kind::Retired { .. } => None,
            Kind::Server(server) => Some(server),
            Kind::Harness(harness) => Some(&harness.server),
        }
    }

    /// Whether its evidence is a transcript, and not a request.
    pub fn takes_transcripts(&self) -> bool {
        matches!(self.0, Kind::Server(_))
    }

    pub(crate) fn harness(&self) -> Option<&Harness> {
        if let Kind::Harness(harness) = &self.0 { Some(harness) } else { None }
    }

    pub fn digest(&self) -> [u8; 32] {
        match &self.0 {
            Kind::Server(server) => server.digest(),
            Kind::Harness(harness) => harness.digest(),
            Kind::Retired { digest } => *digest.as_bytes(),
        }
    }

    /// The service's name. A retired build's is empty.
    pub fn name(&self) -> &str {
        self.server().map_or("", Server::name)
    }

    pub fn max_request_bytes(&self) -> usize {
        self.server().map_or(crate::REQUEST_BYTES_MAX, Server::max_request_bytes)
    }

    /// This program's files in the code cache, which the next `load` makes again.
    pub fn cached_files(&self) -> Vec<PathBuf> {
        self.server().map(Server::cached_files).unwrap_or_default()
    }

    /// What a member checks before it votes to enrol the build.
    pub fn check_tolerance(&self) -> Result<(), Error> {
        replay!(self.check_tolerance())
    }

    /// Replays some evidence.
    pub fn run(&self, evidence: &[u8]) -> Result<Outcome, Error> {
        replay!(self.run(evidence))
    }

    /// Replays a detector's request, which may have at most `max_request_bytes`. The outcome is that of
    /// its [evidence](Outcome::evidence).
    pub fn detect_request(&self, request: &[u8]) -> Result<Outcome, Error> {
        replay!(self.detect_request(request))
    }

    /// Replays a request for the guard. It may have up to [`crate::REQUEST_BYTES_MAX`], whatever the service's
    /// `max_request_bytes`, because an attacker could otherwise pad a request until it was too large to check.
    pub fn screen(&self, request: &[u8]) -> Result<Outcome, Error> {
        replay!(self.screen(request))
    }

    /// Whether a witness finds `bug` in some evidence. An error is an abstention.
    pub fn proves(&self, evidence: &[u8], bug: BugId) -> Result<bool, Error> {
        replay!(self.proves(evidence, bug))
    }

    /// Like [`Program::proves`], with a member's longer budget.
    pub fn confirms(&self, evidence: &[u8], bug: BugId) -> Result<bool, Error> {
        replay!(self.finds(evidence, bug, Role::Member))
    }

    /// Whether this is evidence for a signature that the log has already. Unlike [`Program::confirms`], it accepts a
    /// server's short read, which members signed before version 0.4.
    pub fn backs(&self, evidence: &[u8], bug: BugId) -> Result<bool, Error> {
        replay!(self.backs(evidence, bug))
    }

    /// The faults that some evidence trips, in the order in which they first occur.
    pub fn explain(&self, evidence: &[u8]) -> Result<Vec<Fault>, Error> {
        replay!(self.explain(evidence))
    }

    /// The first fault of some evidence that a signature for `bug` blocks.
    pub fn fault(&self, evidence: &[u8], bug: BugId) -> Option<Fault> {
        match self.harness() {
            Some(harness) => harness.fault(evidence, bug),
            None => self.server()?.fault(evidence, bug),
        }
    }

    /// Adds the calls that lead to a server's fault in this evidence, which takes another start of the server.
    pub fn with_stack(&self, evidence: &[u8], fault: Fault) -> Fault {
        let server = self.server().filter(|_| self.takes_transcripts());
        let stack = server.and_then(|it| it.stack(evidence, fault.bug));
        Fault { stack: stack.unwrap_or_default(), ..fault }
    }

    /// Explains why a replay had to stop.
    pub fn why_unfinished(&self, evidence: &[u8]) -> Result<String, Error> {
        replay!(self.why_unfinished(evidence))
    }

    /// Replays the contents of a file that a user has named, which may be a request or evidence.
    pub fn detect_file(&self, path: &Path, contents: &[u8]) -> Result<Outcome, Error> {
        match &self.0 {
            Kind::Server(server) => server.detect_file(path, contents),
            Kind::Harness(harness) => harness.detect(contents),
            Kind::Retired { .. } => Err(Error::Retired),
        }
    }

    /// Like [`Program::detect_file`], for a file whose name says nothing.
    pub fn detect(&self, contents: &[u8]) -> Result<Outcome, Error> {
        self.detect_file(Path::new(""), contents)
    }

    /// Fails if the request in some evidence is over `max_request_bytes`. A transcript has no such limit.
    pub fn check_size(&self, evidence: &[u8]) -> Result<(), Error> {
        self.harness().map_or(Ok(()), |it| it.check_size(evidence))
    }

    /// Whether the owner wants the requests that the guard cannot vouch for to be blocked.
    pub fn blocks_unchecked(&self) -> bool {
        self.harness().is_some_and(|it| it.settings.block_unchecked)
    }

    /// Returns one of a harness's benign requests that trips a tolerated fault, with that fault's bug.
    pub fn tolerated_request(&self) -> Result<Option<(BugId, &[u8])>, Error> {
        self.harness().map_or(Ok(None), Harness::tolerated_request)
    }

    /// Those of the `known` signatures whose bugs a request may go on to trip, if its faults go ahead.
    /// It is `None` if they may be any, as when it uses several bytes from outside its objects. This can take hundreds
    /// of replays, so it is for a request whose own bugs are all revoked or overridden.
    pub fn suspects(&self, request: &[u8], known: &[BugId]) -> Result<Option<Vec<BugId>>, Error> {
        let Some(faults) = replay!(self.suspects(request))? else { return Ok(None) };
        // A fault's own name decides first.
        let (mut suspects, others): (Vec<_>, Vec<_>) =
            faults.into_iter().map(BugName::id).partition(|bug| known.contains(bug));
        let covers_one = |id: &&BugId| others.iter().any(|bug| BugName::id_covers(**id, *bug));
        suspects.extend(known.iter().filter(covers_one));
        Ok(Some(suspects))
    }
}

fn digest_if_retired(module: &Path) -> io::Result<Option<blake3::Hash>> {
    let (file, mut heading) = (File::open(module)?, Vec::new());
    (&file).take(RETIRED_FORMAT.len() as u64).read_to_end(&mut heading)?;
    let digest = || Ok(blake3::Hasher::new().update(&heading).update_reader(file)?.finalize());
    (heading == RETIRED_FORMAT).then(digest).transpose()
}

/// Returns the host's calendar time in seconds.
pub(crate) fn present() -> u64 {
    UNIX_EPOCH.elapsed().map_or(FIXED_DATE, |since| since.as_secs())
}

pub(crate) fn fits(size: usize, limit: usize) -> Result<(), Error> {
    if size > limit { Err(Error::TooLarge { size, limit }) } else { Ok(()) }
}
