//! Drives clang and its linker. Version 19 is pinned, because the instrumenter reads its output.

use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::Config;
use crate::Error;
use crate::instrument::{Origin, Unit};
use crate::layout::{self, DATA_START, FIRST_CALLEE, MEMORY_BYTES, STACK_TOP};

const CLANG: &str = "clang-19";
const LINKER: &str = "wasm-ld-19";
const LISTED_FILES: &str = "libc/listed.c";

macro_rules! embed {
    ($($path:literal)*) => { &[$(($path, include_str!(concat!("../../runtime/", $path)))),*] };
}

/// The C that goes into every module.
pub const RUNTIME: &[(&str, &str)] = embed!(
    "include/cordon.h" "include/cordon_files.h" "include/bits/wordsize.h" "include/gnu/stubs.h"
    "include/sanitizer/asan_interface.h" "runtime.c"
    "checks/access.h" "checks/aftermath.h" "checks/blame.h" "checks/heap.h" "checks/poison.h"
    "checks/clues.h" "checks/far.h" "checks/output.h" "checks/spills.h" "checks/stack.h"
    "libc/address.c" "libc/locale.c" "libc/number.c" "libc/print.c" "libc/process.c" "libc/scan.c"
    "libc/path.c" "libc/stdlib.c" "libc/string.c" "libc/time.c" "libc/complex.c" "libc/iconv.c"
    "libc/regex.c" "libc/search.c" "libc/files.c" "libc/folders.c" "libc/streams.c"
);

const TARGET: &str = "--target=wasm64-unknown-unknown -mbulk-memory -mnontrapping-fptoint";

/// Unoptimized IR with line numbers and scopes, for C as it is on a 64-bit Linux server, against
/// that server's own headers. Old C is let through, as most compilers would. AddressSanitizer's
/// pass never runs, but the source sees it: some libraries drop a harmless over-read when they do.
const FRONT_END: &str = "-S -emit-llvm -o - -O1 -Xclang -disable-llvm-passes -gline-tables-only \
    -fdebug-compilation-dir=. -fno-discard-value-names -fno-builtin -fwrapv -fno-strict-aliasing \
    -Xclang -fsanitize=address -fno-stack-protector -ffp-contract=off -Xclang -mlong-double-64 \
    -D__linux__ -D__unix__ -U__wasm -U__wasm__ -U__wasm64 -U__wasm64__ -U_FORTIFY_SOURCE \
    -D__NO_INLINE__ -D__NO_CTYPE -D__DATE__=\"1970-01-01\" -D__TIME__=\"00:00:00\" \
    -w -Wno-implicit-function-declaration -Wno-implicit-int -Wno-int-conversion \
    -Wno-incompatible-function-pointer-types -fno-color-diagnostics";

pub struct Toolchain {
    work: tempfile::TempDir,
}

impl Toolchain {
    pub fn new() -> Result<Toolchain, Error> {
        let work = tempfile::tempdir().map_err(Error::file(&std::env::temp_dir()))?;
        for (name, text) in RUNTIME {
            let path = work.path().join(name);
            let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
            folder.and_then(|()| std::fs::write(&path, text)).map_err(Error::file(&path))?;
        }
        Ok(Toolchain { work })
    }

    pub fn folder(&self) -> &Path {
        self.work.path()
    }

    /// Compiles the runtime and the service to IR. Also returns the service's files that were read.
    pub fn front_end(
        &self,
        service: &Path,
        config: &Config,
    ) -> Result<(Vec<Unit>, Vec<PathBuf>), Error> {
        let listed = self.folder().join(LISTED_FILES);
        std::fs::write(&listed, super::files::table(service, config)?)
            .map_err(Error::file(&listed))?;
        let ours = RUNTIME.iter().map(|(name, _)| *name).filter(|name| name.ends_with(".c"));
        let ours = ours.chain([LISTED_FILES]);
        let ours = ours.map(|name| {
            (name, if name == "runtime.c" { Origin::Runtime } else { Origin::Library })
        });
        let theirs = config.sources.iter().map(|name| (name.as_str(), Origin::Service));
        let jobs: Vec<_> = ours.chain(theirs).enumerate().collect();
        let compiled = in_parallel(&jobs, |&(index, (file, origin))| {
            self.compile(service, config, index, file, origin)
        })?;
        let (units, inputs): (_, Vec<_>) = compiled.into_iter().unzip();
        Ok((units, inputs.concat()))
    }

    fn compile(
        &self,
        service: &Path,
        config: &Config,
        index: usize,
        file: &str,
        origin: Origin,
    ) -> Result<(Unit, Vec<PathBuf>), Error> {
        let rule = self.folder().join(format!("{index}.d"));
        let mut clang = Command::new(CLANG);
        if origin == Origin::Service {
            clang.current_dir(service).args(["-MMD", "-MF"]).arg(&rule);
            clang.args(config.include.iter().map(|folder| format!("-I{folder}")));
            clang.args(config.defines.iter().map(|define| format!("-D{define}")));
        } else {
            clang.current_dir(self.folder()).args(layout::defines());
        }
        clang.args(TARGET.split(' ')).args(FRONT_END.split_whitespace());
        clang.arg("-isystem").arg(self.folder().join("include"));
        clang.arg(format!("-idirafter/usr/include/{}-linux-gnu", std::env::consts::ARCH));
        let ir = run(clang.args(["-idirafter/usr/include", "-xc", "--", file]), CLANG, file)?;
        // A rule for make: a target, then the files, with their spaces escaped.
        let rule = std::fs::read_to_string(&rule)
            .unwrap_or_default()
            .replace("\\\n", " ")
            .replace("\\ ", "\0");
        let read = rule.split_whitespace().skip(1).map(|path| path.replace('\0', " ").into());
        Ok((Unit { file: file.to_string(), origin, ir }, read.collect()))
    }

    /// Optimizes and links the instrumented program.
    pub fn back_end(&self, ir: &str) -> Result<Vec<u8>, Error> {
        let folder = tempfile::tempdir_in(self.folder()).map_err(Error::file(self.folder()))?;
        let [source, wasm] = ["program.ll", "program.wasm"].map(|name| folder.path().join(name));
        std::fs::write(&source, ir).map_err(Error::file(&source))?;
        let mut clang = Command::new(CLANG);
        clang.current_dir(&folder).args(TARGET.split(' '));
        run(clang.args(["-O2", "-w", "-c", "program.ll"]), CLANG, "the instrumented service")?;
        let flags = format!(
            "program.o -o program.wasm -mwasm64 --no-entry --import-undefined --strip-all \
             --stack-first -zstack-size={STACK_TOP} --global-base={DATA_START} --table-base={FIRST_CALLEE} \
             --initial-memory={MEMORY_BYTES} --max-memory={MEMORY_BYTES} \
             --export=cordon_start --export=cordon_run \
             --export=cordon_state --export=cordon_objects --export=__heap_base"
        );
        let mut linker = Command::new(LINKER);
        run(linker.current_dir(&folder).args(flags.split_whitespace()), LINKER, "the service")?;
        std::fs::read(&wasm).map_err(Error::file(&wasm))
    }
}

/// Does the jobs as many at a time as there are cores, and keeps their order.
pub fn in_parallel<Job: Sync, Done: Send>(
    jobs: &[Job],
    work: impl Fn(&Job) -> Result<Done, Error> + Sync,
) -> Result<Vec<Done>, Error> {
    let batches = jobs.chunks(std::thread::available_parallelism().map_or(1, usize::from));
    let done = batches.flat_map(|batch| {
        std::thread::scope(|scope| -> Vec<_> {
            let threads: Vec<_> = batch.iter().map(|job| scope.spawn(|| work(job))).collect();
            let joined = threads.into_iter().map(|thread| thread.join());
            joined.map(|done| done.unwrap_or_else(|panic| resume_unwind(panic))).collect()
        })
    });
    done.collect()
}

fn run(command: &mut Command, tool: &'static str, file: &str) -> Result<String, Error> {
    let output = command.output().map_err(|cause| match cause.kind() {
        std::io::ErrorKind::NotFound => Error::MissingTool(tool),
        _ => Error::File { path: tool.into(), cause },
    })?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let output = String::from_utf8_lossy(&output.stderr).chars().take(4000).collect();
    Err(Error::Compile { file: file.to_string(), output })
}
