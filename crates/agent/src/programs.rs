//! The modules on this host's disk, and those of them that are loaded.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use anyhow::{Result, ensure};
use bytes::Bytes;
use cordon_host::{CHUNK_BYTES, Message};
use cordon_ledger::{Chain, Digest, Module};
use cordon_sandbox::Program;

use crate::Config;
use crate::setup::module_path;

pub(crate) struct Programs {
    /// The first is this host's own, where fetched modules go.
    folders: Vec<PathBuf>,
    code_cache: PathBuf,
    loaded: RwLock<BTreeMap<Digest, (Arc<Program>, PathBuf)>>,
}

impl Programs {
    /// Loads the builds that have signatures, so that a restarted host blocks at once.
    pub fn open(config: &Config, chain: &Chain) -> Self {
        let programs = Self {
            folders: [config.data.join("modules")]
                .into_iter()
                .chain(config.modules.iter().cloned())
                .collect(),
            code_cache: config.code_cache.clone().unwrap_or_else(|| config.data.join("code")),
            loaded: RwLock::default(),
        };
        for (_, build) in chain.services().live().filter(|(_, build)| !build.enforced.is_empty()) {
            // The host asks for every module again, and fetches those that fail.
            programs.load(&build.module, None, false).ok();
        }
        programs
    }

    pub fn get(&self, digest: Digest) -> Option<Arc<Program>> {
        Some(self.loaded.read().expect("a panic aborts").get(&digest)?.0.clone())
    }

    /// Whether the module is now loaded. It may have to be compiled first, which takes a while.
    pub fn load(&self, module: &Module, fetched: Option<Bytes>, vet: bool) -> Result<bool> {
        if let Some(bytes) = fetched {
            let path = module_path(&self.folders[0], module.digest);
            let partial = path.with_added_extension("part");
            fs::create_dir_all(&self.folders[0])?;
            fs::write(&partial, bytes)?;
            if vet {
                // A member's vote to enrol it is a promise that it can be had.
                File::open(&partial)?.sync_all()?;
            }
            fs::rename(partial, path)?;
        }
        let mut outcome = Ok(false);
        for path in self.places(module.digest).filter(|path| path.exists()) {
            outcome = self.load_file(module, path, vet).map(|()| true);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn places(&self, digest: Digest) -> impl Iterator<Item = PathBuf> {
        self.folders.iter().map(move |folder| module_path(folder, digest))
    }

    fn load_file(&self, module: &Module, path: PathBuf, vet: bool) -> Result<()> {
        let program = Program::load(&path, &self.code_cache)?;
        ensure!(program.digest() == module.digest.0, "{} is damaged", path.display());
        ensure!(
            program.name() == module.name,
            "the module is of {}, not {}",
            program.name(),
            module.name
        );
        if vet {
            program.check_tolerance()?;
        }
        self.loaded
            .write()
            .expect("a panic aborts")
            .insert(module.digest, (Arc::new(program), path));
        Ok(())
    }

    pub fn unload(&self, digest: Digest) {
        self.loaded.write().expect("a panic aborts").remove(&digest);
    }

    pub fn chunk(&self, digest: Digest, offset: u32) -> Option<Message> {
        let loaded = self.loaded.read().expect("a panic aborts").get(&digest).map(|m| m.1.clone());
        // An audit asks for retired builds too.
        let file =
            loaded.into_iter().chain(self.places(digest)).find_map(|p| File::open(p).ok())?;
        let mut bytes = vec![0; CHUNK_BYTES];
        let length = file.read_at(&mut bytes, offset.into()).ok()?;
        bytes.truncate(length);
        Some(Message::Module { digest, offset, bytes: bytes.into() })
    }
}
