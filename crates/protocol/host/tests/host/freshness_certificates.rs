//! An ordinary host hears the committee through one member, who may be a traitor.

use freshness::Message::{Ask, Call, HeightAttestation};

use super::*;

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
            (served, &[progress_at(0); 3][..])
        );
        calls = said(step(&mut host, now + Time::from_millis(100), Input::Tick));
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
