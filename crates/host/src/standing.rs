//! What follows from the roll call and the log: whether a host is ready, and whether it sits.

use cordon_committee::{Member, Term};
use cordon_ledger::Height;

use crate::catches::Catches;
use crate::host::{AfterSync, Host, cx};
use crate::{Action, Record};

impl Host {
    pub(crate) fn take_stock(&mut self) {
        let cx = cx!(self);
        self.roll.advance(cx, self.keys.next_succession(cx), &mut self.rng, &mut self.out.actions);
        self.collector.advance(cx, &mut self.out.actions);
        if self.saved_lost.replace(self.roll.is_lost()) != Some(self.roll.is_lost()) {
            self.out.actions.push(Action::Save(Record::Lost(self.roll.is_lost())));
        }
        self.may_sit = self.may_sit || (self.roll.has_been_sure() && self.modules.has_all(cx));
        if !self.ready && self.roll.is_ready() && self.modules.has_all(cx) {
            self.ready = true;
            self.resume_catches();
        }
        if self.ready {
            self.keys.accept(cx!(self), &self.identity, &mut self.out.actions);
        }
        if !self.may_sit {
            return;
        }
        let (epoch, seated) = (self.chain.committee().epoch(), self.chain.committee().has(self.me));
        if (self.roll.is_sure() || !seated) && self.seated_for.replace(epoch) != Some(epoch) {
            self.begin_term();
        }
    }

    fn resume_catches(&mut self) {
        let cx = cx!(self);
        for catch in std::mem::take(&mut self.old_catches) {
            for signature in Catches::needs(cx, &catch).unwrap_or_default() {
                self.intake.on_caught(cx, signature, catch.input.clone(), &mut self.out.intake);
            }
        }
    }

    /// Once for each committee, whether or not this host is on it.
    fn begin_term(&mut self) {
        let cx = cx!(self);
        let notes = self.notes.remove(&self.chain.height().next()).unwrap_or_default();
        let convicts = std::mem::take(&mut self.convicts);
        self.member = self.keys.seat(cx).map(|(seat, key)| {
            let forgetful_through =
                if self.keys.is_old(&key) { self.roll.forgetful_through() } else { Height(0) };
            let term = Term { seat, key, forgetful_through, spacing: self.spacing };
            let mut member = Member::new(cx, term, notes, &mut self.out.committee);
            // Or a liar would be pardoned whenever some other seat changed hands first.
            convicts.into_iter().for_each(|host| member.convict(cx, host));
            member
        });
        self.archive.on_seated(cx, self.member.is_some());
        if self.chain.committee().has(self.me) {
            self.out.actions.push(Action::Warm(self.chain.committee().hosts().collect()));
        }
        // Not before the handover is on this disk: until then the key may be needed again.
        let expired = self.keys.take_expired(cx);
        if !expired.is_empty() {
            self.sync(AfterSync::Erase(expired));
        }
    }
}
