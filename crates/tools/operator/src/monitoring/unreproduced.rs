//! Finds the services whose detectors have had a fault that no replay reproduces, and so no signature stops.

use std::collections::BTreeSet;

use cordon_host::{Activity, Message};
use cordon_ledger::{HostId, Signature};
use cordon_native::BugName;

use crate::client::session::Session;
use crate::limits;

/// Each gap lasts until its site has a signature, the service has a newer build, or the detector's agent restarts.
pub(crate) fn unreproduced_gaps(session: &mut Session, detectors: &[HostId]) -> Vec<String> {
    let read = |_, message| if let Message::Activity(it) = message { Some(it) } else { None };
    let answers = session.survey(detectors, &Message::WantActivity, limits::QUICK_PASSES, read);
    let (services, history, mut gaps) =
        (session.chain().services(), session.history(), BTreeSet::new());
    for (host, activity) in answers {
        let tallies = activity.tallies.iter().take(Activity::TALLIES_MAX);
        for &(Signature { build, bug }, _) in tallies.filter(|it| it.1.unreproduced > 0) {
            let is_decided =
                || services.ruled_bugs(build).into_iter().any(|it| BugName::id_covers(it, bug));
            if let Some((name, _)) =
                services.iter().find(|it| it.1.active == build && !is_decided())
            {
                gaps.insert(format!(
                    "{name} has a fault on {} that no replay reproduces",
                    history.name(host)
                ));
            }
        }
    }
    Vec::from_iter(gaps)
}
