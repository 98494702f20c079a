//! Why a build or a sandbox failed, in words for the service's owner.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    /// Something in the service's folder is wrong.
    #[error("{}: {problem}", path.display())]
    Service { path: PathBuf, problem: String },
    #[error("cannot build the replay library: {0}")]
    Library(String),
    #[error(transparent)]
    Compile(cordon_compiler::Error),
    #[error("start-up (the constructors and LLVMFuzzerInitialize) did not finish: {0}")]
    StartUp(String),
    #[error("this is not a usable bundle: {0}")]
    Bundle(String),
    #[error("this machine cannot confine a replay, so it will run none: {0}")]
    Unconfined(String),
    #[error("cannot run the sandbox: {0}")]
    Sandbox(#[from] io::Error),
    #[error("the program never waits for a client in the sandbox: {0}")]
    NeverListens(String),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }

    pub(crate) fn service(path: &Path, problem: impl Into<String>) -> Self {
        Self::Service { path: path.into(), problem: problem.into() }
    }
}
