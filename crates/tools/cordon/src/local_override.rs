//! `cordon override`: makes one host's guard allow what the log blocks. It needs no other host, so
//! it works while the committee is down.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cordon_agent::{Config, Guarded, Overrides};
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
    /// Accept an entry or a service that this host's log does not have yet
    #[arg(long)]
    force: bool,
}

impl Override {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let has_names = !self.entry.is_empty() || !self.service.is_empty();
        let must_check = has_names && !self.force;
        // An agent that is down cannot check the names. The override must be there when it starts.
        let guarded = must_check.then(|| cordon_client::guarded::<Guarded>(&config.api));
        let known = guarded.as_ref().and_then(|it| it.as_ref().ok());
        if let Some(guarded) = known {
            self.check_names(guarded)?;
        }
        // Two commands at once would otherwise each save the file without the other's change.
        let lock = File::open(&config.keys).and_then(|folder| folder.lock().map(|()| folder));
        let lock = lock.with_context(|| {
            format!(
                "cannot lock {}; run this as root or as the agent's user",
                config.keys.display()
            )
        })?;
        let mut overrides =
            if self.clear { Overrides::default() } else { Overrides::load(&config)? };
        for entry in self.entry {
            overrides.add_entry(LogIndex(entry), known.map_or(&[], |it| &it.bugs));
        }
        overrides.services.extend(self.service);
        overrides.everything |= self.everything;
        overrides.save(&config)?;
        // The agent needs the lock to note the bugs of forced entries.
        drop(lock);
        let in_force = cordon_client::reload(&config.api);
        guarded.transpose().context(
            "the override is saved, and holds from the agent's next start at the latest, but its \
             entries and services could not be checked; give this command again once the agent runs",
        )?;
        println!(
            "{}",
            in_force.context("the override is saved, and holds from the agent's next start")?
        );
        Ok(())
    }

    /// Refuses a name that would lift nothing, since the operator would take the incident to be over.
    fn check_names(&self, guarded: &Guarded) -> Result<()> {
        const ADVICE: &str = "Nothing was changed. If this host is behind, add --force";
        for &entry in &self.entry {
            ensure!(
                guarded.entries.contains(&LogIndex(entry)),
                "entry {entry} is not a signature on this host; a `block` verdict gives its entry. \
                 {ADVICE}"
            );
        }
        for service in &self.service {
            ensure!(
                guarded.services.contains(service),
                "this host has no service {service:?}, only {:?}. {ADVICE}",
                Vec::from_iter(&guarded.services)
            );
        }
        Ok(())
    }
}
