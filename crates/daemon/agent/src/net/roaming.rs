//! Where else to reach hosts that are not at the address which the log gives them.
//!
//! A host is known by its key, so its datagrams count from any address. If its address has changed, it must also be
//! answered at the new one. Whoever relays a datagram can forge its source, so that address must first echo a challenge,
//! as in QUIC (RFC 9000, section 8.2). The log's address is always sent to as well, so no relay can cut a host off.
//!
//! NAT often changes the port of a host that is reachable at the log's. So a new port alone is challenged only once the
//! host has failed to echo at the log's, and is given up as soon as it does echo there.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use cordon_ledger::{Chain, Digest, Fleet, HostId, Time};
use cordon_link::discovery::ADDRESSES_MAX;
use rand::seq::IteratorRandom;

use crate::limits::{
    LOGGED_PORT_CHALLENGES, LOGGED_PORT_REMEMBERED_FOR, LOGGED_PORT_TRUSTED_FOR, ROAMING_AFTER,
    ROAMING_CHALLENGE_INTERVAL, ROAMING_GREETINGS,
};

/// What is known of the log's port, for a host that sends from another at the same IP address.
struct LoggedPort {
    challenge_from: Time,
    /// How many challenges have gone there since the last echo.
    unanswered: u32,
}

/// Each map has at most one item for each enrolled host.
pub(super) struct Roaming {
    secret: [u8; 32],
    /// Each host's other address, and the one that the log gave it at the time.
    elsewhere: BTreeMap<HostId, (SocketAddr, SocketAddr)>,
    /// The time before which each host is sent no challenge.
    challenge_from: BTreeMap<HostId, Time>,
    logged_ports: BTreeMap<HostId, LoggedPort>,
    /// The last host that this one greeted.
    greeted: Option<HostId>,
}

impl Roaming {
    pub fn new() -> Self {
        Self {
            secret: rand::random(),
            elsewhere: BTreeMap::new(),
            challenge_from: BTreeMap::new(),
            logged_ports: BTreeMap::new(),
            greeted: None,
        }
    }

    /// The next hosts to greet while this one is away. A host learns where this one is only by hearing
    /// from it, and any of them may need it as a witness, so all get their turn.
    pub fn next_to_greet(&mut self, fleet: &Fleet, me: HostId) -> Vec<HostId> {
        let last = self.greeted.unwrap_or(me);
        let later = fleet.hosts().filter(|&host| host > last);
        let in_turn = later.chain(fleet.hosts().filter(|&host| host <= last));
        let hosts = Vec::from_iter(in_turn.filter(|&host| host != me).take(ROAMING_GREETINGS));
        self.greeted = hosts.last().copied();
        hosts
    }

    pub fn other_address(&self, host: HostId) -> Option<SocketAddr> {
        self.elsewhere.get(&host).map(|&(other, _)| other)
    }

    /// Some of the hosts that have been found elsewhere. Members and nominees come first.
    pub fn hints(&self, chain: &Chain) -> Vec<(HostId, SocketAddr)> {
        let seated = chain.committee().hosts().chain(chain.nominees().iter().map(|it| it.host));
        let found = seated.filter_map(|host| Some((host, self.other_address(host)?)));
        let mut hints = found.sample(&mut rand::rng(), ADDRESSES_MAX);
        let last = self.elsewhere.last_key_value().map_or(0, |(host, _)| host.0);
        let first = HostId(rand::random_range(0..=last));
        let all = self.elsewhere.range(first..).chain(self.elsewhere.range(..first));
        let others = all.filter(|it| !has_or_awaits_seat(chain, *it.0));
        hints.extend(others.map(|(&host, &(at, _))| (host, at)).take(ADDRESSES_MAX - hints.len()));
        hints
    }

    fn cookie(&self, host: HostId, address: SocketAddr) -> u64 {
        Digest::of("cordon challenge", &(self.secret, host, address)).word(0)
    }

    /// Takes note of a fresh, authentic datagram. Returns the challenges that are due, each with its address.
    ///
    /// A host that still sends from the log's address gets none, or a copy of its machine could act as that host too.
    pub fn on_datagram(
        &mut self,
        now: Time,
        fleet: &Fleet,
        host: HostId,
        source: SocketAddr,
    ) -> Vec<(SocketAddr, u64)> {
        let Some(logged) = fleet.get(host).map(|it| it.address()) else { return Vec::new() };
        if is_former_address(fleet, host, source) {
            // It may have been down when the log moved it, and could otherwise never learn of that.
            self.elsewhere.insert(host, (source, logged));
        } else if source.ip() == logged.ip() {
            self.challenge_from.insert(host, now + ROAMING_AFTER);
            if self.other_address(host) != Some(source) {
                self.elsewhere.remove(&host);
            }
            if source != logged {
                return self.try_ports(now, host, logged, source);
            }
            self.logged_ports.remove(&host);
        } else if let Some(cookie) = self.challenge(now, fleet, host, source) {
            return vec![(source, cookie)];
        }
        Vec::new()
    }

    /// The challenges for a host that sends from the log's IP address, but from another port.
    fn try_ports(
        &mut self,
        now: Time,
        host: HostId,
        logged: SocketAddr,
        source: SocketAddr,
    ) -> Vec<(SocketAddr, u64)> {
        // A host that writes only for a moment, as each of a storm's detectors does, costs no challenge.
        let new = LoggedPort { challenge_from: now + ROAMING_AFTER, unanswered: 0 };
        let port = self.logged_ports.entry(host).or_insert(new);
        if now < port.challenge_from {
            return Vec::new();
        }
        let is_closed = port.unanswered >= LOGGED_PORT_CHALLENGES;
        let is_found = self.elsewhere.contains_key(&host);
        port.unanswered = port.unanswered.saturating_add(1);
        port.challenge_from =
            now + if is_found { ROAMING_AFTER } else { ROAMING_CHALLENGE_INTERVAL };
        let addresses = [logged].into_iter().chain((is_closed && !is_found).then_some(source));
        addresses.map(|address| (address, self.cookie(host, address))).collect()
    }

    /// The challenge to send to an address at which `host` may be, if one is due.
    pub fn challenge(
        &mut self,
        now: Time,
        fleet: &Fleet,
        host: HostId,
        address: SocketAddr,
    ) -> Option<u64> {
        let is_due = fleet.get(host)?.address() != address
            && self.other_address(host) != Some(address)
            && *self.challenge_from.get(&host).unwrap_or(&ROAMING_AFTER) <= now;
        is_due.then(|| {
            self.challenge_from.insert(host, now + ROAMING_CHALLENGE_INTERVAL);
            self.cookie(host, address)
        })
    }

    pub fn on_echo(
        &mut self,
        now: Time,
        fleet: &Fleet,
        (host, source): (HostId, SocketAddr),
        cookie: u64,
    ) {
        let Some(logged) = fleet.get(host).map(|it| it.address()) else { return };
        if cookie == self.cookie(host, logged) {
            self.elsewhere.remove(&host);
            let challenge_from = now + LOGGED_PORT_TRUSTED_FOR;
            self.logged_ports.insert(host, LoggedPort { challenge_from, unanswered: 0 });
        } else if cookie == self.cookie(host, source) {
            self.elsewhere.insert(host, (source, logged));
            // The log's port may have echoed just before, so it is tried again at once.
            self.logged_ports.entry(host).and_modify(|it| it.challenge_from = now);
        }
    }

    /// Forgets the hosts that the log has moved or removed.
    pub fn follow(&mut self, fleet: &Fleet) {
        self.elsewhere
            .retain(|&host, (_, logged)| fleet.get(host).is_some_and(|it| it.address() == *logged));
    }

    pub fn sweep(&mut self, now: Time) {
        self.challenge_from.retain(|_, from| now < *from);
        self.logged_ports.retain(|_, it| now < it.challenge_from + LOGGED_PORT_REMEMBERED_FOR);
    }
}

pub(super) fn has_or_awaits_seat(chain: &Chain, host: HostId) -> bool {
    chain.committee().has(host) || chain.nominees().iter().any(|it| it.host == host)
}

/// Whether a host that sends from `source` may be unable to hear at the log's address.
pub(super) fn may_be_away(fleet: &Fleet, host: HostId, source: SocketAddr) -> bool {
    fleet.get(host).is_some_and(|host| host.address() != source)
}

/// Whether the log once gave `address` to `host`, and now gives it another.
fn is_former_address(fleet: &Fleet, host: HostId, address: SocketAddr) -> bool {
    fleet.get(host).is_some_and(|host| host.address() != address)
        && fleet.former(host).any(|former| former.address() == address)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;
    use std::sync::Arc;

    use cordon_ledger::{Chain, Ed25519, Roster};

    use super::*;

    fn chain() -> Chain {
        let vector = include_str!("../../../../../docs/protocol-vector.txt");
        let roster = vector.lines().find_map(|line| line.strip_prefix("roster ")).unwrap();
        let roster = Roster::read(hex::decode(roster).unwrap().into()).unwrap();
        Chain::new(Arc::new(roster), Arc::new(Ed25519))
    }

    #[test]
    fn a_new_address_is_used_only_once_the_old_is_silent_and_the_new_has_echoed() {
        let chain = chain();
        let (fleet, host, mut roaming) = (chain.fleet(), HostId(0), Roaming::new());
        let (home, now) = (fleet.get(host).unwrap().address(), Time::from_secs(60));
        let [new, victim] = [8, 9].map(|last| SocketAddr::from(([198, 51, 100, last], 7400)));

        assert_eq!(roaming.on_datagram(now, fleet, host, home), []);
        assert_eq!(roaming.on_datagram(now, fleet, host, new), [], "a clone of a running host");
        let now = now + ROAMING_AFTER;
        let [(_, cookie)] = roaming.on_datagram(now, fleet, host, new)[..] else { panic!() };
        assert_eq!(roaming.on_datagram(now, fleet, host, victim), [], "one at a time");
        roaming.on_echo(now, fleet, (host, victim), cookie);
        assert_eq!(roaming.other_address(host), None);
        roaming.on_echo(now, fleet, (host, new), cookie);
        assert_eq!(roaming.other_address(host), Some(new));
        roaming.on_datagram(now, fleet, host, home);
        assert_eq!(roaming.other_address(host), None);
    }

    #[test]
    fn a_new_port_is_used_only_while_the_logs_does_not_echo() {
        let chain = chain();
        let (fleet, host, mut roaming) = (chain.fleet(), HostId(0), Roaming::new());
        let home = fleet.get(host).unwrap().address();
        let [outer, clone] = [50_000, 50_001].map(|port| SocketAddr::new(home.ip(), port));
        // Each source writes ten times a second. Returns the number of challenges, and each address that was used.
        let mut run = |seconds: Range<u64>, sources: &[SocketAddr], is_open: bool| {
            let (mut challenges, mut used) = (0, BTreeSet::new());
            for now in (seconds.start * 10..seconds.end * 10).map(|it| Time::from_millis(it * 100))
            {
                for &source in sources {
                    for (to, cookie) in roaming.on_datagram(now, fleet, host, source) {
                        challenges += 1;
                        if to != home || is_open {
                            let from = if to == home { outer } else { to };
                            roaming.on_echo(now, fleet, (host, from), cookie);
                        }
                    }
                    used.insert(roaming.other_address(host));
                }
            }
            (challenges, Vec::from_iter(used))
        };
        assert_eq!(run(0..3, &[outer], true), (0, vec![None]));
        assert_eq!(run(3..60, &[clone, outer], true), (6, vec![None]));
        run(60..72, &[outer], false);
        assert_eq!(run(72..90, &[outer], false), (6, vec![Some(outer)]));
        run(90..94, &[outer], true);
        assert_eq!(run(94..120, &[outer], true).1, [None]);
        assert_eq!(run(120..150, &[clone, home], false), (0, vec![None]));
    }
}
