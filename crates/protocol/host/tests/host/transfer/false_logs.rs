//! A wiped host is given a false log below its anchor, while every host still keeps the whole log.

use super::*;

/// The keys of the first committee have leaked. Its holders give a wiped host a log of `blocks`
/// false signatures, and then a freshness certificate. The host's anchor is at height 7, in epoch 2.
/// Also returns the true log, and whether the host had its shell enforce and save any block.
fn given_a_fork_below_the_anchor(blocks: u8) -> (Host, History, bool) {
    let (history, mut fork) = (History::new(u64::MAX).with_terms(0..2), History::new(u64::MAX));
    (50..50 + blocks).for_each(|bug| fork.add(Entry::Signature(signature(bug))));
    let mut disk = Recovery::new(founded(u64::MAX, Arc::new(Ed25519)));
    disk.trust(history.chain.anchor());
    let is_seated = |host| [&fork, &history].iter().any(|it| it.chain.committee().has(host));
    let me = fork.chain.fleet().hosts().find(|&host| !is_seated(host)).unwrap();
    let (mut host, mut now) =
        (Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap(), Time::ZERO);
    step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
    let page = first_blocks(fork.chain.committee().members()[0].host, fork.page());
    let installs = step(&mut host, now, page).iter().any(|it| matches!(it, Action::Install(_)));
    let (member, nonce) = let_it_ask(&mut host, &mut now);
    let certificate = freshness_certificate(&fork.chain, nonce, [blocks.into(); 3]);
    let message = freshness::Message::FreshnessCertificate(certificate);
    step(&mut host, now, freshness_message(member, message));
    (host, history, installs)
}

#[test]
fn a_fork_that_ends_at_the_anchor_makes_no_host_ready() {
    assert!(!given_a_fork_below_the_anchor(6).0.is_ready(), "the control, one block shorter");
    assert!(!given_a_fork_below_the_anchor(7).0.is_ready(), "ready on a false log");
}

#[test]
fn a_fork_below_the_anchor_is_not_enforced_and_gives_way_to_the_true_log() {
    for blocks in [0, 1, 7] {
        let (mut host, history, installs) = given_a_fork_below_the_anchor(blocks);
        assert!(!installs, "{blocks} false blocks are enforced");
        let member = history.blocks[0].committee.members()[1].host;
        step(&mut host, Time::from_secs(1), first_blocks(member, history.page()));
        exchange(&mut host, |_, request| match request {
            Transfer::WantHistory(first) => Some(Transfer::History(*first, history.page())),
            _ => history.answer(request),
        });
        assert_eq!(host.chain().last(), history.chain.last(), "after {blocks} false blocks");
        assert!(host.has_whole_log());
    }
}

#[test]
fn the_true_blocks_below_the_anchor_are_installed_in_order_once_it_is_passed() {
    let (mut host, history, _) = given_a_fork_below_the_anchor(0);
    let page = first_blocks(history.blocks[0].committee.members()[1].host, history.page());
    let height = |action| match action {
        Action::Install(installed) => Some(installed.height.0),
        _ => None,
    };
    assert!(step(&mut host, Time::from_secs(1), page).into_iter().filter_map(height).eq(1..=8));
}

/// The thieves then give the host the true log, but only as far as its anchor's own block.
#[test]
fn a_retired_committees_freshness_certificate_does_not_count_once_the_anchor_is_passed() {
    for blocks in [0, 7] {
        let (mut host, history, _) = given_a_fork_below_the_anchor(blocks);
        let member = history.blocks[0].committee.members()[1].host;
        step(&mut host, Time::from_secs(1), first_blocks(member, history.page()));
        exchange(&mut host, |_, request| match request {
            Transfer::WantHistory(first) => Some(Transfer::History(*first, history.page())),
            _ => history.answer(request),
        });
        assert!(host.chain().last() == history.chain.last() && host.has_whole_log());
        assert!(
            !host.is_ready(),
            "ready on the word of a retired committee, after {blocks} blocks"
        );

        let mut now = Time::from_secs(60);
        let (member, nonce) = let_it_ask(&mut host, &mut now);
        let certificate = freshness_certificate(&history.chain, nonce, [8; 3]);
        let message = freshness::Message::FreshnessCertificate(certificate);
        step(&mut host, now, freshness_message(member, message));
        assert!(host.is_ready(), "the control");
    }
}

/// The host sat on the first committee, and has no record of how far its log had come.
#[test]
fn a_retired_committees_answers_make_none_of_its_members_ready() {
    let history = History::new(u64::MAX).with_terms(0..2);
    let mut founders = history.blocks[0].committee.hosts();
    let me = founders.find(|&host| !history.chain.committee().has(host)).unwrap();
    let mut disk = Recovery::new(founded(u64::MAX, Arc::new(Ed25519)));
    disk.trust(history.chain.anchor());
    let (mut host, mut now) =
        (Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap(), Time::ZERO);
    step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
    (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(0), 1));
    step(&mut host, now, first_blocks(founders.next().unwrap(), history.page()));
    assert_eq!(host.chain().last(), history.chain.last());
    assert!(!host.is_ready());
}
