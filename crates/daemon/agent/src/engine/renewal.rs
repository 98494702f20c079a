//! Takes a host from its old identity to the one that `cordon keygen host --renew` has made.
//!
//! The host seals with the identity that its log names. It keeps the older ones until the fleet has
//! had time to learn of the new one, so no restart in between can shut it out.

use cordon_host::{Input, Protocol};
use cordon_ledger::{PublicKey, Time};

use super::{Engine, log_failure};
use crate::files::setup::Secret;
use crate::limits::OLD_IDENTITY_KEPT;

pub(crate) struct Renewal {
    /// Oldest first, as are the network's links.
    identities: Vec<(PublicKey, Secret)>,
    /// The position of the identity that the protocol has.
    in_use: usize,
    /// Since when the host has been ready, with that identity in its log.
    ready_since: Option<Time>,
}

impl Renewal {
    /// The protocol starts with the first of `identities`.
    pub fn new(identities: Vec<Secret>) -> Self {
        let identities = identities.into_iter().map(|it| (it.signing().public(), it)).collect();
        Self { identities, in_use: 0, ready_since: None }
    }
}

impl Engine {
    pub(super) fn follow_renewal(&mut self, protocol: &mut dyn Protocol) {
        let (now, me) = (self.now(), protocol.host().id());
        let logged = protocol.host().chain().fleet().get(me).map(|record| record.identity());
        let position = self.renewal.identities.iter().position(|it| Some(it.0) == logged);
        let Some(position) = position else { return };
        if std::mem::replace(&mut self.renewal.in_use, position) != position {
            let secret = &self.renewal.identities[position].1;
            let (signing, link) = (secret.signing(), secret.link().public());
            self.renewal.ready_since = None;
            self.net.announce(link);
            self.step(protocol, Input::Identity(signing));
        }
        if position == 0 || protocol.host().not_ready_because().is_some() {
            self.renewal.ready_since = None;
        } else if now >= *self.renewal.ready_since.get_or_insert(now) + OLD_IDENTITY_KEPT {
            self.renewal.identities.drain(..position);
            self.renewal.in_use = 0;
            self.net.forget_identities(position);
            let (keys, key) = (self.keys.clone(), self.renewal.identities[0].0);
            self.agent.workers.spawn(move || {
                log_failure("erase the old identity", keys.erase_identities_before(key, me))
            });
        }
    }
}
