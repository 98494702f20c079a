//! The keys that a host votes with: one for each term, made on nomination, erased after handover.

use cordon_ledger::{Accept, Context, Entry, Epoch, PublicKey, Seat, SecretKey, Statement, Time};

use crate::{Action, Message};

const ACCEPT_AGAIN: Time = Time::from_millis(300);

pub(crate) struct TermKeys {
    /// Each with the epoch that it was made for. A member that keeps its seat keeps its key.
    keys: Vec<(Epoch, SecretKey)>,
    requested: Option<Epoch>,
    accept_at: Option<Time>,
}

impl TermKeys {
    pub fn new(keys: Vec<(Epoch, SecretKey)>) -> Self {
        Self { keys, requested: None, accept_at: None }
    }

    pub fn add(&mut self, epoch: Epoch, key: SecretKey) {
        self.keys.push((epoch, key));
    }

    pub fn seat(&self, cx: Context) -> Option<(Seat, SecretKey)> {
        let seat = cx.chain.committee().seat_of(cx.me)?;
        let public = cx.chain.committee().members()[seat.index()].key;
        self.keys.iter().find(|(_, key)| key.public() == public).map(|(_, key)| (seat, key.clone()))
    }

    /// Takes out the keys of terms that are over. A key for a later epoch is never touched, so a
    /// host that is reading the log again after losing its disk does not erase the one it needs.
    pub fn take_expired(&mut self, cx: Context) -> Vec<PublicKey> {
        let committee = cx.chain.committee();
        let in_use =
            |key: &SecretKey| committee.members().iter().any(|member| member.key == key.public());
        let expired =
            self.keys.extract_if(.., |(epoch, key)| *epoch <= committee.epoch() && !in_use(key));
        expired.map(|(_, key)| key.public()).collect()
    }

    /// A nominee accepts until the log shows it. Call this only once the host is sure of its log.
    pub fn accept(&mut self, cx: Context, identity: &SecretKey, out: &mut Vec<Action>) {
        if !cx.chain.awaits(cx.me) {
            self.accept_at = None;
            return;
        }
        let epoch = cx.chain.committee().epoch().next();
        let Some((_, key)) = self.keys.iter().find(|(made_for, _)| *made_for == epoch) else {
            if self.requested.replace(epoch) != Some(epoch) {
                out.push(Action::MakeTermKey(epoch));
            }
            return;
        };
        if self.accept_at.is_none_or(|at| at <= cx.now) {
            let key = key.public();
            let seal = identity.seal(cx.chain.fleet().id(), &Statement::Accept { epoch, key });
            let entry = Entry::Accept(Box::new(Accept { host: cx.me, epoch, key, seal }));
            out.push(Action::Send {
                to: cx.chain.committee().hosts().collect(),
                message: Message::Submit(entry),
            });
            self.accept_at = Some(cx.now + ACCEPT_AGAIN);
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.accept_at
    }
}
