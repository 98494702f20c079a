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
    /// Start, build and try out a service to protect
    #[command(subcommand)]
    Service(cordon_sandbox::cli::Command),
}

fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Service(command) => cordon_sandbox::cli::run(command),
    }
}
