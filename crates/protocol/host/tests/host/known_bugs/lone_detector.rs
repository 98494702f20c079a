//! One host detects a bug, and nearly every other host of a large fleet is silent.

use cordon_host::intake::{aggregators, witnesses};
use cordon_ledger::{BuildId, Time};

use super::world::*;
use crate::admission::DEADLINE;
use crate::admission::silence::among_false_volunteers;

/// Besides the members and the detector, only this many of 8,000 hosts are correct.
fn with_correct_witnesses(count: usize) -> Time {
    let chain = genesis(8000, HOUR);
    let detector = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let correct = Vec::from_iter(
        witnesses(&chain, detector, BuildId(0)).skip(7000).take(count).chain([detector]),
    );
    let mut world =
        World::start(&chain, |host| chain.committee().has(host) || correct.contains(&host));
    world.detect(detector, input(1, 1, 60_000));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
#[should_panic(expected = "network-7: a lone detector is late")]
fn a_lone_detector_finds_the_only_ten_witnesses_in_time() {
    assert!(with_correct_witnesses(80) <= DEADLINE, "the control");
    let took = with_correct_witnesses(10);
    assert!(took < ms(3000), "the control, which is that it is confirmed at all");
    assert!(took <= DEADLINE, "network-7: a lone detector is late, at {took:?}");
}

/// Only the detector's aggregators and its first 34 witnesses, which anyone can work out, are silent.
fn with_silent_first_waves(replay_ms: u16) -> Time {
    let chain = genesis(1200, HOUR);
    let detector = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let mut silent = aggregators(&chain, detector, signature(1));
    silent.extend(witnesses(&chain, detector, BuildId(0)).take(34));
    let mut world = World::start(&chain, |host| !silent.contains(&host));
    world.detect(detector, input(1, replay_ms, 1000));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn silent_first_waves_do_not_make_a_lone_detector_of_a_costly_exploit_late() {
    assert!(with_silent_first_waves(1) <= DEADLINE, "the control");
    let took = with_silent_first_waves(100);
    assert!(took < ms(3000), "the control, which is that it is confirmed at all");
    assert!(took <= DEADLINE, "network-7: a lone detector of a costly exploit is late: {took:?}");
}

#[test]
#[should_panic(expected = "network-7: late among false volunteers")]
fn liars_who_volunteer_first_do_not_make_a_lone_detector_late() {
    let took = among_false_volunteers(0, 1000);
    assert!(took < ms(3000), "the control, which is that it is confirmed at all");
    assert!(took <= DEADLINE, "network-7: late among false volunteers, at {took:?}");
}
