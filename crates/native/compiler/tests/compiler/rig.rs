//! Compiles a test program together with `probe.c`, and runs its cases.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use cordon_compiler::Language;
use cordon_native::{BugName, Fault, SiteKey, Sites};
use tempfile::TempDir;

const FAULTED: i32 = 86;
pub const INCLUDE: &str = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/../runtime/include");

pub fn source(name: &str) -> String {
    fs::read_to_string(programs().join(name)).unwrap()
}

fn programs() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/programs")
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> Output {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    output
}

/// A scratch folder that has a copy of the test programs.
pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Self {
        let folder = Self(TempDir::new().unwrap());
        for file in fs::read_dir(programs()).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), folder.0.path().join(file.file_name())).unwrap();
        }
        folder
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Runs a tool other than `cordon cc`.
    #[track_caller]
    pub fn run(&self, line: &str) -> Output {
        let mut words = line.split_whitespace();
        succeeds(Command::new(words.next().unwrap()).args(words).current_dir(self.0.path()))
    }

    pub fn compiler(&self, line: &str) -> Result<Command, cordon_compiler::Error> {
        let language = if line.contains(".cpp") { Language::Cxx } else { Language::C };
        cordon_compiler::command(language, self.0.path(), &Vec::from_iter(line.split_whitespace()))
    }

    #[track_caller]
    pub fn compile(&self, line: &str) -> Output {
        succeeds(&mut self.compiler(line).unwrap())
    }

    /// Links the files and flags in `line` with the probe.
    #[track_caller]
    pub fn build(self, line: &str) -> Program {
        self.run(&format!("clang-19 -fPIE -c probe.c {INCLUDE}"));
        self.compile(&format!("-w {line} probe.o -o program"));
        Program(self)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Armed {
    Not,
    Fully,
    For(BugName),
}

/// A key that no program has.
pub fn absent_key() -> SiteKey {
    SiteKey::new(1).unwrap()
}

pub struct Program(pub Folder);

impl Program {
    pub fn build(line: &str) -> Self {
        Folder::new().build(line)
    }

    pub fn sites(&self) -> Sites {
        Sites::read(&fs::read(self.0.path("program")).unwrap()).unwrap()
    }

    pub fn cases(&self) -> Vec<String> {
        let listed = succeeds(&mut Command::new(self.0.path("program"))).stdout;
        let cases: Vec<_> = String::from_utf8(listed).unwrap().lines().map(str::to_owned).collect();
        assert!(!cases.is_empty());
        cases
    }

    /// Under a signature, the case must end the same way whether it starts alert or quiet.
    #[track_caller]
    fn output(&self, case: &str, armed: Armed) -> Output {
        let mut command = Command::new(self.0.path("program"));
        command.arg(case).current_dir(self.0.path(""));
        match armed {
            Armed::Not => &mut command,
            Armed::Fully => command.arg("everything"),
            Armed::For(name) => command.args(
                [name.class as u64, name.site.get(), name.object.get()]
                    .map(|word| word.to_string()),
            ),
        };
        let alert = command.output().unwrap();
        if let Armed::For(name) = armed {
            let quiet = command.env("PROBE_QUIET", "0").output().unwrap();
            let ending = |output: &Output| {
                let fault = output.stdout[..].try_into().ok().and_then(Fault::decode);
                (output.status, fault.map(|it| it.name))
            };
            let (alert, quiet) = (ending(&alert), ending(&quiet));
            // A quiet process need not notice a fault that its signature does not cover.
            let is_other = |it: BugName| it.site != name.site && it.object != name.object;
            assert!(alert == quiet || alert.1.is_some_and(is_other), "{case}: {alert:?}, {quiet:?}");
        }
        alert
    }

    /// Whether the case ends well, with no fault.
    pub fn passes(&self, case: &str, armed: Armed) -> bool {
        self.output(case, armed).status.success()
    }

    /// Whether a signal ends the case before any fault is raised.
    pub fn crashes(&self, case: &str, armed: Armed) -> bool {
        self.output(case, armed).status.code().is_none()
    }

    /// Returns the case's first fault, if it has one.
    #[track_caller]
    pub fn run(&self, case: &str, armed: Armed) -> Option<Fault> {
        let Output { status, stdout, stderr } = self.output(case, armed);
        match status.code() {
            Some(0) => None,
            Some(FAULTED) => Some(Fault::decode(&stdout.try_into().unwrap()).unwrap()),
            _ => panic!("{case}, armed {armed:?}: {status}: {}", String::from_utf8_lossy(&stderr)),
        }
    }

    /// The name that a replay would give the case's fault.
    #[track_caller]
    pub fn name_of(&self, case: &str) -> BugName {
        self.run(case, Armed::Fully).unwrap_or_else(|| panic!("{case} did not fault")).name
    }
}
