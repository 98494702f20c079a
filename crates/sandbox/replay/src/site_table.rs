//! A build's sites, searched where they lie in the bundle. The hosts of a machine share one mapping of
//! that, so a table of any size costs each of them no memory, and no time to load.
//!
//! The table is a count of 4 bytes, that many records in order of key, and then texts that each end in a
//! zero byte. A record is a key of 8 bytes, the offsets of its function, file and variable among the texts,
//! and its line, in 4 bytes each. Since 0.4.0, a file's text may be followed by one that describes a [`Binary`].

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use cordon_native::{Site, SiteKey, Sites};

type Record = [u8; 24];

/// This begins the text of a [`Binary`], and parts its fields.
const MARK: char = '\u{1}';

/// A program or a library with checks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Binary {
    pub name: String,
    /// The hash of the file, if it is a library.
    pub library: Option<[u8; 32]>,
    /// The name and version of the package that it was built for.
    pub package: Option<String>,
}

/// A damaged table only lacks some sites.
#[derive(Clone, PartialEq, Eq)]
pub struct SiteTable(pub(crate) Bytes);

impl SiteTable {
    pub(crate) fn new<'a>(sites: &Sites, owner: impl Fn(SiteKey) -> Option<&'a Binary>) -> Self {
        let (mut table, mut texts, mut offsets) = (Vec::new(), Vec::new(), BTreeMap::new());
        table.put_u32_le(sites.iter().count() as u32);
        for (key, site) in sites.iter() {
            table.put_u64_le(key.get());
            let variable = site.variable.as_deref().unwrap_or_default();
            for (text, binary) in
                [(&*site.function, None), (&site.file, owner(key)), (variable, None)]
            {
                let identity = binary.map(|it| (&it.name, it.library));
                table.put_u32_le(*offsets.entry((text, identity)).or_insert_with(|| {
                    let offset = texts.len() as u32;
                    texts.extend(text.bytes().chain([0]));
                    if let Some(Binary { name, library, package }) = binary {
                        let (hash, package) = (library.map(hex::encode), package.as_deref());
                        let fields = [name, hash.as_deref().unwrap_or(""), package.unwrap_or("")];
                        texts.extend(
                            fields.map(|it| format!("{MARK}{it}")).concat().bytes().chain([0]),
                        );
                    }
                    offset
                }));
            }
            table.put_u32_le(site.line);
        }
        Self([table, texts].concat().into())
    }

    pub fn get(&self, key: SiteKey) -> Option<Site> {
        let (record, texts) = self.find(key)?;
        Some(decode(record, texts)?.1)
    }

    /// The one program or library that has this site.
    pub fn binary_of(&self, key: SiteKey) -> Option<Binary> {
        let (record, texts) = self.find(key)?;
        let from_file = texts.get((&record[12..]).get_u32_le() as usize..)?;
        let text = str::from_utf8(from_file.split(|it| *it == 0).nth(1)?).ok()?;
        let mut fields = text.strip_prefix(MARK)?.split(MARK);
        let (name, hash, package) = (fields.next()?, fields.next()?, fields.next()?);
        Some(Binary {
            name: name.into(),
            library: blake3::Hash::from_hex(hash).ok().map(Into::into),
            package: (!package.is_empty()).then(|| package.into()),
        })
    }

    fn find(&self, key: SiteKey) -> Option<(&Record, &[u8])> {
        let (records, texts) = self.parts()?;
        let at = records.binary_search_by_key(&key.get(), |it| (&it[..]).get_u64_le()).ok()?;
        Some((&records[at], texts))
    }

    pub fn iter(&self) -> impl Iterator<Item = (SiteKey, Site)> {
        let (records, texts) = self.parts().unwrap_or_default();
        records.iter().filter_map(move |record| decode(record, texts))
    }

    fn parts(&self) -> Option<(&[Record], &[u8])> {
        let (count, rest) = self.0.split_first_chunk()?;
        let (records, texts) =
            rest.split_at_checked(u32::from_le_bytes(*count) as usize * size_of::<Record>())?;
        Some((records.as_chunks().0, texts))
    }
}

fn decode(record: &Record, texts: &[u8]) -> Option<(SiteKey, Site)> {
    let mut rest = &record[..];
    let key = SiteKey::new(rest.get_u64_le())?;
    let mut text = || -> Option<Arc<str>> {
        let text = CStr::from_bytes_until_nul(texts.get(rest.get_u32_le() as usize..)?).ok()?;
        Some(text.to_string_lossy().into())
    };
    let (function, file, variable) = (text()?, text()?, text().filter(|name| !name.is_empty()));
    Some((key, Site { function, file, variable, line: rest.get_u32_le() }))
}
