//! Says which program or library each of a build's sites is in, and which package that came from.

use std::collections::BTreeMap;
use std::path::Path;

use cordon_native::{SiteKey, Sites};

use super::elf;
use crate::Binary;

/// The files of a build that have checks.
#[derive(Default)]
pub struct Binaries {
    pub sites: Sites,
    pub all: Vec<Binary>,
    /// A site has no owner if several files have it, as they do for a function in a header.
    owners: BTreeMap<SiteKey, Option<usize>>,
}

impl Binaries {
    pub fn add(&mut self, source: &Path, bytes: &[u8], sites: Sites) {
        let library = elf::is_library(bytes).then(|| blake3::hash(bytes).into());
        if library.is_some() && self.all.iter().any(|it| it.library == library) {
            return;
        }
        for (key, _) in sites.iter() {
            self.owners.entry(key).and_modify(|it| *it = None).or_insert(Some(self.all.len()));
        }
        self.sites.merge(sites);
        let name = source.file_name().unwrap_or_default().to_string_lossy();
        let plain = |text: &str| text.replace(char::is_control, "?");
        self.all.push(Binary {
            name: plain(&name),
            library,
            package: elf::package_of(bytes).as_deref().map(plain),
        });
    }

    pub fn owner(&self, key: SiteKey) -> Option<&Binary> {
        Some(&self.all[(*self.owners.get(&key)?)?])
    }
}
