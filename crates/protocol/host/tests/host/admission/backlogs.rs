//! Backlogs of true detections, which nobody has lied to cause.

use super::*;

/// A former member detects a new bug just after a handover, at which it inherited part of `backlog`.
/// Its aggregators and eight of its first witnesses are down, so it needs one timeout to fire.
/// Returns the time to confirm it, and the size of the candidates sent since the handover.
fn after_handover(backlog: u16) -> (Time, usize) {
    let chain = genesis(360, ms(3000));
    let mut world = World::start(&chain, |_| true);
    world.wait(ms(20_000), |world| world.hosts.values().any(|host| host.chain().draws() > 0));
    for (bug, host) in (2..2 + backlog).zip(world.ordinary().into_iter().cycle()) {
        world.detect(host, input(bug, 1, 60_000));
    }
    let has_handed_over = |host: &cordon_host::Host| host.chain().committee().epoch() > Epoch(0);
    world.wait(ms(20_000), |world| world.hosts.values().any(has_handed_over));
    world.candidate_bytes = 0;
    world.wait(ms(20_000), |world| world.hosts.values().all(has_handed_over));
    world.run(ms(100));
    let detector =
        chain.committee().hosts().max_by_key(|it| world.hosts[it].status().submitting).unwrap();
    let chain = world.hosts[&detector].chain().clone();
    world.cut_off.extend(witnesses(&chain, detector, BuildId(0)).take(8));
    world.cut_off.extend(aggregators(&chain, detector, signature(1)));
    world.detect(detector, input(1, 1, 1000));
    (world.wait_until_confirmed(1, ms(1500)), world.candidate_bytes)
}

#[test]
fn an_inherited_backlog_does_not_stop_the_timeouts_of_a_new_detection() {
    assert!(after_handover(0).0 <= DEADLINE, "the control");
    let (took, bytes) = after_handover(300);
    assert!(took <= DEADLINE, "network-9: late after a handover");
    assert!(bytes <= 2 << 30, "the new members were sent {} MB", bytes >> 20);
}

/// Four hosts take `backlog` detections while half of the committee is cut off. Returns the world half a
/// second after the cut has healed.
fn after_partition(backlog: u16, replay_ms: u16, bytes: usize) -> World {
    let chain = genesis(120, HOUR);
    let mut world = World::start(&chain, |_| true);
    world.cut_off.extend(chain.committee().hosts().take(16));
    let flooded = world.ordinary().into_iter().rev().take(4);
    for (bug, host) in (2..2 + backlog).zip(flooded.cycle()) {
        world.detect(host, input(bug, replay_ms, bytes));
        world.run(ms(5));
    }
    world.run(ms(2000));
    world.cut_off.clear();
    world.run(ms(500));
    world
}

#[test]
fn an_outbreak_does_not_wait_for_a_partitions_backlog_of_large_inputs() {
    let took = after_partition(400, 10, 60_000).outbreak(&input(1, 1, 4));
    assert!(took <= DEADLINE, "{took:?}");
}

#[test]
fn an_outbreak_does_not_wait_for_a_partitions_backlog_of_slow_inputs_which_is_not_lost() {
    let mut world = after_partition(200, 35, 4);
    let (took, host) = (world.outbreak(&input(1, 1, 4)), world.ordinary()[0]);
    let rest = world.wait(ms(20_000), |world| (2..202).all(|bug| world.enforces(host, bug)));
    assert!(took <= DEADLINE && rest < ms(20_000), "{took:?}, and the backlog {rest:?}");
}

#[test]
fn half_a_committee_admits_no_more_of_a_backlog_than_the_other_half_can_soon_copy() {
    let chain = genesis(120, HOUR);
    let mut world = World::start(&chain, |_| true);
    world.cut_off.extend(chain.committee().hosts().take(16));
    let flooded = world.ordinary()[0];
    (2..102).for_each(|bug| world.detect(flooded, input(bug, 1, 60_000)));
    world.run(ms(1000));
    let most = world.hosts.values().map(|host| host.status().pending).max().unwrap();
    assert!((1..=30).contains(&most), "outside-7: a member admitted {most} inputs of 60 KB");
}

/// Ten members miss each candidate, and every proof waits 600 ms in a queue.
#[test]
fn members_whose_proofs_come_late_do_not_ask_for_ever_more_copies() {
    let chain = genesis(120, HOUR);
    let mut world = World::start(&chain, |_| true);
    let (detector, missing) =
        (world.ordinary()[0], Vec::from_iter(chain.committee().hosts().take(10)));
    world.proof_takes = ms(600);
    world.miss_candidates.extend(missing);
    world.loses_ballots = true;
    // The members learn from the first six how late proofs are.
    for bugs in [2..8, 8..14] {
        world.proofs = 0;
        for bug in bugs {
            world.detect(detector, input(bug, 1, 60_000));
            world.run(ms(300));
        }
    }
    assert!(
        (30..=240).contains(&world.proofs),
        "outside-7: {} proofs where 60 were needed",
        world.proofs
    );
}

/// The host was cut off while its queue filled with large detections, and three hosts in four are dead.
#[test]
fn hundreds_of_large_detections_with_dead_witnesses_are_soon_confirmed() {
    let chain = genesis(400, HOUR);
    let mut world = World::start(&chain, |host| !lies(&chain, host, 75));
    let (host, bugs) = (world.ordinary()[0], 2..272);
    world.cut_off.insert(host);
    bugs.clone().for_each(|bug| world.detect(host, input(bug, 1, 60_000)));
    world.run(ms(10_000));
    world.cut_off.clear();
    world.run(ms(1000));
    world.detect(host, input(1, 1, 60_000));
    let new = world.wait_until_confirmed(1, ms(3000));
    let all = world.wait(ms(90_000), |world| bugs.clone().all(|bug| world.enforces(host, bug)));
    assert!(new <= DEADLINE && all <= ms(12_000), "a new one took {new:?}, and all took {all:?}");
}
