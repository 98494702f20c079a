//! Notes beside the socket what a service's saved table does not yet lift or block.
//!
//! That folder is normally in memory. So a server that starts with no agent obeys a revocation, even if
//! the disk has hung or become read-only, and has the signatures whose saving was put off.

use std::sync::{Arc, Mutex};
use std::{fs, io};

use cordon_native::link::unsaved_path;
use tokio::time::{Instant, sleep_until};

use crate::guard::lanes::Lane;
use crate::locks::lock_mutex;
use crate::servers::limits::TABLE_SAVE_PAUSE;
use crate::servers::tables;
use crate::shared::Agent;

/// It has a lane of its own, because the one that saves may be stuck.
///
/// Every host does this for every signature, and waking a thread costs it more than the work does. So all the services
/// share one job, and no timer runs unless another job follows within the pause.
pub(super) async fn keep_noting(agent: Arc<Agent>) {
    let (lane, paused_until) = (Lane::new(1), Mutex::new(Instant::now()));
    let note_all = || async {
        let until = *lock_mutex(&paused_until);
        if Instant::now() < until {
            sleep_until(until).await;
        }
        let mut services = agent.servers.copies.saved.services();
        services.retain(|service| !tables::awaits_log(&agent, service));
        if services.is_empty() {
            return;
        }
        let shared = agent.clone();
        let note_each = move || {
            for error in services.into_iter().filter_map(|it| note(&shared, it).err()) {
                tracing::warn!(%error, "cannot note a revocation for servers that start without an agent");
            }
        };
        lane.turn().await.run(note_each).await;
        *lock_mutex(&paused_until) = Instant::now() + TABLE_SAVE_PAUSE;
    };
    let follow_saves = async {
        let mut saves = agent.servers.saves.subscribe();
        while saves.changed().await.is_ok() {
            note_all().await;
        }
    };
    tokio::join!(follow_saves, tables::follow(&agent, tables::Changes::Urgent, note_all));
}

fn note(agent: &Agent, service: String) -> io::Result<()> {
    let copies = &agent.servers.copies;
    let version = copies.version(&agent.guard, &service);
    if copies.unsaved.is_checked(&service, version) {
        return Ok(());
    }
    let edition = copies.issue(|| tables::current(agent, &service, None));
    let (saved, noted) = (copies.saved.get(&service), copies.unsaved.get(&service));
    let (folder, table) = (unsaved_path(&agent.config.api), &edition.table);
    let behind = saved.filter(|it| {
        table.lifts_more_than(&it.table) || !table.certified.is_subset(&it.table.certified)
    });
    if let Some(saved) = behind {
        if noted.is_none_or(|it| it.table != *table || it.serial < saved.serial) {
            tables::write(&folder, &service, &edition, false)?;
            copies.unsaved.set(service.clone(), edition);
        }
    } else if noted.is_some() {
        copies.unsaved.remove(&service);
        fs::remove_file(folder.join(&service))?;
    }
    copies.unsaved.set_checked(&service, version);
    Ok(())
}
