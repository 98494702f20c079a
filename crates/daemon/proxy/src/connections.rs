//! Bounds the open connections, and the disk space that their unfinished requests take.
//!
//! A limit alone would let idle or slow clients use it up and lock everyone else out. So when a
//! limit is reached, a connection is evicted to make room. The victim has the greatest product of
//! its address's use and the time for which it has made no progress. The first factor protects
//! others from one busy address, and the second protects an active client from many idle addresses.
//! A connection that is waiting for the guard or the server is not evicted while its client is there.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use tokio_util::sync::CancellationToken;

use crate::{limits, lock};

/// The table of open connections.
pub struct Connections {
    connections_max: usize,
    spooled_bytes_max: u64,
    table: Mutex<Table>,
    /// The clock, which tests replace.
    now: fn() -> Instant,
}

#[derive(Default)]
struct Table {
    entries: HashMap<u64, Entry>,
    spooled_bytes: u64,
    evictions: u64,
    /// A logical clock, which numbers the connections and orders their waits.
    clock: u64,
}

struct Entry {
    source: IpAddr,
    waiting_for: Party,
    /// Whether a reply is waiting for the client to read it.
    is_writing: bool,
    has_client_closed: bool,
    /// When the wait began, on the logical clock.
    waiting_since: u64,
    progressed: Instant,
    spooled_bytes: u64,
    evicted: CancellationToken,
}

/// Whom a connection's requests are waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Party {
    Client,
    /// The guard or the server.
    Server,
    /// The server has been sent bytes and has not replied. Outside HTTP it may never mean to, so
    /// the connection cannot be made safe from eviction. It is only the last of its address to go.
    ServerPerhaps,
}

impl Entry {
    /// Returns the weight of the connection's idle time, and whether it is certainly idle. `None`
    /// if it may not be evicted.
    fn idleness(&self, now: Instant) -> Option<(u128, bool)> {
        let idle = (now - self.progressed).min(limits::IDLE_WEIGHT_MAX);
        let weight = 1 + idle.as_millis() / limits::IDLE_WEIGHT_STEP.as_millis();
        match self.waiting_for {
            _ if self.is_writing || self.has_client_closed => Some((weight, true)),
            Party::Client => Some((weight, true)),
            Party::ServerPerhaps => Some((weight, false)),
            Party::Server => None,
        }
    }
}

/// Returns the address that a client is counted under. One IPv6 client usually has a whole /64.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// One connection's slot in the table. Dropping it frees the slot.
pub struct ConnectionSlot {
    id: u64,
    source: IpAddr,
    connections: Arc<Connections>,
    /// Cancelled when the connection must be closed.
    pub(crate) evicted: CancellationToken,
}

/// The client to which a request is charged if it must be finished after its connection has ended.
pub(crate) struct SlotOwner {
    source: IpAddr,
    connections: Arc<Connections>,
}

impl SlotOwner {
    /// Returns a slot that waits for the server, even if that goes over the limits. It takes the
    /// place of one that has just ended, and the next client to need room evicts more to make up.
    pub fn overdraw(&self, spooled_bytes: u64) -> ConnectionSlot {
        let table = &mut lock(&self.connections.table);
        self.connections.insert(table, self.source, Party::Server, spooled_bytes)
    }
}

impl Connections {
    pub fn new(connections_max: usize, spooled_bytes_max: u64) -> Arc<Self> {
        Arc::new(Self {
            connections_max,
            spooled_bytes_max,
            table: Mutex::default(),
            now: Instant::now,
        })
    }

    /// Gives a new connection a slot. Returns `None` if the table is full and nothing may be
    /// evicted.
    pub fn admit(self: &Arc<Self>, source: IpAddr) -> Option<ConnectionSlot> {
        let mut table = lock(&self.table);
        while table.entries.len() >= self.connections_max {
            table.evict(|_| 1, (self.now)())?;
        }
        Some(self.insert(&mut table, network_of(source), Party::Client, 0))
    }

    fn insert(
        self: &Arc<Self>,
        table: &mut Table,
        source: IpAddr,
        waiting_for: Party,
        spooled_bytes: u64,
    ) -> ConnectionSlot {
        let (id, evicted) = (table.tick(), CancellationToken::new());
        let entry = Entry {
            source,
            waiting_for,
            is_writing: false,
            has_client_closed: false,
            waiting_since: id,
            progressed: (self.now)(),
            spooled_bytes,
            evicted: evicted.clone(),
        };
        table.entries.insert(id, entry);
        table.spooled_bytes += spooled_bytes;
        ConnectionSlot { id, source, connections: self.clone(), evicted }
    }

    /// How many connections are open, and how many have ever been evicted.
    pub(crate) fn counts(&self) -> (usize, u64) {
        let table = lock(&self.table);
        (table.entries.len(), table.evictions)
    }
}

impl Table {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    /// Evicts one connection, if any may be. `usage` says how much a connection holds of the
    /// resource that ran out.
    fn evict(&mut self, usage: fn(&Entry) -> u64, now: Instant) -> Option<()> {
        let mut by_source = HashMap::<IpAddr, u64>::new();
        for entry in self.entries.values() {
            *by_source.entry(entry.source).or_default() += usage(entry);
        }
        let users = self.entries.iter().filter(|(_, entry)| usage(entry) > 0);
        let ranks = users.filter_map(|(&id, entry)| {
            let (weight, is_idle) = entry.idleness(now)?;
            let score = u128::from(by_source[&entry.source]) * weight;
            Some((score, is_idle, Reverse(entry.waiting_since), id, entry.source))
        });
        // Any connection can single out its address, but one that is certainly idle goes first.
        let (.., source) = ranks.clone().max()?;
        let of_source = ranks.filter(|rank| rank.4 == source);
        let (.., victim, _) = of_source.max_by_key(|&rank| (rank.1, rank))?;
        self.remove(victim)?.evicted.cancel();
        self.evictions += 1;
        Some(())
    }

    fn remove(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.spooled_bytes -= entry.spooled_bytes;
        Some(entry)
    }
}

impl ConnectionSlot {
    pub(crate) fn owner(&self) -> SlotOwner {
        SlotOwner { source: self.source, connections: self.connections.clone() }
    }

    /// Records that the proxy is now waiting for the client to send, so it may be evicted.
    pub(crate) fn wait_for_client(&self) {
        self.update(|entry| entry.waiting_for = Party::Client);
    }

    /// Records that the client is now waiting for the guard or the server, so it may not be
    /// evicted.
    pub(crate) fn wait_for_server(&self) {
        self.update(|entry| entry.waiting_for = Party::Server);
    }

    /// Records that the server is being sent bytes to which it may or may not reply.
    pub(crate) fn expect_reply(&self) {
        self.update(|entry| entry.waiting_for = Party::ServerPerhaps);
    }

    /// Records that a part of a reply has begun, or has ceased, to wait for the client to read it.
    pub(crate) fn set_writing(&self, is_writing: bool) {
        self.update(|entry| {
            entry.is_writing = is_writing;
            if is_writing && entry.waiting_for == Party::ServerPerhaps {
                entry.waiting_for = Party::Client;
            }
        });
    }

    /// Records that the client has closed at least its sending side. The proxy cannot tell whether
    /// it is still listening, so it may be evicted from now on.
    pub(crate) fn on_client_closed(&self) {
        self.update(|entry| entry.has_client_closed = true);
    }

    fn update(&self, change: impl FnOnce(&mut Entry)) {
        let mut table = lock(&self.connections.table);
        let tick = table.tick();
        if let Some(entry) = table.entries.get_mut(&self.id) {
            (entry.waiting_since, entry.progressed) = (tick, (self.connections.now)());
            change(entry);
        }
    }

    /// Claims disk space, which counts as progress. Returns `None` if there is none, or if this connection was itself
    /// evicted.
    pub(crate) fn claim(&self, bytes: u64, may_evict: bool) -> Option<()> {
        let (mut table, now) = (lock(&self.connections.table), (self.connections.now)());
        table.entries.get_mut(&self.id)?.progressed = now;
        while table.entries.contains_key(&self.id)
            && table.spooled_bytes + bytes > self.connections.spooled_bytes_max
        {
            may_evict.then(|| table.evict(|entry| entry.spooled_bytes, now))??;
        }
        table.entries.get_mut(&self.id)?.spooled_bytes += bytes;
        table.spooled_bytes += bytes;
        Some(())
    }

    pub(crate) fn release(&self, bytes: u64) {
        let mut table = lock(&self.connections.table);
        if let Some(entry) = table.entries.get_mut(&self.id) {
            entry.spooled_bytes -= bytes;
            table.spooled_bytes -= bytes;
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        lock(&self.connections.table).remove(self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use super::*;

    thread_local!(static NOW: Cell<Instant> = Cell::new(Instant::now()));

    /// A table whose clock moves only when the test moves it.
    fn table(connections_max: usize, spooled_bytes_max: u64) -> Arc<Connections> {
        let (table, now) = (Mutex::default(), || NOW.get());
        Arc::new(Connections { connections_max, spooled_bytes_max, table, now })
    }

    fn admit<const N: usize>(
        connections: &Arc<Connections>,
        sources: [u8; N],
    ) -> [ConnectionSlot; N] {
        sources.map(|source| connections.admit([10, 0, 0, source].into()).unwrap())
    }

    fn evicted<const N: usize>(slots: &[ConnectionSlot; N]) -> [bool; N] {
        slots.each_ref().map(|slot| slot.evicted.is_cancelled())
    }

    #[test]
    fn a_new_client_evicts_the_longest_waiter_of_the_busiest_address() {
        let connections = table(4, 0);
        let slots = admit(&connections, [1, 2, 2, 2]);
        slots[1].wait_for_client();
        let _newcomer = admit(&connections, [3]);
        assert_eq!(evicted(&slots), [false, false, true, false]);
        assert_eq!(connections.counts(), (4, 1));
    }

    #[test]
    fn idle_clients_on_many_addresses_go_before_an_active_one_that_uses_more() {
        let connections = table(5, 100);
        let idle = admit(&connections, [1, 2, 3]);
        idle.iter().for_each(|slot| slot.claim(20, true).unwrap());
        NOW.set(NOW.get() + Duration::from_secs(1));
        let pool = admit(&connections, [9, 9, 9]);
        (0..4).for_each(|_| pool[0].claim(20, true).unwrap());
        assert_eq!((evicted(&idle), evicted(&pool)), ([true, true, false], [false; 3]));
    }

    #[test]
    fn clients_on_many_addresses_cannot_outlast_an_active_one_by_sending_what_needs_no_reply() {
        let connections = table(5, 0);
        let idle = admit(&connections, [1, 2, 3]);
        idle.iter().for_each(ConnectionSlot::expect_reply);
        NOW.set(NOW.get() + Duration::from_secs(1));
        let pool = admit(&connections, [9, 9, 9]);
        assert_eq!((evicted(&idle), evicted(&pool)), ([true, false, false], [false; 3]));
    }

    #[test]
    fn a_connection_that_may_be_waiting_for_a_reply_is_the_last_of_its_address_to_go() {
        let connections = table(2, 0);
        let waiting = admit(&connections, [1]);
        waiting[0].expect_reply();
        NOW.set(NOW.get() + Duration::from_secs(9));
        let others = admit(&connections, [1, 1]);
        assert_eq!((evicted(&waiting), evicted(&others)), ([false], [true, false]));
    }

    #[test]
    fn an_ipv6_prefix_is_one_address() {
        let connections = table(3, 0);
        let slots = ["::ffff:10.0.0.1", "fd00::1", "fd00::2"]
            .map(|source| connections.admit(source.parse().unwrap()).unwrap());
        let _newcomer = admit(&connections, [3]);
        assert_eq!(evicted(&slots), [false, true, false]);
    }

    #[test]
    fn clients_that_send_what_needs_no_reply_cannot_keep_every_slot() {
        let connections = table(2, 0);
        let slots = admit(&connections, [1, 1]);
        slots.iter().for_each(ConnectionSlot::expect_reply);
        let _newcomer = admit(&connections, [2]);
        assert_eq!(evicted(&slots), [true, false]);
    }

    #[test]
    fn a_connection_that_is_being_served_is_never_evicted() {
        let connections = table(1, 100);
        let [served] = admit(&connections, [1]);
        served.claim(100, true).unwrap();
        served.wait_for_server();
        assert!(
            connections.admit([10, 0, 0, 2].into()).is_none() && served.claim(1, true).is_none()
        );
        drop(served);
        assert!(admit(&connections, [2])[0].claim(100, true).is_some());
    }

    #[test]
    fn an_upload_takes_disk_space_from_older_unfinished_ones() {
        let connections = table(9, 100);
        let slots = admit(&connections, [1, 1, 1, 1, 1]);
        for stalled in &slots[1..4] {
            stalled.claim(30, true).unwrap();
        }
        assert!(slots[4].claim(50, false).is_none());
        slots[4].claim(50, true).unwrap();
        assert_eq!(evicted(&slots), [false, true, true, false, false]);
        slots[1].release(30);
        slots[4].release(50);
        slots[0].claim(70, true).unwrap();
        assert!(slots[0].claim(1, true).is_none(), "the oldest has nobody to take from");
        assert_eq!(evicted(&slots), [true, true, true, false, false]);
    }
}
