//! The modules on this host's disk, and the programs that have been loaded from them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cordon_host::{CHUNK_BYTES, Message, transfer};
use cordon_ledger::{BugId, Chain, Digest, MODULE_BYTES_MAX, Module, Services, chunk_hash};
use cordon_native::BugName;
use cordon_replay::Bundle;
use cordon_sandbox::{Elsewhere, Program};
use cordon_stream::{BuildFile, Source};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::files::config::Config;
use crate::files::hashed;
use crate::files::replace::{create, replace_file};
use crate::files::setup::module_path;
use crate::guard::arrivals::{Arrival, Arrivals};
use crate::guard::retired_sites::RetiredSites;
use crate::locks::{lock_mutex, read_lock, write_lock};

/// The code cache's folder for the heads of modules that the host lacks.
const HEADS: &str = "heads";

/// Says whether the log lets the servers of a module go on after a fault.
pub(crate) type Lifts = Arc<dyn Fn(Digest, BugName) -> bool + Send + Sync>;

pub(crate) struct Programs {
    /// The folders to search for modules. Fetched modules are saved in the first.
    folders: Vec<PathBuf>,
    code_cache: PathBuf,
    /// Each loaded program, and its module's open file, from which peers are served.
    loaded: RwLock<BTreeMap<Digest, (Arc<Program>, File)>>,
    /// The heads of modules that the host lacks. They can arm servers, and have no files to run.
    heads: RwLock<BTreeMap<Digest, Arc<Bundle>>>,
    /// Fetched modules that could not be saved. They run from memory until they can be.
    unsaved: Mutex<BTreeMap<Digest, Bytes>>,
    /// The hashes of the chunks of each module that a peer has asked about.
    hashes: Mutex<BTreeMap<Digest, Vec<Digest>>>,
    pub arrivals: Arrivals,
    lifts: Option<Lifts>,
}

impl Programs {
    /// Loads the builds that have signatures, so that a restarted host blocks at once.
    pub fn open(config: &Config, chain: &Chain, lifts: Lifts) -> Self {
        let programs = Self {
            folders: [config.data.join("modules")]
                .into_iter()
                .chain(config.modules.iter().cloned())
                .collect(),
            code_cache: config.code_folder(),
            loaded: RwLock::default(),
            heads: RwLock::default(),
            unsaved: Mutex::default(),
            hashes: Mutex::default(),
            arrivals: Arrivals::default(),
            lifts: Some(lifts),
        };
        let has_signatures = |id| chain.services().sharing(id).any(|it| !it.1.ordered.is_empty());
        for (_, build) in chain.services().live().filter(|it| has_signatures(it.0)) {
            // An error can be ignored: the protocol later asks to load every module, and fetches
            // those that fail.
            programs.load(&build.module, None, false).ok();
        }
        programs
    }

    pub fn get(&self, digest: Digest) -> Option<Arc<Program>> {
        Some(read_lock(&self.loaded).get(&digest)?.0.clone())
    }

    /// What arming takes of a module, which may still be on its way.
    pub fn head(&self, digest: Digest) -> Option<Arc<Bundle>> {
        // In this order, a load in between hides neither.
        let head = read_lock(&self.heads).get(&digest).cloned();
        head.or_else(|| Some(self.get(digest)?.native()?.bundle().clone()))
    }

    /// Carries out [`cordon_host::Action::LoadHead`], and returns whether the chunks were enough.
    pub fn load_head(&self, module: &Module, chunks: &[Bytes], services: &Services) -> bool {
        // The head is copied, so that it does not keep the rest in memory.
        let Ok(bytes) = Bundle::head(chunks.concat().into()) else { return false };
        let bytes = Bytes::copy_from_slice(&bytes);
        let head = Bundle::open(bytes.clone());
        let Some(head) = head.ok().filter(|it| it.name() == module.name) else { return false };
        write_lock(&self.heads).insert(module.digest, Arc::new(head));
        // Without the file, the next agent fetches the head again.
        let path = self.head_path(module.digest);
        _ = fs::create_dir_all(self.code_cache.join(HEADS))
            .and_then(|()| replace_file(&path, &hashed::to_bytes(&bytes), 0o600, false));
        let live = BTreeSet::from_iter(services.live().map(|it| it.1.module.digest));
        let is_spent =
            |digest: &Digest, _: &mut _| !live.contains(digest) || self.get(*digest).is_some();
        let spent = Vec::from_iter(write_lock(&self.heads).extract_if(.., is_spent));
        spent.iter().for_each(|(digest, _)| _ = fs::remove_file(self.head_path(*digest)));
        true
    }

    /// Loads a head that an earlier agent has fetched, and returns whether there is one.
    pub fn recall_head(&self, module: &Module) -> bool {
        let bytes = hashed::read(&self.head_path(module.digest), MODULE_BYTES_MAX.into());
        let Some(head) = bytes.and_then(|it| Bundle::open(it).ok()) else { return false };
        write_lock(&self.heads).insert(module.digest, Arc::new(head));
        true
    }

    /// A head cannot be checked against its digest by itself, so it is kept in the folder that the host trusts.
    fn head_path(&self, digest: Digest) -> PathBuf {
        self.code_cache.join(HEADS).join(digest.to_string())
    }

    pub fn has_heads(&self) -> bool {
        !read_lock(&self.heads).is_empty()
    }

    /// Whether the service still has a build for the retired engine, and so is not protected.
    pub fn awaits_upgrade(&self, services: &Services, name: &str) -> bool {
        let mut builds = services.enrolled(name).filter_map(|it| self.get(it.1.module.digest));
        builds.any(|it| it.is_retired())
    }

    /// The loaded programs, in the order of their digests.
    pub fn all(&self) -> Vec<(Digest, Arc<Program>)> {
        read_lock(&self.loaded).iter().map(|(digest, it)| (*digest, it.0.clone())).collect()
    }

    /// Loads a module from `fetched`, or else from the disk, and returns whether it was found. It
    /// may have to be unpacked first, which is slow. `vet` is set on a member that must vote on
    /// enrolling the module, and adds a check of its tolerated faults. That vote promises that peers
    /// can fetch the module, so it must then be on the disk too, and synced.
    pub fn load(&self, module: &Module, fetched: Option<Bytes>, vet: bool) -> Result<bool> {
        // Peers are served from the streamed file until it is loaded.
        let streamed = self.arrivals.get(module.digest).filter(|it| it.file.is_whole());
        let outcome = streamed
            .map_or(Ok(()), |it| self.put_in_place(module.digest, |path| it.link(path)))
            .context("cannot save it")
            .and_then(|()| self.load_saved_or(module, fetched, vet));
        self.arrivals.remove(module.digest);
        outcome
    }

    fn load_saved_or(&self, module: &Module, fetched: Option<Bytes>, vet: bool) -> Result<bool> {
        if let Some(bytes) = fetched
            && let Err(error) = self.save(module.digest, &bytes)
        {
            ensure!(!vet, "cannot save it, and so cannot vote to enrol it: {error}");
            tracing::warn!(service = module.name, %error, "cannot save a module; keeping it in memory");
            let mut file = File::from(memfd_create("module", MemfdFlags::CLOEXEC)?);
            file.write_all(&bytes)?;
            self.load_file(module, format!("/proc/self/fd/{}", file.as_raw_fd()).into(), vet)?;
            lock_mutex(&self.unsaved).insert(module.digest, bytes);
            return Ok(true);
        }
        let mut outcome = Ok(false);
        for path in self.paths(module.digest).filter(|path| path.exists()) {
            // An agent that was killed may have left the file unsynced.
            let synced =
                if vet { sync_with_folders(&path).context("cannot sync it") } else { Ok(()) };
            outcome = synced.and_then(|()| self.load_file(module, path, vet)).map(|()| true);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn save(&self, digest: Digest, bytes: &[u8]) -> io::Result<()> {
        self.put_in_place(digest, |path| {
            let mut file = create(path, true)?;
            file.write_all(bytes)?;
            file.sync_all()
        })
    }

    /// `make` must sync the file. Every host syncs its modules, since it may be on a later committee.
    fn put_in_place(
        &self,
        digest: Digest,
        make: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        fs::create_dir_all(&self.folders[0])?;
        let path = module_path(&self.folders[0], digest);
        let partial = path.with_added_extension("part");
        let write = || {
            make(&partial)?;
            fs::rename(&partial, &path)?;
            sync_with_folders(&path)
        };
        write().inspect_err(|_| _ = fs::remove_file(&partial))
    }

    /// Hashes a loaded module's file, and returns whether it is whole.
    pub fn is_whole(&self, digest: Digest) -> io::Result<bool> {
        let Some(file) = self.file(digest) else { return Ok(true) };
        // Other threads share the descriptor's position.
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; 1 << 16]);
        while let length @ 1.. = file.read_at(&mut buffer, hasher.count())? {
            hasher.update(&buffer[..length]);
        }
        Ok(hasher.finalize() == digest.0)
    }

    /// Tries again to save the modules that are only in memory. Call this after a successful write.
    pub fn retry_unsaved(&self) {
        let unsaved = lock_mutex(&self.unsaved).clone();
        for (digest, _) in unsaved.iter().filter(|it| self.save(*it.0, it.1).is_ok()) {
            lock_mutex(&self.unsaved).remove(digest);
        }
    }

    pub fn has_unsaved(&self) -> bool {
        !lock_mutex(&self.unsaved).is_empty()
    }

    /// Runs `work` on a module's program, even if its build has been retired. Returns `None` if this host lacks it.
    pub fn with_any<T>(&self, digest: Digest, work: impl FnOnce(&Program) -> T) -> Option<T> {
        if let Some(program) = self.get(digest) {
            return (!program.is_retired()).then(|| work(&program));
        }
        let load = |path: PathBuf| Program::load(&path, &self.code_cache).ok();
        let program = self.paths(digest).filter_map(load).find(|it| it.digest() == digest.0)?;
        let outcome = (!program.is_retired()).then(|| work(&program));
        if self.get(digest).is_none() {
            discard_unless_shared(&program, &read_lock(&self.loaded));
            delete_cached_files(&program);
        }
        outcome
    }

    /// The names on the `new` module of the `bugs` that `input` trips on the `old` one. There are none if this host
    /// lacks the old one. Returns `None` if a replay could not be run.
    pub fn counterparts(
        &self,
        (old, bugs): (Digest, &[BugId]),
        new: Digest,
        input: &Bytes,
    ) -> Option<Vec<BugId>> {
        let new = self.get(new)?;
        let names = |follow: &dyn Fn(BugId) -> Option<(Elsewhere, Bytes)>| {
            let mut names = Vec::new();
            for &bug in bugs {
                if let Elsewhere::Named(name) = follow(bug)?.0 {
                    names.push(name);
                }
            }
            Some(names)
        };
        let by_replays = |old: &Program| names(&|bug| old.follow(bug, input, &new).ok());
        let by_sites = || {
            let sites = self.retired_sites(old)?;
            Some(names(&|bug| sites.follow(bug, input, &new).ok()))
        };
        self.with_any(old, by_replays).or_else(by_sites).unwrap_or_else(|| {
            tracing::warn!("cannot replay on a retired module, so no renamed read is carried over");
            Some(Vec::new())
        })
    }

    /// The table of a module for the retired engine, which cannot be run.
    fn retired_sites(&self, digest: Digest) -> Option<RetiredSites> {
        let is_it = |it: Program| it.is_retired() && it.digest() == digest.0;
        let path =
            self.paths(digest).find(|it| Program::load(it, &self.code_cache).is_ok_and(is_it))?;
        RetiredSites::read(&fs::read(path).ok()?).ok()
    }

    fn paths(&self, digest: Digest) -> impl Iterator<Item = PathBuf> {
        self.folders.iter().map(move |folder| module_path(folder, digest))
    }

    fn load_file(&self, module: &Module, path: PathBuf, vet: bool) -> Result<()> {
        let program = Program::load_packed(&path, &self.code_cache)?;
        ensure!(program.digest() == module.digest.0, "{} is damaged", path.display());
        ensure!(
            program.is_retired() || program.name() == module.name,
            "the module is for the service {}, not {}",
            program.name(),
            module.name
        );
        if vet {
            program.check_tolerance()?;
        }
        if let Some((sandbox, lifts)) = program.native().zip(self.lifts.clone()) {
            let digest = module.digest;
            sandbox.follow_lifts(move |name| lifts(digest, name));
        }
        let (program, file) = (Arc::new(program), File::open(path)?);
        // A program that is loaded again stays as it is, since the code cache's notes offer its copies.
        let mut loaded = write_lock(&self.loaded);
        let kept = loaded.get(&module.digest).map_or(&program, |(first, _)| first).clone();
        loaded.insert(module.digest, (kept, file));
        drop(loaded);
        if write_lock(&self.heads).remove(&module.digest).is_some() {
            _ = fs::remove_file(self.head_path(module.digest));
        }
        Ok(())
    }

    /// Unloads a program, without using the disk. The caller must run the result, which deletes its cached files.
    ///
    /// That returns the program, so that the caller can drop it on a worker thread. A large server's
    /// files are hundreds of megabytes, and the system takes a while to free them.
    pub fn unload(&self, digest: Digest) -> Option<impl FnOnce() -> Arc<Program> + use<>> {
        lock_mutex(&self.unsaved).remove(&digest);
        lock_mutex(&self.hashes).remove(&digest);
        let mut loaded = write_lock(&self.loaded);
        let (program, _) = loaded.remove(&digest)?;
        discard_unless_shared(&program, &loaded);
        Some(move || {
            delete_cached_files(&program);
            program
        })
    }

    /// Answers a peer's request for part of a module.
    pub fn chunk(&self, digest: Digest, offset: u32) -> Option<Message> {
        let Some(arrival) = self.arrivals.get(digest) else {
            return chunk_of(&self.file(digest)?, digest, offset);
        };
        let end = offset.saturating_add(CHUNK_BYTES as u32).min(arrival.file.bytes());
        let bytes = arrival.file.read(offset.min(end)..end).ok()??;
        Some(Message::Module { digest, offset, bytes })
    }

    pub fn begin_arrival(&self, module: &Module) -> io::Result<Arc<Arrival>> {
        self.arrivals.open(&self.folders[0], module)
    }

    /// The engine may call this, since it does not use the disk.
    pub fn can_stream(&self, digest: Digest) -> bool {
        self.arrivals.get(digest).is_some_and(|it| it.file.has_tail()) || self.get(digest).is_some()
    }

    pub fn stream_source(&self, digest: Digest) -> io::Result<Arc<Arrival>> {
        let whole = || {
            let file = BuildFile::whole(self.file(digest).ok_or(io::ErrorKind::NotFound)?)?;
            Ok(Arrival { file, doubts_pieces: false.into() }.into())
        };
        self.arrivals.get(digest).map_or_else(whole, Ok)
    }

    /// The files of the loaded modules, with those of this service first.
    pub fn files_like(&self, service: &str) -> impl Iterator<Item = File> {
        let mut all = self.all();
        all.sort_by_key(|it| it.1.is_retired() || it.1.name() != service);
        all.into_iter().filter_map(|it| self.file(it.0))
    }

    /// Answers a peer's request for the hashes of a module's chunks.
    pub fn hashes(&self, digest: Digest) -> Option<Message> {
        let mut known = lock_mutex(&self.hashes);
        if let Entry::Vacant(unknown) = known.entry(digest) {
            let file = BuildFile::whole(self.file(digest)?).ok()?;
            let module = Module { name: String::new(), digest, bytes: file.bytes() };
            let hash = |(number, at): (u32, u32)| {
                let end = at + (module.bytes - at).min(CHUNK_BYTES as u32);
                Some(chunk_hash(number, &file.read(at..end).ok()??))
            };
            let starts = (0..module.bytes.min(MODULE_BYTES_MAX)).step_by(CHUNK_BYTES);
            let hashes: Vec<_> = (0..).zip(starts).map(hash).collect::<Option<_>>()?;
            if module.has_chunk_hashes(&hashes) {
                unknown.insert(hashes);
            }
        }
        Some(transfer::Message::ModuleHashes(digest, known.get(&digest)?.clone()).into())
    }

    fn file(&self, digest: Digest) -> Option<File> {
        let loaded = read_lock(&self.loaded);
        let file = loaded.get(&digest).and_then(|(_, file)| file.try_clone().ok());
        // Modules that are not loaded are served too, because an audit asks for retired builds.
        file.or_else(|| self.paths(digest).find_map(|path| File::open(path).ok()))
    }
}

/// Builds with one executable share its unpacked files.
fn discard_unless_shared(program: &Program, loaded: &BTreeMap<Digest, (Arc<Program>, File)>) {
    let executable = |it: &Program| Some(it.native()?.bundle().program());
    if loaded.values().all(|(other, _)| executable(other) != executable(program)) {
        program.native().inspect(|sandbox| sandbox.discard_files_when_dropped());
    }
}

fn delete_cached_files(program: &Program) {
    program.cached_files().iter().for_each(|path| _ = fs::remove_file(path));
}

/// Syncs a module's file, its folder, and the folder above, in which that one may be new.
fn sync_with_folders(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    path.ancestors().take(3).try_for_each(|it| match File::open(it)?.sync_all() {
        // A read-only file system, as in a packaged image, may not support syncs and needs none.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        outcome => outcome,
    })
}

/// The answer to [`Message::WantModule`], from the file that `digest` names.
pub fn chunk_of(file: &File, digest: Digest, offset: u32) -> Option<Message> {
    let mut bytes = vec![0; CHUNK_BYTES];
    let length = file.read_at(&mut bytes, offset.into()).ok()?;
    bytes.truncate(length);
    Some(Message::Module { digest, offset, bytes: bytes.into() })
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn programs_in(folder: &Path, code_cache: &Path) -> Programs {
        Programs {
            folders: vec![folder.into()],
            code_cache: code_cache.into(),
            loaded: RwLock::default(),
            heads: RwLock::default(),
            unsaved: Mutex::default(),
            hashes: Mutex::default(),
            arrivals: Arrivals::default(),
            lifts: None,
        }
    }

    /// Builds a service that reads a table of this size, at the index in its request.
    pub fn toy(size: u8) -> (tempfile::TempDir, Module) {
        let home = tempfile::tempdir().unwrap();
        let harness = format!(
            "static volatile char table[{size}];
            int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {{
                return size ? table[data[0]] & 0 : 0;
            }}"
        );
        let settings = "name = 'toy'\nsources = ['harness.c']\nmax_request_bytes = 16\n";
        fs::create_dir(home.path().join("benign")).unwrap();
        for (name, text) in
            [("harness.c", &*harness), ("service.toml", settings), ("benign/0", "\0")]
        {
            fs::write(home.path().join(name), text).unwrap();
        }
        let built = cordon_sandbox::build(home.path()).unwrap();
        (home, crate::files::setup::module_of(&built).unwrap())
    }

    #[test]
    fn a_members_sandboxes_are_started_a_few_at_a_time_until_all_are_warm() {
        use crate::guard::warming::{Duties, Warming};
        let (cache, builds) = (tempfile::tempdir().unwrap(), [16, 17, 18].map(toy));
        let mut programs = programs_in(cache.path(), cache.path());
        programs.folders = builds.iter().map(|(home, _)| home.path().join("build")).collect();
        builds.iter().for_each(|it| assert!(programs.load(&it.1, None, false).unwrap()));
        let (warming, all) = (Warming::new(&Config::default()), programs.all());
        assert!(warming.next_chore(&all).is_none(), "an ordinary host catches up first");
        let needs = Arc::new([("toy".into(), cordon_host::Need::Reserve)].into());
        warming.set_duties(Duties { needs, has_been_ready: true, ..Duties::default() });
        while let Some(chore) = warming.next_chore(&all) {
            warming.run(chore).unwrap();
        }
        assert!(
            all.iter().all(|it| it.1.native().unwrap().kept().cost.is_none()),
            "it only stores them"
        );
        warming.set_duties(Duties { is_member: true, ..Duties::default() });
        for _ in 0..3 {
            let chores = Vec::from_iter(std::iter::from_fn(|| warming.next_chore(&all)));
            assert!(chores.len() <= 2);
            chores.into_iter().for_each(|it| warming.run(it).unwrap());
        }
        let is_warm =
            |it: &Program| it.native().unwrap().kept().level == Some(cordon_replay::Keep::Fork);
        assert!(all.iter().all(|it| is_warm(&it.1)) && warming.next_chore(&all).is_none());

        let cramped = Warming::new(&Config { sandbox_memory_mb: Some(0), ..Config::default() });
        assert_eq!([&warming, &cramped].map(|it| it.wind_down(programs.all()).len()), [0, 3]);
        all[0].1.native().unwrap().stop();
        assert!(warming.next_chore(&all).is_none(), "an agent that is stopping starts nothing");
    }

    #[test]
    fn the_start_of_a_module_gives_its_head_and_no_program() {
        let (home, module) = toy(16);
        let bytes =
            Bytes::from(fs::read(module_path(&home.path().join("build"), module.digest)).unwrap());
        let (programs, services) = (programs_in(home.path(), home.path()), Services::default());
        let length = Bundle::head(bytes.clone()).unwrap().len();
        assert!(!programs.load_head(&module, &[bytes.slice(..length - 1)], &services));
        let renamed = Module { name: "other".into(), ..module.clone() };
        assert!(!programs.load_head(&renamed, &[bytes.slice(..length)], &services));
        assert!(programs.load_head(
            &module,
            &[bytes.slice(..9), bytes.slice(9..length)],
            &services
        ));
        assert!(programs.get(module.digest).is_none());
    }

    #[test]
    fn saving_a_module_follows_no_symbolic_link() {
        let (home, digest) = (tempfile::tempdir().unwrap(), Digest::of_bytes(b"module"));
        let (key, path) = (home.path().join("identity.key"), module_path(home.path(), digest));
        fs::write(&key, "secret").unwrap();
        std::os::unix::fs::symlink(&key, path.with_added_extension("part")).unwrap();
        let programs = programs_in(home.path(), home.path());
        // A first attempt may fail, as long as it clears the way for the next.
        programs.save(digest, b"module").or_else(|_| programs.save(digest, b"module")).unwrap();
        assert_eq!(fs::read_to_string(key).unwrap(), "secret");
        assert_eq!(fs::read_to_string(path).unwrap(), "module");
    }

    #[test]
    fn a_read_is_carried_to_a_new_build_only_if_a_read_is_known_to_have_been_reported() {
        let (home, module) = toy(16);
        let programs = programs_in(&home.path().join("build"), &home.path().join("code"));
        assert!(programs.load(&module, None, false).unwrap());
        let read = programs.get(module.digest).unwrap().run(&[16]).unwrap().bugs[0];
        let carried = |old| programs.counterparts((old, &[read]), module.digest, &vec![16].into());
        assert_eq!(carried(module.digest), Some(vec![read]));
        assert_eq!(carried(Digest::default()), Some(Vec::new()), "the old module is gone");
    }

    #[test]
    fn a_module_that_cannot_be_saved_guards_but_is_not_vetted() {
        let (home, module) = toy(16);
        let bytes =
            Bytes::from(fs::read(module_path(&home.path().join("build"), module.digest)).unwrap());
        let folder = home.path().join("modules");
        let programs = Programs {
            folders: vec![folder.clone()],
            code_cache: home.path().into(),
            loaded: RwLock::default(),
            heads: RwLock::default(),
            unsaved: Mutex::default(),
            hashes: Mutex::default(),
            arrivals: Arrivals::default(),
            lifts: None,
        };
        fs::write(&folder, "a file is in the folder's place").unwrap();
        assert!(programs.load(&module, Some(bytes.clone()), false).unwrap());
        assert!(programs.load(&module, Some(bytes.clone()), true).is_err());
        assert!(!programs.load(&module, None, true).unwrap());
        fs::remove_file(&folder).unwrap();
        assert!(programs.load(&module, Some(bytes), true).unwrap());
    }

    #[test]
    fn a_module_that_is_loaded_again_keeps_the_copies_that_it_has_offered() {
        let cache = tempfile::tempdir().unwrap();
        let (home, module) = toy(16);
        let programs = programs_in(&home.path().join("build"), cache.path());
        let [first, second] = [(); 2].map(|()| {
            assert!(programs.load(&module, None, false).unwrap());
            programs.get(module.digest).unwrap()
        });
        assert!(Arc::ptr_eq(&first, &second));
    }

    #[test]
    fn a_retired_build_leaves_nothing_large_in_the_code_cache() {
        let cache = tempfile::tempdir().unwrap();
        let builds = [16, 17].map(toy);
        let programs = Programs {
            folders: builds.iter().map(|(home, _)| home.path().join("build")).collect(),
            code_cache: cache.path().into(),
            loaded: RwLock::default(),
            heads: RwLock::default(),
            unsaved: Mutex::default(),
            hashes: Mutex::default(),
            arrivals: Arrivals::default(),
            lifts: None,
        };
        let [retired, live] = builds.each_ref().map(|(_, module)| {
            assert!(programs.load(module, None, false).unwrap());
            programs.get(module.digest).unwrap().native().unwrap().unpack().unwrap();
            module.digest
        });
        programs.unload(retired).unwrap()();
        let paths = fs::read_dir(&cache).unwrap().map(|entry| entry.unwrap().path());
        let (unpacked, mut left): (Vec<_>, Vec<_>) = paths.partition(|path| path.is_dir());
        left.retain(|path| path.metadata().unwrap().len() > 0);
        let mut needed = programs.get(live).unwrap().cached_files();
        left.sort();
        needed.sort();
        assert_eq!((unpacked.len(), left), (1, needed));
    }
}
