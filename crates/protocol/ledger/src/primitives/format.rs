//! [`Format`]: the name and the number of something that Cordon stores or sends.

use std::fmt;

/// `docs/formats.md` lists every format, and says when its number must be raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format(pub &'static str, pub u32);

/// A file is of a kind that this program knows, but has another number.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "its format is `{found}`, and this version of Cordon reads only `{known}`; \
     it is left as it was, so use the version that wrote it"
)]
pub struct UnknownFormat {
    found: Format,
    known: Format,
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "cordon {} {}", self.0, self.1)
    }
}

impl Format {
    /// The line with which a file of this format begins.
    pub fn heading(self) -> Vec<u8> {
        format!("{self}\n").into_bytes()
    }

    /// Fails unless `number` is this format's.
    pub fn check(self, number: u32) -> Result<(), UnknownFormat> {
        let found = Self(self.0, number);
        (found == self).then_some(()).ok_or(UnknownFormat { found, known: self })
    }

    /// What follows the heading of `file`, or `None` if that is no file of this kind in any version.
    pub fn body(self, file: &[u8]) -> Result<Option<&[u8]>, UnknownFormat> {
        let parts = || {
            let rest = file.strip_prefix(format!("cordon {} ", self.0).as_bytes())?;
            let (number, body) = rest.split_at(rest.iter().position(|&it| it == b'\n')?);
            Some((str::from_utf8(number).ok()?.parse().ok()?, &body[1..]))
        };
        parts().map(|(number, body)| self.check(number).map(|()| body)).transpose()
    }
}
