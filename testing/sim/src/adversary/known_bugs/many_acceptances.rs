//! A lying nominee seals thousands of acceptances, and traitors hand them to each member as proofs. They
//! fill the pool, so the correct nominees' acceptances are dropped, and those nominees are voted out.

use cordon_host::committee::{self, Proof, leaders};
use cordon_host::{Input, Message};
use cordon_ledger::*;

use crate::seals::{KeyName, key};
use crate::{Broken, Plan, Tactics, World, ms};

/// Returns how many correct nominees the log has replaced by the time of the handover.
fn replaced(floods: bool) -> Result<usize, Broken> {
    let mut world = World::new(Plan::new(31, 0));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    world.command_rotation();
    world.expect("a draw", ms(5000), |world| world.chain().draws() == 1)?;

    // The traitors are the first ten leaders, as in `deadlines.rs`, and one of them is a nominee again.
    let (chain, height) = (world.chain().clone(), world.chain().height());
    let first = leaders(&chain, Round(0)).into_iter().take(10);
    let traitors = Vec::from_iter(first.map(|seat| chain.committee().host_of(seat)));
    let host = traitors.iter().copied().find(|&it| chain.awaits(it)).expect("one is drawn");
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { splits_rounds: true, ..Tactics::default() });

    let (identity, epoch) = (key(KeyName::Identity(host, 0)), Epoch(1));
    let mut accepts = (0..).map(|n: u32| {
        let key = PublicKey(Digest::of("key", &n).0);
        let seal = identity.seal(chain.fleet().id(), &Statement::Accept { epoch, key });
        Entry::Accept(Box::new(Accept { host, epoch, key, seal }))
    });
    let mut said = Vec::new();
    for &traitor in traitors.iter().filter(|_| floods) {
        let entries = Vec::from_iter(accepts.by_ref().take(512));
        let vote = |(at, part)| (Round(at), Phase::Precommit, Batch::select(part));
        let votes = Vec::from_iter((0..).zip(entries.chunks(256)).map(vote));
        said.push((traitor, world.ballot(traitor, height.next(), &votes)));
        let proof = |it| Message::Committee(committee::Message::Proof(it, Proof::SelfContained));
        said.extend(entries.into_iter().map(|entry| (traitor, proof(entry))));
    }
    let mut waiting = world.members();
    waiting.retain(|member| !traitors.contains(member));
    let began = world.now();
    while world.chain().committee().epoch() == Epoch(0) && world.now() < began + ms(30_000) {
        let has_draw = |it: &mut HostId| world.host(*it).unwrap().chain().height() >= height;
        for member in Vec::from_iter(waiting.extract_if(.., has_draw)) {
            for (from, message) in said.clone() {
                world.post(world.home(member), ms(0), Input::Message { from, message });
            }
        }
        world.run_for(ms(if waiting.is_empty() { 100 } else { 1 }))?;
    }
    let entries = world.log().iter().flat_map(|it| it.installed.block.batch.entries());
    let is_wrong =
        |it: &&Entry| matches!(it, Entry::Replace { host, .. } if world.is_honest(*host));
    Ok(entries.filter(is_wrong).count())
}

#[test]
#[should_panic(expected = "ledger-3: correct nominees are replaced")]
fn a_lying_nominee_cannot_have_correct_nominees_replaced() {
    assert_eq!(replaced(false).unwrap(), 0, "the control, in which the traitors only split rounds");
    assert_eq!(replaced(true).unwrap(), 0, "ledger-3: correct nominees are replaced");
}
