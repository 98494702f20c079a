//! An input whose build is retired is replayed on the builds that are left, and the log may move on meanwhile.

use cordon_host::{Detection, LoggedBlock, Record, RequestId, committee, intake};

use super::*;

/// Adds the build with this number, retires the one before, and returns the two blocks.
fn upgrade(chain: &mut Chain, build: u8) -> [Block; 2] {
    let module = Module { name: "toy".into(), digest: Digest([build; 32]), bytes: 1 };
    let retire = Command::RetireBuilds([BuildId(u32::from(build) - 1)].into());
    [Command::AddBuild { module, moved: Vec::new(), is_newest: true }, retire].map(|next| {
        let entry = command(chain, next, Time::MAX);
        certify(chain, &[entry])
    })
}

#[test]
fn a_second_upgrade_between_two_replays_of_an_input_loses_none_of_its_bugs() {
    let bugs = vec![[1; 16], [2; 16]];
    let (mut chain, mut disk) = (genesis_chain(), Recovery::new(genesis_chain()));
    disk.add(Record::Detection(
        Height(0),
        Detection { build: BuildId(0), bugs, input: vec![1].into(), has_reads: false },
    ));
    let (first, mut saved_log) = (upgrade(&mut chain, 1), genesis_chain());
    for block in first.chunks(1) {
        let certified = saved_log.certify(block).unwrap().remove(0);
        disk.add(Record::Block(LoggedBlock::new(&saved_log.install(certified), 0)));
    }
    let mut now = Time::ZERO;
    let mut host = Host::new(now, setup(ordinary::<1>()[0], Epoch(0)), disk).unwrap();
    let loaded = |build| Input::Module { digest: Digest([build; 32]), loaded: true };
    step(&mut host, now, loaded(1));
    let (member, nonce) = let_it_ask(&mut host, &mut now);
    let fresh =
        freshness::Message::FreshnessCertificate(freshness_certificate(&chain, nonce, [2; 3]));
    let mut actions = step(&mut host, now, freshness_message(member, fresh));
    assert!(actions.iter().any(|it| matches!(it, Action::Follow { .. })));

    let log = [first, upgrade(&mut chain, 2)].concat();
    actions.extend(step(&mut host, now, first_blocks(member, log)));
    actions.extend(step(&mut host, now, loaded(2)));
    let mut submitted = Vec::new();
    while let Some(action) = actions.pop() {
        // On build 1 the two bugs are called 11 and 12, and on build 2 they are 21 and 22.
        let rename = |origin: &Detection, build: BuildId| {
            origin.bugs.iter().map(|bug| [10 * build.0 as u8 + bug[0] % 10; 16]).collect()
        };
        if let Some(answer) = followed(&action, rename) {
            actions.extend(step(&mut host, now, answer));
        } else if let Action::Save(Record::Detection(_, it)) = action
            && it.build == BuildId(2)
        {
            submitted.extend(it.bugs.iter().map(|bug| bug[0]));
        }
    }
    submitted.sort();
    assert_eq!(submitted, [21, 22]);
}

/// The store would also have had the record of the replay that followed the upgrade.
#[test]
fn a_copy_beside_the_keys_is_not_replayed_again_after_an_upgrade() {
    let is_replayed = |is_in_store| {
        let (mut chain, mut disk) = (genesis_chain(), Recovery::new(genesis_chain()));
        let (signature, input) = (signature(1), vec![1].into());
        let candidate = Candidate { signature, input, reports: Vec::new() };
        let proof = committee::Proof::Candidate(candidate);
        let saved = committee::WalRecord::Proof(Entry::Signature(signature), proof);
        if is_in_store {
            disk.add(Record::WalRecord(Height(1), saved));
        } else {
            disk.note_copy(&Record::WalRecord(Height(1), saved));
        }
        let (log, mut now) = (upgrade(&mut chain, 1), Time::ZERO);
        let mut host = Host::new(now, setup(ordinary::<1>()[0], Epoch(0)), disk).unwrap();
        let (member, nonce) = let_it_ask(&mut host, &mut now);
        let fresh =
            freshness::Message::FreshnessCertificate(freshness_certificate(&chain, nonce, [2; 3]));
        let mut actions = step(&mut host, now, first_blocks(member, log.to_vec()));
        actions.extend(step(&mut host, now, freshness_message(member, fresh)));
        let loaded = Input::Module { digest: Digest([1; 32]), loaded: true };
        actions.extend(step(&mut host, now, loaded));
        actions.extend(step(&mut host, now, Input::Tick));
        assert!(host.is_ready());
        actions.iter().any(|it| matches!(it, Action::Follow { .. }))
    };
    assert_eq!([true, false].map(is_replayed), [true, false]);
}

/// A host can be handed an exploit that the new build withstands, before it detects one that it does not.
#[test]
fn an_upgrade_replays_a_hosts_own_input_though_it_was_submitting_a_peers() {
    let ([me], from) = (ordinary(), HostId::of_operator(0));
    let (mut host, now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
    let (bugs, input) = (vec![signature(1).bug], vec![9].into());
    let message = Message::Intake(intake::Message::Handoff { signature: signature(1), input });
    for action in step(&mut host, now, Input::Message { from, message }) {
        if let Action::Replay { job, .. } = action {
            step(&mut host, now, Input::Replayed { job, bugs: Some(bugs.clone()) });
        }
    }
    assert!(host.is_submitting());
    let detection = Detection { build: BuildId(0), bugs, input: vec![1].into(), has_reads: false };
    step(
        &mut host,
        now,
        Input::Detected { request_id: RequestId(1), detection, trimmed: None, took: now },
    );

    assert_eq!(replayed_after_an_upgrade(&mut host, now), [1, 9]);
}

#[test]
fn an_upgrade_replays_the_whole_input_of_a_detection_that_was_trimmed() {
    let [me] = ordinary();
    let (mut host, now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
    let (bugs, trimmed) = (vec![signature(1).bug], Some(vec![2].into()));
    let detection =
        Detection { build: BuildId(0), bugs, input: vec![1, 2].into(), has_reads: false };
    step(
        &mut host,
        now,
        Input::Detected { request_id: RequestId(1), detection, trimmed, took: now },
    );
    assert_eq!(replayed_after_an_upgrade(&mut host, now), [1, 2], "outside-22");
}

/// The first byte of each input that the host replays on the new build.
fn replayed_after_an_upgrade(host: &mut Host, now: Time) -> Vec<u8> {
    let log = upgrade(&mut genesis_chain(), 1).to_vec();
    let mut actions = step(host, now, first_blocks(members::<1>()[0], log));
    actions.extend(step(host, now, Input::Module { digest: Digest([1; 32]), loaded: true }));
    let mut replayed = Vec::new();
    while let Some(action) = actions.pop() {
        if let Action::Follow { origin, .. } = &action {
            replayed.push(origin.input[0]);
            actions.extend(step(host, now, followed(&action, |_, _| Vec::new()).unwrap()));
        }
    }
    replayed.sort();
    replayed
}
