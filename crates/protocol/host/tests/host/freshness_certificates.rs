//! An ordinary host hears the committee through one member, who may be a traitor.

use freshness::Message::{Ask, Call, HeightAttestation};

use super::*;
use crate::certificates::certificate;

#[test]
fn a_host_is_ready_only_with_the_longest_log_that_was_attested() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let freshness_certificate = freshness::Message::FreshnessCertificate(freshness_certificate(
        &genesis_chain(),
        nonce,
        [0, 1, 0],
    ));
    step(&mut host, now, freshness_message(from, freshness_certificate));
    assert!(!host.is_ready());
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    step(&mut host, now, first_blocks(from, vec![block]));
    assert!(host.is_ready());
}

#[test]
fn the_member_in_between_can_neither_reuse_a_freshness_certificate_nor_change_it() {
    let lies: [fn(u64) -> FreshnessCertificate; 5] = [
        |nonce| freshness_certificate(&genesis_chain(), !nonce, [0; 3]),
        |nonce| FreshnessCertificate {
            nonces: vec![nonce],
            ..freshness_certificate(&genesis_chain(), !nonce, [0; 3])
        },
        |nonce| FreshnessCertificate {
            progress: vec![progress_at(0); 3],
            ..freshness_certificate(&genesis_chain(), nonce, [0, 0, 1])
        },
        |nonce| FreshnessCertificate {
            progress: vec![progress_at(0); 2],
            ..freshness_certificate(&genesis_chain(), nonce, [0, 0, 1])
        },
        |nonce| {
            let mut short = freshness_certificate(&genesis_chain(), nonce, [0; 3]);
            (short.attestations.signers, _, _) =
                (0b11, short.attestations.seals.pop(), short.progress.pop());
            short
        },
    ];
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    for lie in lies {
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        step(
            &mut host,
            now,
            freshness_message(from, freshness::Message::FreshnessCertificate(lie(nonce))),
        );
        assert!(!host.is_ready());
    }
}

fn said(actions: Vec<Action>) -> Vec<(Vec<HostId>, freshness::Message)> {
    let freshness_message = |action| match action {
        Action::Send { to, message: Message::Freshness(message) } => Some((to, message)),
        _ => None,
    };
    actions.into_iter().filter_map(freshness_message).collect()
}

#[test]
fn a_member_gives_no_attestation_before_its_own_recovery_query() {
    let [me, other] = members();
    let mut host = start(genesis_chain(), me, Epoch(0));
    assert_eq!(
        said(step(&mut host, Time::ZERO, freshness_message(other, Call(Digest::default())))),
        []
    );
}

#[test]
fn callers_share_a_round_and_a_traitors_height_is_left_out_of_it() {
    let ([me, traitor, third, fourth], callers) = (members(), ordinary::<8>());
    let ((mut host, mut now), chain) = (seated(genesis_chain(), me), genesis_chain());
    attest(&mut host, &mut now);
    now += Time::from_secs(1);
    let ask = |from: HostId| freshness_message(from, Ask { nonce: from.0.into() });
    let mut calls = said(callers.into_iter().flat_map(|c| step(&mut host, now, ask(c))).collect());

    // The first caller has a round to itself, and all who came meanwhile have the next.
    for served in [&callers[..1], &callers[1..]] {
        let [(_, Call(callers))] = calls[..] else { panic!("{calls:?}") };
        let mut answers = Vec::new();
        for (from, height) in [(traitor, 99), (third, 0), (fourth, 0)] {
            let progress = progress_at(height);
            let attestation = freshness::attestation(&chain, progress, callers);
            let seal = term_key(Epoch(0), from).seal(chain.fleet().id(), &attestation);
            answers.extend(said(step(
                &mut host,
                now,
                freshness_message(from, HeightAttestation { callers, progress, seal }),
            )));
        }
        let [(to, freshness::Message::FreshnessCertificate(freshness_certificate))] = &answers[..]
        else {
            panic!("{answers:?}")
        };
        assert_eq!(
            (&to[..], &freshness_certificate.progress[..]),
            (served, &with_own_clock(progress_at(0), now)[..])
        );
        now += Time::from_millis(100);
        calls = said(step(&mut host, now, Input::Tick));
    }
}

fn with_own_clock(progress: freshness::Progress, now: Time) -> [freshness::Progress; 3] {
    [freshness::Progress { clock: Some(now.as_millis() as u64), ..progress }, progress, progress]
}

#[test]
fn a_host_polls_for_no_clock_once_f_plus_one_are_attested_to_it() {
    for (clocks, polls) in [([None, None, Some(9000)], true), ([None, Some(0), Some(9000)], false)]
    {
        let (mut host, mut now) =
            (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        let progress = clocks.map(|clock| freshness::Progress { clock, ..progress_at(0) });
        let attested = freshness_certificate_for(&genesis_chain(), nonce, progress);
        step(
            &mut host,
            now,
            freshness_message(from, freshness::Message::FreshnessCertificate(attested)),
        );
        let is_poll = |it: &Action| {
            matches!(
                it,
                Action::Send { message: Message::Gossip(gossip::Message::WantPulse { .. }), .. }
            )
        };
        let actions = step(&mut host, now + Time::from_millis(100), Input::Tick);
        assert_eq!((host.is_ready(), actions.iter().any(is_poll)), (true, polls));
    }
}

#[test]
fn the_member_in_between_cannot_change_a_clock() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let progress = freshness::Progress { clock: Some(9000), ..progress_at(0) };
    let mut lie = freshness_certificate_for(&genesis_chain(), nonce, [progress; 3]);
    lie.progress[1].clock = Some(0);
    step(&mut host, now, freshness_message(from, freshness::Message::FreshnessCertificate(lie)));
    assert!(!host.is_ready());
}

#[test]
fn only_full_rounds_overlap_and_only_so_many() {
    for (callers, rounds) in [(256, 1), (600, 3), (6000, 16)] {
        let (mut host, mut now) = seated(genesis_chain(), members::<1>()[0]);
        attest(&mut host, &mut now);
        now += Time::from_secs(1);
        let ask = |id: u32| freshness_message(HostId(100 + id), Ask { nonce: id.into() });
        let mut actions = Vec::from_iter((0..callers).flat_map(|id| step(&mut host, now, ask(id))));
        actions.extend(
            (1..100).flat_map(|it| step(&mut host, now + Time::from_millis(10 * it), Input::Tick)),
        );
        let calls = said(actions)
            .into_iter()
            .filter_map(|it| if let Call(it) = it.1 { Some(it) } else { None });
        assert_eq!(std::collections::BTreeSet::from_iter(calls).len(), rounds);
    }
}

#[test]
fn a_freshness_certificate_for_a_certificate_that_is_never_given_out_does_not_displace_a_true_one()
{
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (traitor, nonce) = let_it_ask(&mut host, &mut now);
    let withheld = freshness_certificate_for(
        &genesis_chain(),
        nonce,
        [progress_at(0), progress_at(0), freshness::Progress { number: 1, ..progress_at(0) }],
    );
    step(
        &mut host,
        now,
        freshness_message(traitor, freshness::Message::FreshnessCertificate(withheld)),
    );
    let mut asks = std::iter::repeat_with(|| let_it_ask(&mut host, &mut now)).take(100);
    let (member, nonce) = asks.find(|&(member, _)| member != traitor).unwrap();
    let freshness_certificate = freshness::Message::FreshnessCertificate(freshness_certificate(
        &genesis_chain(),
        nonce,
        [1; 3],
    ));
    step(&mut host, now, freshness_message(member, freshness_certificate));
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    step(&mut host, now, first_blocks(member, vec![block]));
    assert!(host.is_ready());
}

/// The next committee's certificates are numbered afresh, so no later number shows that the host has this one.
#[test]
fn a_handover_does_not_stand_in_for_a_certificate_that_was_attested() {
    // The first case is the control.
    for unordered in [None, Some(Digest::default())] {
        let mut chain = genesis_chain();
        let blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
        let me = ordinary::<8>().into_iter().find(|&host| !chain.committee().has(host)).unwrap();
        let (mut host, mut now) = (start(genesis_chain(), me, Epoch(0)), Time::ZERO);
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        let progress = freshness::Progress { number: 1, unordered, ..progress_at(1) };
        let certificate = freshness_certificate_for(&genesis_chain(), nonce, [progress; 3]);
        let message = freshness::Message::FreshnessCertificate(certificate);
        step(&mut host, now, freshness_message(from, message));
        step(&mut host, now, first_blocks(from, blocks));
        assert_eq!(host.is_ready(), unordered.is_none());
    }
}

fn give(host: &mut Host, now: Time, from: HostId, certificate: cordon_ledger::Certificate) {
    let message = Message::Gossip(gossip::Message::Certificate(certificate));
    step(host, now, Input::Message { from, message });
    (0..10).for_each(|_| drop(step(host, now, Input::Tick)));
    assert!(host.confirmed().newest(host.chain()).is_some());
}

/// The progress of a member with no blocks, whose first certificate has these bugs.
fn progress_with(bugs: &[u8]) -> freshness::Progress {
    let signatures = Vec::from_iter(bugs.iter().map(|&bug| signature(bug)));
    let unordered = Some(Digest::of("cordon unordered", &signatures));
    freshness::Progress { number: 1, unordered, ..progress_at(0) }
}

/// A later certificate leaves out what the log has ordered meanwhile.
#[test]
fn a_later_certificate_stands_in_for_an_attested_one_only_with_the_blocks_that_it_follows() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let attested = freshness_certificate_for(&genesis_chain(), nonce, [progress_with(&[1]); 3]);
    let message = freshness::Message::FreshnessCertificate(attested);
    step(&mut host, now, freshness_message(from, message));

    let mut chain = genesis_chain();
    let block = certify(&mut chain, &[Entry::Signature(signature(1))]);
    give(&mut host, now, from, certificate(&chain, 2, &[2]));
    assert!(!host.is_ready(), "it would allow the first bug");
    step(&mut host, now, first_blocks(from, vec![block]));
    assert!(host.is_ready());
}

/// A member may take a certificate before the block that it follows. What it attests then says nothing
/// of the signatures in that block, although a quorum had them in an earlier certificate.
#[test]
fn an_attested_certificate_counts_only_with_the_blocks_that_it_follows() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    // The other two are a traitor and a member that had yet to hear of the first bug.
    let progress =
        [freshness::Progress { number: 2, ..progress_with(&[2]) }, progress_at(0), progress_at(0)];
    let attested = freshness_certificate_for(&genesis_chain(), nonce, progress);
    let message = freshness::Message::FreshnessCertificate(attested);
    step(&mut host, now, freshness_message(from, message));

    let mut chain = genesis_chain();
    let block = certify(&mut chain, &[Entry::Signature(signature(1))]);
    give(&mut host, now, from, certificate(&chain, 2, &[2]));
    assert!(!host.is_ready(), "it would allow the first bug");
    step(&mut host, now, first_blocks(from, vec![block]));
    assert!(host.is_ready());
}

/// Once the log has every signature of two rivals, no certificate follows them. A traitor that attested
/// one rival's hash, at an earlier height, would keep the holders of the other from ever being ready.
#[test]
fn a_traitors_hash_of_signatures_that_have_been_ordered_is_left_out_of_a_round() {
    let ([me, traitor, third, fourth], [caller]) = (members(), ordinary());
    let ((mut host, mut now), mut chain) = (seated(genesis_chain(), me), genesis_chain());
    attest(&mut host, &mut now);
    give(&mut host, now, third, certificate(&chain, 1, &[1, 2]));
    let block = certify(&mut chain, &[1, 2].map(|bug| Entry::Signature(signature(bug))));
    step(&mut host, now, first_blocks(third, vec![block]));

    now += Time::from_secs(1);
    let calls = said(step(&mut host, now, freshness_message(caller, Ask { nonce: 7 })));
    let [(_, Call(callers))] = calls[..] else { panic!("{calls:?}") };
    let truth = freshness::Progress { number: 1, ..progress_at(1) };
    let mut answers = Vec::new();
    for (from, progress) in [(traitor, progress_with(&[1, 2])), (third, truth), (fourth, truth)] {
        let attestation = freshness::attestation(&chain, progress, callers);
        let seal = term_key(Epoch(0), from).seal(chain.fleet().id(), &attestation);
        let message = freshness_message(from, HeightAttestation { callers, progress, seal });
        answers.extend(said(step(&mut host, now, message)));
    }
    let [(_, freshness::Message::FreshnessCertificate(gathered))] = &answers[..] else {
        panic!("{answers:?}")
    };
    assert_eq!(gathered.progress, with_own_clock(truth, now));
}
