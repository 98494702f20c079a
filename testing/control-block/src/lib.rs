//! The control block: the shared memory through which the lab controls the hosts of one machine.
//!
//! It is one memory-mapped file, written by the lab and read by the hosts. It holds the network
//! conditions (delay, loss and cuts) and the roles (which hosts lie, and how) of the whole fleet. A
//! change therefore costs the lab a few stores, and a host needs no system call to see it. Hosts
//! write back only their own [`Counter`]s, and their own rows of a second file, [`Arrivals`].
//!
//! Only hosts that the lab starts open these files.

mod arrivals;
mod cell;
mod mapping;
mod role;
pub mod wan;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use arrivals::{Arrival, Arrivals, Packet};
use mapping::Mapping;
pub use role::{BadRelay, Junk, JunkKind, Role, TraitorKind};

/// The facts about a fleet that never change during a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub hosts: u32,
    /// How many hosts the roster lists. Hosts that join later are dealt out over the datacenters in
    /// the same order as these.
    pub founders: u32,
    pub datacenters: u32,
    /// Every key of the fleet is derived from this, so that liars can collude across machines.
    pub seed: u64,
    /// The lab's process, whose end makes the hosts exit. `None` for a fleet that is left running.
    pub lab_pid: Option<u32>,
}

impl Fleet {
    pub fn datacenter(&self, host: u32) -> u32 {
        wan::part_of(host % self.founders, self.founders, self.datacenters)
    }

    /// The secret from which `host`'s identity is made.
    pub fn secret(&self, host: u32) -> [u8; 32] {
        let material = [self.seed.to_le_bytes(), u64::from(host).to_le_bytes()].concat();
        blake3::derive_key("cordon lab host identity", &material)
    }
}

/// An outbreak's signature, as an attacker who sees everything would know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutbreakSignature {
    pub program: [u8; 32],
    /// The bytes of the log's `bug` field. At most 32.
    pub bug: Vec<u8>,
}

/// Picks one of the two outbreaks whose signatures the liars are told.
#[derive(Clone, Copy, Debug)]
pub enum Outbreak {
    /// The next outbreak that the scenario will start.
    Coming,
    /// The outbreak that started most recently.
    Newest,
}

/// A number that one host keeps about itself. It survives the host's restarts.
#[derive(Clone, Copy, Debug)]
pub enum Counter {
    /// Junk reports that this liar sent.
    JunkOffered,
    /// Junk reports that were answered with anything but a busy reply.
    JunkAnswered,
    /// Busy replies that this liar received.
    BusyReplies,
    /// Other lies: false votes, forged certificates, swallowed entries.
    Lies,
    /// The length of the host's data file at its last sync.
    SyncedBytes,
    /// The index of the last entry that the host's guard has applied.
    Logged,
}

// The file is an array of 64-bit words: a header, and then one array for each per-host field. With
// this layout, a host that looks up the cuts of many peers touches few pages.
const MAGIC: u64 = u64::from_le_bytes(*b"cordonB1");
const FLEET: usize = 1;
const WAN_RTT_US: usize = 8;
const LOSS: usize = 9;
const CUTS_IN_FORCE: usize = 10;
const CUTS_ONE_WAY: usize = 11;
const ROLES_VERSION: usize = 12;
const OUTBREAK_SIGNATURES: usize = 16;
const HEADER_WORDS: usize = 64;
const FLEET_WORDS: usize = 6;
const SIGNATURE_WORDS: usize = cell::WORDS_MAX;
const ROLE_WORDS: usize = 6;
const COUNTER_WORDS: usize = 8;

/// How many cuts can be in force at once: each takes a bit of a word.
pub const CUTS_MAX: u32 = u64::BITS;

/// One process's mapping of the control block.
pub struct ControlBlock {
    map: Mapping,
    fleet: Fleet,
}

impl ControlBlock {
    /// The control block's name inside the lab's folder.
    pub const FILE: &str = "control-block";

    /// Unless the fleet is left running, hosts can open the result only for as long as it is held.
    pub fn create(dir: &Path, fleet: Fleet) -> io::Result<Self> {
        let (path, outlasts_lab) = (dir.join(Self::FILE), fleet.lab_pid.is_none());
        let map = Mapping::create(&path, Self::length(fleet.hosts), outlasts_lab)?;
        let control_block = Self { map, fleet };
        cell::write(&control_block.words()[FLEET..][..FLEET_WORDS], &fleet);
        control_block.words()[0].store(MAGIC, SeqCst);
        Ok(control_block)
    }

    pub fn open(dir: &Path) -> io::Result<Self> {
        let map = Mapping::open(&dir.join(Self::FILE))?;
        let mut control_block = Self { map, fleet: Fleet::default() };
        if control_block.words().len() >= HEADER_WORDS
            && control_block.words()[0].load(SeqCst) == MAGIC
        {
            control_block.fleet = cell::read(&control_block.words()[FLEET..][..FLEET_WORDS]);
        }
        if control_block.fleet.hosts == 0
            || control_block.map.bytes() != Self::length(control_block.fleet.hosts)
        {
            return Err(io::Error::other(
                "not a control block of this version: start the lab again",
            ));
        }
        Ok(control_block)
    }

    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// Sets the round trip between the farthest datacenters, and the share of packets lost.
    pub fn set_network_conditions(&self, wan_rtt: Duration, loss: f64) {
        self.words()[WAN_RTT_US].store(wan_rtt.as_micros() as u64, SeqCst);
        self.words()[LOSS].store(loss.to_bits(), SeqCst);
    }

    pub fn loss(&self) -> f64 {
        f64::from_bits(self.words()[LOSS].load(SeqCst))
    }

    /// How long a packet takes, one way.
    pub fn delay(&self, from: u32, to: u32) -> Duration {
        let farthest = Duration::from_micros(self.words()[WAN_RTT_US].load(SeqCst));
        let (a, b) = (self.fleet.datacenter(from), self.fleet.datacenter(to));
        wan::round_trip(a, b, self.fleet.datacenters, farthest) / 2
    }

    /// Makes `hosts` reach each other and no one else. With `one_way` they still hear the rest.
    /// `cut` identifies the cut: it must be below [`CUTS_MAX`] and not already in force.
    pub fn cut(&self, cut: u32, hosts: &[u32], one_way: bool) {
        let bit = 1 << cut;
        for inside in self.cuts() {
            inside.fetch_and(!bit, SeqCst);
        }
        for &host in hosts {
            self.cuts()[host as usize].fetch_or(bit, SeqCst);
        }
        self.words()[CUTS_ONE_WAY].fetch_and(!bit, SeqCst);
        self.words()[CUTS_ONE_WAY].fetch_or(if one_way { bit } else { 0 }, SeqCst);
        self.words()[CUTS_IN_FORCE].fetch_or(bit, SeqCst);
    }

    pub fn heal(&self, cut: u32) {
        self.words()[CUTS_IN_FORCE].fetch_and(!(1 << cut), SeqCst);
    }

    /// Whether a packet gets past every cut. A party that is not a host, such as the operator, is
    /// outside all cuts.
    pub fn reaches(&self, from: u32, to: u32) -> bool {
        let in_force = self.words()[CUTS_IN_FORCE].load(SeqCst);
        if in_force == 0 {
            return true;
        }
        let inside = |host: u32| self.cuts().get(host as usize).map_or(0, |w| w.load(SeqCst));
        let (from, to) = (inside(from), inside(to));
        let (leaving, entering) = (from & !to, to & !from);
        let both_ways = !self.words()[CUTS_ONE_WAY].load(SeqCst);
        let crossed = leaving | (entering & both_ways);
        crossed & in_force == 0
    }

    pub fn role(&self, host: u32) -> Role {
        cell::read(self.role_cell(host))
    }

    /// Gives hosts their roles, and then increments [`Self::roles_version`].
    pub fn set_roles(&self, roles: impl IntoIterator<Item = (u32, Role)>) {
        for (host, role) in roles {
            cell::write(self.role_cell(host), &role);
        }
        self.words()[ROLES_VERSION].fetch_add(1, SeqCst);
    }

    /// Changes whenever a role has changed, so that one load tells a host whether to read its role
    /// again.
    pub fn roles_version(&self) -> u64 {
        self.words()[ROLES_VERSION].load(SeqCst)
    }

    /// Every liar of the fleet, by ascending id. This reads every host's role, so callers should
    /// keep the answer until [`Self::roles_version`] changes.
    pub fn liars(&self) -> impl Iterator<Item = (u32, Role)> {
        let roles = (0..self.fleet.hosts).map(|host| (host, self.role(host)));
        roles.filter(|(_, role)| *role != Role::Honest)
    }

    pub fn outbreak_signature(&self, outbreak: Outbreak) -> Option<OutbreakSignature> {
        cell::read(self.signature_cell(outbreak))
    }

    pub fn set_outbreak_signature(
        &self,
        outbreak: Outbreak,
        signature: Option<&OutbreakSignature>,
    ) {
        cell::write(self.signature_cell(outbreak), &signature);
    }

    pub fn counter(&self, host: u32, counter: Counter) -> &AtomicU64 {
        let first = HEADER_WORDS + self.fleet.hosts as usize * (1 + ROLE_WORDS);
        &self.words()[first + host as usize * COUNTER_WORDS + counter as usize]
    }

    fn length(hosts: u32) -> usize {
        8 * (HEADER_WORDS + hosts as usize * (1 + ROLE_WORDS + COUNTER_WORDS))
    }

    fn cuts(&self) -> &[AtomicU64] {
        &self.words()[HEADER_WORDS..][..self.fleet.hosts as usize]
    }

    fn role_cell(&self, host: u32) -> &[AtomicU64] {
        let first = HEADER_WORDS + self.fleet.hosts as usize;
        &self.words()[first + host as usize * ROLE_WORDS..][..ROLE_WORDS]
    }

    fn signature_cell(&self, outbreak: Outbreak) -> &[AtomicU64] {
        &self.words()[OUTBREAK_SIGNATURES + outbreak as usize * SIGNATURE_WORDS..]
            [..SIGNATURE_WORDS]
    }

    fn words(&self) -> &[AtomicU64] {
        self.map.words()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lab_and_host() -> (ControlBlock, ControlBlock) {
        let dir = tempfile::tempdir().unwrap();
        let fleet = Fleet {
            hosts: 8,
            founders: 8,
            datacenters: 2,
            seed: u64::MAX,
            lab_pid: Some(u32::MAX),
        };
        (ControlBlock::create(dir.path(), fleet).unwrap(), ControlBlock::open(dir.path()).unwrap())
    }

    #[test]
    fn a_host_sees_what_the_lab_wrote() {
        let (lab, host) = lab_and_host();
        let (kind, most) = (JunkKind::Split, u32::MAX);
        let junk =
            Junk { kind, rate: 0.5, pending: most, flood: most, first_bug: most, bugs: most };
        let signature = OutbreakSignature { program: [7; 32], bug: vec![9; 32] };
        lab.set_roles([(7, Role::Junk(junk))]);
        lab.set_outbreak_signature(Outbreak::Newest, Some(&signature));
        assert_eq!(host.fleet(), lab.fleet());
        assert_eq!(host.liars().collect::<Vec<_>>(), [(7, Role::Junk(junk))]);
        assert_eq!(
            (host.outbreak_signature(Outbreak::Coming), host.outbreak_signature(Outbreak::Newest)),
            (None, Some(signature))
        );
    }

    #[test]
    fn cuts_overlap_and_heal_one_by_one() {
        let (lab, host) = lab_and_host();
        lab.cut(0, &[0, 1], false);
        lab.cut(63, &[1, 2], true);
        assert!(host.reaches(0, 1) && !host.reaches(1, 0));
        assert!(host.reaches(3, 2) && !host.reaches(2, 3));
        assert!(!host.reaches(3, 0) && host.reaches(3, 4));
        lab.heal(0);
        assert!(host.reaches(3, 0) && host.reaches(1, 2) && !host.reaches(1, 0));
    }
}
