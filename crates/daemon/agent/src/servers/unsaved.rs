//! Notes beside the socket what a service's saved table does not yet lift or block.
//!
//! That folder is normally in memory. So a server that starts with no agent obeys a revocation, even if
//! the disk has hung or become read-only, and has the signatures whose saving was put off.

use std::sync::Arc;
use std::{fs, io};

use cordon_native::link::unsaved_path;

use crate::niceness::Urgency;
use crate::servers::tables;
use crate::shared::Agent;
use crate::workers::run_on_spare;

/// It does not share a thread with the saving, which may be stuck.
///
/// Every host that may run a server does this for every signature, and waking a thread costs it more than the work does.
/// So all the services share one job, which starts no thread.
pub(super) async fn keep_noting(agent: Arc<Agent>) {
    let (copies, pause) =
        (&agent.servers.copies, tokio::sync::Mutex::new(tables::Pause::default()));
    let note_all = || async {
        // A note that is being written would otherwise be overlooked, and outlast the save that makes it needless.
        let pause = pause.lock().await;
        pause.wait().await;
        let needs_no_note = |service: &str| {
            copies.unsaved.get(service).is_none() && copies.is_saved(&agent, service)
        };
        let mut services = copies.saved.services();
        services.retain(|it| !needs_no_note(it) && !tables::awaits_log(&agent, it));
        if services.is_empty() {
            return;
        }
        let shared = agent.clone();
        let note_each = move || {
            for error in services.into_iter().filter_map(|it| note(&shared, it).err()) {
                tracing::warn!(%error, "cannot note a revocation for servers that start without an agent");
            }
        };
        run_on_spare(|| Urgency::Usual.run(note_each)).await;
        pause.begin();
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
    let version = copies.version(agent, &service);
    if copies.unsaved.is_checked(&service, &version) {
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
