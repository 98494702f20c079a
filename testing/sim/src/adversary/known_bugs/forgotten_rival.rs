//! Two certificates have one number. A member that sealed both loses its disk, and learns only of the shorter.
//! Another member turns traitor only once the first says that it is whole.

use cordon_host::{Input, Message, committee, gossip};
use cordon_ledger::{Certificate, Confirmation, Height, HostId, Sequence, Time};

use crate::adversary::padded_leaders::feed;
use crate::{Loss, NetworkConditions, Plan, Verdict, World, ms, sandbox};

fn first_list(bugs: &[u32]) -> Confirmation {
    let signatures = bugs.iter().map(|&bug| sandbox::signature(bug)).collect();
    Confirmation { sequence: Sequence::default().next(), height: Height(0), signatures }
}

fn deliver(world: &mut World, from: HostId, to: &[HostId], message: Message) -> Verdict {
    for &host in to {
        world.post(world.home(host), Time::ZERO, Input::Message { from, message: message.clone() });
    }
    world.run_for(ms(200))
}

/// Delivers a list that `from` has sent, and that the network lost.
fn deliver_list(world: &mut World, from: HostId, to: &[HostId], bugs: &[u32]) -> Verdict {
    let list = first_list(bugs);
    let seal = world.checker.confirmations.proposed[&list.digest(world.chain())].seals[&from];
    deliver(world, from, to, Message::Committee(committee::Message::Confirm { list, seal }))
}

/// Delivers the certificate that `from` makes if it gets the seals that members have sent for this list.
fn deliver_certificate(world: &mut World, from: HostId, to: &[HostId], bugs: &[u32]) -> Verdict {
    let (confirmation, committee) = (first_list(bugs), world.chain().committee());
    let sent = &world.checker.confirmations.proposed[&confirmation.digest(world.chain())].seals;
    let seats = committee.seats().zip(committee.hosts());
    let quorum = committee.gather(seats.filter_map(|(seat, host)| Some((seat, *sent.get(&host)?))));
    let certificate = Certificate { confirmation, quorum: quorum.expect("a quorum sealed it") };
    deliver(world, from, to, Message::Gossip(gossip::Message::Certificate(certificate)))
}

/// One host takes a certificate for bugs 1 and 2. The members take the one for the bugs `taken`.
fn wipe_and_then_corrupt(taken: &[u32]) -> Verdict {
    let mut world = World::new(Plan::new(4, 0));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let ([a, b, c, d], host) = (world.members().try_into().unwrap(), world.ordinary()[0]);
    world.stop_ordering();
    world.hosts().into_iter().for_each(|host| world.isolate(&[host]));
    for bugs in [[2, 1, 1, 1], [1, 2, 2, 1]] {
        for (member, bug) in [a, b, c, d].into_iter().zip(bugs) {
            feed(&mut world, member, Time::ZERO, bug, 8);
        }
        world.run_for(ms(200))?;
    }
    deliver_list(&mut world, b, &[a], &[1])?;
    deliver_list(&mut world, a, &[b, c], &[1, 2])?;
    deliver_certificate(&mut world, a, &[host], &[1, 2])?;
    deliver_certificate(&mut world, d, &[a, c, d], taken)?;
    assert!(world.enforces(host, 2), "the set-up");

    world.lose_disk(b, Loss::Empty, false);
    world.heal();
    world.isolate(&[host]);
    let lossy = NetworkConditions { loses_candidate: Some(2), ..NetworkConditions::default() };
    world.set_network_conditions(NetworkConditions { blind_spots: 1.0, ..lossy });
    world.start(b)?;
    world.expect("it is ready", ms(5000), |world| world.is_ready(b))?;
    // Bug 1 can now be ordered. Copies of bug 2 get through only if the member waits for one.
    world.set_network_conditions(lossy);
    world.run_for(ms(20_000))?;
    if !world.is_whole_member(b) {
        world.set_network_conditions(NetworkConditions::default());
        world.expect("it is whole", ms(20_000), |world| world.is_whole_member(b))?;
    }

    assert_eq!(world.faults_to_spare(), 1, "no member counts among the f");
    world.corrupt(c);
    [a, b, d].into_iter().for_each(|member| _ = feed(&mut world, member, Time::ZERO, 3, 8));
    world.run_for(ms(5000))
}

#[test]
#[should_panic(expected = "committee-19: a later certificate lacks a confirmed signature")]
fn a_wiped_member_is_not_whole_without_the_signatures_of_a_rival_that_it_sealed() {
    wipe_and_then_corrupt(&[1, 2]).expect("the control");
    if let Err(broken) = wipe_and_then_corrupt(&[1]) {
        assert!(format!("{broken:?}").contains("has bug 2, and"), "{broken:?}");
        panic!("committee-19: a later certificate lacks a confirmed signature: {broken:?}");
    }
}
