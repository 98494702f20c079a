//! `cargo run --profile sim -p cordon-sim -- sweep`

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;
use cordon_sim::chaos::Chaos;
use cordon_sim::sweep::{judge, sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Cordon's protocol in virtual time, under faults and liars that a seed chooses.
#[derive(Parser)]
enum Command {
    /// Run many seeds, and list those that break a promise. RAYON_NUM_THREADS limits the cores.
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
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
