//! Traitors complete a voucher in secret and show it only to ordinary hosts, or offer vouchers that are false or spent.

use cordon_host::{Message, gossip};
use cordon_ledger::{HostId, Signature, Voucher};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::{World, sandbox};

impl World {
    /// Lets the adversary use the parts of vouchers that a correct member has just sealed.
    pub(super) fn use_parts(&mut self, signature: Signature) {
        let each = 4.0 / f64::from(self.plan.seats);
        let Some(voucher) = self.secret_voucher(signature) else { return };
        if self.chance(self.adversary.tactics.revelation * each) {
            let hosts = self.some_of(&self.ordinary());
            self.push_voucher(&hosts, voucher.clone());
        }
        if self.chance(self.adversary.tactics.forgery * each) {
            let old = self.adversary.old_voucher.replace(voucher.clone());
            let fake = Voucher { signature: sandbox::signature(sandbox::FIRST_FAKE), ..voucher };
            let lie = old.filter(|_| self.rng.random()).unwrap_or(fake);
            self.push_voucher(&self.hosts(), lie);
        }
    }

    fn push_voucher(&mut self, to: &[HostId], voucher: Voucher) {
        let traitors = self.traitors(self.chain().height().next());
        let Some(&traitor) = traitors.choose(&mut self.rng) else { return };
        self.checker.confirmations.shown.entry(voucher.signature).or_insert(voucher.epoch);
        self.say(traitor, to, &Message::Gossip(gossip::Message::Voucher(voucher)));
    }
}

#[cfg(test)]
mod tests {
    use cordon_host::Input;
    use cordon_ledger::{Command, Epoch, Height, LogIndex, Time};

    use super::*;
    use crate::adversary::padded_leaders::show_candidate;
    use crate::{Broken, Plan, Tactics, Verdict, ms};

    fn ready_world(plan: Plan) -> Result<World, Broken> {
        let mut world = World::new(plan);
        world.start_all()?;
        world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
        Ok(world)
    }

    /// Only f+1 correct members can reproduce bug 1, and they have given it up. The traitors have its voucher.
    fn with_secret_voucher(seed: u64) -> Result<(World, Voucher), Broken> {
        let mut world = ready_world(Plan { is_native: true, eligible: 60, ..Plan::new(7, seed) })?;
        let (members, racy) = (world.members(), sandbox::input(1, 0));
        members[..2].iter().for_each(|&traitor| world.corrupt(traitor));
        for machine in world.machines.iter_mut().filter(|it| !members[4..].contains(&it.host)) {
            machine.programs.unseen_inputs.insert(racy.clone());
        }
        members.iter().for_each(|&it| show_candidate(&mut world, it, Time::ZERO, 1, racy.to_vec()));
        world.run_for(ms(11_000))?;
        assert!(world.confirmed_at(1).is_none(), "the set-up");
        let voucher = world.secret_voucher(sandbox::signature(1)).expect("three have sealed");
        Ok((world, voucher))
    }

    /// Shows the voucher to one host, whose flood reaches nobody, and returns that host. The traitors then fall silent.
    fn show_to_one(world: &mut World, voucher: Voucher) -> Result<HostId, Broken> {
        let host = *world.ordinary().last().expect("there are many");
        world.cut(&[host], &world.hosts());
        world.push_voucher(&[host], voucher);
        world.expect("it enforces", ms(100), |world| world.enforces(host, 1))?;
        world.run_for(ms(200))?;
        world.heal();
        world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
        Ok(host)
    }

    #[test]
    fn a_voucher_that_only_one_host_has_seen_reaches_the_log() -> Verdict {
        for seed in 0..8 {
            let (mut world, voucher) = with_secret_voucher(seed)?;
            show_to_one(&mut world, voucher)?;
            world.expect("ordered", ms(5000), |it| it.is_certified(1) && it.all_enforce(1))?;
        }
        Ok(())
    }

    #[test]
    fn it_does_so_across_a_handover() -> Verdict {
        for seed in 0..4 {
            let (mut world, voucher) = with_secret_voucher(seed)?;
            let host = show_to_one(&mut world, voucher)?;
            world.cut(&[host], &world.hosts());
            world.command_rotation();
            world
                .expect("a handover", ms(30_000), |it| it.chain().committee().epoch() > Epoch(0))?;
            assert!(!world.is_certified(1) && world.enforces(host, 1), "the set-up");
            world.heal();
            world.expect("ordered", ms(5000), |world| world.is_certified(1))?;
        }
        Ok(())
    }

    /// No committee could order it by then.
    #[test]
    fn a_host_that_nobody_has_heard_for_two_handovers_gives_its_voucher_up() -> Verdict {
        let (mut world, voucher) = with_secret_voucher(0)?;
        let host = show_to_one(&mut world, voucher)?;
        world.isolate(&[host]);
        for epoch in [1, 2].map(Epoch) {
            world.command_rotation();
            world.expect("a handover", ms(30_000), |it| it.chain().committee().epoch() >= epoch)?;
        }
        assert!(world.enforces(host, 1), "the set-up");
        world.heal();
        world.expect("it gives it up", ms(5000), |world| !world.enforces(host, 1))
    }

    #[test]
    fn liars_who_hand_back_false_vouchers_only_delay_a_true_one() -> Verdict {
        let (mut world, voucher) = with_secret_voucher(0)?;
        let fake =
            Voucher { signature: sandbox::signature(sandbox::FIRST_FAKE), ..voucher.clone() };
        let host = show_to_one(&mut world, voucher)?;
        let liars = Vec::from_iter(world.ordinary().into_iter().filter(|&it| it != host).take(40));
        for _ in 0..500 {
            for (&from, member) in liars
                .iter()
                .flat_map(|it| world.members().into_iter().map(move |to| (it, to)))
                .collect::<Vec<_>>()
            {
                let message = Message::Gossip(gossip::Message::HandBack(fake.clone()));
                world.post(world.home(member), Time::ZERO, Input::Message { from, message });
            }
            world.run_for(ms(10))?;
        }
        assert!(world.is_certified(1));
        Ok(())
    }

    /// The checker refuses an answer that no certificate backs.
    #[test]
    fn no_detector_is_told_that_a_voucher_makes_its_detection_safe() -> Verdict {
        let (mut world, voucher) = with_secret_voucher(0)?;
        let host = *world.ordinary().last().expect("there are many");
        world.cut(&[host], &world.hosts());
        world.detect(host, 1);
        world.run_for(ms(50))?;
        show_to_one(&mut world, voucher)?;
        assert!(world.checker.owed.is_empty());
        world.expect("answered", ms(5000), |world| !world.checker.owed.is_empty())
    }

    #[test]
    fn a_voucher_brings_back_no_signature_that_was_revoked_and_allowed() -> Verdict {
        let (mut world, voucher) = with_secret_voucher(0)?;
        show_to_one(&mut world, voucher.clone())?;
        world.expect("ordered", ms(5000), |world| world.is_certified(1))?;
        for command in [Command::Revoke(LogIndex(1)), Command::Allow(LogIndex(1))] {
            world.command(command);
            world.expect("the command", ms(5000), |world| !world.has_commands())?;
            world.run_for(ms(2000))?;
            world.push_voucher(&world.hosts(), voucher.clone());
            world.run_for(ms(2000))?;
            assert!(world.hosts().into_iter().all(|host| !world.enforces(host, 1)));
        }
        Ok(())
    }

    #[test]
    fn a_false_voucher_is_enforced_nowhere() -> Verdict {
        let (mut world, voucher) = with_secret_voucher(0)?;
        world.push_voucher(&world.hosts(), Voucher { signature: sandbox::signature(2), ..voucher });
        world.run_for(ms(3000))?;
        assert!(world.confirmed_at(2).is_none());
        Ok(())
    }

    #[test]
    fn traitors_with_many_vouchers_do_not_choose_how_many_a_host_checks() -> Verdict {
        let (mut world, _) = with_secret_voucher(0)?;
        let (members, host) = (world.members(), *world.ordinary().last().expect("there are many"));
        world.cut(&members[4..], &members[..4]);
        for bug in 2..22 {
            let input = sandbox::input(bug, 0).to_vec();
            members[4..]
                .iter()
                .for_each(|&it| show_candidate(&mut world, it, Time::ZERO, bug, input.clone()));
        }
        world.run_for(ms(300))?;
        world.isolate(&[host, members[0], members[1]]);
        let taken = |world: &World| (2..22).filter(|&bug| world.enforces(host, bug)).count();
        for (wait, most) in [(100, 2), (5000, 4)] {
            for bug in (2..22).cycle().take(wait / 5) {
                let voucher =
                    world.secret_voucher(sandbox::signature(bug)).expect("three have sealed");
                world.push_voucher(&[host], voucher);
                world.run_for(ms(5))?;
            }
            assert_eq!(taken(&world), most);
        }
        Ok(())
    }

    /// No detector has the input, so only a member's disk can bring the signature back.
    #[test]
    fn a_power_cut_just_as_the_first_host_enforces_loses_no_signature() -> Verdict {
        for seed in 0..4 {
            let mut world = ready_world(Plan::new(4, seed))?;
            world.corrupt(world.members()[0]);
            world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
            world.release_bug(&world.members());
            let enforced = |world: &World| world.checker.confirmations.enforced.len();
            while enforced(&world) == 0 {
                world.run_for(Time::from_micros(20))?;
            }
            world.hosts().into_iter().for_each(|host| world.cut_power(host));
            world.start_all()?;
            world.expect("ordered", ms(10_000), World::owes_nothing)?;
        }
        Ok(())
    }

    #[test]
    fn every_host_enforces_a_lone_signature_before_its_certificate_has_reached_it() -> Verdict {
        let mut world = ready_world(Plan { datacenters: 12, ..Plan::new(31, 0) })?;
        world.detect(world.ordinary()[0], 1);
        let mut on_voucher = std::collections::BTreeSet::new();
        while !world.all_enforce(1) {
            world.run_for(ms(1))?;
            let has_only_voucher = |host: &HostId| {
                let cx = world.host(*host).expect("it runs").context();
                cx.confirmed.voucher(cx.chain, sandbox::signature(1)).is_some()
            };
            on_voucher.extend(world.hosts().into_iter().filter(has_only_voucher));
        }
        assert_eq!(on_voucher.len(), world.hosts().len());
        Ok(())
    }
}
