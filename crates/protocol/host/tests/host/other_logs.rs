//! A host that returns with blocks which its fleet has given up is not ready, although it has reached every height.

use crate::*;

/// Whether a host with two blocks is ready, in a fleet whose log has these bugs.
fn is_ready_among(bugs: &[u8]) -> bool {
    let log = |bugs: &[u8]| {
        let mut chain = genesis_chain();
        bugs.iter().for_each(|&bug| _ = certify(&mut chain, &[Entry::Signature(signature(bug))]));
        chain
    };
    let (fleet, mut now) = (log(bugs), Time::ZERO);
    let mut host = start(log(&[1, 2]), ordinary::<1>()[0], Epoch(0));
    let presence = Presence { height: fleet.height(), head: fleet.last().1, ..Presence::default() };
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let message = Message::Present { nonce, presence, unordered: Vec::new() };
    step(&mut host, now, Input::Message { from, message });
    let fresh = freshness_certificate(&fleet, nonce, [fleet.height().0; 3]);
    step(&mut host, now, freshness_message(from, freshness::Message::FreshnessCertificate(fresh)));
    now += Time::from_secs(2);
    let calls = step(&mut host, now, Input::Tick);
    answer(&mut host, now, calls, |_| Some(presence));
    host.not_ready_because().is_none()
}

#[test]
fn a_host_is_ready_only_on_its_fleets_log() {
    assert_eq!([&[1, 2][..], &[1], &[1, 3]].map(is_ready_among), [true, false, false]);
}
