//! What a traitor sends in the rank of each vote that its honest host casts.
//!
//! | TraitorKind | When it leads | In any other round |
//! |---|---|---|
//! | `slow` | proposes just inside the timeout | votes as late |
//! | `censor` | leaves out the newest outbreak | prevotes without it, and never precommits it |
//! | `partial` | proposes to half | votes in secret: see `hidden_polka` |
//! | `equivocate` | proposes two batches | tells each member what splits them most |
//! | `fake` | adds an invented bug | does so too, each traitor a little after the last |

use std::collections::{BTreeMap, BTreeSet};

use cordon_control_block::{Outbreak, TraitorKind};
use cordon_host::Message;
use cordon_host::committee::{self, Ballot, Ticket, Vote};
use cordon_ledger::{Batch, Entry, HostId, Phase, Round, Time};

use super::tally::{Step, Tally, votes};
use super::{just_inside_timeout, leads};
use crate::Context;
use crate::forge::invented;

/// A vote that is still to be sealed, with its recipients and its delay.
struct Lie {
    to: Vec<HostId>,
    batch: Option<Batch>,
    delay: Time,
}

#[derive(Default)]
pub(super) struct Votes {
    /// The ballots that replace the honest vote of each step, with their sending times and
    /// recipients.
    sent: BTreeMap<Step, Vec<(Time, Vec<HostId>, Ballot)>>,
    invented: BTreeSet<Entry>,
}

impl Votes {
    pub fn invented(&self, entry: &Entry) -> bool {
        self.invented.contains(entry)
    }

    /// Replaces the wrapped host's votes with lies. The host repeats its ballots in case they were
    /// lost, and the lies are then repeated too.
    pub fn on_own_ballot(
        &mut self,
        cx: &mut Context,
        traitor_kind: TraitorKind,
        tally: &Tally,
        own: &Ballot,
    ) {
        for (step, batch, _) in votes(own) {
            if let Some(sent) = self.sent.get(&step) {
                let now = cx.now;
                for (_, to, ballot) in sent.iter().filter(|(at, ..)| *at <= now) {
                    cx.send(to.clone(), message(ballot.clone()));
                }
                continue;
            }
            let lies = self.plan(cx, traitor_kind, tally, step, batch);
            cx.count_lie();
            self.send_lies(cx, step, &lies);
            // Send the matching precommits at once, so that a member that sees a polka can also
            // commit.
            if traitor_kind == TraitorKind::Equivocate && step.1 == Phase::Prevote {
                self.send_lies(cx, (step.0, Phase::Precommit), &lies);
            }
        }
    }

    fn send_lies(&mut self, cx: &mut Context, step: Step, lies: &[Lie]) {
        let sent = self.sent.entry(step).or_default();
        for Lie { to, batch, delay } in lies {
            let Some(ballot) = seal(cx, step, batch.clone()) else { return };
            cx.send_after(*delay, to.clone(), message(ballot.clone()));
            sent.push((cx.now + *delay, to.clone(), ballot));
        }
    }

    fn plan(
        &mut self,
        cx: &Context,
        traitor_kind: TraitorKind,
        tally: &Tally,
        (round, phase): Step,
        batch: Option<Batch>,
    ) -> Vec<Lie> {
        let (traitors, correct) = cx.members();
        let (to, delay) = ([&correct[..], &traitors].concat(), Time::ZERO);
        match traitor_kind {
            TraitorKind::Slow => vec![Lie { to, batch, delay: just_inside_timeout(cx, round) }],
            TraitorKind::Censor => {
                let censored = batch.as_ref().and_then(|batch| censor(cx, batch));
                let batch =
                    censored.filter(|c| phase == Phase::Prevote || Some(c) == batch.as_ref());
                vec![Lie { to, batch, delay }]
            }
            TraitorKind::Partial if phase == Phase::Prevote && leads(cx, round) => {
                vec![Lie { to: correct.into_iter().step_by(2).collect(), batch, delay }]
            }
            TraitorKind::Equivocate => equivocate(tally, round, &correct, batch),
            TraitorKind::Fake => {
                let (batch, delay) = self.fake(cx, (round, phase), &traitors, batch);
                vec![Lie { to, batch, delay }]
            }
            _ => Vec::new(),
        }
    }

    /// Adds an invented signature to a vote. Members wait a while for the proof of any new entry
    /// that a vote names. To prolong that wait, each traitor's prevote names a different entry, and
    /// the prevotes come one after another. The traitors' precommits all name the same entry.
    fn fake(
        &mut self,
        cx: &Context,
        (round, phase): Step,
        traitors: &[HostId],
        batch: Option<Batch>,
    ) -> (Option<Batch>, Time) {
        let rank = traitors.iter().filter(|&&traitor| traitor < cx.me()).count() as u32;
        let prevotes = phase == Phase::Prevote;
        let salt = if prevotes { u64::from(round.0 + 1) << 32 | u64::from(rank) } else { 0 };
        let entry = invented(cx.chain(), salt);
        let cover = batch.iter().filter(|_| prevotes).flat_map(Batch::entries);
        let batch = Batch::select(cover.chain([&entry]));
        self.invented.insert(entry);
        let turns = if prevotes && !leads(cx, round) { rank } else { 0 };
        (batch, just_inside_timeout(cx, Round(0)) * turns)
    }
}

/// Removes the newest outbreak's signature from a batch, or the first signature if no outbreak is
/// known.
fn censor(cx: &Context, batch: &Batch) -> Option<Batch> {
    let newest = cx.state.env.outbreak_signature(cx.chain(), Outbreak::Newest);
    let newest = newest.or_else(|| batch.entries().iter().find_map(Entry::signature));
    Batch::select(batch.entries().iter().filter(|e| newest.is_none() || e.signature() != newest))
}

/// Splits the correct members in two. If they already disagree, each side gets a vote for its own
/// batch. Otherwise half of them get a vote for a different batch.
fn equivocate(tally: &Tally, round: Round, correct: &[HostId], own: Option<Batch>) -> Vec<Lie> {
    let mut seen = tally.prevoted_batches(round, correct).into_iter().map(|(_, batch)| batch);
    let rival = seen.rfind(|batch| Some(batch) != own.as_ref());
    let sides_with_own = |&(rank, host): &(usize, HostId)| match tally.prevote_of(round, host) {
        Some(theirs) if rival.is_some() => Some(theirs) == own.as_ref(),
        _ => rank % 2 == 0,
    };
    let (ours, theirs): (Vec<_>, Vec<_>) =
        correct.iter().copied().enumerate().partition(sides_with_own);
    let rival = rival.or_else(|| Batch::select(own.iter().flat_map(Batch::entries).skip(1)));
    let lie = |side: Vec<(usize, HostId)>, batch| Lie {
        to: side.into_iter().map(|(_, host)| host).collect(),
        batch,
        delay: Time::ZERO,
    };
    vec![lie(ours, own), lie(theirs, rival)]
}

/// A ballot of one vote, if this host has a seat and its key.
pub(super) fn seal(cx: &Context, (round, phase): Step, batch: Option<Batch>) -> Option<Ballot> {
    let chain = cx.chain();
    let head = batch.as_ref().map(|batch| chain.head(batch));
    let (key, seat) = (cx.voting_key()?, chain.committee().seat_of(cx.me())?);
    let tickets = [round, round.next()].map(|round| Ticket::draw(chain, &key, seat, round));
    let seal = key.seal(chain.fleet().id(), &chain.vote(round, phase, head));
    let votes = vec![Vote {
        round,
        phase,
        batch: head.map(|_| 0),
        seal,
        cumulative: None,
        unreplayed: Default::default(),
    }];
    Some(Ballot {
        height: chain.height().next(),
        batches: batch.into_iter().collect(),
        votes,
        missed: 0,
        tickets: tickets.into_iter().flatten().collect(),
    })
}

pub(super) fn message(ballot: Ballot) -> Message {
    Message::Committee(committee::Message::Ballot(ballot))
}
