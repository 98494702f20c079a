//! The two copies of a program. The thorough one proves bugs; the quick one screens requests for it.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::cache;
use super::code::{Code, Stack};
use super::detour::Attempt;
use super::incremental::Image;
use super::instance::{Instance, Run, StartUp, Undecided};
use super::snapshot::Snapshot;
use super::trip::Trip;
use crate::Error;
use crate::module::{Executable, MemoryMap};
use crate::sites::Sites;

const IDLE_INSTANCES_MAX: usize = 8;

pub struct Runner {
    quick: Pool,
    thorough: Pool,
}

impl Runner {
    pub fn new(
        quick: Executable,
        thorough: Executable,
        sites: &Sites,
        cache: &Path,
    ) -> Result<Runner, Error> {
        let thorough = Pool::new(thorough, sites, cache)?;
        Ok(Runner { quick: Pool::new(quick, sites, cache)?, thorough })
    }

    /// If the quick copy gave up during start-up, the faults that start-up trips, which may be none.
    pub fn start_up_trips(&self) -> Result<Option<Vec<Trip>>, Error> {
        match self.quick.snapshot {
            Some(_) => Ok(None),
            None => Ok(self.thorough.start_up()?.map(|start_up| start_up.run.trips)),
        }
    }

    /// What sessions need to interpret the quick copy, whose code is `wasm`, if that has a snapshot.
    pub fn image(&self, wasm: &[u8]) -> Option<Image> {
        let snapshot = self.quick.snapshot.as_ref()?;
        let instance = self.quick.instantiate(Stack::Callers).ok()?.started(snapshot).ok()?;
        Image::new(wasm, instance, snapshot.request_address()).ok()
    }

    pub fn cached_files(&self) -> Vec<PathBuf> {
        let paths = |pool: &Pool| [pool.code.path.clone(), pool.snapshot_path()];
        [&self.quick, &self.thorough].into_iter().flat_map(paths).collect()
    }

    pub fn screen(&self, request: &[u8], steps: i64) -> Result<Run, Error> {
        match self.quick.run(request, steps, Attempt::First)? {
            Some(run) => Ok(run),
            None => self.run(request, steps),
        }
    }

    pub fn run(&self, request: &[u8], steps: i64) -> Result<Run, Error> {
        self.attempt(request, steps, Attempt::First)
    }

    pub fn attempt(&self, request: &[u8], steps: i64, attempt: Attempt) -> Result<Run, Error> {
        let run = self.thorough.run(request, steps, attempt)?;
        run.ok_or_else(|| Error::engine("the request recurses too deeply"))
    }
}

/// One copy's code, and its instances that are waiting for a request.
struct Pool {
    code: Code,
    memory: MemoryMap,
    /// `None` for a quick copy that gave up during start-up.
    snapshot: Option<Snapshot>,
    idle: Mutex<Vec<Instance>>,
}

impl Pool {
    fn new(
        Executable { wasm, memory }: Executable,
        sites: &Sites,
        cache: &Path,
    ) -> Result<Pool, Error> {
        let code = Code::cached(wasm, cache)?;
        let pool = Pool { code, memory, snapshot: None, idle: Mutex::default() };
        let file = cache::open(&pool.snapshot_path(), || match pool.start_up()? {
            Some(StartUp { run, snapshot }) => {
                snapshot.ok_or_else(|| Error::StartUp(run.why_it_ended(sites)))
            }
            None => Ok(Vec::new()),
        })?;
        Ok(Pool { snapshot: Snapshot::open(file, memory)?, ..pool })
    }

    fn snapshot_path(&self) -> PathBuf {
        self.code.path.with_extension(format!("{}.snapshot", self.memory.digest()))
    }

    /// Returns `None` if this copy cannot tell.
    fn start_up(&self) -> Result<Option<StartUp>, Error> {
        match self.instantiate(Stack::Callers)?.start_up()? {
            Err(Undecided::TooDeep) => self.on_a_deep_stack(Instance::start_up),
            started => Ok(started.ok()),
        }
    }

    /// Returns `None` if this copy cannot tell.
    fn run(&self, request: &[u8], steps: i64, attempt: Attempt) -> Result<Option<Run>, Error> {
        let Some(snapshot) = &self.snapshot else { return Ok(None) };
        let idle = self.idle().pop();
        let mut instance =
            idle.map_or_else(|| self.instantiate(Stack::Callers)?.started(snapshot), Ok)?;
        let run = instance.run(snapshot, request, steps, attempt)?;
        let mut idle = self.idle();
        if idle.len() < IDLE_INSTANCES_MAX {
            idle.push(instance);
        }
        drop(idle);
        match run {
            Err(Undecided::TooDeep) => self.on_a_deep_stack(|instance| {
                instance.started(snapshot)?.run(snapshot, request, steps, attempt)
            }),
            run => Ok(run.ok()),
        }
    }

    /// How soon the machine's stack runs out depends on the machine, so it must never decide a
    /// verdict. The rare deep request gets a stack on which the module's own count ends it first.
    fn on_a_deep_stack<T: Send>(
        &self,
        work: impl FnOnce(Instance) -> Result<Result<T, Undecided>, Error> + Send,
    ) -> Result<Option<T>, Error> {
        let thread = std::thread::Builder::new().stack_size(Stack::Deep.bytes() + (1 << 20));
        std::thread::scope(|scope| {
            let deep = || Ok(work(self.instantiate(Stack::Deep)?)?.ok());
            let thread = thread.spawn_scoped(scope, deep).map_err(Error::engine)?;
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn instantiate(&self, stack: Stack) -> Result<Instance, Error> {
        Instance::new(&self.code.module(stack)?, self.memory).map_err(Error::engine)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Instance>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
