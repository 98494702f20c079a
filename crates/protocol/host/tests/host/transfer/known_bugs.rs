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
