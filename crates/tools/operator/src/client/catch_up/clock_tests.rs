//! Tests how a session reads the time, with scripted members on real sockets.

use cordon_agent::wall_clock;
use cordon_host::{Message, Presence};
use cordon_ledger::{Chain, SecretKey};

use crate::testing::session_with_scripts;

const TWO_DAYS: i64 = 2 * 86_400;

/// Answers every query for its presence, apart from the first `lost`. Its clock is ahead by `error` seconds.
fn member(
    number: u8,
    (error, mut lost): (i64, usize),
) -> impl FnMut(&Chain, Message) -> Option<Message> {
    move |chain, message| {
        let Message::WantSealedPresence { nonce, .. } = message else { return None };
        if lost > 0 {
            lost -= 1;
            return None;
        }
        let (head, date_seconds) =
            (chain.last().1, wall_clock().as_secs().saturating_add_signed(error));
        let mut presence = Presence { head, ready: true, date_seconds, ..Presence::default() };
        let key = SecretKey::from_seed([number; 32]);
        presence.seal = Some(key.seal(chain.fleet().id(), &presence.statement(nonce)));
        Some(Message::Present { nonce, presence, unordered: Vec::new() })
    }
}

/// By how many seconds a session's time is wrong, if each member has this `error` and `lost`.
fn error_with(scripts: [(i64, usize); 4]) -> u64 {
    let mut session = session_with_scripts(|number| member(number, scripts[usize::from(number)]));
    session.catch_up();
    session.date().unwrap().abs_diff(wall_clock()).as_secs()
}

/// A session also drops an answer that comes while it waits for blocks or for a certificate, and any
/// lying host can make it wait for blocks.
#[test]
fn a_member_whose_first_answer_is_lost_still_outvotes_a_traitor_and_a_fast_clock() {
    let error = error_with([(TWO_DAYS, 0), (TWO_DAYS, 0), (0, 0), (0, 1)]);
    assert!(error < 3600, "the session's time is wrong by {error} s");
}

#[test]
fn a_traitor_and_a_slow_clock_do_not_put_the_time_back() {
    let error = error_with([(i64::MIN, 0), (-TWO_DAYS, 0), (0, 0), (0, 0)]);
    assert!(error < 3600, "the session's time is wrong by {error} s");
}
