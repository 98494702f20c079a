//! What the agent's two files of each service's table hold, and the serial numbers that put all copies in order.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use cordon_ledger::LogIndex;
use cordon_native::link::{tables_path, unsaved_path};
use cordon_native::{Edition, Table};

use crate::clock::wall_clock_us;
use crate::locks::lock_mutex;
use crate::servers::libraries::{self, Loans};
use crate::shared::Agent;

pub(super) struct Copies {
    /// The tables that outlast a reboot. An earlier agent may have written them.
    pub saved: Folder,
    /// The tables that lift or block more than those do.
    pub unsaved: Folder,
    serial: AtomicU64,
    reviews: AtomicU64,
    /// Held while a table for either file is made, so that the one with the higher number knows no less.
    making: Mutex<()>,
}

pub(super) struct Folder {
    editions: Mutex<BTreeMap<String, Arc<Edition>>>,
    /// When each service's file was last found to be right.
    checked: Mutex<BTreeMap<String, Version>>,
}

/// A service's table stays the same while this does. So a signature costs no work for a fleet's other services.
#[derive(Clone, PartialEq)]
pub(super) struct Version {
    reviews: u64,
    signatures: Option<(LogIndex, usize)>,
    loans: Loans,
    saved_serial: Option<u64>,
}

impl Version {
    pub fn after_saving(self, edition: &Edition) -> Self {
        Self { saved_serial: Some(edition.serial), ..self }
    }
}

impl Copies {
    pub fn load(api: &Path) -> Self {
        let [saved, unsaved] = [tables_path(api), unsaved_path(api)].map(|it| read(&it));
        let serial = saved.values().chain(unsaved.values()).map(|it| it.serial).max().unwrap_or(0);
        let [saved, unsaved] =
            [saved, unsaved].map(|it| Folder { editions: it.into(), checked: Mutex::default() });
        Self { saved, unsaved, serial: serial.into(), reviews: 0.into(), making: Mutex::default() }
    }

    pub fn on_review(&self) {
        self.reviews.fetch_add(1, SeqCst);
    }

    pub fn reviews(&self) -> u64 {
        self.reviews.load(SeqCst)
    }

    /// Call this before making the table that it is to stand for.
    pub fn version(&self, agent: &Agent, service: &str) -> Version {
        let (reviews, saved_serial) = (self.reviews(), self.saved.get(service).map(|it| it.serial));
        let signatures = agent.guard.signatures_version(service);
        Version { reviews, signatures, loans: libraries::loans(agent, service), saved_serial }
    }

    /// Whether the service's saved table is known to be current.
    pub fn is_saved(&self, agent: &Agent, service: &str) -> bool {
        self.saved.is_checked(service, &self.version(agent, service))
    }

    /// The date keeps the order if the files have been lost, and the files keep it if the clock has been set back.
    pub fn next_serial(&self) -> u64 {
        self.serial.fetch_max(wall_clock_us(), SeqCst);
        self.serial.fetch_add(1, SeqCst) + 1
    }

    pub fn issue(&self, make: impl FnOnce() -> Table) -> Arc<Edition> {
        let _alone = lock_mutex(&self.making);
        Edition { serial: self.next_serial(), table: make() }.into()
    }

    /// What a server of the service would start with, if there were no agent.
    pub fn latest(&self, service: &str) -> Table {
        let copies =
            [&self.saved, &self.unsaved].map(|it| it.get(service).map(Arc::unwrap_or_clone));
        Edition::latest(copies).unwrap_or_default().table
    }
}

impl Folder {
    pub fn is_checked(&self, service: &str, version: &Version) -> bool {
        lock_mutex(&self.checked).get(service) == Some(version)
    }

    pub fn set_checked(&self, service: &str, version: Version) {
        lock_mutex(&self.checked).insert(service.into(), version);
    }

    pub fn get(&self, service: &str) -> Option<Arc<Edition>> {
        lock_mutex(&self.editions).get(service).cloned()
    }

    pub fn set(&self, service: String, edition: Arc<Edition>) {
        lock_mutex(&self.editions).insert(service, edition);
    }

    pub fn remove(&self, service: &str) {
        lock_mutex(&self.editions).remove(service);
    }

    pub fn services(&self) -> Vec<String> {
        lock_mutex(&self.editions).keys().cloned().collect()
    }
}

/// A damaged file counts as absent.
fn read(folder: &Path) -> BTreeMap<String, Arc<Edition>> {
    let read = |file: fs::DirEntry| {
        let edition = Edition::decode(&fs::read(file.path()).ok()?)?;
        let service = file.file_name().into_string().ok()?;
        // A name that begins with a dot is that of a file which a killed agent was writing.
        (!service.starts_with('.')).then(|| (service, Arc::new(edition)))
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(read).collect()
}
