//! Liars pass nothing on, and answer every poll with "nothing is new".

use cordon_host::Message::Gossip;
use cordon_host::gossip::Message::{Have, Poll, WantPulse};
use cordon_host::gossip::{self, Answer};
use cordon_ledger::*;

use crate::known_bugs::world::*;

fn answer(nonce: u64, height: Height, clock: Option<u64>) -> cordon_host::Message {
    let sequence = Sequence::default();
    Gossip(gossip::Message::Answer(Answer { nonce, height, sequence, clock, pulse: None }))
}

fn with_liars(percent: u64, traitors: usize) -> World {
    let chain = genesis(4000, HOUR);
    let traitors = Vec::from_iter(chain.committee().hosts().take(traitors));
    let is_correct = |host| !lies(&chain, host, percent) && !traitors.contains(&host);
    let mut world = World::start(&chain, is_correct);
    world.liars = Some(Box::new(|world, liar, from, message| {
        let (height, sequence) = (Height(0), Sequence::default());
        let answer = match message {
            Gossip(Poll(..)) => Gossip(Have(height, sequence)),
            Gossip(WantPulse { nonce, .. }) => answer(nonce, height, Some(0)),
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

/// Confirmation has a second of its own, which is not judged here.
#[test]
fn every_running_host_enforces_a_second_after_the_first_when_nearly_all_are_down() {
    let chain = genesis(4000, HOUR);
    let dead = Vec::from_iter(chain.committee().hosts().take(10));
    let mut world = World::start(&chain, |host| !lies(&chain, host, 95) && !dead.contains(&host));
    assert!(world.outbreak(&input(1, 1, 100)) < ms(3000), "nothing was confirmed");
    world.run(ms(1000));
    assert!(world.hosts.keys().all(|&host| world.enforces(host, 1)), "outside-6: a host is late");
}

#[test]
fn f_members_that_answer_fitfully_make_no_host_unready_and_keep_none_ready() {
    let chain = genesis(150, HOUR);
    let traitors = Vec::from_iter(chain.committee().hosts().take(10));
    let mut world = World::start(&chain, |host| !traitors.contains(&host));
    world.liars = Some(Box::new(|world, liar, from, message| {
        if let Gossip(WantPulse { nonce, .. }) = message
            && nonce % 3 > 0
        {
            let clock = [0, u64::MAX][(nonce >> 8 & 1) as usize];
            world.send(liar, from, Time::ZERO, answer(nonce, Height(nonce % 3 - 1), Some(clock)));
        }
    }));
    let is_unready = |world: &World, host| world.hosts[host].not_ready_because().is_some();
    let ordinary = world.ordinary();
    let any_is_unready = |world: &World| ordinary.iter().any(|host| is_unready(world, host));
    assert_eq!(world.wait(ms(20_000), any_is_unready), ms(20_000));

    world.cut_off.extend(ordinary[..20].iter().chain(&traitors));
    world.run(ms(5000));
    assert!(ordinary[..20].iter().all(|host| is_unready(&world, host)), "outside-12: it is ready");
}

/// Every member has a long queue for its core.
#[test]
fn pulses_and_answers_that_are_over_a_second_late_still_keep_a_host_ready() {
    let mut world = World::switch_on(&genesis(60, HOUR), |_| true);
    world.wait(ms(60_000), |world| world.hosts.values().all(cordon_host::Host::is_ready));
    world.member_takes = |serial| ms(1000 + Digest::of("late", &serial).word(0) % 1000);
    let is_unready =
        |world: &World| world.hosts.values().any(|it| it.not_ready_because().is_some());
    assert_eq!(world.wait(ms(30_000), is_unready), ms(30_000));
}
