//! Reads the tables that the agent keeps in files, for a sidecar that it is not linked to.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use cordon_native::{Edition, link};

use crate::run::Link;

impl Link {
    /// The latest of the tables in the agent's files, and of the server's `last` one.
    pub(crate) fn saved_table(&self, last: Option<Edition>) -> Option<Edition> {
        let read = |folder: PathBuf| Edition::decode(&fs::read(folder.join(&self.name)).ok()?);
        // The agent removes the first only after it has replaced the second.
        let unsaved = read(link::unsaved_path(&self.api));
        Edition::latest([read(link::tables_path(&self.api)), last, unsaved])
    }

    pub(crate) fn saved_at(&self) -> [Option<SystemTime>; 2] {
        let folders = [link::unsaved_path(&self.api), link::tables_path(&self.api)];
        folders.map(|folder| fs::metadata(folder.join(&self.name)).ok()?.modified().ok())
    }
}
