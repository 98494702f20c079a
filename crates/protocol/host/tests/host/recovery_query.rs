//! The recovery query of a member or a nominee that has restarted.

use cordon_host::committee::{Polka, WalRecord};
use cordon_host::{LoggedBlock, Record, Waiting};

use super::*;

#[test]
fn a_retired_committee_cannot_attest_to_a_seat_in_a_later_one() {
    let (first, mut chain) = (genesis_chain(), genesis_chain());
    let blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let me = chain.committee().hosts().find(|&host| !first.committee().has(host)).unwrap();
    let from = first.committee().members()[0].host;
    let (mut host, mut now) = (start(first, me, Epoch(1)), Time::ZERO);

    // The first committee lies that nothing has happened, and then shows the handover.
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    let lie = freshness::Message::FreshnessCertificate(freshness_certificate(
        &genesis_chain(),
        nonce,
        [0; 3],
    ));
    step(&mut host, now, freshness_message(asked, lie));
    assert!(host.is_ready());
    step(&mut host, now, first_blocks(from, blocks));
    assert_eq!(host.chain().height(), Height(2));
    assert_eq!(host.status().waiting, Some(Waiting::RecoveryQuery));
    let fellow = chain.committee().others(me).next().unwrap();
    let actions = step(
        &mut host,
        now,
        freshness_message(fellow, freshness::Message::Call(Digest::default())),
    );
    assert!(actions.is_empty(), "it must not attest the false height: {actions:?}");

    // The answers of the host's own committee count, once each member has answered twice without a
    // restart.
    for (run, waiting) in
        [(2, Some(Waiting::RecoveryQuery)), (3, Some(Waiting::RecoveryQuery)), (3, None)]
    {
        answer_a_call(&mut host, &mut now, Height(2), run);
        assert_eq!(host.status().waiting, waiting);
    }
}

fn present(height: u64) -> Option<Presence> {
    Some(Presence { height: Height(height), ready: true, ..Presence::default() })
}

#[test]
fn a_member_makes_its_second_call_as_soon_as_a_quorum_has_answered_the_first() {
    let (mut host, now) = (start(genesis_chain(), members::<1>()[0], Epoch(0)), Time::from_secs(1));
    let first = step(&mut host, now, Input::Tick);
    let second = answer(&mut host, now, first, |_| present(0));
    assert_eq!(host.status().waiting, Some(Waiting::RecoveryQuery));
    answer(&mut host, now, second, |_| present(0));
    assert_eq!(host.status().waiting, None);
}

#[test]
fn members_that_claim_a_restart_in_every_answer_cannot_keep_a_member_calling() {
    let (mut host, now) = (start(genesis_chain(), members::<1>()[0], Epoch(0)), Time::from_secs(1));
    let mut actions = step(&mut host, now, Input::Tick);
    for run in 0..3 {
        actions = answer(&mut host, now, actions, |_| Some(Presence { run, ..present(0)? }));
    }
    assert!(actions.is_empty(), "{actions:?}");
}

#[test]
fn a_false_height_does_not_hold_a_member_up_again_at_a_handover() {
    let ([me, from], mut later) = (members(), genesis_chain());
    let replace = Entry::Replace { epoch: Epoch(0), draw: 0, host: members::<4>()[3] };
    let mut blocks = vec![certify(&mut later, &[replace])];
    let liar = later.nominees()[3].host;
    let (epoch, key) = (Epoch(1), term_key(Epoch(1), liar).public());
    let seal = identity(liar).seal(later.fleet().id(), &Statement::Accept { epoch, key });
    let accept = Entry::Accept(Box::new(Accept { host: liar, epoch, key, seal }));
    blocks.push(certify(&mut later, &[accept]));

    // The member takes its seat while a block is under way, so it cannot rule the handover out.
    let (mut host, now) = (start(genesis_chain(), me, Epoch(0)), Time::from_secs(1));
    let mut actions = step(&mut host, now, Input::Tick);
    for _ in 0..2 {
        actions =
            answer(&mut host, now, actions, |_| Some(Presence { voting: true, ..present(0)? }));
    }
    assert_eq!(host.status().waiting, None);
    step(&mut host, now, first_blocks(from, blocks));
    assert_eq!(host.status().waiting, Some(Waiting::RecoveryQuery));

    let now = now + Time::from_millis(50);
    let mut actions = step(&mut host, now, Input::Tick);
    for _ in 0..2 {
        actions =
            answer(&mut host, now, actions, |from| present(if from == liar { 99 } else { 2 }));
    }
    assert_eq!(host.status().waiting, None);
}

/// Returns a nominee that has restarted since making its key and is ready, with the blocks of the
/// draw and the handover.
fn restarted_nominee() -> (Host, Time, Vec<Block>) {
    let mut later = genesis_chain();
    let blocks = rotate(&mut later, |host| term_key(Epoch(1), host).public());
    let me =
        later.committee().hosts().find(|&host| !genesis_chain().committee().has(host)).unwrap();
    let (mut host, mut now) = (start(genesis_chain(), me, Epoch(1)), Time::ZERO);
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    let actions = step(&mut host, now, first_blocks(asked, blocks[..1].to_vec()));
    let calls =
        |action| matches!(action, &Action::Send { message: Message::RecoveryQuery { .. }, .. });
    assert!(actions.iter().any(calls), "it calls as soon as it learns of the draw");
    let freshness_certificate = freshness::Message::FreshnessCertificate(freshness_certificate(
        &genesis_chain(),
        nonce,
        [1; 3],
    ));
    step(&mut host, now, freshness_message(asked, freshness_certificate));
    assert!(host.is_ready());
    (host, now, blocks)
}

#[test]
fn a_restarted_nominee_sends_its_recovery_query_early_and_sits_at_once_whatever_a_liar_claims() {
    let (mut host, mut now, blocks) = restarted_nominee();
    let mut nominees = host.chain().nominees().iter().map(|nominee| nominee.host);
    let liar = nominees.find(|&nominee| nominee != host.id()).unwrap();
    now += Time::from_secs(1);
    let mut actions = step(&mut host, now, Input::Tick);
    for _ in 0..2 {
        actions =
            answer(&mut host, now, actions, |from| present(if from == liar { 99 } else { 1 }));
    }
    step(&mut host, now, first_blocks(liar, blocks));
    assert!(host.status().round.is_some());
}

#[test]
fn an_early_recovery_query_does_not_seat_a_nominee_in_a_committee_that_has_gone_on() {
    let (mut host, mut now, blocks) = restarted_nominee();
    (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(3), 1));
    step(&mut host, now, first_blocks(members::<1>()[0], blocks));
    assert_eq!(host.status().waiting, Some(Waiting::RecoveryQuery));
}

#[test]
fn one_lost_disk_does_not_wait_for_the_whole_fleet() {
    let ([me, from], [dead]) = (members(), ordinary());
    let setup = Setup { high_water: Height(1), ..setup(me, Epoch(0)) };
    let (mut host, now) = (start_with(genesis_chain(), setup), Time::from_secs(1));
    assert_eq!(host.status().waiting, Some(Waiting::LogLost));
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    let mut actions = step(&mut host, now, first_blocks(from, vec![block]));
    for _ in 0..2 {
        actions = answer(&mut host, now, actions, |from| present(1).filter(|_| from != dead));
    }
    assert_eq!(host.status().waiting, None);
}

#[test]
fn a_member_that_is_unseated_before_it_has_recovered_stops_showing_the_loss() {
    let mut later = genesis_chain();
    let mut blocks = vec![certify(&mut later, &[Entry::Signature(signature(1))])];
    blocks.extend(rotate(&mut later, |host| term_key(Epoch(1), host).public()));
    let me = members::<4>().into_iter().find(|&host| !later.committee().has(host)).unwrap();
    let from = members::<4>().into_iter().find(|&host| host != me).unwrap();
    let setup = Setup { high_water: Height(1), ..setup(me, Epoch(0)) };
    let (mut host, mut now) = (start_with(genesis_chain(), setup), Time::from_secs(1));
    let mut actions = step(&mut host, now, first_blocks(from, blocks[..1].to_vec()));
    for _ in 0..2 {
        actions =
            answer(&mut host, now, actions, |_| Some(Presence { voting: true, ..present(1)? }));
    }
    attest(&mut host, &mut now);
    assert!(host.is_ready() && host.status().presence.lost);
    step(&mut host, now, first_blocks(from, blocks));
    assert!(!host.status().presence.lost);
}

#[test]
fn a_member_that_restarts_during_a_handover_votes_but_is_ready_only_on_the_new_committees_attestation()
 {
    let mut later = genesis_chain();
    let blocks = rotate(&mut later, |host| term_key(Epoch(1), host).public());
    let me = members::<4>().into_iter().find(|&host| !later.committee().has(host)).unwrap();
    let from = members::<4>().into_iter().find(|&host| host != me).unwrap();
    let setup = Setup { high_water: Height(1), ..setup(me, Epoch(0)) };
    let (mut host, mut now) = (start_with(genesis_chain(), setup), Time::from_secs(1));
    let mut actions = step(&mut host, now, first_blocks(from, blocks[..1].to_vec()));
    for _ in 0..2 {
        actions =
            answer(&mut host, now, actions, |_| Some(Presence { voting: true, ..present(1)? }));
    }
    assert!(host.status().round.is_some() && !host.is_ready());
    step(&mut host, now, first_blocks(from, blocks));
    assert!(!host.is_ready());
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    step(
        &mut host,
        now,
        freshness_message(
            asked,
            freshness::Message::FreshnessCertificate(freshness_certificate(&later, nonce, [2; 3])),
        ),
    );
    assert!(host.is_ready() && !host.status().presence.lost);
}

#[test]
fn a_freshness_certificate_makes_a_member_ready_if_the_block_under_way_never_ends() {
    let [me, from] = members();
    let draw = certify(&mut genesis_chain(), &[Entry::Draw { epoch: Epoch(0), draw: 0 }]);
    let (mut host, mut now) = (start(genesis_chain(), me, Epoch(0)), Time::from_secs(1));
    let mut actions = step(&mut host, now, first_blocks(from, vec![draw]));
    for _ in 0..2 {
        actions =
            answer(&mut host, now, actions, |_| Some(Presence { voting: true, ..present(1)? }));
    }
    assert!(host.status().round.is_some() && !host.is_ready());
    attest(&mut host, &mut now);
    assert!(host.is_ready());
}

#[test]
fn a_nominee_that_is_ready_surveys_nobody_for_losses_that_others_had() {
    let (mut host, mut now, blocks) = restarted_nominee();
    let is_nominee = |host: &Host, id| host.chain().nominees().iter().any(|n| n.host == id);
    let dead = genesis_chain().fleet().hosts().find(|&id| !is_nominee(&host, id)).unwrap();
    now += Time::from_secs(1);
    let mut actions = step(&mut host, now, Input::Tick);
    for _ in 0..2 {
        actions = answer(&mut host, now, actions, |from| {
            Some(Presence { lost: true, ..present(1).filter(|_| from != dead)? })
        });
    }
    step(&mut host, now, first_blocks(dead, blocks));
    assert_eq!(host.status().waiting, None);
}

#[test]
fn a_member_that_cannot_sit_says_whether_it_waits_for_a_module_or_lacks_its_key() {
    let module = |loaded| Input::Module { digest: Digest::default(), loaded };
    for (epoch, then) in [(Epoch(0), None), (Epoch(9), Some(Waiting::NoKey))] {
        let (setup, mut now) = (setup(members::<1>()[0], epoch), Time::ZERO);
        let mut host = Host::new(now, setup, Recovery::new(genesis_chain())).unwrap();
        (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(0), 1));
        assert_eq!(host.status().waiting, Some(Waiting::NoModule));
        step(&mut host, now, module(true));
        assert_eq!(host.status().waiting, then);
    }
}

/// The precommits of this member, another and a traitor may have certified the handover. The fourth
/// member has heard nothing of that, and the traitor says the same.
#[test]
fn a_member_that_has_precommitted_the_handover_does_not_count_itself_as_idle() {
    assert!(finds_a_quorum_idle(false), "the control");
    assert!(!finds_a_quorum_idle(true));
}

/// A member that has lost something shows this: it is whole again only once no block can have been under way.
fn finds_a_quorum_idle(has_precommitted: bool) -> bool {
    let ([me, signer], mut later, mut chain) = (members(), genesis_chain(), genesis_chain());
    let blocks = rotate(&mut later, |host| term_key(Epoch(1), host).public());
    let draw = chain.install(chain.certify(&blocks).unwrap().remove(0));
    let batch = blocks[1].batch.clone();
    let prevote = chain.vote(Round(0), Phase::Prevote, Some(later.last().1));
    let seal = |host| term_key(Epoch(0), host).seal(chain.fleet().id(), &prevote);
    let committee = chain.committee();
    let prevotes = committee.gather(committee.seats().zip(committee.hosts().map(seal))).unwrap();
    let mut disk = Recovery::new(genesis_chain());
    disk.add(Record::Block(LoggedBlock::new(&draw, 0)));
    disk.add(Record::Lost(true));
    if has_precommitted {
        let lock = WalRecord::Lock(Polka { round: Round(0), batch, prevotes });
        disk.add(Record::WalRecord(Height(2), lock));
    }

    let now = Time::from_secs(1);
    let mut host = Host::new(now, setup(me, Epoch(0)), disk).unwrap();
    let mut actions =
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
    for _ in 0..2 {
        actions = answer(&mut host, now, actions, |from| present(1).filter(|_| from != signer));
    }
    assert!(host.status().round.is_some(), "it must vote, in case nothing was certified");
    assert!(!host.is_ready());
    let syncs = actions.iter().filter(|action| matches!(action, Action::Sync));
    syncs.for_each(|_| _ = step(&mut host, now, Input::Synced));
    !host.status().presence.lost
}

/// The hosts of a retired committee can answer in any way, and need no term key for that.
#[test]
fn no_answers_make_a_member_ready() {
    let mut chain = genesis_chain();
    rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let me = chain.committee().hosts().next().unwrap();
    let (mut host, mut now) = (start(chain, me, Epoch(1)), Time::ZERO);
    for (height, epoch) in [(1, 0), (3, 1), (2, 1)].map(|it| (Height(it.0), Epoch(it.1))) {
        let presence = Presence { height, epoch, ready: true, run: 1, ..Presence::default() };
        for _ in 0..3 {
            now += Time::from_secs(1);
            let actions = step(&mut host, now, Input::Tick);
            answer(&mut host, now, actions, |_| Some(presence));
        }
        assert!(host.status().round.is_some(), "it votes meanwhile");
        assert!(!host.is_ready(), "network-12: it is ready without a term key's seal");
    }
    attest(&mut host, &mut now);
}
