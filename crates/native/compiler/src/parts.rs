//! Builds the pass, the runtime and the sandbox's library from their embedded sources.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rayon::prelude::*;

use crate::driver::Language;
use crate::{Error, cache};

/// A path under `crates/native`, and the file's contents.
type Source = (&'static str, &'static [u8]);

const SOURCES: &[Source] = include!(concat!(env!("OUT_DIR"), "/sources.rs"));

struct Part {
    name: &'static str,
    language: Language,
    folders: &'static [&'static str],
    compile: &'static str,
    link: &'static str,
}

/// Its undefined symbols are LLVM's, which clang has loaded already.
const PASS: Part = Part {
    name: "pass.so",
    language: Language::Cxx,
    folders: &["pass/"],
    compile: "-std=c++17 -O1 -DNDEBUG -fPIC -fno-exceptions -fvisibility=hidden -isystem/usr/lib/llvm-19/include",
    link: "-shared",
};

/// `-fno-builtin-*` keeps the compiler from turning the allocator's own code into calls of the allocator.
const RUNTIME: Part = Part {
    name: "runtime.o",
    language: Language::C,
    folders: &[
        "runtime/live/",
        "runtime/contain/",
        "runtime/checks/",
        "runtime/judge/",
        "runtime/log/",
        "runtime/record/",
        "runtime/base/",
    ],
    compile: "-O2 -fPIE -D_GNU_SOURCE -U_FORTIFY_SOURCE -ftls-model=local-exec -fno-omit-frame-pointer \
              -momit-leaf-frame-pointer -fno-builtin-malloc -fno-builtin-calloc -include cordon_section.h",
    link: "-r -nostdlib -O2 -flto",
};

/// These are optimised as a whole, so that the allocator takes in the undo log's small functions. The rest of
/// `contain/` depends on the frames that its source has.
const JOINED: &[&str] = &[
    "runtime/checks/",
    "runtime/live/confinement.c",
    "runtime/live/start.c",
    "runtime/record/descriptors.c",
    "runtime/record/input.c",
    "runtime/log/log.c",
    "runtime/contain/logged_atomics.c",
    "runtime/contain/sightings.c",
];

const REPLAY: Part = Part {
    name: "libcordon-replay.so",
    language: Language::C,
    folders: &["runtime/replay/"],
    compile: "-O2 -fPIC -D_GNU_SOURCE -U_FORTIFY_SOURCE",
    // It must start before the constructors of other libraries, which may open files or start threads.
    link: "-shared -Wl,-z,now -Wl,-z,initfirst",
};

fn sources_in(folders: &[&str]) -> impl Iterator<Item = Source> {
    SOURCES
        .iter()
        .copied()
        .filter(|(path, _)| folders.iter().any(|folder| path.starts_with(folder)))
}

fn digest(settings: &[&str], sources: &[Source]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    let files = sources.iter().flat_map(|(path, contents)| [path.as_bytes(), contents]);
    for field in settings.iter().map(|setting| setting.as_bytes()).chain(files) {
        hasher.update(&field.len().to_le_bytes()).update(field);
    }
    hasher.finalize()
}

fn write_out(sources: &[Source], folder: &Path) -> Result<(), Error> {
    for (name, contents) in sources {
        let path = folder.join(name);
        let parent = path.parent().unwrap_or(folder);
        fs::create_dir_all(parent)
            .and_then(|()| fs::write(&path, contents))
            .map_err(Error::file(&path))?;
    }
    Ok(())
}

impl Part {
    fn get(&self) -> Result<PathBuf, Error> {
        let folders = [self.folders, &["runtime/include/"]].concat();
        let sources: Vec<_> = sources_in(&folders).collect();
        cache::get_or_build(self.name, digest(&[self.compile, self.link], &sources), |scratch| {
            let (headers, units): (Vec<_>, Vec<_>) =
                sources.iter().partition(|(path, _)| path.ends_with(".h"));
            // A pool's thread takes up other tasks while it waits, and a caller's would wait for the lock that this one
            // holds. So the work has a pool of its own, and a plain thread to await it.
            let pool = rayon::ThreadPoolBuilder::new().build();
            let pool = pool.map_err(|error| Error::Build {
                part: self.name.into(),
                messages: error.to_string(),
            })?;
            let compile =
                || units.par_iter().map(|unit| self.object(*unit, &headers, "")).collect();
            let mut objects: Result<Vec<_>, _> = Ok(Vec::new());
            std::thread::scope(|scope| _ = scope.spawn(|| objects = pool.install(compile)));
            self.run(self.clang(scratch, self.link).args(objects?).args(["-o", self.name]))
        })
    }

    /// Objects are cached too, so that a change to one file does not rebuild them all.
    fn object(&self, unit: Source, headers: &[Source], more_flags: &str) -> Result<PathBuf, Error> {
        let sources = [headers, &[unit]].concat();
        let is_joined = JOINED.iter().any(|start| unit.0.starts_with(start));
        let flags = format!("{} {}", self.compile, if is_joined { "-flto" } else { "" });
        let flags = flags + more_flags;
        cache::get_or_build("unit.o", digest(&[&flags], &sources), |scratch| {
            write_out(&sources, scratch)?;
            self.run(self.clang(scratch, &flags).args([
                "-Iruntime/include",
                "-c",
                unit.0,
                "-o",
                "unit.o",
            ]))
        })
    }

    fn clang(&self, folder: &Path, flags: &str) -> Command {
        let mut clang = Command::new(self.language.clang());
        // The user's own search paths must not get into a file that other builds will use.
        for name in ["CPATH", "C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH", "LIBRARY_PATH", "LD_RUN_PATH"]
        {
            clang.env_remove(name);
        }
        clang.current_dir(folder).args(flags.split_whitespace());
        clang
    }

    fn run(&self, clang: &mut Command) -> Result<(), Error> {
        let output = clang.output().map_err(Error::run(self.language.clang()))?;
        let messages = String::from_utf8_lossy(&output.stderr).into_owned();
        if output.status.success() {
            Ok(())
        } else {
            Err(Error::Build { part: self.name.into(), messages })
        }
    }
}

pub(crate) fn pass() -> Result<PathBuf, Error> {
    PASS.get()
}

pub(crate) fn runtime() -> Result<PathBuf, Error> {
    RUNTIME.get()
}

/// Code that passes the calls of the stand-in for `function` to the program's wrapper of that.
pub(crate) fn detour(function: &str) -> Result<PathBuf, Error> {
    const DETOUR: Source = ("detour.c", include_bytes!("../../runtime/linking/detour.c"));
    let headers: Vec<_> = sources_in(&["runtime/include/"]).collect();
    RUNTIME.object(DETOUR, &headers, &format!(" -fPIC -DWRAPPED={function}"))
}

/// The headers that come ahead of the system's.
pub(crate) fn headers() -> Result<PathBuf, Error> {
    runtime_folder("headers")
}

/// The folder with the source that makes a program of a harness.
pub(crate) fn harness() -> Result<PathBuf, Error> {
    runtime_folder("harness")
}

/// This changes whenever the pass, the runtime or the sandbox's library does.
pub fn sources_digest() -> [u8; 32] {
    digest(&[], SOURCES).into()
}

fn runtime_folder(name: &str) -> Result<PathBuf, Error> {
    let sources: Vec<_> = sources_in(&[&format!("runtime/{name}/")]).collect();
    let folder = cache::get_or_build("runtime", digest(&[], &sources), |scratch| {
        write_out(&sources, scratch)
    })?;
    Ok(folder.join(name))
}

/// The shared library that the sandbox loads into a program to replay it.
pub fn replay_library() -> Result<PathBuf, Error> {
    REPLAY.get()
}
