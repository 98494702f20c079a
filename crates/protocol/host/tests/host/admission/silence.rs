//! Witnesses and aggregators that are dead, or that promise help and give none.

use super::*;

fn among_silent_hosts(percent: u64) -> Time {
    let chain = genesis(4000, HOUR);
    World::start(&chain, |host| !lies(&chain, host, percent)).outbreak(&input(1, 1, 1000))
}

#[test]
fn eleven_correct_reports_are_enough_however_many_hosts_are_silent() {
    assert!(among_silent_hosts(80) <= DEADLINE, "the control");
    assert!(among_silent_hosts(99) <= DEADLINE, "network-7: late among silent hosts");
}

/// One detector's aggregators and its first `silent` witnesses say nothing.
fn with_silent_witnesses(hosts: u32, silent: usize) -> Time {
    let chain = genesis(hosts, HOUR);
    let detector = ordinary(&chain).next().unwrap();
    let mut liars = aggregators(&chain, detector, signature(1));
    liars.extend(witnesses(&chain, detector, BuildId(0)).take(silent));
    let mut world = World::start(&chain, |host| !liars.contains(&host));
    world.detect(detector, input(1, 1, 60_000));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn silencing_a_detectors_first_witnesses_does_not_make_it_late() {
    assert!(with_silent_witnesses(1200, 0) <= DEADLINE, "the control");
    assert!(with_silent_witnesses(1200, 512) <= DEADLINE, "network-7: late with silent witnesses");
}

#[test]
fn thousands_of_silent_witnesses_do_not_make_a_lone_detector_late() {
    assert!(with_silent_witnesses(8000, 512) <= DEADLINE, "the control");
    let took = with_silent_witnesses(8000, 7800);
    assert!(took < ms(3000), "the control, which is that it is confirmed at all");
    assert!(took <= DEADLINE, "network-7: a lone detector is late, at {took:?}");
}

/// The only correct hosts are the members and eleven detectors, each with a variant of its own. The
/// others are silent, or else say that they have adopted the bug and are willing to witness it.
fn with_only_the_detectors(spacing: usize, replay_ms: u16, others_lie: bool) -> Time {
    let chain = genesis(6000, HOUR);
    let detectors = Vec::from_iter(ordinary(&chain).step_by(spacing).take(11));
    let mut world =
        World::start(&chain, |host| chain.committee().has(host) || detectors.contains(&host));
    world.liars = Some(Box::new(move |world, liar, from, message| match message {
        Intake(Offer(it)) if others_lie => world.send(liar, from, Time::ZERO, Intake(Adopted(it))),
        Intake(Ask(it)) if others_lie => world.send(liar, from, Time::ZERO, Intake(Willing(it))),
        _ => {}
    }));
    for (variant, &host) in detectors.iter().enumerate() {
        world.detect(host, input(1, replay_ms, 60_000 + variant));
    }
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn eleven_detectors_need_no_other_witnesses() {
    for (spacing, replay_ms, others_lie) in
        [(1, 1, true), (540, 1, false), (540, 30, false), (540, 30, true)]
    {
        let took = with_only_the_detectors(spacing, replay_ms, others_lie);
        // The detector's own replay comes before the world's clock starts.
        assert!(took + ms(replay_ms.into()) <= DEADLINE, "{spacing}, {replay_ms} ms: {took:?}");
    }
}

#[test]
fn a_lone_detector_finds_the_only_witnesses_at_the_end_of_its_list() {
    let chain = genesis(6000, HOUR);
    let detector = ordinary(&chain).next().unwrap();
    let correct = Vec::from_iter(
        witnesses(&chain, detector, BuildId(0)).skip(5950).take(10).chain([detector]),
    );
    let mut world =
        World::start(&chain, |host| chain.committee().has(host) || correct.contains(&host));
    world.detect(detector, input(1, 1, 60_000));
    let took = world.wait_until_confirmed(1, ms(5000));
    assert!(took <= ms(3000), "{took:?}");
}

/// Two of the five aggregators that the detectors share are faulty.
pub fn with_faulty_aggregators(they_lie: bool, detectors: usize, replay_ms: u16) -> Time {
    let chain = genesis(600, HOUR);
    let aggregators_of = |host| aggregators(&chain, host, signature(1));
    let is_aggregator =
        |host| ordinary(&chain).take(2).any(|it| aggregators_of(it).contains(&host));
    let detectors =
        Vec::from_iter(ordinary(&chain).filter(|&it| !is_aggregator(it)).take(detectors));
    let all = aggregators_of(detectors[0]);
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
    detectors.into_iter().for_each(|host| world.detect(host, input(1, replay_ms, 1000)));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn two_lying_aggregators_do_not_make_an_outbreak_late() {
    assert!(
        with_faulty_aggregators(false, 1, 100) <= DEADLINE,
        "the control, in which they are silent"
    );
    assert!(
        with_faulty_aggregators(true, 1, 100) <= DEADLINE,
        "network-10: late with lying aggregators"
    );
}

/// The only correct hosts are the members and eleven detectors, whose inputs take 30 ms to replay. The
/// others promise help and give none, and `posers` of them tell the members that they are detectors too.
/// Those are `spacing` ids apart.
pub fn among_false_detectors(posers: usize, spacing: usize) -> Time {
    let chain = genesis(6000, HOUR);
    let detectors = Vec::from_iter(ordinary(&chain).skip(200).step_by(540).take(11));
    let mut world =
        World::start(&chain, |host| chain.committee().has(host) || detectors.contains(&host));
    world.liars = Some(Box::new(|world, liar, from, message| match message {
        Intake(Offer(it)) => world.send(liar, from, Time::ZERO, Intake(Adopted(it))),
        Intake(Ask(it)) => world.send(liar, from, Time::ZERO, Intake(Willing(it))),
        _ => {}
    }));
    for liar in ordinary(&chain).step_by(spacing).take(posers) {
        let claim = claim(&chain, liar, 1000, false);
        for to in chain.committee().hosts() {
            world.send(liar, to, Time::ZERO, claim.clone());
        }
    }
    for (variant, &host) in detectors.iter().enumerate() {
        world.detect(host, input(1, 30, 60_000 + variant));
    }
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn liars_who_pose_as_detectors_do_not_make_an_outbreak_late() {
    assert!(among_false_detectors(20, 1) <= DEADLINE, "the control");
    assert!(among_false_detectors(100, 1) <= DEADLINE, "network-21: late among false detectors");
}

/// Sending 128 inputs of 4 MiB at once would keep a host's network busy for over four seconds.
#[test]
fn liars_who_volunteer_draw_a_large_input_only_a_batch_at_a_time() {
    let chain = genesis(6000, HOUR);
    let correct = Vec::from_iter(ordinary(&chain).skip(200).step_by(540).take(11));
    let mut world =
        World::start(&chain, |host| chain.committee().has(host) || correct.contains(&host));
    let copies = std::rc::Rc::new(std::cell::Cell::new(0));
    let seen = copies.clone();
    world.liars = Some(Box::new(move |world, liar, from, message| match message {
        Intake(Ask(it)) => world.send(liar, from, Time::ZERO, Intake(Willing(it))),
        Intake(intake::Message::Check { .. }) => seen.set(seen.get() + 1),
        _ => {}
    }));
    world.detect(correct[0], input(1, 30, 4 << 20));
    world.wait(ms(10_000), |_| copies.get() >= 20);
    world.run(ms(200));
    assert!((20..50).contains(&copies.get()), "network-28: {} copies at once", copies.get());
}

/// A lone detector's aggregators, its first 64 witnesses and `percent` of the other hosts lie. They are the first to
/// volunteer, and never report.
pub fn among_false_volunteers(percent: u64, bytes: usize) -> Time {
    let chain = genesis(2000, HOUR);
    let detector = ordinary(&chain).find(|&host| !lies(&chain, host, percent)).unwrap();
    let mut near = aggregators(&chain, detector, signature(1));
    near.extend(witnesses(&chain, detector, BuildId(0)).take(64));
    let mut world = World::start(&chain, |it| !lies(&chain, it, percent) && !near.contains(&it));
    world.liars = Some(Box::new(|world, liar, from, message| match message {
        Intake(Offer(it)) => world.send(liar, from, Time::ZERO, Intake(Adopted(it))),
        Intake(Ask(it)) => world.send(liar, from, Time::ZERO, Intake(Willing(it))),
        _ => {}
    }));
    world.detect(detector, input(1, 5, bytes));
    world.wait_until_confirmed(1, ms(6000))
}

#[test]
fn liars_who_volunteer_first_do_not_take_every_input() {
    for (percent, bytes) in [(0, 100_000), (50, 100_000), (80, 1000)] {
        let took = among_false_volunteers(percent, bytes);
        assert!(took <= ms(5000), "{percent}% lie, {bytes} bytes: {took:?}");
    }
}

mod known_bugs {
    use super::*;

    /// Whether a liar that is none of a detector's first witnesses gets the exploit by volunteering.
    fn volunteer_sees_exploit(are_others_silent: bool) -> bool {
        let chain = genesis(2000, HOUR);
        let detector = ordinary(&chain).find(|&host| !lies(&chain, host, 10)).unwrap();
        let mut near = aggregators(&chain, detector, signature(1));
        near.extend(witnesses(&chain, detector, BuildId(0)).take(64));
        let is_silent = |host| are_others_silent && near.contains(&host);
        let mut world = World::start(&chain, |it| !lies(&chain, it, 10) && !is_silent(it));
        let has_seen = std::rc::Rc::new(std::cell::Cell::new(false));
        let seen = has_seen.clone();
        world.liars = Some(Box::new(move |world, liar, from, message| match message {
            _ if near.contains(&liar) => {}
            Intake(Ask(it)) => world.send(liar, from, Time::ZERO, Intake(Willing(it))),
            Intake(intake::Message::Check { .. }) => seen.set(true),
            _ => {}
        }));
        world.detect(detector, input(1, 1, 1000));
        world.run(ms(3000));
        has_seen.get()
    }

    #[test]
    #[should_panic(expected = "K30: a liar is sent the exploit")]
    fn a_liar_who_volunteers_is_not_sent_the_exploit() {
        assert!(!volunteer_sees_exploit(false), "the control");
        assert!(!volunteer_sees_exploit(true), "K30: a liar is sent the exploit");
    }
}
