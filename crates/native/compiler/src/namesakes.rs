//! Keeps the runtime's wrappers from taking the place of a shared library's variables. C leaves most of their names, such
//! as `clone`, to programs, and the loader binds a name to its first definition whatever that is.
//!
//! Only the libraries on the linker's command line matter. The loader finds any other after the C library.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Error, cache, link};

const COPY: &str = "runtime-with-local-wrappers.o";

/// The values of an option such as `-l`, which may be joined to it.
fn values<'a>(short: &'a str, long: &'a str, link: &'a [String]) -> impl Iterator<Item = &'a str> {
    let given =
        link.iter().enumerate().filter_map(move |(at, word)| match word.strip_prefix(short)? {
            "" => link.get(at + 1).map(String::as_str),
            joined => Some(joined),
        });
    given.chain(link::values_of(long, link))
}

/// What `nm` lists with these options for the job's libraries of one kind, which is `.so` or `.a`.
pub(crate) fn list_libraries(
    kind: &str,
    options: &[&str],
    link: &[String],
    folder: &Path,
) -> Result<String, Error> {
    let search = |name: &str| {
        let file = name.strip_prefix(':').map_or_else(|| format!("lib{name}{kind}"), str::to_owned);
        values("-L", "library-path", link)
            .map(|it| folder.join(it).join(&file))
            .find(|it| it.is_file())
    };
    let versioned = format!("{kind}.");
    let named = link.iter().filter(|word| word.ends_with(kind) || word.contains(&versioned));
    let files =
        values("-l", "library", link).filter_map(search).chain(named.map(|it| folder.join(it)));
    // It fails if one of the files is a script for the linker, but still lists the others.
    let listed = Command::new("nm").args(options).args(files).output().map_err(Error::run("nm"))?;
    Ok(String::from_utf8_lossy(&listed.stdout).into_owned())
}

/// The runtime for the job `link`. It keeps to itself each wrapper that has the name of such a variable.
pub(crate) fn give_way(runtime: PathBuf, link: &[String], folder: &Path) -> Result<PathBuf, Error> {
    let options = ["-DPp", "--defined-only", "--without-symbol-versions"];
    let listed = list_libraries(".so", &options, link, folder)?;
    let variables = link::names_in(&listed, &['B', 'D', 'R', 'V', 'u']);
    let names = &variables & &link::functions([&runtime])?;
    if names.is_empty() {
        return Ok(runtime);
    }
    let digest = blake3::hash(format!("{runtime:?} {names:?}").as_bytes());
    cache::get_or_build_briefly(COPY, digest, |scratch| {
        let options = names.iter().map(|name| format!("--localize-symbol={name}"));
        link::run(
            "objcopy",
            Command::new("objcopy").args(options).arg(&runtime).arg(scratch.join(COPY)),
        )
        .map(drop)
    })
}
