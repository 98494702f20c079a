//! Helpers that make services from C source, and build them natively to get the ground truth.
#![allow(dead_code, reason = "each test uses a part")]

use std::collections::BTreeSet;
use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use cordon_native::{BugName, Class};
use cordon_sandbox::{BugId, Config, Outcome, Program};
use tempfile::TempDir;

const HEADERS: &str =
    "#include <stdint.h>\n#include <stdio.h>\n#include <stdlib.h>\n#include <string.h>\n";
/// Ten seconds of processor time.
pub const AMPLE_BUDGET: &str = "budget = { steps = 500_000_000, steps_per_byte = 0 }";
/// One second, for a test that has to use it up.
pub const SHORT_BUDGET: &str = "budget = { steps = 50_000_000, steps_per_byte = 0 }";
const DRIVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/common/driver.c");

pub fn folder(source: &str, benign: &[&[u8]]) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let config = "name = 'test'\nsources = ['harness.c']\nmax_request_bytes = 65536\n";
    fs::write(dir.path().join("service.toml"), config).unwrap();
    fs::write(
        dir.path().join("harness.c"),
        format!("#define _GNU_SOURCE\n{HEADERS}#line 1\n{source}"),
    )
    .unwrap();
    fs::create_dir(dir.path().join("benign")).unwrap();
    for (index, request) in benign.iter().enumerate() {
        fs::write(dir.path().join(format!("benign/{index}")), request).unwrap();
    }
    dir
}

/// Adds a line to `service.toml`.
pub fn configure(service: &Path, line: &str) {
    let path = service.join("service.toml");
    fs::write(&path, format!("{}{line}\n", fs::read_to_string(&path).unwrap())).unwrap();
}

/// Loads a service that has one line of `settings` besides the usual ones.
pub fn load_with(source: &str, benign: &[&[u8]], settings: &str) -> Loaded {
    let service = folder(source, benign);
    configure(service.path(), settings);
    load(service.path())
}

/// A program, with the code cache that it runs from.
pub struct Loaded(Program, TempDir);

impl Deref for Loaded {
    type Target = Program;

    fn deref(&self) -> &Program {
        &self.0
    }
}

/// Builds and loads a service. Unless it sets a budget, it gets one that no slow machine can use up.
pub fn load(service: &Path) -> Loaded {
    if Config::read(&service.join("service.toml"))
        .is_ok_and(|it| it.is_harness() && it.budget.is_none())
    {
        configure(service, &format!("\n{AMPLE_BUDGET}"));
    }
    let built = cordon_sandbox::build(service).unwrap_or_else(|error| panic!("{error}"));
    // A static is never dropped, so its folder is left where `cargo clean` finds it.
    let cache = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    Loaded(Program::load(&built.path, cache.path()).unwrap(), cache)
}

/// Builds and loads a whole server. Also returns the build's warnings.
pub fn load_server(source: &str) -> (Loaded, String) {
    load_server_with_sample(source, b"a\x01")
}

pub fn load_server_with_sample(source: &str, benign: &[u8]) -> (Loaded, String) {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("service");
    fs::create_dir_all(folder.join("benign")).unwrap();
    fs::write(folder.join("benign/store"), benign).unwrap();
    fs::write(folder.join("server.c"), source).unwrap();
    let config = "name = 'tiny'\ncommand = ['./server']\nmax_request_bytes = 100\n";
    fs::write(folder.join("service.toml"), config).unwrap();
    let arguments = ["-O2", "server.c", "-o", "server"];
    let mut compile =
        cordon_compiler::command(cordon_compiler::Language::C, &folder, &arguments).unwrap();
    assert!(compile.current_dir(&folder).status().unwrap().success());
    let built = cordon_sandbox::build(&folder).unwrap();
    (
        Loaded(Program::load(&built.path, &dir.path().join("code")).unwrap(), dir),
        built.warnings.concat(),
    )
}

/// Returns the numbers of the lines that begin with a macro. Some harnesses take such a number as
/// their first byte.
pub fn lines_with(source: &str, name: &str) -> impl Iterator<Item = u8> {
    let lines = (1..).zip(source.lines());
    lines.filter(move |(_, line)| line.trim_start().starts_with(name)).map(|(number, _)| number)
}

/// Returns a copy of one of the folders in `services/`.
pub fn sample_service(name: &str) -> Sample {
    let parent = tempfile::tempdir().unwrap();
    Sample(cordon_fixtures::service(name).unwrap().unpack(parent.path()).unwrap(), parent)
}

pub struct Sample(PathBuf, TempDir);

impl Deref for Sample {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

/// Returns the bugs that would get signatures, if a detector reported the request.
pub fn bugs(program: &Program, request: &[u8]) -> BTreeSet<BugId> {
    program.detect_request(request).unwrap().bugs.into_iter().collect()
}

/// Returns the guard's outcome for a request, on a host that has these signatures.
pub fn guarded(program: &Program, signatures: &[BugId], request: &[u8]) -> Outcome {
    let names = signatures.iter().map(|bug| BugName::from_id(*bug).unwrap());
    program.native().unwrap().arm(&Vec::from_iter(names));
    let mut outcome = program.screen(request).unwrap();
    outcome.match_signatures(|| signatures.into(), |_| true);
    outcome
}

/// Returns whether the guard blocks a request, once the bugs of `detected` have signatures.
pub fn blocks(program: &Program, detected: &[u8], request: &[u8]) -> bool {
    is_blocked(program, &program.detect_request(detected).unwrap().bugs, request)
}

/// Returns whether the guard doubts a request for this signature, once the request's own bugs are revoked.
pub fn suspects(program: &Program, request: &[u8], signature: BugId) -> bool {
    program.suspects(request, &[signature]).unwrap().is_none_or(|it| it.contains(&signature))
}

pub fn is_blocked(program: &Program, signatures: &[BugId], request: &[u8]) -> bool {
    covers(signatures, &guarded(program, signatures, request))
}

/// Returns whether these signatures block a request that has this outcome.
pub fn covers(signatures: &[BugId], outcome: &Outcome) -> bool {
    let mut outcome = outcome.clone();
    outcome.match_signatures(|| signatures.into(), |_| true);
    outcome.names(|_| false).any(|name| signatures.contains(&name))
}

/// What the guard does with a request, from the strongest answer to the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Block,
    /// It reports a new bug, and holds the request until that has a signature.
    Hold,
    Unchecked,
    Allow,
}

pub fn verdict(program: &Program, signatures: &[BugId], request: &[u8]) -> Verdict {
    match guarded(program, signatures, request) {
        it if covers(signatures, &it) => Verdict::Block,
        it if !it.reportable.is_empty() => Verdict::Hold,
        it if it.possible_bugs().next().is_some() => Verdict::Unchecked,
        it if it.is_unfinished() || it.depends_on_guess || !it.bugs.is_empty() => {
            Verdict::Unchecked
        }
        _ => Verdict::Allow,
    }
}

pub fn is_stopped(program: &Program, signatures: &[BugId], request: &[u8]) -> bool {
    verdict(program, signatures, request) <= Verdict::Hold
}

/// Returns the weakest verdict on any of a bug's variants, whichever of them was detected.
pub fn weakest_verdict(program: &Program, variants: &[Vec<u8>]) -> Verdict {
    let detections: BTreeSet<_> =
        variants.iter().map(|it| Vec::from_iter(bugs(program, it))).collect();
    let detections = detections.iter().filter(|signatures| !signatures.is_empty());
    let verdicts = detections
        .flat_map(|signatures| variants.iter().map(|it| verdict(program, signatures, it)));
    verdicts.max().unwrap_or(Verdict::Allow)
}

/// Returns a request's outcome, after asserting that the guard and a witness agree on whether it faults.
pub fn outcome(program: &Program, request: &[u8]) -> Outcome {
    let [screened, outcome] = [program.screen(request), program.run(request)].map(Result::unwrap);
    let verdict = |it: &Outcome| (it.bugs.is_empty(), it.is_unfinished());
    assert_eq!(verdict(&screened), verdict(&outcome), "{}", request.escape_ascii());
    outcome
}

/// Changes a request in a few places, as a fuzzer would.
pub fn mutate(rng: &mut fastrand::Rng, mut request: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..=request.len());
        let piece = at..request.len().min(at + rng.usize(1..80));
        match rng.u8(..8) {
            0 => request.truncate(at),
            1 | 2 => _ = request.drain(piece),
            3 | 4 => _ = request.splice(at..at, request[piece].to_vec()),
            _ if at < request.len() => request[at] ^= 1 << rng.u8(..8),
            _ => request.push(rng.u8(..)),
        }
    }
    request
}

pub struct Native {
    dir: TempDir,
}

impl Native {
    pub fn with_sanitizer(service: &Path) -> Native {
        Native::build(
            service,
            &["-O1", "-fsanitize=address", "-fno-builtin", "-fno-optimize-sibling-calls"],
        )
    }

    /// Builds as the trials do, so that the optimizer may also remove frames from the stack.
    pub fn with_tail_calls(service: &Path) -> Native {
        Native::build(service, &["-O1", "-fsanitize=address"])
    }

    /// Builds without optimization. The optimizer assumes that pointer arithmetic never wraps, and
    /// rewrites checks that depend on it.
    pub fn unoptimized(service: &Path) -> Native {
        Native::build(service, &["-O0", "-fsanitize=address"])
    }

    pub fn plain(service: &Path) -> Native {
        Native::build(service, &["-O2"])
    }

    fn build(service: &Path, flags: &[&str]) -> Native {
        let (dir, config) =
            (tempfile::tempdir().unwrap(), Config::read(&service.join("service.toml")).unwrap());
        let mut clang = Command::new("clang-19");
        clang
            .current_dir(service)
            .args(flags)
            .args(["-w", "-lm", "-o"])
            .arg(dir.path().join("driver"));
        clang.args(config.include.iter().map(|folder| format!("-I{folder}")));
        clang.args(config.defines.iter().map(|define| format!("-D{define}")));
        clang.args(&config.sources).arg(DRIVER);
        assert!(clang.status().unwrap().success(), "the native build needs libclang-rt-19-dev");
        Native { dir }
    }

    fn run(&self, requests: &[Vec<u8>], errors: Stdio) -> Output {
        let file = tempfile::NamedTempFile::new_in(&self.dir).unwrap();
        let records = requests
            .iter()
            .map(|request| [&(request.len() as u32).to_le_bytes()[..], request].concat());
        fs::write(&file, records.collect::<Vec<_>>().concat()).unwrap();
        let mut driver = Command::new(self.dir.path().join("driver"));
        driver.arg(file.path()).stderr(errors).output().unwrap()
    }

    /// Returns the line that the harness writes to standard error for each request.
    pub fn lines(&self, requests: &[Vec<u8>]) -> Vec<String> {
        let text = String::from_utf8(self.run(requests, Stdio::piped()).stderr).unwrap();
        let lines: Vec<_> = text.lines().map(String::from).collect();
        assert_eq!(lines.len(), requests.len());
        lines
    }

    /// Returns whether AddressSanitizer reports a fault for each request.
    pub fn faults(&self, requests: &[Vec<u8>]) -> Vec<bool> {
        let verdicts: Vec<_> = self
            .run(requests, Stdio::null())
            .stdout
            .iter()
            .map(|&verdict| verdict == b'1')
            .collect();
        assert_eq!(verdicts.len(), requests.len());
        verdicts
    }
}

pub fn division(outcome: &Outcome) -> BugId {
    let mut names =
        outcome.bugs.iter().chain(outcome.possible_bugs()).filter_map(|bug| BugName::from_id(*bug));
    names.find(|name| name.class == Class::Division).unwrap().id()
}

pub trait Blank {
    /// Whether the replay finished and found nothing at all: no fault, guess, date or transcript.
    fn is_blank(&self) -> bool;
}

impl Blank for Outcome {
    fn is_blank(&self) -> bool {
        self.is_clean() && *self == Outcome { end: self.end, ..Outcome::default() }
    }
}
