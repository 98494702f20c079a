//! The operator's subcommands.

use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cordon_ledger::{LogIndex, Order};
use serde::Serialize;

use crate::Session;
use crate::audit::{Export, audit_export};
use crate::file::Format;
use crate::orders::Proposal;

#[derive(clap::Args)]
pub struct Fleet {
    /// The operator's TOML file
    #[arg(long, value_name = "FILE", default_value = "operator.toml")]
    config: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show who is current, who lags, and whether the committee can confirm
    Status(Fleet),
    /// Verify the whole log, and replay its evidence
    Audit {
        /// Audit this export, with no fleet and no key
        #[arg(long, value_name = "FILE", conflicts_with = "export")]
        offline: Option<PathBuf>,
        /// Also write the log and its evidence here. The file holds captured inputs
        #[arg(long, value_name = "FILE")]
        export: Option<PathBuf>,
        #[command(flatten)]
        fleet: Fleet,
    },
    /// Lift a signature on every host, and bar it from being certified again
    Revoke {
        /// The signature's entry in the log
        index: u64,
        #[command(flatten)]
        fleet: Fleet,
    },
    /// Add your seal to another operator's order
    Approve {
        order: PathBuf,
        #[command(flatten)]
        fleet: Fleet,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Status(fleet) => fleet.print(&Session::open(&fleet.config)?.status()),
        Command::Audit { offline, export, fleet } => {
            let audit = match offline {
                Some(file) => audit_export(Export::load(&file)?)?,
                None => crate::audit(&fleet.config, export.as_deref())?,
            };
            fleet.print(&audit)?;
            ensure!(audit.ok, "the audit failed");
            Ok(())
        }
        Command::Revoke { index, fleet } => {
            fleet.print(&Session::connect(&fleet.config)?.order(Order::Revoke(LogIndex(index)))?)
        }
        Command::Approve { order, fleet } => {
            fleet.print(&Session::connect(&fleet.config)?.approve(Proposal::load(&order)?, &order)?)
        }
    }
}

impl Fleet {
    fn print(&self, view: &(impl Serialize + Display)) -> Result<()> {
        let text = if self.json { serde_json::to_string(view)? + "\n" } else { view.to_string() };
        Ok(std::io::stdout().write_all(text.as_bytes())?)
    }
}
