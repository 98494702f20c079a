//! Liars pass nothing on, and answer every poll and probe with "nothing is new".

use cordon_host::Message::{Gossip, Probe, Progress};
use cordon_host::gossip::Message::{Have, Poll};
use cordon_ledger::*;

use super::world::*;

fn with_liars(percent: u64, traitors: usize) -> World {
    let chain = genesis(4000, HOUR);
    let traitors = Vec::from_iter(chain.committee().hosts().take(traitors));
    let is_correct = |host| !lies(&chain, host, percent) && !traitors.contains(&host);
    let mut world = World::start(&chain, is_correct);
    world.liars = Some(Box::new(|world, liar, from, message| {
        let (height, sequence) = (Height(0), Sequence::default());
        let answer = match message {
            Gossip(Poll(..)) => Gossip(Have(height, sequence)),
            Probe { nonce } => Progress { nonce, height, sequence },
            _ => return,
        };
        world.send(liar, from, Time::ZERO, answer);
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

fn all_enforce_in_two_seconds(percent: u64, traitors: usize) -> bool {
    let mut world = with_liars(percent, traitors);
    outbreak(&mut world, ms(2000));
    world.hosts.keys().all(|&host| world.enforces(host, 1))
}

#[test]
fn every_correct_host_enforces_in_two_seconds_however_many_ordinary_hosts_lie() {
    assert!(all_enforce_in_two_seconds(50, 0));
    assert!(all_enforce_in_two_seconds(90, 0));
}

#[test]
#[should_panic(expected = "network-5: a host lacks the signature")]
fn every_correct_host_enforces_in_two_seconds_when_f_members_lie_too() {
    assert!(all_enforce_in_two_seconds(50, 10), "the control");
    assert!(all_enforce_in_two_seconds(90, 10), "network-5: a host lacks the signature");
}

fn all_catch_up_in_five_seconds(percent: u64, traitors: usize) -> bool {
    let mut world = with_liars(percent, traitors);
    let away = Vec::from_iter(world.ordinary().into_iter().step_by(10));
    world.cut_off.extend(&away);
    outbreak(&mut world, ms(10_000));
    world.cut_off.clear();
    world.run(ms(5000));
    away.into_iter().all(|host| world.enforces(host, 1))
}

#[test]
fn a_reconnected_host_catches_up_in_five_seconds_however_many_hosts_lie() {
    for (percent, traitors) in [(50, 0), (90, 0), (90, 10)] {
        assert!(all_catch_up_in_five_seconds(percent, traitors), "{percent}% and {traitors}");
    }
}
