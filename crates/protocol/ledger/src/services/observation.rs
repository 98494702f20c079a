//! Single signatures that some or all hosts only observe: they count what they would block, and allow it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BugId, BuildId, Command, HostId, LogIndex, Rejection, Services, Signature};

/// The hosts that observe a signature. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Observers {
    /// They are all the hosts that the lists leave out, including any that join later.
    pub except: bool,
    pub datacenters: BTreeSet<u8>,
    pub hosts: BTreeSet<HostId>,
}

impl Observers {
    pub const HOSTS_MAX: usize = 100;

    pub fn everyone() -> Self {
        Self { except: true, ..Self::default() }
    }

    pub fn is_nobody(&self) -> bool {
        *self == Self::default()
    }

    pub fn include(&self, host: HostId, datacenter: u8) -> bool {
        (self.hosts.contains(&host) || self.datacenters.contains(&datacenter)) != self.except
    }
}

/// What operators have said about one service.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    /// By each bug's first name.
    pub bugs: BTreeMap<BugId, Observers>,
    /// For any other bug that the log did not have at this index.
    pub new: Option<(LogIndex, Observers)>,
}

impl Services {
    pub fn observations(&self, build: BuildId) -> Option<&Observations> {
        self.observations.get(&self.build(build)?.module.name)
    }

    /// Whom operators have told to observe a bug, which need not be in the log yet.
    pub fn observers(&self, signature: Signature) -> Option<&Observers> {
        let Observations { bugs, new } = self.observations(signature.build)?;
        let as_new = || new.as_ref().filter(|it| !self.predates(signature, it.0)).map(|it| &it.1);
        bugs.get(&self.first_name(signature)).or_else(as_new).filter(|it| !it.is_nobody())
    }

    /// Whom operators have told to observe this very bug, even if that is nobody.
    pub fn named_observers(&self, signature: Signature) -> Option<&Observers> {
        self.observations(signature.build)?.bugs.get(&self.first_name(signature))
    }

    /// A host only observes a bug if it is in each of these groups. `None` means that no host does. `covers` says
    /// whether one signature stops another's faults.
    ///
    /// A variant that the host already stops is not new, or a liar could let it through by getting it a signature.
    pub fn observing_groups(
        &self,
        signature @ Signature { build, bug }: Signature,
        covers: impl Fn(BugId, BugId) -> bool,
    ) -> Option<BTreeSet<&Observers>> {
        let own = self.observers(signature)?;
        let is_named = self.named_observers(signature).is_some();
        let in_force = self.sharing(build).filter(|_| !is_named).flat_map(|it| it.1.ordered.keys());
        let covering = in_force.filter(|&&other| covers(other, bug));
        covering.map(|&bug| self.observers(Signature { build, bug })).chain([Some(own)]).collect()
    }

    /// Whether any entry before `index` is in force for this bug, under any name and on any build that shares it.
    fn predates(&self, signature: Signature, index: LogIndex) -> bool {
        self.kin(signature).into_iter().any(|(Signature { build, bug }, entry)| {
            entry < index && self.build(build).is_some_and(|it| it.ordered.get(&bug).is_some())
        })
    }

    pub(super) fn check_observation(&self, command: &Command) -> Result<(), Rejection> {
        Err(Rejection::Inadmissible(match command {
            Command::ObserveEntry { entry, .. } if self.in_force_at(*entry).is_none() => {
                "that entry is not a signature in force"
            }
            Command::ObserveNew { service, .. } if self.get(service).is_none() => {
                "no service of that name is enrolled"
            }
            Command::ObserveBug { signature, .. } if self.live_build(signature.build).is_none() => {
                "that build is not enrolled"
            }
            Command::ObserveEntry { observers, .. }
            | Command::ObserveNew { observers, .. }
            | Command::ObserveBug { observers, .. }
                if observers.hosts.len() > Observers::HOSTS_MAX =>
            {
                "it names over 100 hosts; name their datacenters"
            }
            _ => return Ok(()),
        }))
    }

    /// This comes before the command's other effects.
    pub(super) fn apply_observation(&mut self, command: &Command, at: LogIndex) {
        let signature = match *command {
            Command::Revoke(_) if self.observations.is_empty() => None,
            Command::ObserveEntry { entry, .. } | Command::Revoke(entry) => self.in_force_at(entry),
            Command::ObserveBug { signature, .. } => Some(signature),
            _ => None,
        };
        let named = signature
            .and_then(|it| Some((self.build(it.build)?.module.name.clone(), self.first_name(it))));
        match command {
            Command::ObserveEntry { observers, .. } | Command::ObserveBug { observers, .. } => {
                if let Some((service, bug)) = named {
                    self.observations
                        .entry(service)
                        .or_default()
                        .bugs
                        .insert(bug, observers.clone());
                }
            }
            Command::ObserveNew { service, observers } => {
                let new = &mut self.observations.entry(service.clone()).or_default().new;
                let since = new.as_ref().map_or(at, |it| it.0);
                *new = (!observers.is_nobody()).then(|| (since, observers.clone()));
            }
            Command::Revoke(_) => {
                if let Some((service, bug)) = named {
                    self.observations.entry(service).and_modify(|it| _ = it.bugs.remove(&bug));
                }
            }
            Command::Retire { service } => _ = self.observations.remove(service),
            _ => {}
        }
    }
}
