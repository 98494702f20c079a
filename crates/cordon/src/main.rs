//! The `cordon` command line. Each subcommand lives in the crate that does its work.

mod local;

use anyhow::Context;
use clap::{CommandFactory, Parser};

/// One caught exploit protects a whole fleet.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run one host
    Agent(Agent),
    /// Start, build and try out a service to protect
    #[command(subcommand)]
    Service(cordon_sandbox::cli::Command),
    #[command(flatten)]
    Operator(cordon_operator::cli::Command),
    /// Make this host's guard let something pass, with no quorum. Prints what is in force
    Override(local::Override),
    #[command(flatten)]
    Front(cordon_front::Command),
    /// Print a shell's completions
    Completions { shell: clap_complete::Shell },
    /// Write the manual's pages into a folder
    #[command(hide = true)]
    Manual { dir: std::path::PathBuf },
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(cordon_lab::Command),
}

#[derive(clap::Args)]
struct Agent {
    /// The host's TOML file
    #[arg(long, value_name = "FILE")]
    config: std::path::PathBuf,
    /// Take delays, faults and lies from the lab in this folder
    #[cfg(feature = "lab")]
    #[arg(long, value_name = "DIR")]
    lab: Option<std::path::PathBuf>,
}

impl Agent {
    fn run(self) -> anyhow::Result<()> {
        let config = cordon_agent::Config::load(&self.config)?;
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.lab {
            return cordon_agent::run(&config, cordon_lab::hooks(&config, dir)?);
        }
        cordon_agent::run(&config, cordon_agent::Hooks::default())
    }
}

fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Agent(agent) => agent.run(),
        Command::Operator(command) => cordon_operator::cli::run(command),
        Command::Override(command) => command.run(),
        Command::Front(command) => {
            cordon_agent::start_logging();
            cordon_front::run(command)
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "cordon", &mut script);
            Ok(std::io::Write::write_all(&mut std::io::stdout(), &script)?)
        }
        Command::Manual { dir } => clap_mangen::generate_to(Cli::command(), &dir)
            .with_context(|| format!("cannot write in {}; make that folder", dir.display())),
        Command::Service(command) => cordon_sandbox::cli::run(command),
        #[cfg(feature = "lab")]
        Command::Lab(command) => std::process::exit(command.run()),
    }
}
