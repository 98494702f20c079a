//! Once a host has let a request pass because a signature was lifted, no restart may make it block that again.
//!
//! The log alone cannot promise that, since a power cut or a restored disk shortens it. So a host notes each
//! [`Lift`] beside its keys, and keeps two rules:
//!
//! 1. It allows nothing on the strength of a lift until that note is synced.
//! 2. After a start, it does not block by a noted signature until its log has reached the note's height.

use std::collections::BTreeMap;

use cordon_ledger::{BugId, BuildId, Chain, Command, Height, HostId, Services, Signature, Time};

const EVERY_BUG: BugId = [0xff; 16];

/// Stands for every signature of `service`. It names the service's first build, which is the same in any log that has one.
fn whole_service(services: &Services, service: &str) -> Option<Signature> {
    let mut builds = (0..).map(BuildId).map_while(|id| Some((id, services.build(id)?)));
    builds
        .find(|it| it.1.module.name == service)
        .map(|it| Signature { build: it.0, bug: EVERY_BUG })
}

/// The block at `height` has made the host allow what it used to block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lift {
    /// The signature that was revoked, or one that stands for a whole service. `None` stands for any number of signatures.
    pub signature: Option<Signature>,
    pub height: Height,
}

impl Lift {
    /// What `command` lifts. Its block has this `height`, and is in `chain`.
    pub(crate) fn all_of(chain: &Chain, height: Height, command: &Command) -> Vec<Self> {
        let (services, lift) = (chain.services(), |signature| Self { signature, height });
        match *command {
            Command::ObserveEntry { ref observers, .. }
            | Command::ObserveNew { ref observers, .. }
            | Command::ObserveBug { ref observers, .. }
                if observers.is_nobody() =>
            {
                Vec::new()
            }
            // An older log may have the signature under its name on an earlier build. An entry has no signature
            // if a later block has ordered that again.
            Command::Revoke(index) | Command::ObserveEntry { entry: index, .. } => services
                .lineage(index)
                .into_iter()
                .map(|it| lift(services.signature_at(it)))
                .collect(),
            Command::Observe { ref service, only: true }
            | Command::ObserveNew { ref service, .. } => {
                vec![lift(whole_service(services, service))]
            }
            Command::ObserveBug { signature, .. } => {
                let build = services.build(signature.build);
                vec![lift(build.and_then(|it| whole_service(services, &it.module.name)))]
            }
            _ => Vec::new(),
        }
    }

    /// Whether the lifts of `command` apply to `host`.
    pub(crate) fn applies_to(chain: &Chain, host: HostId, command: &Command) -> bool {
        match command {
            Command::ObserveEntry { observers, .. }
            | Command::ObserveNew { observers, .. }
            | Command::ObserveBug { observers, .. } => {
                chain.fleet().datacenter_of(host).is_none_or(|it| observers.include(host, it))
            }
            _ => true,
        }
    }

    /// Whether a note of this lift makes one of `other` needless.
    pub fn covers(self, other: Self) -> bool {
        self.signature == other.signature && self.height >= other.height
    }
}

/// The lifts on which the host's log and its notes do not agree yet. The shell's guard must go by them.
#[derive(Clone, Debug, Default)]
pub struct Lifts {
    /// The notes that the log has yet to reach.
    ahead: BTreeMap<Option<Signature>, Height>,
    /// The lifts in the log whose notes are not synced, each with the time at which it was noted.
    unsynced: BTreeMap<Option<Signature>, (Height, Time)>,
}

impl Lifts {
    pub(crate) fn new(notes: &[Lift], height: Height) -> Self {
        let mut ahead = Vec::from_iter(notes.iter().filter(|it| it.height > height));
        ahead.sort_by_key(|it| it.height);
        Self {
            ahead: ahead.iter().map(|it| (it.signature, it.height)).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn on_noted(&mut self, now: Time, lift: Lift) {
        self.unsynced.insert(lift.signature, (lift.height, now));
    }

    pub(crate) fn on_synced(&mut self, lift: Lift) {
        self.unsynced
            .retain(|&signature, &mut (height, _)| !lift.covers(Lift { signature, height }));
    }

    /// These lifts with only the notes ahead whose heights are still awaited, if that changes them.
    pub(crate) fn after(&self, is_awaited: impl Fn(Height) -> bool) -> Option<Self> {
        self.ahead.values().any(|&it| !is_awaited(it)).then(|| {
            let mut later = self.clone();
            later.ahead.retain(|_, it| is_awaited(*it));
            later
        })
    }

    /// Whether the log has yet to reach some note.
    pub(crate) fn is_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Whether the log lacks a block that may have lifted any signature.
    pub(crate) fn suspends_all(&self) -> bool {
        self.ahead.contains_key(&None)
    }

    /// Whether the host must not block by `signature`, because its log lacks a revocation that it has obeyed.
    pub fn suspends(&self, signature: Signature) -> bool {
        self.ahead.contains_key(&Some(signature))
    }

    /// Whether the log lacks a block that may have lifted any signature of `service`. If the log lacks the service
    /// too, that goes for a note on any service that it lacks.
    pub fn suspends_service(&self, services: &Services, service: &str) -> bool {
        let mut whole = self.ahead.keys().flatten().filter(|it| it.bug == EVERY_BUG);
        whole.any(|it| match services.build(it.build) {
            Some(build) => build.module.name == service,
            None => whole_service(services, service).is_none(),
        })
    }

    /// Whether a power cut could bring back `signature`, if the log has lifted it.
    pub fn may_come_back(&self, services: &Services, signature: Signature) -> bool {
        let service = |it: Signature| services.build(it.build).map(|it| &it.module.name);
        let includes = |it: Signature| {
            it == signature || (it.bug == EVERY_BUG && service(it) == service(signature))
        };
        self.unsynced.keys().any(|it| it.is_none_or(includes))
    }

    /// When each lift that is not synced was noted.
    pub fn unsynced_since(&self) -> impl Iterator<Item = Time> {
        self.unsynced.values().map(|&(_, at)| at)
    }
}
