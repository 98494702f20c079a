//! A host that has started from a checkpoint copies the blocks before it.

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

    // Every host that the nominee asks is running.
    let makes_key = |host: &mut Host, now, input| {
        let actions = step(host, now, input);
        let is_key = |it: &Action| matches!(it, Action::MakeTermKey(_));
        actions.iter().any(is_key)
            || answer(host, now, actions, |_| Some(Presence::default())).iter().any(is_key)
    };
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    let certificate = freshness_certificate(chain, nonce, [chain.height().0; 3]);
    let message = freshness::Message::FreshnessCertificate(certificate);
    assert!(!makes_key(&mut host, now, freshness_message(asked, message)));
    assert!(host.is_ready());
    copy_page(&mut host, &mut now, &history, 100);
    assert!(host.has_whole_log());
    assert!(makes_key(&mut host, now, Input::Synced));
}

/// An eligible host that has started from the last checkpoint of `history`, and lacks the blocks before it.
fn copier(history: &History) -> Host {
    let mut disk = Recovery::new(founded(0, Arc::new(Ed25519)));
    disk.trust(history.chain.anchor());
    let chain = &history.chain;
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let mut host = Host::new(Time::ZERO, setup(me, Epoch(0)), disk).unwrap();
    exchange(&mut host, |_, request| history.answer(request));
    assert!(host.chain().last() == chain.last() && !host.has_whole_log());
    host
}

/// Ticks `host`, and returns its request for old blocks if it makes one.
fn request_at(host: &mut Host, now: Time) -> Option<(HostId, Height)> {
    step(host, now, Input::Tick).into_iter().find_map(|action| match action {
        Action::Send { to, message: Message::Transfer(Transfer::WantHistory(first)) } => {
            Some((to[0], first))
        }
        _ => None,
    })
}

fn send_page(host: &mut Host, now: Time, from: HostId, first: Height, blocks: Vec<Block>) {
    let message = Message::Transfer(Transfer::History(first, blocks));
    step(host, now, Input::Message { from, message });
}

#[test]
fn a_liar_that_repeats_a_false_page_does_not_put_off_the_next_request() {
    let history = History::new(0).with_terms(0..4);
    let (mut host, began) = (copier(&history), Time::from_secs(60));
    let (liar, first) = request_at(&mut host, began).unwrap();
    let asks_again = (1..1000).map(|nth| began + Time::from_millis(10 * nth)).any(|now| {
        send_page(&mut host, now, liar, first, vec![history.page().remove(5)]);
        request_at(&mut host, now).is_some()
    });
    assert!(asks_again, "no other peer was asked in 10 s");
}

/// Whether the copy ends within `requests`. One member, which is no archivist, is correct and sends
/// pages of `page` blocks. Every other peer sends what `lie` makes of the true blocks.
fn copies_among_liars(requests: u32, page: usize, lie: fn(&[Block]) -> Vec<Block>) -> bool {
    let mut history = History::new(0).with_terms(0..4);
    (50..150).for_each(|bug| history.add(Entry::Signature(signature(bug))));
    let history = history.with_terms(4..5);
    let (mut host, chain, blocks) = (copier(&history), &history.chain, history.page());
    let correct = chain.committee().hosts().find(|it| !chain.archivists().contains(it)).unwrap();
    let mut now = Time::from_secs(60);
    (0..requests).any(|_| {
        now += Time::from_millis(250);
        let (from, first) = request_at(&mut host, now).unwrap();
        let rest = &blocks[first.0 as usize - 1..];
        let sent = if from == correct { rest[..page.min(rest.len())].into() } else { lie(rest) };
        send_page(&mut host, now, from, first, sent);
        host.has_whole_log()
    })
}

/// A correct peer's page is short if a large block or a long run comes next.
#[test]
fn liars_cannot_undo_a_correct_peers_short_pages() {
    let out_of_place = |blocks: &[Block]| blocks[1..].iter().take(1).cloned().collect();
    assert!(copies_among_liars(100, 1000, out_of_place), "the control");
    assert!(copies_among_liars(100, 30, out_of_place), "the copy never ends");
}
