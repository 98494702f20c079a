use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cordon cc has no option {given}. Its own are {known}")]
    Switch { given: String, known: String },
    #[error("{0} is not installed. On Debian: apt-get install clang-19 llvm-19-dev")]
    NotInstalled(&'static str),
    #[error("cannot run {program}: {cause}")]
    Run { program: &'static str, cause: io::Error },
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("there is no folder for the compiler's cache. Set HOME or CORDON_CACHE")]
    NoCache,
    #[error(
        "cannot build Cordon's own {part}. On Debian it needs clang-19 and llvm-19-dev:\n{messages}"
    )]
    Build { part: String, messages: String },
    #[error("{}: {reason}", path.display())]
    Service { path: PathBuf, reason: String },
    #[error(
        "{file} does not compile. Fix it, or `include` and `defines` in service.toml:\n{messages}"
    )]
    Source { file: String, messages: String },
    #[error(
        "the service does not link. Fix `sources` in service.toml, or write a stub in the harness:\n{0:.4000}"
    )]
    Link(String),
    #[error("a protected program must use the shared C library. Leave out -static")]
    Static,
    #[error("the gold linker cannot link a protected program. Use GNU ld or lld")]
    Gold,
    #[error(
        "{0} would hide Cordon's runtime from the program's libraries. Leave out its `*`, or name no version in it and give it on the command line"
    )]
    VersionScript(String),
    #[error("{0} needs the allocator or the addresses that Cordon's checks use. Leave it out")]
    Sanitizer(String),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::File { path: path.to_owned(), cause }
    }

    pub(crate) fn run(program: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::NotFound => Self::NotInstalled(program),
            _ => Self::Run { program, cause },
        }
    }
}
