//! The `peers` file: some addresses at which the fleet was last seen.
//!
//! The roster lists only the founding hosts. Once those have left, this file lets a host that has
//! lost its data folder, or an operator who has lost their cache, find the fleet again. It is
//! therefore kept outside both. The addresses are only hints, and nothing from them is trusted.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::{fs, io};

use cordon_ledger::{Chain, HostId};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::limits::SAVED_PEERS;

pub const FILE_NAME: &str = "peers";

/// A `peers` file. Each line holds a host's id and its address.
#[derive(Clone)]
pub struct PeersFile {
    path: PathBuf,
    hosts: BTreeMap<HostId, SocketAddr>,
}

impl PeersFile {
    /// Reads the file. A missing file counts as empty, and malformed lines are skipped.
    pub fn open(path: &Path) -> Self {
        let host = |line: &str| {
            let (id, address) = line.split_once(' ')?;
            Some((HostId(id.parse().ok()?), address.parse().ok()?))
        };
        let text = fs::read_to_string(path).unwrap_or_default();
        Self { path: path.to_owned(), hosts: text.lines().filter_map(host).collect() }
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.hosts.values().copied()
    }

    pub fn address_of(&self, host: HostId) -> Option<SocketAddr> {
        self.hosts.get(&host).copied()
    }

    /// Like [`Self::refresh`], and also lists the host `me`, which must know where to listen if it loses its log.
    pub fn refresh_with(&mut self, chain: &Chain, me: HostId) -> bool {
        let (fleet, listed) = (chain.fleet(), self.hosts.remove(&me));
        let own = fleet.get(me).map(|it| it.address()).filter(|_| fleet.changes() > 0);
        let is_resampled = self.refresh(chain);
        self.hosts.extend(own.map(|address| (me, address)));
        is_resampled || listed != own
    }

    /// Chooses a new sample of hosts if the saved one is stale, and returns whether it did. `chain`
    /// must be up to date.
    ///
    /// The sample is stale if it is too small, if one of its hosts has left or moved, or if an
    /// eighth of the fleet joined after all of them, since old hosts may be switched off without
    /// being removed. While the fleet has never changed, the roster is enough and no sample is
    /// taken.
    pub fn refresh(&mut self, chain: &Chain) -> bool {
        let fleet = chain.fleet();
        let is_current =
            |(&host, &at)| fleet.get(host).is_some_and(|record| record.address() == at);
        let newest = self.hosts.keys().next_back().map_or(0, |host| host.0 + 1);
        let newer = fleet.count_from(HostId(newest));
        let is_enough =
            2 * self.hosts.len() > fleet.count().min(SAVED_PEERS) && 8 * newer < fleet.count();
        if fleet.changes() == 0 || (is_enough && self.hosts.iter().all(is_current)) {
            return false;
        }
        self.hosts = sample(chain, SAVED_PEERS);
        true
    }

    pub fn set(&mut self, hosts: impl IntoIterator<Item = (HostId, SocketAddr)>) {
        self.hosts = hosts.into_iter().collect();
    }

    /// Replaces the file atomically, even if several programs save it at once.
    pub fn save(&self) -> io::Result<()> {
        let lines = self.hosts.iter().map(|(host, address)| format!("{host} {address}\n"));
        let next = self.path.with_extension(format!("{:x}", rand::random::<u64>()));
        let saved = fs::write(&next, lines.collect::<String>())
            .and_then(|()| fs::File::open(&next)?.sync_data())
            .and_then(|()| fs::rename(&next, &self.path));
        saved.inspect_err(|_| drop(fs::remove_file(&next)))
    }
}

/// Up to `count` hosts. A quarter are members, which are likely to be up, a quarter are archivists,
/// which have the oldest blocks, and the rest are random.
pub fn sample(chain: &Chain, count: usize) -> BTreeMap<HostId, SocketAddr> {
    let (fleet, mut rng) = (chain.fleet(), rand::rng());
    let mut hosts = chain.committee().hosts().sample(&mut rng, count / 4);
    hosts.extend(chain.archivists().iter().copied().sample(&mut rng, count / 4));
    hosts.extend(fleet.shuffled(cordon_ledger::Digest(rng.random())).take(count - hosts.len()));
    hosts.into_iter().filter_map(|host| Some((host, fleet.get(host)?.address()))).collect()
}

/// Every address of each `NAME:PORT` or `IP:PORT`. A name that does not resolve is left out.
pub fn resolve(seeds: &[String]) -> Vec<SocketAddr> {
    seeds.iter().flat_map(|seed| seed.to_socket_addrs().into_iter().flatten()).collect()
}
