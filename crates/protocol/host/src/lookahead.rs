//! Lets a host that is far behind enforce new signatures before it has caught up.
//!
//! If the committee has changed while the host was away, its log does not yet say who may confirm a
//! signature. A long catch-up would then keep it unprotected from a new outbreak. So the host asks the
//! sender of a later committee's certificate for the handovers that lead to that committee, which are a
//! few kilobytes. It then checks that committee's certificates, enforces them and passes them on.
//!
//! None of this counts as progress in the log. The host keeps the newest certificate, and takes it like
//! any other once it has installed those handovers.

use std::sync::Arc;

use cordon_fetch::Fetcher;
use cordon_ledger::{
    Certificate, Committee, Context, Digest, Epoch, Handover, HostId, Rejection, Sequence, Time,
    TrustedCommittees, VerifiedCertificate,
};

use crate::interface::{Message, Query};
use crate::limits::{
    LOOKAHEAD_EPOCHS_MAX, LOOKAHEAD_FETCH, LOOKAHEAD_WAIT_MAX, LOOKAHEAD_WAITING_MAX,
};
use crate::outbox::Outbox;

pub(crate) struct Lookahead {
    /// A committee that is later than the log's, and the handovers that proved it.
    proved: Option<(Arc<Committee>, Vec<Handover>)>,
    /// The newest certificate that this host has taken from a later committee.
    newest: Sequence,
    /// That certificate, with its sender and its committee's digest, until the log reaches the committee.
    kept: Option<(HostId, VerifiedCertificate, Digest)>,
    /// Certificates that are not checked yet, with one sender each, oldest first. If the queue is full,
    /// a new sender's certificate is dropped.
    waiting: Vec<Waiting>,
    fetcher: Fetcher<()>,
}

struct Waiting {
    from: HostId,
    certificate: Certificate,
    /// When the certificate is dropped, if its committee has not been proved by then.
    expires: Time,
}

impl Lookahead {
    pub fn new() -> Self {
        let (proved, newest, kept, waiting) = Default::default();
        Self { proved, newest, kept, waiting, fetcher: Fetcher::new(LOOKAHEAD_FETCH, Time::ZERO) }
    }

    /// Queues a certificate whose epoch is later than the log's.
    pub fn on_certificate(&mut self, cx: Context, from: HostId, certificate: Certificate) {
        let is_near =
            certificate.sequence().epoch.0 - cx.chain.committee().epoch().0 <= LOOKAHEAD_EPOCHS_MAX;
        if !is_near || certificate.sequence() <= self.newest {
            return;
        }
        let (has_room, expires) =
            (self.waiting.len() < LOOKAHEAD_WAITING_MAX, cx.now + LOOKAHEAD_WAIT_MAX);
        match self.waiting.iter_mut().find(|waiting| waiting.from == from) {
            Some(waiting) => (waiting.certificate, waiting.expires) = (certificate, expires),
            None if has_room => self.waiting.push(Waiting { from, certificate, expires }),
            None => {}
        }
    }

    /// Checks a peer's proof of its committee. Returns an error if the peer has lied.
    ///
    /// Seals are checked only if they would prove a committee that is new to this host, so every check
    /// either makes progress or exposes a liar.
    pub fn on_committee(
        &mut self,
        cx: Context,
        from: HostId,
        mut handovers: Vec<Handover>,
        committee: Arc<Committee>,
    ) -> Result<(), Rejection> {
        let sitting = cx.chain.committee();
        // Earlier handovers would not be checked, so they must not be kept and passed on.
        handovers.retain(|handover| handover.seats.committee.epoch() >= sitting.epoch());
        // An honest peer may have pruned or lost a handover, so a proof that falls short is no lie.
        let is_of_use = self.waiting.iter().any(|it| it.from == from)
            && committee.epoch() > self.epoch(cx)
            && handovers.len() as u64 <= LOOKAHEAD_EPOCHS_MAX
            && handovers.last().is_some_and(|it| it.seats.successor == Some(committee.digest()));
        if is_of_use && self.fetcher.on_answer(cx.now, from, |()| true).is_some() {
            // Proven peers share one window, which a liar could hold for longer than a certificate waits.
            self.fetcher.demote(cx.now, from);
            TrustedCommittees::new(sitting.epoch(), sitting.digest())
                .extend(cx.chain, &handovers)
                .inspect_err(|_| self.waiting.retain(|waiting| waiting.from != from))?;
            self.proved = Some((committee, handovers));
        }
        Ok(())
    }

    /// Checks a waiting certificate of the proved committee, if there is a new one. Returns its sender
    /// and the result.
    pub fn check_next(
        &mut self,
        cx: Context,
    ) -> Option<(HostId, Result<VerifiedCertificate, Rejection>)> {
        let (sitting, epoch) = (cx.chain.committee().epoch(), self.epoch(cx));
        self.proved.take_if(|(committee, _)| committee.epoch() <= sitting);
        self.waiting.retain(|waiting| {
            let sequence = waiting.certificate.sequence();
            let is_of_use = sequence.epoch > sitting && sequence.epoch >= epoch;
            is_of_use && sequence > self.newest && cx.now < waiting.expires
        });
        let at = self.waiting.iter().position(|it| it.certificate.sequence().epoch == epoch)?;
        let Waiting { from, certificate, .. } = self.waiting.remove(at);
        let committee = &self.proved.as_ref()?.0;
        let verified = certificate.verify_by(committee, cx.chain);
        if let Ok(verified) = &verified {
            self.newest = verified.certificate().sequence();
            self.kept = Some((from, verified.clone(), committee.digest()));
        }
        Some((from, verified))
    }

    /// Returns the newest certificate and its sender, if the committee that sealed it now sits.
    pub fn take_if_seated(&mut self, cx: Context) -> Option<(HostId, VerifiedCertificate)> {
        let sitting = cx.chain.committee();
        let (from, verified, committee) =
            self.kept.take_if(|_| self.newest.epoch <= sitting.epoch())?;
        (committee == sitting.digest()).then_some((from, verified))
    }

    /// The peers whose copy of this certificate is waiting.
    pub fn senders_of(&self, sequence: Sequence) -> Vec<HostId> {
        let copies = self.waiting.iter().filter(|it| it.certificate.sequence() == sequence);
        copies.map(|waiting| waiting.from).collect()
    }

    /// Asks more senders for their committee, as far as the fetcher allows.
    pub fn ask(&mut self, cx: Context, out: &mut Outbox) {
        self.fetcher.expire(cx.now);
        while let Some(from) = self.fetcher.choose(cx.now, self.waiting.iter().map(|it| it.from)) {
            self.fetcher.ask(cx.now, from, ());
            out.send(vec![from], Message::WantCommittee(cx.chain.committee().epoch()));
        }
    }

    /// The query that answers a peer whose log is in the epoch `first`, with the latest committee that
    /// this host knows.
    pub fn query(&self, cx: Context, first: Epoch) -> Option<Query> {
        let sitting = || (cx.chain.committee().clone(), Vec::new());
        let (committee, unlogged) =
            self.proved.clone().filter(|it| it.0.epoch() == self.epoch(cx)).unwrap_or_else(sitting);
        let epochs = committee.epoch().0.saturating_sub(first.0);
        (1..=LOOKAHEAD_EPOCHS_MAX).contains(&epochs).then_some(Query::Committee {
            first,
            unlogged,
            committee,
        })
    }

    /// The epoch of the latest committee that this host knows.
    fn epoch(&self, cx: Context) -> Epoch {
        let proved = self.proved.as_ref().map(|(committee, _)| committee.epoch());
        proved.unwrap_or_default().max(cx.chain.committee().epoch())
    }

    /// A certificate that can be checked waits only until the host has read its socket, so that it is
    /// not passed on to the peers whose copies are there.
    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        let due = |waiting: &Waiting| match waiting.certificate.sequence().epoch <= self.epoch(cx) {
            true => Some(Time::ZERO),
            false => self.fetcher.may_ask_at(cx.now, waiting.from),
        };
        self.waiting.iter().filter_map(due).min()
    }
}
