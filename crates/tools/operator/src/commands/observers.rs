//! The hosts that only observe a signature, in words.

use cordon_ledger::{HostId, Observers};

use crate::client::session::Session;

/// The command that has every host observe a service's new signatures for a moment. See `builds::observing`.
#[derive(Clone, Copy)]
pub(crate) enum Hold {
    Import,
    Enrol,
}

impl Hold {
    /// Every host, in a form that `cordon observe` never gives.
    pub fn observers(self) -> Observers {
        Observers { hosts: [HostId(u32::MAX - self as u32)].into(), ..Observers::everyone() }
    }
}

pub(crate) fn describe(session: &Session, observers: &Observers) -> String {
    for (hold, command) in [(Hold::Import, "import"), (Hold::Enrol, "enrol")] {
        if *observers == hold.observers() {
            return format!("on every host, until `cordon {command}` has run to its end");
        }
    }
    let all = session.chain().fleet().datacenter_names().zip(0..=u8::MAX);
    let datacenters = all.filter(|it| observers.datacenters.contains(&it.1));
    let hosts = observers.hosts.iter().map(|&host| session.history().name(host));
    let places = Vec::from_iter(datacenters.map(|it| format!("datacenter {}", it.0)).chain(hosts));
    match (observers.except, places.is_empty()) {
        (true, true) => "on every host".into(),
        (true, false) => format!("everywhere but on {}", places.join(", ")),
        (false, true) => "on no host".into(),
        (false, false) => format!("on {}", places.join(", ")),
    }
}
