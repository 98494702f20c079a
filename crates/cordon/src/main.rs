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
    Agent {
        /// The host's TOML file
        #[arg(long, value_name = "FILE")]
        config: std::path::PathBuf,
    },
    /// Start, build and try out a service to protect
    #[command(subcommand)]
    Service(cordon_sandbox::cli::Command),
}

fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Agent { config } => {
            cordon_agent::run(&cordon_agent::Config::load(&config)?, cordon_agent::Hooks::default())
        }
        Command::Service(command) => cordon_sandbox::cli::run(command),
    }
}
