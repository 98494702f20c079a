//! What the pulse costs, and what it delivers, in fleets of real hosts.

use cordon_host::Message::Gossip;
use cordon_host::gossip::Message::Pulse;
use cordon_ledger::*;

use crate::known_bugs::world::*;

/// The messages a second that the average member and the average ordinary host get while nothing happens.
fn idle_load(hosts: u32) -> (usize, usize) {
    let chain = genesis(hosts, HOUR);
    let mut world = World::start(&chain, |_| true);
    world.run(ms(3000));
    world.received.clear();
    world.run(ms(5000));
    let total: usize = world.received.values().sum();
    let members: usize = chain.committee().hosts().map(|host| world.received[&host]).sum();
    (members / 31 / 5, (total - members) / (hosts as usize - 31) / 5)
}

#[test]
fn an_idle_members_load_does_not_grow_with_the_fleet() {
    let (small, large) = (idle_load(500), idle_load(4000));
    println!("messages a second, (member, host): {small:?} of 500 and {large:?} of 4,000");
    assert!(2 * large.0 <= 3 * small.0, "{small:?} {large:?}");
    assert!(large.1 <= 3, "{large:?}");
}

/// The liars cannot be told from correct hosts until there is news, and then they pass on nothing.
#[test]
fn liars_that_relay_pulses_until_an_outbreak_delay_no_host_past_the_deadline() {
    for phase in [0, 125, 250, 375] {
        let chain = genesis(2000, HOUR);
        let traitors = Vec::from_iter(chain.committee().hosts().take(10));
        let mut world = World::start(&chain, |it| !lies(&chain, it, 95) && !traitors.contains(&it));
        let (ordinary, mut newest) = (world.ordinary(), 0);
        let near = |host| world.hosts[&host].overlay().near()[0];
        let victims = Vec::from_iter(ordinary.iter().map(|&host| (near(host), host)));
        world.liars = Some(Box::new(move |world, _, _, message| {
            if let Gossip(Pulse(pulse)) = &message
                && pulse.clock() / 500 > newest
                && pulse.beats.iter().all(|(_, beat)| beat.number == 0)
            {
                newest = pulse.clock() / 500;
                for &(liar, victim) in &victims {
                    world.send(liar, victim, Time::ZERO, message.clone());
                }
            }
        }));
        world.run(ms(10_000 + phase));
        assert!(world.outbreak(&input(1, 1, 100)) < ms(3000), "nothing was confirmed");
        let took = world.wait(ms(5000), |it| it.hosts.keys().all(|&host| it.enforces(host, 1)));
        println!("the last host came {took:?} after the first");
        assert!(took <= ms(1000), "{took:?}");
    }
}

#[test]
fn every_host_enforces_a_second_after_the_first_when_99_percent_of_40_000_are_silent() {
    let chain = genesis(40_000, HOUR);
    let traitors = Vec::from_iter(chain.committee().hosts().take(10));
    let mut world = World::start(&chain, |it| !lies(&chain, it, 99) && !traitors.contains(&it));
    world.run(ms(10_000));
    // Confirmation has a second of its own, which is not judged here.
    world.outbreak(&input(1, 1, 100));
    assert!(world.wait_until_confirmed(1, ms(30_000)) < ms(30_000), "nothing was confirmed");
    let took = world.wait(ms(5000), |it| it.hosts.keys().all(|&host| it.enforces(host, 1)));
    println!("the last host came {took:?} after the first");
    assert!(took <= ms(1000), "{took:?}");
    assert!(world.hosts.values().all(|host| host.not_ready_because().is_none()));
}

/// A host that is short of processor time reads its messages late. Beyond the lease, that is the same as a cut.
#[test]
fn hosts_that_hear_the_committee_late_are_isolated_only_while_that_outlasts_the_lease() {
    let mut world = World::start(&genesis(48, HOUR), |_| true);
    let isolated = |it: &World| it.hosts.values().filter(|it| it.standing().is_isolated()).count();
    world.run(ms(6000));
    world.member_takes = |_| ms(2500);
    assert_eq!(world.wait(ms(20_000), |it| isolated(it) > 0), ms(20_000));
    world.member_takes = |_| ms(5000);
    world.run(ms(10_000));
    assert_eq!(isolated(&world), world.ordinary().len());
    world.member_takes = |_| Time::ZERO;
    let took = world.wait(ms(5000), |it| isolated(it) == 0);
    assert!(took <= ms(1000), "{took:?}");
}
