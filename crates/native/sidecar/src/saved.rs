//! Reads the tables that the agent keeps in files, for a sidecar that it is not linked to.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use cordon_native::{Table, link};

use crate::run::Link;

impl Link {
    /// The table that the agent's files give. If the server has a `last` one, they can only lift from that.
    pub(crate) fn saved_table(&self, last: Option<Table>) -> Option<Table> {
        let read = |folder: PathBuf| Table::decode(&fs::read(folder.join(&self.name)).ok()?);
        // The agent removes the first only after it has replaced the second.
        let unsaved = read(link::unsaved_path(&self.api));
        let follow = if last.is_some() { Table::lift_as } else { Table::extend_as };
        let Some(mut table) = last.or_else(|| read(link::tables_path(&self.api))) else {
            return unsaved;
        };
        unsaved.inspect(|it| follow(&mut table, it));
        Some(table)
    }

    pub(crate) fn saved_at(&self) -> [Option<SystemTime>; 2] {
        let folders = [link::unsaved_path(&self.api), link::tables_path(&self.api)];
        folders.map(|folder| fs::metadata(folder.join(&self.name)).ok()?.modified().ok())
    }
}
