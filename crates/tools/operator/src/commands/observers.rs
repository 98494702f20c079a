//! The hosts that only observe a signature, in words.

use cordon_ledger::{HostId, Observers};

use crate::client::session::Session;

/// The command that has some hosts observe a service's new signatures for a moment. See `builds::observing`.
#[derive(Clone, Copy)]
pub(crate) enum Hold {
    Import,
    Enrol,
}

impl Hold {
    /// A host that cannot exist, and that `cordon observe` therefore never names.
    fn mark(self) -> HostId {
        HostId(u32::MAX - self as u32)
    }

    pub fn is_in(self, observers: &Observers) -> bool {
        observers.hosts.contains(&self.mark())
    }

    pub fn any_is_in(observers: &Observers) -> bool {
        Self::Import.is_in(observers) || Self::Enrol.is_in(observers)
    }

    /// A hold on the hosts of all these groups. It is on every host if no list can name them.
    pub fn on<'a>(self, groups: impl IntoIterator<Item = &'a Observers>) -> Observers {
        let mark = Observers { hosts: [self.mark()].into(), ..Observers::default() };
        let mut all = mark.clone();
        for group in groups {
            all.except |= group.except;
            all.datacenters.extend(&group.datacenters);
            all.hosts.extend(&group.hosts);
        }
        let is_everyone = all.except || all.hosts.len() > Observers::HOSTS_MAX;
        if is_everyone { Observers { except: true, ..mark } } else { all }
    }
}

pub(crate) fn describe(session: &Session, observers: &Observers) -> String {
    for (hold, command) in [(Hold::Import, "import"), (Hold::Enrol, "enrol")] {
        let mut rest = observers.clone();
        if rest.hosts.remove(&hold.mark()) {
            let places = describe(session, &rest);
            return format!("{places}, until `cordon {command}` has run to its end");
        }
    }
    let all = session.chain().fleet().datacenter_names().zip(0..=u8::MAX);
    let datacenters = all.filter(|it| observers.datacenters.contains(&it.1));
    // Another host may have the name now, and an observation does not pass to it.
    let hosts = observers.hosts.iter().map(|&host| match session.history().name(host) {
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
