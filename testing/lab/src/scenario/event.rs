//! What can happen in a scenario. `docs/lab.md` describes each key.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cordon_control_block::{BadRelay, JunkKind, TraitorKind};
use serde::Deserialize;

use super::Amount;

#[derive(Clone, Debug)]
pub struct Event {
    pub when: When,
    pub action: Action,
}

#[derive(Clone, Debug, Deserialize)]
pub struct When {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub until: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    pub times: Option<u32>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "kebab-case")]
pub enum Action {
    Outbreak(Outbreak),
    Worm(Worm),
    Traffic(Traffic),
    Junk(Junk),
    Traitors(Traitors),
    BadRelays(BadRelays),
    Crash(Crash),
    Pause(Pause),
    Cut(Cut),
    Starve(Starve),
    Backlog(Backlog),
    Rotate(Rotate),
    Deploy(Deploy),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outbreak {
    pub service: Option<String>,
    pub bug: Option<String>,
    pub reporters: Amount,
    #[serde(default, with = "humantime_serde")]
    pub over: Duration,
    /// This many different fresh bugs at once, each an outbreak with reporters of its own.
    pub bugs: Option<u32>,
    /// One in this many fresh bugs is in the real parser, with inputs of 16 to 64 KB.
    pub real_every: Option<u32>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Worm {
    pub service: Option<String>,
    pub bug: Option<String>,
    #[serde(with = "humantime_serde")]
    pub doubling: Duration,
    pub infected: Amount,
    pub detectors: Amount,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub service: String,
    pub rate: f64,
    pub skew: Option<f64>,
    /// The requests go only to real servers, and `rate` is for each of those.
    #[serde(default)]
    pub each_server: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Junk {
    pub liars: Amount,
    pub rate: f64,
    pub kind: JunkKind,
    #[serde(default)]
    pub pending: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traitors {
    pub who: Who,
    pub count: Option<Amount>,
    pub behaviour: TraitorKind,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BadRelays {
    pub count: Amount,
    pub behaviour: BadRelay,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crash {
    pub who: Who,
    pub count: Option<Amount>,
    #[serde(default)]
    pub disk: Disk,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pause {
    pub who: Who,
    pub count: Option<Amount>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub who: Who,
    pub count: Option<Amount>,
    #[serde(default)]
    pub one_way: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Starve {
    pub who: Who,
    pub count: Option<Amount>,
    /// The share of their cores' time that they lose.
    pub stolen: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backlog {
    pub entries: u32,
    /// At least this many certificates: each wave of entries waits for a block of the one before.
    pub certificates: Option<u32>,
    /// Rotations of the committee, spread among the waves.
    #[serde(default)]
    pub rotations: u32,
    /// Lifts the lab's delay and loss during the backlog, and lets its waves overlap. At 80 ms,
    /// 10,000 certificates take half an hour.
    #[serde(default)]
    pub hurry: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotate {}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deploy {
    pub service: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Who {
    Ordinary,
    Committee,
    Leader,
    NextLeaders,
    Datacenter,
    All,
}

/// What a crashed host finds when it starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disk {
    #[default]
    Kept,
    UnsyncedLost,
    Old,
    Empty,
    Corrupt,
}

impl Event {
    /// Serde cannot both flatten and refuse unknown keys, so the table is split by hand.
    pub fn parse(table: toml::Table) -> Result<Self> {
        let (when, action): (toml::Table, toml::Table) = table
            .into_iter()
            .partition(|(key, _)| ["at", "until", "every", "times"].contains(&key.as_str()));
        let event = Self { action: action.try_into()?, when: when.try_into()? };
        event.when.check()?;
        event.action.check()?;
        Ok(event)
    }
}

impl When {
    fn check(&self) -> Result<()> {
        ensure!(
            self.until.is_none_or(|until| until > self.at),
            "`until` must be later than `at`: both count from the start of the scenario"
        );
        ensure!(self.every.is_some() == self.times.is_some(), "give both `every` and `times`");
        ensure!((1..=100_000).contains(&self.times.unwrap_or(1)), "`times` must be 1 to 100,000");
        Ok(())
    }
}

impl Action {
    fn check(&self) -> Result<()> {
        let sane = |rate: f64| ensure_sane("rate", rate);
        match self {
            Self::Outbreak(Outbreak { service, bug, .. })
            | Self::Worm(Worm { service, bug, .. })
                if service.is_some() != bug.is_some() =>
            {
                bail!("give both `service` and `bug`, or neither for a fresh bug")
            }
            Self::Outbreak(outbreak) => {
                let extras = [outbreak.bugs, outbreak.real_every];
                ensure!(
                    outbreak.bug.is_none() || extras == [None, None],
                    "`bugs` and `real_every` are for fresh bugs: leave out `service` and `bug`"
                );
                ensure!(!extras.contains(&Some(0)), "`bugs` and `real_every` must be 1 or more");
                ensure!(outbreak.reporters.of(1, 1) > 0, "`reporters` must be 1 or more");
            }
            Self::Worm(worm) => ensure!(!worm.doubling.is_zero(), "`doubling` must be above zero"),
            Self::Traffic(traffic) => {
                sane(traffic.rate)?;
                ensure_sane("skew", traffic.skew.unwrap_or(1.0))?;
            }
            Self::Starve(it) => {
                ensure!((0.0..=0.9).contains(&it.stolen), "`stolen` is a share, from 0 to 0.9")
            }
            Self::Junk(junk) => sane(junk.rate)?,
            Self::Backlog(backlog) => ensure!(
                backlog.certificates.is_none_or(|waves| (1..=backlog.entries).contains(&waves)),
                "`certificates` must be between 1 and `entries`"
            ),
            _ => {}
        }
        Ok(())
    }

    pub fn service_mut(&mut self) -> Option<&mut String> {
        match self {
            Self::Outbreak(Outbreak { service, .. }) | Self::Worm(Worm { service, .. }) => {
                service.as_mut()
            }
            Self::Traffic(Traffic { service, .. }) | Self::Deploy(Deploy { service }) => {
                Some(service)
            }
            _ => None,
        }
    }

    pub fn straddles(&self) -> bool {
        matches!(self, Self::Traitors(Traitors { behaviour: TraitorKind::Straddle, .. }))
    }

    /// The `do` of the scenario file.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Outbreak(_) => "outbreak",
            Self::Worm(_) => "worm",
            Self::Traffic(_) => "traffic",
            Self::Junk(_) => "junk",
            Self::Traitors(_) => "traitors",
            Self::BadRelays(_) => "bad-relays",
            Self::Crash(_) => "crash",
            Self::Pause(_) => "pause",
            Self::Cut(_) => "cut",
            Self::Starve(_) => "starve",
            Self::Backlog(_) => "backlog",
            Self::Rotate(_) => "rotate",
            Self::Deploy(_) => "deploy",
        }
    }
}

fn ensure_sane(key: &str, value: f64) -> Result<()> {
    ensure!((0.0..=1e7).contains(&value), "`{key}` must be between 0 and 10,000,000");
    Ok(())
}
