//! Builds the tests' server once, and makes services and transcripts for it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use cordon_compiler::Language;
use cordon_native::{BugName, Class, Event, SiteKey, Transcript, Verdict};
use cordon_replay::{Built, Bundle, Error, Sandbox};
use rustix::process::Pid;
use tempfile::TempDir;

/// Far more than any request needs, unless it is meant to run out.
pub const CPU: Duration = Duration::from_secs(10);

pub fn compile(folder: &Path, arguments: &[&str]) {
    let mut command = cordon_compiler::command(Language::C, folder, arguments).unwrap();
    assert!(command.status().unwrap().success());
}

pub static SERVER: LazyLock<PathBuf> = LazyLock::new(|| {
    let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join("replay-server");
    let draft = program.with_extension(std::process::id().to_string());
    let sources = [
        "main.c",
        "commands.c",
        "probe.c",
        "-I../../../../native/runtime/include",
        "-lssl",
        "-lcrypto",
    ];
    let flags = ["-O1", "-pthread", "-o", draft.to_str().unwrap()];
    compile(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/servers"),
        &[&sources[..], &flags].concat(),
    );
    fs::rename(draft, &program).unwrap();
    program
});

pub struct Service(pub TempDir);

impl Service {
    /// `shape` is one of those in `servers/main.c`, and `settings` goes at the end of `service.toml`.
    pub fn new(shape: &str, settings: &str) -> Self {
        let service = Self(tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(&*SERVER, service.path().join("server")).unwrap();
        let text = format!("name = 'depot'\ncommand = ['./server', '{shape}']\n{settings}");
        service.with("service.toml", text).with("config", "setting").with("page", "text")
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn with(self, name: &str, contents: impl AsRef<[u8]>) -> Self {
        let path = self.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
        self
    }

    pub fn build(&self) -> Result<Built, Error> {
        cordon_replay::build(self.path())
    }

    pub fn run(&self) -> Running {
        Running::new(self.build().unwrap_or_else(|error| panic!("{error}")).bundle)
    }
}

pub struct Running {
    pub sandbox: Sandbox,
    pub cache: TempDir,
}

impl Running {
    pub fn new(bundle: Vec<u8>) -> Self {
        let (bundle, cache) = (Bundle::open(bundle.into()).unwrap(), tempfile::tempdir().unwrap());
        Self { sandbox: Sandbox::new(Arc::new(bundle), cache.path()), cache }
    }

    pub fn shaped(shape: &str) -> Self {
        Service::new(shape, "").run()
    }

    pub fn request(&self, text: &str) -> Verdict {
        self.sandbox.replay_raw(&bytes(text), CPU).1.verdict
    }

    /// Returns whether the request trips the server's overflow. The only other verdict allowed is clean.
    #[track_caller]
    pub fn trips(&self, text: &str) -> bool {
        self.is_overflow(self.request(text))
    }

    #[track_caller]
    pub fn plays(&self, events: &[Event]) -> bool {
        self.is_overflow(self.sandbox.replay(&transcript(events), CPU))
    }

    #[track_caller]
    pub fn is_overflow(&self, verdict: Verdict) -> bool {
        let faulted = verdict != Verdict::Clean;
        if faulted {
            assert_eq!(self.functions(&verdict), ["overflow"], "{verdict:?}");
        }
        faulted
    }

    /// The function of each fault.
    pub fn functions(&self, verdict: &Verdict) -> Vec<String> {
        let Verdict::Faulted(faults) = verdict else { return Vec::new() };
        let sites = self.sandbox.bundle().sites();
        faults.iter().map(|it| sites.get(it.name.site).unwrap().function.to_string()).collect()
    }

    /// What a liar would forge to have every access in one function checked by its base pointer.
    pub fn names_in(&self, function: &str) -> Vec<BugName> {
        let sites = self.sandbox.bundle().sites().iter().filter(|it| &*it.1.function == function);
        sites
            .map(|(site, _)| BugName { class: Class::Bounds, site, object: SiteKey::NONE })
            .collect()
    }

    pub fn name_of(&self, text: &str) -> BugName {
        match self.request(text) {
            Verdict::Faulted(faults) => faults[0].name,
            other => panic!("{text} gave {other:?}"),
        }
    }
}

pub fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub fn transcript(events: &[Event]) -> Transcript {
    Transcript { events: events.to_vec(), ..Transcript::default() }
}

pub fn open(connection: u32) -> Event {
    Event::Open { connection, listener: 0, tls: false }
}

pub fn data(connection: u32, text: &str) -> Event {
    Event::Data { connection, bytes: bytes(text) }
}

pub fn close(connection: u32) -> Event {
    Event::Close { connection }
}

pub fn pause_seconds(seconds: u64) -> Event {
    Event::Pause { ns: seconds * 1_000_000_000 }
}

/// The processes whose command line names `cache`.
pub fn ids_in(cache: &Path) -> Vec<Pid> {
    let is_ours = |entry: &fs::DirEntry| {
        fs::read_to_string(entry.path().join("cmdline"))
            .is_ok_and(|it| it.starts_with(cache.to_str().unwrap()))
    };
    let ours = fs::read_dir("/proc").unwrap().flatten().filter(is_ours);
    ours.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)).collect()
}
