//! Compiles a module's WebAssembly to native code with Wasmtime. The code is compiled once on each
//! machine, and then mapped by every host on it.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use wasmtime::{Config, Engine, Module};

use super::cache;
use crate::Error;
use crate::layout::MEMORY_BYTES;

#[derive(Clone, Copy)]
pub enum Stack {
    /// The calling thread's own stack. The size allowed is one that any Rust thread can spare.
    Callers,
    Deep,
}

impl Stack {
    pub fn bytes(self) -> usize {
        match self {
            Stack::Callers => 256 << 10,
            Stack::Deep => 1 << 30,
        }
    }

    fn engine(self) -> Result<&'static Engine, Error> {
        static ENGINES: [OnceLock<wasmtime::Result<Engine>>; 2] =
            [OnceLock::new(), OnceLock::new()];
        let engine = ENGINES[self as usize].get_or_init(|| {
            let mut config = Config::new();
            config.max_wasm_stack(self.bytes()).async_stack_size(self.bytes());
            config.cranelift_nan_canonicalization(true).table_lazy_init(false);
            // The engine need not check a load's constant offset if it is smaller than the guard
            // region. With this size, that holds for the address of every global.
            config.memory_guard_size(MEMORY_BYTES);
            config
                .wasm_backtrace_max_frames(None)
                .generate_address_map(false)
                .native_unwind_info(false);
            Engine::new(&config)
        });
        engine.as_ref().map_err(Error::engine)
    }
}

/// Native code in the cache.
pub struct Code {
    file: File,
    pub path: PathBuf,
    module: OnceLock<Module>,
}

impl Code {
    pub fn cached(wasm: &[u8], folder: &Path) -> Result<Code, Error> {
        let engine = Stack::Callers.engine()?;
        let target = BuildHasherDefault::<DefaultHasher>::new()
            .hash_one(engine.precompile_compatibility_hash());
        let digest = blake3::hash(wasm);
        let path = folder.join(format!("{digest}-{target:016x}.code"));
        let file = cache::open(&path, || {
            super::metering::check(wasm).map_err(Error::engine)?;
            // This pool's threads end when it is dropped. Those of the global pool would stay for
            // the life of the host.
            let cores = rayon::ThreadPoolBuilder::new().build().map_err(Error::engine)?;
            cores.install(|| engine.precompile_module(wasm)).map_err(Error::engine)
        })?;
        Ok(Code { file, path, module: OnceLock::new() })
    }

    pub fn module(&self, stack: Stack) -> Result<Module, Error> {
        match (stack, self.module.get()) {
            (Stack::Callers, Some(module)) => Ok(module.clone()),
            (Stack::Callers, None) => {
                self.map(stack).map(|new| self.module.get_or_init(|| new).clone())
            }
            (Stack::Deep, _) => self.map(stack),
        }
    }

    #[expect(unsafe_code)]
    fn map(&self, stack: Stack) -> Result<Module, Error> {
        let file = self.file.try_clone().map_err(Error::engine)?;
        // SAFETY: this machine compiled the file into a cache that only its hosts can write to.
        // Its hash was checked, and it is never rewritten.
        unsafe { Module::deserialize_open_file(stack.engine()?, file) }.map_err(Error::engine)
    }
}
