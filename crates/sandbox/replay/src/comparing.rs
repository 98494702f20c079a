//! What an upgrade needs in order to compare two bundles.

use cordon_native::BugName;

use crate::Error;
use crate::build::every_site;
use crate::bundle::{Bundle, Contents, Manifest};
use crate::site_table::SiteTable;

impl Bundle {
    /// The same bundle with no tolerated faults, and the names that have its replays notice every jump.
    pub fn strict(&self) -> Result<(Self, Vec<BugName>), Error> {
        let contents = match &self.contents {
            Contents::InMemory(bytes) => Contents::InMemory(bytes.clone()),
            Contents::OnDisk(file, offset) => Contents::OnDisk(file.try_clone()?, *offset),
        };
        let manifest = Manifest { tolerated: Vec::new(), ..self.manifest.clone() };
        let (sites, benign) = (SiteTable(self.sites.0.clone()), self.benign.clone());
        Ok((Self { manifest, sites, benign, contents }, every_site(self)))
    }
}
