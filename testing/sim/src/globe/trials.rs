//! What happens to the fleet, and the target for each time.

use std::sync::Arc;

use cordon_ledger::{HostId, Time};
use cordon_liars::{BadRelay, Junk, JunkKind, Role, TraitorKind};

use super::{Figure, Globe, Outbreak};
use crate::{Broken, deadlines, ms};

/// The reports that all the liars send together: at once, and then each second.
const JUNK: (usize, f64) = (100_000, 50_000.0);
/// The junk is less in a fleet that is smaller than this.
const FULL_JUNK_FROM: usize = 40_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trial {
    /// Nothing happens for 10 s, in which the log shows what the crowd sends. Then one host detects a bug.
    Rest,
    /// One host detects a bug, at each end of the line and in the middle. Each time, one host in 1,000 dies and another starts.
    One,
    /// 32 hosts detect a bug each, within a second.
    Burst,
    /// A sixth of the sites are cut off until their leases have ended, and miss eight bugs.
    Region,
    /// Ten members are traitors, 10% of the hosts send junk, and 30% are bad relays.
    Attack,
    /// One site starts with empty disks.
    Wipe,
    /// Every host starts again at one instant.
    Restart,
    /// A new committee is drawn. Each host makes a pass over the fleet, so this takes long at full size.
    Rotation,
    /// Every host fetches a build. Each hashes all of it, so this is too slow for the whole fleet.
    Build,
    /// Many hosts fall silent for good, just as one host detects a bug.
    Silence,
    /// 10,000 hosts ask to join at once.
    Join,
}

fn timed(what: impl Into<String>, outbreak: Outbreak, target: u64) -> Figure {
    Figure { outbreak: Some(outbreak), ..waited(what, outbreak.last.0, target) }
}

fn waited(what: impl Into<String>, took: Time, target: u64) -> Figure {
    Figure { what: what.into(), took, target: ms(target), outbreak: None }
}

impl Globe {
    pub fn run(&mut self, trial: Trial) -> Result<Vec<Figure>, Broken> {
        let sites = self.conditions.sites;
        self.settle()?;
        match trial {
            Trial::Rest => {
                self.run_for(ms(10_000))?;
                Ok(vec![timed("One bug, after a rest", self.one_bug(0)?, 1000)])
            }
            Trial::One => [0, sites / 2, sites - 1].into_iter().map(|it| self.churn(it)).collect(),
            Trial::Burst => {
                let up = self.up.clone();
                let burst = self.outbreaks(&up[..32], ms(1000), &up)?;
                Ok(vec![timed("32 bugs in a second", burst, 2000), self.afterwards()?])
            }
            Trial::Region => Ok(vec![self.cut_region()?]),
            Trial::Attack => self.attack(),
            Trial::Wipe => {
                let (now, empty) = (self.now(), Arc::new(self.world.genesis_chain.clone()));
                let site = self.up_in(|site| site == 0);
                self.stop(&site);
                site.iter().for_each(|&host| self.world.crowd().start(now, host, empty.clone()));
                Ok(vec![waited("A site fetches the whole log", self.catch_up()?, 5000)])
            }
            Trial::Restart => {
                (0..self.world.machines.len()).for_each(|machine| self.world.halt(machine));
                self.world.forget_links();
                self.world.start_eligible()?;
                self.restart(&[&self.up[..], &self.liars].concat());
                Ok(vec![waited("Every host restarts", self.catch_up()?, 5000)])
            }
            Trial::Rotation => {
                Ok(vec![waited("A rotation", self.rotate()?, 5000), self.afterwards()?])
            }
            Trial::Build => Ok(vec![waited("A new build", self.add_build()?, 60_000)]),
            Trial::Join => Ok(vec![waited("10,000 hosts join", self.join()?, 120_000)]),
            Trial::Silence => {
                let (percent, detector) = (self.conditions.silent, self.up_in(|it| it == 0)[0]);
                self.up.retain(|&host| host != detector);
                let silent = self.up.split_off(self.up.len() * usize::from(100 - percent) / 100);
                self.up.push(detector);
                self.stop(&silent);
                let liars =
                    self.liars.split_off(self.liars.len() * usize::from(100 - percent) / 100);
                self.stop(&liars);
                let outbreak = self.outbreaks(&[detector], Time::ZERO, &self.up.clone())?;
                Ok(vec![timed(format!("{percent}% fall silent"), outbreak, 2000)])
            }
        }
    }

    /// Waits until every host has logged every bug so far.
    fn settle(&mut self) -> Result<Time, Broken> {
        let bugs = 1..=self.detected.len() as u32;
        self.wait("all are ordered", |world| bugs.clone().all(|bug| world.is_certified(bug)))?;
        self.catch_up()
    }

    fn up_in(&mut self, is_site: impl Fn(u8) -> bool) -> Vec<HostId> {
        let crowd = self.world.crowd();
        self.up.iter().copied().filter(|&host| is_site(crowd.datacenter_of(host))).collect()
    }

    fn one_bug(&mut self, site: u8) -> Result<Outbreak, Broken> {
        let hosts = self.up_in(|it| it == site);
        self.outbreaks(&[hosts[self.detected.len() % hosts.len()]], Time::ZERO, &self.up.clone())
    }

    fn churn(&mut self, site: u8) -> Result<Figure, Broken> {
        self.settle()?;
        let count = self.down.len().min(self.up.len() / 1000);
        let (dying, back) = (self.up.drain(..count), self.down.drain(..count));
        let (dying, back) = (Vec::from_iter(dying), Vec::from_iter(back));
        self.stop(&dying);
        self.restart(&back);
        let outbreak = self.one_bug(site)?;
        self.up.extend(back);
        self.down.extend(dying);
        Ok(timed(format!("One bug, from site {site}"), outbreak, 1000))
    }

    fn afterwards(&mut self) -> Result<Figure, Broken> {
        self.run_for(ms(2000))?;
        Ok(timed("One bug, 2 s after that", self.one_bug(0)?, 1000))
    }

    fn cut_region(&mut self) -> Result<Figure, Broken> {
        let (edge, began) = (self.conditions.sites.div_ceil(6), self.now());
        let mut region = self.world.hosts();
        region.retain(|&host| self.world.crowd().datacenter_of(host) < edge);
        self.world.isolate(&region);
        let rest = self.up_in(|site| site >= edge);
        self.outbreaks(&rest[..8], ms(250), &rest)?;
        self.run_for((began + ms(5500)).saturating_sub(self.now()))?;
        self.world.heal();
        Ok(waited(format!("{edge} sites catch up"), self.catch_up()?, 5000))
    }

    /// They are correct until the attack.
    pub(super) fn recruit_liars(&mut self) {
        self.world.adversary.roles.hold(true);
        let members = deadlines::in_turn(&self.world).take(self.world.plan.f());
        for (host, &kind) in members.zip(TraitorKind::EACH.iter().cycle()) {
            self.world.assign_role(host, Role::Traitor(kind));
        }
        let tenth = self.conditions.hosts as usize / 10;
        self.liars = self.up.split_off(self.up.len() - 4 * tenth);
        let (flooders, relays) = self.liars.split_at(tenth);
        let sharers = tenth.max(FULL_JUNK_FROM / 10);
        let (pending, rate) = ((JUNK.0 / sharers) as u32, JUNK.1 / sharers as f64);
        for (&host, &kind) in flooders.iter().zip(JunkKind::EACH.iter().cycle()) {
            let junk = Junk { kind, rate, pending, flood: 0, first_bug: 0, bugs: 0 };
            self.world.assign_role(host, Role::Junk(junk));
        }
        for (&host, &kind) in relays.iter().zip(BadRelay::EACH.iter().cycle()) {
            self.world.assign_role(host, Role::BadRelay(kind));
        }
    }

    fn attack(&mut self) -> Result<Vec<Figure>, Broken> {
        self.world.adversary.roles.hold(false);
        self.run_for(ms(1000))?;
        let sites = self.conditions.sites;
        let detectors = [0, sites / 2, sites - 1].map(|site| self.up_in(|it| it == site)[0]);
        let outbreak = self.outbreaks(&detectors, ms(1000), &self.up.clone())?;
        self.world.adversary.roles.hold(true);
        Ok(vec![timed("Traitors, junk and bad relays", outbreak, 2000), self.afterwards()?])
    }
}
