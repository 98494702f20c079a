//! Liars whose offers are never made good.

use super::*;

fn tell(host: &mut Host, now: Time, from: HostId, messages: impl IntoIterator<Item = Transfer>) {
    for message in messages.into_iter().map(Message::Transfer) {
        step(host, now, Input::Message { from, message });
    }
}

fn follow(host: &mut Host, history: &History) {
    let member = host.chain().committee().others(host.id()).next().unwrap();
    step(host, Time::ZERO, first_blocks(member, history.page()));
    assert_eq!(host.chain().last(), history.chain.last());
}

/// An offer of a far later epoch, with no valid seal.
fn unsealed_offer() -> Transfer {
    let mut manifest = History::new(0).with_terms(0..40).snapshot.unwrap().manifest;
    manifest.excerpt.block.certificate.seals.fill(Seal::default());
    Transfer::Offer(manifest)
}

/// A host that has all of `history`. If it is `lied_to`, one liar makes it a false offer, says that
/// it lacks the handovers, and never speaks again.
fn current_host(history: &History, lied_to: bool) -> Host {
    let mut host = wiped(0, founded(0, Arc::new(Ed25519)).anchor());
    follow(&mut host, history);
    if lied_to {
        let lies = [Transfer::Pruned, unsealed_offer(), Transfer::Handovers(Vec::new())];
        tell(&mut host, Time::ZERO, HostId(11), lies);
    }
    host
}

#[test]
fn a_false_offer_does_not_keep_a_host_asking_for_offers() {
    let offer = unsealed_offer();
    let renewed = |_, request: &Transfer| match request {
        Transfer::WantOffer(_) => Some(offer.clone()),
        _ => Some(Transfer::Handovers(Vec::new())),
    };
    for (lied_to, is_renewed) in [(false, false), (true, false), (true, true)] {
        let mut host = current_host(&History::new(0).with_terms(0..2), lied_to);
        let peers = |peer, request: &Transfer| renewed(peer, request).filter(|_| is_renewed);
        exchange(&mut host, peers);
        let asked = exchange(&mut host, peers);
        let asks = asked.iter().filter(|it| matches!(it, Transfer::WantOffer(_))).count();
        assert_eq!(asks, 0, "lied to: {lied_to}, renewed: {is_renewed}");
    }
}

/// The committee of epoch 2 retires, and five terms later its keys leak.
#[test]
fn a_false_offer_does_not_keep_a_retired_committee_trusted() {
    for lied_to in [false, true] {
        let early = History::new(0).with_terms(0..2);
        let (mut host, history) = (current_host(&early, lied_to), early.clone().with_terms(2..7));
        follow(&mut host, &history);

        let mut fork = early;
        (100..140).for_each(|bug| fork.add(Entry::Signature(signature(bug))));
        let state = fork.chain.clone();
        fork.add(Entry::Checkpoint(state.due_checkpoint().unwrap()));
        fork.snapshot = Some(state.snapshot(fork.blocks.last().unwrap().excerpt()));
        let offer = fork.answer(&Transfer::WantOffer(Height(0))).unwrap();
        tell(&mut host, Time::ZERO, HostId(10), [Transfer::Pruned, offer]);
        exchange(&mut host, |_, request| fork.answer(request));
        assert_eq!(host.chain().last(), history.chain.last(), "lied to: {lied_to}");
    }
}

/// The newest checkpoint is true, but only liars have it. They offer it whenever they are asked, and
/// send none of its state.
#[test]
fn a_true_checkpoint_that_liars_withhold_does_not_hold_up_an_older_one() {
    let history = History::new(0).with_terms(0..3);
    let hidden = history.clone().with_terms([3]);
    for has_liars in [false, true] {
        let mut host = wiped(0, history.chain.anchor());
        let honest = host.overlay().neighbours[0];
        if has_liars {
            exchange(&mut host, |peer, request| match request {
                Transfer::WantChunk(..) => None,
                _ => hidden.answer(request).filter(|_| peer != honest),
            });
        }
        exchange(&mut host, |peer, request| match request {
            _ if peer == honest => history.answer(request),
            Transfer::WantChunk(..) => None,
            _ => hidden.answer(request).filter(|_| has_liars),
        });
        assert_eq!(host.chain().last(), history.chain.last(), "liars: {has_liars}");
    }
}
