//! A member seals a list that no other member has sealed, and loses its disk. Others seal that list only
//! after it has recovered, and then lose their disks too.

use cordon_ledger::{Height, HostId};

use crate::adversary::forgotten_rival::{deliver_certificate, wipe_two_signers};
use crate::adversary::padded_leaders::pool;
use crate::{Broken, Loss, NetworkConditions, Plan, Verdict, World, ms, sandbox};

#[test]
fn a_seal_from_before_a_lost_disk_makes_no_certificate_that_later_ones_leave_out() {
    assert!(wipe_two_signers(true).unwrap(), "the control");
    let has_it = wipe_two_signers(false).unwrap();
    assert!(has_it, "committee-21: a later certificate lacks a confirmed signature");
}

fn ready_world(seed: u64) -> Result<(World, [HostId; 4]), Broken> {
    let mut world = World::new(Plan::new(4, seed));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let members = world.members().try_into().unwrap();
    Ok((world, members))
}

fn is_certifiable(world: &World, bug: u32) -> bool {
    world.checker.confirmations.certifiable.contains_key(&sandbox::signature(bug))
}

/// Whether the member has taken its seat, and has all that the others have named.
fn may_seal(world: &World, member: HostId) -> bool {
    let status = world.host(member).expect("it has started").status();
    status.round.is_some() && !status.presence.copying
}

/// Each of `signers` seals a list with `bug`, which reaches nobody.
fn seal_apart(world: &mut World, signers: &[HostId], bug: u32) -> Verdict {
    world.stop_ordering();
    world.hosts().into_iter().for_each(|host| world.isolate(&[host]));
    signers.iter().for_each(|&member| pool(world, member, bug));
    world.run_for(ms(200))
}

/// Three members in turn seal bug 1 alone, lose their disks and recover. No copy of the candidate gets
/// through the network meanwhile.
#[test]
fn three_signers_that_are_wiped_in_turn_keep_the_signature() -> Verdict {
    for (seed, loss) in (0..12).zip([Loss::Empty, Loss::Old, Loss::Corrupt].into_iter().cycle()) {
        let (mut world, [a, b, c, d]) = ready_world(seed)?;
        let lossy = NetworkConditions { loses_candidate: Some(1), ..NetworkConditions::default() };
        for signer in [b, c, a] {
            seal_apart(&mut world, &[signer], 1)?;
            world.lose_disk(signer, loss, false);
            world.heal();
            world.set_network_conditions(NetworkConditions { blind_spots: 1.0, ..lossy });
            world.start(signer)?;
            world.expect("it may seal", ms(5000), |world| may_seal(world, signer))?;
        }
        assert!(is_certifiable(&world, 1), "the set-up");

        world.stop_ordering();
        for bug in [2, 3] {
            [a, b, c, d].into_iter().for_each(|it| pool(&mut world, it, bug));
            world.expect("enforced", ms(5000), |world| world.all_have_certificate(bug))?;
        }
        assert!(world.all_enforce(1), "seed {seed}: hosts lack a confirmed signature");
    }
    Ok(())
}

/// No detector has the input, so the log can get it only from beside the keys.
#[test]
fn a_confirmed_signature_is_ordered_after_every_member_has_lost_its_disk_at_once() -> Verdict {
    let (mut world, members) = ready_world(0)?;
    seal_apart(&mut world, &members[..3], 1)?;
    assert!(is_certifiable(&world, 1), "the set-up");
    members.into_iter().for_each(|member| world.lose_disk(member, Loss::Empty, false));
    world.heal();
    world.set_network_conditions(NetworkConditions::default());
    members.into_iter().try_for_each(|member| world.start(member))?;
    world.expect("ordered", ms(10_000), |world| world.ordered_at(1).is_some())
}

/// The first loss is of a candidate that no other host has. The second comes once that is in the log.
#[test]
fn a_wiped_signer_recovers_in_an_idle_fleet() -> Verdict {
    let (mut world, [_, signer, ..]) = ready_world(0)?;
    seal_apart(&mut world, &[signer], 1)?;
    for _ in 0..2 {
        world.lose_disk(signer, Loss::Empty, false);
        world.heal();
        world.set_network_conditions(NetworkConditions::default());
        world.start(signer)?;
        world.expect("it is whole", ms(2000), |world| world.is_whole_member(signer))?;
        world.run_for(ms(10_000))?;
        assert!(world.is_certified(1) && world.all_have(Height(1)) && world.log().len() == 1);
    }
    Ok(())
}

/// Its old seal on the second list could complete a certificate that lacks what it adds to the first.
#[test]
fn a_wiped_member_does_not_go_back_to_a_number_that_only_it_had_passed() -> Verdict {
    let (mut world, [a, b, c, _]) = ready_world(0)?;
    seal_apart(&mut world, &[a, b, c], 1)?;
    deliver_certificate(&mut world, a, &[b], &[1])?;
    seal_apart(&mut world, &[b], 2)?;
    let numbers_sealed_with = |world: &World, bug| {
        let mut lists = Vec::from_iter(world.checker.confirmations.proposed.values());
        lists.retain(|it| it.seals.contains_key(&b) && it.list.contains(sandbox::signature(bug)));
        Vec::from_iter(lists.iter().map(|it| it.list.sequence.number))
    };
    assert!(numbers_sealed_with(&world, 1).contains(&2), "the set-up");

    world.lose_disk(b, Loss::Empty, false);
    world.heal();
    let lossy = NetworkConditions { loses_candidate: Some(1), ..NetworkConditions::default() };
    world.set_network_conditions(NetworkConditions { blind_spots: 1.0, ..lossy });
    world.isolate(&[c]);
    world.start(b)?;
    world.expect("it may seal", ms(5000), |world| may_seal(world, b))?;
    world.run_for(ms(1000))?;
    assert_eq!(numbers_sealed_with(&world, 2), [2]);
    Ok(())
}
