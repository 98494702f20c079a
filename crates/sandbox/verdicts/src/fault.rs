//! A fault, described for people.

use serde::Serialize;

/// The name of a bug, as the log has it. The ledger has its own type for the same bytes, because neither
/// crate depends on the other.
pub type BugId = [u8; 16];

/// A fault with its source location and the object that it misused.
#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    #[serde(with = "hex")]
    pub bug: BugId,
    /// The name that AddressSanitizer gives to this kind of fault.
    pub kind: &'static str,
    pub write: bool,
    /// How many bytes outside its object the farthest access reached.
    pub extent: u64,
    pub function: String,
    pub file: String,
    pub line: u32,
    pub object: Option<String>,
    pub tolerated: bool,
    /// The server's program or library that has the access.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub binary: Option<String>,
    /// The name and version of the package that it came from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub package: Option<String>,
    /// The calls that led to it, from the innermost on. Only [`crate::Program::with_stack`] finds them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stack: Vec<String>,
}

impl Fault {
    /// Returns the file and line, such as `lib/parser.c:120`.
    pub fn source(&self) -> String {
        format!("{}:{}", self.file, self.line)
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let access = if self.write { "write" } else { "read" };
        match self.function.is_empty() && self.file.is_empty() {
            true => write!(f, "{} in code that the build lacks", self.kind)?,
            false => {
                write!(f, "{} in {} at {}:{}", self.kind, self.function, self.file, self.line)?
            }
        }
        match &self.object {
            Some(object) if self.extent > 0 => {
                write!(f, ": a {access} to byte {} outside {object}", self.extent)
            }
            Some(object) => write!(f, ": {object}"),
            None => Ok(()),
        }
    }
}
