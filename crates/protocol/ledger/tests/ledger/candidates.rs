//! The checks of a candidate's reports and of its replay.

use super::*;

fn candidate(chain: &Chain, reporters: &[u32]) -> Candidate {
    let statement = Statement::Report { signature: signature(1), input: Digest::of_bytes(b"in") };
    let report = |&id| Report {
        host: HostId(id),
        seal: key(HostId(id)).seal(chain.fleet().id(), &statement),
    };
    Candidate {
        signature: signature(1),
        input: "in".into(),
        reports: reporters.iter().map(report).collect(),
    }
}

#[test]
fn a_candidate_needs_a_weak_quorum_of_distinct_enrolled_hosts_outside_the_committee() {
    let chain = chain(7, 1, 20, 0);
    let member = chain.committee().hosts().next().unwrap().0;
    let mut with_member = [1, 3, member];
    with_member.sort();
    assert!(BackedCandidate::verify(candidate(&chain, &[1, 3, 5]), &chain).is_ok());
    for reporters in [&[1, 3][..], &[1, 3, 3], &[3, 1, 3], &[1, 3, 21], &with_member] {
        let refusal = BackedCandidate::verify(candidate(&chain, reporters), &chain).err();
        assert_eq!(refusal, Some(Rejection::TooFewReports), "{reporters:?}");
    }
}

#[test]
fn reports_attest_to_one_input_and_one_signature() {
    let chain = chain(4, 1, 20, 0);
    let good = candidate(&chain, &[1, 3]);
    for candidate in [
        Candidate { input: "other".into(), ..good.clone() },
        Candidate { signature: signature(2), ..good },
    ] {
        assert_eq!(BackedCandidate::verify(candidate, &chain).err(), Some(Rejection::BadSeal));
    }
}

#[test]
fn reports_that_name_no_input_back_any_input_but_only_their_signature_and_do_not_mix() {
    let chain = chain(4, 1, 20, 0);
    let (mut added_up, statement) =
        (candidate(&chain, &[1, 3]), Statement::detection(signature(1)));
    for (nth, is_backed) in [false, true].into_iter().enumerate() {
        let report = &mut added_up.reports[nth];
        report.seal = key(report.host).seal(chain.fleet().id(), &statement);
        assert_eq!(added_up.is_sealed(&chain), is_backed);
    }
    assert!(!added_up.are_sealed(&chain, &added_up.reports), "they endorse no input");
    assert!(Candidate { input: "other".into(), ..added_up.clone() }.is_sealed(&chain));
    assert!(!Candidate { signature: signature(2), ..added_up }.is_sealed(&chain));
}

#[test]
fn a_candidate_passes_only_a_replay_that_finds_its_own_bug() {
    let chain = chain(4, 1, 20, 0);
    let backed = || BackedCandidate::verify(candidate(&chain, &[1, 3]), &chain).unwrap();
    assert!(backed().replayed(&[]).is_err() && backed().replayed(&[signature(2).bug]).is_err());
    assert!(backed().replayed(&[signature(2).bug, signature(1).bug]).is_ok());
}

#[test]
fn a_reporter_that_changes_its_key_during_the_replay_no_longer_backs_the_candidate() {
    let mut chain = chain(4, 1, 20, 0);
    let backed = BackedCandidate::verify(candidate(&chain, &[1, 3]), &chain).unwrap();
    let replayed = backed.replayed(&[signature(1).bug]).unwrap();
    for (host, still) in [(5, true), (3, false)] {
        let (new, address) = (key(HostId(100 + host)).public(), ([127, 0, 0, 1], 1).into());
        let record = HostRecord::new(new, [0; 32], new, address, 0, false);
        let rekey = command(&chain, OPERATOR, Command::Update { host: HostId(host), record });
        append(&mut chain, &[rekey]);
        assert_eq!(replayed.is_still_backed(&chain), still);
    }
}

#[test]
fn old_evidence_is_judged_by_the_seats_and_keys_of_its_day() {
    let mut chain = chain(4, 1, 20, 0);
    let member = chain.committee().hosts().next().unwrap();
    let mut with_member = [1, member.0];
    with_member.sort();
    let (good, bad) = (candidate(&chain, &[1, 3]), candidate(&chain, &with_member));
    assert!(!good.backs_the_log(&chain));
    append(&mut chain, &[Entry::Signature(signature(1))]);
    for host in [HostId(3), member] {
        let leave = command(&chain, OPERATOR, Command::Leave(host));
        append(&mut chain, &[leave]);
    }
    assert!(good.backs_the_log(&chain) && !good.is_sealed(&chain));
    assert!(!bad.backs_the_log(&chain));
}

#[test]
fn a_voucher_needs_a_quorum_for_its_own_signature_and_does_not_outlast_an_entry() {
    let mut chain = chain(4, 1, 20, 0);
    let seals = quorum(&chain, &Voucher::statement(&chain, signature(1)));
    let good = Voucher::aggregate(&chain, signature(1), &seals).unwrap();
    assert!(good.clone().verify(&chain).is_ok());
    let digest = Voucher::statement(&chain, signature(1)).digest(chain.fleet().id());
    let few = Aggregate::of(&chain.committee().claims(&seals, digest).unwrap()[..2]).unwrap();
    for bad in [
        Voucher { signature: signature(2), ..good.clone() },
        Voucher { epoch: Epoch(1), ..good.clone() },
        Voucher { signers: 0b11, seals: few, ..good.clone() },
    ] {
        assert!(bad.verify(&chain).is_err());
    }
    append(&mut chain, &[Entry::Signature(signature(1))]);
    for next in [Command::Revoke(LogIndex(1)), Command::Allow(LogIndex(1))] {
        assert!(good.clone().verify(&chain).is_err());
        let entry = command(&chain, OPERATOR, next);
        append(&mut chain, &[entry]);
    }
    assert!(good.clone().verify(&chain).is_err());
    let renewed = Voucher { last_ordered: chain.ordered_in(signature(1)), ..good };
    assert_eq!(renewed.verify(&chain).err(), Some(Rejection::BadSeal));
}

/// The first committee orders `ordered_by_first`, and the second orders a signature. Returns the state, and
/// both committees' hosts.
fn after_a_handover(ordered_by_first: &[Entry]) -> (Chain, [Vec<HostId>; 2]) {
    let mut chain = chain(4, 1, 20, 0);
    if !ordered_by_first.is_empty() {
        append(&mut chain, ordered_by_first);
    }
    draw(&mut chain);
    let accepted = acceptances(&chain);
    append(&mut chain, &accepted);
    append(&mut chain, &[Entry::Signature(signature(1))]);
    assert_eq!(chain.committee().epoch(), Epoch(1));
    let hosts = [chain.outgoing().hosts().collect(), chain.committee().hosts().collect()];
    (chain, hosts)
}

#[test]
fn old_evidence_needs_ordinary_reporters_even_after_a_term_with_no_signature() {
    for ordered_by_first in [&[Entry::Signature(signature(2))][..], &[]] {
        let (chain, [outgoing, sitting]) = after_a_handover(ordered_by_first);
        let seated = *sitting.iter().find(|host| !outgoing.contains(host)).unwrap();
        let ordinary =
            (1..).map(HostId).find(|it| ![&outgoing, &sitting].iter().any(|c| c.contains(it)));
        let reported_with =
            |other: HostId| candidate(&chain, &[seated.min(other).0, seated.max(other).0]);
        let (bad, inherited) = (reported_with(outgoing[0]), reported_with(ordinary.unwrap()));
        assert!(bad.check_reporters(&chain).is_err() && inherited.check_reporters(&chain).is_err());
        assert!(!bad.backs_the_log(&chain) && !bad.backs_the_log_after(&chain, Some(&outgoing)));
        assert!(inherited.backs_the_log_after(&chain, Some(&outgoing)));
        assert_eq!(inherited.backs_the_log(&chain), !ordered_by_first.is_empty());
    }
}
