//! A scenario file, validated and expanded into the steps of a run.

mod amount;
pub mod event;

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cordon_ledger::Retention;
use cordon_ledger::SEATS_MAX;
use rand::{SeedableRng, rngs::StdRng};
use serde::Deserialize;

pub use amount::Amount;
pub use event::{Action, Disk, Event, Who};

/// The lab compares the whole logs of all hosts, so they keep more of it than a real fleet would.
const HISTORY_BYTES: u64 = 256 << 20;
const FITTED_SERVERS_MIN: usize = 8;
/// As an event's `service`, this stands for the scenario's copies.
const ANY_COPY: &str = "depot-*";

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Scenario {
    pub hosts: u32,
    pub datacenters: u32,
    pub committee: u32,
    pub seed: u64,
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// How long after the end the lab waits for a late signature or host, so that the result can say how late it was.
    #[serde(with = "humantime_serde")]
    pub patience: Duration,
    /// The scenario begins as soon as the hosts are ready, while they still start sandboxes in the background.
    pub cold_start: bool,
    pub services: Vec<PathBuf>,
    /// For each service with a `lab.toml`: the hosts that really run its server, besides the detectors.
    pub servers: Amount,
    /// For each of those: the hosts whose servers detect. If there are any, its outbreaks are attacks on them.
    pub detectors: Amount,
    /// A small fleet gets the largest committee that fits, and at least [`FITTED_SERVERS_MIN`] `servers`.
    pub fit: bool,
    pub copies: Copies,
    #[serde(with = "humantime_serde")]
    pub wan_rtt: Duration,
    pub loss: f64,
    #[serde(with = "humantime_serde")]
    pub rotate_every: Duration,
    pub eligible: Amount,
    #[serde(rename = "event")]
    tables: Vec<toml::Table>,
    /// One for each time that an event fires.
    #[serde(skip)]
    pub steps: Vec<Step>,
    #[serde(skip)]
    pub retention: Retention,
    #[serde(skip)]
    pub packed: Option<PathBuf>,
    #[serde(skip)]
    pub name: String,
    /// The file as written. Machines compare it, to be sure that they run the same scenario.
    #[serde(skip)]
    pub text: String,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            hosts: 0,
            datacenters: 12,
            committee: 31,
            seed: 1,
            duration: Duration::ZERO,
            patience: Duration::from_secs(6),
            cold_start: false,
            services: Vec::new(),
            servers: Amount::Count(100),
            detectors: Amount::Count(0),
            fit: false,
            copies: Copies::default(),
            wan_rtt: Duration::from_millis(80),
            loss: 0.0,
            rotate_every: Duration::from_secs(3600),
            eligible: Amount::Share(1.0),
            tables: Vec::new(),
            steps: Vec::new(),
            retention: Retention { history_bytes: HISTORY_BYTES, ..Retention::default() },
            packed: None,
            name: String::new(),
            text: String::new(),
        }
    }
}

/// Services that the lab makes from `depot`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Copies {
    services: u16,
    /// Each build has a file of this size that cannot be compressed.
    pub ballast_mb: u8,
    /// Each host's budget for the builds of which it is a witness.
    pub witnessed_mb: Option<u32>,
    #[serde(skip)]
    pub names: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub at: Duration,
    pub until: Option<Duration>,
    /// How many times its event has fired before.
    pub repeat: u32,
    pub action: Action,
}

/// A step's start or end. At the same instant, ends come first, so that a repeated fault is renewed
/// and not doubled. After that, the order is the file's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transition {
    pub at: Duration,
    pub starts: bool,
    pub step: usize,
}

/// What the command line may change.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// Hosts in the fleet, in place of the scenario's
    #[arg(long, value_name = "N")]
    pub hosts: Option<u32>,
    /// In place of the scenario's
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// A further service's folder, or a built copy of a sample, which then needs no compiler
    #[arg(long = "service", value_name = "DIR")]
    pub services: Vec<PathBuf>,
    /// Where `cordon lab pack` has put services. Those that the scenario names are taken from there
    #[arg(long, value_name = "DIR")]
    pub packed: Option<PathBuf>,
    /// In place of the scenario's, such as 0ms
    #[arg(long, value_name = "TIME")]
    pub wan_rtt: Option<humantime::Duration>,
}

impl Scenario {
    pub fn load(path: &Path, overrides: Overrides) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the scenario {}", path.display()))?;
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let mut scenario = Self::parse(&name, &text, overrides)
            .with_context(|| format!("in {} (docs/lab.md lists every key)", path.display()))?;
        let folder = path.parent().unwrap_or(Path::new("."));
        scenario.services.iter_mut().for_each(|service| *service = folder.join(&service));
        Ok(scenario)
    }

    pub fn parse(name: &str, text: &str, overrides: Overrides) -> Result<Self> {
        let mut scenario: Self = cordon_agent::setup::parse_toml(text)?;
        (scenario.name, scenario.text) = (name.into(), text.into());
        scenario.hosts = overrides.hosts.unwrap_or(scenario.hosts);
        scenario.seed = overrides.seed.unwrap_or(scenario.seed);
        for service in overrides.services {
            scenario.services.push(std::path::absolute(service)?);
        }
        scenario.wan_rtt = overrides.wan_rtt.map_or(scenario.wan_rtt, Into::into);
        scenario.packed = overrides.packed;
        let name = |number: u16| ANY_COPY.replace('*', &number.to_string());
        scenario.copies.names = (0..scenario.copies.services).map(name).collect();
        if scenario.fit {
            scenario.fit_fleet();
        }
        scenario.check_fleet()?;
        ensure!(!scenario.duration.is_zero(), "give a `duration`, such as \"30s\"");
        for (index, table) in std::mem::take(&mut scenario.tables).into_iter().enumerate() {
            scenario.unroll(table).with_context(|| format!("event {}", index + 1))?;
        }
        // Extend the run to cover every repeat. Dropping the late ones would flatter the result.
        let last = scenario.steps.iter().map(|step| step.at).max();
        scenario.duration = scenario.duration.max(last.unwrap_or_default());
        Ok(scenario)
    }

    fn fit_fleet(&mut self) {
        // A committee of 3f+1 needs f+1 other hosts to report.
        self.committee = self.committee.min((self.hosts.saturating_sub(2) / 4).max(1) * 3 + 1);
        self.datacenters = self.datacenters.min(self.hosts);
        self.servers = Amount::Count(self.count(self.servers).max(FITTED_SERVERS_MIN) as u32);
    }

    pub fn check_fleet(&self) -> Result<()> {
        let (committee, most) = (self.committee, SEATS_MAX as u32);
        ensure!(
            committee % 3 == 1 && committee <= most,
            "a committee has 3f+1 members: 4, 7, 31 and so on up to {most}, not {committee}"
        );
        ensure!(self.hosts > 0, "give the number of `hosts`");
        let least = committee + self.tolerated() + 1;
        ensure!(
            self.hosts >= least,
            "a committee of {committee} needs at least {least} hosts, so that f+1 others can \
             report: give more `hosts` or a smaller `committee`"
        );
        ensure!(self.hosts <= 1_000_000, "`hosts` must be at most 1,000,000");
        ensure!((1..=255).contains(&self.datacenters), "`datacenters` must be 1 to 255");
        ensure!((0.0..1.0).contains(&self.loss), "`loss` is a share of packets: 0.01 is 1%");
        ensure!(self.wan_rtt.as_secs() < 10, "`wan_rtt` must be under 10 s");
        ensure!((6..=3600).contains(&self.patience.as_secs()), "`patience` must be 6 s to 1 h");
        ensure!(self.rotate_every.as_secs() >= 1, "`rotate_every` must be 1 s or more");
        ensure!(
            self.count(self.eligible) >= committee as usize,
            "`eligible` must cover at least the committee's {committee} seats"
        );
        Ok(())
    }

    fn unroll(&mut self, table: toml::Table) -> Result<()> {
        let Event { when, action } = Event::parse(table)?;
        ensure!(when.at <= self.duration, "`at` is after the end: give a longer `duration`");
        for repeat in 0..when.times.unwrap_or(1) {
            let shift = when.every.unwrap_or_default().saturating_mul(repeat);
            let until = when.until.map(|until| until.saturating_add(shift));
            let at = when.at.saturating_add(shift);
            for action in self.name_copies(action.clone(), repeat)? {
                self.steps.push(Step { at, until, repeat, action });
            }
        }
        Ok(())
    }

    /// Traffic for [`ANY_COPY`] goes to every copy, and any other event takes the next at each repeat.
    fn name_copies(&self, mut action: Action, repeat: u32) -> Result<Vec<Action>> {
        let (names, service) =
            (&self.copies.names, action.service_mut().cloned().unwrap_or_default());
        if service != ANY_COPY {
            let is_known = !matches!(action, Action::Deploy(_)) || names.contains(&service);
            ensure!(
                is_known,
                "only one of the scenario's `copies` can be deployed, such as `depot-0`"
            );
            return Ok(vec![action]);
        }
        ensure!(!names.is_empty(), "`{ANY_COPY}` needs `copies` with some `services`");
        let names = match action {
            Action::Traffic(_) => names,
            _ => &names[repeat as usize % names.len()..][..1],
        };
        let named = |name: &String| {
            action.service_mut().into_iter().for_each(|service| service.clone_from(name));
            action.clone()
        };
        Ok(names.iter().map(named).collect())
    }

    /// The committee's f.
    pub fn tolerated(&self) -> u32 {
        self.committee.saturating_sub(1) / 3
    }

    pub fn count(&self, amount: Amount) -> usize {
        amount.of(self.hosts, self.tolerated()).min(self.hosts as usize)
    }

    /// Eligible hosts are spread evenly, so that every datacenter has its share.
    pub fn is_eligible(&self, host: u32) -> bool {
        let below = |host: u32| host as usize * self.count(self.eligible) / self.hosts as usize;
        below(host + 1) > below(host)
    }

    /// The hosts that detect the worm of `step`.
    pub fn detectors(&self, step: usize) -> HashSet<u32> {
        let Action::Worm(worm) = &self.steps[step].action else { return HashSet::new() };
        self.draw(worm.detectors, &mut self.rng("detectors", step as u64))
    }

    pub fn all_detectors(&self) -> HashSet<u32> {
        (0..self.steps.len()).flat_map(|step| self.detectors(step)).collect()
    }

    /// The hosts whose servers of `service` are attacked in its outbreaks.
    pub fn attacked_detectors(&self, service: &str) -> HashSet<u32> {
        self.draw(self.detectors, &mut self.rng(&format!("detectors of {service}"), 0))
    }

    /// The hosts that run the real server of `service`, and whether each detects. `number` counts such services.
    pub fn servers_of(&self, service: &str, number: u64) -> BTreeMap<u32, bool> {
        let others = self.draw(self.servers, &mut self.rng("servers", number));
        let detectors = &self.all_detectors() | &self.attacked_detectors(service);
        (&others | &detectors).into_iter().map(|host| (host, detectors.contains(&host))).collect()
    }

    fn draw(&self, amount: Amount, rng: &mut StdRng) -> HashSet<u32> {
        let drawn = rand::seq::index::sample(rng, self.hosts as usize, self.count(amount));
        drawn.into_iter().map(|host| host as u32).collect()
    }

    /// A random stream from the seed. Each purpose has its own, so that adding an event changes no
    /// other.
    pub fn rng(&self, purpose: &str, number: u64) -> StdRng {
        let material = format!("{} {purpose} {number}", self.seed);
        StdRng::from_seed(*blake3::hash(material.as_bytes()).as_bytes())
    }

    /// Everything that happens, in order. A step whose `until` is after the end never ends.
    pub fn transitions(&self) -> Vec<Transition> {
        let mut transitions = Vec::new();
        for (index, step) in self.steps.iter().enumerate() {
            transitions.push(Transition { at: step.at, starts: true, step: index });
            let until = step.until.filter(|until| *until <= self.duration);
            transitions.extend(until.map(|at| Transition { at, starts: false, step: index }));
        }
        transitions.sort();
        transitions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(events: &str) -> Result<Scenario> {
        let text = format!("hosts = 100\nduration = \"10s\"\n{events}");
        Scenario::parse("test", &text, Overrides::default())
    }

    #[test]
    fn a_repeated_fault_ends_before_it_is_renewed() {
        let scenario = parse(
            r#"event = [
                { at = "1s", until = "2.5s", every = "1.5s", times = 2, do = "crash", who = "leader" },
                { at = "2.5s", do = "outbreak", reporters = "10%" }]"#,
        );
        let transitions = scenario.unwrap().transitions();
        let transitions: Vec<_> =
            transitions.iter().map(|b| (b.at.as_millis(), b.starts, b.step)).collect();
        let expected =
            [(1000, true, 0), (2500, false, 0), (2500, true, 1), (2500, true, 2), (4000, false, 1)];
        assert_eq!(transitions, expected);
    }

    #[test]
    fn mistakes_are_named() {
        for (events, complaint) in [
            ("host = 3", "unknown field `host`"),
            ("committee = 30", "3f+1"),
            ("committee = 301", "up to 127"),
            (r#"event = [{ at = "1s", do = "rotate", who = "all" }]"#, "unknown field `who`"),
            (r#"event = [{ at = "1s", do = "explode" }]"#, "unknown variant `explode`"),
            (r#"event = [{ at = "1s", do = "outbreak", reporters = "ten" }]"#, "\"10%\""),
            (r#"event = [{ at = "1s", do = "outbreak", reporters = 1, bug = "x" }]"#, "both"),
            (r#"event = [{ at = "2s", until = "1s", do = "rotate" }]"#, "later than `at`"),
            (r#"event = [{ at = "2s", every = "1s", do = "rotate" }]"#, "`times`"),
            (r#"event = [{ at = "1s", do = "deploy", service = "depot-*" }]"#, "needs `copies`"),
            (r#"event = [{ at = "1s", do = "deploy", service = "depot" }]"#, "can be deployed"),
            (r#"event = [{ at = "11s", do = "rotate" }]"#, "longer `duration`"),
        ] {
            let error = format!("{:#}", parse(events).unwrap_err());
            assert!(error.contains(complaint), "{events}: {error}");
        }
    }

    #[test]
    fn every_shipped_scenario_parses() {
        let mut paths = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios")];
        while let Some(path) = paths.pop() {
            match std::fs::read_dir(&path) {
                Ok(folder) => paths.extend(folder.map(|entry| entry.unwrap().path())),
                Err(_) => drop(Scenario::load(&path, Overrides::default()).unwrap()),
            }
        }
    }
}
