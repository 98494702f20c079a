//! `cargo run --profile sim -p cordon-sim -- sweep`

use std::io::Write;
use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use cordon_sim::Broken;
use cordon_sim::chaos::Chaos;
use cordon_sim::handover::{Restarts, outbreak_at_handover};
use cordon_sim::pressure::{
    TRAITORS, Traitors, Worst, bugs_at_once, spaced_stream, straddled, stream,
};
use cordon_sim::sweep::{judge, sweep};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Cordon's protocol in virtual time, under faults and liars that a seed chooses.
#[derive(Parser)]
enum Command {
    /// Run many seeds, and list those that break a promise. RAYON_NUM_THREADS limits the cores.
    ///
    /// Seeds from 1000000000 on have a crowded fleet, whose blocks are spaced.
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
    /// Time confirmation under ten bad leaders who release true bugs ever faster.
    Pressure {
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// For each kind of traitor and each rate.
        #[arg(long, default_value_t = 2)]
        seeds: u64,
        /// How long each stream lasts, in virtual seconds.
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Bugs a second.
        #[arg(long, value_delimiter = ',', default_value = "2,20,200")]
        rates: Vec<NonZero<u32>>,
        /// Space the blocks of each stream as far apart as they can be.
        #[arg(long)]
        spaced: bool,
    },
    /// Time catches while ten traitors spend true bugs on every round. Some will be late.
    Straddle {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value = "100")]
        seeds: NonZero<u64>,
    },
    /// Time an outbreak that meets a handover, with ten traitors in each committee.
    Handover {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value = "1000")]
        seeds: NonZero<u64>,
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
    let kept = match Command::parse() {
        Command::Sweep { committee, first, seeds } => {
            let totals = sweep(committee.seats, first..first.saturating_add(seeds));
            println!("{totals}");
            totals.failures.is_empty()
        }
        Command::Trace { committee, seed } => {
            let mut chaos = Chaos::new(committee.seats, seed);
            chaos.world.trace_to(Box::new(|line| drop(writeln!(std::io::stdout(), "{line}"))));
            let verdict = judge(&mut chaos);
            writeln!(std::io::stdout(), "{verdict:?}").ok();
            verdict.is_ok()
        }
        Command::Pressure { first, seeds, seconds, rates, spaced } => {
            println!("The slowest confirmation in ms (and the highest round), under {TRAITORS:?}");
            let lasts = Duration::from_secs(seconds);
            let seeds = first..first.saturating_add(seeds);
            let stream = if spaced { spaced_stream } else { stream };
            let mut kept =
                row("20 at once", &seeds, |traitors, seed| bugs_at_once(traitors, 20, seed));
            for rate in rates {
                let run = |traitors, seed| stream(traitors, rate.get(), lasts, seed);
                kept &= row(&format!("{rate} a second"), &seeds, run);
            }
            kept
        }
        Command::Handover { first, seeds } => {
            let seeds = first..first.saturating_add(seeds.get());
            let run = |restarts| move |seed| Ok(vec![outbreak_at_handover(restarts, seed)?]);
            tail("Nobody restarted", &seeds, run(Restarts::None))
                & tail("Nominees restarted", &seeds, run(Restarts::Nominees))
        }
        Command::Straddle { first, seeds } => {
            let seeds = first..first.saturating_add(seeds.get());
            tail("Not spaced", &seeds, |seed| straddled(false, seed))
                & tail("Spaced", &seeds, |seed| straddled(true, seed))
        }
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Prints how long confirmation took. Returns whether it always met its deadline.
fn tail(
    name: &str,
    seeds: &Range<u64>,
    run: impl Fn(u64) -> Result<Vec<Duration>, Broken> + Sync,
) -> bool {
    let run = |seed| match run(seed) {
        Ok(waits) => Ok(waits.iter().map(|wait| (wait.as_millis(), seed)).collect()),
        Err(broken) => Err(format!("seed {seed}: {broken:?}")),
    };
    let runs: Result<Vec<Vec<_>>, _> = seeds.clone().into_par_iter().map(run).collect();
    let Ok(runs) = runs.inspect_err(|how| println!("{name}: {how}")) else { return false };
    let mut times = runs.concat();
    times.sort();
    let at = |percent| times[(times.len() - 1) * percent / 100];
    let ((median, _), (p99, _), (worst, seed)) = (at(50), at(99), at(100));
    let late = times.iter().filter(|time| time.0 > 1000).count();
    let all = times.len();
    println!(
        "{name}: median {median} ms, p99 {p99}, worst {worst} (seed {seed}), {late} of {all} late"
    );
    late == 0
}

/// Prints a row of a Markdown table. A missed deadline is a result, and anything else a failure.
fn row(
    name: &str,
    seeds: &Range<u64>,
    run: impl Fn(Traitors, u64) -> Result<Worst, Broken> + Sync,
) -> bool {
    let cell = |traitors| {
        let runs = seeds.clone().into_par_iter().map(|seed| run(traitors, seed));
        let runs = runs.collect::<Result<Vec<_>, Broken>>()?;
        let confirmed = runs.iter().map(|run| run.confirmed).max().unwrap_or_default();
        let round = runs.iter().map(|run| run.round).max().unwrap_or_default();
        Ok(format!("{} ({round})", confirmed.as_millis()))
    };
    let cells: Result<Vec<_>, Broken> = TRAITORS.into_par_iter().map(cell).collect();
    match &cells {
        Ok(cells) => println!("| {name} | {} |", cells.join(" | ")),
        Err(broken) => println!("| {name} | {broken:?} |"),
    }
    cells.is_ok()
}
