//! Bounds the open connections, and the disk space that their unfinished requests take.
//!
//! A limit alone would let idle or slow clients use it up and lock everyone else out. So when a
//! limit is reached, a connection is evicted to make room. The victim comes from the address that
//! uses the most, and is that address's connection that has kept the proxy waiting longest. A
//! connection that is waiting for the guard or the server is never evicted.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use tokio_util::sync::CancellationToken;

use crate::lock;

/// The table of open connections.
pub struct Connections {
    connections_max: usize,
    spooled_bytes_max: u64,
    table: Mutex<Table>,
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
    /// `None` while the connection waits for the guard or the server, and not for its client.
    waiting_since: Option<u64>,
    spooled_bytes: u64,
    evicted: CancellationToken,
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
        self.connections.insert(table, self.source, None, spooled_bytes)
    }
}

impl Connections {
    pub fn new(connections_max: usize, spooled_bytes_max: u64) -> Arc<Self> {
        Arc::new(Self { connections_max, spooled_bytes_max, table: Mutex::default() })
    }

    /// Gives a new connection a slot. Returns `None` if the table is full and nothing may be
    /// evicted.
    pub fn admit(self: &Arc<Self>, source: IpAddr) -> Option<ConnectionSlot> {
        let mut table = lock(&self.table);
        while table.entries.len() >= self.connections_max {
            table.evict(|_| 1)?;
        }
        let waiting_since = Some(table.tick());
        Some(self.insert(&mut table, source, waiting_since, 0))
    }

    fn insert(
        self: &Arc<Self>,
        table: &mut Table,
        source: IpAddr,
        waiting_since: Option<u64>,
        spooled_bytes: u64,
    ) -> ConnectionSlot {
        let (id, evicted) = (table.tick(), CancellationToken::new());
        let entry = Entry { source, waiting_since, spooled_bytes, evicted: evicted.clone() };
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
    fn evict(&mut self, usage: fn(&Entry) -> u64) -> Option<()> {
        let mut by_source = HashMap::<IpAddr, u64>::new();
        for entry in self.entries.values() {
            *by_source.entry(entry.source).or_default() += usage(entry);
        }
        let users = self.entries.iter().filter(|(_, entry)| usage(entry) > 0);
        let ranks = users.filter_map(|(&id, entry)| {
            Some((by_source[&entry.source], Reverse(entry.waiting_since?), id))
        });
        let (_, _, victim) = ranks.max()?;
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

    /// Records that the proxy is now waiting for the client to send or read, so it may be evicted.
    pub(crate) fn wait_for_client(&self) {
        let mut table = lock(&self.connections.table);
        let now = table.tick();
        table.entries.entry(self.id).and_modify(|entry| entry.waiting_since = Some(now));
    }

    /// Records that the client is now waiting for the guard or the server, so it may not be
    /// evicted.
    pub(crate) fn wait_for_server(&self) {
        let mut table = lock(&self.connections.table);
        table.entries.entry(self.id).and_modify(|entry| entry.waiting_since = None);
    }

    /// Claims disk space. Returns `None` if there is none, or if this connection was itself
    /// evicted.
    pub(crate) fn claim(&self, bytes: u64, may_evict: bool) -> Option<()> {
        let mut table = lock(&self.connections.table);
        while table.entries.contains_key(&self.id)
            && table.spooled_bytes + bytes > self.connections.spooled_bytes_max
        {
            may_evict.then(|| table.evict(|entry| entry.spooled_bytes))??;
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
    use super::*;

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
        let connections = Connections::new(4, 0);
        let slots = admit(&connections, [1, 2, 2, 2]);
        slots[1].wait_for_client();
        let _newcomer = admit(&connections, [3]);
        assert_eq!(evicted(&slots), [false, false, true, false]);
        assert_eq!(connections.counts(), (4, 1));
    }

    #[test]
    fn a_connection_that_is_being_served_is_never_evicted() {
        let connections = Connections::new(1, 100);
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
        let connections = Connections::new(9, 100);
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
