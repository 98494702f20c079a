//! Finds the faults that servers have had and no replay reproduces, and so no signature stops.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use cordon_host::{Activity, Message};
use cordon_ledger::{HostId, Signature};
use cordon_native::BugName;
use cordon_sandbox::Fault;
use serde::Serialize;

use crate::client::evidence::load_program;
use crate::client::lookup::is_name_of;
use crate::client::session::Session;
use crate::limits;
use crate::monitoring::activity::ActivityTracker;

/// A bug that hosts have counted, and that has no signature. It rests on their word alone.
#[derive(Serialize)]
pub(super) struct Unsigned {
    service: String,
    bug: String,
    /// Its kind and place, if an enrolled build has its site. Nothing else is known without a replay.
    fault: Option<&'static str>,
    function: Option<String>,
    source: Option<String>,
    /// The hosts on which no replay reproduced it.
    unreproduced: BTreeSet<String>,
    /// The hosts that have reported it.
    detected: BTreeSet<String>,
}

impl Unsigned {
    /// Asks every host, as `cordon events` does. There is one for each service that has a bug of this name.
    pub fn find(session: &mut Session, name: &str) -> Vec<Self> {
        let (hosts, mut all) = (session.hosts(), BTreeMap::new());
        for (signature, host, tally) in ActivityTracker::default().poll(session, &hosts) {
            let service = session.history().service_name(signature.build).map(str::to_owned);
            let Some(service) = service.filter(|_| is_name_of(session, name, signature)) else {
                continue;
            };
            let it = all
                .entry(service.clone())
                .or_insert_with(|| Self::new(session, service, signature));
            let host = session.history().name(host);
            it.unreproduced.extend((tally.unreproduced > 0).then(|| host.clone()));
            it.detected.extend((tally.detections > 0).then_some(host));
        }
        all.into_values().collect()
    }

    fn new(session: &mut Session, service: String, signature: Signature) -> Self {
        let services = session.chain().shared_services();
        let place = (services.enrolled(&service))
            .find_map(|it| load_program(session, it.0).ok()?.locate(signature.bug));
        Self {
            service,
            bug: signature.short_name(),
            fault: place.as_ref().map(|it| it.kind),
            source: place.as_ref().map(Fault::source),
            function: place.map(|it| it.function),
            unreproduced: BTreeSet::new(),
            detected: BTreeSet::new(),
        }
    }
}

impl fmt::Display for Unsigned {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}, bug {}: no signature", self.service, self.bug)?;
        if let (Some(fault), Some(function), Some(source)) =
            (self.fault, &self.function, &self.source)
        {
            writeln!(f, "  fault      {fault} in {function} at {source}")?;
        }
        let lines = [
            (&self.unreproduced, "no replay reproduced it", "the agent's log there says why"),
            (&self.detected, "it was detected", "the committee has not confirmed it"),
        ];
        for (hosts, what, more) in lines.into_iter().filter(|it| !it.0.is_empty()) {
            let named = Vec::from_iter(hosts.iter().take(limits::EVENT_HOSTS_NAMED).cloned());
            let rest = hosts.len() - named.len();
            let rest = if rest == 0 { String::new() } else { format!(" and {rest} more") };
            writeln!(f, "  {what} on {}{rest}; {more}", named.join(" "))?;
        }
        Ok(())
    }
}

/// Each gap lasts until its site has a signature, the service has a newer build, or the detector's agent restarts.
pub(crate) fn unreproduced_gaps(session: &mut Session, detectors: &[HostId]) -> Vec<String> {
    let read = |_, message| if let Message::Activity(it) = message { Some(it) } else { None };
    let answers = session.survey(detectors, &Message::WantActivity, limits::QUICK_PASSES, read);
    let (services, history, mut gaps) =
        (session.chain().services(), session.history(), BTreeMap::new());
    for (host, activity) in answers {
        let tallies = activity.tallies.iter().take(Activity::TALLIES_MAX);
        for &(signature @ Signature { build, bug }, _) in tallies.filter(|it| it.1.unreproduced > 0)
        {
            let is_decided =
                || services.ruled_bugs(build).into_iter().any(|it| BugName::id_covers(it, bug));
            if let Some((name, _)) =
                services.iter().find(|it| it.1.active == build && !is_decided())
            {
                gaps.entry((name, history.name(host))).or_insert(signature.short_name());
            }
        }
    }
    let line = |((name, host), bug)| {
        format!("{name} has a fault on {host} that no replay reproduces, bug {bug}")
    };
    gaps.into_iter().map(line).collect()
}
