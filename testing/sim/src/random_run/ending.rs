//! The end of a run, in which the fleet must recover and then meet its deadlines.

use super::{HEIGHTS, RECOVERY, RandomRun};
use crate::{Loss, Promise, Verdict, World, ms};
use cordon_host::{Presence, Waiting};
use cordon_ledger::{Epoch, Height, HostId, Time};
use rand::seq::IndexedRandom;

impl RandomRun {
    pub(super) fn settle(&mut self) -> Verdict {
        let what = "each detection that was taken is certified";
        self.world.run_until(RECOVERY, World::owes_nothing)?;
        // A leaver can say `Kept` after the faults have ended, and just before the log removes it.
        self.excuse_leavers();
        if let Err(broken) = self.world.expect(what, Time::ZERO, World::owes_nothing) {
            let host = self.paused_beyond_f().filter(|_| broken.promise == Promise::Progress);
            self.world.delete_mark(host.ok_or(broken)?)?;
            self.world.expect(what, RECOVERY, World::owes_nothing)?;
        }
        let world = &mut self.world;
        world.expect("each command is in the log", RECOVERY, |world| !world.has_commands())?;
        world.expect("each join is decided", RECOVERY, |world| !world.has_joiners())?;
        let rotated = |world: &World| world.chain().committee().epoch() > Epoch(0);
        // Hosts that were passed over while they were down are not drawn again until the next draw.
        if !world.run_until(ms(8000), rotated)? {
            world.command_rotation();
        }
        world.expect("a handover", RECOVERY, rotated)?;
        while self.world.chain().height().next() < HEIGHTS {
            self.outbreak()?;
        }
        Ok(())
    }

    /// Members that have left are dead. If there are f of those and another loses the
    /// only copy of a block, it must say so and wait for the operator. Returns that member.
    fn paused_beyond_f(&self) -> Option<HostId> {
        let world = &self.world;
        let running = || world.hosts().into_iter().filter_map(|host| world.host(host));
        let is_gone = running().all(|host| host.chain().height() < world.chain().height());
        let paused = running().find(|host| host.status().waiting == Some(Waiting::LogLost))?;
        let has_left = |member| !world.chain().fleet().has(member);
        let left = paused.chain().committee().hosts().filter(|&member| has_left(member)).count();
        (is_gone && left >= world.plan.f()).then(|| paused.id())
    }

    /// Runs one outbreak. Returns when it began, and the height at which it was ordered.
    fn outbreak(&mut self) -> Result<(Time, Height), crate::Broken> {
        let world = &mut self.world;
        // With small limits, a detector that is still at work would rightly answer that it is busy.
        // A host takes up its saved detections when it becomes ready, so both must hold at once.
        let is_free = |world: &World, host| world.host(host).is_none_or(|it| !it.is_submitting());
        world.expect("every host catches up, and every detector has room", RECOVERY, |world| {
            let idle = |host| world.host(host).is_none_or(|host| host.status().waiting.is_none());
            let can_replay =
                |host| world.host(host).is_none_or(|it| !it.status().presence.fetching);
            world.all_have(world.chain().height())
                && (!world.plan.has_module_files || world.ordinary().into_iter().all(can_replay))
                && world.chain().committee().hosts().all(|m| !world.is_honest(m) || idle(m))
                && world.machines.iter().all(|machine| machine.paused_until <= world.now())
                && (!self.is_crowded || world.ordinary().into_iter().all(|it| is_free(world, it)))
        })?;
        self.bugs += 1;
        let (bug, began) = (self.bugs, world.now());
        world.detect(*world.ordinary().choose(&mut self.rng).expect("f+1 are honest"), bug);
        world.expect("a new detection is certified", RECOVERY, |world| world.is_certified(bug))?;
        Ok((began, world.chain().height()))
    }

    /// A host that is no member starts again with an empty disk, among the liars.
    pub(super) fn rejoin(&mut self) -> Verdict {
        let host = *self.world.ordinary().choose(&mut self.rng).expect("f+1 are honest");
        self.world.lose_disk(host, Loss::Empty, false);
        self.world.start(host)?;
        self.world
            .expect("a wiped host is current", Time::from_secs(5), |world| world.is_ready(host))
    }

    /// No host may be left with work that never ends, or go on showing an operator a fault that is over.
    pub(super) fn fall_quiet(&mut self) -> Verdict {
        self.world.expect("every host falls quiet", RECOVERY, |world| {
            let honest = world.hosts().into_iter().filter(|&host| world.is_honest(host));
            honest.filter_map(|host| world.host(host)).all(|host| {
                let Presence { stalled, lost, copying, .. } = host.status().presence;
                let may_be_copying = world.checker.has_risked_evidence;
                !stalled && !lost && !host.is_submitting() && (may_be_copying || !copying)
            })
        })
    }

    pub(super) fn timed_outbreak(&mut self) -> Verdict {
        let (began, height) = self.outbreak()?;
        let confirmed = self.world.now() - began;
        self.confirmed = self.world.confirmed_at(self.bugs).map_or(confirmed, |at| at - began);
        self.world.expect("every host installs", RECOVERY, |world| world.all_have(height))?;
        let installed = self.world.now() - began;
        Promise::Deadline.holds(confirmed <= ms(1000) && installed <= ms(2000), || {
            format!("in the log after {confirmed:?}, and on every host after {installed:?}")
        })
    }
}
