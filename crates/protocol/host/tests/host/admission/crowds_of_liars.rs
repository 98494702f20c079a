//! Crowds of liars that imitate the detectors of an outbreak, although every member is correct.

use super::silence::among_false_detectors;
use super::*;

/// 70% of the hosts lie. `senders` of them each send a false candidate for the signature of the coming
/// outbreak, whose input takes 100 ms to replay, and each has eleven detectors' worth of company.
fn after_corroborated_junk(senders: usize) -> World {
    let chain = genesis(4000, HOUR);
    let lies = |host| lies(&chain, host, 70);
    let mut world = World::start(&chain, |host| !lies(host));
    let is_sender = |host: HostId| !host.0.is_multiple_of(3);
    for liar in chain.fleet().hosts().filter(|&host| lies(host) && is_sender(host)).take(senders) {
        let accomplices =
            witnesses(&chain, liar, BuildId(0)).filter(|&it| lies(it) && !is_sender(it));
        let reporters = accomplices.take(10).chain([liar]).collect();
        let message = candidate(&chain, 1, input(0, 100, 1000), reporters);
        let claim = claim(&chain, liar, 1000, true);
        for to in chain.committee().hosts() {
            world.send(liar, to, Time::ZERO, claim.clone());
            world.send(liar, to, Time::ZERO, message.clone());
        }
    }
    world.run(ms(50));
    world
}

fn behind_corroborated_junk(senders: usize) -> Time {
    after_corroborated_junk(senders).outbreak(&input(1, 100, 1000))
}

#[test]
fn a_crowd_of_liars_that_corroborate_each_other_does_not_make_an_outbreak_late() {
    assert!(behind_corroborated_junk(0) <= DEADLINE, "the control");
    assert!(behind_corroborated_junk(2000) <= DEADLINE, "network-6: late behind corroborated junk");
}

/// Members must ask claimants in turn, so the delay grows with the liars' number.
#[test]
fn the_delay_that_thousands_of_false_detectors_cause_is_bounded() {
    let took = among_false_detectors(2500, 2);
    assert!(took <= ms(2000), "{took:?}");
}

#[test]
fn hundreds_of_liars_who_pose_as_detectors_do_not_make_an_outbreak_late() {
    assert!(among_false_detectors(100, 59) <= DEADLINE, "the control");
    assert!(among_false_detectors(400, 14) <= DEADLINE, "network-21: late among false detectors");
}

/// Only the members and eleven detectors are correct. Every 100 ms, `posers` claim an input of `claimed_bytes`,
/// which they never send.
fn among_false_sizes(posers: usize, claimed_bytes: u32, true_bytes: usize) -> Time {
    let chain = genesis(1200, HOUR);
    let detectors = Vec::from_iter(ordinary(&chain).skip(200).step_by(90).take(11));
    let mut world =
        World::start(&chain, |host| chain.committee().has(host) || detectors.contains(&host));
    for liar in ordinary(&chain).take(posers) {
        let claim = claim(&chain, liar, claimed_bytes, false);
        for (at, to) in (0..30).flat_map(|at| chain.committee().hosts().map(move |to| (at, to))) {
            world.send(liar, to, ms(100 * at), claim.clone());
        }
    }
    world.run(ms(100));
    detectors.iter().for_each(|&host| world.detect(host, input(1, 1, true_bytes)));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn liars_who_claim_huge_inputs_do_not_put_off_a_true_one() {
    let took = among_false_sizes(11, u32::MAX, 1000);
    assert!(took <= DEADLINE, "{took:?}");
}

#[test]
fn liars_who_claim_empty_inputs_do_not_crowd_out_a_large_one() {
    let took = among_false_sizes(100, 0, 300_000);
    assert!(took <= DEADLINE, "{took:?}");
}

/// An open bug: see `testing/known-bugs/README.md`.
mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "network-6: a lone detector is late")]
    fn a_crowd_of_liars_does_not_make_a_lone_detector_late() {
        for nth in 0..4 {
            let mut world = after_corroborated_junk(2000);
            world.detect(world.ordinary()[300 * nth], input(1, 100, 1000));
            let took = world.wait_until_confirmed(1, ms(6000));
            assert!(took < ms(6000), "the control, which is that it is confirmed at all");
            assert!(took <= DEADLINE, "network-6: a lone detector is late, at {took:?}");
        }
    }

    /// Two in three of the `liars` send a false candidate, with the reports of the rest. The detector is in their datacenter.
    fn beside(chain: &Chain, liars: &[HostId]) -> Time {
        let mut world = World::start(chain, |host| !liars.contains(&host));
        let is_sender = |host: &HostId| !host.0.is_multiple_of(3);
        for (bug, liar) in (2..).zip(liars.iter().copied().filter(is_sender)) {
            let accomplices = witnesses(chain, liar, BuildId(0))
                .filter(|it| liars.contains(it) && !is_sender(it));
            let reporters = accomplices.take(10).chain([liar]).collect();
            let message = candidate(chain, bug, input(0, 100, 1000), reporters);
            for to in chain.committee().hosts() {
                world.send(liar, to, Time::ZERO, message.clone());
            }
        }
        world.run(ms(50));
        let is_near = |it| chain.fleet().datacenter_of(it) == chain.fleet().datacenter_of(liars[0]);
        let detector = ordinary(chain).find(|&it| is_near(it) && !liars.contains(&it)).unwrap();
        world.detect(detector, input(1, 1, 1000));
        world.wait_until_confirmed(1, ms(6000))
    }

    #[test]
    #[should_panic(expected = "network-6: late beside lying warm witnesses")]
    fn one_datacenters_warm_witnesses_cannot_make_its_detectors_late() {
        let chain = genesis(3600, HOUR);
        let hosts = ordinary(&chain).filter(|&it| chain.fleet().datacenter_of(it) == Some(1));
        let (warm, cold): (Vec<_>, Vec<_>) =
            hosts.partition(|&it| chain.witnesses_of(BuildId(0)).is_warm(chain.fleet(), it));
        assert!(beside(&chain, &cold[..warm.len()]) <= DEADLINE, "the control");
        let took = beside(&chain, &warm);
        assert!(took < ms(6000), "the control, which is that it is confirmed at all");
        assert!(took <= DEADLINE, "network-6: late beside lying warm witnesses, at {took:?}");
    }
}
