//! Ties each overridden entry to its bug, as soon as this host's log has the entry.

use std::sync::Arc;
use std::time::Duration;

use crate::files::overrides::Overrides;
use crate::shared::Agent;

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) async fn keep_noting(agent: Arc<Agent>) {
    let (mut changes, mut reviews) = (agent.guard.changes(), agent.servers.reviews());
    let mut is_failing = false;
    loop {
        if let Err(error) = note(agent.clone()).await {
            if !std::mem::replace(&mut is_failing, true) {
                tracing::warn!(%error, "cannot note which bugs are overridden");
            }
            tokio::time::sleep(RETRY_AFTER).await;
        } else {
            is_failing = false;
            // An override comes with a review. Most hosts have none, and a signature must not wake their API's thread.
            tokio::select! {
                _ = changes.changed(), if !agent.guard.overrides().is_empty() => {}
                _ = reviews.changed() => {}
            }
        }
    }
}

async fn note(agent: Arc<Agent>) -> anyhow::Result<()> {
    let services = agent.guard.services();
    if agent.guard.overrides().bugs_to_note(&services).is_empty() {
        return Ok(());
    }
    let turn = agent.reloads.turn().await;
    let write = move || {
        Overrides::note_bugs(&agent.config, &services)?;
        agent.read_overrides().map(drop)
    };
    turn.run(write).await.unwrap_or(Ok(()))
}
