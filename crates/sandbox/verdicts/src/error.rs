//! The errors of building, loading and replaying. Each message tells the user what to do.

use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: std::io::Error },
    #[error("{} is not a service: it has no service.toml. `cordon service new` starts one", .0.display())]
    NotAService(PathBuf),
    #[error(
        "it was built for the WebAssembly engine, which is retired: run `cordon upgrade` with its folder"
    )]
    Retired,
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
    #[error("the input trips that bug only after a faulting write whose signature is not lifted")]
    BehindWrite,
    #[error("the sandbox failed on this machine: {0}")]
    Engine(String),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
        move |cause| Error::File { path: path.to_path_buf(), cause }
    }

    pub(crate) fn engine(cause: impl std::fmt::Display) -> Error {
        Error::Engine(format!("{cause:#}"))
    }
}
