//! The errors of building, loading and replaying. Each message tells the user what to do.

use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: std::io::Error },
    #[error("{} is not a service: it has no service.toml. `cordon service new` starts one", .0.display())]
    NotAService(PathBuf),
    #[error("fix {}: {problem}", path.display())]
    Config { path: PathBuf, problem: String },
    #[error("{0} is not installed. On Debian: apt-get install clang-19 lld-19")]
    MissingTool(&'static str),
    #[error(
        "{file} does not compile. Fix it, or `include` and `defines` in service.toml:\n{output}"
    )]
    Compile { file: String, output: String },
    #[error("`{name}` is defined in both {} and {}: remove one from `sources`", files[0], files[1])]
    DefinedTwice { name: String, files: [String; 2] },
    #[error(
        "no source defines `int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size)`: add the harness to `sources`"
    )]
    NoHarness,
    #[error("{0} is C++, which is not supported: a service must be written in C")]
    Cpp(String),
    #[error(
        "the service uses {0}, which neither its sources nor the sandbox's C library define. Add \
         the defining file to `sources`, or write a stub in the harness"
    )]
    Undefined(String),
    #[error("fix `allocators` in service.toml, which names `{function}`: {problem}")]
    Allocator { function: String, problem: &'static str },
    #[error(
        "{file} uses something that the sandbox cannot check; rewrite it in plain C: {construct}"
    )]
    UnsupportedConstruct { file: String, construct: String },
    #[error("start-up (the constructors and LLVMFuzzerInitialize) did not finish: {0}")]
    StartUp(String),
    #[error(
        "no benign request returns from the harness, so the guard would see no fault. With {}, {why}",
        path.display()
    )]
    NeverReturns { path: PathBuf, why: String },
    #[error("the benign request {} {problem}", path.display())]
    Benign { path: PathBuf, problem: String },
    #[error("{} is not a usable module: {problem}. Build or fetch it again", path.display())]
    BadModule { path: PathBuf, problem: &'static str },
    #[error(
        "the module of {0} tolerates faults other than those of its benign requests. Build it again"
    )]
    Tolerance(String),
    #[error("the request has {size} bytes, and the limit is {limit}: see max_request_bytes")]
    TooLarge { size: usize, limit: usize },
    #[error(transparent)]
    Server(#[from] cordon_replay::Error),
    #[error("cannot use {}: {cause}", path.display())]
    BadBundle { path: PathBuf, cause: cordon_replay::Error },
    #[error("{} is not a usable transcript: {problem}", path.display())]
    Transcript { path: PathBuf, problem: cordon_native::TranscriptError },
    #[error("the replay proves nothing, because {0}")]
    Abstained(&'static str),
    #[error("the sandbox failed on this machine: {0}")]
    Engine(String),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
        move |cause| Error::File { path: path.to_path_buf(), cause }
    }

    pub(crate) fn bad_module(path: &Path) -> impl Fn(&'static str) -> Error {
        move |problem| Error::BadModule { path: path.to_path_buf(), problem }
    }

    pub(crate) fn engine(cause: impl std::fmt::Display) -> Error {
        Error::Engine(format!("{cause:#}"))
    }
}
