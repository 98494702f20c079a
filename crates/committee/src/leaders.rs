//! Who leads a round.
//!
//! Traitors with true bugs to spend can split every round that has no leader, and every round
//! that one of them leads. If leaders took turns, f traitors in a row would hold a height for
//! twenty seconds. So leaders are drawn by lot: with its votes in one round each member shows
//! its ticket for the next, and the lowest leads. Two times in three that is a correct member.
//!
//! Members may disagree on who has won, which costs the round and nothing else.

use std::collections::BTreeMap;

use cordon_ledger::{Committee, Context, Height, Round, Seat, SecretKey, Ticket};

const FIRST_DRAWN: Round = Round(3);
/// From here every other round goes by turn, so that a height ends even without luck.
const FIRST_BY_TURN: Round = Round(9);
/// A member that is a round behind the others still keeps their tickets.
const ROUNDS_AHEAD_MAX: u32 = 2;

fn is_by_turn(round: Round) -> bool {
    round >= FIRST_BY_TURN && round.0 % 2 == 1
}

pub fn is_drawn(round: Round) -> bool {
    round >= FIRST_DRAWN && !is_by_turn(round)
}

/// Who leads the first round from `round` on that goes by turn.
pub fn leader_by_turn(committee: &Committee, height: Height, round: Round) -> Seat {
    let turn = round.0.saturating_sub(FIRST_BY_TURN.0).div_ceil(2);
    Seat(((height.0 + u64::from(turn)) % committee.size() as u64) as u8)
}

#[derive(Default)]
pub(crate) struct Leaders {
    lots: BTreeMap<Round, Lot>,
    /// This member's latest ticket.
    own: Option<(Round, Ticket)>,
}

#[derive(Default)]
struct Lot {
    lowest: Option<(u64, Seat)>,
    /// A ticket is dear to check, so a seat gets one try.
    entered: Vec<Seat>,
}

impl Leaders {
    /// As far as this member knows.
    pub fn of(&self, cx: Context, round: Round) -> Option<Seat> {
        if is_by_turn(round) {
            return Some(leader_by_turn(cx.chain.committee(), cx.chain.height().next(), round));
        }
        self.lots.get(&round)?.lowest.map(|(_, seat)| seat)
    }

    /// This member, in seat `me`, has voted in the round before `round`.
    pub fn draw(&mut self, cx: Context, me: Seat, key: &SecretKey, round: Round) {
        if is_drawn(round) && self.own.is_none_or(|own| own.0 < round) {
            let ticket = Ticket::new(key, cx.chain.lottery(round, me));
            self.own = Some((round, ticket));
            self.lots.entry(round).or_default().enter(me, &ticket, || true);
        }
    }

    pub fn own(&self) -> Option<(Round, Ticket)> {
        self.own
    }

    /// `now` is the round that this member is in.
    pub fn on_ticket(&mut self, cx: Context, now: Round, seat: Seat, round: Round, ticket: Ticket) {
        self.lots.retain(|&round, _| round >= now);
        if is_drawn(round) && round >= now && round.0 - now.0 <= ROUNDS_AHEAD_MAX {
            let key = cx.chain.committee().key_of(seat);
            let is_true = || ticket.is_true(key, cx.chain.lottery(round, seat));
            self.lots.entry(round).or_default().enter(seat, &ticket, is_true);
        }
    }
}

impl Lot {
    /// Only a ticket that would win is checked: about four of 31.
    fn enter(&mut self, seat: Seat, ticket: &Ticket, is_true: impl FnOnce() -> bool) {
        if self.entered.contains(&seat) {
            return;
        }
        self.entered.push(seat);
        let Some(entry) = ticket.number().map(|number| (number, seat)) else { return };
        if self.lowest.is_none_or(|lowest| entry < lowest) && is_true() {
            self.lowest = Some(entry);
        }
    }
}
