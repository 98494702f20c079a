//! The whole fleet turns to 31 members at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cordon_host::freshness::Message::{Ask, FreshnessCertificate};
use cordon_host::{Host, Message};
use cordon_ledger::*;

use crate::known_bugs::world::*;

/// Has twenty bugs detected in each of two seconds, and calls `watch` every 10 ms until all should be enforced.
fn stream(world: &mut World, mut watch: impl FnMut(&World, Time)) {
    let detectors = Vec::from_iter(world.ordinary().into_iter().take(11));
    for step in 0..400 {
        if step < 200 && step % 5 == 0 {
            detectors.iter().for_each(|&host| world.detect(host, input(1 + step / 5, 1, 100)));
        }
        world.run(ms(10));
        watch(world, ms(10) * u32::from(step));
    }
    assert!(world.hosts.keys().all(|&host| (1..=40).all(|bug| world.enforces(host, bug))));
}

/// The slow relays stand for the longer paths of a larger fleet.
#[test]
fn a_stream_of_outbreaks_does_not_make_the_fleet_pull_from_the_members() {
    let mut world = World::start(&genesis(2000, HOUR), |_| true);
    world.relay_takes = ms(50);
    world.run(ms(2500));
    stream(&mut world, |_, _| ());
    let pulls = world.pulls_from_members;
    assert!(pulls < 1000, "network-24: 2,000 hosts sent the members {pulls} pulls");
}

/// Most hosts here hear of nothing but from the members, who keep their newest news back.
#[test]
fn each_outbreak_of_a_stream_reaches_every_host_in_a_second_when_nearly_all_are_down() {
    let chain = genesis(4000, HOUR);
    let dead = Vec::from_iter(chain.committee().hosts().take(10));
    let mut world = World::start(&chain, |host| !lies(&chain, host, 95) && !dead.contains(&host));
    let mut first_enforced = BTreeMap::new();
    stream(&mut world, |world, now| {
        for bug in 1..=40 {
            let count = world.hosts.keys().filter(|&&host| world.enforces(host, bug)).count();
            if 0 < count && count < world.hosts.len() {
                let since = now - *first_enforced.entry(bug).or_insert(now);
                assert!(since < ms(1000), "a host lacks bug {bug}");
            }
        }
    });
}

/// After a power cut the committee is the last to come up, and by then every host has asked every member.
#[test]
fn a_fleet_that_has_waited_for_its_committee_is_served_within_two_seconds() {
    let chain = genesis(12_000, HOUR);
    let members = Vec::from_iter(chain.committee().hosts().take(21));
    let mut world = World::switch_on(&chain, |host| chain.committee().has(host));
    world.hosts.retain(|host, _| members.contains(host));
    let waiting = chain.fleet().hosts().filter(|&host| !chain.committee().has(host));
    let waiting = Rc::new(RefCell::new(BTreeSet::from_iter(waiting)));
    for &host in waiting.borrow().iter() {
        let ask = Message::Freshness(Ask { nonce: host.0.into() });
        members.iter().for_each(|&member| world.send(host, member, Time::ZERO, ask.clone()));
    }
    let unserved = waiting.clone();
    world.liars = Some(Box::new(move |world, host, member, message| match message {
        Message::RecoveryQuery { nonce } => {
            let presence = Default::default();
            world.send(host, member, Time::ZERO, Message::Present { nonce, presence })
        }
        Message::Freshness(FreshnessCertificate(_)) => _ = unserved.borrow_mut().remove(&host),
        _ => {}
    }));
    let ready = world.wait(ms(20_000), |world| world.hosts.values().all(Host::is_ready));
    let served = ready + world.wait(ms(20_000), |_| waiting.borrow().is_empty());
    assert!(ready < ms(1000), "network-23: the members are ready after {ready:?}");
    assert!(served < ms(2000), "network-23: the last host is served after {served:?}");
}
