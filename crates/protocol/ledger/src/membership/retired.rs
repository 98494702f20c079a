//! Every identity key that a host has given up. Evidence is kept for ever and its reports are
//! checked against these keys, so this table is never pruned.
//!
//! The records have a fixed size and are stored end to end, so a checkpoint with 100,000 of them is
//! loaded by copying, without decoding each record.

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

/// The segments of records, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retired(Vec<Bytes>);

impl Retired {
    pub fn push(&mut self, at: LogIndex, host: HostId, identity: PublicKey) {
        let record = Record { at: at.0.into(), host: host.0.into(), identity: identity.0 };
        let open = self.0.pop_if(|last| last.len() < SEGMENT_RECORDS * size_of::<Record>());
        self.0.push([&open.unwrap_or_default(), record.as_bytes()].concat().into());
    }

    pub fn has(&self, identity: PublicKey) -> bool {
        self.0.iter().flat_map(|segment| records(segment)).any(|it| it.identity == identity.0)
    }

    /// The first identity that `host` gave up at `index` or later.
    pub fn since(&self, index: LogIndex, host: HostId) -> Option<PublicKey> {
        let is_earlier = |record: &Record| record.at.get() < index.0;
        let first =
            self.0.partition_point(|segment| records(segment).last().is_some_and(is_earlier));
        let mut later = self.0[first..].iter().flat_map(|segment| records(segment));
        later.find(|it| it.host.get() == host.0 && !is_earlier(it)).map(|it| PublicKey(it.identity))
    }
}

fn records(segment: &[u8]) -> &[Record] {
    <[Record]>::ref_from_bytes(segment).unwrap_or_default()
}
