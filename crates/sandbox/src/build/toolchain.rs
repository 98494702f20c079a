//! Runs clang and its linker. Version 19 is pinned, because the instrumenter parses the IR that it
//! prints.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::progress::{Progress, in_parallel};
use super::{Config, frames};
use crate::Error;
use crate::instrument::{Instrumented, NativeCalls, Origin, Unit};
use crate::layout::{self, DATA_START, MEMORY_BYTES, STACK_TOP};

const CLANG: &str = "clang-19";
const LINKER: &str = "wasm-ld-19";
const LISTED_FILES: &str = "libc/listed.c";

macro_rules! embed {
    ($($path:literal)*) => { &[$(($path, include_str!(concat!("../../runtime/", $path)))),*] };
}

/// The name and text of each C file that is compiled into every module.
pub const RUNTIME: &[(&str, &str)] = embed!(
    "include/cordon.h" "include/cordon_files.h" "include/bits/wordsize.h" "include/gnu/stubs.h"
    "include/sanitizer/asan_interface.h" "include/cordon_arguments.h" "runtime.c"
    "checks/addresses.h" "checks/depth.h" "libc/clock.c" "libc/environment.c" "libc/errors.c"
    "libc/random.c" "libc/signals.c" "checks/x87.h" "libc/long_double.c" "libc/threads.c"
    "checks/access.h" "checks/attribution.h" "checks/distant.h" "checks/heap.h" "checks/loops.h"
    "checks/output.h" "checks/poison.h" "checks/pools.h" "checks/stack.h" "libc/system.c"
    "libc/address.c" "libc/locale.c" "libc/number.c" "libc/print.c" "libc/process.c" "libc/scan.c"
    "libc/path.c" "libc/stdlib.c" "libc/string.c" "libc/time.c" "libc/complex.c" "libc/iconv.c"
    "libc/regex.c" "libc/search.c" "libc/files.c" "libc/folders.c" "libc/streams.c"
    "libc/arguments.c" "libc/names.c" "libc/pages.c" "libc/sockets.c" "checks/top_bytes.h"
);

/// The system's headers that lay out a type differently unless they see `__x86_64__`. The service
/// itself must not see that macro, or it would choose code that only that processor can run.
const X86_64_HEADERS: &str = "bits/typesizes.h bits/struct_stat.h bits/struct_mutex.h \
    bits/struct_rwlock.h bits/pthreadtypes-arch.h bits/ipctypes.h bits/fcntl.h bits/fenv.h \
    bits/sigcontext.h sys/ucontext.h asm/bitsperlong.h linux/eventpoll.h";

const TARGET: &str = "--target=wasm64-unknown-unknown -mbulk-memory -mnontrapping-fptoint";

/// The flags that give unoptimized IR with line numbers and variable lifetimes. The source is
/// compiled as for a 64-bit Linux server, against the system's own headers.
///
/// AddressSanitizer's pass never runs, but the source is told that the sanitizer is on, because
/// some libraries then leave out a harmless over-read.
const FRONT_END: &str = "-S -emit-llvm -o - -O1 -Xclang -disable-llvm-passes -gline-tables-only \
    -fdebug-compilation-dir=. -fno-discard-value-names -fno-builtin -fwrapv -fno-strict-aliasing \
    -Xclang -fsanitize=address -fno-stack-protector -ffp-contract=off -Xclang -mlong-double-80 \
    -D__linux__ -D__linux -D__gnu_linux__ -D__unix__ -D__unix \
    -U__wasm -U__wasm__ -U__wasm64 -U__wasm64__ -D__NO_INLINE__ -D__NO_CTYPE";

/// The flags for every compilation of a source file. Old C is accepted as most compilers accept it.
const ANY_SOURCE: &str = "-U_FORTIFY_SOURCE -D__DATE__=\"1970-01-01\" -D__TIME__=\"00:00:00\" \
    -w -Wno-implicit-function-declaration -Wno-implicit-int -Wno-int-conversion \
    -Wno-incompatible-function-pointer-types -fno-color-diagnostics";

pub struct Toolchain<'a> {
    pub progress: Progress<'a>,
    work: tempfile::TempDir,
}

impl<'a> Toolchain<'a> {
    pub fn new(progress: Progress<'a>) -> Result<Self, Error> {
        let work = tempfile::tempdir().map_err(Error::file(&std::env::temp_dir()))?;
        let wrappers = X86_64_HEADERS.split_whitespace().map(|name| {
            let text = format!(
                "#pragma push_macro(\"__x86_64__\")\n#undef __x86_64__\n#define __x86_64__ 1\n\
                 #include_next <{name}>\n#pragma pop_macro(\"__x86_64__\")\n"
            );
            (format!("include/{name}"), text)
        });
        let runtime = RUNTIME.iter().map(|(name, text)| (name.to_string(), text.to_string()));
        for (name, text) in runtime.chain(wrappers) {
            let path = work.path().join(name);
            let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
            folder.and_then(|()| std::fs::write(&path, text)).map_err(Error::file(&path))?;
        }
        Ok(Toolchain { progress, work })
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
        let origin = |name| if name == "runtime.c" { Origin::Runtime } else { Origin::Library };
        let ours = ours.map(|name| (name, origin(name), layout::defines()));
        let theirs = config.sources.iter().zip(config.flags(service)?);
        let theirs = theirs.map(|(name, flags)| (name.as_str(), Origin::Service, flags));
        let jobs: Vec<_> = ours.chain(theirs).enumerate().collect();
        let compiled = in_parallel(self.progress, "compiling", &jobs, |(index, job)| {
            let (file, origin, flags) = job;
            self.compile(service, flags, *index, file, *origin)
        })?;
        let (units, inputs): (_, Vec<_>) = compiled.into_iter().unzip();
        Ok((units, inputs.concat()))
    }

    fn compile(
        &self,
        service: &Path,
        flags: &[String],
        index: usize,
        file: &str,
        origin: Origin,
    ) -> Result<(Unit, Vec<PathBuf>), Error> {
        let rule = self.folder().join(format!("{index}.d"));
        let mut clang = Command::new(CLANG);
        if origin == Origin::Service {
            clang.current_dir(service).args(["-MD", "-MF"]).arg(&rule);
        } else {
            clang.current_dir(self.folder());
        }
        clang.arg("-include").arg(self.folder().join("include/cordon_arguments.h"));
        clang.args(flags).args(TARGET.split(' ')).args(FRONT_END.split_whitespace());
        clang.arg("-isystem").arg(self.folder().join("include"));
        let [ir, _] = run(with_source(&mut clang, file), CLANG, file)?;
        // The dependency file is a rule for make: a target, then the files, with their spaces
        // escaped.
        let rule = std::fs::read_to_string(&rule)
            .unwrap_or_default()
            .replace("\\\n", " ")
            .replace("\\ ", "\0");
        let read =
            rule.split_whitespace().skip(1).map(|path| PathBuf::from(path.replace('\0', " ")));
        // A service's own headers count as inputs even if it includes them with `-isystem`.
        let is_installed =
            |path: &Path| path.starts_with("/usr") || path.starts_with(self.folder());
        let read = read.filter(|path| !is_installed(path));
        Ok((Unit::new(file, origin, &ir), read.collect()))
    }

    /// Compiles some of the units natively, to measure their calls. Also returns a warning for each
    /// that would not compile.
    pub fn measure_calls(
        &self,
        service: &Path,
        config: &Config,
        units: &[Unit],
        chosen: &[usize],
    ) -> Result<(NativeCalls, Vec<String>), Error> {
        let flags: HashMap<_, _> = config.sources.iter().zip(config.flags(service)?).collect();
        let measured = in_parallel(self.progress, "measuring stack frames", chosen, |&unit| {
            let (file, mut clang) = (&units[unit].file, Command::new(CLANG));
            clang.current_dir(service).args(&flags[file]).args(frames::FLAGS.split_whitespace());
            clang.arg("-idirafter").arg(self.folder().join("include"));
            match run(with_source(&mut clang, file), CLANG, file) {
                Ok([assembly, remarks]) => Ok(Some(frames::call_costs(&assembly, &remarks))),
                Err(Error::Compile { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        })?;
        let (mut calls, mut warnings) = (HashMap::new(), Vec::new());
        for (&unit, costs) in chosen.iter().zip(measured) {
            match costs {
                Some(costs) => _ = calls.insert(unit, costs),
                None => warnings.push(format!(
                    "{} does not compile for x86-64, so a stack overflow in it can never become a signature",
                    units[unit].file
                )),
            }
        }
        Ok((NativeCalls(calls), warnings))
    }

    /// Optimizes and links the two copies of the instrumented program, the quick one first.
    pub fn back_end(&self, program: &Instrumented) -> Result<[Vec<u8>; 2], Error> {
        let units = (0..program.codegen_units.len()).flat_map(|unit| [(true, unit), (false, unit)]);
        let mut jobs: Vec<_> = units.collect();
        // The longest jobs start first, so that the stage does not end with one core still on a
        // long job.
        jobs.sort_by_key(|(_, unit)| std::cmp::Reverse(program.codegen_units[*unit].len()));
        in_parallel(self.progress, "optimizing", &jobs, |&(thorough, unit)| {
            let source = self.folder().join(format!("{thorough}-{unit}.ll"));
            std::fs::write(&source, program.ir(unit, thorough)).map_err(Error::file(&source))?;
            let mut clang = Command::new(CLANG);
            clang.current_dir(self.folder()).args(TARGET.split(' ')).args(["-O2", "-w", "-c"]);
            run(clang.arg(&source), CLANG, "the instrumented service")?;
            std::fs::remove_file(&source).map_err(Error::file(&source))
        })?;
        Ok([
            self.link(false, program.codegen_units.len())?,
            self.link(true, program.codegen_units.len())?,
        ])
    }

    fn link(&self, thorough: bool, units: usize) -> Result<Vec<u8>, Error> {
        let wasm = self.folder().join("program.wasm");
        let flags = format!(
            "-o program.wasm -mwasm64 --no-entry --import-undefined --strip-all \
             --stack-first -zstack-size={STACK_TOP} --global-base={DATA_START} \
             --initial-memory={MEMORY_BYTES} --max-memory={MEMORY_BYTES} \
             --export=cordon_start --export=cordon_run \
             --export=cordon_state --export=cordon_objects --export=__heap_base"
        );
        let mut linker = Command::new(LINKER);
        linker
            .current_dir(self.folder())
            .args((0..units).map(|unit| format!("{thorough}-{unit}.o")));
        run(linker.args(flags.split_whitespace()), LINKER, "the service")?;
        std::fs::read(&wasm).map_err(Error::file(&wasm))
    }
}

/// Adds the last arguments for compiling a source file.
fn with_source<'c>(clang: &'c mut Command, file: &str) -> &'c mut Command {
    clang.args(ANY_SOURCE.split_whitespace());
    clang.arg(format!("-idirafter/usr/include/{}-linux-gnu", std::env::consts::ARCH));
    clang.args(["-idirafter/usr/include", "-xc", "--", file])
}

/// Returns the command's standard output and standard error.
fn run(command: &mut Command, tool: &'static str, file: &str) -> Result<[String; 2], Error> {
    let output = command.output().map_err(|cause| match cause.kind() {
        std::io::ErrorKind::NotFound => Error::MissingTool(tool),
        _ => Error::File { path: tool.into(), cause },
    })?;
    if output.status.success() {
        return Ok(
            [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned())
        );
    }
    let output = String::from_utf8_lossy(&output.stderr).chars().take(4000).collect();
    Err(Error::Compile { file: file.to_string(), output })
}
