//! A host that has started from a checkpoint copies the blocks before it.

use cordon_host::Record;

use super::*;

/// Answers `host`'s next request for old blocks from `source`, with at most `count` of them.
/// Returns the blocks that the host saves.
fn copy_page(host: &mut Host, now: &mut Time, source: &History, count: usize) -> Vec<Block> {
    *now += Time::from_secs(1);
    let ask = |action| match action {
        Action::Send { to, message: Message::Transfer(Transfer::WantHistory(first)) } => {
            Some((to[0], first))
        }
        _ => None,
    };
    let (from, first) = step(host, *now, Input::Tick).into_iter().find_map(ask).unwrap();
    let page = source.page().into_iter().skip(first.0 as usize - 1).take(count).collect();
    let message = Message::Transfer(Transfer::History(first, page));
    let saved = |action| match action {
        Action::Save(Record::Block(logged)) => Some(logged.block),
        _ => None,
    };
    step(host, *now, Input::Message { from, message }).into_iter().filter_map(saved).collect()
}

/// The keys of the first committee have leaked, so the other history's certificates are sound.
#[test]
fn a_false_history_is_not_saved_and_gives_way_to_the_true_one() {
    let history = History::new(0).with_terms(0..4);
    let mut fork = History::new(0);
    (50..80).for_each(|bug| fork.add(Entry::Signature(signature(bug))));
    for false_blocks in [0, 1, 3, 4, 30] {
        let mut disk = Recovery::new(founded(0, Arc::new(Ed25519)));
        disk.trust(history.chain.anchor());
        let me = history.chain.archivists()[0];
        let mut host = Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap();
        exchange(&mut host, |_, request| history.answer(request));
        assert!(host.chain().last() == history.chain.last() && !host.has_whole_log());

        let mut now = Time::from_secs(60);
        assert_eq!(copy_page(&mut host, &mut now, &fork, false_blocks), []);
        let mut saved = Vec::new();
        for _ in 0..10 {
            if !host.has_whole_log() {
                saved.extend(copy_page(&mut host, &mut now, &history, 3));
            }
        }
        assert!(host.has_whole_log());
        assert_eq!(saved, history.page()[..15], "after {false_blocks} false blocks");
    }
}

#[test]
fn a_nominee_accepts_only_once_it_has_synced_the_whole_log() {
    let mut history = History::new(0).with_terms(0..4);
    let (epoch, draw) = (history.chain.committee().epoch(), history.chain.draws());
    history.add(Entry::Draw { epoch, draw });
    let (chain, member) = (&history.chain, history.chain.committee().members()[0].host);
    let mut nominees = chain.nominees().iter().map(|nominee| nominee.host);
    let me = nominees.find(|&host| !chain.committee().has(host)).unwrap();
    let mut disk = Recovery::new(founded(0, Arc::new(Ed25519)));
    disk.trust(chain.anchor());
    let mut host = Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap();
    step(&mut host, Time::ZERO, Input::Module { digest: Digest::default(), loaded: true });
    exchange(&mut host, |_, request| history.answer(request));
    let mut now = Time::from_secs(60);
    step(&mut host, now, first_blocks(member, history.page()));

    let makes_key =
        |actions: Vec<Action>| actions.iter().any(|it| matches!(it, Action::MakeTermKey(_)));
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    let certificate = freshness_certificate(chain, nonce, [chain.height().0; 3]);
    let message = freshness::Message::FreshnessCertificate(certificate);
    assert!(!makes_key(step(&mut host, now, freshness_message(asked, message))));
    assert!(host.is_ready());
    copy_page(&mut host, &mut now, &history, 100);
    assert!(host.has_whole_log());
    assert!(makes_key(step(&mut host, now, Input::Synced)));
}
