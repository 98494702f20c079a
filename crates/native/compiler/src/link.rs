//! Links a harness. Its sources are often only a part of a program, with stubs for some calls of the C library.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Error, Language, Unit, command, parts};

/// The C library calls `runtime/harness/main.c` in place of any `main` that the sources have.
const LINK: [&str; 5] = ["-s", "-Wl,--wrap=main,-z,now,--as-needed", "-lm", "-lcrypt", "-lresolv"];
const ENTRY: &str = "LLVMFuzzerTestOneInput";

/// Links a program that runs only in the sandbox. `output` must be in a folder of its own.
pub fn link_harness(units: &[Unit], output: &Path) -> Result<(), Error> {
    let folder = output.parent().unwrap_or(output);
    let main = Unit::compile(Language::C, &parts::harness()?, &["-O0", "-fPIE"], "main.c")?;
    let has_cpp = units.iter().any(|unit| unit.language == Language::Cxx);
    let language = if has_cpp { Language::Cxx } else { Language::C };
    let objects = with_private_stubs(units, folder)?;
    let link = |more: &[String]| {
        let objects = objects.iter().chain([&main.object]).map(|object| object.as_os_str());
        let words = objects.chain(LINK.map(OsStr::new)).chain(more.iter().map(OsStr::new));
        let words = Vec::from_iter(words.chain(["-o".as_ref(), output.as_os_str()]));
        run(language.clang(), &mut command(language, folder, &words)?)
    };
    let mut linked = link(&[]);
    let missing = undefined(&linked);
    if !has_cpp && !missing.is_empty() && missing.is_disjoint(&needed(units, folder)?) {
        linked =
            link(&Vec::from_iter(missing.iter().map(|it| format!("-Wl,--defsym={it}={ENTRY}"))));
    }
    linked.map(drop)
}

/// The undefined names that the harness can reach. Checked functions share their sections, so the linker
/// can tell that only from a plain build.
fn needed(units: &[Unit], folder: &Path) -> Result<BTreeSet<String>, Error> {
    let mut clang = Command::new(Language::C.clang());
    for (number, unit) in units.iter().enumerate() {
        let object = folder.join(format!("plain-{number}.o"));
        unit.compile_plainly(&object)?;
        clang.arg(object);
    }
    clang.args(["-nostartfiles", "-Wl,--gc-sections,-u,LLVMFuzzerInitialize", "-e", ENTRY]);
    let mut names = undefined(&run(Language::C.clang(), clang.arg("-o").arg(folder.join("plain"))));
    names.insert(ENTRY.into());
    Ok(names)
}

fn undefined(linked: &Result<String, Error>) -> BTreeSet<String> {
    let Err(Error::Link(messages)) = linked else { return BTreeSet::new() };
    let references = messages.split("undefined reference to `").skip(1);
    references.filter_map(|it| Some(it.split_once('\'')?.0.to_owned())).collect()
}

/// The objects, with another name for each function of the C library that they define. The runtime would
/// otherwise call a stub for `read` or `mmap` too. An allocator must stay the whole program's.
fn with_private_stubs(units: &[Unit], folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let (clang, objects) = (Language::C.clang(), units.iter().map(|unit| &unit.object));
    let library = run(clang, Command::new(clang).arg("-print-file-name=libc.so.6"))?;
    let library = functions(["--dynamic", "--without-symbol-versions", library.trim()])?;
    let mut stubs = &functions(objects.clone())? & &library;
    stubs.retain(|it| !it.contains("alloc") && !it.ends_with("memalign") && it != "free");
    if stubs.is_empty() {
        return Ok(objects.cloned().collect());
    }
    let rename = |(number, object)| {
        let copy = folder.join(format!("renamed-{number}.o"));
        let names = stubs.iter().map(|it| format!("--redefine-sym={it}={it}.stub"));
        run("objcopy", Command::new("objcopy").args(names).args([object, &copy])).map(|_| copy)
    };
    objects.enumerate().map(rename).collect()
}

/// The values that the linker's job `link` gives to one of its options.
pub(crate) fn values_of<'a>(option: &'a str, link: &'a [String]) -> impl Iterator<Item = &'a str> {
    link.iter().enumerate().filter_map(move |(at, word)| {
        match word.strip_prefix('-')?.trim_start_matches('-').strip_prefix(option)? {
            "" => link.get(at + 1).map(String::as_str),
            rest => rest.strip_prefix('='),
        }
    })
}

pub(crate) fn functions(
    arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
) -> Result<BTreeSet<String>, Error> {
    let listed = run("nm", Command::new("nm").args(["-gP", "--defined-only"]).args(arguments))?;
    Ok(names_in(&listed, &['T', 'W', 'i']))
}

/// The symbols of these kinds in the output of `nm -P`.
pub(crate) fn names_in(listed: &str, kinds: &[char]) -> BTreeSet<String> {
    let symbols = listed.lines().filter_map(|line| line.split_once(' '));
    symbols.filter(|it| it.1.starts_with(kinds)).map(|it| it.0.into()).collect()
}

pub(crate) fn run(program: &'static str, command: &mut Command) -> Result<String, Error> {
    let output = command.env("LC_ALL", "C").output().map_err(Error::run(program))?;
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    if output.status.success() {
        Ok(text(&output.stdout))
    } else {
        Err(Error::Link(text(&output.stderr)))
    }
}
