//! One host detects a bug, and nearly every other host of a large fleet is silent.

use cordon_host::intake::witnesses;
use cordon_ledger::Time;

use super::world::*;
use crate::admission::DEADLINE;

/// Besides the members and the detector, only this many of 8,000 hosts are correct.
fn with_correct_witnesses(count: usize) -> Time {
    let chain = genesis(8000, HOUR);
    let detector = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let correct =
        Vec::from_iter(witnesses(&chain, detector).skip(7000).take(count).chain([detector]));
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
