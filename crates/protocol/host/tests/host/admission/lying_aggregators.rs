//! Two aggregators do nothing for a bug whose input is slow to replay, and liars use up the others' `Want`s.

use super::silence::with_faulty_aggregators;
use super::*;

const REPLAY_MS: u16 = 250;

#[test]
fn two_lying_aggregators_do_not_make_a_costly_outbreak_late() {
    assert!(with_faulty_aggregators(false, 11, 250) <= DEADLINE, "the control, with silent ones");
    let took = with_faulty_aggregators(true, 11, 250);
    assert!(took <= ms(2000), "the control");
    assert!(
        took <= DEADLINE,
        "network-10: lying aggregators made a costly outbreak late: {took:?}"
    );
}

/// Two aggregators say `Adopted` after `delay`, or never. `near` liars of the datacenter, those two among them,
/// know when its eleven detectors will make each offer, and make theirs just before, two at a time. A hundred
/// liars elsewhere make offers all the time.
fn with_well_timed_offers(near: usize, delay: Option<Time>) -> Time {
    let chain = genesis(600, HOUR);
    let mut hosts = Vec::from_iter(ordinary(&chain));
    let aggregators_of = |host| aggregators(&chain, host, signature(1));
    let taken = [aggregators_of(hosts[0]), aggregators_of(hosts[1])].concat();
    hosts.retain(|host| !taken.contains(host));
    let (detectors, all) = (&hosts[..11], aggregators_of(hosts[0]));
    let near = Vec::from_iter(all[..2].iter().chain(&hosts[11..]).copied().take(near));
    let far = &hosts[hosts.len() - 100..];
    let mut world = World::start(&chain, |host| !near.contains(&host) && !far.contains(&host));
    world.liars = Some(Box::new(move |world, liar, from, message| {
        if let (Intake(Offer(signature)), Some(delay)) = (message, delay) {
            world.send(liar, from, delay, Intake(Adopted(signature)));
        }
    }));
    let timed = [108, 108, 378, 378].into_iter().zip(near.iter().cycle());
    for (at, &liar) in (0..1500).zip(far.iter().cycle()).chain(timed) {
        all[2..].iter().for_each(|&to| world.send(liar, to, ms(at), Intake(Offer(signature(1)))));
    }
    world.run(ms(110));
    detectors.iter().for_each(|&host| world.detect(host, input(1, REPLAY_MS, 1000)));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn nor_do_they_by_timing_their_offers_and_answers() {
    for near in [2, 3] {
        for delay in [None, Some(0), Some(100), Some(265), Some(275), Some(500)] {
            let took = with_well_timed_offers(near, delay.map(ms));
            assert!(took <= DEADLINE, "network-10: {near} liars, {delay:?}: {took:?}");
        }
    }
}

#[test]
fn four_liars_in_its_datacenter_do_not_make_a_costly_outbreak_late() {
    assert!(with_well_timed_offers(2, Some(Time::ZERO)) <= DEADLINE, "the control");
    let took = with_well_timed_offers(4, Some(Time::ZERO));
    assert!(took <= ms(2000), "the control");
    assert!(took <= DEADLINE, "network-10: four liars made a costly outbreak late: {took:?}");
}
