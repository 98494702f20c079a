//! Outbreaks that are confirmed late, although every member is correct.

use bytes::Bytes;
use cordon_host::Message::{self, Intake};
use cordon_host::intake::Message::{Adopted, Offer};
use cordon_host::intake::{self, aggregators, witnesses};
use cordon_ledger::*;

use super::world::*;

const DEADLINE: Time = ms(1000);

fn ordinary(chain: &Chain) -> impl Iterator<Item = HostId> {
    chain.fleet().hosts().filter(|&host| !chain.committee().has(host))
}

/// A candidate with the reports of `reporters`.
fn candidate(chain: &Chain, bug: u16, input: Bytes, mut reporters: Vec<HostId>) -> Message {
    let signature = signature(bug);
    let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
    let seal = |host| key("identity", host, 0).seal(chain.fleet().id(), &statement);
    reporters.sort();
    let reports = reporters.into_iter().map(|host| Report { host, seal: seal(host) }).collect();
    Intake(intake::Message::Candidate(Candidate { signature, input, reports }))
}

/// One liar has `bugs` real bugs, whose inputs take 35 ms, and the reports of its first witnesses.
fn behind_real_bugs(bugs: u16) -> Time {
    let chain = genesis(600, HOUR);
    let liar = ordinary(&chain).last().unwrap();
    let mut world = World::start(&chain, |host| host != liar);
    let reporters = Vec::from_iter(witnesses(&chain, liar).take(10).chain([liar]));
    for bug in 2..2 + bugs {
        let message = candidate(&chain, bug, input(bug, 35, 1000), reporters.clone());
        chain.committee().hosts().for_each(|to| world.send(liar, to, Time::ZERO, message.clone()));
    }
    world.run(ms(50));
    world.outbreak(&input(1, 1, 1000))
}

#[test]
#[should_panic(expected = "network-6: late behind real bugs")]
fn one_liars_real_bugs_do_not_make_another_outbreak_late() {
    assert!(behind_real_bugs(1) <= DEADLINE, "the control");
    assert!(behind_real_bugs(66) <= DEADLINE, "network-6: late behind real bugs");
}

/// 70% of the hosts lie, and know no bug. `senders` of them each send one harmless candidate.
fn behind_junk(senders: usize) -> Time {
    let chain = genesis(4000, HOUR);
    let lies = |host| lies(&chain, host, 70);
    let mut world = World::start(&chain, |host| !lies(host));
    // A lie bans its reporters as senders, so the senders report nothing but their own candidates.
    let is_sender = |host: HostId| host.0.is_multiple_of(4);
    for liar in chain.fleet().hosts().filter(|&host| lies(host) && is_sender(host)).take(senders) {
        let accomplices = witnesses(&chain, liar).filter(|&it| lies(it) && !is_sender(it));
        let reporters = accomplices.take(10).chain([liar]).collect();
        let message = candidate(&chain, 2 + liar.0 as u16, input(0, 35, 1000), reporters);
        chain.committee().hosts().for_each(|to| world.send(liar, to, Time::ZERO, message.clone()));
    }
    world.run(ms(50));
    world.outbreak(&input(1, 1, 1000))
}

#[test]
#[should_panic(expected = "network-6: late behind junk")]
fn one_false_candidate_from_each_liar_does_not_make_an_outbreak_late() {
    assert!(behind_junk(0) <= DEADLINE, "the control");
    assert!(behind_junk(1000) <= DEADLINE, "network-6: late behind junk");
}

fn among_silent_hosts(percent: u64) -> Time {
    let chain = genesis(4000, HOUR);
    World::start(&chain, |host| !lies(&chain, host, percent)).outbreak(&input(1, 1, 1000))
}

#[test]
#[should_panic(expected = "network-7: late among silent hosts")]
fn eleven_correct_reports_are_enough_however_many_hosts_are_silent() {
    assert!(among_silent_hosts(80) <= DEADLINE, "the control");
    assert!(among_silent_hosts(99) <= DEADLINE, "network-7: late among silent hosts");
}

/// One detector's aggregators and its first `silent` witnesses say nothing.
fn with_silent_witnesses(silent: usize) -> Time {
    let chain = genesis(1200, HOUR);
    let detector = ordinary(&chain).next().unwrap();
    let mut liars = aggregators(&chain, detector, signature(1));
    liars.extend(witnesses(&chain, detector).take(silent));
    let mut world = World::start(&chain, |host| !liars.contains(&host));
    world.detect(detector, input(1, 1, 60_000));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
#[should_panic(expected = "network-7: late with silent witnesses")]
fn silencing_a_detectors_first_witnesses_does_not_make_it_late() {
    assert!(with_silent_witnesses(0) <= DEADLINE, "the control");
    assert!(with_silent_witnesses(512) <= DEADLINE, "network-7: late with silent witnesses");
}

/// A former member detects a new bug just after a handover, at which it inherited part of `backlog`.
/// Its aggregators and eight of its first witnesses are down, so it needs one timeout to fire.
fn after_handover(backlog: u16) -> Time {
    let chain = genesis(360, ms(3000));
    let mut world = World::start(&chain, |_| true);
    world.wait(ms(20_000), |world| world.hosts.values().any(|host| host.chain().draws() > 0));
    for (bug, host) in (2..2 + backlog).zip(world.ordinary().into_iter().cycle()) {
        world.detect(host, input(bug, 1, 60_000));
    }
    world.wait(ms(20_000), |world| {
        world.hosts.values().all(|it| it.chain().committee().epoch() > Epoch(0))
    });
    world.run(ms(100));
    let detector =
        chain.committee().hosts().max_by_key(|it| world.hosts[it].status().submitting).unwrap();
    let chain = world.hosts[&detector].chain().clone();
    world.cut_off.extend(witnesses(&chain, detector).take(8));
    world.cut_off.extend(aggregators(&chain, detector, signature(1)));
    world.detect(detector, input(1, 1, 1000));
    world.wait_until_confirmed(1, ms(1500))
}

#[test]
#[should_panic(expected = "network-9: late after a handover")]
fn an_inherited_backlog_does_not_stop_the_timeouts_of_a_new_detection() {
    assert!(after_handover(0) <= DEADLINE, "the control");
    assert!(after_handover(300) <= DEADLINE, "network-9: late after a handover");
}

/// Two of the detector's five aggregators are faulty, and its input takes 100 ms to replay.
fn with_faulty_aggregators(they_lie: bool) -> Time {
    let chain = genesis(600, HOUR);
    let aggregators_of = |host| aggregators(&chain, host, signature(1));
    let is_aggregator =
        |host| ordinary(&chain).take(2).any(|it| aggregators_of(it).contains(&host));
    let detector = ordinary(&chain).find(|&host| !is_aggregator(host)).unwrap();
    let all = aggregators_of(detector);
    let (liars, correct) = all.split_at(2);
    let mut world = World::start(&chain, |host| !liars.contains(&host));
    if they_lie {
        world.liars = Some(Box::new(|world, liar, from, message| {
            if let Intake(Offer(signature)) = message {
                world.send(liar, from, Time::ZERO, Intake(Adopted(signature)));
            }
        }));
        // One liar uses up the `Want`s of the three correct aggregators.
        for (at, &to) in (0..3000).flat_map(|at| correct.iter().map(move |to| (at, to))) {
            world.send(liars[0], to, ms(at), Intake(Offer(signature(1))));
        }
    }
    world.run(ms(110));
    world.detect(detector, input(1, 100, 1000));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
#[should_panic(expected = "network-10: late with lying aggregators")]
fn two_lying_aggregators_do_not_make_an_outbreak_late() {
    assert!(with_faulty_aggregators(false) <= DEADLINE, "the control, in which they are silent");
    assert!(with_faulty_aggregators(true) <= DEADLINE, "network-10: late with lying aggregators");
}
