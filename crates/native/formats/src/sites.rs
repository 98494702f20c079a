//! The table of sites that `cordon cc` puts in every ELF file, which says where in the source each key is.
//!
//! The section `cordon_sites` has one part for each translation unit, with no padding between them:
//!
//! | Field | Bytes |
//! |---|---|
//! | The version, which is 2; the length of the groups; the count of allocators; the length of the texts | 4 each |
//! | For each group of sites: their function, file and variable, and their count | LEB128 each |
//! | ... and for each of those sites: its key; how far its line is past the previous one's, or past 0 | 7; LEB128 |
//! | For each allocator: its name, one of its settings, or `?` and the name of a suspected one | 4 |
//! | The texts, each ending in a zero byte. A name above is an offset into them | |
//!
//! Release 0.3.0 wrote version 1, which has a count of sites and no groups. A site there is its key in 8 bytes, and
//! then its function, file, variable and line in 4 each.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::fmt;
use std::sync::Arc;

use bytes::{Buf, TryGetError};
use object::{Object, ObjectSection};
use serde::{Deserialize, Serialize};

use crate::name::SiteKey;

const UNGROUPED_SITE_BYTES: usize = 24;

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
        let (is_grouped, unit_bytes) = match rest.try_get_u32_le()? {
            1 => (false, UNGROUPED_SITE_BYTES),
            2 => (true, 1),
            _ => return Err(SitesError::Version),
        };
        let mut length = |bytes: usize| rest.try_get_u32_le().map(|count| count as usize * bytes);
        let lengths = [length(unit_bytes)?, length(4)?, length(1)?];
        let [sites, allocators, texts] =
            lengths.map(|length| rest.split_off(..length).ok_or(SitesError::Damaged));
        let (mut sites, mut allocators) = (sites?, allocators?);
        let mut texts = Texts { bytes: texts?, known: BTreeMap::new() };
        while !sites.is_empty() {
            if is_grouped {
                self.read_group(&mut sites, &mut texts)?;
            } else {
                let key = sites.try_get_u64_le()?;
                let mut next = || sites.try_get_u32_le();
                self.add(key, texts.site([next()?, next()?, next()?], next()?)?)?;
            }
        }
        while !allocators.is_empty() {
            self.allocators.insert(texts.at(allocators.try_get_u32_le()?)?.to_string());
        }
        Ok(())
    }

    fn read_group(&mut self, rest: &mut &[u8], texts: &mut Texts) -> Result<(), SitesError> {
        let mut site = texts.site([leb128(rest)?, leb128(rest)?, leb128(rest)?], 0)?;
        for _ in 0..leb128(rest)? {
            let key = rest.try_get_uint_le(SiteKey::BITS as usize / 8)?;
            site.line = site.line.checked_add(leb128(rest)?).ok_or(SitesError::Damaged)?;
            self.add(key, site.clone())?;
        }
        Ok(())
    }

    fn add(&mut self, key: u64, site: Site) -> Result<(), SitesError> {
        self.sites.insert(SiteKey::new(key).ok_or(SitesError::Damaged)?, site);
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

fn leb128(rest: &mut &[u8]) -> Result<u32, SitesError> {
    let (number, after) = postcard::take_from_bytes(rest).map_err(|_| SitesError::Damaged)?;
    *rest = after;
    Ok(number)
}

/// One unit's texts. Many sites share each of them.
struct Texts<'a> {
    bytes: &'a [u8],
    known: BTreeMap<u32, Arc<str>>,
}

impl Texts<'_> {
    fn site(
        &mut self,
        [function, file, variable]: [u32; 3],
        line: u32,
    ) -> Result<Site, SitesError> {
        let variable = Some(self.at(variable)?).filter(|name| !name.is_empty());
        Ok(Site { function: self.at(function)?, file: self.at(file)?, line, variable })
    }

    fn at(&mut self, offset: u32) -> Result<Arc<str>, SitesError> {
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
