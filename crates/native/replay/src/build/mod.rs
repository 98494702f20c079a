//! Builds a server's folder into a bundle, and learns from its benign requests which faults to tolerate.

mod config;
mod elf;
mod keys;
mod pack;
mod tree;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use cordon_native::{Class, Event, Fault, SiteKey, Tolerated, Transcript};

use crate::bundle::{BUNDLE_BYTES_MAX, Transport};
use crate::sandbox::{Outcome, Snapshot, Stop, TOLERATED_MAX, is_known};
use crate::{Bundle, Error};
use config::Config;

/// The processor time for one benign request. It is generous, so that a busy machine builds the same bundle.
const BENIGN_PROCESSOR: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub struct Built {
    pub name: String,
    pub bundle: Vec<u8>,
    pub warnings: Vec<String>,
}

/// Builds the service in `dir`, whose `service.toml` has a `command`. It writes nothing there, and the
/// same inputs give the same bytes.
pub fn build(dir: &Path) -> Result<Built, Error> {
    let config = Config::read(&dir.join("service.toml"))?;
    let folder = dir.canonicalize().map_err(Error::file(dir))?;
    let mut bundle = pack::pack(&folder, &config)?;
    let cache = tempfile::Builder::new().prefix("cordon-build-").tempdir()?;
    let snapshot = Snapshot::start(&bundle, cache.path(), true)?;
    bundle.manifest.transport = transport(&snapshot)?;

    let mut lessons = Lessons::default();
    lessons.learn("start-up", &snapshot.start_up_faults);
    let mut warnings = replay_benign(&folder.join("benign"), &bundle, &snapshot, &mut lessons)?;
    lessons.0.retain(|_, (fault, _)| bundle.sites().get(fault.name.site).is_some());
    if lessons.0.len() > TOLERATED_MAX {
        return Err(Error::service(dir, format!("it trips over {TOLERATED_MAX} different faults")));
    }
    for (fault, teacher) in lessons.0.into_values() {
        let what = describe(&bundle, &fault);
        warnings.push(format!(
            "{teacher} trips a fault, so it is tolerated and will never become a signature: {what}"
        ));
        bundle.manifest.tolerated.push(Tolerated(fault));
    }
    match bundle.encode()? {
        bundle if bundle.len() > BUNDLE_BYTES_MAX => {
            Err(Error::service(dir, "its bundle would be over 64 MB"))
        }
        bundle => Ok(Built { name: config.name, bundle, warnings }),
    }
}

/// Finds out what the first listener takes, by offering it a connection that claims to be TLS.
fn transport(snapshot: &Snapshot) -> Result<Transport, Error> {
    let open = Event::Open { connection: 0, listener: 0, tls: true };
    let data = Event::Data { connection: 0, bytes: Bytes::from_static(b"\n") };
    let probe = Transcript { events: vec![open, data], ..Transcript::default() };
    Ok(match snapshot.replay(&probe, BENIGN_PROCESSOR)? {
        Outcome { has_listener: false, .. } => Transport::Datagrams,
        outcome if outcome.heard.plaintext => Transport::Tls,
        _ => Transport::Stream,
    })
}

/// For each kind of fault at each site, the one that reached farthest, and what tripped it.
#[derive(Default)]
struct Lessons(BTreeMap<(SiteKey, Class, bool, bool), (Fault, String)>);

impl Lessons {
    fn learn(&mut self, teacher: &str, faults: &[Fault]) {
        for fault in faults {
            let kind = (fault.name.site, fault.name.class, fault.write, fault.far);
            if self.0.get(&kind).is_none_or(|(known, _)| known.extent < fault.extent) {
                self.0.insert(kind, (*fault, teacher.into()));
            }
        }
    }
}

/// Returns warnings.
fn replay_benign(
    folder: &Path,
    bundle: &Bundle,
    snapshot: &Snapshot,
    lessons: &mut Lessons,
) -> Result<Vec<String>, Error> {
    let paths = files_in(folder).map_err(Error::file(folder))?;
    let mut warnings = Vec::new();
    for path in &paths {
        let Outcome { stop, heard, .. } =
            snapshot.replay(&read_benign(path, bundle)?, BENIGN_PROCESSOR)?;
        let name = format!("benign/{}", path.file_name().unwrap_or_default().display());
        let why = match (stop, heard.faults.last()) {
            (None, _) => None,
            (Some(Stop::Failed(cause)), _) => return Err(cause.into()),
            (Some(Stop::Faulted), Some(fault)) if is_known(bundle, fault) => {
                let problem = format!(
                    "it crashes the server, so fix or remove it: {}",
                    describe(bundle, fault)
                );
                return Err(Error::service(path, problem));
            }
            (Some(Stop::OverBudget | Stop::Hung), _) => Some("it runs out of time or memory"),
            (Some(Stop::Faulted | Stop::Ended), _) => Some("the server ends"),
        };
        warnings.extend(
            why.map(|why| format!("{name}, and any request like it, will be unchecked: {why}")),
        );
        lessons.learn(&name, &heard.faults);
    }
    let none = "benign/ has no requests, so a harmless fault in legitimate traffic could become a signature. Add some";
    warnings.extend(paths.is_empty().then(|| none.into()));
    Ok(warnings)
}

fn files_in(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    if !folder.exists() {
        return Ok(Vec::new());
    }
    let mut paths = fs::read_dir(folder)?
        .map(|entry| Ok(entry?.path()))
        .collect::<std::io::Result<Vec<_>>>()?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

fn read_benign(path: &Path, bundle: &Bundle) -> Result<Transcript, Error> {
    let is_transcript = path.extension().is_some_and(|ending| ending == "transcript");
    let size = fs::metadata(path).map_err(Error::file(path))?.len();
    if !is_transcript && size > bundle.max_request_bytes() as u64 {
        return Err(Error::service(
            path,
            "it is larger than max_request_bytes. Raise that, or remove it",
        ));
    }
    let bytes = Bytes::from(fs::read(path).map_err(Error::file(path))?);
    match is_transcript {
        true => {
            Transcript::decode(bytes).map_err(|problem| Error::service(path, problem.to_string()))
        }
        false => Ok(bundle.transcript_of(bytes)),
    }
}

fn describe(bundle: &Bundle, fault: &Fault) -> String {
    let access = if fault.write { "write" } else { "read" };
    let what = match fault.name.class {
        Class::Bounds if fault.far => format!("a {access} that lands in another object"),
        Class::Bounds => {
            format!("a {access} that reaches {} bytes outside its object", fault.extent)
        }
        Class::Freed => format!("a {access} of a freed block"),
        Class::BadFree => "a release of something that was not allocated".into(),
        Class::Overlap => "a copy between overlapping places".into(),
        Class::Stale => format!("a {access} of a variable whose scope has ended"),
        Class::Wild => format!("a {access} through a wild pointer"),
        Class::Division => "an impossible division".into(),
        Class::StackOverflow => "a stack overflow".into(),
    };
    let site = bundle.sites().get(fault.name.site);
    site.map_or(what.clone(), |it| format!("{what}, in {it}"))
}
