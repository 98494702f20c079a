//! Records benign samples from a test run.
//!
//! The recorder takes the place of an agent. Each server that links to it runs fully armed, and waits
//! at every fault that is not yet tolerated. The recorder saves the input that the fault needs, and then
//! tolerates it, as the next build will.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_native::link::{self, Detect, Hello, ToAgent, ToSidecar};
use cordon_native::{BugName, Fault, Table, Tolerated, Transcript};

use crate::build::{describe, every_site};
use crate::minimise::{Clients, minimise_for};
use crate::sandbox::lesson;
use crate::{Bundle, Error, Sandbox};

/// The longest search for one fault's input.
const MINIMISE_FOR: Duration = Duration::from_secs(60);

pub struct Recorded<T> {
    /// What the tests returned.
    pub result: T,
    /// How many servers were recorded.
    pub servers: usize,
    /// Each fault in words, and its sample. It has none if a fresh copy of the server does not trip it.
    pub faults: Vec<(String, Option<PathBuf>)>,
}

struct Recorder {
    sandbox: Sandbox,
    names: Vec<BugName>,
    benign: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tolerated: BTreeSet<Tolerated>,
    servers: usize,
    samples: Vec<(Fault, Result<Option<PathBuf>, Error>)>,
}

/// Adds samples to `benign/` in `dir`, from the servers that `tests` starts with `cordon run --api API`.
/// With `jumps`, a jump from one object into another gets a sample too.
pub fn record<T>(
    dir: &Path,
    api: &Path,
    jumps: bool,
    tests: impl FnOnce() -> T,
) -> Result<Recorded<T>, Error> {
    let bundle = Arc::new(Bundle::open(crate::build(dir)?.bundle.into())?);
    let cache = tempfile::Builder::new().prefix("cordon-record-").tempdir()?;
    let state =
        State { tolerated: bundle.tolerated().iter().copied().collect(), ..State::default() };
    let sandbox = Sandbox::learning(bundle.clone(), cache.path());
    let names = if jumps { every_site(&bundle) } else { Vec::new() };
    sandbox.arm(&names);
    sandbox.start()?;
    let recorder = Recorder { sandbox, names, benign: dir.join("benign"), state: state.into() };
    let socket = link::socket_path(api);
    let listener = listen(&socket).map_err(Error::file(&socket))?;
    let result = thread::scope(|threads| {
        threads.spawn(|| recorder.accept(&listener));
        let _listening = Listening(&listener, &socket);
        tests()
    });
    let State { servers, samples, .. } =
        recorder.state.into_inner().unwrap_or_else(PoisonError::into_inner);
    let faults =
        samples.into_iter().map(|(fault, sample)| Ok((describe(&bundle, &fault), sample?)));
    Ok(Recorded { result, servers, faults: faults.collect::<Result<_, Error>>()? })
}

/// Replaces the socket of a recorder that was killed, but never that of a running agent.
fn listen(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    let refuses = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).is_err_and(refuses) {
        fs::remove_file(path)?;
    }
    UnixListener::bind(path)
}

struct Listening<'a>(&'a UnixListener, &'a Path);

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        _ = fs::remove_file(self.1);
        _ = rustix::net::shutdown(self.0, rustix::net::Shutdown::Both);
    }
}

impl Recorder {
    /// Returns once the listener is shut down. Servers that outlive the tests then run on unrecorded.
    fn accept(&self, listener: &UnixListener) {
        thread::scope(|threads| {
            let mut linked = Vec::<Weak<UnixStream>>::new();
            for stream in listener.incoming().map_while(Result::ok).map(Arc::new) {
                linked.retain(|stream| stream.strong_count() > 0);
                linked.push(Arc::downgrade(&stream));
                threads.spawn(move || self.serve(&stream));
            }
            linked.iter().filter_map(Weak::upgrade).for_each(|it| _ = it.shutdown(Shutdown::Read));
        });
    }

    fn serve(&self, stream: &UnixStream) -> io::Result<()> {
        let state = || self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let send = |message: ToSidecar| { stream }.write_all(&link::frame(&message));
        let Hello::V1 { service, detect, .. } = link::read(stream)?;
        let chosen = service == self.sandbox.bundle().name() && detect != Detect::Never;
        state().servers += usize::from(chosen);
        let send_table = || {
            let tolerated = chosen.then(|| state().tolerated.clone());
            let certified = self.names.iter().copied().collect();
            let table =
                Table { certified, tolerated, observed: true, recorded: true, ..Table::default() };
            send(ToSidecar::Table { table, chosen })
        };
        send_table()?;
        let mut reported = None;
        loop {
            match (link::read(stream)?, reported) {
                (ToAgent::Report(fault), _) => {
                    reported = Some(fault);
                    send(ToSidecar::WantTranscript)?;
                }
                (ToAgent::Transcript(input), Some(fault)) => {
                    self.learn(&mut state(), fault, input);
                    send_table()?;
                    send(ToSidecar::Answer { submitted: true })?;
                }
                _ => {}
            }
        }
    }

    /// The fault is tolerated afterwards in any case, because the server waits for that.
    fn learn(&self, state: &mut State, fault: Fault, input: Bytes) {
        if state.tolerated.iter().any(|it| it.excuses(&fault)) {
            return;
        }
        let excuses = |found: &Fault| lesson(found).excuses(&fault);
        let shorten = |all| {
            minimise_for(&self.sandbox, &all, &excuses, Clients::Any, Instant::now() + MINIMISE_FOR)
        };
        let Some(sample) = Transcript::decode(input).ok().and_then(shorten) else {
            state.tolerated.insert(Tolerated(Fault { extent: u64::MAX, ..fault }));
            return state.samples.push((fault, Ok(None)));
        };
        // The server waits at a loop's first step outside, but the sample shows its last.
        let tripped = self.sandbox.faults_of(&sample, MINIMISE_FOR);
        let farthest = tripped.iter().copied().filter(excuses).max_by_key(|it| it.extent);
        state.tolerated.extend(tripped.iter().chain([&fault]).map(lesson));
        state.samples.push((farthest.unwrap_or(fault), self.save(&sample.encode()).map(Some)));
    }

    fn save(&self, sample: &[u8]) -> Result<PathBuf, Error> {
        let path = self.benign.join(format!("{:.16}.transcript", blake3::hash(sample).to_hex()));
        let written = fs::create_dir_all(&self.benign).and_then(|()| fs::write(&path, sample));
        written.map_err(Error::file(&path)).map(|()| path)
    }
}
