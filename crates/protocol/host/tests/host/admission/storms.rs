//! Storms on overloaded machines, in which peers are slow and none is dead or lying.

use cordon_host::{Detection, Input, Protocol, RequestId};

use super::*;

/// Every ordinary host of 300 detects a variant within 200 ms, and all replays share eight cores.
#[test]
fn slow_witnesses_do_not_send_a_whole_storm_to_the_members() {
    let mut world = World::start(&genesis(300, HOUR), |_| true);
    world.cores = vec![Time::ZERO; 8];
    let mut detectors = world.ordinary();
    detectors.sort_by_key(|host| Digest::of("order", host).word(0));
    let gap = ms(200) / detectors.len() as u32;
    for (variant, host) in detectors.into_iter().enumerate() {
        world.detect(host, input(1, 10, 1000 + variant));
        world.run(gap);
    }
    let took = ms(200) + world.wait_until_confirmed(1, ms(3000));
    world.run(ms(2000));
    let messages: usize = world.sent.values().sum();
    assert!(took <= DEADLINE, "the control");
    assert!(messages <= 15_000, "network-22: a costly storm: {:?}", world.sent);
}

/// One host of 3,000 detects a bug. Returns the time to confirm it, and how many hosts were sent an `Ask`. All ordinary
/// hosts but the detector's first `silent` witnesses answer, but only after they have waited this long for a core.
fn among_slow_hosts(wait: Time, silent: usize) -> (Time, usize) {
    let chain = genesis(3000, HOUR);
    let detector = ordinary(&chain).next().unwrap();
    let silent = Vec::from_iter(witnesses(&chain, detector, BuildId(0)).take(silent));
    let mut world = World::start(&chain, |host| !silent.contains(&host));
    world.relay_takes = wait / 2;
    world.detect(detector, input(1, 1, 1000));
    let took = world.wait_until_confirmed(1, ms(5000));
    (took, world.sent.get("Ask").copied().unwrap_or(0))
}

#[test]
fn witnesses_that_are_only_slow_do_not_start_a_search_of_the_fleet() {
    let (took, asks) = among_slow_hosts(ms(200), 0);
    assert!(took <= DEADLINE, "the control");
    assert_eq!(asks, 0, "outside-23: slow witnesses were taken for silent ones");
}

#[test]
fn a_search_hears_hosts_that_answer_slowly() {
    assert!(among_slow_hosts(ms(20), 100).0 <= DEADLINE, "the control");
    let (took, asks) = among_slow_hosts(ms(300), 100);
    assert!(took <= ms(2000), "the control");
    assert!(asks < 5000, "outside-23: a search that had been answered sent {asks} requests");
}

/// Slow witnesses cannot be told from liars who report late, so the members give leave to recruit.
#[test]
fn reports_that_trickle_in_from_one_busy_core_draw_only_a_fixed_number_of_requests() {
    let mut world = World::start(&genesis(600, HOUR), |_| true);
    world.cores = vec![Time::ZERO];
    world.detect(world.ordinary()[0], input(1, 60, 1000));
    world.run(DEADLINE);
    assert!(world.sent["Report"] > 5, "the control");
    let (asks, checks) = (world.sent["Ask"], world.sent["Check"]);
    assert!(asks <= 170 && checks <= 34, "outside-23: {:?}", world.sent);
}

/// Each host is cut off with a backlog, which uses up its retries, and gets a tick only once in a `period`.
#[test]
fn a_late_tick_does_not_make_a_host_ask_for_ticks_that_do_nothing() {
    let mut world = World::start(&genesis(1000, HOUR), |_| true);
    for (period, me) in (30..200).step_by(20).map(ms).zip(world.ordinary()) {
        let mut host = world.hosts.remove(&me).unwrap();
        let mut now = host.context().now;
        for bug in 1..40 {
            let (bugs, input) = (vec![signature(bug).bug], input(bug, 1, 60_000));
            let detection = Detection { build: BuildId(0), bugs, input, has_reads: false };
            let request_id = RequestId(bug.into());
            host.step(
                now,
                Input::Detected { request_id, detection, trimmed: None, took: ms(1) },
                &mut Vec::new(),
            );
            for _ in 0..10 {
                now += period;
                host.step(now, Input::Tick, &mut Vec::new());
                host.step(now, Input::Tick, &mut Vec::new());
                assert!(host.next_tick() > now, "{period:?}: it spins after {bug} detections");
            }
        }
    }
}
