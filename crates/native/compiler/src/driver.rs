//! Turns a compiler's command line into clang's.

use std::ffi::{OsStr, OsString};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::{Error, allocators, parts};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    C,
    Cxx,
}

impl Language {
    /// A pass fits only the version of LLVM that it was written for.
    pub(crate) fn clang(self) -> &'static str {
        match self {
            Self::C => "clang-19",
            Self::Cxx => "clang++-19",
        }
    }
}

/// Asking for remarks that match nothing makes clang track positions in the source without emitting debug
/// information. It comes first, so that the user's own `-Rpass` wins.
const BEFORE: [&str; 1] = ["-Rpass=^$"];
/// Keys are made from columns and variables' names. Link-time optimisation would bypass the jumps to checked copies.
/// `EXEMPTIONS` must not make a strict C89 build warn. The last makes clang mark variables' scopes even at `-O0`.
const AFTER: [&str; 5] = [
    "-gcolumn-info",
    "-fno-discard-value-names",
    "-fno-lto",
    "-Wno-variadic-macros",
    "-Xclang=-fsanitize-address-use-after-scope",
];
/// Clang drops these attributes unless AddressSanitizer is on. The pass needs to see them, since a function such as a
/// stack scanner reads outside its objects on purpose. A name that may follow `gnu::` must become another that may.
const EXEMPTIONS: [&str; 6] = [
    r#"-Dno_sanitize(...)=annotate("cordon.no_sanitize " #__VA_ARGS__)"#,
    r#"-D__no_sanitize__(...)=annotate("cordon.no_sanitize " #__VA_ARGS__)"#,
    "-Dno_sanitize_address=no_profile_instrument_function",
    "-D__no_sanitize_address__=no_profile_instrument_function",
    "-Dno_address_safety_analysis=no_profile_instrument_function",
    "-D__no_address_safety_analysis__=no_profile_instrument_function",
];
/// Shared libraries find the runtime by these symbols.
const EXPORTS: &str = "-Wl,--export-dynamic-symbol=cordon_*";

const STOPS_BEFORE_LINKING: [&str; 6] = ["-c", "-S", "-E", "-M", "-MM", "-fsyntax-only"];
const RIVAL_SANITIZERS: [&str; 5] = ["address", "hwaddress", "leak", "memory", "thread"];

/// Clang knows best what its arguments and response files mean, so this asks what it would run.
fn links_executable(
    language: Language,
    folder: &Path,
    arguments: &[&OsStr],
) -> Result<bool, Error> {
    if arguments.iter().any(|argument| STOPS_BEFORE_LINKING.iter().any(|stop| argument == stop)) {
        return Ok(false);
    }
    let mut clang = Command::new(language.clang());
    clang.current_dir(folder).arg("-###").args(arguments).stdin(Stdio::null());
    let jobs = clang.output().map_err(Error::run(language.clang()))?.stderr;
    let jobs = String::from_utf8_lossy(&jobs);
    let last = jobs.lines().last().unwrap_or_default();
    let has = |flag: &str| last.contains(&format!(" \"{flag}\" "));
    if has("-static") && !has("-shared") && !has("-r") {
        return Err(Error::Static);
    }
    // Gold does not expand the pattern in `EXPORTS`, so shared libraries would go unchecked.
    if last.split('"').nth(1).is_some_and(|linker| linker.ends_with("gold")) {
        return Err(Error::Gold);
    }
    Ok(has("-dynamic-linker"))
}

fn refuse_rival_sanitizers(arguments: &[&OsStr]) -> Result<(), Error> {
    let lists =
        arguments.iter().filter_map(|argument| argument.to_str()?.strip_prefix("-fsanitize="));
    match lists.flat_map(|list| list.split(',')).find(|name| RIVAL_SANITIZERS.contains(name)) {
        Some(name) => Err(Error::Sanitizer(format!("-fsanitize={name}"))),
        None => Ok(()),
    }
}

/// The command that `cordon cc` or `cordon c++` runs when it is given `arguments` in `folder`.
pub fn command(
    language: Language,
    folder: &Path,
    arguments: &[impl AsRef<OsStr>],
) -> Result<Command, Error> {
    let arguments: Vec<&OsStr> = arguments.iter().map(AsRef::as_ref).collect();
    refuse_rival_sanitizers(&arguments)?;
    let mut plugin = OsString::from("-fpass-plugin=");
    plugin.push(parts::pass()?);
    let allocators = allocators::listed(folder)?;
    let allocators =
        allocators.iter().map(|it| format!("{} {} {}\n", it.size, it.uninitialised, it.function));

    let mut clang = Command::new(language.clang());
    clang.current_dir(folder).env("CORDON_ALLOCATORS", allocators.collect::<String>());
    clang.arg("--start-no-unused-arguments").args(BEFORE).args(EXEMPTIONS).arg(plugin);
    clang.arg("-isystem").arg(parts::headers()?).arg("--end-no-unused-arguments");
    if links_executable(language, folder, &arguments)? {
        clang.arg(parts::runtime()?).arg(EXPORTS);
    }
    // All that follows `--` is a file's name.
    let (options, files) =
        arguments.split_at(arguments.iter().take_while(|each| **each != "--").count());
    clang.args(options).arg("--start-no-unused-arguments").args(AFTER);
    clang.arg("--end-no-unused-arguments").args(files);
    Ok(clang)
}

/// Becomes the compiler. It returns only if it cannot.
pub fn exec(language: Language, arguments: &[OsString]) -> Error {
    let folder = std::env::current_dir().map_err(Error::file(Path::new(".")));
    match folder.and_then(|folder| command(language, &folder, arguments)) {
        Ok(mut clang) => Error::run(language.clang())(clang.exec()),
        Err(error) => error,
    }
}
