//! What an upgrade needs in order to compare two bundles.

use std::io::{self, Read};

use cordon_native::identity::Identity;
use cordon_native::{BugName, Class};

use crate::Error;
use crate::build::{every_site, is_made_up};
use crate::bundle::{Bundle, Manifest};

/// The hash of a server's checked libraries follows this, as the name of an empty folder. So the format is unchanged.
pub(crate) const CHECKED_LIBRARIES: &str = "/.cordon/libraries-";
/// So does the hash of each one that it packs, in a folder of its own.
pub(crate) const CHECKED_LIBRARY: &str = "/.cordon/library-";

impl Bundle {
    pub fn checked_libraries(&self) -> impl Iterator<Item = [u8; 32]> {
        let entries = &self.manifest.launch.entries;
        let entries = &entries[entries.partition_point(|it| *it.path < *CHECKED_LIBRARY)..];
        let hashes = entries.iter().map_while(|it| it.path.strip_prefix(CHECKED_LIBRARY));
        hashes.filter_map(|it| Some(blake3::Hash::from_hex(it).ok()?.into()))
    }

    /// The library that has both the access and the object of an overrun. A caller decides when an object is freed, and
    /// which pointers it passes, so no other fault can be shown to be a library's own.
    pub fn library_at_fault(&self, name: BugName) -> Option<[u8; 32]> {
        let library = |key| self.sites().binary_of(key)?.library;
        let own = (name.class == Class::Bounds).then(|| library(name.site))?;
        own.filter(|it| library(name.object) == Some(*it))
    }

    pub fn identity(&self) -> Identity {
        let entries = &self.manifest.launch.entries;
        let entry = entries.get(entries.partition_point(|it| *it.path < *CHECKED_LIBRARIES));
        let hash = entry
            .and_then(|it| blake3::Hash::from_hex(it.path.strip_prefix(CHECKED_LIBRARIES)?).ok());
        Identity { program: self.program(), libraries: hash.map(Into::into) }
    }

    /// The hash of the arguments and of the service's own files, which [`Bundle::identity`] does not cover.
    pub fn hash_of_files(&self) -> Result<blake3::Hash, Error> {
        let (launch, contents) = (&self.manifest.launch, self.contents.read()?);
        let (mut files, mut hasher) =
            (zstd::Decoder::with_buffer(&contents[..])?, blake3::Hasher::new());
        hasher.update(launch.command[1..].join("\0").as_bytes());
        for (path, size) in launch.entries.iter().filter_map(|it| Some((&it.path, it.size?))) {
            let mut file = files.by_ref().take(size);
            if path.starts_with("/.cordon/") || is_made_up(path) {
                io::copy(&mut file, &mut io::sink())?;
            } else {
                let path = path.strip_prefix(&launch.folder).unwrap_or(path);
                hasher.update(format!("\0{path}\0{size}\0").as_bytes()).update_reader(file)?;
            }
        }
        Ok(hasher.finalize())
    }

    /// The same bundle with no tolerated faults, and the names that have its replays notice every jump.
    pub fn strict(&self) -> Result<(Self, Vec<BugName>), Error> {
        let manifest = Manifest { tolerated: Vec::new(), ..self.manifest.clone() };
        Ok((self.with(manifest)?, every_site(self)))
    }
}
