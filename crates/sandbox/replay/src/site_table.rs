//! A build's sites, searched where they lie in the bundle. The hosts of a machine share one mapping of
//! that, so a table of any size costs each of them no memory, and no time to load.
//!
//! The table is a count of 4 bytes, that many records in order of key, and then texts that each end in a
//! zero byte. A record is a key of 8 bytes, the offsets of its function, file and variable among the texts,
//! and its line, in 4 bytes each.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use cordon_native::{Site, SiteKey, Sites};

type Record = [u8; 24];

/// A damaged table only lacks some sites.
#[derive(Clone, PartialEq, Eq)]
pub struct SiteTable(pub(crate) Bytes);

impl SiteTable {
    pub(crate) fn new(sites: &Sites) -> Self {
        let (mut table, mut texts, mut offsets) = (Vec::new(), Vec::new(), BTreeMap::new());
        table.put_u32_le(sites.iter().count() as u32);
        for (key, site) in sites.iter() {
            table.put_u64_le(key.get());
            for text in [&site.function, &site.file, site.variable.as_deref().unwrap_or_default()] {
                table.put_u32_le(*offsets.entry(text).or_insert_with(|| {
                    let offset = texts.len() as u32;
                    texts.extend(text.bytes().chain([0]));
                    offset
                }));
            }
            table.put_u32_le(site.line);
        }
        Self([table, texts].concat().into())
    }

    pub fn get(&self, key: SiteKey) -> Option<Site> {
        let (records, texts) = self.parts()?;
        let at = records.binary_search_by_key(&key.get(), |it| (&it[..]).get_u64_le()).ok()?;
        Some(decode(&records[at], texts)?.1)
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
