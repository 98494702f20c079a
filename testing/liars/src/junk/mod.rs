//! An ordinary host that floods the members with reports, and helps with nobody's detection.
//!
//! Rates count reports, and a colluding candidate holds f+1 of them. Each report is distinct. It is
//! counted as offered once, however many members receive it and however often it is resent.

mod candidates;
mod split;

use std::collections::{BTreeSet, VecDeque};

use cordon_control_block::{Counter, Junk, JunkKind};
use cordon_host::intake::Message::{Adopted, Busy, Candidate as Submit, Check, Offer, Report};
use cordon_host::{Action, Input, Job, Message};
use cordon_ledger::{BuildId, Candidate, HostId, Seal, Signature, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::{Behaviour, Context};
use candidates::JunkFactory;
use split::Split;

/// Limits the work of one step, so that a liar with much to send still reads its socket.
const CANDIDATES_PER_STEP: usize = 16;
/// A liar that falls further than this behind its rate skips the older reports.
const LAG_MAX: Time = Time::from_secs(1);
const RETRY_EVERY: Time = Time::from_secs(1);
/// [`JunkFactory::pester`] is called once for this many reports.
const PESTER_EVERY: usize = 64;
const AWAITED_MAX: usize = 1024;

pub(crate) struct Flood {
    junk: Junk,
    factory: JunkFactory,
    split: Split,
    /// What is left to send of `junk.pending`.
    burst: usize,
    /// When the last candidate at the steady rate was due.
    last: Time,
    /// The wait for the next candidate, as a fraction of the usual interval.
    gap_share: f64,
    due: Option<Time>,
    /// The burst's candidates, each with the time at which it is resent if its signature is still
    /// open.
    pending: VecDeque<(Time, Candidate)>,
    /// Signatures that no member has answered for yet.
    awaited: BTreeSet<Signature>,
    offered: usize,
    /// A round-robin position among the members, for candidates that go to only some of them.
    turn: usize,
}

impl Flood {
    pub fn new(now: Time, junk: Junk, rng: &mut StdRng) -> Self {
        Self {
            junk,
            factory: JunkFactory::new(junk),
            split: Split::new(junk),
            burst: junk.pending as usize,
            last: now,
            // All liars get their roles at the same instant. A random offset keeps them from
            // sending in step.
            gap_share: rng.random(),
            due: Some(now),
            pending: VecDeque::new(),
            awaited: BTreeSet::new(),
            offered: 0,
            turn: usize::from(rng.random::<u8>()),
        }
    }

    fn steady_due(&self, reports: usize) -> Option<Time> {
        let gap = Time::try_from_secs_f64(self.gap_share * reports as f64 / self.junk.rate);
        self.last.checked_add(gap.ok()?)
    }

    fn offer(&mut self, cx: &mut Context, pending: bool) {
        if self.junk.kind == JunkKind::Split {
            return self.split.release(cx);
        }
        let Some(candidate) = self.factory.candidate(cx) else { return };
        if self.offered % PESTER_EVERY < candidate.reports.len() {
            self.factory.pester(cx, &candidate);
        }
        self.offered += candidate.reports.len();
        cx.state.env.count(Counter::JunkOffered, candidate.reports.len() as u64);
        if self.awaited.len() >= AWAITED_MAX {
            self.awaited.pop_first();
        }
        self.awaited.insert(candidate.signature);
        if pending {
            self.pending.push_back((cx.now + RETRY_EVERY, candidate.clone()));
        }
        let solo = self.junk.kind == JunkKind::Solo;
        let to = self.next_members(cx, if solo { 1 } else { usize::MAX });
        cx.send(to, Message::Intake(Submit(candidate)));
    }

    fn next_members(&mut self, cx: &Context, count: usize) -> Vec<HostId> {
        let members = cx.chain().committee().members();
        let next = |_| {
            self.turn = (self.turn + 1) % members.len();
            members[self.turn].host
        };
        (0..count.min(members.len())).map(next).collect()
    }

    /// Counts a member's answer. A busy reply does not slow the flood.
    fn on_answer(&mut self, cx: &Context, signature: Signature, busy: bool) {
        if busy {
            cx.state.env.count(Counter::BusyReplies, 1);
        } else if self.awaited.remove(&signature) {
            cx.state.env.count(Counter::JunkAnswered, self.factory.reports() as u64);
        }
    }
}

impl Behaviour for Flood {
    fn filter_input(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let (from, message) = match input {
            Input::Replayed { job: Job::Other(job), bugs } => {
                self.split.on_replayed(cx, &mut self.factory, job, bugs);
                return None;
            }
            Input::Message { from, message: Message::Intake(message) } => (from, message),
            input => return Some(input),
        };
        match message {
            Busy(signature) => self.on_answer(cx, signature, true),
            Adopted(signature) => self.on_answer(cx, signature, false),
            _ if cx.lies(from) => {}
            // As an aggregator, it tells the detector to stand by and then does nothing.
            Offer(signature) => cx.lie(vec![from], Message::Intake(Adopted(signature))),
            // As a witness, a forger answers first with an invalid seal that spoils the candidate.
            // The other kinds say nothing.
            Check { signature, .. } if self.junk.kind == JunkKind::Forged => {
                cx.lie(vec![from], Message::Intake(Report { signature, seal: Seal::default() }));
            }
            _ => cx.count_lie(),
        }
        None
    }

    fn filter_action(&mut self, cx: &mut Context, action: Action) {
        cx.out.push(action);
    }

    fn act(&mut self, cx: &mut Context) {
        if self.due.is_none_or(|due| cx.now < due) {
            return;
        }
        self.factory.endorsers(cx, BuildId(0));
        let reports = if self.junk.kind == JunkKind::Split { 1 } else { self.factory.reports() };
        for _ in 0..CANDIDATES_PER_STEP {
            if self.burst > 0 {
                // The burst's remainder may be less than one candidate. Round it up or down at
                // random, so that the total over all liars is right on average.
                let whole =
                    self.burst >= reports || cx.state.rng.random_range(0..reports) < self.burst;
                self.burst = self.burst.saturating_sub(reports);
                if whole {
                    self.offer(cx, true);
                }
            } else if let Some(due) = self.steady_due(reports).filter(|&due| due <= cx.now) {
                (self.last, self.gap_share) = (due.max(cx.now.saturating_sub(LAG_MAX)), 1.0);
                self.offer(cx, false);
            } else if let Some((_, candidate)) = self.pending.pop_front_if(|(at, _)| *at <= cx.now)
            {
                if cx.chain().is_open(candidate.signature) {
                    let to = self.next_members(cx, reports);
                    cx.send(to, Message::Intake(Submit(candidate.clone())));
                    let wait = RETRY_EVERY.mul_f64(cx.state.rng.random_range(0.5..1.5));
                    self.pending.push_back((cx.now + wait, candidate));
                }
            } else {
                break;
            }
        }
        let retry = self.pending.front().map(|(at, _)| *at);
        let times = [(self.burst > 0).then_some(cx.now), self.steady_due(reports), retry];
        self.due = times.into_iter().flatten().min();
    }

    fn next_tick(&self) -> Option<Time> {
        self.due
    }
}
