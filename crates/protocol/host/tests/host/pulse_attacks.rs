//! Liars that record true pulses, and hand them out when that does the most harm.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use cordon_host::Message::Gossip;
use cordon_host::gossip::{self, Answer, Beat, Pulse};
use cordon_ledger::*;

use crate::known_bugs::world::*;

/// What the liars have learned, which they all share.
#[derive(Default)]
pub struct Recorded {
    /// The true pulses, by their slots.
    pub pulses: BTreeMap<u64, Pulse>,
    /// The clocks in correct members' answers and beats.
    clocks: Vec<u64>,
}

/// Records what the liars get, and then calls `then` with the liar, the sender and the message.
pub fn record(
    world: &mut World,
    mut then: impl FnMut(&mut World, &Recorded, HostId, HostId, gossip::Message) + 'static,
) -> Rc<RefCell<Recorded>> {
    let shared = Rc::new(RefCell::new(Recorded::default()));
    let recorded = shared.clone();
    world.liars = Some(Box::new(move |world, liar, from, message| {
        let (Gossip(message), mut recorded) = (message, recorded.borrow_mut()) else { return };
        match &message {
            gossip::Message::Pulse(it) => {
                recorded.pulses.entry(it.clock() / 500).or_insert_with(|| it.clone());
            }
            gossip::Message::Answer(answer) => recorded.clocks.extend(answer.clock),
            gossip::Message::Beat(_, beat) => recorded.clocks.push(beat.clock),
            _ => {}
        }
        then(world, &recorded, liar, from, message)
    }));
    shared
}

/// A fleet whose only correct hosts are 2f+1 members and `correct` others. Also returns the traitors.
pub fn surrounded(hosts: u32, correct: usize) -> (World, Vec<HostId>) {
    let chain = genesis(hosts, HOUR);
    let traitors = Vec::from_iter(chain.committee().hosts().take(10));
    let ordinary = chain.fleet().hosts().filter(|&it| !chain.committee().has(it));
    let victims = Vec::from_iter(ordinary.step_by(hosts as usize / correct - 2).take(correct));
    let is_correct = |it| victims.contains(&it) || chain.committee().has(it);
    (World::start(&chain, |it| is_correct(it) && !traitors.contains(&it)), traitors)
}

fn members(world: &World) -> Vec<HostId> {
    let ordinary = world.ordinary();
    world.hosts.keys().copied().filter(|it| !ordinary.contains(it)).collect()
}

/// A host that took this clock, with the traitors' answers, would stay ready on the recorded pulses that follow it.
#[test]
fn a_recorded_pulse_does_not_set_back_the_clock_of_a_member_that_has_restarted() {
    let chain = genesis(60, HOUR);
    let traitor = chain.committee().hosts().next().unwrap();
    let mut world = World::start(&chain, |it| it != traitor);
    let recorded = record(&mut world, |_, _, _, _, _| {});
    world.run(ms(30_000));
    let (member, old) = (members(&world)[0], recorded.borrow().pulses[&10].clone());
    for phase in 0..10 {
        world.start_host(member);
        recorded.borrow_mut().clocks.clear();
        for nonce in 0..205 {
            let (height, sequence, rank) = Default::default();
            let poll = gossip::Message::WantPulse { nonce, height, sequence, rank };
            for message in [gossip::Message::Pulse(old.clone()), poll] {
                world.send(traitor, member, Time::ZERO, Gossip(message));
            }
            world.run(ms(10));
        }
        let least = recorded.borrow().clocks.iter().copied().min();
        assert!(least > Some(29_000), "phase {phase}: a member told the clock {least:?}");
    }
}

#[test]
fn traitors_cannot_set_back_the_clock_of_a_committee_that_has_restarted() {
    let (mut world, traitors) = surrounded(200, 11);
    let (recorded, members) = (record(&mut world, |_, _, _, _, _| {}), members(&world));
    while recorded.borrow().clocks.last() < Some(&30_500) {
        world.run(ms(10));
    }
    // No beat of this slot is still on its way when they restart.
    world.run(ms(200));
    recorded.borrow_mut().clocks.clear();
    members.iter().for_each(|&member| world.start_host(member));
    for step in 0..100 {
        let (clock, height) = (5000 + 100 * step, Height(0));
        let beat = Beat { clock, height, number: 0, lag: 0, seal: Seal::default() };
        for (&traitor, &member) in traitors.iter().flat_map(|it| [it; 21].into_iter().zip(&members))
        {
            world.send(traitor, member, Time::ZERO, Gossip(gossip::Message::Beat(Epoch(0), beat)));
        }
        world.run(ms(100));
    }
    let least = recorded.borrow().clocks.iter().copied().min();
    assert!(least > Some(30_000), "a member told the clock {least:?}");
    assert!(world.hosts.values().all(|host| host.not_ready_because().is_none()));
}

/// The liars answer each poll with the oldest pulse that the host lacks, and so always seem to be of help.
#[test]
fn liars_with_a_store_of_old_pulses_cannot_keep_a_host_from_the_members() {
    let (mut world, _) = surrounded(4000, 20);
    let is_alone =
        |it: &HostId| world.hosts[it].overlay().peers().all(|it| !world.hosts.contains_key(&it));
    let victim = world.ordinary().into_iter().rfind(is_alone).unwrap();
    let mut polls = 0;
    record(&mut world, move |world, recorded, liar, from, message| {
        let gossip::Message::WantPulse { nonce, height, sequence, rank } = message else { return };
        polls += u32::from(from == victim && !world.cut_off.is_empty());
        if from == victim && polls > 100 {
            let pulse = recorded.pulses.range(rank / 2..).next().map(|(_, it)| it.clone());
            let answer = Answer { nonce, height, sequence, clock: None, pulse };
            world.send(liar, victim, Time::ZERO, Gossip(gossip::Message::Answer(answer)));
        }
    });
    world.run(ms(5000));
    let chain = world.hosts[&victim].chain().clone();
    let reached = chain.fleet().hosts().filter(|it| !world.hosts.contains_key(it));
    // The liars outside the cut go on recording.
    let (recorder, overlay) = (members(&world)[0], |it| world.hosts[&it].overlay().near().to_vec());
    let outside = overlay(recorder);
    world.cut_off = reached.filter(|it| !outside.contains(it)).chain([victim]).collect();
    world.run(ms(40_000));
    world.outbreak(&input(1, 1, 100));
    world.run(ms(3000));
    assert!(world.enforces(recorder, 1) && !world.enforces(victim, 1), "the control");
    world.cut_off.clear();
    let took = world.wait(ms(30_000), |world| world.enforces(victim, 1));
    assert!(took <= ms(5000), "it caught up after {took:?}");
}

#[test]
fn a_host_that_polls_without_end_draws_each_pulse_once() {
    let (mut world, traitors) = surrounded(200, 11);
    let (member, drawn) = (members(&world)[0], Rc::new(RefCell::new(Vec::new())));
    let ranks = drawn.clone();
    record(&mut world, move |_, _, _, _, message| {
        if let gossip::Message::Answer(Answer { pulse: Some(pulse), .. }) = message {
            ranks.borrow_mut().push(pulse.rank());
        }
    });
    world.run(ms(3000));
    for nonce in 0..2000 {
        let (height, sequence, rank) = Default::default();
        let poll = gossip::Message::WantPulse { nonce, height, sequence, rank };
        world.send(traitors[0], member, Time::ZERO, Gossip(poll));
        world.run(ms(1));
    }
    assert!((4..=5).contains(&drawn.borrow().len()), "{}", drawn.borrow().len());
}
