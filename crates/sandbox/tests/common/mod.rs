//! Helpers that make services from C source, and build them natively to get the ground truth.
#![allow(dead_code, reason = "each test and benchmark uses a part")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Instant;

use cordon_sandbox::{BugId, Config, Outcome, Program};
use tempfile::TempDir;

const HEADERS: &str =
    "#include <stdint.h>\n#include <stdio.h>\n#include <stdlib.h>\n#include <string.h>\n";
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
pub fn load_with(source: &str, benign: &[&[u8]], settings: &str) -> Program {
    let service = folder(source, benign);
    configure(service.path(), settings);
    load(service.path())
}

pub fn load(service: &Path) -> Program {
    let built = cordon_sandbox::build(service).unwrap_or_else(|error| panic!("{error}"));
    Program::load(&built.path, tempfile::tempdir().unwrap().path()).unwrap()
}

/// Returns the numbers of the lines that begin with a macro. Some harnesses take such a number as
/// their first byte.
pub fn lines_with(source: &str, name: &str) -> impl Iterator<Item = u8> {
    let lines = (1..).zip(source.lines());
    lines.filter(move |(_, line)| line.trim_start().starts_with(name)).map(|(number, _)| number)
}

pub fn sample_service(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../services").join(name)
}

pub fn bugs(program: &Program, request: &[u8]) -> BTreeSet<BugId> {
    outcome(program, request).bugs.into_iter().collect()
}

/// Returns whether the guard blocks a request, once the bugs of `detected` have signatures.
pub fn blocks(program: &Program, detected: &[u8], request: &[u8]) -> bool {
    let signatures = bugs(program, detected);
    program.screen(request).unwrap().names(|_| false).any(|name| signatures.contains(&name))
}

/// Returns whether the guard blocks a request, or else reports and holds it.
pub fn stops(program: &Program, detected: &[u8], request: &[u8]) -> bool {
    let is_held = |outcome: Outcome| !outcome.reportable.is_empty();
    blocks(program, detected, request)
        || (is_held(outcome(program, request)) && is_held(program.screen(request).unwrap()))
}

/// Returns a request's outcome, after asserting that the guard and a full replay agree on it. Only
/// the guard can tell whether it `depends_on_guess`, so that field is the guard's.
pub fn outcome(program: &Program, request: &[u8]) -> Outcome {
    let mut screened = Outcome { guesses: Vec::new(), ..program.screen(request).unwrap() };
    let depends_on_guess = screened.depends_on_guess;
    let outcome = Outcome { depends_on_guess, ..program.run(request).unwrap() };
    // Only the guard tries other values for a read, and withholds a fault that needs the first.
    if screened.reportable != outcome.reportable {
        let faults = program.explain(request).unwrap();
        assert!(faults.iter().any(|fault| !fault.write && !fault.tolerated));
        assert!(screened.reportable.iter().all(|bug| outcome.reportable.contains(bug)));
        screened.reportable.clone_from(&outcome.reportable);
    }
    assert_eq!(screened, outcome, "{}", request.escape_ascii());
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

pub fn microseconds<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let start = Instant::now();
    let result = work();
    (start.elapsed().as_secs_f64() * 1e6, result)
}

pub fn percentile(values: &mut [f64], percent: usize) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() * percent / 100]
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

    /// Builds a service whose own build system has left object files. `arguments` are passed to
    /// clang.
    pub fn linked(service: &Path, arguments: &[String]) -> Native {
        let (dir, mut clang) = (tempfile::tempdir().unwrap(), Command::new("clang-19"));
        clang.current_dir(service).args(["-O2", "-w", "-o"]).arg(dir.path().join("driver"));
        assert!(clang.args(arguments).arg(DRIVER).status().unwrap().success());
        Native { dir }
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

    fn run(&self, requests: &[Vec<u8>], arguments: &[&str], errors: Stdio) -> Output {
        let file = tempfile::NamedTempFile::new_in(&self.dir).unwrap();
        let records = requests
            .iter()
            .map(|request| [&(request.len() as u32).to_le_bytes()[..], request].concat());
        fs::write(&file, records.collect::<Vec<_>>().concat()).unwrap();
        let mut driver = Command::new(self.dir.path().join("driver"));
        driver.arg(file.path()).args(arguments).stderr(errors).output().unwrap()
    }

    fn drive(&self, requests: &[Vec<u8>], arguments: &[&str]) -> String {
        String::from_utf8(self.run(requests, arguments, Stdio::null()).stdout).unwrap()
    }

    /// Returns the line that the harness writes to standard error for each request.
    pub fn lines(&self, requests: &[Vec<u8>]) -> Vec<String> {
        let text = String::from_utf8(self.run(requests, &[], Stdio::piped()).stderr).unwrap();
        let lines: Vec<_> = text.lines().map(String::from).collect();
        assert_eq!(lines.len(), requests.len());
        lines
    }

    /// Returns whether AddressSanitizer reports a fault for each request.
    pub fn faults(&self, requests: &[Vec<u8>]) -> Vec<bool> {
        let verdicts: Vec<_> =
            self.drive(requests, &[]).chars().map(|verdict| verdict == '1').collect();
        assert_eq!(verdicts.len(), requests.len());
        verdicts
    }

    pub fn nanoseconds(&self, requests: &[Vec<u8>]) -> Vec<u64> {
        self.drive(requests, &["5"]).lines().map(|line| line.parse().unwrap()).collect()
    }
}
