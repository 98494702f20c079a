//! Liars' candidates, true or false, that compete with an outbreak for the members' replays.

use super::*;

/// One liar has `bugs` real bugs, whose inputs take 35 ms, and the reports of its first witnesses.
fn behind_real_bugs(bugs: u16) -> Time {
    let chain = genesis(600, HOUR);
    let liar = ordinary(&chain).last().unwrap();
    let mut world = World::start(&chain, |host| host != liar);
    let reporters = Vec::from_iter(witnesses(&chain, liar, BuildId(0)).take(10).chain([liar]));
    for bug in 2..2 + bugs {
        let message = candidate(&chain, bug, input(bug, 35, 1000), reporters.clone());
        chain.committee().hosts().for_each(|to| world.send(liar, to, Time::ZERO, message.clone()));
    }
    world.run(ms(50));
    world.outbreak(&input(1, 1, 1000))
}

#[test]
fn one_liars_real_bugs_do_not_make_another_outbreak_late() {
    assert!(behind_real_bugs(1) <= DEADLINE, "the control");
    assert!(behind_real_bugs(66) <= DEADLINE, "network-6: late behind real bugs");
}

/// 70% of the hosts lie, and know no bug. `senders` of them each send one harmless candidate.
fn behind_junk(senders: usize) -> Time {
    after_junk(senders).outbreak(&input(1, 1, 1000))
}

fn after_junk(senders: usize) -> World {
    let chain = genesis(4000, HOUR);
    let lies = |host| lies(&chain, host, 70);
    let mut world = World::start(&chain, |host| !lies(host));
    // A lie bans its reporters as senders, so the senders report nothing but their own candidates.
    let is_sender = |host: HostId| host.0.is_multiple_of(4);
    for liar in chain.fleet().hosts().filter(|&host| lies(host) && is_sender(host)).take(senders) {
        let accomplices =
            witnesses(&chain, liar, BuildId(0)).filter(|&it| lies(it) && !is_sender(it));
        let reporters = accomplices.take(10).chain([liar]).collect();
        let message = candidate(&chain, 2 + liar.0 as u16, input(0, 35, 1000), reporters);
        chain.committee().hosts().for_each(|to| world.send(liar, to, Time::ZERO, message.clone()));
    }
    world.run(ms(50));
    world
}

#[test]
fn one_false_candidate_from_each_liar_does_not_make_an_outbreak_late() {
    assert!(behind_junk(0) <= DEADLINE, "the control");
    assert!(behind_junk(1000) <= DEADLINE, "network-6: late behind junk");
}

/// Nobody corroborates this detector, so it depends on the members' trying different candidates.
#[test]
fn false_candidates_that_outrank_a_lone_detector_do_not_make_it_late() {
    let mut world = after_junk(200);
    world.detect(*world.ordinary().last().unwrap(), input(1, 1, 1000));
    let took = world.wait_until_confirmed(1, ms(3000));
    assert!(took <= DEADLINE, "{took:?}");
}

#[test]
fn large_false_candidates_that_take_seconds_to_replay_do_not_delay_a_small_one() {
    let chain = genesis(600, HOUR);
    let liars = Vec::from_iter(ordinary(&chain).skip(500).take(8));
    let mut world = World::start(&chain, |host| !liars.contains(&host));
    for (bug, &liar) in (2..).zip(&liars) {
        let reporters = witnesses(&chain, liar, BuildId(0)).take(10).chain([liar]).collect();
        let message = candidate(&chain, bug, input(0, 2000, 1 << 20), reporters);
        chain.committee().hosts().for_each(|to| world.send(liar, to, Time::ZERO, message.clone()));
    }
    world.run(ms(50));
    let took = world.outbreak(&input(1, 1, 1000));
    assert!(took <= ms(200), "{took:?}");
}

/// Twenty liars keep sending inputs whose replays take 250 ms and give no verdict, with the best of reports.
#[test]
fn junk_on_which_members_abstain_is_charged_to_its_senders() {
    let chain = genesis(600, HOUR);
    let liars = Vec::from_iter(ordinary(&chain).skip(500).take(20));
    let mut world = World::start(&chain, |host| !liars.contains(&host));
    for (nth, &liar) in (0..800).zip(liars.iter().cycle()) {
        let reporters = witnesses(&chain, liar, BuildId(0)).take(10).chain([liar]).collect();
        let message = candidate(&chain, 2 + nth, input(ABSTAINS, 250, 1000), reporters);
        let at = ms(5) * nth.into();
        chain.committee().hosts().for_each(|to| world.send(liar, to, at, message.clone()));
    }
    world.run(ms(3000));
    world.detect(world.ordinary()[0], input(1, 1, 1000));
    let took = world.wait_until_confirmed(1, ms(3000));
    assert!(took <= ms(400), "{took:?}");
    assert!(world.hosts.values().all(|host| host.status().counts.bans == 0), "nobody is blamed");
}

/// The candidates of detectors that had to search for witnesses have the worst rank. A false candidate of
/// a better rank comes every 100 ms, and after each one a member pauses.
#[test]
fn a_slow_stream_of_junk_does_not_hold_up_detectors_whose_witnesses_are_silent() {
    let chain = genesis(4000, HOUR);
    let lies = |host| lies(&chain, host, 99);
    let mut world = World::start(&chain, |host| !lies(host));
    let is_sender = |host: HostId| host.0.is_multiple_of(4);
    let senders = chain.fleet().hosts().filter(|&host| lies(host) && is_sender(host));
    for (nth, liar) in (0..30).zip(senders) {
        let accomplices =
            witnesses(&chain, liar, BuildId(0)).skip(20).filter(|&it| lies(it) && !is_sender(it));
        let reporters = accomplices.take(10).chain([liar]).collect();
        let message = candidate(&chain, 2 + nth, input(0, 35, 1000), reporters);
        let at = ms(100) * nth.into();
        chain.committee().hosts().for_each(|to| world.send(liar, to, at, message.clone()));
    }
    world.run(ms(50));
    let took = world.outbreak(&input(1, 1, 1000));
    assert!(took <= DEADLINE, "{took:?}");
}
