//! The settings that are fixed for the life of a fleet. They are options of `cordon init`, and keys
//! of an inventory.

use std::time::Duration;

use anyhow::{Result, bail};
use cordon_ledger::{Digest, Genesis, Names, Operator, Retention};
use serde::Deserialize;

/// The settings as the user gave them. [`Settings::genesis`] fills in the defaults.
#[derive(clap::Args, Deserialize)]
pub struct Settings {
    /// The committee's size. 3f+1 seats tolerate f faulty members, and the fleet needs 4f+2
    /// hosts in all [default: 31]
    #[arg(long, value_name = "SEATS")]
    committee: Option<u8>,
    /// The round trip between the farthest two datacenters. Every timeout derives from it
    #[arg(long, value_name = "TIME", default_value = "80ms", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    round_trip: Duration,
    /// The length of a committee's term [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(default, with = "humantime_serde")]
    rotate_every: Option<Duration>,
    /// How long a member may be silent before it loses its seat [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(default, with = "humantime_serde")]
    replace_after: Option<Duration>,
    /// How many blocks there are between checkpoints [default: 128]
    #[arg(long, value_name = "BLOCKS")]
    checkpoint_every: Option<u32>,
    /// How much of the newest blocks every host keeps [default: 10 MiB]
    #[arg(long, value_name = "BYTES")]
    history_bytes: Option<u64>,
}

impl Settings {
    /// A genesis with these settings. The caller adds the services and the hosts' names.
    pub(crate) fn genesis(
        &self,
        operators: Vec<(String, Operator)>,
        operators_needed: u8,
        datacenters: Vec<String>,
    ) -> Genesis {
        let (names, operators) = operators.into_iter().unzip();
        let usual = Retention::default();
        Genesis {
            operators,
            operators_needed,
            committee: self.committee.unwrap_or(31),
            seed: Digest(rand::random()),
            round_trip: self.round_trip,
            rotate_every: self.rotate_every.unwrap_or(Duration::from_secs(3600)),
            replace_after: self.replace_after.unwrap_or(Duration::from_secs(30)),
            retention: Retention {
                checkpoint_every: self.checkpoint_every.unwrap_or(usual.checkpoint_every),
                history_bytes: self.history_bytes.unwrap_or(usual.history_bytes),
            },
            datacenters,
            services: Vec::new(),
            names: Names { operators: names },
            allows_redraws: true,
        }
    }
}

/// Refuses a datacenter that is one of `others` misspelt. Each gets the same share of the seats, so a few
/// hosts under a second spelling would sit on every committee.
pub(crate) fn check_spelling<'a>(
    name: &str,
    others: impl IntoIterator<Item = &'a str>,
) -> Result<()> {
    let plain = |name: &str| name.trim_matches(['.', '-', '_']).to_lowercase();
    match others.into_iter().find(|other| *other != name && plain(other) == plain(name)) {
        Some(other) => bail!("`{name}` and `{other}` would be two datacenters; spell them alike"),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_second_spelling_of_a_datacenter_is_refused() {
        let names = ["East", "east.", "east", "east-2", "dc11"];
        let is_taken = names.map(|name| super::check_spelling(name, ["east", "dc1-1"]).is_ok());
        assert_eq!(is_taken, [false, false, true, true, true]);
    }
}
