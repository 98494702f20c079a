//! Storms on overloaded machines, in which peers are slow and none is dead or lying.

use cordon_host::{Detection, Input, Protocol, RequestId};

use super::*;

/// Every ordinary host of 300 detects a variant within 200 ms, and all replays share eight cores.
#[test]
#[should_panic(expected = "network-22: a costly storm")]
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
