//! One running copy of a module. It is wiped after each request, which is much cheaper than a new one.

use wasmtime::{Global, Module, Store, Trap, TypedFunc, ensure, format_err};

use super::detour::Attempt;
use super::imports::{self, Host};
use super::memory::{Counter, Memory};
use super::recorder::Recorder;
use super::trip::{Spill, Stop, Trip};
use crate::Error;
use crate::layout::{MEMORY_BYTES, STACK_TOP};
use crate::module::MemoryMap;

/// From the start of the heap to its first block.
const REQUEST_OFFSET: u64 = 16;

pub struct Run {
    pub trips: Vec<Trip>,
    pub spills: Vec<Spill>,
    pub steps: u64,
    pub finished: bool,
    /// A stray read was given a number that we made up.
    pub guessed: bool,
    pub checks_left: u64,
}

impl Run {
    /// All that a benign request makes tolerated.
    pub fn slips(&self) -> impl Iterator<Item = &Trip> {
        self.trips.iter().chain(self.spills.iter().map(|spill| &spill.trip))
    }
}

/// Why a request must be run again.
pub enum Undecided {
    /// A check failed in the quick copy.
    GaveUp,
    /// The machine's stack was too small.
    TooDeep,
}

pub struct Instance {
    store: Store<Host>,
    memory: wasmtime::Memory,
    entry: TypedFunc<u32, ()>,
    stack: Global,
    lowest_stack: Global,
    steps: Global,
    /// The initial values of the service's variables.
    variables: Vec<u8>,
    /// A request starts again once at most, whatever the module asks.
    restarting: bool,
}

impl Instance {
    pub fn new(module: &Module, map: MemoryMap) -> wasmtime::Result<Instance> {
        let mut store =
            Store::new(module.engine(), Host { recorder: Recorder::default(), map, memory: None });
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
        let variables = memory.data(&store).get(map.variables as usize..map.zeroed as usize);
        Ok(Instance {
            variables: variables.ok_or_else(missing)?.to_vec(),
            entry: instance.get_typed_func(&mut store, "cordon_run")?,
            stack: instance.get_global(&mut store, "stack").ok_or_else(missing)?,
            lowest_stack: instance.get_global(&mut store, "lowest_stack").ok_or_else(missing)?,
            steps: instance.get_global(&mut store, "steps").ok_or_else(missing)?,
            memory,
            store,
            restarting: false,
        })
    }

    pub fn run(
        &mut self,
        request: &[u8],
        steps: i64,
        attempt: Attempt,
    ) -> Result<Result<Run, Undecided>, Error> {
        let top = STACK_TOP as i64;
        for (global, value) in [(self.stack, top), (self.lowest_stack, top), (self.steps, steps)] {
            global.set(&mut self.store, value.into()).map_err(Error::engine)?;
        }
        let map = self.store.data().map;
        let start = u64::from(map.heap) + REQUEST_OFFSET;
        self.memory.write(&mut self.store, start as usize, request).map_err(Error::engine)?;
        self.store.data_mut().recorder = Recorder::new(request.len(), attempt);

        let result = self.entry.call(&mut self.store, request.len() as u32);

        let [lowest_stack, left] =
            [self.lowest_stack, self.steps].map(|global| global.get(&mut self.store).unwrap_i64());
        let (bytes, host) = self.memory.data_and_store_mut(&mut self.store);
        let mut memory = Memory { bytes, map };
        let cut_short = memory.state().cut_short;
        memory.reset(&self.variables, lowest_stack as u64);
        let finished = match result {
            Ok(()) => true,
            Err(error) => match (error.downcast_ref(), error.downcast_ref()) {
                (Some(Trap::StackOverflow), _) => return Ok(Err(Undecided::TooDeep)),
                (_, Some(Stop::GaveUp)) => return Ok(Err(Undecided::GaveUp)),
                (_, Some(Stop::Again)) if !std::mem::replace(&mut self.restarting, true) => {
                    memory.count(Counter::Restarts);
                    let run = self.run(request, steps, attempt);
                    self.restarting = false;
                    return run;
                }
                // Natively these kill the program too, but they are not memory faults.
                (
                    Some(
                        Trap::UnreachableCodeReached
                        | Trap::IntegerDivisionByZero
                        | Trap::IntegerOverflow,
                    ),
                    _,
                ) => left >= 0,
                (_, Some(Stop::Exit)) => true,
                (Some(_), _) | (_, Some(Stop::Exhausted | Stop::Again)) => false,
                (None, None) => return Err(Error::engine(error)),
            },
        };
        let Recorder { trips, spills, detour, .. } = std::mem::take(&mut host.recorder);
        let finished = finished && !cut_short && !detour.is_lossy();
        let (guessed, checks_left) = (detour.guessed, detour.checks_left);
        Ok(Ok(Run { trips, spills, steps: steps.abs_diff(left), finished, guessed, checks_left }))
    }
}
