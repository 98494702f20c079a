//! Replays the server's attacks to learn its bugs' names, and draws more names to make 32.
//!
//! A drawn name has a call of an allocator as its object, and the next access in that function as its site. One
//! in four is a use after free, and the rest are overruns. Four come from the functions that allocate for
//! nearly every request of nginx or Redis, and the others from the whole program.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cordon_native::{BugName, Class, Site, SiteKey, Table, Verdict};
use cordon_replay::{Bundle, Sandbox};
use object::{Object, ObjectSection};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::server::Setup;
use crate::service::Service;

const SIGNATURES: usize = 32;
const HOT_SIGNATURES: usize = 4;
const REPLAY_BUDGET: Duration = Duration::from_secs(1);
/// The snapshot forks its next process in this pause, as it does between a member's replays.
const REPLAY_GAP: Duration = Duration::from_millis(10);

pub fn files_in(folder: &Path) -> Result<BTreeSet<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

pub struct Replayer {
    bundle: Arc<Bundle>,
    folder: PathBuf,
    planted: BTreeMap<String, BugName>,
    /// A site and an object, for each allocation and for the hot ones.
    all: Vec<(SiteKey, SiteKey)>,
    hot: Vec<(SiteKey, SiteKey)>,
}

impl Replayer {
    pub fn new(folder: &Path, service: Service) -> Result<Self> {
        let built = cordon_replay::build(&folder.join("protected"))?;
        let bundle = Arc::new(Bundle::open(built.bundle.into())?);
        let all = allocations(&bundle, folder, service)?;
        let is_hot = |site: Site| service.profile().hot_functions.contains(&&*site.function);
        let hot = all.iter().filter(|(_, object)| bundle.sites().get(*object).is_some_and(is_hot));
        let hot = Vec::from_iter(hot.copied());
        let hot = if service.profile().hot_functions.is_empty() { all.clone() } else { hot };
        ensure!(hot.len() >= HOT_SIGNATURES, "the program lacks its hot functions");

        let (cache, mut planted) = (tempfile::tempdir()?, BTreeMap::new());
        let sandbox = Sandbox::new(bundle.clone(), cache.path());
        for bug in files_in(&folder.join("attacks"))? {
            let name = files_in(&bug)?.iter().find_map(|attack| {
                let transcript = bundle.transcript_of(fs::read(attack).ok()?.into());
                match sandbox.replay(&transcript, REPLAY_BUDGET) {
                    Verdict::Faulted(faults) => Some(faults[0].name),
                    _ => None,
                }
            });
            // An attack that needs a back end or a customer's script does not fault by itself.
            let bug = bug.file_name().unwrap_or_default().display().to_string();
            planted.extend(name.map(|name| (bug, name)));
        }
        ensure!(!planted.is_empty(), "no attack in {folder:?} faults");
        Ok(Self { bundle, folder: folder.into(), planted, all, hot })
    }

    pub fn bugs(&self) -> impl Iterator<Item = String> {
        self.planted.keys().cloned()
    }

    pub fn empty_table(&self) -> Table {
        let tolerated = Some(self.bundle.tolerated().iter().copied().collect());
        Table { tolerated, ..Table::default() }
    }

    pub fn table(&self, setup: Setup, bug: Option<&str>, seed: u64) -> Table {
        let mut rng = StdRng::seed_from_u64(seed);
        let overrun = |&(site, object): &(_, _)| BugName { class: Class::Bounds, site, object };
        let certified = match setup {
            Setup::Signatures | Setup::NoHook => self.many_names(rng),
            Setup::Planted => bug.map(|bug| self.planted[bug]).into_iter().collect(),
            Setup::Drawn => self.all.choose(&mut rng).map(overrun).into_iter().collect(),
            Setup::Patched => SiteKey::new(1).map(|it| overrun(&(it, it))).into_iter().collect(),
            _ => BTreeSet::new(),
        };
        Table { certified, ..self.empty_table() }
    }

    fn many_names(&self, mut rng: StdRng) -> BTreeSet<BugName> {
        let mut certified = BTreeSet::from_iter(self.planted.values().copied());
        while certified.len() < SIGNATURES {
            let drawn = certified.len() - self.planted.len();
            let choices = if drawn < HOT_SIGNATURES { &self.hot } else { &self.all };
            let &(site, object) = choices.choose(&mut rng).expect("neither list is empty");
            let class = if drawn % 4 == 3 { Class::Freed } else { Class::Bounds };
            certified.insert(BugName { class, site, object });
        }
        certified
    }

    pub fn time_benign_replays(&self, count: usize) -> Result<Vec<Duration>> {
        let cache = tempfile::tempdir()?;
        let sandbox = Sandbox::new(self.bundle.clone(), cache.path());
        sandbox.start()?;
        let files = files_in(&self.folder.join("protected/benign"))?;
        let time = |file: &PathBuf| {
            let transcript = self.bundle.transcript_of(fs::read(file)?.into());
            std::thread::sleep(REPLAY_GAP);
            let began = Instant::now();
            let verdict = sandbox.replay(&transcript, REPLAY_BUDGET);
            ensure!(!matches!(verdict, Verdict::Faulted(_)), "{file:?} gave {verdict:?}");
            Ok(began.elapsed())
        };
        files.iter().cycle().take(count).map(time).collect()
    }
}

/// The compiler lists every call that may allocate, and `build` lists the lines that plainly do.
fn allocations(
    bundle: &Bundle,
    folder: &Path,
    service: Service,
) -> Result<Vec<(SiteKey, SiteKey)>> {
    let program = fs::read(folder.join("protected").join(service.profile().program))?;
    let elf = object::File::parse(&*program)?;
    let keys =
        elf.section_by_name("cordon_origins").context("the program has no origins")?.data()?;
    let origins = BTreeSet::from_iter(keys.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    let lines = fs::read_to_string(folder.join("allocations"))?;
    let lines = BTreeSet::from_iter(lines.lines());
    let places = bundle.sites().iter().filter(|(_, site)| site.variable.is_none());
    let (calls, accesses): (Vec<_>, Vec<_>) =
        places.partition(|(key, _)| origins.contains(&key.get()));
    let with_access = |(object, call): &(SiteKey, Site)| {
        let follows = |site: &Site| site.line > call.line && site.function == call.function;
        let later = accesses.iter().filter(|(_, site)| follows(site));
        Some((later.min_by_key(|(_, site)| site.line)?.0, *object))
    };
    let allocates = |call: &Site| lines.contains(&*format!("{}:{}", call.file, call.line));
    Ok(calls.iter().filter(|(_, call)| allocates(call)).filter_map(with_access).collect())
}
