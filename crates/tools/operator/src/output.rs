//! Writes a subcommand's result to standard output.

use std::io::Write;

use anyhow::Result;

/// A closed pipe is not an error, because a reader such as `head` may stop early.
pub(crate) fn print(text: &str) -> Result<()> {
    match std::io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// A subcommand and its argument, quoted so that an operator can paste them into a shell.
pub(crate) fn command_line(subcommand: &str, path: &std::path::Path) -> String {
    let path = path.to_string_lossy();
    format!("cordon {subcommand} {}", shlex::try_quote(&path).unwrap_or_default())
}
