//! Every identity key that a host has given up. Evidence is kept for ever and its reports are
//! checked against these keys, so this table is never pruned.
//!
//! The records have a fixed size and are stored end to end, so a checkpoint with 100,000 of them is
//! loaded by copying, without decoding each record.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::limits::SEGMENT_RECORDS;
use crate::{HostId, LogIndex, PublicKey};

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Record {
    at: U64,
    host: U32,
    identity: [u8; 32],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retired {
    /// The segments of records, oldest first.
    segments: Vec<Bytes>,
    /// The start of each identity, so that a join needs no pass over the table. It is made when first needed.
    #[serde(skip)]
    prefixes: OnceLock<BTreeSet<u64>>,
}

impl Retired {
    pub fn push(&mut self, at: LogIndex, host: HostId, identity: PublicKey) {
        let record = Record { at: at.0.into(), host: host.0.into(), identity: identity.0 };
        if let Some(prefixes) = self.prefixes.get_mut() {
            prefixes.insert(prefix(&identity.0));
        }
        let open = self.segments.pop_if(|last| last.len() < SEGMENT_RECORDS * size_of::<Record>());
        self.segments.push([&open.unwrap_or_default(), record.as_bytes()].concat().into());
    }

    pub fn has(&self, identity: PublicKey) -> bool {
        let all = || self.segments.iter().flat_map(|segment| records(segment));
        let prefixes = self.prefixes.get_or_init(|| all().map(|it| prefix(&it.identity)).collect());
        prefixes.contains(&prefix(&identity.0)) && all().any(|it| it.identity == identity.0)
    }

    /// The identities that `host` gave up before `index`, latest first.
    pub fn before(
        &self,
        index: LogIndex,
        host: HostId,
    ) -> impl DoubleEndedIterator<Item = PublicKey> {
        let all = self.segments.iter().flat_map(|segment| records(segment)).rev();
        let earlier = all.filter(move |it| it.host.get() == host.0 && it.at.get() < index.0);
        earlier.map(|it| PublicKey(it.identity))
    }

    /// The first identity that `host` gave up at `index` or later.
    pub fn since(&self, index: LogIndex, host: HostId) -> Option<PublicKey> {
        let is_earlier = |record: &Record| record.at.get() < index.0;
        let first = self
            .segments
            .partition_point(|segment| records(segment).last().is_some_and(is_earlier));
        let mut later = self.segments[first..].iter().flat_map(|segment| records(segment));
        later.find(|it| it.host.get() == host.0 && !is_earlier(it)).map(|it| PublicKey(it.identity))
    }
}

fn prefix(identity: &[u8; 32]) -> u64 {
    crate::Digest(*identity).word(0)
}

fn records(segment: &[u8]) -> &[Record] {
    <[Record]>::ref_from_bytes(segment).unwrap_or_default()
}
