//! The operator's own copy of the whole log. Each block's certificate is verified as a host would
//! verify it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, bail};
use cordon_agent::ParallelVerifier;
use cordon_ledger::{
    Block, BuildId, Candidate, Chain, Command, Digest, Entry, Height, HostId, Installed, LogIndex,
    Rejection, Roster, SealClaim, Services, Signature, UnknownFormat, Verifier,
};
use serde::{Deserialize, Serialize};

use crate::file::Format;

pub(crate) struct History {
    pub chain: Chain,
    pub blocks: Vec<Installed>,
    /// The entry of each command that took effect, by serial number. A command can be in the log
    /// and have no effect, if an earlier entry of its own block made it invalid.
    pub applied: BTreeMap<u64, LogIndex>,
    /// The commands and the requests to join that are in the log, and had no effect.
    pub void: BTreeSet<LogIndex>,
    /// The signatures that were ordered while their bugs were revoked, and so never held.
    pub never_in_force: BTreeSet<LogIndex>,
    /// The hosts that have left, whose names the chain no longer has.
    departed: BTreeMap<HostId, String>,
    /// Each service that was retired, with the state just before. The chain forgets its moves, bars and observations.
    retirements: Vec<(String, Arc<Services>)>,
    verifier: Arc<SkippableVerifier>,
}

/// The cache file, which holds blocks that this operator has already verified.
#[derive(Serialize, Deserialize)]
pub(crate) struct CachedLog {
    pub fleet: Digest,
    pub blocks: Vec<Block>,
}

impl Format for CachedLog {
    const FORMAT: cordon_ledger::Format = cordon_ledger::Format("log", 1);
    const IS_DURABLE: bool = false;
}

/// Verifies seals, except while `skip` is set for blocks that were verified before.
#[derive(Default)]
struct SkippableVerifier {
    skip: AtomicBool,
    verifier: ParallelVerifier,
}

impl Verifier for SkippableVerifier {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        self.skip.load(Relaxed) || self.verifier.verify(claims)
    }
}

impl History {
    pub fn new(roster: Roster) -> Self {
        let verifier = Arc::new(SkippableVerifier::default());
        let chain = Chain::new(Arc::new(roster), verifier.clone());
        Self {
            chain,
            blocks: Vec::new(),
            applied: BTreeMap::new(),
            void: BTreeSet::new(),
            never_in_force: BTreeSet::new(),
            departed: BTreeMap::new(),
            retirements: Vec::new(),
            verifier,
        }
    }

    /// Loads the cache. If it is missing, damaged or another fleet's, the history is empty. One of
    /// another format is an error, so that it is not overwritten.
    pub fn cached(roster: Roster, path: &Path) -> Result<Self> {
        let mut history = Self::new(roster);
        match CachedLog::load(path) {
            Ok(cached) if cached.fleet == history.chain.fleet().id() => {
                history.add(&cached.blocks, true, |_, _| ()).ok();
            }
            Err(error) if error.is::<UnknownFormat>() => {
                bail!("{error:#}, or delete it, as it is only a cache")
            }
            _ => {}
        }
        Ok(history)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        CachedLog { fleet: self.chain.fleet().id(), blocks: self.bare_blocks() }.save(path)
    }

    /// The blocks as hosts send them, without what installing them has added.
    pub fn bare_blocks(&self) -> Vec<Block> {
        self.blocks.iter().map(|installed| installed.block.clone()).collect()
    }

    pub fn extend(&mut self, blocks: &[Block]) -> Result<(), Rejection> {
        self.add(blocks, false, |_, _| ())
    }

    /// Appends blocks. `checked_before` skips their certificates' seals. `before` is called with
    /// each block and the chain as it is just before that block.
    pub fn add(
        &mut self,
        mut blocks: &[Block],
        checked_before: bool,
        mut before: impl FnMut(&Chain, &Block),
    ) -> Result<(), Rejection> {
        while !blocks.is_empty() {
            // Only certificates are skipped: a command's seals decide whether it takes effect.
            self.verifier.skip.store(checked_before, Relaxed);
            let run = self.chain.certify(blocks);
            self.verifier.skip.store(false, Relaxed);
            for certified in run? {
                before(&self.chain, &blocks[0]);
                if let Some(host) = blocks[0].batch.command().and_then(Command::leaver) {
                    self.departed.insert(host, self.name(host));
                }
                if let Some(Command::Retire { service }) = blocks[0].batch.command() {
                    self.retirements.push((service.clone(), self.chain.shared_services()));
                }
                self.note_revoked_signatures(&blocks[0]);
                blocks = &blocks[1..];
                let installed = self.chain.install(certified);
                self.applied.entry(self.chain.serial()).or_insert(self.chain.last().0);
                self.note_void_entries(&installed);
                self.blocks.push(installed);
            }
        }
        Ok(())
    }

    fn note_revoked_signatures(&mut self, next: &Block) {
        let ruling = |entry: &Entry| self.chain.services().ruling(entry.signature()?);
        let indexed = (self.chain.last().0.0 + 1..).map(LogIndex).zip(next.batch.entries());
        let revoked = indexed.filter(|it| ruling(it.1).is_some_and(|it| it.is_revoked));
        self.never_in_force.extend(revoked.map(|it| it.0));
    }

    fn note_void_entries(&mut self, block: &Installed) {
        let is_void = |index, entry: &Entry| match entry {
            Entry::Command(signed) => self.applied.get(&signed.serial) != Some(&index),
            Entry::Join(join) => self.chain.fleet().granted(join).is_none(),
            _ => false,
        };
        let indexed = (block.previous.0.0 + 1..).map(LogIndex).zip(block.block.batch.entries());
        self.void.extend(indexed.filter(|&(index, entry)| is_void(index, entry)).map(|it| it.0));
    }

    /// The block that holds an entry, or the last block if the log is shorter.
    pub fn height_of(&self, index: LogIndex) -> Height {
        Height(self.blocks.partition_point(|block| block.previous.0 < index) as u64)
    }

    /// The log's hash at the end of the block at `height`.
    pub fn head_at(&self, height: Height) -> Option<Digest> {
        let last = (height == self.chain.height()).then(|| self.chain.last().1);
        last.or_else(|| Some(self.blocks.get(height.0 as usize)?.previous.1))
    }

    pub fn has_departed(&self, host: HostId) -> bool {
        self.departed.contains_key(&host) && !self.chain.fleet().has(host)
    }

    /// The name of any host that has ever been enrolled.
    pub fn name(&self, host: HostId) -> String {
        let enrolled = self.chain.fleet().name(host);
        enrolled.or_else(|| self.departed.get(&host).cloned()).unwrap_or(host.default_name())
    }

    /// The name of the service that a build belongs to.
    pub fn service_name(&self, build: BuildId) -> Option<&str> {
        Some(&self.chain.services().build(build)?.module.name)
    }

    /// The service whose builds `command` changes.
    pub fn service_of<'a>(&'a self, command: &'a Command) -> Option<&'a str> {
        match command {
            Command::Retire { service } => Some(service),
            Command::RetireBuilds(builds) => self.service_name(*builds.first()?),
            _ => Some(&command.module()?.name),
        }
    }

    /// The commands that took effect, oldest first.
    pub fn commands(&self) -> impl Iterator<Item = (LogIndex, &Command)> {
        let entries = self.applied.range(1..).map(|it| *it.1);
        entries.filter_map(|index| Some((index, &self.entry(index)?.1.command()?.command)))
    }

    /// The signature that the entry at `index` ordered or barred, whatever has become of it.
    pub fn signature_at(&self, index: LogIndex) -> Option<Signature> {
        let entry = self.entry(index).filter(|_| !self.void.contains(&index))?.1;
        match entry.command().map(|it| &it.command) {
            Some(&Command::Bar(signature)) => Some(signature),
            _ => entry.signature(),
        }
    }

    /// The state just before each retirement of `service`, latest first.
    pub fn before_retirements(&self, service: &str) -> impl Iterator<Item = &Services> {
        self.retirements.iter().rev().filter(move |it| it.0 == service).map(|it| &*it.1)
    }

    /// The last state in which `service` was enrolled.
    pub fn last_state_of(&self, service: &str) -> Option<&Services> {
        let now = self.chain.services();
        now.get(service).map(|_| now).or_else(|| self.before_retirements(service).next())
    }

    /// The last state in which the signatures of `build` counted, if its service's retirement ended that.
    pub fn before_retirement_of(&self, build: BuildId) -> Option<&Services> {
        let has = |state: &&Services| state.enforced().any(|it| it.0 == build);
        self.before_retirements(self.service_name(build)?).find(has)
    }

    /// Whether the candidate's reports were valid when its signature was last ordered.
    pub fn is_backed_by(&self, candidate: &Candidate) -> bool {
        candidate
            .backs_the_log_after(&self.chain, self.outgoing_for(candidate.signature).as_deref())
    }

    /// The members that handed over to the committee that last ordered `signature`.
    pub fn outgoing_for(&self, signature: Signature) -> Option<Vec<HostId>> {
        let epoch = self.entry(self.chain.services().ordered_at(signature)?)?.0.committee.epoch();
        let earlier = self.blocks.partition_point(|block| block.committee.epoch() < epoch);
        Some(self.blocks[..earlier].last()?.committee.hosts().collect())
    }

    pub fn entry(&self, index: LogIndex) -> Option<(&Installed, &Entry)> {
        let block = &self.blocks[(self.height_of(index).0 as usize).checked_sub(1)?];
        Some((block, block.block.batch.entries().get((index.0 - block.previous.0.0 - 1) as usize)?))
    }
}
