//! The lab: it starts fleets of real `cordon agent` processes, injects faults and attacks, and checks
//! whether Cordon's promises held. `docs/lab.md` is the user's guide.
//!
//! A run goes through these modules, in order:
//!
//! | Module | Purpose |
//! |---|---|
//! | `scenario` | Parses the file that says what happens when |
//! | `inputs` | Builds the services, and makes the attacks and legitimate requests |
//! | `fleet` | Creates the hosts' keys and configuration, and starts and stops their processes |
//! | `run` | Carries out the scenario, calling the hosts through their ordinary `api` |
//! | `history` | Defines the record of every request, reply and fault |
//! | `facts`, `checker` | Index the history, and check it against each promise |
//! | `breakdown` | Finds where each outbreak's time went, and the least that it could have taken |
//! | `outcome`, `report` | Present the findings as `result.json`, a summary and `report.html` |
//!
//! `turnover` is a separate test, which replaces every host of a fleet. Three modules run inside
//! the hosts and not in the lab's own process: `wire` applies the network conditions, `trace` notes
//! how signatures arrive, and `liar_environment` tells liars what they know.

mod api;
mod breakdown;
mod checker;
mod cli;
mod facts;
mod fleet;
mod history;
mod inputs;
mod liar_environment;
mod outcome;
mod report;
mod run;
mod scenario;
mod trace;
mod turnover;
mod wire;

use std::time::SystemTime;

use anyhow::{Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};

pub use cli::CliCommand;
pub use wire::hooks;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// This machine's wall clock, in the unit that hosts report their times in.
fn wall_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

/// Runs the lab's tasks on only a few threads, so that the lab cannot crowd out the hosts.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    // Raise the priority. Among thousands of busy hosts the lab would otherwise be seconds late
    // with its faults and detections, which makes a scenario gentler than it says. Only root may do
    // this, and `lab_late_ms` shows the effect. Hosts do not keep the priority.
    let _ = rustix::process::nice(-20);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads((cores() / 8).clamp(2, 4)).enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Runs blocking work in a task. The runtime may shut down meanwhile, and the task's next timer would then panic.
/// So it yields, and is dropped.
async fn blocking<T>(work: impl FnOnce() -> T) -> T {
    let outcome = tokio::task::block_in_place(work);
    tokio::task::yield_now().await;
    outcome
}

/// Waits for Ctrl-C or SIGTERM.
async fn interrupted() -> anyhow::Error {
    match (signal(SignalKind::interrupt()), signal(SignalKind::terminate())) {
        (Ok(mut interrupt), Ok(mut terminate)) => {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            anyhow!("interrupted; every host has been ended")
        }
        (Err(error), _) | (_, Err(error)) => error.into(),
    }
}
