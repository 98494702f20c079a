//! `cargo run --profile sim -p cordon-sim -- sweep`

use std::io::Write;
use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, value_parser};
use cordon_sim::deadlines::{Run, Trouble, all_traitors, stream};
use cordon_sim::globe::{Conditions, Figure, Globe, Trial};
use cordon_sim::handover::{Restarts, outbreak_at_handover};
use cordon_sim::random_run::RandomRun;
use cordon_sim::sweep::{check, sweep};
use cordon_sim::{Broken, large_fleet};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Cordon's protocol in virtual time, under faults and liars that a seed chooses.
#[derive(Parser)]
enum CliCommand {
    /// Run many seeds, and list those that break a promise. RAYON_NUM_THREADS limits the cores.
    ///
    /// Seeds from 1000000000 on have limits so small that every queue fills. Those from 2000000000
    /// on take a checkpoint every few blocks. Those from 3000000000 on repeat all these with upgrades.
    /// Those from 6000000000 on repeat them again, with revocations, more liars and other hardships.
    /// From 12000000000 on replays can differ, and from 24000000000 on several builds are enrolled at once.
    /// From 48000000000 on the members may redraw.
    Sweep {
        #[command(flatten)]
        committee: Committee,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
    },
    /// Run one seed again, and print all that happens.
    Trace {
        #[command(flatten)]
        committee: Committee,
        #[arg(long)]
        seed: u64,
    },
    /// Time confirmation, enforcement and ordering under each kind of traitor and of trouble.
    Deadlines {
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// For each row.
        #[arg(long, default_value = "20")]
        seeds: NonZero<u64>,
        /// Only the rows whose names contain this.
        #[arg(long, default_value = "")]
        only: String,
    },
    /// Time an outbreak that meets a handover, with ten traitors in each committee.
    Handover {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value = "1000")]
        seeds: NonZero<u64>,
    },
    /// Check the promises in a large fleet, with ten traitors and many silent hosts.
    ///
    /// Each row is one run on one core. RAYON_NUM_THREADS limits how many are in memory at once.
    Fleet {
        #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(53..=100_000))]
        hosts: u32,
        /// Percentages of the ordinary hosts.
        #[arg(long, default_value = "0,50,90,99", value_delimiter = ',')]
        #[arg(value_parser = value_parser!(u8).range(..=100))]
        silent: Vec<u8>,
        /// Only the kinds of traitor whose names contain this.
        #[arg(long, default_value = "")]
        only: String,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Time outbreaks and recoveries in a fleet that spans the world, on all cores.
    Globe {
        #[command(flatten)]
        conditions: Conditions,
        /// They run on one fleet, in the order in which they are listed here.
        #[arg(long, default_value = "one,burst,region,attack,silence", value_delimiter = ',')]
        trials: Vec<Trial>,
    },
}

#[derive(clap::Args)]
struct Committee {
    /// 3f+1.
    #[arg(long, default_value_t = 4, value_parser = seats)]
    seats: u8,
}

fn seats(text: &str) -> Result<u8, &'static str> {
    let seats = text.parse().ok().filter(|seats| seats % 3 == 1 && (4..=127).contains(seats));
    seats.ok_or("give 3f+1 from 4 to 127, such as 4, 7 or 31")
}

fn main() -> ExitCode {
    let kept = match CliCommand::parse() {
        CliCommand::Sweep { committee, first, seeds } => {
            let totals = sweep(committee.seats, first..first.saturating_add(seeds));
            println!("{totals}");
            totals.failures.is_empty()
        }
        CliCommand::Trace { committee, seed } => {
            let mut random_run = RandomRun::new(committee.seats, seed);
            random_run.world.trace_to(Box::new(|line| drop(writeln!(std::io::stdout(), "{line}"))));
            let verdict = check(&mut random_run);
            writeln!(std::io::stdout(), "{verdict:?}").ok();
            verdict.is_ok()
        }
        CliCommand::Deadlines { first, seeds, only } => {
            deadlines(&(first..first.saturating_add(seeds.get())), &only)
        }
        CliCommand::Handover { first, seeds } => {
            let seeds = first..first.saturating_add(seeds.get());
            handover(&seeds, Restarts::None) & handover(&seeds, Restarts::Nominees)
        }
        CliCommand::Fleet { hosts, silent, only, seed } => fleet(hosts, &silent, &only, seed),
        CliCommand::Globe { conditions, trials } => {
            globe(conditions, trials).inspect_err(|broken| println!("{broken:?}")) == Ok(true)
        }
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Runs every seed. If one breaks a promise, prints that.
fn each<T: Send>(
    name: &str,
    seeds: &Range<u64>,
    run: impl Fn(u64) -> Result<T, Broken> + Sync,
) -> Option<Vec<T>> {
    let run = |seed| run(seed).map_err(|broken| format!("seed {seed}: {broken:?}"));
    let runs: Result<Vec<T>, _> = seeds.clone().into_par_iter().map(run).collect();
    runs.inspect_err(|how| println!("| {name} | {how} |")).ok()
}

/// The median and the worst in ms, and how many were over `limit` seconds.
fn spread(times: impl Iterator<Item = Duration>, limit: u64) -> (String, usize) {
    let mut times = Vec::from_iter(times);
    times.sort();
    let late = times.iter().filter(|&&time| time > Duration::from_secs(limit)).count();
    let [median, worst] = [times.len() / 2, times.len() - 1].map(|at| times[at].as_millis());
    let note = if late > 0 { format!("; {late} over {limit} s") } else { String::new() };
    (format!("{median}, {worst}{note}"), late)
}

fn handover(seeds: &Range<u64>, restarts: Restarts) -> bool {
    let name = format!("Restarted: {restarts:?}");
    let Some(runs) = each(&name, seeds, |seed| outbreak_at_handover(restarts, seed)) else {
        return false;
    };
    let [confirmed, ordered] = [0, 1].map(|at| spread(runs.iter().map(|run| run[at]), 1));
    println!("{name}. Median and worst ms: confirmed {}; ordered {}", confirmed.0, ordered.0);
    confirmed.1 == 0
}

/// Prints a Markdown table. Returns whether every detection was confirmed and enforced in time.
fn deadlines(seeds: &Range<u64>, only: &str) -> bool {
    println!(
        "| Trouble, traitors | Detections | Confirmed | Enforced | Ordered | Certificates a second | Handovers |"
    );
    let troubles = [
        (Trouble::None, 2),
        (Trouble::Stream(100), 2),
        (Trouble::Handovers, 2),
        (Trouble::OrderingStopped, 20),
    ];
    let mut kept = true;
    for (trouble, seconds) in troubles {
        for traitors in all_traitors() {
            let (name, lasts) =
                (format!("{trouble:?}, {traitors:?}"), Duration::from_secs(seconds));
            if name.contains(only) {
                let runs = each(&name, seeds, |seed| stream(traitors, trouble, lasts, seed));
                kept &= runs.is_some_and(|runs| row(&name, &runs));
            }
        }
    }
    kept
}

fn row(name: &str, runs: &[Run]) -> bool {
    let waits = || runs.iter().flat_map(|run| &run.waits);
    let confirmed = spread(waits().map(|waits| waits.confirmed), 1);
    let enforced = spread(waits().map(|waits| waits.enforced), 2);
    let ordered = spread(waits().map(|waits| waits.ordered), 1);
    let rate = runs
        .iter()
        .map(|run| run.certificates as f64 / run.lasted.as_secs_f64())
        .fold(0.0, f64::max);
    let (detections, handovers) =
        (waits().count(), runs.iter().map(|run| run.handovers).sum::<u64>());
    let times = [&confirmed, &enforced, &ordered].map(|cell| cell.0.as_str()).join(" | ");
    println!("| {name} | {detections} | {times} | {rate:.1} | {handovers} |");
    confirmed.1 + enforced.1 == 0
}

/// Prints a Markdown table, each row as its run ends. Returns whether there was a run, and all were in time.
fn fleet(hosts: u32, silent: &[u8], only: &str, seed: u64) -> bool {
    println!(
        "| Traitors | Silent | f+1 detectors: ms to confirmed, all enforce, all logs | Storm | Caught up |"
    );
    let traitors = all_traitors().filter(|it| format!("{it:?}").contains(only));
    let rows = traitors.flat_map(|traitors| silent.iter().map(move |&it| (traitors, it)));
    let row = |(traitors, silent)| {
        let run = large_fleet::run(hosts, silent, traitors, seed);
        let is_kept = run.as_ref().is_ok_and(large_fleet::Run::is_in_time);
        let cells = run.map_or_else(|broken| format!("{broken:?}"), |run| run.to_string());
        println!("| {traitors:?} | {silent}% | {cells} |{}", if is_kept { "" } else { " BROKEN" });
        is_kept
    };
    rows.par_bridge().map(row).reduce_with(|a, b| a && b).unwrap_or(false)
}

/// Prints a Markdown table, and the work behind it as a log. Returns whether every target was met.
fn globe(conditions: Conditions, mut trials: Vec<Trial>) -> Result<bool, Broken> {
    trials.sort();
    trials.dedup();
    let (began, mut is_met) = (std::time::Instant::now(), true);
    let log = move |now, work| eprintln!("{now:?}, after {:.0?}: {work:.1?}", began.elapsed());
    let mut globe = Globe::start(conditions, &trials, Box::new(log))?;
    println!("| Trial | Target, ms | Last host | Light | Confirmed | Median host | 99.9% |");
    for trial in trials {
        for Figure { what, took, target, outbreak } in globe.run(trial)? {
            let more = outbreak.map(|it| [it.floor, it.confirmed, it.median, it.nearly_all]);
            let times = [target, took].into_iter().chain(more.into_iter().flatten());
            let cells = Vec::from_iter(times.map(|it| it.as_millis().to_string())).join(" | ");
            println!("| {what} | {cells} |{}", if took <= target { "" } else { " LATE" });
            is_met &= took <= target;
        }
    }
    // Freeing every host takes longer than leaving that to the system.
    std::mem::forget(globe);
    Ok(is_met)
}
