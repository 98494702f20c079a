//! Hosts that get too little processor time do less, lose nothing, and recover at once.

use std::collections::{BTreeMap, VecDeque};

use cordon_host::{Input, LagMeter};

use super::*;

/// A member's engine. Each turn reads up to 16 messages from each member, and then as many from the other hosts.
#[derive(Default)]
struct Engine {
    turn: VecDeque<(HostId, Message)>,
    began: Time,
    lag: LagMeter,
}

impl Engine {
    fn read_one(&mut self, world: &mut World, chain: &Chain, me: HostId, now: Time) {
        if self.turn.is_empty() {
            self.lag.on_turn(std::mem::replace(&mut self.began, now), now);
            self.lag.take_change().into_iter().for_each(|lag| world.step(me, Input::Lag(lag)));
            let (socket, mut read) = (world.sockets.entry(me).or_default(), BTreeMap::new());
            self.turn.extend(socket.extract_if(.., |&mut (from, _)| {
                chain.committee().has(from)
                    && *read.entry(from).and_modify(|it| *it += 1).or_insert(1) <= 16
            }));
            let others = socket.extract_if(.., |it| !chain.committee().has(it.0));
            self.turn.extend(others.take(self.turn.len().max(16)));
        }
        if let Some((from, message)) = self.turn.pop_front() {
            world.step(me, Input::Message { from, message });
        }
    }
}

/// Among 480 hosts, 120 detect a new bug in every two seconds. Half of the fleet and of the committee is cut
/// off from second 2 to second 11. Returns the worst time to confirm one of the six outbreaks that begin after that.
fn worst_after_a_cut(reads_per_second: u32) -> Time {
    let chain = genesis(480, HOUR);
    let mut world = World::start(&chain, |_| true);
    let (hosts, step) = (world.ordinary(), ms(1000) / reads_per_second);
    let mut engines = Vec::from_iter(chain.committee().hosts().map(|it| (it, Engine::default())));
    let half =
        Vec::from_iter(chain.committee().hosts().take(15).chain(hosts.iter().copied().step_by(2)));
    let (mut now, mut detections, mut took) = (Time::ZERO, 0u16, BTreeMap::new());
    while took.len() < 12 {
        assert!(now < ms(60_000), "only these were confirmed: {took:?}");
        world.cut_off.clear();
        world.cut_off.extend(half.iter().filter(|_| (2..11).contains(&now.as_secs())));
        if detections < 12 * 120 && ms(2000) * detections.into() / 120 <= now {
            let host = hosts[Digest::of("detector", &detections).word(0) as usize % hosts.len()];
            world.detect(host, input(detections / 120 + 1, 2, 1000));
            detections += 1;
        }
        engines.iter_mut().for_each(|(me, it)| it.read_one(&mut world, &chain, *me, now));
        world.run(step);
        now += step;
        for bug in (1..=12).filter(|&bug| world.enforces(hosts[0], bug)) {
            took.entry(bug).or_insert(now - ms(2000) * (bug - 1).into());
        }
    }
    took.split_off(&7).into_values().max().unwrap()
}

#[test]
fn members_that_read_slowly_do_not_stall_after_a_cut() {
    let worst = worst_after_a_cut(400);
    assert!(worst <= ms(5000), "{worst:?}");
}

#[test]
fn a_starved_host_is_overloaded_only_by_its_own_bugs_and_loses_none() {
    let chain = genesis(360, HOUR);
    let mut world = World::start(&chain, |_| true);
    chain.fleet().hosts().for_each(|host| world.step(host, Input::Lag(ms(1000))));
    let host = world.ordinary()[0];
    let overloaded = |world: &World| {
        Vec::from_iter(chain.fleet().hosts().filter(|it| world.hosts[it].is_overloaded()))
    };
    world.detect(host, input(1, 2, 1000));
    world.run(ms(20));
    assert_eq!(overloaded(&world), [host], "work for peers turns no detector away");
    world.detect(host, input(2, 2, 1000));
    assert!(world.wait_until_confirmed(1, ms(3000)) <= DEADLINE);
    world.run(ms(3000));
    assert!(world.enforces(host, 2) && overloaded(&world).is_empty());
}

#[test]
fn a_starved_host_puts_off_its_claims_and_sends_them_once_it_has_a_core() {
    let mut world = World::start(&genesis(120, HOUR), |_| true);
    let host = world.ordinary()[0];
    world.cut_off.insert(host);
    world.step(host, Input::Lag(ms(1000)));
    world.detect(host, input(1, 2, 1000));
    world.run(ms(5000));
    assert_eq!(world.sent.get("Claim"), None);
    world.cut_off.clear();
    world.step(host, Input::Lag(Time::ZERO));
    assert!(world.wait_until_confirmed(1, ms(3000)) <= DEADLINE);
}

#[test]
fn a_bug_that_is_never_confirmed_does_not_shut_a_starved_host_for_good() {
    let mut world = World::start(&genesis(360, HOUR), |_| true);
    let host = world.ordinary()[0];
    world.step(host, Input::Lag(ms(1000)));
    world.detect(host, input(ABSTAINS, 2, 1000));
    world.run(ms(10_000));
    world.step(host, Input::Tick);
    assert!(world.hosts[&host].is_submitting() && !world.hosts[&host].is_overloaded());
    world.detect(host, input(1, 2, 1000));
    assert!(world.wait_until_confirmed(1, ms(3000)) <= DEADLINE);
}
