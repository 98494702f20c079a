//! Runs requests in the two copies of a program. The quick copy passes clean requests, and the
//! thorough copy finds the violations in the rest.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use super::cache;
use super::code::{Code, Stack};
use super::failure_oblivious::Attempt;
use super::incremental::{Image, Listing};
use super::instance::{Conditions, Instance, Run, StartUp, Undecided};
use super::memory::State;
use super::snapshot::Snapshot;
use super::top_bytes;
use super::violation::Violation;
use crate::Error;
use crate::limits::{FIXED_TIME_SECONDS, IDLE_INSTANCES_MAX};
use crate::module::{Executable, MemoryMap};
use crate::sites::Sites;

pub struct Runner {
    quick: InstancePool,
    thorough: InstancePool,
    /// The thorough copy again, in which a stored pointer's top bytes read as zeros.
    zeroed: InstancePool,
    /// The thorough copy again, if its start-up reads the clock. See [`Variant::Recent`].
    recent: Option<InstancePool>,
    /// The thorough copy's code, which is parsed for the first [taint run](Runner::taint_run).
    listing: OnceLock<Option<Listing>>,
}

impl Runner {
    pub fn new(
        quick: Executable,
        thorough: Executable,
        sites: &Sites,
        cache: &Path,
        now: u64,
    ) -> Result<Runner, Error> {
        let thorough = InstancePool::new(thorough, sites, cache)?;
        let mut zeroed = thorough.variant(Variant::Zeroed);
        if thorough.start_up_left(|state| state.has_read_top_bytes) {
            zeroed = zeroed.started(sites)?;
        }
        let mut recent = None;
        if thorough.start_up_left(|state| state.start_up_read_time) {
            let pool = thorough.variant(Variant::Recent { time: now });
            recent = Some(InstancePool { snapshot: pool.own_snapshot()?, ..pool });
        }
        let quick = InstancePool::new(quick, sites, cache)?;
        Ok(Runner { quick, thorough, zeroed, recent, listing: OnceLock::new() })
    }

    /// Returns `None` if the quick copy got through start-up. Otherwise returns the violations of
    /// start-up, of which there may be none.
    pub fn start_up_violations(&self) -> Result<Option<Vec<Violation>>, Error> {
        match self.quick.snapshot {
            Some(_) => Ok(None),
            None => Ok(self.thorough.start_up()?.map(|start_up| start_up.run.violations)),
        }
    }

    /// Returns what sessions need to interpret the quick copy, whose code is `wasm`. There is none
    /// if that copy has no snapshot.
    pub fn image(&self, wasm: &[u8]) -> Option<Image> {
        let snapshot = self.quick.snapshot.as_ref()?;
        let instance = self.quick.instantiate(Stack::Callers).ok()?.started(snapshot).ok()?;
        Some(Image::new(Listing::new(wasm).ok()?, instance, snapshot.request_address()))
    }

    pub fn cached_files(&self) -> Vec<PathBuf> {
        let paths = |pool: &InstancePool| [pool.code.path.clone(), pool.snapshot_path()];
        let zeroed = self.thorough.start_up_left(|state| state.has_read_top_bytes);
        let variants = zeroed.then_some(&self.zeroed).into_iter().chain(&self.recent);
        let all = [&self.quick, &self.thorough].into_iter().flat_map(paths);
        all.chain(variants.map(InstancePool::snapshot_path)).collect()
    }

    pub fn screen(&self, request: &[u8], conditions: Conditions) -> Result<Run, Error> {
        match self.quick.run(request, conditions, Attempt::First)? {
            Some(run) => Ok(run),
            None => self.run(request, conditions),
        }
    }

    pub fn run(&self, request: &[u8], conditions: Conditions) -> Result<Run, Error> {
        self.attempt(request, conditions, Attempt::First)
    }

    /// Runs a request after a start-up at the time when this machine first loaded the module. Returns
    /// `None` if start-up does not read the clock, or did not finish at that time.
    pub fn run_after_recent_start_up(
        &self,
        request: &[u8],
        conditions: Conditions,
    ) -> Result<Option<Run>, Error> {
        self.recent.as_ref().map_or(Ok(None), |pool| pool.run(request, conditions, Attempt::First))
    }

    pub fn attempt(
        &self,
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
    ) -> Result<Run, Error> {
        let run = |pool: &InstancePool| {
            let run = pool.run(request, conditions, attempt)?;
            run.ok_or_else(|| Error::engine("the request recurses too deeply"))
        };
        let first = run(&self.thorough)?;
        match first.has_read_top_bytes {
            true => Ok(top_bytes::agreed(first, &run(&self.zeroed)?)),
            false => Ok(first),
        }
    }

    /// Runs an attempt only as far as it would be the same for every value of its unknown bytes.
    /// `wasm` is the thorough copy's code. Returns `None` if that cannot be interpreted.
    pub fn taint_run(
        &self,
        wasm: &[u8],
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
    ) -> Result<Option<Run>, Error> {
        let code = self.listing.get_or_init(|| Listing::new(wasm).ok());
        let Some(code) = code else { return Ok(None) };
        let run = |pool: &InstancePool| pool.taint_run(code, request, conditions, attempt);
        Ok(match run(&self.thorough)? {
            Some(first) if first.has_read_top_bytes => {
                run(&self.zeroed)?.map(|zeroed| top_bytes::agreed(first, &zeroed))
            }
            first => first,
        })
    }
}

/// How a pool starts and runs its code.
#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Plain,
    /// A stored pointer's top bytes read as zeros. See `top_bytes.rs`.
    Zeroed,
    /// Start-up runs at this time, unless the cache has a snapshot from an earlier one. That differs
    /// between machines, so it must play no part in confirming a bug.
    Recent {
        time: u64,
    },
}

/// One copy's code, and its instances that are waiting for a request.
struct InstancePool {
    code: Arc<Code>,
    memory: MemoryMap,
    /// `None` for a quick copy that gave up during start-up.
    snapshot: Option<Arc<Snapshot>>,
    variant: Variant,
    idle: Mutex<Vec<Instance>>,
}

impl InstancePool {
    fn new(
        Executable { wasm, memory }: Executable,
        sites: &Sites,
        cache: &Path,
    ) -> Result<InstancePool, Error> {
        let code = Arc::new(Code::cached(wasm, cache)?);
        let pool = InstancePool {
            code,
            memory,
            snapshot: None,
            variant: Variant::Plain,
            idle: Mutex::default(),
        };
        pool.started(sites)
    }

    /// Returns this pool with the snapshot of its own start-up, which must finish.
    fn started(self, sites: &Sites) -> Result<InstancePool, Error> {
        let how = match self.variant {
            Variant::Zeroed => "when it read zeros for the top bytes of its pointers, ",
            _ => "",
        };
        let file = cache::open(&self.snapshot_path(), || match self.start_up()? {
            Some(StartUp { run, snapshot }) => {
                snapshot.ok_or_else(|| Error::StartUp(format!("{how}{}", run.why_it_ended(sites))))
            }
            None => Ok(Vec::new()),
        })?;
        Ok(InstancePool { snapshot: Snapshot::open(file, self.memory)?.map(Arc::new), ..self })
    }

    /// Returns another pool of the same code, which has this one's snapshot.
    fn variant(&self, variant: Variant) -> InstancePool {
        let (code, snapshot, idle) = (self.code.clone(), self.snapshot.clone(), Mutex::default());
        InstancePool { code, snapshot, idle, variant, memory: self.memory }
    }

    /// Returns the snapshot of this variant's own start-up, if that finishes.
    fn own_snapshot(&self) -> Result<Option<Arc<Snapshot>>, Error> {
        let file = cache::open(&self.snapshot_path(), || {
            Ok(self.start_up()?.and_then(|it| it.snapshot).unwrap_or_default())
        })?;
        Ok(Snapshot::open(file, self.memory)?.map(Arc::new))
    }

    fn start_up_left(&self, holds: fn(State) -> bool) -> bool {
        self.snapshot.as_ref().is_some_and(|it| holds(it.state(self.memory)))
    }

    fn snapshot_path(&self) -> PathBuf {
        let kind = match self.variant {
            Variant::Plain => "",
            Variant::Zeroed => "-zeroed",
            Variant::Recent { .. } => "-recent",
        };
        self.code.path.with_extension(format!("{}{kind}.snapshot", self.memory.digest()))
    }

    /// Runs start-up in a new instance. Returns `None` if this copy gave up.
    fn start_up(&self) -> Result<Option<StartUp>, Error> {
        let time =
            if let Variant::Recent { time } = self.variant { time } else { FIXED_TIME_SECONDS };
        match self.instantiate(Stack::Callers)?.start_up(time)? {
            Err(Undecided::TooDeep) => self.on_a_deep_stack(|instance| instance.start_up(time)),
            started => Ok(started.ok()),
        }
    }

    /// Runs a request in an idle or new instance. Returns `None` if this copy gave up.
    fn run(
        &self,
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
    ) -> Result<Option<Run>, Error> {
        let Some(snapshot) = &self.snapshot else { return Ok(None) };
        let idle = self.idle().pop();
        let mut instance =
            idle.map_or_else(|| self.instantiate(Stack::Callers)?.started(snapshot), Ok)?;
        let run = instance.run(snapshot, request, conditions, attempt)?;
        let mut idle = self.idle();
        if idle.len() < IDLE_INSTANCES_MAX {
            idle.push(instance);
        }
        drop(idle);
        match run {
            Err(Undecided::TooDeep) => self.on_a_deep_stack(|instance| {
                instance.started(snapshot)?.run(snapshot, request, conditions, attempt)
            }),
            run => Ok(run.ok()),
        }
    }

    fn taint_run(
        &self,
        code: &Listing,
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
    ) -> Result<Option<Run>, Error> {
        let Some(snapshot) = &self.snapshot else { return Ok(None) };
        for is_restart in [false, true] {
            let instance = self.instantiate(Stack::Callers)?.started(snapshot)?;
            match instance.taint_run(code, snapshot, request, conditions, attempt, is_restart)? {
                Err(Undecided::Restart) => {}
                run => return Ok(run.ok()),
            }
        }
        Ok(None)
    }

    /// Runs `work` on a thread with a very large stack. How soon a thread's stack runs out depends
    /// on the machine, so it must never decide a verdict. On this stack, the module's own count of
    /// its depth ends a recursion first.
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
        let module = self.code.module(stack)?;
        let mut instance = Instance::new(&module, self.memory).map_err(Error::engine)?;
        instance.zeroes_top_bytes = self.variant == Variant::Zeroed;
        Ok(instance)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Instance>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
