//! Tests how a session reads the time, with scripted members on real sockets.

use std::net::{SocketAddr, UdpSocket};

use cordon_agent::setup::Secret;
use cordon_agent::wall_clock;
use cordon_host::{Message, Presence};
use cordon_ledger::{Chain, Digest, HostId, Module, SecretKey, Time, encode};
use cordon_link::{DATAGRAM_BYTES_MAX, Frame, Link};

use crate::client::history::History;
use crate::testing::{OPERATOR, roster_at, session_with};

const TWO_DAYS: i64 = 2 * 86_400;

/// Answers every query for its presence, apart from the first `lost`. Its clock is ahead by `error` seconds.
fn member(socket: &UdpSocket, chain: &Chain, number: u8, error: i64, mut lost: usize) {
    let me = HostId(number.into());
    let mut link = Link::new(me, Secret([number; 32]).link(), usize::MAX, Time::ZERO);
    let (operator, mut buffer) = (OPERATOR.link().public(), [0; DATAGRAM_BYTES_MAX]);
    while let Ok((length, source)) = socket.recv_from(&mut buffer) {
        let opened = link.open(&mut buffer[..length], |_| Some(operator));
        let Ok((from, Some(bytes))) = opened else { continue };
        let Some(Message::WantSealedPresence { nonce, .. }) = Message::decode(&bytes) else {
            continue;
        };
        if lost > 0 {
            lost -= 1;
            continue;
        }
        let (head, date_seconds) =
            (chain.last().1, wall_clock().as_secs().saturating_add_signed(error));
        let mut presence = Presence { head, ready: true, date_seconds, ..Presence::default() };
        let key = SecretKey::from_seed([number; 32]);
        presence.seal = Some(key.seal(chain.fleet().id(), &presence.statement(nonce)));
        for frame in
            Frame::split(&encode(&Message::Present { nonce, presence, unordered: Vec::new() }))
        {
            socket.send_to(&link.encrypt(wall_clock(), from, operator, &frame), source).ok();
        }
    }
}

/// By how many seconds a session's time is wrong, if each member has this `error` and `lost`.
fn error_with(scripts: [(i64, usize); 4]) -> u64 {
    let sockets = [(); 4].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = |n: u8| {
        let bound = sockets.get(usize::from(n)).map(|it| it.local_addr().unwrap());
        bound.unwrap_or(SocketAddr::from(([127, 0, 0, n], 1)))
    };
    let module = Module { name: "toy".into(), digest: Digest::default(), bytes: 1 };
    // No timeout is meant to pass, however slow the machine is.
    let history = History::new(roster_at(module, Time::from_secs(10), address));
    for ((number, socket), (error, lost)) in (0..).zip(sockets).zip(scripts) {
        let chain = history.chain.clone();
        std::thread::spawn(move || member(&socket, &chain, number, error, lost));
    }
    let mut session = session_with(&history);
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
