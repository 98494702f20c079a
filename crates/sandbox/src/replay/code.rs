//! Native code for a module: compiled once on each machine, then mapped by every host on it.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;

use memmap2::Mmap;
use wasmtime::{Config, Engine, Module};

use crate::Error;
use crate::layout::MEMORY_BYTES;

#[derive(Clone, Copy)]
pub enum Stack {
    /// What any Rust thread can spare.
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
            // A load's constant offset needs no check if it is less than this, as any global's is.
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

/// A file of native code followed by its own hash.
pub struct Code {
    file: File,
    module: OnceLock<Module>,
}

impl Code {
    pub fn cached(wasm: &[u8], cache: &Path) -> Result<Code, Error> {
        let engine = Stack::Callers.engine()?;
        let target = BuildHasherDefault::<DefaultHasher>::new()
            .hash_one(engine.precompile_compatibility_hash());
        let path = cache.join(format!("{}-{target:016x}.code", blake3::hash(wasm)));
        if let Some(code) = Code::open(&path) {
            return Ok(code);
        }
        std::fs::create_dir_all(cache).map_err(Error::file(cache))?;
        let lock = File::create(path.with_extension("lock")).map_err(Error::file(cache))?;
        lock.lock().map_err(Error::file(cache))?;
        if let Some(code) = Code::open(&path) {
            return Ok(code);
        }
        super::metering::check(wasm).map_err(Error::engine)?;
        let mut native = engine.precompile_module(wasm).map_err(Error::engine)?;
        native.extend(blake3::hash(&native).as_bytes());
        // Other hosts may have the old file mapped, so it is replaced and never overwritten.
        let (draft, mut options) = (path.with_extension("new"), File::options());
        let file = options.read(true).write(true).create(true).truncate(true).open(&draft);
        let mut file = file.map_err(Error::file(cache))?;
        file.write_all(&native)
            .and_then(|()| std::fs::rename(&draft, &path))
            .map_err(Error::file(&path))?;
        Ok(Code { file, module: OnceLock::new() })
    }

    fn open(path: &Path) -> Option<Code> {
        let file = File::open(path).ok()?;
        let bytes = map(&file).ok()?;
        let (native, hash) = bytes.split_last_chunk::<32>()?;
        (blake3::hash(native) == *hash).then_some(Code { file, module: OnceLock::new() })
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
        // SAFETY: this machine compiled the file, its hash was checked, and it is never rewritten.
        unsafe { Module::deserialize_open_file(stack.engine()?, file) }.map_err(Error::engine)
    }
}

/// Maps a content-addressed file, so that all the hosts on a machine share one copy.
#[expect(unsafe_code)]
pub fn map(file: &File) -> std::io::Result<Mmap> {
    // SAFETY: such files are replaced by renaming, and never changed in place.
    unsafe { Mmap::map(file) }
}
