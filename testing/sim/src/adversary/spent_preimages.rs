//! The traitors overhear each preimage that a correct member reveals, and try to make it say more than it does.

use cordon_host::Message;
use cordon_host::gossip::Message::HashedPulse;
use cordon_host::gossip::{Beat, ChainEnds, Preimage, Proof, Pulse};
use cordon_ledger::{Epoch, HostId};
use rand::seq::IndexedRandom;

use crate::World;

impl World {
    /// Sends every host pulses of the traitors' beats and one of `member`, which shows no more than the host has.
    pub(super) fn spend_preimage(
        &mut self,
        member: HostId,
        (epoch, revealed, ends): (Epoch, Beat<Preimage>, &ChainEnds),
    ) {
        let height = revealed.height.next();
        let (committee, traitors) = (self.checker.committee(height).clone(), self.traitors(height));
        let seat = |host| committee.seat_of(host).map(|it| it.0);
        let Some((&liar, own_seat)) = traitors.choose(&mut self.rng).zip(seat(member)) else {
            return;
        };
        for host in self.hosts() {
            let Some(cx) = self.host(host).map(|it| it.context()) else { continue };
            let reached = (revealed.height.min(cx.chain.height()), cx.sequence().number);
            let beat =
                Beat { height: reached.0, number: revealed.number.min(reached.1), ..revealed };
            // The host could have had this preimage, when it last heard from the member.
            let kept =
                self.adversary.preimages.entry((member, host)).or_insert((beat, ends.clone()));
            if beat == revealed {
                *kept = (beat, ends.clone());
            }
            let (old, old_ends) = kept.clone();
            let redated = (Beat { clock: beat.clock, ..old }, old_ends);
            for (beat, ends) in [(beat, ends.clone()), redated] {
                let own = |&traitor| {
                    let key = self.term_key(traitor, height);
                    let seal = key.seal(self.chain().fleet().id(), &beat.statement(epoch));
                    Some((seat(traitor)?, beat.with(Proof::Seal(seal))))
                };
                let mut beats = Vec::from_iter(traitors.iter().filter_map(own));
                beats.push((own_seat, beat.with(Proof::Preimage(beat.seal))));
                beats.sort_by_key(|it| it.0);
                let pulse = Pulse { epoch, is_full: false, beats };
                self.say(
                    liar,
                    &[host],
                    &Message::Gossip(HashedPulse(pulse, vec![(own_seat, ends)])),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::Height;

    use crate::{Plan, Tactics, Verdict, World, ms};

    /// An ordinary host and `members` correct members can reach only each other and the traitor, which tells them
    /// nothing true. It helps the others to confirm a bug.
    fn is_not_ready_without_the_bug(members: usize) -> Verdict {
        let mut world = World::new(Plan { replace_after: ms(600_000), ..Plan::new(4, 0) });
        let (seats, ordinary) = (world.members(), world.ordinary());
        let (traitor, host) = (seats[0], ordinary[0]);
        world.corrupt(traitor);
        world.checks_leases = true;
        world.start_all()?;
        world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
        world.set_tactics(Tactics { spends_preimages: 1.0, ..Tactics::default() });
        world.run_for(ms(3000))?;
        assert_eq!(world.host(host).unwrap().not_ready_because(), None, "the control");
        let island = [&seats[1..=members], &[host]].concat();
        for outside in world.hosts().into_iter().filter(|it| !island.contains(it) && *it != traitor)
        {
            for &inside in &island {
                let [one, other] = [inside, outside].map(|it| world.home(it));
                world.adversary.apart.insert((one.min(other), one.max(other)));
            }
        }
        world.adversary.shut_out = island;
        world.detect(ordinary[1], 1);
        world.expect("confirmed", ms(5000), |world| world.enforces(ordinary[1], 1))?;
        world.run_for(ms(5000))?;
        for _ in 0..100 {
            assert!(
                !world.enforces(host, 1) && world.host(host).unwrap().not_ready_because().is_some()
            );
            world.run_for(ms(100))?;
        }
        Ok(())
    }

    #[test]
    fn a_preimage_stands_for_no_later_time_and_no_less_progress_than_its_own() -> Verdict {
        is_not_ready_without_the_bug(0)
    }

    #[test]
    fn a_member_that_is_cut_off_reveals_no_preimage() -> Verdict {
        is_not_ready_without_the_bug(1)
    }
}
