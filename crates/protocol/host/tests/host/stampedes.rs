//! The whole fleet turns to 31 members at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cordon_host::freshness::Message::{Ask, FreshnessCertificate};
use cordon_host::{Action, Host, Input, Message, Protocol, gossip};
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
    stream_reaches_every_host_in_a_second(&mut world);
}

/// A neighbour of each host passes on the certificates that omit what some block has, and no block.
#[test]
fn a_certificate_without_its_blocks_does_not_make_a_host_ignore_the_members() {
    let chain = genesis(4000, HOUR);
    let is_up =
        |host: HostId| chain.committee().has(host) || host.0 < 20 || host.0.is_multiple_of(80);
    let (mut world, mut passed_on) = (World::start(&chain, is_up), 0);
    // With ten members down, the sweep begins before the first block is there.
    chain.committee().hosts().take(10).for_each(|member| _ = world.hosts.remove(&member));
    world.liars = Some(Box::new(move |world, _, _, message| {
        if let Message::Gossip(gossip::Message::Certificate(certificate)) = &message
            && certificate.confirmation.height > Height(0)
            && certificate.sequence().number > passed_on
        {
            passed_on = certificate.sequence().number;
            for host in world.ordinary() {
                let mut near = world.hosts[&host].overlay().near().iter().copied();
                let liar = near.find(|peer| !world.hosts.contains_key(peer)).unwrap();
                world.send(liar, host, Time::ZERO, message.clone());
            }
        }
    }));
    stream_reaches_every_host_in_a_second(&mut world);
}

fn stream_reaches_every_host_in_a_second(world: &mut World) {
    let mut first_enforced = BTreeMap::new();
    stream(world, |world, now| {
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
            world.send(
                host,
                member,
                Time::ZERO,
                Message::Present { nonce, presence, unordered: Vec::new() },
            )
        }
        Message::Freshness(FreshnessCertificate(_)) => _ = unserved.borrow_mut().remove(&host),
        _ => {}
    }));
    let ready = world.wait(ms(20_000), |world| world.hosts.values().all(Host::is_ready));
    let served = ready + world.wait(ms(20_000), |_| waiting.borrow().is_empty());
    assert!(ready < ms(1000), "network-23: the members are ready after {ready:?}");
    assert!(served < ms(2000), "network-23: the last host is served after {served:?}");
}

/// With 4,096 signatures that are confirmed and not in the log, each answer takes a member about a millisecond.
#[test]
fn one_host_cannot_keep_a_member_with_a_backlog_busy_saying_how_it_is() {
    let chain = genesis(100, HOUR);
    let (mut world, committee) = (World::start(&chain, |_| true), chain.committee());
    let (members, ordinary) = (Vec::from_iter(committee.hosts()), world.ordinary());
    let mut member = world.hosts.remove(&members[0]).unwrap();
    let now = member.context().now;
    let mut answers = |from, message: Message, times| {
        let mut actions = Vec::new();
        for _ in 0..times {
            member.step(now, Input::Message { from, message: message.clone() }, &mut actions);
        }
        member.step(now, Input::Tick, &mut actions);
        let is_answer =
            |it: &&Action| matches!(it, Action::Send { message: Message::Present { .. }, .. });
        actions.iter().filter(is_answer).count()
    };
    let query = Message::RecoveryQuery { nonce: 1 };
    assert_eq!(answers(ordinary[0], query.clone(), 1000), 1000, "the control");

    let seal = key("", members[1], 0).seal(Digest::default(), &Statement::Roster);
    let quorum = committee.gather(committee.seats().map(|seat| (seat, seal))).unwrap();
    let (sequence, signatures) =
        (Sequence { epoch: Epoch(0), number: 1 }, (1..=4096).map(signature).collect());
    let confirmation = Confirmation { sequence, height: Height(0), signatures };
    let certificate = gossip::Message::Certificate(Certificate { confirmation, quorum });
    answers(members[1], Message::Gossip(certificate), 1);
    let sealed = Message::WantSealedPresence { nonce: 1, padding: [0; 32] };
    let floods = [
        (ordinary[0], query.clone()),
        (ordinary[1], Message::Freshness(Ask { nonce: 1 })),
        (HostId::of_operator(0), sealed),
    ];
    for (from, message) in floods {
        let count = answers(from, message, 1000);
        assert!(count < 100, "network-27: {count} answers at one instant");
    }
    assert_eq!(answers(ordinary[2], query, 1), 1, "another host is still answered");
}
