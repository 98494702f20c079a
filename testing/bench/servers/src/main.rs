//! Measures what protection costs five real servers. Run `build`, beside this crate's manifest, first.
//!
//! Each round starts every setup afresh, with another draw of signatures. The servers take turns on one core, and
//! every reply is checked.

mod agent;
mod load;
mod server;
mod service;
mod signatures;
mod traffic;

use std::fmt::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::load::Load;
use crate::server::{Server, Setup};
use crate::service::Service;
use crate::signatures::Replayer;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/servers")]
    work: PathBuf,
    #[arg(long, default_value = "target/release/cordon")]
    cordon: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "nginx,redis")]
    servers: Vec<Service>,
    /// The first is the one that the others are compared with. By default, all that have not just one signature
    #[arg(long, value_delimiter = ',')]
    setups: Vec<Setup>,
    /// Other protected builds in each server's folder, to measure in the same turns
    #[arg(long, value_delimiter = ',')]
    rivals: Vec<String>,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    rounds: u64,
    /// The seed of the first round's signatures and traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many benign requests to replay and time in each round
    #[arg(long, default_value_t = 100)]
    replays: usize,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// How many requests each client sends at a time
    #[arg(long, default_value_t = 1)]
    pipeline: usize,
}

struct Sample {
    per_second: f64,
    cpu_us: f64,
    p99_ms: f64,
    memory_mb: f64,
    was_slowed: bool,
}

/// One server's measurements.
struct Bench<'a> {
    options: &'a Options,
    service: Service,
    folder: PathBuf,
    replayer: Replayer,
    rows: Vec<Row<'a>>,
}

struct Row<'a> {
    setup: Setup,
    rival: Option<&'a str>,
    /// The planted bug that is signed.
    bug: Option<String>,
    samples: Vec<Sample>,
    arming_ms: Vec<f64>,
}

fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let at = (values.len() as f64 * share) as usize;
    values.get(at).or(values.last()).copied().unwrap_or(f64::NAN)
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

impl<'a> Bench<'a> {
    fn new(options: &'a Options, service: Service) -> Result<Self> {
        let folder = options.work.canonicalize()?.join(service.profile().name);
        let (replayer, mut rows) = (Replayer::new(&folder, service)?, Vec::new());
        for &setup in
            options.setups.iter().filter(|it| **it != Setup::NoHook || service.profile().has_hook)
        {
            let has_rivals = setup.variant() == "protected";
            let rivals = options.rivals.iter().filter(|_| has_rivals).map(|name| Some(&**name));
            let bugs = match setup {
                Setup::Planted => Vec::from_iter(replayer.bugs().map(Some)),
                _ => vec![None],
            };
            for bug in bugs {
                for rival in [None].into_iter().chain(rivals.clone()) {
                    let (bug, samples, arming_ms) = (bug.clone(), Vec::new(), Vec::new());
                    rows.push(Row { setup, rival, bug, samples, arming_ms });
                }
            }
        }
        Ok(Self { options, service, replayer, folder, rows })
    }

    fn start(&self, load: &Load, row: &Row, seed: u64) -> Result<Server> {
        let (cordon, service, setup) = (&self.options.cordon, self.service, row.setup);
        let table = self.replayer.table(setup, row.bug.as_deref(), seed);
        let has_signatures = !table.certified.is_empty();
        // Objects that are older than the signatures are laid out differently, so the rounds take turns.
        let starts_armed = has_signatures && seed.is_multiple_of(2);
        let first = if starts_armed { table.clone() } else { self.replayer.empty_table() };
        let variant = row.rival.unwrap_or(setup.variant());
        let mut server = Server::start(cordon, &self.folder, service, setup, variant, &first)?;
        load.fill(service, server.port)?;
        load.isolate(server.pid());
        if has_signatures && !starts_armed {
            server.arm(&table)?;
        }
        Ok(server)
    }

    fn measure(&mut self, load: &Load, seed: u64) -> Result<()> {
        let (service, pipeline) = (self.service, self.options.pipeline);
        let all = self.rows.iter().map(|row| self.start(load, row, seed));
        let mut all = all.collect::<Result<Vec<_>>>()?;
        let ports = Vec::from_iter(all.iter().map(|it| it.port));
        let turns = (self.options.seconds / load::TURN.as_secs_f64()).ceil() as usize;

        load.run(service, &ports, !seed, pipeline, turns.div_ceil(3))?;
        let before = all.iter().map(|it| server::cpu_us(it.pid())).collect::<Vec<_>>();
        let latencies = load.run(service, &ports, seed, pipeline, turns)?;
        for (at, latencies) in latencies.into_iter().enumerate() {
            let requests = (latencies.len() * pipeline) as f64;
            self.rows[at].samples.push(Sample {
                per_second: requests / (turns as f64 * load::TURN.as_secs_f64()),
                cpu_us: (server::cpu_us(all[at].pid()) - before[at]) / requests,
                p99_ms: quantile(latencies.into_iter().map(milliseconds), 0.99),
                memory_mb: server::peak_memory_mb(all[at].pid()),
                was_slowed: all[at].was_slowed()?,
            });
        }
        let armed = self.replayer.table(Setup::Signatures, None, seed);
        for (row, server) in self.rows.iter_mut().zip(&mut all) {
            if row.setup == Setup::Dormant {
                // A server arms itself before it handles its next input.
                let began = Instant::now();
                server.arm(&armed)?;
                load.ask_once(service, server.port)?;
                row.arming_ms.push(milliseconds(began.elapsed()));
            }
        }
        Ok(())
    }

    fn report(&self, table: &mut String) -> Result<()> {
        let name = self.service.profile().name;
        writeln!(
            table,
            "{name:32}   req/s  share (range)     CPU us  share (range)     p99 ms  peak MB  alert"
        )?;
        for Row { setup, rival, bug, samples, arming_ms } in &self.rows {
            let median = |of: fn(&Sample) -> f64| quantile(samples.iter().map(of), 0.5);
            let share = |of: fn(&Sample) -> f64| {
                let shares =
                    samples.iter().zip(&self.rows[0].samples).map(|(it, base)| of(it) / of(base));
                let [share, least, most] = [0.5, 0.0, 1.0].map(|at| quantile(shares.clone(), at));
                format!("{share:.2} ({least:.2}-{most:.2})")
            };
            write!(
                table,
                "{:32} {:7.0}  {} {:7.2}  {} {:7.2} {:8.1} {:6}",
                format!(
                    "{} {}",
                    bug.clone().unwrap_or(format!("{setup:?}")),
                    rival.unwrap_or_default()
                ),
                median(|it| it.per_second),
                share(|it| it.per_second),
                median(|it| it.cpu_us),
                share(|it| it.cpu_us.recip()),
                median(|it| it.p99_ms),
                quantile(samples.iter().map(|it| it.memory_mb), 1.0),
                samples.iter().filter(|it| it.was_slowed).count(),
            )?;
            if !arming_ms.is_empty() {
                let [arming, worst] = [0.5, 1.0].map(|at| quantile(arming_ms.clone(), at));
                write!(table, "  arming {arming:.1} ms, worst {worst:.1}")?;
            }
            writeln!(table)?;
        }
        let replays = self
            .replayer
            .time_benign_replays(self.options.replays * self.options.rounds as usize)?
            .into_iter()
            .map(milliseconds);
        let [replay, p99] = [0.5, 0.99].map(|at| quantile(replays.clone(), at));
        Ok(writeln!(table, "warm replay {replay:.1} ms, p99 {p99:.1}")?)
    }
}

fn main() -> Result<()> {
    let mut options = Options::parse();
    options.cordon = options.cordon.canonicalize()?;
    if options.setups.is_empty() {
        let is_usual = |it: &&Setup| !matches!(it, Setup::Patched | Setup::Planted | Setup::Drawn);
        options.setups = Setup::value_variants().iter().filter(is_usual).copied().collect();
    }
    let (load, mut table) = (Load::new()?, String::new());
    for &service in &options.servers {
        let mut bench = Bench::new(&options, service)?;
        for seed in options.seed..options.seed + options.rounds {
            bench.measure(&load, seed)?;
        }
        bench.report(&mut table)?;
    }
    println!(
        "{table}Medians of {} rounds. `alert` counts those in which a server said that it was not quiet.",
        options.rounds
    );
    Ok(())
}
