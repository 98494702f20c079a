//! The work that a fleet does when its hosts are slow, or when it is offered more than it can confirm.

use super::*;

#[derive(Debug)]
struct Cost {
    took: Time,
    replays: usize,
    messages: usize,
}

/// Thirty bugs break out within a second among 600 hosts, and 40 hosts detect each within 200 ms. All replays
/// share 32 cores. Replays and the hosts' sending take `slowdown` times as long as usual.
fn thirty_bugs(slowdown: u16) -> Cost {
    let mut world = World::start(&genesis(600, HOUR), |_| true);
    world.cores = vec![Time::ZERO; 32];
    world.relay_takes = ms(slowdown.into());
    let hosts = world.ordinary();
    for now in 0..1200u16 {
        for bug in (1..=30).filter(|bug| (0..200).step_by(5).any(|at| (bug - 1) * 33 + at == now)) {
            let host = hosts[Digest::of("detector", &(bug, now)).word(0) as usize % hosts.len()];
            world.detect(host, input(bug, 2 * slowdown, 1000 + usize::from(now)));
        }
        world.run(ms(1));
    }
    let took = world.wait(ms(30_000), |world| (1..=30).all(|bug| world.enforces(hosts[0], bug)));
    world.run(ms(2000));
    Cost { took: ms(1200) + took, replays: world.replays, messages: world.sent.values().sum() }
}

#[test]
fn thirty_storms_cost_hardly_more_replays_on_slow_hosts() {
    let [usual, slow, slowest] = [1, 4, 16].map(thirty_bugs);
    println!("{usual:?}\n{slow:?}\n{slowest:?}");
    // For each bug, one submitter in each datacenter has 17 witnesses and 5 aggregators. Then each member replays it.
    assert!(slow.replays <= 30 * (12 * (17 + 5) + 31), "{usual:?}, {slow:?}");
    assert!(slowest.replays * 4 <= usual.replays * 5, "{usual:?}, {slowest:?}");
    // Once its deadline is near, each detector must claim its bug, in case its aggregators lied.
    assert!(slow.messages <= 4 * usual.messages && slow.took <= ms(3000), "{usual:?}, {slow:?}");
    let per_second = |it: &Cost| it.messages as f64 / it.took.as_secs_f64();
    assert!(per_second(&slowest) <= per_second(&usual), "{usual:?}, {slowest:?}");
}

/// Half of the committee is cut off, so nothing is confirmed, and the other half soon says that it is busy.
/// The budget for retries alone allows 2,000 claims in the last ten seconds.
#[test]
fn a_host_that_the_members_refuse_sends_fewer_claims_than_its_budget_allows() {
    let chain = genesis(120, HOUR);
    let mut world = World::start(&chain, |_| true);
    world.cut_off.extend(chain.committee().hosts().take(16));
    let host = world.ordinary()[0];
    (1..=100).for_each(|bug| world.detect(host, input(bug, 1, 60_000)));
    world.run(ms(5000));
    world.sent.clear();
    world.run(ms(10_000));
    assert!((31..=1300).contains(&world.sent["Claim"]), "{:?}", world.sent);
}

/// Eight hosts detect `per_second` new bugs in all for four seconds, and each replay takes 50 ms. Returns how many
/// were confirmed in the last three of those seconds, and how many detections were answered as busy.
fn offered(per_second: u16) -> (usize, usize) {
    let mut world = World::start(&genesis(360, HOUR), |_| true);
    let hosts = Vec::from_iter(world.ordinary().into_iter().step_by(40).take(8));
    let confirmed =
        |world: &World| (1..=4 * per_second).filter(|&bug| world.enforces(hosts[0], bug)).count();
    let mut early = 0;
    for (bug, &host) in (1..=4 * per_second).zip(hosts.iter().cycle()) {
        world.detect(host, input(bug, 50, 1000));
        world.run(ms(1000) / per_second.into());
        if bug == per_second {
            early = confirmed(&world);
        }
    }
    (confirmed(&world) - early, world.busy_replies)
}

#[test]
fn ten_times_the_capacity_is_answered_busy_and_costs_no_goodput() {
    let runs = [20, 40, 80, 400].map(offered);
    println!("{runs:?}");
    let peak = runs.iter().map(|run| run.0).max().unwrap();
    let [(_, calm_busy), .., (goodput, busy)] = runs;
    assert!(goodput * 10 >= peak * 9, "{runs:?}");
    assert!(calm_busy == 0 && busy >= 800, "{runs:?}");
}
