//! The two copies of a program. The thorough one proves bugs; the quick one screens requests for it.

use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::code::{Code, Stack};
use super::detour::Attempt;
use super::instance::{Instance, Run, Undecided};
use crate::Error;
use crate::module::{Executable, MemoryMap};

const IDLE_INSTANCES_MAX: usize = 8;

pub struct Runner {
    quick: Pool,
    thorough: Pool,
}

impl Runner {
    pub fn new(quick: Executable, thorough: Executable, cache: &Path) -> Result<Runner, Error> {
        Ok(Runner { quick: Pool::new(quick, cache)?, thorough: Pool::new(thorough, cache)? })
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
    idle: Mutex<Vec<Instance>>,
}

impl Pool {
    fn new(Executable { wasm, memory }: Executable, cache: &Path) -> Result<Pool, Error> {
        Ok(Pool { code: Code::cached(wasm, cache)?, memory, idle: Mutex::default() })
    }

    /// Returns `None` if this copy cannot tell.
    fn run(&self, request: &[u8], steps: i64, attempt: Attempt) -> Result<Option<Run>, Error> {
        let idle = self.idle().pop();
        let mut instance = idle.map_or_else(|| self.instantiate(Stack::Callers), Ok)?;
        let run = instance.run(request, steps, attempt)?;
        let mut idle = self.idle();
        if idle.len() < IDLE_INSTANCES_MAX {
            idle.push(instance);
        }
        drop(idle);
        match run {
            Err(Undecided::TooDeep) => self.run_deep(request, steps, attempt),
            run => Ok(run.ok()),
        }
    }

    /// How soon the machine's stack runs out depends on the machine, so it must never decide a
    /// verdict. The rare deep request gets a stack on which the module's own count ends it first.
    fn run_deep(&self, request: &[u8], steps: i64, attempt: Attempt) -> Result<Option<Run>, Error> {
        let thread = std::thread::Builder::new().stack_size(Stack::Deep.bytes() + (1 << 20));
        std::thread::scope(|scope| {
            let deep = || Ok(self.instantiate(Stack::Deep)?.run(request, steps, attempt)?.ok());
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
