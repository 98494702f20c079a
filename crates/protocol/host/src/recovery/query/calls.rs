//! The calls of a recovery query, and its requests for a freshness certificate.

use std::collections::BTreeSet;

use cordon_ledger::{Context, HostId, Time};
use rand::rngs::StdRng;

use super::{RecoveryQuery, is_seated};
use crate::interface::{Action, Message, freshness};
use crate::recovery::query_schedule::QueryReach;

impl RecoveryQuery {
    pub(super) fn ask(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        let wants_freshness_certificate =
            !self.has_needed_log() && (!is_seated(cx) || self.is_sure());
        let queries_members = is_seated(cx) || self.calls_nominees;
        if self.schedule.due <= cx.now {
            if wants_freshness_certificate {
                self.ask_for_freshness_certificate(cx, out);
            }
            let mut others = BTreeSet::new();
            if queries_members {
                others = self.schedule.next_hosts(cx, self.reach(cx));
                others.retain(|&host| host != cx.me && !self.answers.is_within_log(cx, host));
            }
            if self.doubts_disk(cx) {
                others.extend(self.old_disk.next_hosts(cx, rng));
            }
            if queries_members || !others.is_empty() {
                self.call(cx, others, out);
            }
            self.schedule.wait(cx, rng, wants_freshness_certificate);
        } else if queries_members
            && self.schedule.may_call_immediately()
            && self.needs_second_call(cx)
        {
            self.call(cx, BTreeSet::new(), out);
            self.schedule.on_immediate_call();
        }
    }

    fn reach(&self, cx: Context) -> QueryReach {
        // A lost log usually comes back from the first hosts that are asked, so the whole fleet is
        // asked only after those have failed.
        let log_lost =
            cx.chain.height() < self.past.high_water && self.schedule.has_widened_fully();
        match self.is_sure() {
            true if self.sits_out(cx) && self.search.is_survey() => QueryReach::Survey,
            true if self.calls_nominees => QueryReach::Few,
            true => QueryReach::Nobody,
            false if log_lost || self.search.is_survey() => QueryReach::Survey,
            false => QueryReach::Widening,
        }
    }

    /// The two groups that this host must hear twice: the other members if it has a seat, and the
    /// other nominees if it is calling them.
    fn voting_peers(&self, cx: Context) -> [Vec<HostId>; 2] {
        let committee = cx.chain.committee();
        let members = committee.others(cx.me).filter(|_| committee.has(cx.me));
        let nominees = cx.chain.nominees().iter().map(|nominee| nominee.host);
        [members.collect(), nominees.filter(|&host| self.calls_nominees && host != cx.me).collect()]
    }

    /// Whether a quorum has answered, but too few of them did so before the last call for their
    /// answers to count together. Another call then need not wait.
    fn needs_second_call(&self, cx: Context) -> bool {
        let needed = cx.chain.committee().quorum() - 1;
        self.voting_peers(cx).into_iter().any(|mut heard| {
            heard.retain(|&host| self.answers.is_within_log(cx, host));
            let in_time = heard.iter().filter(|&&host| self.answers.was_up_for_last_call(host));
            heard.len() >= needed && in_time.count() < needed
        })
    }

    /// Sends a call to `to`, and to all the voting peers, which must be heard more than once.
    fn call(&mut self, cx: Context, mut to: BTreeSet<HostId>, out: &mut Vec<Action>) {
        to.extend(self.voting_peers(cx).into_iter().flatten());
        out.push(Action::send(to, Message::RecoveryQuery { nonce: self.answers.call() }));
    }

    fn ask_for_freshness_certificate(&mut self, cx: Context, out: &mut Vec<Action>) {
        // A member gathers its own, which takes one round trip, and any 2f others that it can reach.
        let to = if is_seated(cx) { vec![cx.me] } else { self.schedule.next_members(cx) };
        self.asked.extend(&to);
        let nonce = self.answers.call();
        self.schedule.on_ask(cx.now, nonce);
        out.push(Action::send(to, freshness::Message::Ask { nonce }));
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        self.is_open(cx).then_some(self.schedule.due)
    }
}
