//! A host that has reached a beat has every signature that its member had, as in `testing/models/beats.pml`.

use cordon_host::gossip::Message::{Beat, Certificate, Pulse};

use super::*;
use crate::certificates::certificate;
use crate::known_bugs::world::{HOUR, World, genesis, input, ms};

#[test]
fn a_beat_names_a_certificate_until_the_log_has_all_of_its_signatures() {
    let (mut chain, [me, other]) = (genesis_chain(), members());
    let (mut host, mut now) = seated(genesis_chain(), me);
    attest(&mut host, &mut now);
    let message = Message::Gossip(Certificate(certificate(&chain, 1, &[1, 2])));
    step(&mut host, now, Input::Message { from: other, message });
    step(&mut host, now, Input::Tick);
    let beats = [3, 1, 2].map(|bug| {
        let blocks = vec![certify(&mut chain, &[Entry::Signature(signature(bug))])];
        let page = gossip::Message::Blocks { first: chain.height(), blocks, more: false };
        step(&mut host, now, Input::Message { from: other, message: Message::Gossip(page) });
        now += Time::from_secs(1);
        step(&mut host, now, Input::Tick).into_iter().find_map(|action| match action {
            Action::Send { message: Message::Gossip(Beat(_, it)), .. } => {
                Some((it.height.0, it.number))
            }
            _ => None,
        })
    });
    assert_eq!(beats, [(1, 1), (2, 1), (3, 0)].map(Some));
}

/// The log stalls for longer than a lease after bug 1 is confirmed. Liars then show a host the pulses from just before its
/// block, and the certificate of bug 2, which omits it.
#[test]
fn a_later_certificate_gives_no_lease_without_the_blocks_that_it_leaves_out() {
    let mut world = World::start(&genesis(48, HOUR), |_| true);
    let (detector, victim) = (world.ordinary()[0], world.ordinary()[16]);
    world.run(ms(3000));
    world.sockets.insert(victim, Vec::new());
    world.loses_ballots = true;
    world.detect(detector, input(1, 1, 100));
    world.run(ms(8000));
    world.loses_ballots = false;
    world.wait(ms(10_000), |it| it.hosts[&detector].chain().height() == Height(1));
    world.detect(detector, input(2, 1, 100));
    world.run(ms(500));
    for (from, message) in world.sockets.insert(victim, Vec::new()).unwrap() {
        let is_shown = match &message {
            Message::Gossip(Certificate(it)) => it.confirmation.height == Height(1),
            Message::Gossip(Pulse(it)) => it.beats.iter().all(|(_, it)| it.height == Height(0)),
            _ => false,
        };
        if is_shown {
            world.step(victim, Input::Message { from, message });
        }
    }
    world.run(ms(10));
    assert!(world.enforces(victim, 2) && !world.enforces(victim, 1), "the scene is not set");
    assert!(world.hosts[&victim].not_ready_because().is_some());
}
