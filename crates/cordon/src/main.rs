//! The `cordon` command line. Each subcommand lives in the crate that does its work.

use clap::Parser;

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
        Command::Service(command) => cordon_sandbox::cli::run(command),
        #[cfg(feature = "lab")]
        Command::Lab(command) => std::process::exit(command.run()),
    }
}
