//! Checks that the archivists still have the blocks that ordinary hosts may prune.

use cordon_ledger::{Height, HostId};
use serde::Serialize;

use crate::client::session::Session;
use crate::limits;

#[derive(Debug, Serialize)]
pub struct Archive {
    pub archivists: Vec<HostId>,
    /// The archivists that report having synced every block that other hosts may prune.
    pub complete: Vec<HostId>,
}

/// Returns `None` while every host keeps the whole log.
pub(crate) fn survey_archivists(session: &mut Session) -> Option<Archive> {
    let pruned = Some(session.chain().anchor().pruned_through).filter(|&it| it > Height(0))?;
    let archivists = session.chain().archivists().to_vec();
    let mut answers = session.query_presence(&archivists, limits::THOROUGH_PASSES);
    answers.retain(|_, it| it.archived_through >= pruned);
    Some(Archive { archivists, complete: answers.into_keys().collect() })
}
