//! Splits a message that is too large for one datagram into shards.
//!
//! The data shards are taken in groups, and each group gets a few Reed-Solomon parity shards. A
//! group of d data shards can be rebuilt from any d of its shards, so a lost datagram rarely costs
//! a round trip.

use std::sync::OnceLock;

use rustfs_erasure_codec::galois_8::ReedSolomon;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::limits::{
    FRAME_BYTES_MAX, GROUP_DATA_SHARDS_MAX, SHARD_BYTES_MAX, SHORT_SHARDS_MAX, parity_shards,
};

// A frame's first byte says what the frame holds.
pub(crate) const WHOLE_MESSAGE: u8 = 0;
pub(crate) const SHARD: u8 = 1;
/// The link itself handles these frames: see [`crate::Link::take_notice`].
pub(crate) const CLOCK_NOTICE: u8 = 2;
pub(crate) const WANT_SHARDS: u8 = 3;

const _: () = assert!(size_of::<ShardHeader>() + SHARD_BYTES_MAX == FRAME_BYTES_MAX);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct ShardHeader {
    pub kind: u8,
    /// The sender picks this at random for each message.
    pub message_id: U32,
    pub message_bytes: U32,
    pub group: U16,
    /// The shard's place in its group. The data shards come before the parity shards.
    pub index: u8,
}

/// A receiver's request for some shards of one group of a long message. See [`crate::SentMessages::answer`].
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct WantShards {
    pub(crate) kind: u8,
    pub(crate) message_id: U32,
    pub(crate) message_bytes: U32,
    pub(crate) group: U16,
    /// Bit i asks for the shard with index i. With no bit set, the receiver has done with the message.
    pub(crate) shards: U64,
}

/// The size of each shard of a message. The message is spread evenly over the fewest shards that can
/// hold it, so a certificate that just exceeds one datagram is not padded to the size of two.
pub(crate) fn shard_bytes(message_bytes: usize) -> usize {
    message_bytes.div_ceil(shard_count(message_bytes).max(1))
}

/// How many data shards a message has.
pub(crate) fn shard_count(message_bytes: usize) -> usize {
    message_bytes.div_ceil(SHARD_BYTES_MAX)
}

/// How many data shards a group has. This is 0 for a group beyond the end of the message.
pub(crate) fn data_shards(message_bytes: usize, group: u16) -> usize {
    let before = usize::from(group) * GROUP_DATA_SHARDS_MAX;
    shard_count(message_bytes).saturating_sub(before).min(GROUP_DATA_SHARDS_MAX)
}

/// The receiver of a *long* message fetches the groups that did not arrive.
pub(crate) fn is_long(message_bytes: usize) -> bool {
    shard_count(message_bytes) > SHORT_SHARDS_MAX
}

/// The contents of one datagram, before they are encrypted for a receiver. They always fit.
#[derive(Clone)]
pub struct Frame(Vec<u8>);

impl Frame {
    /// The frames that carry a message. The same frames can be sent to any number of receivers.
    pub fn split(message: &[u8]) -> Vec<Self> {
        Self::split_with(message, true)
    }

    /// Like [`Frame::split`], for a message that its receiver will also get from other senders.
    pub fn split_without_parity(message: &[u8]) -> Vec<Self> {
        Self::split_with(message, false)
    }

    fn split_with(message: &[u8], with_parity: bool) -> Vec<Self> {
        if message.len() < FRAME_BYTES_MAX {
            return vec![Self([&[WHOLE_MESSAGE], message].concat())];
        }
        let (message_id, size) = (rand::random::<u32>(), shard_bytes(message.len()));
        let mut frames = Vec::new();
        for (group, bytes) in message.chunks(GROUP_DATA_SHARDS_MAX * size).enumerate() {
            let data_shards = bytes.len().div_ceil(size);
            let mut shards = vec![vec![0; size]; data_shards];
            for (shard, chunk) in shards.iter_mut().zip(bytes.chunks(size)) {
                shard[..chunk.len()].copy_from_slice(chunk);
            }
            if with_parity {
                shards.resize(data_shards + parity_shards(data_shards), vec![0; size]);
                codec(data_shards).encode(&mut shards).expect("the shards are of one size");
            }
            frames.extend(shards.iter().enumerate().map(|(index, shard)| {
                let header = ShardHeader {
                    kind: SHARD,
                    message_id: message_id.into(),
                    message_bytes: (message.len() as u32).into(),
                    group: (group as u16).into(),
                    index: index as u8,
                };
                Self([header.as_bytes(), shard].concat())
            }));
        }
        frames
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn shard(&self) -> Option<(&ShardHeader, &[u8])> {
        ShardHeader::ref_from_prefix(&self.0).ok().filter(|(header, _)| header.kind == SHARD)
    }
}

/// Makes a frame of arbitrary bytes, so that a test can send what a hostile peer could. Bytes that do
/// not fit are cut off.
impl From<Vec<u8>> for Frame {
    fn from(mut bytes: Vec<u8>) -> Self {
        bytes.truncate(FRAME_BYTES_MAX);
        Self(bytes)
    }
}

/// The codec for a group of this many data shards. Each codec is built on first use and then kept,
/// because building one inverts a matrix, which costs several times as much as encoding a group.
pub(crate) fn codec(data_shards: usize) -> &'static ReedSolomon {
    static CODECS: [OnceLock<ReedSolomon>; GROUP_DATA_SHARDS_MAX] =
        [const { OnceLock::new() }; GROUP_DATA_SHARDS_MAX];
    CODECS[data_shards - 1].get_or_init(|| {
        ReedSolomon::new(data_shards, parity_shards(data_shards)).expect("a group has 3-36 shards")
    })
}
