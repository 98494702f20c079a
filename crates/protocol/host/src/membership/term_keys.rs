//! The keys that a host votes with. It makes one when it is nominated, and erases it after the
//! handover that ends its use, so that a later break-in cannot forge a past committee's seals.

use cordon_ledger::{
    Accept, Committee, Context, Entry, Epoch, PublicKey, Seat, SecretKey, Statement, Time,
};

use crate::health::is_removed;
use crate::interface::{Action, Message};
use crate::limits::ACCEPT_EVERY;

/// What new blocks mean for the votes that this host may have forgotten.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Succession {
    SameCommittee,
    /// The host has no seat in the new committee, or has one with a key that was made since it
    /// started.
    Clean,
    /// The host keeps its seat, and with it a key from before it started.
    KeptKey,
    /// The host comes to a new seat with a key from before it started.
    OldKey,
}

pub(crate) struct TermKeys {
    /// The host's permanent key, with which it seals its acceptance of a nomination.
    identity: SecretKey,
    /// Each key comes with the epoch that it was made for. A member that keeps its seat keeps its
    /// key.
    keys: Vec<(Epoch, SecretKey)>,
    /// The keys that the host had at its start, with which it may have cast votes that it has
    /// forgotten.
    old: Vec<PublicKey>,
    /// The epochs of the keys that a power cut could take, and that the log must not name yet.
    unsaved: Vec<Epoch>,
    /// The last epoch for which the shell was asked to make a key.
    requested: Option<Epoch>,
    accept_at: Option<Time>,
}

impl TermKeys {
    pub fn new(identity: SecretKey, keys: Vec<(Epoch, SecretKey)>) -> Self {
        let old = keys.iter().map(|(_, key)| key.public()).collect();
        Self { identity, keys, old, unsaved: Vec::new(), requested: None, accept_at: None }
    }

    pub fn set_identity(&mut self, identity: SecretKey) {
        self.identity = identity;
    }

    pub fn add(&mut self, epoch: Epoch, key: SecretKey) {
        self.keys.push((epoch, key));
    }

    pub fn set_saved(&mut self, epoch: Epoch, saved: bool) {
        self.unsaved.retain(|&it| it != epoch);
        self.unsaved.extend((!saved).then_some(epoch));
    }

    /// This host's seat and the key for it, if it has both.
    pub fn seat(&self, cx: Context) -> Option<(Seat, SecretKey)> {
        let seat = cx.chain.committee().seat_of(cx.me)?;
        let public = cx.chain.committee().key_of(seat);
        self.keys.iter().find(|(_, key)| key.public() == public).map(|(_, key)| (seat, key.clone()))
    }

    pub fn is_old(&self, key: &SecretKey) -> bool {
        self.old.contains(&key.public())
    }

    /// What it means for this host that the log has moved on from the committee `before`.
    pub fn succession(&self, cx: Context, before: &Committee) -> Succession {
        if before.epoch() == cx.chain.committee().epoch() {
            return Succession::SameCommittee;
        }
        self.coming_to(cx, key_in(cx.chain.committee(), cx), before)
    }

    /// What the handover that is under way will mean, if the nominees stay as they are.
    pub fn next_succession(&self, cx: Context) -> Succession {
        let Some(nominee) = cx.chain.nominees().iter().find(|nominee| nominee.host == cx.me) else {
            return Succession::Clean;
        };
        let key = nominee.key.or_else(|| self.for_next_term(cx).map(SecretKey::public));
        self.coming_to(cx, key, cx.chain.committee())
    }

    /// `key` is this host's key in the committee that follows `before`.
    fn coming_to(&self, cx: Context, key: Option<PublicKey>, before: &Committee) -> Succession {
        match key.filter(|key| self.old.contains(key)) {
            None => Succession::Clean,
            key if key == key_in(before, cx) => Succession::KeptKey,
            Some(_) => Succession::OldKey,
        }
    }

    fn for_next_term(&self, cx: Context) -> Option<&SecretKey> {
        let epoch = cx.chain.committee().epoch().next();
        self.keys.iter().find(|(made_for, _)| *made_for == epoch).map(|(_, key)| key)
    }

    /// Takes out the keys of terms that are over. A key for a later epoch is never touched, so a
    /// host that is reading the log again after losing its disk does not erase the one it needs.
    /// A host that has been removed will hear of no handover, so all its terms are over.
    pub fn take_expired(&mut self, cx: Context) -> Vec<PublicKey> {
        let committee = cx.chain.committee();
        // Only this host's own seat keeps a key in use. A liar may accept its nomination with this
        // host's old public key, and must not thereby stop its erasure.
        let mine = key_in(committee, cx);
        let in_use = |key: &SecretKey| mine == Some(key.public());
        let expired = self.keys.extract_if(.., |(epoch, key)| {
            is_removed(cx) || (*epoch <= committee.epoch() && !in_use(key))
        });
        expired.map(|(_, key)| key.public()).collect()
    }

    /// Makes this nominee's key, and sends its acceptance. Call this only once the host is ready, and
    /// until the log has the acceptance.
    pub fn accept_nomination(&mut self, cx: Context, is_log_synced: bool, out: &mut Vec<Action>) {
        let epoch = cx.chain.committee().epoch().next();
        if self.unsaved.contains(&epoch) {
            self.accept_at = None;
            return;
        }
        let Some(key) = self.for_next_term(cx) else {
            self.accept_at = None;
            if self.requested.replace(epoch) != Some(epoch) {
                out.push(Action::MakeTermKey(epoch));
            }
            return;
        };
        if !is_log_synced {
            self.accept_at = None;
        } else if self.accept_at.is_none_or(|at| at <= cx.now) {
            let key = key.public();
            let seal = self.identity.seal(cx.chain.fleet().id(), &Statement::Accept { epoch, key });
            let entry = Entry::Accept(Box::new(Accept { host: cx.me, epoch, key, seal }));
            out.push(Action::send(cx.chain.committee().hosts(), Message::Submit(entry)));
            self.accept_at = Some(cx.now + ACCEPT_EVERY);
        }
    }

    /// The host is not to take a seat now, so it stops repeating its acceptance.
    pub fn put_off_acceptance(&mut self) {
        self.accept_at = None;
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.accept_at
    }
}

fn key_in(committee: &Committee, cx: Context) -> Option<PublicKey> {
    committee.seat_of(cx.me).map(|seat| committee.key_of(seat))
}
