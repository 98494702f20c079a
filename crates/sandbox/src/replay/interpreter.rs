//! The same runner on wasmi, which needs no native code.

use std::path::Path;
use std::sync::{Mutex, OnceLock, PoisonError};

use wasmi::{Caller, CompilationMode, Engine, Func, Global, Module, Store, TrapCode, TypedFunc};

use super::Run;
use super::memory::{Memory, Object};
use super::numbers;
use super::recorder::{Access, Recorder, Stop};
use crate::Error;
use crate::layout::STACK_TOP;
use crate::module::MemoryMap;

impl wasmi::errors::HostError for Stop {}

pub struct Code {
    wasm: Vec<u8>,
    module: OnceLock<Result<Module, wasmi::Error>>,
}

impl Code {
    pub fn cached(wasm: &[u8], _cache: &Path) -> Result<Code, Error> {
        Ok(Code { wasm: wasm.to_vec(), module: OnceLock::new() })
    }

    fn module(&self) -> Result<&Module, Error> {
        let module = self.module.get_or_init(|| {
            let mut config = wasmi::Config::default();
            config.compilation_mode(CompilationMode::Lazy);
            config.set_max_recursion_depth(1 << 20).set_max_stack_height(1 << 30);
            Module::new(&Engine::new(&config), &self.wasm)
        });
        module.as_ref().map_err(Error::engine)
    }
}

pub struct Runner {
    code: Code,
    map: MemoryMap,
    idle: Mutex<Vec<Instance>>,
}

impl Runner {
    pub fn new(code: Code, map: MemoryMap) -> Runner {
        Runner { code, map, idle: Mutex::default() }
    }

    pub fn run(&self, request: &[u8], steps: i64) -> Result<Run, Error> {
        let idle = || self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let reused = idle().pop();
        let mut instance = match reused {
            Some(instance) => instance,
            None => Instance::new(self.code.module()?, self.map).map_err(Error::engine)?,
        };
        let run = instance.run(request, steps).map_err(Error::engine)?;
        idle().push(instance);
        Ok(run)
    }
}

struct Host {
    recorder: Recorder,
    map: MemoryMap,
    memory: Option<wasmi::Memory>,
}

type Guest<'a> = Caller<'a, Host>;
type Answer<T> = Result<T, wasmi::Error>;

fn enter<T>(
    mut guest: Guest,
    work: impl FnOnce(&mut Recorder, &mut Memory) -> Result<T, Stop>,
) -> Answer<T> {
    let memory = guest.data().memory.ok_or(wasmi::Error::host(Stop::Exit))?;
    let (bytes, host) = memory.data_and_store_mut(&mut guest);
    work(&mut host.recorder, &mut Memory { bytes, map: host.map }).map_err(wasmi::Error::host)
}

/// Only what the stock services import.
fn resolve(store: &mut Store<Host>, name: &str) -> Answer<Func> {
    Ok(match name {
        "cordon_fault" => Func::wrap(store, |guest: Guest, pointer: u64, size: u64, flags: u32| {
            enter(guest, |recorder, memory| recorder.fault(memory, pointer, size, flags))
        }),
        "cordon_overrun" => Func::wrap(
            store,
            |guest: Guest,
             start: u64,
             room: u64,
             label: u32,
             offset: i64,
             size: u64,
             flags: u32| {
                let (object, access) =
                    (Object { start, size: room, label }, Access { offset, size, flags });
                enter(guest, |recorder, memory| recorder.overrun(memory, None, object, access))
            },
        ),
        "cordon_misuse" => Func::wrap(store, |guest: Guest, misuse: u32, subject: u64| {
            enter(guest, |recorder, memory| recorder.misuse(memory, misuse, subject))
        }),
        "cordon_exit" => {
            Func::wrap(store, || -> Answer<()> { Err(wasmi::Error::host(Stop::Exit)) })
        }
        "cordon_out_of_memory" => {
            Func::wrap(store, || -> Answer<()> { Err(wasmi::Error::host(Stop::Exhausted)) })
        }
        "cordon_parse_double" => Func::wrap(store, |guest: Guest, text: u64, size: u64| {
            enter(guest, |_, memory| {
                let text = memory.at(text, size).and_then(|bytes| str::from_utf8(bytes).ok());
                Ok(text.and_then(|text| text.parse::<f64>().ok()).unwrap_or(0.0))
            })
        }),
        "cordon_print_double" => Func::wrap(
            store,
            |guest: Guest,
             to: u64,
             room: u64,
             value: f64,
             letter: u32,
             digits: i32,
             alternate: u32| {
                let text = numbers::print(value, letter as u8, digits, alternate != 0);
                let size = room.min(text.len() as u64);
                enter(guest, |_, memory| {
                    memory
                        .at(to, size)
                        .ok_or(Stop::Exit)?
                        .copy_from_slice(&text.as_bytes()[..size as usize]);
                    Ok(size)
                })
            },
        ),
        "ldexp" => Func::wrap(store, libm::ldexp),
        _ => return Err(wasmi::Error::new(format!("the interpreter lacks `{name}`"))),
    })
}

struct Instance {
    store: Store<Host>,
    memory: wasmi::Memory,
    entry: TypedFunc<u32, ()>,
    /// The stack pointer, its lowest point, and the steps left.
    globals: Vec<Global>,
    variables: Vec<u8>,
}

impl Instance {
    fn new(module: &Module, map: MemoryMap) -> Answer<Instance> {
        let mut store =
            Store::new(module.engine(), Host { recorder: Recorder::default(), map, memory: None });
        let imports = module.imports().map(|import| Ok(resolve(&mut store, import.name())?.into()));
        let imports = imports.collect::<Answer<Vec<_>>>()?;
        let instance = wasmi::Instance::new(&mut store, module, &imports)?;
        let missing = || wasmi::Error::new("the module lacks an export");
        let memory = instance.get_memory(&store, "memory").ok_or_else(missing)?;
        store.data_mut().memory = Some(memory);
        let globals =
            ["stack", "lowest_stack", "steps"].iter().map(|name| instance.get_global(&store, name));
        Ok(Instance {
            variables: memory.data(&store)[map.variables as usize..map.zeroed as usize].to_vec(),
            entry: instance.get_typed_func(&store, "cordon_run")?,
            globals: globals.collect::<Option<_>>().ok_or_else(missing)?,
            memory,
            store,
        })
    }

    fn run(&mut self, request: &[u8], steps: i64) -> Answer<Run> {
        for (global, value) in self.globals.iter().zip([STACK_TOP as i64, STACK_TOP as i64, steps])
        {
            global.set(&mut self.store, value.into())?;
        }
        let map = self.store.data().map;
        self.memory.write(&mut self.store, map.heap as usize + 16, request)?;
        self.store.data_mut().recorder = Recorder::new(request.len());
        let result = self.entry.call(&mut self.store, request.len() as u32);
        let [lowest, left] =
            [1, 2].map(|index| self.globals[index].get(&self.store).i64().unwrap_or(0));
        let (bytes, host) = self.memory.data_and_store_mut(&mut self.store);
        Memory { bytes, map }.reset(&self.variables, lowest as u64);
        let finished = result.err().is_none_or(|error| {
            matches!(error.downcast_ref(), Some(Stop::Exit))
                || (error.as_trap_code() == Some(TrapCode::UnreachableCodeReached) && left >= 0)
        });
        Ok(Run {
            trips: std::mem::take(&mut host.recorder).trips,
            steps: steps.abs_diff(left),
            finished,
        })
    }
}
