//! Liars pass nothing on, and answer every poll with "nothing is new". Every member is correct.

use cordon_host::Message::Gossip;
use cordon_host::gossip::Message::{Have, Poll};
use cordon_ledger::*;

use super::world::*;

fn with_liars(percent: u64) -> World {
    let chain = genesis(4000, HOUR);
    let mut world = World::start(&chain, |host| !lies(&chain, host, percent));
    world.liars = Some(Box::new(|world, liar, from, message| {
        if let Gossip(Poll(..)) = message {
            world.send(liar, from, Time::ZERO, Gossip(Have(Height(0), Sequence::default())));
        }
    }));
    world.run(ms(3000));
    world
}

/// Has f+1 connected hosts detect bug 1, and lets `time` pass.
fn outbreak(world: &mut World, time: Time) {
    let connected = world.ordinary().into_iter().rev().filter(|it| !world.cut_off.contains(it));
    for host in Vec::from_iter(connected.take(11)) {
        world.detect(host, input(1, 1, 100));
    }
    world.run(time);
    assert!(world.hosts.keys().any(|&host| world.enforces(host, 1)), "nothing was confirmed");
}

fn all_enforce_in_two_seconds(percent: u64) -> bool {
    let mut world = with_liars(percent);
    outbreak(&mut world, ms(2000));
    world.hosts.keys().all(|&host| world.enforces(host, 1))
}

#[test]
#[should_panic(expected = "network-5: a host lacks the signature")]
fn every_correct_host_enforces_in_two_seconds_however_many_hosts_lie() {
    assert!(all_enforce_in_two_seconds(50), "the control");
    assert!(all_enforce_in_two_seconds(90), "network-5: a host lacks the signature");
}

fn all_catch_up_in_five_seconds(percent: u64) -> bool {
    let mut world = with_liars(percent);
    let away = Vec::from_iter(world.ordinary().into_iter().step_by(10));
    world.cut_off.extend(&away);
    outbreak(&mut world, ms(10_000));
    world.cut_off.clear();
    world.run(ms(5000));
    away.into_iter().all(|host| world.enforces(host, 1))
}

#[test]
#[should_panic(expected = "network-5: a host is still behind")]
fn a_reconnected_host_catches_up_in_five_seconds_however_many_hosts_lie() {
    assert!(all_catch_up_in_five_seconds(50), "the control");
    assert!(all_catch_up_in_five_seconds(90), "network-5: a host is still behind");
}
