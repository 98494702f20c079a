//! Notes beside the socket what a service's saved table does not yet lift or block.
//!
//! That folder is normally in memory. So a server that starts with no agent obeys a revocation, even if
//! the disk has hung or become read-only, and has the signatures whose saving was put off.

use std::sync::Arc;
use std::{fs, io};

use cordon_native::Table;
use cordon_native::link::unsaved_path;

use crate::guard::lanes::Lane;
use crate::locks::lock_mutex;
use crate::servers::limits::TABLE_SAVE_PAUSE;
use crate::servers::tables;
use crate::shared::Agent;

/// It has a lane of its own, because the one that saves may be stuck.
pub(super) async fn keep_noting(agent: Arc<Agent>) {
    let lane = Lane::new(1);
    let note_all = || async {
        let mut services = Vec::from_iter(lock_mutex(&agent.servers.saved).keys().cloned());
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
    let table = Arc::new(tables::current(agent, &service, None));
    let saved = lock_mutex(&agent.servers.saved).get(&service).cloned();
    let noted = lock_mutex(&agent.servers.unsaved).get(&service).cloned();
    let folder = unsaved_path(&agent.config.api);
    let is_behind = |saved: &Table| {
        table.lifts_more_than(saved) || !table.certified.is_subset(&saved.certified)
    };
    if saved.as_deref().is_some_and(is_behind) {
        if noted.as_ref() != Some(&table) {
            tables::write(&folder, &service, &table, false)?;
            lock_mutex(&agent.servers.unsaved).insert(service, table);
        }
    } else if noted.is_some() {
        lock_mutex(&agent.servers.unsaved).remove(&service);
        fs::remove_file(folder.join(service))?;
    }
    Ok(())
}
