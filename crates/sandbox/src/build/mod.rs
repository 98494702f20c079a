//! Builds a service's folder into a module: compiles and instruments the sources, replays the
//! benign requests, and writes the result to `build/`.

mod config;
mod files;
mod finish;
mod frames;
mod progress;
mod toolchain;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use config::Config;

use crate::Error;
use crate::bug::Classifier;
use crate::evidence;
use crate::instrument::{Instrumented, instrument};
use crate::limits::{
    BENIGN_STEPS_MAX, BUDGET_HEADROOM, FIXED_TIME_SECONDS, STEPS_MIN, STEPS_PER_BYTE_MIN,
};
use crate::module::{Budget, Executable, FORMAT, Manifest, Module};
use crate::replay::{Conditions, Run, Runner};
use crate::sites::Sites;
use progress::Progress;
use toolchain::Toolchain;

/// The path of the [`Stamp`]. Its name is distinctive because `build/` may also hold the files of
/// the service's own build system.
const STAMP: &str = "build/cordon-stamp.json";

#[derive(Clone, Debug)]
pub struct Built {
    pub name: String,
    pub digest: [u8; 32],
    pub path: PathBuf,
    pub warnings: Vec<String>,
}

/// A record of what the current module was built from, by which a later build can be skipped.
#[derive(Serialize, Deserialize)]
struct Stamp {
    inputs: Vec<PathBuf>,
    fingerprint: String,
    module: String,
    warnings: Vec<String>,
}

impl Stamp {
    fn save(&self, service_dir: &Path) -> Result<(), Error> {
        replace(&service_dir.join(STAMP), &serde_json::to_vec_pretty(self).map_err(Error::engine)?)
    }
}

struct Benign {
    path: PathBuf,
    bytes: Vec<u8>,
}

/// Builds a service into its `build/` folder. If the module there is up to date, nothing is written
/// and no compiler is needed.
pub fn build(service_dir: &Path) -> Result<Built, Error> {
    build_with_progress(service_dir, &|_| {})
}

/// Like [`build`], but passes a line to `progress` at each stage.
pub fn build_with_progress(service_dir: &Path, progress: Progress) -> Result<Built, Error> {
    if Config::is_of_server(service_dir) {
        return pack_server(service_dir, progress);
    }
    if builds_harnesses_natively() && service_dir.join("service.toml").is_file() {
        return pack_harness(service_dir, progress);
    }
    let config = Config::read(service_dir)?;
    let benign = read_benign(service_dir, config.max_request_bytes)?;
    if let Some(built) = up_to_date(service_dir, &config.name, &benign) {
        return Ok(built);
    }
    let (folder, _lock) = lock_build_folder(service_dir)?;
    if let Some(built) = up_to_date(service_dir, &config.name, &benign) {
        return Ok(built);
    }

    let toolchain = Toolchain::new(progress)?;
    let (units, mut inputs) = toolchain.front_end(service_dir, &config)?;
    inputs.push("service.toml".into());
    inputs.extend(config.files.values().map(PathBuf::from));
    inputs.extend(config.compile_commands.iter().map(PathBuf::from));
    inputs.sort();
    inputs.dedup();
    let fingerprint = fingerprint(service_dir, &inputs, &benign)?;
    progress("adding the checks");
    let mut warnings = Vec::new();
    let program = instrument(&units, &config.allocators, |chosen| {
        let calls;
        (calls, warnings) = toolchain.measure_calls(service_dir, &config, &units, chosen)?;
        Ok(calls)
    })?;
    let (module, further_warnings) = assemble(&toolchain, &config, program, &benign)?;
    warnings.extend(further_warnings);

    let (digest, path) = save_module(&folder, &module)?;
    let stamp = Stamp { inputs, fingerprint, module: digest.to_string(), warnings };
    stamp.save(service_dir)?;
    Ok(Built { name: config.name, digest: digest.into(), path, warnings: stamp.warnings })
}

/// The temporary switch `CORDON_NATIVE_HARNESS=1`, which builds a service with `sources` for the native engine.
///
/// It gains the real C library, C++, and names that outlive a build, and lets the twin be deleted. It is off
/// because it lets more variants through than the twin does. Turn it on for good once
/// the gate in `journal/native-harnesses.md` passes.
fn builds_harnesses_natively() -> bool {
    std::env::var_os("CORDON_NATIVE_HARNESS").is_some_and(|value| value == "1")
}

fn pack_harness(service_dir: &Path, progress: Progress) -> Result<Built, Error> {
    let (name, benign) =
        (cordon_replay::name_of(service_dir)?, read_benign(service_dir, usize::MAX)?);
    if let Some(built) = up_to_date(service_dir, &name, &benign) {
        return Ok(built);
    }
    let (folder, _lock) = lock_build_folder(service_dir)?;
    if let Some(built) = up_to_date(service_dir, &name, &benign) {
        return Ok(built);
    }
    progress("compiling the harness, and replaying its benign requests");
    let cordon_replay::Built { name, bundle, warnings, inputs } =
        cordon_replay::build(service_dir)?;
    let fingerprint = fingerprint(service_dir, &inputs, &benign)?;
    let (digest, path) = save_module(&folder, &bundle)?;
    let stamp = Stamp { inputs, fingerprint, module: digest.to_string(), warnings };
    stamp.save(service_dir)?;
    Ok(Built { name, digest: digest.into(), path, warnings: stamp.warnings })
}

/// Packs a real server, which its owner has already compiled.
fn pack_server(service_dir: &Path, progress: Progress) -> Result<Built, Error> {
    progress("packing the server, and replaying its benign requests");
    let built = cordon_replay::build(service_dir)?;
    let (folder, _lock) = lock_build_folder(service_dir)?;
    let (digest, path) = save_module(&folder, &built.bundle)?;
    Ok(Built { name: built.name, digest: digest.into(), path, warnings: built.warnings })
}

/// Returns the service's `build/`, and a lock that keeps other builds out of it.
fn lock_build_folder(service_dir: &Path) -> Result<(PathBuf, File), Error> {
    let folder = service_dir.join("build");
    let lock = fs::create_dir_all(&folder)
        .and_then(|()| File::open(&folder))
        .map_err(Error::file(&folder))?;
    lock.lock().map_err(Error::file(&folder))?;
    Ok((folder, lock))
}

/// Writes a module under its hash, and removes those of earlier builds.
fn save_module(folder: &Path, module: &[u8]) -> Result<(blake3::Hash, PathBuf), Error> {
    let digest = blake3::hash(module);
    let path = folder.join(format!("{digest}.module"));
    replace(&path, module)?;
    for old in files_in(folder)? {
        if old != path && is_built_module(&old) {
            fs::remove_file(&old).map_err(Error::file(&old))?;
        }
    }
    Ok((digest, path))
}

/// Returns whether `build` wrote this file, which is so only if the file is named after its own
/// hash.
fn is_built_module(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".module"));
    let claimed = name.and_then(|name| blake3::Hash::from_hex(name).ok());
    claimed.is_some_and(|claimed| fs::read(path).is_ok_and(|it| blake3::hash(&it) == claimed))
}

/// Compiles the instrumented program, and derives its budget and tolerated faults from the benign
/// requests. Returns the encoded module and the warnings for its owner.
fn assemble(
    toolchain: &Toolchain,
    config: &Config,
    program: Instrumented,
    benign: &[Benign],
) -> Result<(Vec<u8>, Vec<String>), Error> {
    let [quick, thorough] = toolchain.back_end(&program)?;
    (toolchain.progress)("compiling for this machine, and starting up");
    let finish = |wasm, is_thorough| {
        finish::finish(wasm, program.static_slots, program.starts_up, is_thorough)
    };
    let copies = [finish(&quick, false)?, finish(&thorough, true)?];
    let [quick, thorough] =
        [&copies[0], &copies[1]].map(|(wasm, memory)| Executable { wasm, memory: *memory });
    let runner = Runner::new(
        quick,
        thorough,
        &program.sites.sites(),
        toolchain.folder(),
        FIXED_TIME_SECONDS,
    )?;
    (toolchain.progress)("replaying the benign requests");
    let runs = replay_benign(&runner, &program.sites.sites(), config, benign)?;

    let classifier = Classifier { sites: program.sites.sites(), tolerated: Default::default() };
    let tolerated = classifier.tolerance(runs.iter().flat_map(|run| &run.violations));
    let mut warnings = warnings(&classifier, benign, &runs);
    warnings.extend(runner.start_up_violations()?.map(|violations| {
        let slower = "so the guard must use its slower copy of the program";
        match classifier.explain(&violations).first() {
            Some(fault) => format!("start-up trips a fault, {slower}: {fault}"),
            None => {
                format!("start-up reaches one object from another, or uses a huge block, {slower}")
            }
        }
    }));
    // Any run shows the state that start-up left, even one that has no steps to take.
    if runner.screen(&[], Conditions { steps: 0, time: FIXED_TIME_SECONDS })?.has_unknown_path {
        let warning = "start-up looks for a path that is not in `files`, and finds nothing. If a server \
            has it, a legitimate request could get a signature. Add `unlisted = []` to service.toml, \
            and `build` names each such path";
        warnings.push(warning.into());
    }
    let manifest = Manifest {
        name: config.name.clone(),
        max_request_bytes: config.max_request_bytes,
        blocks_unchecked: config.block_unchecked,
        short_read_bytes: config.short_read_bytes,
        session: config.session,
        request: config.request.clone(),
        budget: config.budget.unwrap_or_else(|| budget_for(benign, &runs)),
        tolerated,
    };
    let benign = benign.iter().map(|request| request.bytes.as_slice()).collect();
    Ok((
        Module { sites: program.sites.sites(), manifest, quick, thorough, benign }.encode(),
        warnings,
    ))
}

/// Replays the benign requests. At least one must return from the harness, because a harness that
/// always exits early would make every request look clean.
fn replay_benign(
    runner: &Runner,
    sites: &Sites,
    config: &Config,
    benign: &[Benign],
) -> Result<Vec<Run>, Error> {
    let mut runs = Vec::new();
    for Benign { path, bytes } in benign {
        let run = evidence::replay(bytes, |request, time| {
            let steps = config.budget.map_or(BENIGN_STEPS_MAX, |it| it.for_request(request.len()));
            runner.run(request, Conditions { steps, time })
        })?;
        if !run.finished && !run.has_diverged() {
            let why = run.why_it_ended(sites);
            let problem = format!("cannot be replayed to its end, so fix or remove it: {why}");
            return Err(Error::Benign { path: path.clone(), problem });
        }
        runs.push(run);
    }
    match benign.first().filter(|_| runs.iter().all(|run| run.termination.is_some())) {
        Some(Benign { path, .. }) => {
            Err(Error::NeverReturns { path: path.clone(), why: runs[0].why_it_ended(sites) })
        }
        None => Ok(runs),
    }
}

fn budget_for(benign: &[Benign], runs: &[Run]) -> Budget {
    let cheapest = runs.iter().map(|run| run.steps).min().unwrap_or(0);
    let costs =
        benign.iter().zip(runs).map(|(request, run)| (run.steps, request.bytes.len() as u64));
    let least = Budget { steps: STEPS_MIN, steps_per_byte: STEPS_PER_BYTE_MIN };
    costs.fold(least, |budget, (steps, bytes)| {
        // The cheapest request gives the fixed cost, which is not charged to the bytes. With only
        // one request the two costs cannot be separated.
        let variable = if runs.len() > 1 { steps - cheapest } else { steps };
        let steps_per_byte = budget.steps_per_byte.max(BUDGET_HEADROOM * variable / bytes.max(64));
        Budget { steps: budget.steps.max(BUDGET_HEADROOM * steps), steps_per_byte }
    })
}

fn warnings(classifier: &Classifier, benign: &[Benign], runs: &[Run]) -> Vec<String> {
    let mut worst = std::collections::BTreeMap::new();
    for (request, run) in benign.iter().zip(runs) {
        for (violation, fault) in run.violations.iter().zip(classifier.explain(&run.violations)) {
            if worst
                .get(&(violation.place, fault.bug))
                .is_none_or(|(extent, _)| *extent < violation.extent)
            {
                let name = request.path.file_name().unwrap_or_default().display();
                let warning = format!(
                    "benign/{name} trips a fault, so it is tolerated and will never become a signature: {fault}"
                );
                worst.insert((violation.place, fault.bug), (violation.extent, warning));
            }
        }
    }
    let none = "benign/ has no requests, so a harmless fault in legitimate traffic could become a signature. Add some";
    let diverged = benign.iter().zip(runs).filter(|(_, run)| run.has_diverged());
    let unchecked = diverged.map(|(request, run)| {
        let name = request.path.file_name().unwrap_or_default().display();
        let why = run.why_it_ended(&classifier.sites);
        format!("benign/{name}, and any request like it, will be unchecked: {why}")
    });
    worst
        .into_values()
        .map(|(_, warning)| warning)
        .chain(unchecked)
        .chain(benign.is_empty().then(|| none.to_string()))
        .collect()
}

fn up_to_date(service: &Path, name: &str, benign: &[Benign]) -> Option<Built> {
    let stamp: Stamp = serde_json::from_slice(&fs::read(service.join(STAMP)).ok()?).ok()?;
    let digest = blake3::Hash::from_hex(&stamp.module).ok()?;
    let path = service.join(format!("build/{digest}.module"));
    let current = fingerprint(service, &stamp.inputs, benign).ok()? == stamp.fingerprint
        && blake3::hash(&fs::read(&path).ok()?) == digest;
    current.then(|| Built {
        name: name.into(),
        digest: digest.into(),
        path,
        warnings: stamp.warnings,
    })
}

fn fingerprint(service: &Path, inputs: &[PathBuf], benign: &[Benign]) -> Result<String, Error> {
    let mut hasher = blake3::Hasher::new();
    let mut add = |bytes: &[u8]| _ = hasher.update(blake3::hash(bytes).as_bytes());
    add(FORMAT);
    if builds_harnesses_natively() {
        add(&cordon_replay::sources_digest());
    }
    toolchain::RUNTIME.iter().for_each(|(_, text)| add(text.as_bytes()));
    benign.iter().for_each(|request| add(&request.bytes));
    for input in inputs.iter().map(|input| service.join(input)) {
        add(&fs::read(&input).map_err(Error::file(&input))?);
    }
    Ok(hasher.finalize().to_string())
}

fn read_benign(service: &Path, bytes_max: usize) -> Result<Vec<Benign>, Error> {
    let folder = service.join("benign");
    let paths = if folder.exists() { files_in(&folder)? } else { Vec::new() };
    let read = paths.into_iter().map(|path| match fs::read(&path).map_err(Error::file(&path))? {
        bytes if bytes.len() <= bytes_max => Ok(Benign { path, bytes }),
        _ => Err(Error::Benign {
            path,
            problem: "is larger than max_request_bytes. Raise that, or remove it".into(),
        }),
    });
    read.collect()
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries =
        fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = entries.map_err(Error::file(folder))?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

/// Replaces a file atomically. Readers take no lock, so they must never see half of it.
fn replace(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let mut draft = tempfile::Builder::new();
    let draft = draft.permissions(PermissionsExt::from_mode(0o666));
    let write = || {
        let mut draft = draft.tempfile_in(path.parent().unwrap_or(path))?;
        draft.write_all(bytes)?;
        draft.persist(path).map(drop).map_err(std::io::Error::from)
    };
    write().map_err(Error::file(path))
}
