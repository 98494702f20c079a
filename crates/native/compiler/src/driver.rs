//! Turns a compiler's command line into clang's.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::{Error, allocators, exports, namesakes, parts, switches, wraps};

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
/// Debian 12's own compiler only warns of these, and old servers and their `configure` scripts rely on that.
const OLDER_C: [&str; 4] = [
    "-Wno-error=implicit-function-declaration",
    "-Wno-error=implicit-int",
    "-Wno-error=int-conversion",
    "-Wno-error=incompatible-function-pointer-types",
];
/// Keys are made from columns and variables' names. Link-time optimisation would bypass the jumps to checked copies.
/// `EXEMPTIONS` must not make a strict C89 build warn. The last makes clang mark variables' scopes even at `-O0`.
/// A library's global must stay in the library, where its bounds are on record, so none is accessed directly.
const AFTER: [&str; 6] = [
    "-fno-direct-access-external-data",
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
/// This variable has the JSON for the note that names a file's package, which survives stripping.
pub const PACKAGE: &str = "CORDON_PACKAGE";
/// Shared libraries find the runtime by these symbols.
const EXPORTS: &str = "-Wl,--export-dynamic-symbol=cordon_*";
/// The runtime's `tls_filters.c` watches the program's own calls of these.
const WRAPS: &str = "-Wl,--wrap=BIO_ctrl,--wrap=BIO_push";

const STOPS_BEFORE_LINKING: [&str; 6] = ["-c", "-S", "-E", "-M", "-MM", "-fsyntax-only"];
const LINKS_PART: [&str; 4] = ["-r", "-i", "-Ur", "--relocatable"];
const LINKS_LIBRARY: [&str; 3] = ["-shared", "--shared", "-Bshareable"];
/// Each one's name, and its library's.
const RIVAL_SANITIZERS: [(&str, &str); 5] = [
    ("address", "asan"),
    ("hwaddress", "hwasan"),
    ("leak", "lsan"),
    ("memory", "msan"),
    ("thread", "tsan"),
];

/// Clang knows best what its arguments and response files mean, so this asks for the words of each job that it would run.
fn jobs(
    language: Language,
    folder: &Path,
    arguments: &[OsString],
) -> Result<Vec<Vec<String>>, Error> {
    let only_compiles =
        arguments.iter().any(|it| STOPS_BEFORE_LINKING.iter().any(|stop| it == stop));
    let may_sanitize = |it: &OsString| {
        ["@", "-fsanitize="].iter().any(|start| it.as_encoded_bytes().starts_with(start.as_bytes()))
    };
    if only_compiles && !arguments.iter().any(may_sanitize) {
        return Ok(Vec::new());
    }
    let mut clang = Command::new(language.clang());
    clang.current_dir(folder).arg("-###").args(arguments).stdin(Stdio::null());
    let listed = clang.output().map_err(Error::run(language.clang()))?.stderr;
    let listed = String::from_utf8_lossy(&listed);
    let jobs = listed.lines().filter_map(|line| line.strip_prefix(" \"")?.strip_suffix('"'));
    Ok(jobs.map(|job| job.split("\" \"").map(str::to_owned).collect()).collect())
}

fn links_executable(job: &[String]) -> Result<bool, Error> {
    let has = |flag: &&str| job.iter().any(|word| word == flag);
    let is_partial = LINKS_PART.iter().chain(&LINKS_LIBRARY).any(has);
    if has(&"-static") && !is_partial {
        return Err(Error::Static);
    }
    // Gold does not expand the pattern in `EXPORTS`, so shared libraries would go unchecked.
    if job.first().is_some_and(|linker| linker.ends_with("gold")) {
        return Err(Error::Gold);
    }
    Ok(has(&"-dynamic-linker") && !is_partial)
}

/// GNU ld keeps all of a section whose bounds it must define, and every compiled function is in one of these. So for
/// `--gc-sections`, the bounds are defined for it. `-z start-stop-gc` would drop the program's own such sections too.
fn loose_bounds(link: &[String]) -> Vec<String> {
    let is_gnu = link.first().is_some_and(|it| {
        fs::canonicalize(it).is_ok_and(|it| it.extension().is_some_and(|it| it == "bfd"))
    });
    if !is_gnu || !link.iter().any(|word| word == "--gc-sections" || word == "-gc-sections") {
        return Vec::new();
    }
    let define = |bound, value| format!("-Wl,--wrap={bound},--defsym=__wrap_{bound}={value}");
    let bounds = |it| {
        [
            define(format!("__start_{it}"), format!("ADDR({it})")),
            define(format!("__stop_{it}"), format!("ADDR({it})+SIZEOF({it})")),
        ]
    };
    ["cordon_entries", "cordon_clones", "cordon_rare_clones", "cordon_accesses", "cordon_tables"]
        .map(bounds)
        .concat()
}

/// No assembler reads what LLVM writes for a record that goes with its table. Such a unit keeps all its tables.
fn writes_assembly(argument: &OsString) -> bool {
    let name = argument.to_str().and_then(|it| it.split('=').next()).unwrap_or_default();
    ["-S", "-save-temps", "--save-temps", "-fno-integrated-as", "-no-integrated-as"].contains(&name)
}

fn refuse_rival_sanitizers(jobs: &[Vec<String>]) -> Result<(), Error> {
    let is_used = |name: &str| {
        jobs.iter().flatten().any(|word| {
            let listed = word.strip_prefix("-fsanitize=").unwrap_or_default();
            listed.split(',').any(|each| each == name)
        })
    };
    let is_linked = |library: &str| {
        jobs.iter().flatten().any(|word| word.contains(&format!("libclang_rt.{library}")))
    };
    match RIVAL_SANITIZERS.iter().find(|(name, library)| is_used(name) || is_linked(library)) {
        Some((name, _)) => Err(Error::Sanitizer(format!("-fsanitize={name}"))),
        None => Ok(()),
    }
}

/// The command that `cordon cc` or `cordon c++` runs when it is given `arguments` in `folder`.
pub fn command(
    language: Language,
    folder: &Path,
    arguments: &[impl AsRef<OsStr>],
) -> Result<Command, Error> {
    let mut arguments: Vec<OsString> = arguments.iter().map(Into::into).collect();
    let switches = switches::take(&mut arguments)?;
    let jobs = jobs(language, folder, &arguments)?;
    refuse_rival_sanitizers(&jobs)?;
    let mut plugin = OsString::from("-fpass-plugin=");
    plugin.push(parts::pass()?);
    let allocators = allocators::listed(folder)?;
    let allocators = allocators.iter().flat_map(|it| &it.settings).map(|it| format!("{it}\n"));

    let mut clang = Command::new(language.clang());
    clang.current_dir(folder).env("CORDON_ALLOCATORS", allocators.collect::<String>());
    for (name, value) in switches {
        match value {
            Some(value) => clang.env(name, value),
            None => clang.env_remove(name),
        };
    }
    if arguments.iter().any(|it| it == "-ffunction-sections") {
        clang.env("CORDON_FUNCTION_SECTIONS", "");
    }
    if arguments.iter().any(|it| it == "-fdata-sections") && !arguments.iter().any(writes_assembly)
    {
        clang.env("CORDON_DATA_SECTIONS", "");
    }
    clang.arg("--start-no-unused-arguments").args(BEFORE).args(EXEMPTIONS).arg(plugin);
    // These would outrank a later `-Werror`, with which a `configure` script may be testing for a declaration.
    if !arguments.iter().any(|it| it == "-Werror" || it == "-pedantic-errors") {
        clang.args(OLDER_C);
    }
    clang.arg("-isystem").arg(parts::headers()?).arg("--end-no-unused-arguments");
    let link = jobs.last().map_or(&[][..], Vec::as_slice);
    let runtime = || namesakes::give_way(parts::runtime()?, link, folder);
    let runtime = links_executable(link)?.then(runtime).transpose()?;
    let exports = match &runtime {
        Some(runtime) => exports::keep_visible(runtime, link, folder, &mut arguments)?,
        None => Vec::new(),
    };
    // All that follows `--` is a file's name.
    let (options, files) =
        arguments.split_at(arguments.iter().take_while(|each| **each != "--").count());
    clang.args(options);
    // The runtime comes after the user's archives, or its weak functions would keep theirs from being linked.
    if let Some(runtime) = &runtime {
        clang.arg("-Xlinker").arg(runtime).args([EXPORTS, WRAPS]).args(exports);
        clang.args(loose_bounds(link));
    }
    let is_library = link.iter().any(|word| LINKS_LIBRARY.contains(&&**word));
    if is_library || runtime.is_some() {
        for argument in wraps::redirect(link, folder, is_library)? {
            clang.arg("-Xlinker").arg(argument);
        }
        if let Ok(package) = std::env::var(PACKAGE) {
            clang.arg("-Xlinker").arg(format!("--package-metadata={package}"));
        }
    }
    clang.arg("--start-no-unused-arguments").args(AFTER);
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
