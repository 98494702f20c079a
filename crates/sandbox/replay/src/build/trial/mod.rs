//! Starts a new bundle, and replays its benign requests to learn how the server behaves.

mod harness;
mod visit;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use cordon_native::{BugName, Class, Event, Fault, Sides, SiteKey, Tolerated, Transcript};

use super::config::Config;
use crate::bundle::{AS_ROOT, EarlySnapshot, Entry, Transport};
use crate::sandbox::{
    BACK_END, BENIGN_PROCESSOR, Conditions, Entrance, Jail, Lack, Outcome, Snapshot, Stop,
    TOLERATED_MAX, at_least, entrances, is_known, lesson, list_files, with_output,
};
use crate::{Bundle, Error};
use visit::Visit;

const NO_BENIGN: &str = "benign/ has no requests, so a harmless fault in legitimate traffic could \
    become a signature. Add some";

const NO_HANDSHAKE: &str = "its first port refuses the sandbox's TLS client. Unless that is for lack of a name or a \
    certificate, an attack behind TLS will get no signature. The client has TLS 1.2 and 1.3, and ECDHE with AEAD";
const ENROL_THE_WORKER: &str = ". Make that program the `command`, as `cordon service watch` shows";

type Kind = (SiteKey, Class, bool, bool, Sides);

#[derive(Default)]
struct Lessons {
    /// For each kind of fault at each site, the one that reached farthest, and what tripped it.
    faults: BTreeMap<Kind, (Fault, String)>,
    warnings: Vec<String>,
    called_for_help: bool,
}

/// A forged signature could name any site, so the far accesses of every site must be seen.
pub(crate) fn every_site(bundle: &Bundle) -> Vec<BugName> {
    let name = |(site, _)| BugName { class: Class::Bounds, site, object: SiteKey::NONE };
    bundle.sites().iter().map(name).collect()
}

/// Completes the bundle's manifest, and returns warnings for its owner.
pub fn run(bundle: &mut Bundle, folder: &Path, config: &Config) -> Result<Vec<String>, Error> {
    let cache = tempfile::Builder::new().prefix("cordon-build-").tempdir()?;
    let mut warnings = Vec::new();
    // The first program comes last, since the manifest itself describes that one.
    for nth in (1..bundle.manifest.additions.programs.len()).rev() {
        bundle.manifest.chosen = nth;
        let name = bundle.manifest.additions.programs[nth].name().to_owned();
        let own =
            run_chosen(bundle, folder, config, cache.path()).map_err(|error| match error {
                Error::NeverListens(why) => Error::NeverListens(format!("for {name}, {why}")),
                error => error,
            })?;
        warnings
            .extend(own.into_iter().filter(|it| it != NO_BENIGN).map(|it| format!("{name}: {it}")));
        let manifest = &mut bundle.manifest;
        manifest.additions.programs[nth].early_snapshot = manifest.early_snapshot.take();
    }
    bundle.manifest.chosen = 0;
    Ok([run_chosen(bundle, folder, config, cache.path())?, warnings].concat())
}

fn run_chosen(
    bundle: &mut Bundle,
    folder: &Path,
    config: &Config,
    cache: &Path,
) -> Result<Vec<String>, Error> {
    let names = every_site(bundle);
    let jail = Jail::default();
    let start = |bundle: &Bundle| Snapshot::start(bundle, cache, &jail, &names, true, None);
    let mut snapshot = start_as_fitting_user(bundle, start)?;
    snapshot.prepare()?;
    let mut lessons = match config.is_harness() {
        true => {
            snapshot.left_out = None;
            Lessons::gather_from_harness(bundle, &snapshot, folder, config)?
        }
        false => Lessons::gather(bundle, &snapshot, folder)?,
    };
    let helpers = snapshot.left_out.take_if(|it| it.has_helpers || lessons.called_for_help);
    let survey = || Snapshot::start(bundle, cache, &jail, &[], true, Some(Conditions::Survey));
    let later_ports = (!config.is_harness()).then(survey).and_then(|it| it.ok()?.left_out.take());
    let remedies = helpers.into_iter().chain(later_ports).map(|it| it.remedy);
    if let Some(remedy) = remedies.reduce(EarlySnapshot::and) {
        bundle.manifest.early_snapshot = Some(remedy);
        snapshot = start(bundle)?;
        lessons = Lessons::gather(bundle, &snapshot, folder)?;
    }

    if !config.is_harness()
        && let Some(call) = call_before_any_input(&snapshot)?
    {
        let why = needs(call);
        let advice = if runs_program(call) { ENROL_THE_WORKER } else { "" };
        let problem =
            format!("no attack on it could be signed: before it reads a client, it {why}{advice}");
        return Err(Error::service(folder, problem));
    }

    if bundle.is_worker() {
        refuse_deaf_worker(&snapshot, folder, bundle.manifest.entry_point().1)?;
    }

    let Lessons { mut faults, mut warnings, .. } = lessons;
    faults.retain(|_, (fault, _)| bundle.sites().get(fault.name.site).is_some());
    if faults.len() > TOLERATED_MAX {
        let problem = format!("it trips over {TOLERATED_MAX} different faults");
        return Err(Error::service(folder, problem));
    }
    for (fault, teacher) in faults.into_values() {
        let what = describe(bundle, &fault);
        warnings.push(format!(
            "{teacher} trips a fault, so it is tolerated and will never become a signature: {what}"
        ));
        bundle.manifest.tolerated.push(Tolerated(fault));
    }
    Ok(warnings)
}

/// Some servers refuse to run as root, and others insist on it. So root is tried only if an ordinary user will not do.
fn start_as_fitting_user(
    bundle: &mut Bundle,
    start: impl Fn(&Bundle) -> Result<Snapshot, Error>,
) -> Result<Snapshot, Error> {
    let serves = |started: &Result<Snapshot, Error>| {
        let probe = Transcript::of_connection(Bytes::from_static(b"\n"));
        let probed = || started.as_ref().ok()?.replay(&probe, BENIGN_PROCESSOR).ok();
        // A child that another thread is starting may briefly hold a copy of the connection, and so hide a hang-up.
        (0..2).all(|_| probed().is_some_and(|it| !it.has_listener || it.outlook.has_sent))
    };
    let as_user = start(bundle);
    let is_root = bundle.has_own(AS_ROOT);
    if bundle.harness().is_some() || is_root || serves(&as_user) {
        return as_user;
    }
    let path = bundle.manifest.own_path(AS_ROOT);
    bundle.manifest.launch.entries.push(Entry { path, size: None, mode: 0o755 });
    let as_root = start(bundle);
    if serves(&as_root) || (as_root.is_ok() && as_user.is_err()) {
        return as_root;
    }
    bundle.manifest.launch.entries.pop();
    match (as_user, as_root) {
        (Err(Error::NeverListens(one)), Err(Error::NeverListens(other))) if one != other => {
            Err(Error::NeverListens(format!("{one}\nAs root, {other}")))
        }
        (as_user, _) => as_user,
    }
}

/// The refused call that keeps the server from every client's first byte, if there is one. One port that it leaves to
/// another program is enough, since that program's bugs could never be signed.
fn call_before_any_input(snapshot: &Snapshot) -> Result<Option<u32>, Error> {
    let idle = snapshot.replay(&Transcript::default(), BENIGN_PROCESSOR)?.heard.refused;
    let mut calls = Vec::new();
    for entrance in entrances(snapshot)? {
        let probe = entrance.transcript_of(Bytes::from_static(b"\n"));
        let Outcome { outlook, heard, .. } = snapshot.replay(&probe, BENIGN_PROCESSOR)?;
        // A recording has the back end that this probe lacks, so it may get further.
        let may_read =
            (outlook.has_sent && !outlook.is_unread) || heard.lacks.contains_key(BACK_END);
        calls.push(heard.refused.filter(|_| !may_read));
    }
    let of_one_port = calls.iter().flatten().find(|it| runs_program(**it) && idle.is_none());
    let of_all_ports = calls.iter().copied().reduce(Option::and).flatten();
    Ok(of_one_port.copied().or(of_all_ports))
}

/// Part of a worker's start-up may run in each replay, so it can fail after its snapshot has been taken.
fn refuse_deaf_worker(snapshot: &Snapshot, folder: &Path, program: &str) -> Result<(), Error> {
    let mut output = Vec::new();
    for entrance in entrances(snapshot)? {
        let probe = entrance.transcript_of(Bytes::from_static(b"\n"));
        let Outcome { outlook, heard, .. } = snapshot.replay(&probe, BENIGN_PROCESSOR)?;
        if (outlook.has_sent && !outlook.is_unread) || heard.lacks.contains_key(BACK_END) {
            return Ok(());
        }
        output = heard.output;
    }
    if output.is_empty() {
        output = snapshot.replay(&Transcript::default(), BENIGN_PROCESSOR)?.heard.output;
    }
    let why = format!(
        "no attack on {program} could be signed: it reads nothing from its client. Compare its `worker` with what \
         `cordon service watch` prints"
    );
    Err(Error::service(folder, with_output(why, &output)))
}

fn runs_program(call: u32) -> bool {
    [libc::SYS_execve, libc::SYS_execveat].contains(&call.into())
}

impl Lessons {
    fn gather(bundle: &mut Bundle, snapshot: &Snapshot, folder: &Path) -> Result<Self, Error> {
        let mut lessons = Self::default();
        lessons.learn("start-up", &snapshot.start_up_faults);
        let idle = snapshot.replay(&Transcript::default(), BENIGN_PROCESSOR)?;
        lessons.learn("start-up", &idle.heard.faults);
        lessons.warnings.extend(idle.refused_in_start_up.map(|call| {
            format!("start-up {}. `cordon run` protects the server, but `check` will answer `unchecked`", needs(call))
        }));
        let mut lacks =
            [&snapshot.lacks, &idle.heard.lacks].map(|it| at_least(it, Lack::InStartUp)).concat();
        lacks.sort_unstable();
        lacks.dedup();
        lessons.warnings.extend((!lacks.is_empty()).then(|| {
            format!(
                "start-up looks for {}, which is not in `files`, and finds nothing. If your servers have it, \
                 add it to `files`, or replays will differ from them. If not, add its folder there, as an empty one",
                list_files(&lacks)
            )
        }));

        // A connection that claims to be TLS shows whether the first listener takes that.
        let open = Event::Open { connection: 0, listener: 0, tls: true };
        let data = Event::Data { connection: 0, bytes: Bytes::from_static(b"\n") };
        let probe = Transcript { events: vec![open, data], ..Transcript::default() };
        let probed = snapshot.replay(&probe, BENIGN_PROCESSOR)?;
        lessons.called_for_help = probed.called_for_help;
        lessons
            .warnings
            .extend(probed.outlook.handshakes.has_failed().then(|| NO_HANDSHAKE.into()));
        bundle.manifest.transport = match probed {
            Outcome { has_listener: false, .. } => Transport::Datagrams,
            _ if probed.heard.plaintext => Transport::Tls,
            _ => Transport::Stream,
        };

        lessons.try_logins(bundle, snapshot)?;
        let paths = benign_files(folder)?;
        let entrances = entrances(snapshot)?;
        for path in &paths {
            lessons.replay_benign(bundle, snapshot, &entrances, path)?;
        }
        lessons.warnings.extend(paths.is_empty().then(|| NO_BENIGN.into()));
        Ok(lessons)
    }

    /// A login may need a process that the snapshot lacks, and what it trips is no bug.
    fn try_logins(&mut self, bundle: &Bundle, snapshot: &Snapshot) -> Result<(), Error> {
        for nth in 0..bundle.manifest.chosen().map_or(0, |it| it.logins.len()) {
            let mut session = bundle.transcript_of(Bytes::new());
            session.events.insert(1, Event::new_note(Event::LOGIN_NOTE, &[nth as u8]));
            let outcome = snapshot.replay(&session, BENIGN_PROCESSOR)?;
            let name = format!("login {}", nth + 1);
            self.learn(&name, &outcome.heard.faults);
            self.called_for_help |= outcome.called_for_help;
            let refused = outcome.heard.refused.filter(|_| outcome.stop.is_some());
            self.warnings.extend(refused.map(|call| {
                format!("{name} {}, so no attack behind it will get a signature", needs(call))
            }));
        }
        Ok(())
    }

    fn replay_benign(
        &mut self,
        bundle: &Bundle,
        snapshot: &Snapshot,
        entrances: &[Entrance],
        path: &Path,
    ) -> Result<(), Error> {
        if path.extension().is_some_and(|ending| ending == "transcript") {
            let transcript = Transcript::decode(read_sample(path, usize::MAX)?)
                .map_err(|problem| Error::service(path, problem.to_string()))?;
            if bundle.program_of(&transcript) != bundle.manifest.chosen {
                return Ok(());
            }
            return self.learn_from_benign(
                bundle,
                path,
                snapshot.replay(&transcript, BENIGN_PROCESSOR)?,
            );
        }
        let request = read_sample(path, bundle.max_request_bytes())?;
        let visit = |entrance: &Entrance| Visit::new(snapshot, *entrance, &request);
        let visits = entrances.iter().map(visit).collect::<Result<Vec<_>, _>>()?;
        let has_home = visits.iter().any(Visit::is_welcome);
        for visit in visits {
            if let Some(fault) = visit.misfit().filter(|_| has_home) {
                self.warnings.push(format!(
                    "{} trips a fault at one port, and is taken to be meant for another port. So this can become a \
                     signature: {}",
                    teacher(path),
                    describe(bundle, fault)
                ));
                continue;
            }
            visit
                .outcomes
                .into_iter()
                .try_for_each(|it| self.learn_from_benign(bundle, path, it))?;
        }
        Ok(())
    }

    fn learn(&mut self, teacher: &str, faults: &[Fault]) {
        for fault in faults {
            let fault = &lesson(fault).0;
            let kind = (fault.name.site, fault.name.class, fault.write, fault.far, fault.sides);
            if self.faults.get(&kind).is_none_or(|(known, _)| known.extent < fault.extent) {
                self.faults.insert(kind, (*fault, teacher.into()));
            }
        }
    }

    fn warn_unchecked(&mut self, path: &Path, why: &str) {
        self.warnings
            .push(format!("{}, and any request like it, will be unchecked: {why}", teacher(path)));
    }

    fn learn_from_benign(
        &mut self,
        bundle: &Bundle,
        path: &Path,
        outcome: Outcome,
    ) -> Result<(), Error> {
        let opened = at_least(&outcome.heard.lacks, Lack::Opened).first().copied();
        let lacks = outcome
            .heard
            .unknown_paths
            .first()
            .map(String::as_str)
            .or(opened)
            .map(str::escape_debug);
        let lacks = lacks.map(|path| format!("it looks for {path}, which is not in `files`"));
        let lacks = lacks.or(outcome.heard.refused.map(|call| format!("it {}", needs(call))));
        let why = match (outcome.stop, outcome.heard.faults.last()) {
            (None, _) => lacks.as_deref(),
            (Some(Stop::Failed(cause)), _) => return Err(cause.into()),
            (Some(Stop::Faulted), Some(fault)) if is_known(bundle, fault) => {
                let what = describe(bundle, fault);
                let problem = format!("it crashes the server, so fix or remove it: {what}");
                return Err(Error::service(path, problem));
            }
            (Some(Stop::OverBudget | Stop::Hung), _) => Some("it runs out of time or memory"),
            _ if outcome.heard.gave_up => Some("it needs something that the sandbox lacks"),
            (Some(Stop::Faulted | Stop::Ended), _) => lacks.as_deref().or(Some("the server ends")),
        };
        // `check` vouches for no request of such a service, as the manual says.
        why.filter(|_| bundle.manifest.chosen().is_none())
            .inspect(|why| self.warn_unchecked(path, why));
        self.called_for_help |= outcome.called_for_help;
        self.learn(&teacher(path), &outcome.heard.faults);
        Ok(())
    }
}

/// Describes a refused call. A machine that compiles C has the names.
fn needs(call: u32) -> String {
    if runs_program(call) {
        return "needs another program".into();
    }
    let header =
        fs::read_to_string("/usr/include/x86_64-linux-gnu/asm/unistd_64.h").unwrap_or_default();
    let mut calls =
        header.lines().filter_map(|it| it.strip_prefix("#define __NR_")?.split_once(' '));
    let number = call.to_string();
    let name = calls.find(|it| it.1 == number).map_or(&*number, |it| it.0);
    format!("makes a system call that the sandbox refuses ({name})")
}

/// The samples in a service's `benign/`.
pub fn benign_files(service: &Path) -> Result<Vec<PathBuf>, Error> {
    let benign = service.join("benign");
    files_in(&benign).map_err(Error::file(&benign))
}

fn teacher(path: &Path) -> String {
    format!("benign/{}", path.file_name().unwrap_or_default().display())
}

fn files_in(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    if !folder.exists() {
        return Ok(Vec::new());
    }
    let mut paths = fs::read_dir(folder)?
        .map(|entry| Ok(entry?.path()))
        .collect::<std::io::Result<Vec<_>>>()?;
    // A link to a folder is not followed, since it may lead back here.
    for inner in paths.clone().iter().filter(|it| it.is_dir() && !it.is_symlink()) {
        paths.extend(files_in(inner)?);
    }
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

fn read_sample(path: &Path, bytes_max: usize) -> Result<Bytes, Error> {
    if fs::metadata(path).map_err(Error::file(path))?.len() > bytes_max as u64 {
        return Err(Error::service(
            path,
            "it is larger than max_request_bytes. Raise that, or remove it",
        ));
    }
    Ok(fs::read(path).map_err(Error::file(path))?.into())
}

pub(crate) fn describe(bundle: &Bundle, fault: &Fault) -> String {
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
        Class::Abort => "a failed assertion".into(),
        Class::Unwritten => "a reply with unwritten bytes of a block".into(),
        Class::StackOverflow => "a stack overflow".into(),
    };
    let site = bundle.sites().get(fault.name.site);
    site.map_or(what.clone(), |it| format!("{what}, in {it}"))
}
