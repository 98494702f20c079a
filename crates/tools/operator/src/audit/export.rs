//! The file that `cordon audit --export` writes, for an offline audit or for `cordon import`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::NotFound;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_ledger::{Block, BuildId, Candidate, Chain, Digest, LogIndex, Roster, Signature};
use cordon_sandbox::Program;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::client::copies::Copies;
use crate::client::history::History;
use crate::file::{self, Format};

/// Everything that an audit needs. It holds captured exploits, so it must be kept private.
#[derive(Serialize, Deserialize)]
pub(crate) struct Export {
    pub(super) roster: Bytes,
    pub(super) blocks: Vec<Block>,
    pub(super) modules: BTreeMap<BuildId, Bytes>,
    pub(super) candidates: Vec<Candidate>,
    /// What the members held, for an import. A candidate may have come from any host.
    pub(super) copies: BTreeMap<Signature, Copies>,
}

impl Format for Export {
    const FORMAT: cordon_ledger::Format = cordon_ledger::Format("export", 2);
}

impl Export {
    pub(super) fn roster(&self) -> Result<Roster> {
        let roster = Roster::read(self.roster.clone())?;
        roster.check_seals()?;
        Ok(roster)
    }

    /// Saves the export at `path` if its audit has `passed`, and it has all that the file there has.
    /// Otherwise it is saved beside `path`, and this returns a sentence that says so.
    pub(super) fn save_without_loss(&self, path: &Path, passed: bool) -> Result<Option<String>> {
        file::ensure_replaceable(path)?;
        let is_vacant = path.metadata().map_or_else(|it| it.kind() == NotFound, |it| it.len() == 0);
        let why = if !passed {
            "the audit failed"
        } else if is_vacant || Self::load(path).is_ok_and(|old| self.continues(&old)) {
            return self.save(path).map(|()| None);
        } else {
            "it is not an earlier export of this log"
        };
        // The name depends on the contents, because one failed export may have what another lacks.
        let batches = Vec::from_iter(self.blocks.iter().map(|block| &block.batch));
        let proved = BTreeSet::from_iter(self.candidates.iter().map(|it| it.signature));
        let contents = Digest::of("cordon export", &(&self.roster, batches, proved));
        let mut beside = path.as_os_str().to_owned();
        beside.push(format!(".failed-{}", hex::encode(&contents.0[..6])));
        self.save(beside.as_ref())?;
        let (path, beside) = (path.display(), beside.display());
        Ok(Some(format!("{path} is left as it was, because {why}; this export is in {beside}")))
    }

    fn continues(&self, old: &Self) -> bool {
        let fleet = |export: &Self| export.roster().ok().map(|roster| roster.id());
        fleet(self) == fleet(old)
            && self.blocks.len() >= old.blocks.len()
            && self.blocks.iter().zip(&old.blocks).all(|(new, old)| new.batch == old.batch)
    }

    /// Verifies the export's log, so that its evidence can be used.
    pub fn open(self) -> Result<OpenExport> {
        let mut history = History::new(self.roster()?);
        history.extend(&self.blocks).context("the export's log does not verify")?;
        let folder = tempfile::tempdir().context("cannot make a temporary folder")?;
        Ok(OpenExport { history, taken: Vec::new(), export: self, folder })
    }

    /// Loads the sandboxed copy of a build of `chain`, from a file that it writes in `folder`.
    pub(super) fn program(&self, chain: &Chain, build: BuildId, folder: &Path) -> Result<Program> {
        let both = chain.services().build(build).zip(self.modules.get(&build));
        let (enrolled, bytes) = both.context("the export lacks a module")?;
        ensure!(Digest::of_bytes(bytes) == enrolled.module.digest, "the export has a false module");
        let path = module_path(folder, enrolled.module.digest);
        file::replace(&path, bytes)?;
        Ok(Program::load(&path, folder)?)
    }
}

pub(crate) struct OpenExport {
    pub history: History,
    /// The entries whose bugs are to stand as they do in this log, even if the fleet has allowed them.
    pub taken: Vec<LogIndex>,
    export: Export,
    folder: TempDir,
}

impl OpenExport {
    pub fn program(&self, build: BuildId) -> Result<Program> {
        self.export.program(&self.history.chain, build, self.folder.path())
    }

    pub fn module(&self, build: BuildId) -> &[u8] {
        self.export.modules.get(&build).map_or(&[], |it| it)
    }

    /// The members' copies of each signature's input. If the export has none, this gives the input
    /// with which the audit proved the signature, as one that no member holds.
    pub fn copies(&self, signatures: Vec<Signature>) -> BTreeMap<Signature, Copies> {
        let audited = |signature| {
            let candidates = self.export.candidates.iter().filter(|it| it.signature == signature);
            Copies(candidates.map(|it| (it.input.clone(), BTreeSet::new())).collect())
        };
        let held = |it| self.export.copies.get(&it).filter(|it| it.holders() > 0).cloned();
        signatures.into_iter().map(|it| (it, held(it).unwrap_or_else(|| audited(it)))).collect()
    }
}
