//! The lab's commands.

use std::path::PathBuf;

use anyhow::Result;

use crate::scenario::{Action, Amount, Overrides, Scenario};
use crate::{fleet, inputs, run, turnover};

const BENCH_HOSTS: u32 = 2000;

#[derive(clap::Subcommand)]
pub enum CliCommand {
    /// Release a synthetic worm on a fleet on this machine, and measure the defense
    Demo(Fixed),
    /// Time attacks on real servers until every host and server is protected, and print the worst last
    Bench {
        #[arg(value_enum, default_value = "depot")]
        benchmark: Benchmark,
        #[command(flatten)]
        fixed: Fixed,
    },
    /// Run fleets of real hosts, harm them, and check the promises
    #[command(subcommand)]
    Lab(Lab),
}

#[derive(clap::Subcommand)]
pub enum Lab {
    /// Start a fleet on this machine, and leave it running
    Up(fleet::Up),
    /// End every host of a fleet
    Down {
        /// The fleet's folder
        #[arg(long)]
        dir: PathBuf,
    },
    /// Run a scenario. Exit 0: no promise broke; 1: one broke; 2: the run could not be made
    Run {
        #[arg(value_name = "SCENARIO.toml")]
        scenario: PathBuf,
        #[command(flatten)]
        overrides: Overrides,
        #[command(flatten)]
        options: run::Options,
    },
    /// Make copies of services that machines with no compiler can use, through `--packed`
    Pack {
        /// A service's folder, or the name of a built-in one
        #[arg(value_name = "SERVICE", required = true)]
        services: Vec<PathBuf>,
        /// Each copy goes in a folder here, under its service's name
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Replace every host of a fleet several times, amid outbreaks, crashes and traitors. Exits as `run` does
    Turnover(turnover::Options),
    /// Join the histories of a run's machines, or take one as it is, and check it
    Merge {
        /// The runs' `--out` folders
        #[arg(value_name = "DIR", required = true)]
        folders: Vec<PathBuf>,
        /// Where result.json, history.jsonl and report.html go
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Benchmark {
    /// The four bugs of a small server that is built in
    Depot,
    /// The 17 bugs of nginx, Redis and OpenSSL, which `--packed` must supply
    Servers,
    /// Twenty small inputs that are handed to agents, so that only the fleet is timed
    Fleet,
}

/// A scenario that is built in.
#[derive(clap::Args)]
pub struct Fixed {
    #[command(flatten)]
    overrides: Overrides,
    /// Where result.json, history.jsonl and report.html go [default: out/NAME]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl CliCommand {
    /// Returns the exit code.
    pub fn run(self) -> i32 {
        match self.held() {
            Ok(true) => 0,
            Ok(false) => 1,
            Err(error) => {
                eprintln!("error: {error:#}");
                2
            }
        }
    }

    fn held(self) -> Result<bool> {
        match self {
            Self::Demo(mut demo) => {
                demo.overrides.hosts.get_or_insert_with(default_demo_hosts);
                let mut scenario = demo.parse("demo", include_str!("../../scenarios/demo.toml"))?;
                fit_worm(&mut scenario);
                demo.run(scenario)
            }
            Self::Bench { benchmark, mut fixed } => {
                fixed.overrides.hosts.get_or_insert(BENCH_HOSTS);
                let text = match benchmark {
                    Benchmark::Depot => include_str!("../../scenarios/real-depot.toml"),
                    Benchmark::Servers => include_str!("../../scenarios/real-servers.toml"),
                    Benchmark::Fleet => include_str!("../../scenarios/bench.toml"),
                };
                fixed.run(fixed.parse("bench", text)?)
            }
            Self::Lab(Lab::Up(up)) => fleet::up(up).map(|()| true),
            Self::Lab(Lab::Down { dir }) => fleet::down(&dir).map(|()| true),
            Self::Lab(Lab::Run { scenario, overrides, options }) => {
                run::run(Scenario::load(&scenario, overrides)?, &options)
            }
            Self::Lab(Lab::Pack { services, out }) => inputs::pack(&services, &out).map(|()| true),
            Self::Lab(Lab::Turnover(options)) => turnover::run(&options),
            Self::Lab(Lab::Merge { folders, out }) => run::merge(&folders, &out),
        }
    }
}

impl Fixed {
    fn parse(&self, name: &str, text: &str) -> Result<Scenario> {
        Scenario::parse(name, text, self.overrides.clone())
    }

    fn run(&self, scenario: Scenario) -> Result<bool> {
        let out = self.out.clone().unwrap_or_else(|| PathBuf::from("out").join(&scenario.name));
        run::run(scenario, &run::Options { out, ..Default::default() })
    }
}

/// Adapts the demo's worm to the fleet's size. With one detector in 25, a worm infects about 25
/// hosts before it is detected, whatever the size. In a small fleet, those and the first victims
/// would include over a third of the committee, and nothing could be confirmed. A small fleet
/// therefore gets more detectors and fewer first victims.
fn fit_worm(scenario: &mut Scenario) {
    const DETECTORS_MIN: u32 = 25;
    const HOSTS_PER_FIRST_VICTIM: u32 = 12;
    let hosts = scenario.hosts;
    for step in &mut scenario.steps {
        if let Action::Worm(worm) = &mut step.action {
            let [infected, detectors] =
                [worm.infected, worm.detectors].map(|n| n.of(hosts, 0) as u32);
            worm.infected = Amount::Count(infected.min(hosts / HOSTS_PER_FIRST_VICTIM));
            worm.detectors = Amount::Count(detectors.max(DETECTORS_MIN));
        }
    }
}

/// 2,000 hosts on 32 cores, and fewer where cores or memory are short.
fn default_demo_hosts() -> u32 {
    const MEGABYTES_PER_HOST: u64 = 8;
    let cores = crate::cores() as u64;
    let memory = nix::sys::sysinfo::sysinfo().map_or(u64::MAX, |info| info.ram_total() >> 20);
    (cores * 2000 / 32).min(memory / MEGABYTES_PER_HOST).clamp(100, 2000) as u32
}
