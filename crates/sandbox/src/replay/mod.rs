//! Runs requests in a module's WebAssembly, and records the faults that they trip.

mod code;
mod imports;
mod instance;
mod memory;
mod numbers;
mod recorder;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use code::{Code, map};
pub use numbers::is_math;
pub use recorder::{Kind, Place, TRIPS_MAX, Trip};

use crate::Error;
use crate::module::MemoryMap;
use code::Stack;
use instance::Instance;

const IDLE_INSTANCES_MAX: usize = 8;

pub struct Run {
    pub trips: Vec<Trip>,
    pub steps: u64,
    pub finished: bool,
}

pub struct Runner {
    code: Code,
    memory: MemoryMap,
    idle: Mutex<Vec<Instance>>,
}

impl Runner {
    pub fn new(code: Code, memory: MemoryMap) -> Runner {
        Runner { code, memory, idle: Mutex::default() }
    }

    pub fn run(&self, request: &[u8], steps: i64) -> Result<Run, Error> {
        let idle = self.idle().pop();
        let mut instance = idle.map_or_else(|| self.instantiate(Stack::Callers), Ok)?;
        let run = instance.run(request, steps)?;
        let mut idle = self.idle();
        if idle.len() < IDLE_INSTANCES_MAX {
            idle.push(instance);
        }
        drop(idle);
        run.map_or_else(|| self.run_deep(request, steps), Ok)
    }

    /// How soon the machine's stack runs out depends on the machine, so it must never decide a
    /// verdict. The rare deep request gets a stack on which the module's own count ends it first.
    fn run_deep(&self, request: &[u8], steps: i64) -> Result<Run, Error> {
        let thread = std::thread::Builder::new().stack_size(Stack::Deep.bytes() + (1 << 20));
        let run = std::thread::scope(|scope| {
            let deep = || self.instantiate(Stack::Deep)?.run(request, steps);
            let thread = thread.spawn_scoped(scope, deep).map_err(Error::engine)?;
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        run.ok_or_else(|| Error::engine("the request recurses too deeply"))
    }

    fn instantiate(&self, stack: Stack) -> Result<Instance, Error> {
        Instance::new(&self.code.module(stack)?, self.memory).map_err(Error::engine)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Instance>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
