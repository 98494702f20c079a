//! Who leads a round.
//!
//! The first rounds have no leader, because members usually propose the same batch by themselves.
//! But traitors with a supply of true bugs can split every leaderless round, and every round that one of
//! them leads. Later rounds therefore give each seat a turn to lead. The order is shuffled for each
//! height, so two rounds in three have a correct leader wherever the traitors sit.
//!
//! The order is public, so an attacker who chooses which hosts to break into can hold up one height for
//! f rounds. That delays the log but not protection, because confirmation does not wait for agreement.

use cordon_ledger::{Chain, Digest, Round, Seat};

use crate::config::FIRST_LED_ROUND;

/// The seats in the order in which they lead at the next height. The first is the leader of `round`, or
/// of the first round that has a leader if `round` has none.
pub fn leaders(chain: &Chain, round: Round) -> Vec<Seat> {
    let mut seats: Vec<Seat> = chain.committee().seats().collect();
    seats.sort_by_cached_key(|&seat| turn(chain, seat));
    let first = round.0.saturating_sub(FIRST_LED_ROUND.0) as usize % seats.len();
    seats.rotate_left(first);
    seats
}

/// At the next height, seats lead in ascending order of this.
pub(crate) fn turn(chain: &Chain, seat: Seat) -> Digest {
    Digest::of("cordon leaders", &(chain.seated(), chain.height().next(), seat))
}

pub(crate) fn leader(chain: &Chain, round: Round) -> Option<Seat> {
    (round >= FIRST_LED_ROUND).then(|| leaders(chain, round)[0])
}
