//! What hosts send when they get a core only now and then.

use std::collections::BTreeSet;

use cordon_host::{Input, Message, gossip};
use cordon_ledger::*;

use crate::known_bugs::world::*;

const LASTS_MS: u64 = 12_000;

/// 333 hosts of a datacenter of 500 share a machine, while a bug is detected elsewhere every 3 s. Each of them has a core for
/// `runs_ms`, and then waits for a random time of up to `waits_ms`. Returns how many messages the average one sends.
fn sent(runs_ms: u64, waits_ms: u64) -> usize {
    let chain = genesis(6000, HOUR);
    let mut world = World::start(&chain, |it| chain.committee().has(it) || it.0 < 500);
    let (crowded, others): (BTreeSet<_>, _) =
        world.ordinary().into_iter().partition(|it| it.0 >= 167);
    world.run(ms(4000));
    world.late.extend(crowded.iter().map(|&it| (it, Vec::new())));
    world.gossiped.clear();
    let mut turns = Vec::from_iter(crowded.iter().map(|&it| (it, 0)));
    for at in (0..LASTS_MS).step_by(5) {
        if at.is_multiple_of(3000) {
            let bug = (at / 3000) as u16 + 1;
            others.iter().take(11).for_each(|&host| world.detect(host, input(bug, 1, 100)));
        }
        for (host, wakes) in turns.iter_mut().filter(|it| it.1 <= at) {
            world.give_turn(*host);
            if at >= *wakes + runs_ms {
                *wakes = at + Digest::of("wait", &(*host, at)).word(0) % waits_ms;
            }
        }
        world.run(ms(5));
    }
    assert!(crowded.iter().all(|&host| (1..=3).all(|bug| world.enforces(host, bug))));
    let sent = world.gossiped.iter().filter(|((from, _), _)| crowded.contains(from));
    sent.map(|(_, count)| count).sum::<usize>() / crowded.len()
}

#[test]
fn hosts_that_wait_seconds_for_a_core_send_no_more_than_prompt_ones() {
    let (prompt, late) = (sent(LASTS_MS, 1), sent(0, 2000));
    assert!(late <= prompt, "{prompt}, {late}");
}

#[test]
fn a_starved_host_pulls_nothing_that_is_further_on_in_its_socket() {
    let mut world = World::start(&genesis(400, HOUR), |_| true);
    world.run(ms(3000));
    let parent = |it: &HostId| world.hosts[it].overlay().parent;
    let is_leaf = |it: &HostId| parent(it).is_some_and(|it| world.ordinary().contains(&it));
    let leaf = world.ordinary().into_iter().rfind(is_leaf).unwrap();
    world.late.insert(leaf, Vec::new());
    world.run(ms(1500));
    world.give_turn(leaf);
    world.detect(world.ordinary()[0], input(1, 1, 100));
    world.run(ms(1500));
    let from = world.hosts[&leaf].overlay().near()[0];
    let message = Message::Gossip(gossip::Message::have(world.hosts[&from].context()));
    world.late.get_mut(&leaf).unwrap().insert(0, Input::Message { from, message });
    world.give_turn(leaf);
    assert_eq!(world.hosts[&leaf].chain().height(), Height(1));
    assert_eq!(world.gossiped.get(&(leaf, "Pull")), None);
}
