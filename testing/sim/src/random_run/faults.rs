//! Chooses the victims of a fault, injects it, and ends it.

use super::{Fault, RandomRun};
use crate::daemon::SYNC_TAKES;
use crate::network::up_to;
use crate::{DiskFault, Loss, NetworkConditions, SandboxConditions, Verdict, ms};
use cordon_ledger::{Command, HostId};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

impl RandomRun {
    pub(super) fn any_host(&mut self) -> HostId {
        *self.world.hosts().choose(&mut self.rng).expect("a fleet has hosts")
    }

    /// Chooses a host for a fault. Most are members, since faults matter most there.
    fn victim(&mut self) -> HostId {
        let member = *self.world.members().choose(&mut self.rng).expect("a committee has members");
        let enrolled = self.world.chain().fleet().has(member);
        if enrolled && self.rng.random_ratio(3, 4) { member } else { self.any_host() }
    }

    pub(super) fn some_hosts(&mut self) -> Vec<HostId> {
        let share = self.rng.random_range(0.1..0.7);
        self.world.hosts().into_iter().filter(|_| self.rng.random_bool(share)).collect()
    }

    pub(super) fn inject(&mut self, fault: Fault) -> Verdict {
        // A fault strikes as large a share of a large committee as of a small one.
        let count = self.rng.random_range(1..=self.world.plan.f());
        let mut victims: Vec<_> = (0..count).map(|_| self.victim()).collect();
        let (some, others) = (self.some_hosts(), self.some_hosts());
        let (world, rng) = (&mut self.world, &mut self.rng);
        let network_conditions = world.network.network_conditions;
        match fault {
            Fault::Partition => world.isolate(&some),
            Fault::OneWayCut => world.cut(&some, &others),
            Fault::BlindSpots => {
                world.network.salt = rng.random();
                world.set_network_conditions(NetworkConditions {
                    blind_spots: rng.random_range(0.1..0.5),
                    ..network_conditions
                });
            }
            Fault::NetworkConditions => world.set_network_conditions(NetworkConditions {
                loss: rng.random_range(0.0..0.4),
                duplication: rng.random_range(0.0..0.2),
                lag: up_to(4 * world.plan.round_trip + ms(100), rng),
                ..network_conditions
            }),
            Fault::Roster => self.change_roster(victims[0]),
            Fault::Stranded => return self.strand(victims),
            Fault::Overtaken => return self.overtake(victims, some),
            Fault::Sandbox => {
                let mut share = || *[0.0, 0.3, 1.0].choose(rng).expect("three");
                let (replay_failures, load_failures) = (share(), share() / 2.0);
                let [replay_takes, load_takes] = [500, 3000].map(|most| up_to(ms(most), rng));
                let conditions =
                    SandboxConditions { replay_takes, load_takes, replay_failures, load_failures };
                victims.iter().chain(&some).for_each(|&host| world.set_sandbox(host, conditions));
            }
            Fault::NarrowLink => {
                let rate = *[5_000, 50_000, 1_000_000].choose(rng).expect("three");
                victims.iter().chain(&some).for_each(|&host| world.set_link(host, Some(rate)));
            }
            Fault::Blackout => {
                victims = if rng.random() { world.hosts() } else { world.members() };
                victims.retain(|&host| world.chain().fleet().has(host));
                victims.iter().for_each(|&host| world.cut_power(host));
            }
            _ => victims.iter().for_each(|&host| self.strike(host, fault)),
        }
        if self.rng.random_ratio(2, 3) {
            victims.into_iter().try_for_each(|host| self.world.start(host))?;
        }
        Ok(())
    }

    fn strike(&mut self, host: HostId, fault: Fault) {
        let loses_disk = fault == Fault::LostDisk && self.may_lose_disk(host);
        let (world, rng) = (&mut self.world, &mut self.rng);
        match fault {
            Fault::LostDisk if loses_disk => {
                let loss = *[Loss::Empty, Loss::Old, Loss::Corrupt].choose(rng).expect("three");
                world.lose_disk(host, loss, rng.random());
            }
            Fault::LostDisk | Fault::PowerCut => world.cut_power(host),
            Fault::FailingDisk => {
                let disk_faults = [DiskFault::None, DiskFault::Full, DiskFault::SyncFails];
                world.set_disk(host, *disk_faults.choose(rng).expect("three"), up_to(ms(200), rng));
            }
            Fault::Pause => world.pause(host, up_to(8 * world.plan.round_trip + ms(200), rng)),
            Fault::Skew => world.set_clock(host, rng.random_range(30..300)),
            _ => world.crash(host),
        }
    }

    /// The first time, chooses who is stranded. Later, restarts one of them where it is.
    fn strand(&mut self, victims: Vec<HostId>) -> Verdict {
        self.stranded.retain(|&host| self.world.chain().fleet().has(host));
        if let Some(&host) = self.stranded.choose(&mut self.rng) {
            self.strike(host, Fault::LostDisk);
            self.world.start(host)?;
            return self.world.run_for(up_to(ms(3000), &mut self.rng));
        }
        self.stranded = [victims, vec![self.any_host()]].concat();
        self.end_faults()?;
        self.world.command_rotation();
        let epoch = self.world.chain().committee().epoch();
        self.world.run_until(ms(3000), |world| world.chain().committee().epoch() > epoch).map(drop)
    }

    fn overtake(&mut self, victims: Vec<HostId>, mut island: Vec<HostId>) -> Verdict {
        self.end_faults()?;
        let (draws, trip) = (self.world.chain().draws(), self.world.plan.round_trip + ms(10));
        self.world.command_rotation();
        self.world.run_until(ms(1000), |world| world.chain().draws() > draws)?;
        self.world.run_for(up_to(2 * trip, &mut self.rng))?;
        let mut deaf = self.world.members();
        deaf.shuffle(&mut self.rng);
        // Members that are not nominees come first, so that the next committee can work without them.
        deaf.sort_by_key(|&host| self.world.chain().nominees().iter().any(|n| n.host == host));
        deaf.truncate(self.world.chain().committee().quorum());
        self.world.cut(&self.world.hosts(), &deaf);
        self.bugs += 1;
        let detector = self.any_host();
        self.world.detect(detector, self.bugs);
        self.world.run_for(8 * trip)?;

        self.world.heal();
        self.world.set_network_conditions(NetworkConditions {
            blind_spots: 1.0,
            ..NetworkConditions::default()
        });
        island.extend(deaf.iter().chain(&victims));
        self.world.isolate(&island);
        for host in victims {
            if self.world.chain().fleet().has(host) {
                self.strike(host, Fault::LostDisk);
                self.world.start(host)?;
            }
        }
        self.world.run_for(up_to(ms(2000), &mut self.rng))?;
        self.world.set_network_conditions(NetworkConditions::default());
        Ok(())
    }

    /// Changes the roster at most once in a run, because the fleet has only one host to spare.
    fn change_roster(&mut self, host: HostId) {
        if !self.world.is_honest(host) || std::mem::replace(&mut self.roster_changed, true) {
            return;
        }
        match self.rng.random_range(0..3) {
            0 => self.world.command_join(true),
            1 => self.world.command_rekey(host),
            // A member that leaves is as good as dead until it is replaced.
            _ if self.world.hosts().iter().all(|&host| self.world.is_honest(host)) => {
                self.world.command(Command::Leave(host));
            }
            _ => {}
        }
    }

    /// Ends every fault but the liars and the stranding.
    pub(super) fn end_faults(&mut self) -> Verdict {
        self.world.heal();
        if !self.stranded.is_empty() {
            let mut rest = self.world.hosts();
            rest.retain(|&host| self.world.is_honest(host) && !self.stranded.contains(&host));
            self.world.cut(&self.stranded, &rest);
            self.world.cut(&rest, &self.stranded);
        }
        self.world.set_network_conditions(NetworkConditions::default());
        for host in self.world.hosts() {
            if self.kinds.contains(&Fault::FailingDisk) {
                self.world.set_disk(host, DiskFault::None, SYNC_TAKES);
            }
            if self.kinds.contains(&Fault::Sandbox) {
                self.world.set_sandbox(host, SandboxConditions::default());
            }
            if self.kinds.contains(&Fault::NarrowLink) {
                self.world.set_link(host, None);
            }
            if self.kinds.contains(&Fault::Skew) {
                self.world.set_clock(host, 100);
            }
        }
        self.world.start_all()
    }
}
