//! Starts sandboxes of a harness in many processes at once, and prints what each step of their life costs.
//!
//!     cargo run --release -p cordon-replay --example crowd -- SERVICE_DIR EXPLOIT PROCESSES REPEATS
//!
//! Processor time covers the supervisors and the sandboxes, but not the kernel's own threads.

use std::error::Error;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use cordon_native::Verdict;
use cordon_replay::{Bundle, FIXED_DATE, Mode, Request, Sandbox, build};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Each step includes a replay that faults.
const STEPS: [&str; 4] = ["cold", "warm", "armed anew", "armed anew, and six checks"];
const TICK: Duration = Duration::from_millis(10);

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [service, exploit, processes, repeats] = &arguments[..] else {
        return Err("usage: crowd SERVICE_DIR EXPLOIT PROCESSES REPEATS".into());
    };
    if STEPS.contains(&processes.as_str()) {
        return repeat(service, &fs::read(exploit)?, processes, repeats.parse()?);
    }
    let folder = tempfile::tempdir()?;
    let built = build(service.as_ref()).map_err(|error| error.to_string())?;
    fs::write(folder.path().join("bundle"), &built.bundle)?;
    fs::write(folder.path().join("head"), Bundle::head(built.bundle.clone().into())?)?;
    Sandbox::new(Arc::new(Bundle::open(built.bundle.into())?), folder.path()).unpack()?;
    for step in STEPS {
        let (began, used) = (Instant::now(), time_of_children()?);
        let mut command = Command::new(env::current_exe()?);
        command.arg(folder.path()).args([exploit, step, repeats]);
        let children: Vec<_> = (0..processes.parse()?).map(|_: u32| command.spawn()).collect();
        let count = children.len() as u32 * repeats.parse::<u32>()?;
        for child in children {
            child?.wait()?.success().then_some(()).ok_or("a process failed")?;
        }
        let (used, took) = ((time_of_children()? - used) / count, began.elapsed() / count);
        println!("{step}: {used:.2?} of processor time, and one in each {took:.2?}");
    }
    Ok(())
}

fn repeat(folder: &str, exploit: &[u8], step: &str, repeats: usize) -> Result<()> {
    let (head, whole) =
        (fs::read(format!("{folder}/head"))?, fs::File::open(format!("{folder}/bundle"))?);
    let bundle = Arc::new(Bundle::open_on_disk(head.into(), whole)?);
    let sandbox = Sandbox::new(bundle, folder);
    for turn in 0..repeats {
        let request = Request::new(exploit, FIXED_DATE, Duration::from_secs(1), Mode::Plain);
        let Verdict::Faulted(faults) = sandbox.call(request)?.verdict else {
            return Err("the exploit did not fault".into());
        };
        if step == "cold" {
            sandbox.stop();
        }
        if step.starts_with("armed anew") {
            sandbox.arm(&vec![faults[0].name; 1 + turn % 2]);
        }
        if step.ends_with("six checks") {
            (0..6).try_for_each(|_| sandbox.screen(request).map(drop))?;
        }
    }
    Ok(())
}

fn time_of_children() -> Result<Duration> {
    let status = fs::read_to_string("/proc/self/stat")?;
    Ok(TICK * status.split(' ').skip(15).take(2).flat_map(str::parse::<u32>).sum::<u32>())
}
