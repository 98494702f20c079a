//! What hash chains save, and what liars and older hosts can make of them.

use cordon_host::Message::Gossip;
use cordon_host::gossip::Message::{HashedBeat, HashedPulse};
use cordon_host::gossip::{Beat, ChainEnds, Proof, Pulse};
use cordon_ledger::*;

use crate::known_bugs::world::*;
use crate::pulse_attacks::record;

/// How many seals the average ordinary host checks while `happens` runs.
fn seals_checked(world: &mut World, happens: impl FnOnce(&mut World)) -> usize {
    world.seals_checked.clear();
    happens(world);
    let ordinary = world.ordinary();
    ordinary.iter().map(|it| world.seals_checked[it]).sum::<usize>() / ordinary.len()
}

fn are_all_ready(world: &World) -> bool {
    world.hosts.values().all(|host| host.not_ready_because().is_none())
}

#[test]
fn an_idle_host_checks_under_one_seal_a_second_and_lone_signatures_add_only_their_own() {
    let mut world = World::start(&genesis(400, HOUR), |_| true);
    world.outbreak(&input(1, 1, 100));
    world.run(ms(3000));
    let idle = seals_checked(&mut world, |world| world.run(ms(32_000)));
    assert!(idle <= 20, "{idle}");
    let with_bugs = seals_checked(&mut world, |world| {
        for bug in 2..10 {
            world.detect(world.ordinary()[0], input(bug, 1, 100));
            world.run(ms(1560));
        }
    });
    // Each block has 21 seals, and the chains are renewed once or twice.
    assert!((8 * 21..=8 * 21 + 40).contains(&with_bugs), "{with_bugs}");
    assert!(are_all_ready(&world));
}

#[test]
fn a_host_that_has_missed_the_ends_gets_them_from_its_parent_within_the_slot() {
    let mut world = World::start(&genesis(400, HOUR), |_| true);
    world.run(ms(5200));
    let parent = |it: &HostId| world.hosts[it].overlay().parent;
    let is_leaf = |it: &HostId| parent(it).is_some_and(|it| world.ordinary().contains(&it));
    let leaf = world.ordinary().into_iter().rfind(is_leaf).unwrap();
    world.start_host(leaf);
    world.run(ms(3000));
    world.received.clear();
    world.seals_checked.clear();
    world.run(ms(6000));
    assert!(are_all_ready(&world));
    assert_eq!(world.received[&leaf], 12, "it gets only its parent's pulses");
    assert!(world.seals_checked[&leaf] <= 2, "{}", world.seals_checked[&leaf]);
}

/// Each member gets other ends from each traitor in each slot, with a true seal and a true preimage.
#[test]
fn traitors_whose_ends_differ_for_each_member_cost_seals_and_no_time() {
    let chain = genesis(400, HOUR);
    let traitors = Vec::from_iter(chain.committee().hosts().take(10));
    let mut world = World::start(&chain, |it| !traitors.contains(&it));
    let mut newest = 0;
    record(&mut world, move |world, _, _, _, message| {
        let HashedBeat(epoch, beat, ends) = message else { return };
        if std::mem::replace(&mut newest, beat.clock) == beat.clock {
            return;
        }
        let members = chain.committee().hosts();
        for (member, &traitor) in members.flat_map(|it| traitors.iter().map(move |by| (it, by))) {
            let (preimage, first_slot) = ([member.0 as u8; 16], beat.clock / 500);
            let end = Digest::of("cordon hash chain", &(first_slot, preimage)).0.as_chunks().0[0];
            let (height, number) = (beat.height, beat.number);
            let own = ChainEnds { first_slot, height, number, ends: [end; 16], ..*ends };
            let sealed = cordon_host::gossip::Message::Beat(epoch, beat.with(ends.seal));
            for message in [HashedBeat(epoch, beat.with(preimage), own.into()), sealed] {
                world.send(traitor, member, Time::ZERO, Gossip(message));
            }
        }
    });
    world.run(ms(3000));
    let checked = seals_checked(&mut world, |world| {
        assert_eq!(world.wait(ms(10_000), |it| !are_all_ready(it)), ms(10_000));
    });
    assert!((40..=22 * 10).contains(&checked), "{checked}");
    assert!(world.hosts.values().all(|host| host.status().forged_blocks == 0));
}

/// One liar is the only host that the victim hears. It has true pulses from before the news.
#[test]
fn a_hashed_pulse_that_is_altered_in_any_way_renews_no_lease() {
    let spoilers: [fn(&mut Beat<Proof>); 5] = [
        |_| {},
        |beat| beat.clock += 500,
        |beat| beat.clock += 499,
        |beat| beat.lag = 0,
        |beat| beat.seal = Proof::Preimage([0; 16]),
    ];
    let renews = spoilers.map(|spoil| {
        let chain = genesis(60, HOUR);
        let liar = chain.committee().hosts().next().unwrap();
        let mut world = World::start(&chain, |it| it != liar);
        let victim = world.ordinary()[0];
        world.run(ms(3200));
        world.sockets.insert(victim, Vec::new());
        world.run(ms(500));
        let lease = |world: &World| world.hosts[&victim].lease().current_until;
        let (before, sent) = (lease(&world), world.sockets.insert(victim, Vec::new()).unwrap());
        for (_, message) in sent {
            let Gossip(HashedPulse(mut pulse, ends)) = message else { continue };
            let Pulse { beats, .. } = &mut pulse;
            beats.iter_mut().for_each(|(_, beat)| spoil(beat));
            let message = Gossip(HashedPulse(pulse, ends));
            world.step(victim, cordon_host::Input::Message { from: liar, message });
        }
        world.run(ms(10));
        lease(&world) > before
    });
    assert_eq!(renews, [true, false, false, false, false]);
}

/// The upgrade has reached five datacenters and half of the sixth.
#[test]
fn hosts_that_read_no_hashed_pulse_stay_ready_and_log_a_signature_in_time() {
    let mut world = World::switch_on(&genesis(1200, HOUR), |_| true);
    world.released = (500..1200).filter(|id| id % 2 == 0 || *id >= 600).map(HostId).collect();
    world.run(ms(8000));
    assert_eq!(world.wait(ms(6000), |it| !are_all_ready(it)), ms(6000));
    assert!(world.outbreak(&input(1, 1, 100)) <= ms(1000));
    let has_logged = |host: &cordon_host::Host| host.chain().ordered_in(signature(1)).is_some();
    assert!(world.wait(ms(5000), |it| it.hosts.values().all(has_logged)) <= ms(1000));
}

/// A new branch holds the certificate back from its old leaves too.
#[test]
fn hosts_that_read_no_voucher_enforce_a_lone_signature_within_a_slot() {
    let chain = genesis(1200, HOUR);
    let mut world = World::switch_on(&chain, |_| true);
    let is_old = |id: &u32| id.is_multiple_of(2) || *id >= 600;
    let ordinary = |it: &HostId| !chain.committee().has(*it);
    world.released = (500..1200).filter(is_old).map(HostId).filter(ordinary).collect();
    world.run(ms(8000));
    assert!(world.outbreak(&input(1, 1, 100)) <= ms(1000));
    let took = world.wait(ms(2000), |it| it.hosts.keys().all(|&host| it.enforces(host, 1)));
    assert!(took <= ms(600), "{took:?}");
}
