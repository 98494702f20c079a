//! A traitor becomes the steward, and leaves a command out of every batch that it proposes.
//!
//! One correct member has a slow disk. The traitors hurry the others into round 2, before those have seen a quorum
//! prevote for the command.

use cordon_ledger::{Batch, Command, Entry, Height, HostId, LogIndex, Phase, Round, Time};

use crate::{Broken, DiskFault, Plan, Tactics, World, ms, sandbox};

impl World {
    fn all_vote(&mut self, traitors: &[HostId], rounds: &[(u32, Option<Batch>)]) {
        let steps = rounds.iter().flat_map(|(round, batch)| {
            [Phase::Prevote, Phase::Precommit].map(|it| (Round(*round), it, batch.clone()))
        });
        let steps = Vec::from_iter(steps);
        for &traitor in traitors {
            let ballot = self.ballot(traitor, self.chain().height().next(), &steps);
            self.say(traitor, &self.members(), &ballot);
        }
    }

    /// One signature for which a correct member has voted in round 0 of the next height.
    fn one_signature(&self) -> Option<Batch> {
        let steps = self.checker.tallies.get(self.log().len())?.seals.keys();
        let batch = steps.filter(|it| it.0 == Round(0)).find_map(|it| it.2.as_ref())?;
        Batch::select(batch.entries().iter().filter(|it| it.signature().is_some()).take(1))
    }
}

/// How many blocks of round 2 go before the command.
fn blocks_censored(seed: u64, slow_sync: Time) -> Result<usize, Broken> {
    let plan = Plan { datacenters: 7, replace_after: ms(3_600_000), ..Plan::new(7, seed) };
    let mut world = World::new(plan);
    world.start_all()?;
    world.expect("every host is ready", ms(30_000), |world| world.all_have(Height(0)))?;
    let mut members = world.members();
    let steward = world.leader_among(&members, Round(3));
    members.sort_by_key(|&it| it != steward);
    let (traitors, victim) = (&members[..2], members[2]);
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });

    // One member stalls once, so the first height needs a lot.
    let bug = world.release_bug(&members);
    world.expect("the first bug is confirmed", ms(1000), |it| it.confirmed_at(bug).is_some())?;
    world.pause(victim, ms(1200));
    for round in 0..4 {
        let batch = Batch::select([&Entry::Signature(sandbox::signature(bug))]);
        world.all_vote(traitors, &[(round, None), (3, batch)][usize::from(round == 3)..]);
        world.run_until(ms(250), |it| !it.log().is_empty())?;
    }
    world.run_for(ms(2000))?;
    assert_eq!(world.log()[0].installed.block.round, Round(3), "seed {seed}");

    world.set_disk(victim, DiskFault::None, slow_sync);
    let (began, mut hurried, mut proposed) = (world.now() + ms(1000), Height(0), Height(0));
    let has_command =
        |it: &World| it.log().iter().any(|it| it.installed.block.batch.command().is_some());
    let mut before = 0;
    while !has_command(&world) {
        assert!(world.now() < began + ms(5000), "seed {seed}: the command is still not ordered");
        if world.now().as_millis().is_multiple_of(50) {
            world.release_bug(&members);
        }
        if world.now() == began {
            before = world.log().len();
            world.command(Command::Revoke(LogIndex(1)));
        }
        let height = world.chain().height().next();
        if std::mem::replace(&mut hurried, height) != height {
            world.all_vote(traitors, &[(0, None), (1, None)]);
        }
        if proposed != height
            && let Some(batch) = world.one_signature()
        {
            proposed = height;
            world.all_vote(traitors, &[(1, None), (2, Some(batch))]);
        }
        world.run_for(ms(1))?;
    }
    let blocks = world.log()[before..].iter().map(|it| &it.installed.block);
    Ok(blocks.filter(|it| it.round == Round(2) && it.batch.command().is_none()).count())
}

#[test]
fn a_steward_cannot_keep_a_revocation_out_of_the_log() {
    let runs =
        (0..4).flat_map(|seed| [100, 150, 250].map(|it| blocks_censored(seed, ms(it)).unwrap()));
    let censored = Vec::from_iter(runs);
    assert!(censored.iter().any(|&it| it > 0), "the control: the steward is followed");
    // One more block may end while the command is on its way.
    assert!(censored.iter().all(|&it| it <= 3), "{censored:?}");
}
