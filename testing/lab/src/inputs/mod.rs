//! The requests that the lab sends, each with the bugs that it really trips.

pub mod copies;
mod input;
mod pack;
mod recipe;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cordon_control_block::OutbreakSignature;
use cordon_fixtures::{depot, fresh, parser};
use cordon_native::{Fault, Transcript, Verdict};
pub use cordon_sandbox::Built;
use cordon_sandbox::Program;
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;

use crate::history::Signature;
pub use input::Input;
use input::{covers, read_all};
pub use pack::{LIBRARIES, copy_folder, pack};
pub use recipe::{Recipe, Transport};

/// Every machine must find the same faults, however slow it is.
const REPLAY_BUDGET: Duration = Duration::from_secs(10);

/// The two fixture services that supply fresh bugs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fixture {
    /// Thousands of bugs, and small inputs.
    Toy,
    /// A real parser, and inputs of 16 to 64 KB.
    Real,
}

impl Fixture {
    pub fn service(self) -> &'static str {
        match self {
            Self::Toy => fresh::NAME,
            Self::Real => parser::NAME,
        }
    }

    pub fn bugs(self) -> u32 {
        match self {
            Self::Toy => fresh::BUGS,
            Self::Real => parser::BUGS,
        }
    }

    fn attack(self, bug: u32, variant: u64) -> Vec<u8> {
        match self {
            Self::Toy => fresh::variant(bug, variant),
            Self::Real => parser::variant(bug, variant),
        }
    }
}

struct Service {
    dir: PathBuf,
    built: Built,
    program: Program,
    legit: Vec<Input>,
    /// Only a service that has one is run as a real server.
    recipe: Option<Arc<Recipe>>,
}

/// The services of a run, by name.
pub struct Inputs(BTreeMap<String, Service>);

/// An attack on one bug, with its variants. Reporters get the *seen* variants, and the *unseen*
/// ones test the guards.
pub struct Exploit {
    pub service: String,
    pub name: String,
    /// Every bug that a seen variant trips.
    pub bugs: Vec<String>,
    /// Every bug that any variant trips, under its own name. A guard may report any of them by itself.
    pub released: Vec<String>,
    pub signature: OutbreakSignature,
    variants: Variants,
}

enum Variants {
    Files {
        seen: Vec<Input>,
        unseen: Vec<Input>,
    },
    /// Variants are generated on demand: 5,000 of 64 KB for each of 100 outbreaks would not fit in
    /// memory.
    Fresh(Fixture, u32),
}

impl Exploit {
    pub fn signatures(&self) -> impl Iterator<Item = Signature> {
        self.bugs.iter().map(|bug| Signature::new(&self.service, bug))
    }

    /// Replaces each need that one of these `earlier` names covers, since it gets no signature of its own.
    pub fn yield_to(&mut self, earlier: &[String]) {
        let Variants::Files { seen, unseen } = &mut self.variants else { return };
        let needs = seen.iter_mut().chain(unseen).flat_map(|it| &mut it.needs);
        for need in needs.chain(&mut self.bugs) {
            earlier
                .iter()
                .find(|it| covers(it, need))
                .into_iter()
                .for_each(|it| need.clone_from(it));
        }
    }

    pub fn seen(&self, number: u64) -> Input {
        match &self.variants {
            Variants::Files { seen, .. } => seen[number as usize % seen.len()].clone(),
            Variants::Fresh(fixture, bug) => self.make(*fixture, *bug, number << 1),
        }
    }

    /// Whether every variant is an attack even as plain bytes, which is all that a guard can be shown.
    pub fn suits_guards(&self) -> bool {
        let Variants::Files { seen, unseen } = &self.variants else { return true };
        seen.iter().chain(unseen).all(|it| it.suits_guards)
    }

    /// `None` for a bug that has only one variant.
    pub fn unseen(&self, number: u64) -> Option<Input> {
        match &self.variants {
            Variants::Files { unseen, .. } => {
                Some(unseen[(number as usize).checked_rem(unseen.len())?].clone())
            }
            Variants::Fresh(fixture, bug) => Some(self.make(*fixture, *bug, number << 1 | 1)),
        }
    }

    fn make(&self, fixture: Fixture, bug: u32, variant: u64) -> Input {
        let name = format!("{}/{}/{variant}", self.service, self.name);
        Input::new(name, fixture.attack(bug, variant).into(), self.bugs.clone())
    }
}

impl Inputs {
    /// Builds the services in `dirs`. Any of `named` that is not among them must be a fixture, and
    /// is unpacked into `scratch`.
    pub fn load(dirs: &[PathBuf], named: &BTreeSet<&str>, scratch: &Path) -> Result<Self> {
        let mut inputs = Self(BTreeMap::new());
        let load = |dir: &PathBuf| Service::load(dir.clone(), scratch);
        for service in dirs.par_iter().map(load).collect::<Result<Vec<_>>>()? {
            inputs.add(service)?;
        }
        let warnings = inputs.0.values().flat_map(|service| &service.built.warnings);
        warnings.for_each(|warning| eprintln!("warning: {warning}"));
        let missing: Vec<_> = named.iter().filter(|name| !inputs.0.contains_key(**name)).collect();
        for name in missing {
            let is_server = *name == depot::SERVICE.name;
            let service = cordon_fixtures::service(name).or(is_server.then_some(&depot::SERVICE));
            let service = service.with_context(|| {
                format!("no service is called `{name}`: add its folder to `services`, or give `--packed`")
            })?;
            let folder = service.unpack(&scratch.join("fixtures"));
            let folder = folder.context("cannot unpack the built-in services")?;
            if is_server {
                compile_server(&folder)?;
            }
            let advice = || {
                format!(
                    "cannot build `{name}` here: give `--service` a built copy of its folder, as `cordon lab pack` makes"
                )
            };
            inputs.add(Service::load(folder, scratch).with_context(advice)?)?;
        }
        Ok(inputs)
    }

    fn add(&mut self, service: Service) -> Result<()> {
        let name = service.built.name.clone();
        ensure!(!self.0.contains_key(&name), "two services are called `{name}`: rename one");
        self.0.insert(name, service);
        Ok(())
    }

    /// How to run the service's real server, if it says.
    pub fn recipe(&self, service: &str) -> Option<&Arc<Recipe>> {
        self.0.get(service)?.recipe.as_ref()
    }

    pub fn built(&self) -> Vec<Built> {
        self.0.values().map(|service| service.built.clone()).collect()
    }

    /// The bug whose variants are in the service's `attack/BUG/`, at least half of them kept unseen.
    pub fn planted(&self, service: &str, bug: &str, rng: &mut impl Rng) -> Result<Exploit> {
        let it = &self.0[service];
        let folder = it.dir.join("attack").join(bug);
        let mut seen = read_all(&folder, &format!("{service}/{bug}"))?;
        if seen.is_empty() {
            let bugs = fs::read_dir(it.dir.join("attack")).into_iter().flatten().flatten();
            let bugs: BTreeSet<_> = bugs.map(|entry| entry.file_name()).collect();
            bail!("there are no variants in {}; the service has {bugs:?}", folder.display());
        }
        seen.shuffle(rng);
        let released: BTreeSet<_> = seen.par_iter_mut().flat_map(|input| it.name(input)).collect();
        // A detector only logs a read of a few bytes outside, so such a variant starts no outbreak there.
        let detected = seen.iter().find(|input| it.recipe.is_some() && !input.needs.is_empty());
        let wanted = detected.map(|input| input.needs.clone());
        // A real detector's signature is the only one, so the variants with other names all test it.
        let is_other = |input: &Input| wanted.as_ref().is_some_and(|it| *it != input.needs);
        seen.sort_by_key(is_other);
        let shown =
            seen.iter().filter(|input| !is_other(input)).count().min(seen.len().div_ceil(2));
        let mut unseen = seen.split_off(shown);
        // Whichever name is confirmed first covers the others. So reporters get only the variants with one of them.
        let mut names = Vec::new();
        let renamed: Vec<_> = seen.extract_if(.., |input| input.adopt(&mut names)).collect();
        unseen.iter_mut().for_each(|input| _ = input.adopt(&mut names));
        unseen.extend(renamed);
        if let Some(missed) = seen.iter().find(|input| input.needs.is_empty()) {
            eprintln!("warning: {} trips no bug in the sandbox, so none can stop it", missed.name);
        }
        let bugs: BTreeSet<_> = seen.iter().flat_map(|input| input.needs.clone()).collect();
        let first = seen[0].needs.first().cloned();
        let variants = Variants::Files { seen, unseen };
        let exploit = it.exploit(bug.into(), bugs.into_iter().collect(), first, variants);
        Ok(Exploit { released: released.into_iter().collect(), ..exploit })
    }

    pub fn fresh(&self, fixture: Fixture, bug: u32) -> Result<Exploit> {
        let (it, bugs) = (&self.0[fixture.service()], fixture.bugs());
        ensure!(bug < bugs, "`{}` has only {bugs} fresh bugs: ask for fewer", fixture.service());
        let needs = it.trips(&fixture.attack(bug, 0));
        let first = needs.first().cloned();
        Ok(it.exploit(format!("fresh-{bug}"), needs, first, Variants::Fresh(fixture, bug)))
    }

    /// The bug, if any, that a guard reports by itself when it is shown this input.
    pub fn reportable(&self, input: &Input) -> Vec<String> {
        let outcome =
            self.0[input.service()].program.detect_request(&input.bytes).unwrap_or_default();
        outcome.reportable.iter().take(1).map(hex::encode).collect()
    }

    /// How long a warm sandbox on this machine takes over an input: the quickest of three replays.
    pub fn replay_time(&self, input: &Input) -> Duration {
        let service = &self.0[input.service()];
        let time = |_| {
            let began = Instant::now();
            match &input.transcript {
                Some(transcript) => drop(service.faults(transcript)),
                None => drop(service.trips(&input.bytes)),
            }
            began.elapsed()
        };
        (0..3).map(time).min().unwrap_or_default()
    }

    pub fn legit_count(&self, service: &str) -> usize {
        self.0[service].legit.len()
    }

    pub fn legit(&self, service: &str, number: usize) -> Option<Input> {
        let legit = &self.0[service].legit;
        Some(legit[number.checked_rem(legit.len())?].clone())
    }
}

impl Service {
    fn load(dir: PathBuf, scratch: &Path) -> Result<Self> {
        let (built, recipe) = (pack::build(&dir)?, Recipe::read(&dir)?.map(Arc::new));
        let program = Program::load(&built.path, &scratch.join("code"))?;
        let legit = read_all(&dir.join("legit"), &format!("{}/legit", built.name))?;
        Ok(Self { dir, built, program, legit, recipe })
    }

    /// Fills in what an attack needs, and returns every bug that it trips.
    fn name(&self, input: &mut Input) -> Vec<String> {
        let outcome = self.program.detect_request(&input.bytes).unwrap_or_default();
        let plain: Vec<_> = outcome.bugs.iter().map(hex::encode).collect();
        let replayed = || Transcript::decode(outcome.transcript?.into()).ok();
        let transcript = input.transcript.clone().or_else(|| self.recipe.as_ref().and(replayed()));
        let Some(transcript) = transcript else {
            input.needs.clone_from(&plain);
            return plain;
        };
        let (faults, name) = (self.faults(&transcript), |it: &Fault| hex::encode(it.name.id()));
        // A real server stops at the first fault, so no later one gets a signature.
        input.needs = Vec::from_iter(faults.first().filter(|it| !it.is_short_read()).map(name));
        let is_plain = |it: &Fault| plain.iter().any(|plain| covers(plain, &name(it)));
        input.suits_guards = faults.first().is_none_or(is_plain);
        faults.iter().map(name).chain(plain.iter().cloned()).collect()
    }

    fn faults(&self, transcript: &Transcript) -> Vec<Fault> {
        match self.program.native().map(|it| it.replay(transcript, REPLAY_BUDGET)) {
            Some(Verdict::Faulted(faults)) => faults.into_iter().filter(|it| !it.far).collect(),
            _ => Vec::new(),
        }
    }

    fn trips(&self, input: &[u8]) -> Vec<String> {
        self.program
            .detect_request(input)
            .unwrap_or_default()
            .bugs
            .iter()
            .map(hex::encode)
            .collect()
    }

    fn exploit(
        &self,
        name: String,
        bugs: Vec<String>,
        first: Option<String>,
        variants: Variants,
    ) -> Exploit {
        let bug = first.and_then(|bug| hex::decode(bug).ok()).unwrap_or_default();
        let signature = OutbreakSignature { program: self.built.digest, bug };
        let (service, released) = (self.built.name.clone(), bugs.clone());
        Exploit { service, name, bugs, released, signature, variants }
    }
}

fn compile_server(folder: &Path) -> Result<()> {
    let mut cordon = Command::new(std::env::current_exe()?);
    let status =
        cordon.args(["cc", "-O2", "depot.c", "-o", "depot"]).current_dir(folder).status()?;
    ensure!(status.success(), "cannot compile `depot`");
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn every_bug_that_a_variant_trips_is_released_even_if_another_name_covers_it() {
        let scratch = tempfile::tempdir().unwrap();
        let inputs = Inputs::load(&[], &["keystore"].into(), scratch.path()).unwrap();
        let exploit =
            inputs.planted("keystore", "expired-lease", &mut StdRng::seed_from_u64(1)).unwrap();
        let Variants::Files { seen, unseen } = &exploit.variants else { unreachable!() };
        let all = || seen.iter().chain(unseen);
        let tripped =
            BTreeSet::from_iter(all().flat_map(|it| inputs.0["keystore"].trips(&it.bytes)));
        let needed = BTreeSet::from_iter(all().flat_map(|it| it.needs.clone()));
        assert!(tripped.len() > needed.len(), "some name must be covered by another");
        assert_eq!(exploit.released, Vec::from_iter(tripped));
    }
}
