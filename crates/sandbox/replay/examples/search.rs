//! Minimises saved reports, each in a new sandbox, and prints what that took. Load does not change the counts.
//!
//!     cargo run --release -p cordon-replay --example search -- SERVICE_DIR FILE...
//!
//! `testing/bench/search/record.py` makes the files, and a transcript will do too. With `EVIDENCE=FOLDER`, the evidence is saved there, and with
//! `TIMELINE=1`, each round and trial is printed. With `BUNDLE=FILE`, the service is packed only once.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use bytes::Bytes;
use cordon_native::{FAULT_BYTES, Fault, Transcript, Verdict};
use cordon_replay::{Bundle, Clients, Keep, Sandbox, build, minimise};
use tracing_subscriber::fmt::time::uptime;

/// What an agent allows.
const SEARCH_TIME: Duration = Duration::from_secs(10);
/// A detector's sandbox has been idle for a while when an attack comes.
const IDLE: Duration = Duration::from_millis(100);

/// The processor time of this process and of each sandbox that has ended, in milliseconds.
fn processor_ms() -> Result<u64, Box<dyn Error>> {
    let status = fs::read_to_string("/proc/self/stat")?;
    let fields = status.rsplit(')').next().unwrap_or_default().split_whitespace();
    Ok(10 * fields.skip(11).take(4).flat_map(str::parse::<u64>).sum::<u64>())
}

fn started(bundle: &Arc<Bundle>, cache: &Path) -> Result<Sandbox, Box<dyn Error>> {
    let sandbox = Sandbox::new(bundle.clone(), cache);
    sandbox.keep(Keep::Search)?;
    sandbox.stand_by();
    std::thread::sleep(IDLE);
    Ok(sandbox)
}

fn packed(service: &Path) -> Result<Vec<u8>, Box<dyn Error>> {
    let kept = env::var_os("BUNDLE");
    if let Some(bundle) = kept.as_ref().and_then(|it| fs::read(it).ok()) {
        return Ok(bundle);
    }
    let bundle = build(service)?.bundle;
    kept.map(|it| fs::write(it, &bundle)).transpose()?;
    Ok(bundle)
}

/// A plain transcript stands for a report of its last fault.
fn report(
    saved: Bytes,
    start: impl Fn() -> Result<Sandbox, Box<dyn Error>>,
) -> Result<(Fault, Transcript), Box<dyn Error>> {
    if let Ok(recording) = Transcript::decode(saved.clone()) {
        return match start()?.replay(&recording, SEARCH_TIME) {
            Verdict::Faulted(faults) => Ok((faults[faults.len() - 1], recording)),
            other => Err(format!("its replay has no fault: {other:?}").into()),
        };
    }
    let fault = saved.first_chunk().and_then(Fault::decode).ok_or("that is no report")?;
    Ok((fault, Transcript::decode(saved.slice(FAULT_BYTES..))?))
}

fn main() -> Result<(), Box<dyn Error>> {
    let [service, files @ ..] = &Vec::from_iter(env::args_os().skip(1).map(PathBuf::from))[..]
    else {
        return Err("usage: search SERVICE_DIR FILE...".into());
    };
    cordon_replay::reserve_descriptors();
    if env::var_os("TIMELINE").is_some() {
        let level = tracing::Level::TRACE;
        tracing_subscriber::fmt().with_max_level(level).with_timer(uptime()).init();
    }
    let bundle = Arc::new(Bundle::open(packed(service)?.into())?);
    let cache = tempfile::tempdir()?;
    drop(started(&bundle, cache.path())?);
    let before = processor_ms()?;
    drop(started(&bundle, cache.path())?);
    let start_up_ms = processor_ms()? - before;

    println!("{:28} wall_ms cpu_ms rounds  forks rewound  bytes", "report");
    for file in files {
        let (fault, recording) = report(fs::read(file)?.into(), || started(&bundle, cache.path()))?;
        let before = processor_ms()?;
        let sandbox = started(&bundle, cache.path())?;
        let began = Instant::now();
        let search = |clients| {
            let deadline = Instant::now() + SEARCH_TIME;
            minimise(&sandbox, &recording, fault.name, clients, deadline)
        };
        let evidence = search(Clients::Last).or_else(|| search(Clients::Any));
        let (wall_ms, rounds) = (began.elapsed().as_millis(), sandbox.rounds());
        let [forks, rewound] = sandbox.forks_and_rewound();
        drop(sandbox);
        let cpu_ms = (processor_ms()? - before).saturating_sub(start_up_ms);
        let evidence = evidence.map(|it| it.encode()).unwrap_or_default();
        let (name, bytes) = (file.file_name().unwrap_or_default(), evidence.len());
        let label = name.to_string_lossy();
        println!("{label:28} {wall_ms:7} {cpu_ms:6} {rounds:6} {forks:6} {rewound:7} {bytes:6}");
        if let Some(folder) = env::var_os("EVIDENCE") {
            fs::write(Path::new(&folder).join(name), evidence)?;
        }
    }
    Ok(())
}
