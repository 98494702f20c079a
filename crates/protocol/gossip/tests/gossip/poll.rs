//! Whom a host polls, and how often.

use cordon_gossip::{Gossip, Message, Output};
use cordon_ledger::{Context, Height, HostId, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// The datacenter that each of a minute's polls goes to, from a host in the first of twelve.
fn polls(answers: fn(u8) -> bool, is_polled: bool, has_caught_up: bool) -> Vec<u8> {
    let chain = crate::chain(12, 300);
    let at = |now| Context {
        chain: &chain,
        me: HostId(0),
        now,
        confirmed: cordon_ledger::ConfirmedSignatures::NONE,
    };
    let (mut out, mut polled) = (Vec::new(), Vec::new());
    let mut gossip = Gossip::new(at(Time::ZERO), StdRng::seed_from_u64(1), &mut out);
    for cx in (0..6000).map(|tick| at(Time::from_millis(10 * tick))) {
        if has_caught_up {
            gossip.keep_current(cx, None, || None, &mut out);
        }
        gossip.on_tick(cx, &mut out);
        if is_polled {
            gossip.on_message(cx, HostId(1), Message::Poll(Height(0), cx.sequence()), &mut out);
        }
        for output in std::mem::take(&mut out) {
            let Output::Send(to, Message::Poll(..) | Message::WantPulse { .. }) = output else {
                continue;
            };
            let datacenter = chain.fleet().datacenter_of(to[0]).unwrap();
            polled.push(datacenter);
            if answers(datacenter) {
                gossip.on_message(cx, to[0], Message::Have(Height(0), cx.sequence()), &mut out);
            }
        }
    }
    polled
}

#[test]
fn a_starting_host_polls_once_a_second_and_mostly_abroad_however_often_it_is_polled() {
    for is_polled in [false, true] {
        let polled = polls(|_| true, is_polled, false);
        let abroad = polled.iter().filter(|&&datacenter| datacenter != 0).count();
        assert!((58..=62).contains(&polled.len()), "{}", polled.len());
        assert!(abroad > 40, "{abroad}");
    }
}

#[test]
fn a_host_whose_datacenter_is_cut_off_keeps_trying_the_others() {
    let polled = polls(|datacenter| datacenter == 0, true, true);
    assert!(polled.iter().filter(|&&datacenter| datacenter != 0).count() > 60);
}
