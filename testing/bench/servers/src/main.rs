//! Measures what protection costs nginx and Redis. Run `build`, beside this crate's manifest, first.
//!
//! Each round starts every setup afresh and measures it, with another draw of signatures. The server has
//! one core to itself, and every reply is checked.

mod agent;
mod load;
mod proxy;
mod server;
mod signatures;
mod traffic;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::load::Load;
use crate::proxy::Proxy;
use crate::server::{Server, Setup};
use crate::signatures::Replayer;
use crate::traffic::Service;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/servers")]
    work: PathBuf,
    #[arg(long, default_value = "target/release/cordon")]
    cordon: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "nginx,redis")]
    servers: Vec<Service>,
    /// The first is the one that the others are compared with. By default, all
    #[arg(long, value_delimiter = ',')]
    setups: Vec<Setup>,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    rounds: u64,
    /// The seed of the first round's signatures and traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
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
}

/// One server's measurements.
struct Bench<'a> {
    options: &'a Options,
    service: Service,
    folder: PathBuf,
    replayer: Replayer,
    samples: BTreeMap<Setup, Vec<Sample>>,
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

impl Bench<'_> {
    fn measure(&mut self, load: &Load, setup: Setup, seed: u64) -> Result<()> {
        let Options { cordon, seconds, pipeline, .. } = self.options;
        let (dormant, armed) = (self.replayer.table(None), self.replayer.table(Some(seed)));
        let has_signatures = matches!(setup, Setup::Signatures | Setup::NoHook);
        // Objects that are older than the signatures are laid out differently, so the rounds take turns.
        let first = if has_signatures && seed.is_multiple_of(2) { &armed } else { &dormant };
        let mut server = Server::start(cordon, &self.folder, self.service, setup, first)?;
        load.isolate(server.pid())?;
        load.fill(self.service)?;
        if has_signatures && first == &dormant {
            server.arm(&armed)?;
        }
        let proxy =
            (setup == Setup::Proxy).then(|| Proxy::start(cordon, &self.folder, self.service));
        let proxy = proxy.transpose()?;
        let port = if proxy.is_some() { proxy::PORT } else { self.service.port() };
        let pids = Vec::from_iter(proxy.iter().flat_map(Proxy::pids).chain([server.pid()]));
        let total = |of: fn(u32) -> Result<f64>| pids.iter().copied().map(of).sum::<Result<f64>>();
        let run = |seed, seconds| load.run(self.service, port, seed, *pipeline, seconds);

        run(!seed, seconds / 3.0)?;
        let (began, cpu_before) = (Instant::now(), total(server::cpu_us)?);
        let latencies = run(seed, *seconds)?;
        let requests = (latencies.len() * pipeline) as f64;
        self.samples.entry(setup).or_default().push(Sample {
            per_second: requests / began.elapsed().as_secs_f64(),
            cpu_us: (total(server::cpu_us)? - cpu_before) / requests,
            p99_ms: quantile(latencies.into_iter().map(milliseconds), 0.99),
            memory_mb: total(server::peak_memory_mb)?,
        });
        if setup == Setup::Dormant {
            // A server arms itself before it handles its next input.
            let began = Instant::now();
            server.arm(&armed)?;
            load.ask_once(self.service)?;
            self.arming_ms.push(milliseconds(began.elapsed()));
        }
        Ok(())
    }

    fn report(&self, table: &mut String) -> Result<()> {
        let name = self.service.name();
        writeln!(table, "{name:10}   req/s  share (range)     CPU us  p99 ms  peak MB")?;
        let baseline = &self.samples[&self.options.setups[0]];
        for (setup, samples) in &self.samples {
            let median = |of: fn(&Sample) -> f64| quantile(samples.iter().map(of), 0.5);
            let shares =
                samples.iter().zip(baseline).map(|(it, base)| it.per_second / base.per_second);
            let [share, least, most] = [0.5, 0.0, 1.0].map(|at| quantile(shares.clone(), at));
            writeln!(
                table,
                "{:10} {:7.0}  {share:.2} ({least:.2}-{most:.2}) {:8.2} {:7.2} {:8.1}",
                format!("{setup:?}"),
                median(|it| it.per_second),
                median(|it| it.cpu_us),
                median(|it| it.p99_ms),
                quantile(samples.iter().map(|it| it.memory_mb), 1.0),
            )?;
        }
        let [arming, worst] = [0.5, 1.0].map(|at| quantile(self.arming_ms.clone(), at));
        let replays =
            self.replayer.time_benign_replays(self.options.rounds)?.into_iter().map(milliseconds);
        let [replay, p99] = [0.5, 0.99].map(|at| quantile(replays.clone(), at));
        write!(table, "arming {arming:.1} ms, worst {worst:.1}; ")?;
        Ok(writeln!(table, "warm replay {replay:.1} ms, p99 {p99:.1}")?)
    }
}

fn main() -> Result<()> {
    let mut options = Options::parse();
    options.cordon = options.cordon.canonicalize()?;
    if options.setups.is_empty() {
        options.setups = Setup::value_variants().to_vec();
    }
    let (load, mut table) = (Load::new()?, String::new());
    for &service in &options.servers {
        let folder = options.work.canonicalize()?.join(service.name());
        let (replayer, samples) = (Replayer::new(&folder, service)?, BTreeMap::new());
        let mut bench =
            Bench { options: &options, service, folder, replayer, samples, arming_ms: Vec::new() };
        for seed in options.seed..options.seed + options.rounds {
            for &setup in &options.setups {
                if setup != Setup::NoHook || service.has_hook() {
                    bench.measure(&load, setup, seed)?;
                }
            }
        }
        bench.report(&mut table)?;
    }
    println!("{table}Medians of {} rounds. nginx ships with no hook.", options.rounds);
    Ok(())
}
