//! The table of sites that `cordon cc` puts in every ELF file, which says where in the source each key is.
//!
//! The section `cordon_sites` has one part for each translation unit, with no padding between them:
//!
//! | Field | Bytes |
//! |---|---|
//! | The version, which is 1; the counts of sites and of allocators; the length of the texts | 4 each |
//! | For each site: its key; its function, file and variable; its line | 8; 4 each; 4 |
//! | For each allocator: its name, one of its settings, or `?` and the name of a suspected one | 4 |
//! | The texts, each ending in a zero byte. A name above is an offset into them | |

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::fmt;
use std::sync::Arc;

use bytes::{Buf, TryGetError};
use object::{Object, ObjectSection};
use serde::{Deserialize, Serialize};

use crate::name::SiteKey;

const VERSION: u32 = 1;
const SITE_BYTES: usize = 24;

/// A place in the source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Empty for a global variable.
    pub function: Arc<str>,
    /// The file's base name.
    pub file: Arc<str>,
    /// 0 if it is not known, as for a global variable.
    pub line: u32,
    /// Present if the site is a variable, and not an access or a call.
    pub variable: Option<Arc<str>>,
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.variable, &*self.function) {
            (Some(variable), "") => write!(f, "{variable}")?,
            (Some(variable), function) => write!(f, "{variable} in {function}")?,
            (None, function) => write!(f, "{function}")?,
        }
        match self.line {
            0 => write!(f, " ({})", self.file),
            line => write!(f, " ({}:{line})", self.file),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SitesError {
    #[error("it is not an ELF file")]
    NotElf,
    #[error("it was not built with `cordon cc`")]
    NoTable,
    #[error("it was built by another version of `cordon cc`")]
    Version,
    #[error("its table of sites is damaged")]
    Damaged,
}

impl From<TryGetError> for SitesError {
    fn from(_: TryGetError) -> Self {
        Self::Damaged
    }
}

/// Every key that a check in a program, or in a library, can report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites {
    sites: BTreeMap<SiteKey, Site>,
    allocators: BTreeSet<String>,
}

pub(crate) const SITES_SECTION: &str = "cordon_sites";

impl Sites {
    pub fn read(elf: &[u8]) -> Result<Self, SitesError> {
        let file = object::File::parse(elf).map_err(|_| SitesError::NotElf)?;
        let section = file.section_by_name(SITES_SECTION).ok_or(SitesError::NoTable)?;
        let mut rest = section.data().map_err(|_| SitesError::Damaged)?;
        let mut sites = Self::default();
        while !rest.is_empty() {
            sites.read_unit(&mut rest)?;
        }
        Ok(sites)
    }

    fn read_unit(&mut self, rest: &mut &[u8]) -> Result<(), SitesError> {
        if rest.try_get_u32_le()? != VERSION {
            return Err(SitesError::Version);
        }
        let mut length = |bytes: usize| rest.try_get_u32_le().map(|count| count as usize * bytes);
        let lengths = [length(SITE_BYTES)?, length(4)?, length(1)?];
        let [sites, allocators, texts] =
            lengths.map(|length| rest.split_off(..length).ok_or(SitesError::Damaged));
        let (mut sites, mut allocators) = (sites?, allocators?);
        let mut texts = Texts { bytes: texts?, known: BTreeMap::new() };
        while !sites.is_empty() {
            let key = SiteKey::new(sites.try_get_u64_le()?).ok_or(SitesError::Damaged)?;
            let (function, file) = (texts.next(&mut sites)?, texts.next(&mut sites)?);
            let variable = Some(texts.next(&mut sites)?).filter(|name| !name.is_empty());
            let line = sites.try_get_u32_le()?;
            self.sites.insert(key, Site { function, file, line, variable });
        }
        while !allocators.is_empty() {
            self.allocators.insert(texts.next(&mut allocators)?.to_string());
        }
        Ok(())
    }

    pub fn get(&self, key: SiteKey) -> Option<&Site> {
        self.sites.get(&key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SiteKey, &Site)> {
        self.sites.iter().map(|(key, site)| (*key, site))
    }

    /// Whether the function of this name was compiled as one of `service.toml`'s `allocators`.
    pub fn has_allocator(&self, function: &str) -> bool {
        self.allocators.contains(function)
    }

    /// The functions that look like the allocators of a pool, whether or not they are listed.
    pub fn suspected_allocators(&self) -> impl Iterator<Item = &str> {
        self.allocators.iter().filter_map(|it| it.strip_prefix('?'))
    }

    /// Whether some file was compiled with other settings for that allocator. Version 0.2.0 recorded none.
    pub fn has_other_settings(&self, function: &str, wanted: &[String]) -> bool {
        let recorded =
            self.allocators.iter().filter(|it| it.splitn(3, ' ').nth(2) == Some(function));
        let recorded = BTreeSet::from_iter(recorded);
        !recorded.is_empty() && recorded != BTreeSet::from_iter(wanted)
    }

    /// Adds the table of another file of the same program.
    pub fn merge(&mut self, mut other: Self) {
        self.sites.append(&mut other.sites);
        self.allocators.append(&mut other.allocators);
    }
}

/// One unit's texts. Many sites share each of them.
struct Texts<'a> {
    bytes: &'a [u8],
    known: BTreeMap<u32, Arc<str>>,
}

impl Texts<'_> {
    /// Reads an offset from `record`, and returns the text there.
    fn next(&mut self, record: &mut &[u8]) -> Result<Arc<str>, SitesError> {
        let offset = record.try_get_u32_le()?;
        if let Some(text) = self.known.get(&offset) {
            return Ok(text.clone());
        }
        // Texts that overlapped could take far more memory than the file does.
        let (before, from) =
            self.bytes.split_at_checked(offset as usize).ok_or(SitesError::Damaged)?;
        let text = CStr::from_bytes_until_nul(from).ok().filter(|_| matches!(before, [] | [.., 0]));
        let text: Arc<str> = text.ok_or(SitesError::Damaged)?.to_string_lossy().into();
        self.known.insert(offset, text.clone());
        Ok(text)
    }
}
