//! Open bugs. Each test is expected to panic at its last assertion, and so fails if its control does
//! or once the bug is gone. See `testing/known-bugs/README.md`.

use super::*;

/// The keys of the first committee have leaked. Its holders give a wiped host a log of `blocks`
/// false signatures, and then a freshness certificate. The host's anchor is at height 7, in epoch 2.
fn given_a_fork_below_the_anchor(blocks: u8) -> (Host, History) {
    let (history, mut fork) = (History::new(u64::MAX).with_terms(0..2), History::new(u64::MAX));
    (50..50 + blocks).for_each(|bug| fork.add(Entry::Signature(signature(bug))));
    let mut disk = Recovery::new(founded(u64::MAX, Arc::new(Ed25519)));
    disk.trust(history.chain.anchor());
    let me = fork.chain.fleet().hosts().find(|&it| !fork.chain.committee().has(it)).unwrap();
    let (mut host, mut now) =
        (Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap(), Time::ZERO);
    step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
    step(&mut host, now, first_blocks(fork.chain.committee().members()[0].host, fork.page()));
    let (member, nonce) = let_it_ask(&mut host, &mut now);
    let certificate = freshness_certificate(&fork.chain, nonce, [blocks.into(); 3]);
    let message = freshness::Message::FreshnessCertificate(certificate);
    step(&mut host, now, freshness_message(member, message));
    (host, history)
}

#[test]
#[should_panic(expected = "storage-12: ready on a false log")]
fn a_fork_that_ends_at_the_anchor_makes_no_host_ready() {
    assert!(!given_a_fork_below_the_anchor(6).0.is_ready(), "the control, one block shorter");
    assert!(!given_a_fork_below_the_anchor(7).0.is_ready(), "storage-12: ready on a false log");
}

/// Whether the host leaves the false signature alone, and takes the true log when it is offered.
fn recovers_from_a_fork(blocks: u8) -> bool {
    let (mut host, history) = given_a_fork_below_the_anchor(blocks);
    let enforces = !host.chain().is_open(signature(50));
    for member in host.chain().committee().clone().hosts() {
        step(&mut host, Time::from_secs(3600), first_blocks(member, history.page()));
    }
    !enforces && host.chain().last() == history.chain.last()
}

#[test]
#[should_panic(expected = "storage-12: the false block stays")]
fn a_fork_below_the_anchor_is_not_enforced_and_gives_way_to_the_true_log() {
    assert!(recovers_from_a_fork(0), "the control, with no false block");
    assert!(recovers_from_a_fork(1), "storage-12: the false block stays");
}

/// A wiped archivist starts from the true checkpoint of `history`, and is then sent the old blocks of
/// `source`. Returns how many false blocks it saves.
fn false_blocks_archived(history: &History, source: &History) -> usize {
    let mut disk = Recovery::new(founded(0, Arc::new(Ed25519)));
    disk.trust(history.chain.anchor());
    let me = history.chain.archivists()[0];
    let mut host = Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap();
    exchange(&mut host, |_, request| history.answer(request));
    assert!(host.chain().last() == history.chain.last() && !host.has_whole_log());

    let now = Time::from_secs(60);
    let asks = |action| match action {
        Action::Send { to, message: Message::Transfer(Transfer::WantHistory(_)) } => {
            to.first().copied()
        }
        _ => None,
    };
    let from = step(&mut host, now, Input::Tick).into_iter().find_map(asks).unwrap();
    let message = Message::Transfer(Transfer::History(Height(1), source.page()));
    let is_false = |action: &Action| match action {
        Action::Save(cordon_host::Record::Block(logged)) => {
            logged.block.batch != history.blocks[logged.height.0 as usize - 1].block.batch
        }
        _ => false,
    };
    let actions = step(&mut host, now, Input::Message { from, message });
    actions.iter().filter(|it| is_false(it)).count()
}

/// The keys of the first committee, which is from before the archivist's anchor, have leaked.
#[test]
#[should_panic(expected = "storage-13: false blocks are archived")]
fn a_false_history_is_not_archived() {
    let (history, mut fork) = (History::new(0).with_terms(0..4), History::new(0));
    (50..80).for_each(|bug| fork.add(Entry::Signature(signature(bug))));
    assert_eq!(false_blocks_archived(&history, &history), 0, "the control");
    assert_eq!(false_blocks_archived(&history, &fork), 0, "storage-13: false blocks are archived");
}
