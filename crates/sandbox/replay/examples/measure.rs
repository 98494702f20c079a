//! Builds a server's folder, replays files against it, and prints the verdicts and the times.
//! A `.module` in place of the folder is a build that another version has made.
//!
//!     cargo run -p cordon-replay --example measure -- SERVICE_DIR REPEATS FILE...

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cordon_native::{Transcript, Verdict};
use cordon_replay::{Bundle, Sandbox, build};

/// A pause between replays, in which the snapshot forks the next one.
const GAP: Duration = Duration::from_millis(10);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [service, repeats, files @ ..] = &arguments[..] else {
        return Err("usage: measure SERVICE_DIR REPEATS FILE...".into());
    };
    let bundle = match service.ends_with(".module") {
        true => std::fs::read(service)?,
        false => build(service.as_ref()).map_err(|error| error.to_string())?.bundle,
    };
    println!("bundle: {} bytes, {}", bundle.len(), blake3::hash(&bundle));
    let (bundle, cache) = (Arc::new(Bundle::open(bundle.into())?), tempfile::tempdir()?);
    for what in ["unpacking and starting", "starting"] {
        let (began, sandbox) = (Instant::now(), Sandbox::new(bundle.clone(), cache.path()));
        sandbox.replay(&Transcript::default(), Duration::from_secs(1));
        println!("{what}: {:.1?}", began.elapsed());
    }

    let sandbox = Sandbox::new(bundle.clone(), cache.path());
    sandbox.start()?;
    for gap in [GAP, Duration::ZERO] {
        let (mut times, mut verdicts) = (Vec::new(), BTreeMap::<_, u32>::new());
        for file in files.iter().cycle().take(files.len() * repeats.parse::<usize>()?) {
            let transcript = bundle.transcript_of(std::fs::read(file)?.into());
            std::thread::sleep(gap);
            let began = Instant::now();
            let verdict = sandbox.replay(&transcript, Duration::from_millis(250));
            times.push(began.elapsed());
            let name = match verdict {
                Verdict::Faulted(faults) => format!("{:?}", faults.last().map(|it| it.name)),
                other => format!("{other:?}"),
            };
            *verdicts.entry(name).or_default() += 1;
        }
        times.sort();
        let at =
            |percent: usize| times.get(times.len() * percent / 100).copied().unwrap_or_default();
        println!("{gap:?} apart: p50 {:.2?}, p99 {:.2?}, {verdicts:#?}", at(50), at(99));
    }
    Ok(())
}
