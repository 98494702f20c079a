//! Who leads a round.
//!
//! The first rounds have no leader, because members usually propose the same batch by themselves.
//! But traitors with a supply of true bugs can split every leaderless round, and every round that one of
//! them leads. If the leaders were known beforehand, an attacker would break into the next f of them.
//!
//! So leaders are drawn by lot. With its votes in one round, each member shows its [`Ticket`] for the next, and
//! the lowest leads. Two times in three that is a correct member, wherever the traitors sit. Members may disagree
//! on who has won, which costs the round and nothing else. Late rounds go by turn, so a height ends even without luck.
//!
//! Lots alone would give traitors a new chance at every height. So a height that needed one leaves a *steward*, who leads
//! round 2 of the later heights until another needs a lot. A correct steward ends each of those, and so stays for the term.
//! The term's first steward is the leader that ended its height. But a traitor can get that post, by giving way once it has
//! seen that a correct member leads next. So each later steward is the winner of the lot for the round *after* the block's.
//! A steward is not followed while some entry has been left out of two blocks, so a traitor cannot use the post to censor.

use std::collections::BTreeMap;

use cordon_ledger::{Chain, Digest, Height, Round, Seat, SecretKey, VrfProof};
use serde::{Deserialize, Serialize};

use crate::config::{BALLOT_TICKETS_MAX, FIRST_LED_ROUND, first_late_round};

/// A seat's claim to lead one round of the next height. The seat cannot choose its number, and no other can foresee it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub round: Round,
    pub proof: VrfProof,
}

impl Ticket {
    /// It is `None` unless the leader of `round` is drawn by lot.
    pub fn draw(chain: &Chain, key: &SecretKey, seat: Seat, round: Round) -> Option<Self> {
        is_drawn(chain, round).then(|| Self {
            round,
            proof: key.prove(&lot(chain, chain.height().next(), seat, round).0),
        })
    }

    /// The lowest wins.
    pub fn number(&self) -> [u8; 32] {
        self.proof.output()
    }

    fn is_valid(&self, chain: &Chain, height: Height, seat: Seat) -> bool {
        self.proof.is_valid(chain.committee().key_of(seat), &lot(chain, height, seat, self.round).0)
    }
}

/// This leaves out the log's last hash, which traitors could steer at every height by their choice of bugs.
fn lot(chain: &Chain, height: Height, seat: Seat, round: Round) -> Digest {
    Digest::of("cordon lot", &(chain.seated(), height, round, seat))
}

fn is_drawn(chain: &Chain, round: Round) -> bool {
    (FIRST_LED_ROUND..first_late_round(chain)).contains(&round)
}

struct Shown {
    ticket: Ticket,
    number: [u8; 32],
    /// Only a ticket that would win is checked.
    is_valid: Option<bool>,
}

/// The tickets of one height.
#[derive(Default)]
pub(crate) struct Lottery {
    /// The first that each seat has shown for each round.
    shown: BTreeMap<Round, BTreeMap<Seat, Shown>>,
    /// This member's latest, which its ballots carry.
    pub own: Vec<Ticket>,
    steward: Option<Seat>,
}

impl Lottery {
    /// The next height's lottery. `chain` has just gained this height's block, which is of `round`.
    pub fn next(mut self, chain: &Chain, round: Round, is_barred: impl Fn(Seat) -> bool) -> Self {
        if round >= FIRST_LED_ROUND {
            let drawn_for = if self.steward.is_none() { round } else { round.next() };
            self.steward =
                self.winner(chain, chain.height(), drawn_for, is_barred).or(self.steward);
        }
        Self { steward: self.steward, ..Self::default() }
    }

    /// The steward, if there is one and `round` is the one that it leads.
    pub fn steward(&self, round: Round) -> Option<Seat> {
        self.steward.filter(|_| round.next() == FIRST_LED_ROUND)
    }

    /// This member has sealed a vote in `round`, and so enters for the next.
    pub fn on_voted(&mut self, chain: &Chain, key: &SecretKey, me: Seat, round: Round) {
        if self.own.last().is_none_or(|last| last.round <= round)
            && let Some(ticket) = Ticket::draw(chain, key, me, round.next())
        {
            self.own.push(ticket);
            self.own.drain(..self.own.len().saturating_sub(BALLOT_TICKETS_MAX));
            self.on_ticket(round, me, ticket);
        }
    }

    /// Keeps a ticket, unless it is for a round before this member's `round` or far beyond it.
    pub fn on_ticket(&mut self, round: Round, seat: Seat, ticket: Ticket) {
        if (round..=round.next().next()).contains(&ticket.round) {
            let shown = || Shown { ticket, number: ticket.number(), is_valid: None };
            self.shown.entry(ticket.round).or_default().entry(seat).or_insert_with(shown);
        }
    }

    /// Who leads this member's `round`, as far as it knows. The seats that `is_barred` picks win no lot.
    pub fn leader(
        &mut self,
        chain: &Chain,
        round: Round,
        is_barred: impl Fn(Seat) -> bool,
    ) -> Option<Seat> {
        self.shown.retain(|&of, _| of.next() >= round);
        if !is_drawn(chain, round) {
            return (round >= FIRST_LED_ROUND).then(|| leaders(chain, round)[0]);
        }
        self.winner(chain, chain.height().next(), round, is_barred)
    }

    fn winner(
        &mut self,
        chain: &Chain,
        height: Height,
        round: Round,
        is_barred: impl Fn(Seat) -> bool,
    ) -> Option<Seat> {
        let shown = self.shown.get_mut(&round)?.iter_mut();
        let mut entered = Vec::from_iter(shown.filter(|it| !is_barred(*it.0)));
        entered.sort_by_key(|it| it.1.number);
        entered.into_iter().find_map(|(&seat, it)| {
            it.is_valid
                .get_or_insert_with(|| it.ticket.is_valid(chain, height, seat))
                .then_some(seat)
        })
    }
}

/// The seats in the order in which they lead the late rounds of the next height. The first is the leader of
/// `round`, or of the first late round if `round` is earlier.
pub fn leaders(chain: &Chain, round: Round) -> Vec<Seat> {
    let mut seats: Vec<Seat> = chain.committee().seats().collect();
    seats.sort_by_cached_key(|&seat| turn(chain, seat));
    let first = round.0.saturating_sub(first_late_round(chain).0) as usize % seats.len();
    seats.rotate_left(first);
    seats
}

/// At the next height, seats take turns in ascending order of this.
pub(crate) fn turn(chain: &Chain, seat: Seat) -> Digest {
    Digest::of("cordon leaders", &(chain.seated(), chain.height().next(), seat))
}
