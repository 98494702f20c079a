//! Keeps the servers' side of the agent up to date, and carries the beacons by which hosts choose their
//! detectors. The protocol itself never sees those.

use cordon_host::{Beacon, Host, Message};
use cordon_ledger::{Digest, HostId};

use crate::clock::wall_clock;
use crate::engine::Engine;
use crate::locks::lock_mutex;
use crate::servers::can_get_signatures;
use crate::servers::election::{AFTER_CRASH, RECEIVERS, post, share_an_election};

impl Engine {
    pub(super) fn on_beacons(&mut self, host: &Host, from: HostId, beacons: Vec<Beacon>) {
        if !share_an_election(from, host.id()) {
            return;
        }
        let (now, chain) = (self.now(), host.chain());
        let enrolled = beacons.into_iter().filter(|beacon| {
            let given = beacon.service.strip_suffix(AFTER_CRASH).unwrap_or(&beacon.service);
            let name = given.split_once('/').map_or(given, |it| it.0);
            let mut builds = chain.services().enrolled(name);
            builds.any(|(id, _)| given == name || given == post(name, Some(id)))
        });
        let better = lock_mutex(&self.agent.servers.election).on_beacons(now, enrolled);
        if !better.is_empty() {
            self.net.send(now, chain.fleet(), &[from], &Message::Beacons(better));
        }
    }

    pub(super) fn follow_servers(&mut self, host: &Host) {
        let (now, fleet) = (self.now(), host.chain().fleet());
        let is_fit = can_get_signatures(&self.agent);
        let mut election = lock_mutex(&self.agent.servers.election);
        election.is_fit = is_fit;
        let (has_changed, news) = election.tick(now, wall_clock());
        drop(election);
        if has_changed {
            self.agent.servers.review();
        }
        if !news.is_empty() {
            let is_peer = |&peer: &HostId| peer != host.id() && share_an_election(peer, host.id());
            let peers = fleet.shuffled(Digest(rand::random())).filter(is_peer);
            self.net.send(
                now,
                fleet,
                &Vec::from_iter(peers.take(RECEIVERS)),
                &Message::Beacons(news),
            );
        }
    }
}
