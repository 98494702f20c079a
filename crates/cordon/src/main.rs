//! The `cordon` command line. Each subcommand lives in the crate that does its work.

use clap::Parser;

/// One caught exploit protects a whole fleet.
#[derive(Parser)]
#[command(version)]
struct Cli {}

fn main() {
    Cli::parse();
}
