//! When a member asks the whole fleet for the log, and when it stops. Most ordinary hosts are silent here,
//! so no survey can be completed.

use cordon_host::{LoggedBlock, Record, Waiting};

use super::*;

/// Answers some calls. The hosts in `up` say that they have as much of the log as `host`, and those in
/// `lost` that they have lost data too.
fn hear(host: &mut Host, now: &mut Time, up: &[HostId], lost: &[HostId]) -> Vec<Action> {
    let (height, mut all) = (host.chain().height(), Vec::new());
    let says = |from| {
        let presence = Presence { height, lost: lost.contains(&from), ..Presence::default() };
        up.contains(&from).then_some(presence)
    };
    for _ in 0..4 {
        *now += Time::from_secs(5);
        let actions = step(host, *now, Input::Tick);
        all.extend(answer(host, *now, actions, says));
    }
    all
}

/// The committee of `chain` and three other hosts, which are fewer than two thirds of the fleet.
fn a_minority(chain: &Chain) -> Vec<HostId> {
    let others = chain.fleet().hosts().filter(|&host| !chain.committee().has(host));
    chain.committee().hosts().chain(others.take(3)).collect()
}

fn disk_after(actions: &[Action]) -> Recovery {
    let mut disk = Recovery::new(genesis_chain());
    for action in actions {
        match action {
            Action::Save(record) => disk.add(record.clone()),
            Action::Install(new) => disk.add(Record::Block(LoggedBlock::new(new, 0))),
            _ => {}
        }
    }
    disk
}

#[test]
fn a_survey_ends_if_the_members_lost_their_disks_one_after_the_other() {
    let ([me, first, second], up) = (members(), a_minority(&genesis_chain()));
    let (mut host, mut now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
    hear(&mut host, &mut now, &[first], &[first]);
    // The first has recovered by now, but its last answer does not say so.
    hear(&mut host, &mut now, &[second], &[second]);
    hear(&mut host, &mut now, &up, &[first, second]);
    assert_eq!(host.status().waiting, Some(Waiting::Survey), "the control");
    hear(&mut host, &mut now, &up, &[second]);
    assert!(host.status().round.is_some(), "{:?}", host.status().waiting);
}

/// A wiped member reads the log from its start, so it meets the first committee before its own.
#[test]
fn a_retired_liar_cannot_keep_a_wiped_member_in_a_survey() {
    let mut later = genesis_chain();
    let blocks = rotate(&mut later, |host| term_key(Epoch(1), host).public());
    let me = members::<4>().into_iter().find(|&host| later.committee().has(host)).unwrap();
    let retired = members::<4>().into_iter().find(|&host| !later.committee().has(host)).unwrap();
    let setup = Setup { high_water: Height(2), ..setup(me, Epoch(1)) };
    let (mut host, mut now) = (start_with(genesis_chain(), setup), Time::ZERO);
    hear(&mut host, &mut now, &[retired], &[retired]);
    step(&mut host, now, first_blocks(retired, blocks));
    hear(&mut host, &mut now, &a_minority(&later), &[]);
    assert!(host.status().round.is_some(), "{:?}", host.status().waiting);
}

/// The member's notes are gone with its data, so the only evidence is its seal on a block that it fetches.
#[test]
fn a_restart_does_not_end_a_survey() {
    let ([me, other], up) = (members(), a_minority(&genesis_chain()));
    let (mut host, mut now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    let mut actions = step(&mut host, now, first_blocks(other, vec![block]));
    for _ in 0..3 {
        actions.extend(hear(&mut host, &mut now, &up, &[other]));
        assert_eq!(host.status().waiting, Some(Waiting::Survey));

        host = Host::new(now, setup(me, Epoch(0)), disk_after(&actions)).unwrap();
        let module = Input::Module { digest: Digest::default(), loaded: true };
        actions.extend(step(&mut host, now, module));
    }
}

/// The disk keeps only the first writes of the step in which the member finds its seal.
#[test]
fn a_crash_while_the_block_is_written_does_not_end_a_survey() {
    let ([me, other], up) = (members(), a_minority(&genesis_chain()));
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    let fetched = || first_blocks(other, vec![block.clone()]);
    let actions = step(&mut start(genesis_chain(), me, Epoch(0)), Time::ZERO, fetched());
    for kept in (0..=actions.len()).rev() {
        let (disk, mut now) = (disk_after(&actions[..kept]), Time::ZERO);
        let mut host = Host::new(now, setup(me, Epoch(0)), disk).unwrap();
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
        step(&mut host, now, fetched());
        hear(&mut host, &mut now, &up, &[other]);
        assert_eq!(host.status().waiting, Some(Waiting::Survey), "seeds-8: {kept} actions");
    }
}
