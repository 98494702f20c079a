//! The error of a subcommand that cannot tell whether it has done its job.

/// What was asked for may have happened, may still happen, or may never happen. A script must not
/// take this for a failure, so the program exits with a status of its own.
#[derive(Debug, thiserror::Error)]
#[error("the outcome is unknown: {0}")]
pub struct Unknown(pub String);

impl Unknown {
    /// Status 1 is a failure, and 2 is a mistake on the command line.
    pub const EXIT_STATUS: u8 = 3;
}
