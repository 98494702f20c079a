//! What hosts send and how often they wake when hundreds of them share a slow core.

use cordon_host::{Input, Message, gossip};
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

/// On the slow core, one turn for each host takes longer than a slot.
#[test]
fn a_slow_core_makes_no_more_work_even_with_a_tenth_of_the_hosts_down() {
    let [quick, slow] = [1, 2000].map(|turn_micros| cost(turn_micros, 10));
    assert!(
        slow.messages <= quick.messages + 1.0 && slow.turns <= quick.turns,
        "{quick:?}, {slow:?}"
    );
    assert!(quick.messages <= 40.0, "{quick:?}");
    assert!(slow.last <= ms(2000), "{slow:?}");
}

/// A leaf reads nothing during three lone signatures, and then all of it in one turn. `spoil` may alter each message.
/// Returns how many seals it then checks, and how many blocks it has.
fn backlog(spoil: impl Fn(&mut gossip::Message)) -> (usize, u64) {
    let mut world = World::start(&genesis(400, HOUR), |_| true);
    world.run(ms(3000));
    let parent = |it: &HostId| world.hosts[it].overlay().parent;
    let is_leaf = |it: &HostId| parent(it).is_some_and(|it| world.ordinary().contains(&it));
    let leaf = world.ordinary().into_iter().rfind(is_leaf).unwrap();
    world.stalled = ([leaf].into(), world.now() + ms(10_000));
    world.sockets.insert(leaf, Vec::new());
    for bug in 1..=3 {
        world.detect(world.ordinary()[0], input(bug, 1, 100));
        world.run(ms(1000));
    }
    world.seals_checked.clear();
    for (from, mut message) in world.sockets.remove(&leaf).unwrap() {
        if let Message::Gossip(message) = &mut message {
            spoil(message);
        }
        world.step(leaf, Input::Message { from, message });
    }
    world.step(leaf, Input::Tick);
    (world.seals_checked[&leaf], world.hosts[&leaf].chain().height().0)
}

#[test]
fn a_host_that_is_behind_checks_its_blocks_under_the_seals_of_the_last() {
    assert_eq!(backlog(|_| ()), (21, 3));
    let without_a_quorum = backlog(|message| {
        if let gossip::Message::Blocks { first: Height(3), blocks, .. } = message {
            blocks[0].certificate.signers = 1;
        }
    });
    assert_eq!(without_a_quorum.1, 0, "nothing is installed on a false last block");
}
