//! What hosts send and how often they wake when hundreds of them share a slow core.

use cordon_ledger::*;

use crate::known_bugs::world::*;

/// The messages and the turns of the average host on a crowded core, and when the last enforced the last bug.
#[derive(Debug)]
struct Cost {
    messages: f64,
    turns: f64,
    last: Time,
}

/// 333 hosts of a datacenter of 500 share a core for 9 s, in which there are three lone signatures.
fn cost(turn_micros: u64, percent_down: u64) -> Cost {
    let chain = genesis(6000, HOUR);
    let is_near = |it: HostId| chain.committee().has(it) || it.0 < 500;
    let mut world = World::start(&chain, |it| is_near(it) && !lies(&chain, it, percent_down));
    let (crowded, others): (Vec<_>, _) = world.ordinary().into_iter().partition(|it| it.0 >= 167);
    world.run(ms(4000));
    world.received.clear();
    world.crowded.hosts.extend(&crowded);
    world.crowded.turn_takes = Time::from_micros(turn_micros);
    let mut last = Time::ZERO;
    for bug in 1..=3 {
        others.iter().take(11).for_each(|&host| world.detect(host, input(bug, 1, 100)));
        let took = world.wait(ms(3100), |it| crowded.iter().all(|&host| it.enforces(host, bug)));
        last = last.max(took);
        world.run(ms(3100) - took);
    }
    let messages: usize = crowded.iter().map(|host| world.received[host]).sum();
    let [messages, turns] =
        [messages, world.crowded.turns].map(|it| it as f64 / crowded.len() as f64);
    Cost { messages, turns, last }
}

#[test]
fn a_slow_core_makes_no_more_work() {
    for percent_down in [0, 10] {
        for turn_micros in [1, 300, 600, 900, 1200, 2000] {
            println!("{percent_down} {turn_micros} {:.1?}", cost(turn_micros, percent_down));
        }
    }
}
