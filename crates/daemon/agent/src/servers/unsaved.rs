//! Notes beside the socket what a service's saved table does not yet lift or block.
//!
//! That folder is normally in memory. So a server that starts with no agent obeys a revocation, even if
//! the disk has hung or become read-only, and has the signatures whose saving was put off.

use std::sync::Arc;
use std::{fs, io};

use cordon_native::link::unsaved_path;

use crate::guard::lanes::Lane;
use crate::servers::limits::TABLE_SAVE_PAUSE;
use crate::servers::tables;
use crate::shared::Agent;

/// It has a lane of its own, because the one that saves may be stuck.
pub(super) async fn keep_noting(agent: Arc<Agent>) {
    let lane = Lane::new(1);
    let note_all = || async {
        let mut services = agent.servers.copies.saved.services();
        services.retain(|service| !tables::awaits_log(&agent, service));
        if services.is_empty() {
            return;
        }
        for service in services {
            let shared = agent.clone();
            if let Some(Err(error)) = lane.turn().await.run(move || note(&shared, service)).await {
                tracing::warn!(%error, "cannot note a revocation for servers that start without an agent");
            }
        }
        tokio::time::sleep(TABLE_SAVE_PAUSE).await;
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
