//! The hosts that only observe a signature, in words.

use cordon_ledger::{HostId, Observers};

use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::builds::hold::Hold;
use crate::output::quoted;

/// Marks the observers that an import gave without some hosts or datacenters, which this fleet lacked. They are no
/// operator's word, so a later import completes them. No host can have this id, so `cordon observe` never names it.
pub(crate) const LACKING: HostId = HostId(u32::MAX);

pub(crate) fn is_partial(observers: &Observers) -> bool {
    observers.hosts.contains(&LACKING)
}

/// The options of `cordon observe` that name these hosts.
pub(crate) fn arguments(log: &History, observers: &Observers) -> String {
    let all = log.chain.fleet().datacenter_names().zip(0..=u8::MAX);
    let datacenters = all.filter(|it| observers.datacenters.contains(&it.1));
    let datacenters = datacenters.map(|it| format!(" --datacenter {}", quoted(it.0.as_ref())));
    let hosts =
        observers.hosts.iter().map(|&it| format!(" --host {}", quoted(log.name(it).as_ref())));
    let places = String::from_iter(datacenters.chain(hosts));
    if observers.except && !places.is_empty() { format!(" --except{places}") } else { places }
}

pub(crate) fn describe(session: &Session, observers: &Observers) -> String {
    if let Some(hold) = Hold::of(observers) {
        let mut rest = observers.clone();
        rest.hosts.remove(&hold.mark());
        let (places, command) = (describe(session, &rest), hold.command());
        return format!("{places}, until `cordon {command}` has run to its end");
    }
    let all = session.chain().fleet().datacenter_names().zip(0..=u8::MAX);
    let datacenters = all.filter(|it| observers.datacenters.contains(&it.1));
    // Another host may have the name now, and an observation does not pass to it.
    let hosts = observers.hosts.iter().map(|&host| match session.history().name(host) {
        _ if host == LACKING => "hosts that this fleet lacked at the import".into(),
        name if session.history().has_departed(host) => format!("a former {name} that has left"),
        name => name,
    });
    let places = Vec::from_iter(datacenters.map(|it| format!("datacenter {}", it.0)).chain(hosts));
    match (observers.except, places.is_empty()) {
        (true, true) => "on every host".into(),
        (true, false) => format!("everywhere but on {}", places.join(", ")),
        (false, true) => "on no host".into(),
        (false, false) => format!("on {}", places.join(", ")),
    }
}
