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
    format!("cordon {subcommand} {}", quoted(path))
}

pub(crate) fn quoted(path: &std::path::Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).unwrap_or_default().into()
}

/// The start of a text that a host chose, without anything that could begin a line or steer a terminal.
pub(crate) fn printable(text: &str, bytes_max: usize) -> String {
    let plain =
        |c: char| if c == ' ' || c.is_ascii_graphic() || c.is_alphanumeric() { c } else { '?' };
    text[..text.floor_char_boundary(bytes_max)].chars().map(plain).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_hosts_text_is_one_short_line() {
        assert_eq!(super::printable("a b\n\x1b[2J\u{202e}éé", 14), "a b??[2J?é");
    }
}
