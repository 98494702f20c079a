//! Two certificates have one number. A member that sealed both loses its disk, and learns only of the shorter.
//! Another member turns traitor only once the first says that it is whole.

use cordon_host::{Input, Message, committee, gossip};
use cordon_ledger::{Certificate, Confirmation, Height, HostId, Sequence, Time};

use crate::adversary::padded_leaders::pool;
use crate::{Broken, Loss, NetworkConditions, Plan, Verdict, World, ms, sandbox};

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
    deliver(
        world,
        from,
        to,
        Message::Committee(committee::Message::Confirm { list, seal, unreplayed: Vec::new() }),
    )
}

/// Delivers the certificate that `from` makes if it gets the seals that members have sent for this list.
pub(super) fn deliver_certificate(
    world: &mut World,
    from: HostId,
    to: &[HostId],
    bugs: &[u32],
) -> Verdict {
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
            pool(&mut world, member, bug);
        }
        world.run_for(ms(200))?;
    }
    deliver_list(&mut world, b, &[a], &[1])?;
    deliver_list(&mut world, a, &[b, c], &[1, 2])?;
    deliver_certificate(&mut world, a, &[host], &[1, 2])?;
    deliver_certificate(&mut world, d, &[a, c, d], taken)?;
    assert!(world.enforces(host, 2), "the set-up");

    world.lose_disk(b, Loss::Empty, false);
    world.lose_copies(b);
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
    [a, b, d].into_iter().for_each(|member| pool(&mut world, member, 3));
    world.run_for(ms(5000))
}

#[test]
fn a_wiped_member_is_not_whole_without_the_signatures_of_a_rival_that_it_sealed() -> Verdict {
    wipe_and_then_corrupt(&[1, 2]).expect("the control");
    wipe_and_then_corrupt(&[1])
}

/// Bug 1 is confirmed by a certificate that no member has. Two of its signers lose their disks, the second
/// once the first says that it is whole, and the third signer is then cut off. Unless it `is_sealed_in_time`,
/// the other two seal only after the first has recovered. If it is, they lose the copies beside their keys too, so
/// that they depend on what the others name. Returns whether the second certificate has bug 1.
pub(super) fn wipe_two_signers(is_sealed_in_time: bool) -> Result<bool, Broken> {
    let mut world = World::new(Plan::new(4, 0));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let [a, b, c, d] = world.members().try_into().unwrap();
    let seal_apart = |world: &mut World, signers: &[HostId]| {
        world.stop_ordering();
        world.hosts().into_iter().for_each(|host| world.isolate(&[host]));
        signers.iter().for_each(|&member| pool(world, member, 1));
        world.run_for(ms(200))
    };
    let wipe = |world: &mut World, member, away| {
        world.lose_disk(member, Loss::Empty, false);
        if is_sealed_in_time {
            world.lose_copies(member);
        }
        world.heal();
        world.stop_ordering();
        world.isolate(&[away]);
        world.cut(&[a], &[d]);
        world.start(member)?;
        world.expect("it is whole", ms(5000), |world| world.is_whole_member(member))
    };
    seal_apart(&mut world, &[b, a, c][..if is_sealed_in_time { 3 } else { 1 }])?;
    wipe(&mut world, b, c)?;
    seal_apart(&mut world, &[a, c])?;
    assert!(world.checker.confirmations.certifiable.contains_key(&sandbox::signature(1)));
    wipe(&mut world, c, a)?;
    for bug in [2, 3] {
        [b, c, d].into_iter().for_each(|member| pool(&mut world, member, bug));
        world.expect("confirmed", ms(2000), |world| world.confirmed_at(bug).is_some())?;
    }
    let proposed = world.checker.confirmations.proposed.values();
    let mut second = proposed.filter(|it| it.is_certifiable && it.list.sequence.number == 2);
    Ok(second.next().expect("the set-up").list.contains(sandbox::signature(1)))
}

#[test]
fn signers_that_are_wiped_in_turn_keep_a_signature_whose_certificate_no_member_has() {
    assert!(wipe_two_signers(true).unwrap());
}
