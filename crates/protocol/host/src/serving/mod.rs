//! Answers peers' requests for data, at a bounded rate.
//!
//! A request is a few bytes, and its answer may take megabytes to send or to read. Each answer is therefore
//! charged to the peer's account, and a request from a peer that is over its rate is dropped: the peer asks
//! again, or asks another host. Most answers come from the disk, by way of [`Action::Serve`].
//!
//! A host may have no correct peer but the members. So a member does not drop an ordinary host's request,
//! but has it wait in a [`waiting_line`].

mod reply_limiter;
mod waiting_line;

use cordon_committee as committee;
use cordon_gossip as gossip;
use cordon_ledger::{Block, Candidate, Context, Handover, HostId, Time};
use rand::rngs::StdRng;

use crate::interface::{Action, Message, Query};
use crate::limits::{
    PRESENCE_COST_PER_SIGNATURE, PRESENCE_FREE_SIGNATURES_MAX, SHORT_PAGE_BLOCKS_MAX,
    SMALL_CERTIFICATE_SIGNATURES_MAX, TURN_GAP_MIN,
};
use crate::outbox::Outbox;
use reply_limiter::{ReplyRateLimiter, shares_account};
use waiting_line::{WaitingLine, Wanted};

#[derive(Default)]
pub(crate) struct Server {
    limiter: ReplyRateLimiter,
    /// What a host says of itself has accounts of its own, so that a catch-up does not make it seem down.
    presence: ReplyRateLimiter,
    /// Small candidates have accounts of their own, so that they never wait behind large ones.
    small_candidates: ReplyRateLimiter,
    /// So have proofs, for which votes wait.
    proofs: ReplyRateLimiter,
    /// So have the answers to members' recovery queries.
    unordered: ReplyRateLimiter,
    /// The first is for certificates and short pages, which would otherwise wait behind slow reads. The
    /// second is for other pages, and the third for all else. Together they use at most half of the shared
    /// account's rate.
    lines: [WaitingLine; 3],
}

impl Server {
    /// Has the shell read the answer to `query`, which comes back to [`Server::on_served`].
    pub fn serve(&mut self, cx: Context, to: HostId, query: Query, out: &mut Outbox) {
        // The newest block is small and urgent, and a flood of catch-ups must not hold it back.
        let urgent = matches!(query, Query::Blocks { first, last } if first == last);
        if urgent || self.limiter.allows(cx, to) {
            out.actions.push(Action::Serve { to, query });
        } else if let Query::Blocks { first, .. } = query {
            self.put_in_line(cx, to, Wanted::Page(first));
        } else if !matches!(query, Query::Evidence(..) | Query::Committee { .. }) {
            self.put_in_line(cx, to, Wanted::Other(Box::new(query)));
        }
    }

    /// Sends the newest certificate of confirmation. A small one is as urgent as the newest block.
    pub fn serve_certificate(&mut self, cx: Context, to: HostId, out: &mut Outbox) {
        let Some(newest) = cx.confirmed.newest(cx.chain) else { return };
        if newest.confirmation.signatures.len() <= SMALL_CERTIFICATE_SIGNATURES_MAX
            || self.limiter.allows(cx, to)
        {
            self.send_certificate(cx, to, out);
        } else {
            self.put_in_line(cx, to, Wanted::Certificate);
        }
    }

    fn send_certificate(&mut self, cx: Context, to: HostId, out: &mut Outbox) {
        let newest = cx.confirmed.newest(cx.chain).cloned().map(gossip::Message::Certificate);
        self.on_served(cx, to, newest.map(Message::Gossip), Time::ZERO, out);
    }

    fn put_in_line(&mut self, cx: Context, host: HostId, wanted: Wanted) {
        if cx.chain.committee().has(cx.me) && shares_account(cx, host) {
            let line = match wanted {
                Wanted::Page(first) if first.0 + SHORT_PAGE_BLOCKS_MAX <= cx.chain.height().0 => 1,
                Wanted::Page(_) | Wanted::Certificate => 0,
                Wanted::Other(_) => 2,
            };
            self.lines[line].join(cx.now, host, wanted);
        }
    }

    /// Answers one waiting request, if a turn is due.
    pub fn on_tick(&mut self, cx: Context, rng: &mut StdRng, out: &mut Outbox) {
        let line = self.lines.iter_mut().min_by_key(|line| line.next_tick().unwrap_or(Time::MAX));
        match line.and_then(|line| line.draw(cx.now, rng)) {
            Some((to, Wanted::Certificate)) => self.send_certificate(cx, to, out),
            Some((to, Wanted::Page(first))) => {
                let query = Query::Blocks { first, last: cx.chain.height() };
                out.actions.push(Action::Serve { to, query });
            }
            Some((to, Wanted::Other(query))) => {
                out.actions.push(Action::Serve { to, query: *query })
            }
            None => {}
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.lines.iter().filter_map(WaitingLine::next_tick).min()
    }

    /// Sends a proof to a member or a nominee, if that peer is within its rate.
    pub fn answer_with_proof(
        &mut self,
        cx: Context,
        to: HostId,
        message: committee::Message,
        out: &mut Outbox,
    ) {
        let limiter = match &message {
            committee::Message::Proof(_, committee::Proof::Candidate(it)) => {
                let is_large = it.input.len() > committee::SMALL_INPUT_BYTES_MAX;
                if is_large { &mut self.limiter } else { &mut self.small_candidates }
            }
            _ => &mut self.proofs,
        };
        if limiter.allows(cx, to) {
            let message = Message::Committee(message);
            limiter.charge(cx, to, charged_bytes(&message), Time::ZERO);
            out.send(vec![to], message);
        }
    }

    /// Whether to tell `peer` how this host is. If so, the peer is charged for that.
    pub fn admits_presence_query(&mut self, cx: Context, peer: HostId) -> bool {
        let backlog = cx.confirmed.len();
        if backlog <= PRESENCE_FREE_SIGNATURES_MAX {
            return true;
        }
        let is_allowed = self.presence.allows(cx, peer);
        if is_allowed {
            self.presence.charge(cx, peer, 0, PRESENCE_COST_PER_SIGNATURE * backlog as u32);
        }
        is_allowed
    }

    /// Answers a member's recovery query with a list of signatures, if that member is within its rate.
    pub fn answer_with_unordered(
        &mut self,
        cx: Context,
        to: HostId,
        message: Message,
        out: &mut Outbox,
    ) {
        if self.unordered.allows(cx, to) {
            self.unordered.charge(cx, to, charged_bytes(&message), Time::ZERO);
            out.send(vec![to], message);
        }
    }

    /// Whether `peer` is within its rate.
    pub fn allows(&self, cx: Context, peer: HostId) -> bool {
        self.limiter.allows(cx, peer)
    }

    /// Sends an answer that has been allowed, and charges the peer for it.
    pub fn answer(&mut self, cx: Context, to: HostId, message: Message, out: &mut Outbox) {
        self.on_served(cx, to, Some(message), Time::ZERO, out);
    }

    /// As [`Server::answer`], after a read that `took` this long. A read that found nothing is charged too.
    pub fn on_served(
        &mut self,
        cx: Context,
        to: HostId,
        message: Option<Message>,
        took: Time,
        out: &mut Outbox,
    ) {
        let bytes = message.as_ref().map_or(0, charged_bytes);
        let mut readers = vec![to];
        if let Some(at) = self.lines.iter_mut().position(|line| line.take_drawn(to)) {
            let cost = self.limiter.cost(cx, None, bytes, took);
            // A read that cost more than its bytes has paid for more copies, which others in the line may want.
            if let Some(Message::Gossip(gossip::Message::Blocks { first, .. })) = message {
                let each = self.limiter.cost(cx, None, bytes, Time::ZERO).max(TURN_GAP_MIN);
                let spare = (cost.div_duration_f32(each) as usize).saturating_sub(1);
                readers.extend(self.lines[at].take_waiting_for(first, spare));
            }
            let busy_lines = (0..self.lines.len())
                .filter(|&it| it == at || self.lines[it].is_busy(cx.now))
                .count() as u32;
            self.lines[at].pause_until(cx.now + cost * 2 * busy_lines);
        } else if shares_account(cx, to) && self.lines.iter().any(|line| line.is_paused(cx.now)) {
            // The lines have half of the rate. To charge their answers instead would use up the reserve.
            self.limiter.charge(cx, to, bytes * 2, took.saturating_mul(2));
        } else {
            self.limiter.charge(cx, to, bytes, took);
        }
        if let Some(message) = message {
            out.send(readers, message);
        }
    }
}

/// About what `message` takes on the wire, if it is of a kind that can be large.
fn charged_bytes(message: &Message) -> usize {
    let candidate_bytes = |it: &Candidate| it.input.len() + 68 * it.reports.len();
    match message {
        Message::Gossip(gossip::Message::Blocks { blocks, .. }) => {
            blocks.iter().map(Block::bytes).sum()
        }
        Message::Evidence(candidate) => candidate_bytes(candidate),
        Message::Rivals(rivals) => rivals.all.iter().map(|it| candidate_bytes(&it.0)).sum(),
        Message::Committee(committee::Message::Proof(_, proof)) => {
            let voucher = proof.voucher().map_or(0, |it| it.bytes());
            proof.candidate().map_or(0, candidate_bytes) + voucher
        }
        Message::Gossip(gossip::Message::Certificate(certificate)) => certificate.bytes(),
        Message::Module { bytes, .. } | Message::Original(bytes) => bytes.len(),
        Message::Present { unordered, .. } => size_of_val(&unordered[..]),
        Message::Transfer(message) => message.bytes(),
        Message::LaterCommittee(handovers, _) => handovers.iter().map(Handover::bytes).sum(),
        _ => 0,
    }
}
