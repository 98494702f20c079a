//! Liars keep asking the members for the log, while a host that has no correct neighbour catches up.

use cordon_host::Message::Gossip;
use cordon_host::gossip::Message::Pull;
use cordon_ledger::*;

use super::world::*;
use crate::admission::candidate;

const CATCH_UP: Time = ms(5000);
const MISSED_BUGS: u16 = 10;
/// The longest that a real agent has taken to read a page. It stands in for a log of 3,000 signatures.
const SLOWEST_PAGE: Time = ms(9);

/// Whether a host that was cut off catches up in time. The other ordinary hosts give it nothing, and nor do
/// f members. From a second before its return, `liars` hosts take turns to ask each member for the first
/// page, a thousand times a second in all.
fn catches_up_among(liars: usize) -> bool {
    let chain = genesis(400, HOUR);
    let members = Vec::from_iter(chain.committee().hosts().take(21));
    let mut others = Vec::from_iter(chain.fleet().hosts().filter(|&it| !chain.committee().has(it)));
    let away = others.pop().unwrap();
    let mut world = World::start(&chain, |_| true);
    world.hosts.retain(|host, _| members.contains(host) || *host == away);
    let has_logged = |world: &World, host, bug| {
        world.hosts[&host].context().chain.ordered_in(signature(bug)).is_some()
    };

    world.cut_off.insert(away);
    for bug in 1..=MISSED_BUGS {
        let message = candidate(&chain, bug, input(bug, 1, 100), others[..11].to_vec());
        members.iter().for_each(|&to| world.send(others[0], to, Time::ZERO, message.clone()));
        let took = world.wait(ms(10_000), |world| has_logged(world, members[0], bug));
        assert!(took < ms(10_000), "bug {bug} was not logged");
    }
    world.run(ms(1000));

    world.page_takes = SLOWEST_PAGE;
    for (at, &liar) in (0..6000).zip(others[..liars].iter().cycle()) {
        for &to in &members {
            world.send(liar, to, ms(at), Gossip(Pull { first: Height(1) }));
        }
    }
    world.run(ms(1000));
    world.cut_off.clear();
    world.run(CATCH_UP);
    let has_caught_up = has_logged(&world, away, MISSED_BUGS);
    let admits_it = world.hosts[&away].not_ready_because().is_some();
    assert!(has_caught_up || admits_it, "a host that is behind says that it is ready");
    has_caught_up
}

#[test]
#[should_panic(expected = "network-5: greedy liars kept a host from catching up")]
fn a_hundred_liars_who_ask_for_pages_do_not_keep_a_host_from_catching_up() {
    assert!(catches_up_among(1), "the control, in which one liar sends as many requests");
    assert!(catches_up_among(100), "network-5: greedy liars kept a host from catching up");
}
