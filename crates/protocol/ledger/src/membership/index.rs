//! Finds a host by its address, its identity or its name, without a pass over the fleet.
//!
//! An index holds only a short hash of each key with its host's id, so the caller checks each match. It is
//! derived from the state when it is first needed, and is in no checkpoint.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;

use crate::{HostId, HostRecord, PublicKey};

#[derive(Clone, Copy)]
pub(super) enum Key<'a> {
    Address(SocketAddr),
    Identity(PublicKey),
    Name(&'a str),
}

/// A key's hash in the upper half, and a host's id in the lower.
type Item = u64;

impl Key<'_> {
    /// Whoever makes keys collide only lengthens the search for them, by one step for each of its hosts.
    fn item(self, host: HostId) -> Item {
        let mix = |hash: u64, word: u64| {
            (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        let hash = |seed, bytes: &[u8]| bytes.chunks(8).map(word).fold(mix(0, seed), mix);
        let hash = match self {
            Self::Address(address) => match address.ip() {
                IpAddr::V4(ip) => hash(address.port().into(), &ip.octets()),
                IpAddr::V6(ip) => hash(address.port().into(), &ip.octets()),
            },
            Self::Identity(key) => hash(0, &key.0),
            Self::Name(name) => hash(1, name.as_bytes()),
        };
        hash >> 32 << 32 | u64::from(host.0)
    }

    fn bounds(self) -> (Item, Item) {
        (self.item(HostId(0)), self.item(HostId(u32::MAX)))
    }
}

/// A host with its record, and with its name unless that needs no index.
pub(super) type Indexed<'a> = (HostId, &'a HostRecord, Option<&'a str>);

fn items((host, record, name): Indexed) -> impl Iterator<Item = Item> {
    let keys = [Key::Address(record.address()), Key::Identity(record.identity())];
    keys.into_iter().chain(name.map(Key::Name)).map(move |key| key.item(host))
}

/// The founders as the roster has them, which every copy of the state shares. It takes 1 MB for 40,000.
#[derive(Clone, Debug, Default)]
pub(super) struct FounderIndex(OnceLock<Vec<Item>>);

impl FounderIndex {
    /// Makes the index, unless that has been done. `feed` gives it each founder.
    pub fn prepare(&self, feed: impl FnOnce(&mut dyn FnMut(Indexed))) {
        self.0.get_or_init(|| {
            let mut sorted = Vec::new();
            feed(&mut |founder| sorted.extend(items(founder)));
            sorted.sort_unstable();
            sorted
        });
    }

    pub fn matches(&self, key: Key) -> impl Iterator<Item = HostId> {
        let sorted = self.0.get().expect("it has been prepared");
        let (first, last) = key.bounds();
        let later = sorted[sorted.partition_point(|&item| item < first)..].iter();
        later.take_while(move |&&item| item <= last).map(|&item| HostId(item as u32))
    }
}

/// The records that the log has added or changed.
#[derive(Clone, Debug, Default)]
pub(super) struct ChangeIndex(OnceLock<BTreeSet<Item>>);

impl ChangeIndex {
    pub fn matches<'a>(
        &self,
        key: Key,
        all: impl Iterator<Item = Indexed<'a>>,
    ) -> impl Iterator<Item = HostId> {
        let (first, last) = key.bounds();
        let set = self.0.get_or_init(|| all.flat_map(items).collect());
        set.range(first..=last).map(|&item| HostId(item as u32))
    }

    /// Replaces all that the index has of one host. Two of a host's keys may share an item.
    pub fn replace(&mut self, old: Option<Indexed>, new: Option<Indexed>) {
        if let Some(set) = self.0.get_mut() {
            old.into_iter().flat_map(items).for_each(|item| _ = set.remove(&item));
            set.extend(new.into_iter().flat_map(items));
        }
    }
}
