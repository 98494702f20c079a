//! One instance of a module's WebAssembly. Its memory is restored after each request, which is much
//! cheaper than making a new instance.

use wasmtime::{Extern, Global, Module, Store, Trap, TypedFunc, ensure, format_err};

use super::failure_oblivious::Attempt;
use super::imports::{self, Host};
use super::incremental::Listing;
use super::memory::{Counter, Memory};
use super::recorder::Recorder;
use super::shadow::Shadow;
use super::snapshot::Snapshot;
use super::taint::Machine;
use super::termination::{Cause, Termination};
use super::violation::{Kind, Progress, Stop, Violation};
use crate::Error;
use crate::layout::{MEMORY_BYTES, SCRATCH, STACK_TOP};
use crate::limits::{START_UP_STEPS_MAX, TAINT_INSTRUCTIONS_PER_STEP};
use crate::module::MemoryMap;
use crate::sites::Sites;

/// What a run is given besides the request.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub steps: i64,
    /// The time on the program's calendar clock, in seconds since 1970.
    pub time: u64,
}

pub struct Run {
    pub violations: Vec<Violation>,
    pub steps: u64,
    pub finished: bool,
    /// Why the run ended early, or `None` if the harness returned.
    pub termination: Option<Termination>,
    /// Whether an out-of-bounds read was given a value that a second [`Attempt`] would change.
    pub guessed: bool,
    pub checks_left: u64,
    pub end: Progress,
    /// The memory that the request took or changed, all of which had to be restored.
    pub used_bytes: usize,
    /// Whether the request read the calendar clock.
    pub has_read_time: bool,
    /// Whether start-up did. At any time but the fixed one, the program has then seen a leap of years
    /// that no server sees, and a fault may come of that alone.
    pub start_up_read_time: bool,
    /// Whether start-up used a path that `service.toml` does not describe.
    pub has_unknown_path: bool,
    /// Whether start-up or the request read a pointer's top bytes from memory.
    pub has_read_top_bytes: bool,
}

impl Run {
    /// Returns whether the program did something that the sandbox cannot follow as a server would.
    pub fn has_diverged(&self) -> bool {
        let cause = self.termination.as_ref().map(|termination| termination.cause);
        matches!(cause, Some(Cause::Diverged(_) | Cause::Handled | Cause::TopBytes))
    }

    pub fn why_it_ended(&self, sites: &Sites) -> String {
        let too_far = || "the program went too far outside an object to be followed".to_string();
        self.termination.as_ref().map_or_else(too_far, |termination| termination.describe(sites))
    }
}

pub struct StartUp {
    pub run: Run,
    /// The contents of a [`Snapshot`], if start-up finished.
    pub snapshot: Option<Vec<u8>>,
}

/// Why a request must be run again.
pub enum Undecided {
    /// A check failed in the quick copy.
    GaveUp,
    /// The thread's stack was too small for the compiled code.
    TooDeep,
    /// The runtime asked for a run without distant pointers. See `distant.h`.
    Restart,
}

pub struct Instance {
    store: Store<Host>,
    memory: wasmtime::Memory,
    imports: Vec<Extern>,
    start: TypedFunc<u64, ()>,
    entry: TypedFunc<(u32, u64), ()>,
    stack: Global,
    lowest_stack: Global,
    steps: Global,
    /// Whether the program reads a stored pointer's top bytes as zeros. See `top_bytes.rs`.
    pub zeroes_top_bytes: bool,
}

impl Instance {
    /// Makes an instance that has not yet run its start-up.
    pub fn new(module: &Module, map: MemoryMap) -> wasmtime::Result<Instance> {
        let mut store = Store::new(
            module.engine(),
            Host { recorder: Recorder::default(), map, memory: None, steps_earned: 0 },
        );
        let mut imports = Vec::new();
        for import in module.imports() {
            let ty = import.ty().func().cloned().ok_or_else(|| format_err!("it imports data"))?;
            imports.push(imports::resolve(&mut store, import.name(), ty)?.into());
        }
        let instance = wasmtime::Instance::new(&mut store, module, &imports)?;
        let missing = || format_err!("the module lacks an export");
        let memory = instance.get_memory(&mut store, "memory").ok_or_else(missing)?;
        ensure!(memory.data_size(&store) as u64 == MEMORY_BYTES, "its memory has the wrong size");
        store.data_mut().memory = Some(memory);
        Ok(Instance {
            start: instance.get_typed_func(&mut store, "cordon_start")?,
            entry: instance.get_typed_func(&mut store, "cordon_run")?,
            stack: instance.get_global(&mut store, "stack").ok_or_else(missing)?,
            lowest_stack: instance.get_global(&mut store, "lowest_stack").ok_or_else(missing)?,
            steps: instance.get_global(&mut store, "steps").ok_or_else(missing)?,
            zeroes_top_bytes: false,
            memory,
            imports,
            store,
        })
    }

    /// Runs the constructors and `LLVMFuzzerInitialize`, with the calendar clock at `time`.
    pub fn start_up(mut self, time: u64) -> Result<Result<StartUp, Undecided>, Error> {
        self.prepare(START_UP_STEPS_MAX, Recorder::new(0, Attempt::First))?;
        let mut result = self.start.call(&mut self.store, time);
        // A snapshot does not include the out-of-bounds store, so it could not hold a huge block.
        if self.store.data().recorder.oblivious.holds_a_huge_block() {
            result = Err(Stop::Exhausted.into());
        }
        Ok(self.conclude(result, START_UP_STEPS_MAX)?.map(|run| {
            let started = run.finished && run.termination.is_none();
            StartUp { run, snapshot: started.then(|| Snapshot::take(&self.memory())).flatten() }
        }))
    }

    /// Skips start-up by mapping the snapshot of its result.
    pub fn started(mut self, snapshot: &Snapshot) -> Result<Instance, Error> {
        snapshot.map_into(self.memory().bytes).map_err(Error::engine)?;
        Ok(self)
    }

    pub fn run(
        &mut self,
        snapshot: &Snapshot,
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
    ) -> Result<Result<Run, Undecided>, Error> {
        match self.run_once(snapshot, request, conditions, attempt)? {
            Err(Undecided::Restart) => {
                self.memory().count(Counter::Restarts);
                self.run_once(snapshot, request, conditions, attempt)
            }
            run => Ok(run),
        }
    }

    fn run_once(
        &mut self,
        snapshot: &Snapshot,
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
    ) -> Result<Result<Run, Undecided>, Error> {
        self.prepare(conditions.steps, Recorder::new(request.len(), attempt))?;
        let address = snapshot.request_address();
        self.memory.write(&mut self.store, address, request).map_err(Error::engine)?;
        let result = self.entry.call(&mut self.store, (request.len() as u32, conditions.time));
        let run = self.conclude(result, conditions.steps);
        let lowest_stack = self.lowest_stack.get(&mut self.store).unwrap_i64();
        let used_bytes = snapshot.restore(&mut self.memory(), request.len(), lowest_stack as u64);
        Ok(run?.map(|run| Run { used_bytes, ..run }))
    }

    /// Runs a request in the interpreter of `taint`. That counts no steps, and marks no cards, so the
    /// instance cannot be restored.
    pub fn taint_run(
        mut self,
        code: &Listing,
        snapshot: &Snapshot,
        request: &[u8],
        conditions: Conditions,
        attempt: Attempt,
        is_restart: bool,
    ) -> Result<Result<Run, Undecided>, Error> {
        let mut recorder = Recorder::new(request.len(), attempt);
        recorder.oblivious.shadow = Some(Shadow::new().map_err(Error::engine)?);
        self.prepare(conditions.steps, recorder)?;
        if is_restart {
            self.memory().count(Counter::Restarts);
        }
        let address = snapshot.request_address();
        self.memory.write(&mut self.store, address, request).map_err(Error::engine)?;
        let fuel = (conditions.steps as u64).saturating_mul(TAINT_INSTRUCTIONS_PER_STEP);
        let machine = Machine::new(code, [request.len() as u64, conditions.time], fuel);
        let result = machine.run(&mut self.store, self.memory, &self.imports);
        self.conclude(result, conditions.steps)
    }

    pub fn bytes(&self) -> &[u8] {
        self.memory.data(&self.store)
    }

    fn memory(&mut self) -> Memory<'_> {
        let (bytes, host) = self.memory.data_and_store_mut(&mut self.store);
        Memory { bytes, map: host.map }
    }

    fn prepare(&mut self, steps: i64, recorder: Recorder) -> Result<(), Error> {
        let top = STACK_TOP as i64;
        for (global, value) in [(self.stack, top), (self.lowest_stack, top), (self.steps, steps)] {
            global.set(&mut self.store, value.into()).map_err(Error::engine)?;
        }
        if self.zeroes_top_bytes {
            self.memory().count(Counter::ZeroesTopBytes);
        }
        self.store.data_mut().recorder = recorder;
        Ok(())
    }

    fn conclude(
        &mut self,
        result: wasmtime::Result<()>,
        steps: i64,
    ) -> Result<Result<Run, Undecided>, Error> {
        let steps = steps.saturating_add(std::mem::take(&mut self.store.data_mut().steps_earned));
        let left = self.steps.get(&mut self.store).unwrap_i64();
        let stack = self.stack.get(&mut self.store).unwrap_i64();
        let Recorder { violations, oblivious, .. } =
            std::mem::take(&mut self.store.data_mut().recorder);
        let memory = self.memory();
        let state = memory.state();
        let cause = match result {
            Ok(()) => None,
            Err(error) => Some(match (error.downcast_ref(), error.downcast_ref()) {
                (Some(Trap::StackOverflow), _) => return Ok(Err(Undecided::TooDeep)),
                (_, Some(Stop::GaveUp)) => return Ok(Err(Undecided::GaveUp)),
                (_, Some(Stop::Restart)) if !state.restarted => return Ok(Err(Undecided::Restart)),
                (Some(_), _) if stack < SCRATCH.end as i64 => Cause::DeepStack,
                (Some(_), _) if left < 0 => Cause::OutOfSteps,
                (Some(trap), _) => Cause::Trap(*trap),
                (_, Some(Stop::Unsupported(function))) => Cause::Unsupported(*function),
                (_, Some(Stop::Diverged(what))) => Cause::Diverged(*what),
                (_, Some(Stop::Handled)) => Cause::Handled,
                (_, Some(Stop::Exit)) => Cause::Exit,
                (_, Some(Stop::Exhausted | Stop::Restart | Stop::Uncertain)) => Cause::Exhausted,
                (None, None) => return Err(Error::engine(error)),
            }),
        };
        let overflowed = violations.iter().any(|it| it.place.kind == Kind::StackExhausted);
        let cause = match state.may_overflow && !overflowed && cause.is_none_or(Cause::is_native) {
            true => Some(Cause::DeepStack),
            false => cause,
        };
        Ok(Ok(Run {
            violations,
            steps: steps.abs_diff(left),
            finished: cause.is_none_or(Cause::is_native)
                && !state.loop_ended_early
                && !oblivious.has_evicted(),
            termination: cause.map(|cause| Termination::new(cause, &memory)),
            guessed: oblivious.guessed,
            checks_left: oblivious.checks_left,
            used_bytes: 0,
            end: oblivious.progress(&state),
            has_read_time: state.has_read_time,
            start_up_read_time: state.start_up_read_time,
            has_unknown_path: state.has_unknown_path,
            has_read_top_bytes: state.has_read_top_bytes,
        }))
    }
}
