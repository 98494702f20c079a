//! The requests that the lab sends, each with the bugs that it really trips.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cordon_control_block::OutbreakSignature;
use cordon_fixtures::{depot, fresh, parser};
use cordon_native::BugName;
pub use cordon_sandbox::Built;
use cordon_sandbox::Program;
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;

use crate::history::Signature;

#[derive(Clone)]
pub struct Input {
    /// `service/bug/variant` or `service/legit/file`.
    pub name: String,
    pub bytes: Bytes,
    /// The bugs that it trips, as the log names them.
    pub needs: Vec<String>,
}

impl Input {
    pub fn service(&self) -> &str {
        self.name.split('/').next().unwrap_or_default()
    }

    /// Replaces each need by the first of `names` that covers it, or else adds it there. Returns whether any changed.
    fn adopt(&mut self, names: &mut Vec<String>) -> bool {
        let before = self.needs.clone();
        for need in &mut self.needs {
            match names.iter().find(|it| covers(it, need)) {
                Some(name) => need.clone_from(name),
                None => names.push(need.clone()),
            }
        }
        self.needs != before
    }
}

fn covers(name: &str, need: &str) -> bool {
    let parse = |text: &str| BugName::from_id(hex::FromHex::from_hex(text).ok()?);
    parse(name).zip(parse(need)).is_some_and(|(a, b)| a.covers(b))
}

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

    /// Every bug that any variant trips. A guard may report an unseen one by itself.
    pub fn all_bugs(&self) -> Vec<String> {
        let unseen =
            if let Variants::Files { unseen, .. } = &self.variants { &unseen[..] } else { &[] };
        let all: BTreeSet<_> = unseen.iter().flat_map(|it| &it.needs).chain(&self.bugs).collect();
        all.into_iter().cloned().collect()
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
        Input { name, bytes: fixture.attack(bug, variant).into(), needs: self.bugs.clone() }
    }
}

impl Inputs {
    /// Builds the services in `dirs`. Any of `named` that is not among them must be a fixture, and
    /// is unpacked into `scratch`.
    pub fn load(dirs: &[PathBuf], named: &BTreeSet<&str>, scratch: &Path) -> Result<Self> {
        let mut inputs = Self(BTreeMap::new());
        for dir in dirs {
            inputs.add(dir.clone(), scratch)?;
        }
        let warnings = inputs.0.values().flat_map(|service| &service.built.warnings);
        warnings.for_each(|warning| eprintln!("warning: {warning}"));
        let missing: Vec<_> = named.iter().filter(|name| !inputs.0.contains_key(**name)).collect();
        for name in missing {
            let is_server = *name == depot::SERVICE.name;
            let service = cordon_fixtures::service(name).or(is_server.then_some(&depot::SERVICE));
            let service = service.with_context(|| {
                format!("no service is called `{name}`: add its folder to `services`")
            })?;
            let folder = service.unpack(&scratch.join("fixtures"));
            let folder = folder.context("cannot unpack the built-in services")?;
            if is_server {
                compile_server(&folder)?;
            }
            let advice = || {
                format!("cannot build `{name}` here: give `--service` a built copy of its folder")
            };
            inputs.add(folder, scratch).with_context(advice)?;
        }
        Ok(inputs)
    }

    fn add(&mut self, dir: PathBuf, scratch: &Path) -> Result<()> {
        let built = cordon_sandbox::build(&dir)?;
        let name = built.name.clone();
        ensure!(!self.0.contains_key(&name), "two services are called `{name}`: rename one");
        let program = Program::load(&built.path, &scratch.join("code"))?;
        let legit = read_all(&dir.join("legit"), &format!("{name}/legit"))?;
        self.0.insert(name, Service { dir, built, program, legit });
        Ok(())
    }

    /// The program that real servers run, if the scenario uses it.
    pub fn server(&self) -> Option<PathBuf> {
        Some(self.0.get(depot::SERVICE.name)?.dir.join("depot")).filter(|it| it.is_file())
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
        seen.par_iter_mut().for_each(|input| input.needs = it.trips(&input.bytes));
        let mut unseen = seen.split_off(seen.len().div_ceil(2));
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
        Ok(it.exploit(
            bug.into(),
            bugs.into_iter().collect(),
            first,
            Variants::Files { seen, unseen },
        ))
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

    pub fn legit_count(&self, service: &str) -> usize {
        self.0[service].legit.len()
    }

    pub fn legit(&self, service: &str, number: usize) -> Option<Input> {
        let legit = &self.0[service].legit;
        Some(legit[number.checked_rem(legit.len())?].clone())
    }
}

impl Service {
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
        Exploit { service: self.built.name.clone(), name, bugs, signature, variants }
    }
}

fn compile_server(folder: &Path) -> Result<()> {
    let mut cordon = Command::new(std::env::current_exe()?);
    let status =
        cordon.args(["cc", "-O2", "depot.c", "-o", "depot"]).current_dir(folder).status()?;
    ensure!(status.success(), "cannot compile `depot`");
    Ok(())
}

/// A folder's files, in order of name. A folder that is missing has none.
fn read_all(folder: &Path, prefix: &str) -> Result<Vec<Input>> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let files: BTreeSet<_> = files.filter(|path| path.is_file()).collect();
    let read = |path: &PathBuf| {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let name = format!("{prefix}/{}", path.file_name().unwrap_or_default().display());
        Ok(Input { name, bytes: bytes.into(), needs: Vec::new() })
    };
    files.iter().map(read).collect()
}
