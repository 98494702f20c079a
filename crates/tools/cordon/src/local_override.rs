//! `cordon override`: makes one host's guard allow what the log blocks. It needs no other host, so
//! it works while the committee is down.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cordon_agent::{Config, Overrides};
use cordon_ledger::LogIndex;

#[derive(clap::Args)]
pub struct Override {
    /// The host's TOML file
    #[arg(long, value_name = "FILE", default_value = "/etc/cordon/agent.toml")]
    config: PathBuf,
    /// Allow the requests that this signature blocks
    #[arg(long, value_name = "INDEX")]
    entry: Vec<u64>,
    /// Allow every request to this service
    #[arg(long, value_name = "NAME")]
    service: Vec<String>,
    /// Allow every request
    #[arg(long)]
    everything: bool,
    /// First drop the override that is in force
    #[arg(long)]
    clear: bool,
}

impl Override {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        // Two commands at once would otherwise each save the file without the other's change.
        let lock = File::open(&config.keys).and_then(|folder| folder.lock().map(|()| folder));
        let _lock = lock.with_context(|| {
            format!(
                "cannot lock {}; run this as root or as the agent's user",
                config.keys.display()
            )
        })?;
        let mut overrides =
            if self.clear { Overrides::default() } else { Overrides::load(&config)? };
        overrides.entries.extend(self.entry.into_iter().map(LogIndex));
        overrides.services.extend(self.service);
        overrides.everything |= self.everything;
        overrides.save(&config)?;
        let in_force = cordon_proxy::reload(&config.api);
        println!(
            "{}",
            in_force.context("the override is saved, and holds from the agent's next start")?
        );
        Ok(())
    }
}
