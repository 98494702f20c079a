//! Splits a message that is too large for one datagram into shards, and reassembles it.
//!
//! The data shards are taken in groups, and each group gets a few Reed-Solomon parity shards. A
//! group of d data shards can be rebuilt from any d of its shards, so a lost datagram rarely costs
//! a round trip.

use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;

use cordon_ledger::HostId;
use rustfs_erasure_codec::galois_8::ReedSolomon;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Dropped;
use crate::limits::{
    DELIVERED_MESSAGES_MAX, FRAME_BYTES_MAX, GROUP_DATA_SHARDS_MAX, INCOMPLETE_MESSAGES_MAX,
    INCOMPLETE_MESSAGES_PER_SENDER_MAX, MESSAGE_BYTES_MAX, SHARD_BYTES_MAX, SHARDS_HELD_MAX,
    parity_shards,
};

// A frame's first byte says what the frame holds.
const WHOLE_MESSAGE: u8 = 0;
const SHARD: u8 = 1;
/// The link itself handles these frames: see [`crate::Link::take_notice`].
pub(crate) const CLOCK_NOTICE: u8 = 2;

const _: () = assert!(size_of::<ShardHeader>() + SHARD_BYTES_MAX == FRAME_BYTES_MAX);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct ShardHeader {
    kind: u8,
    /// The sender picks this at random for each message.
    message_id: U32,
    message_bytes: U32,
    group: U16,
    /// The shard's place in its group. The data shards come before the parity shards.
    index: u8,
}

/// The size of each shard of a message. The message is spread evenly over the fewest shards that can
/// hold it, so a certificate that just exceeds one datagram is not padded to the size of two.
fn shard_bytes(message_bytes: usize) -> usize {
    message_bytes.div_ceil(shard_count(message_bytes).max(1))
}

/// How many data shards a message has.
fn shard_count(message_bytes: usize) -> usize {
    message_bytes.div_ceil(SHARD_BYTES_MAX)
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
fn codec(data_shards: usize) -> &'static ReedSolomon {
    static CODECS: [OnceLock<ReedSolomon>; GROUP_DATA_SHARDS_MAX] =
        [const { OnceLock::new() }; GROUP_DATA_SHARDS_MAX];
    CODECS[data_shards - 1].get_or_init(|| {
        ReedSolomon::new(data_shards, parity_shards(data_shards)).expect("a group has 3-36 shards")
    })
}

/// Shards belong to the same message if all three fields agree.
#[derive(Clone, Copy, PartialEq, Eq)]
struct MessageKey {
    from: HostId,
    message_id: u32,
    message_bytes: usize,
}

impl MessageKey {
    /// How many data shards a group has. This is 0 for a group beyond the end of the message.
    fn data_shards(&self, group: u16) -> usize {
        let before = usize::from(group) * GROUP_DATA_SHARDS_MAX;
        shard_count(self.message_bytes).saturating_sub(before).min(GROUP_DATA_SHARDS_MAX)
    }
}

/// A message that still lacks shards. Memory is allocated as shards arrive, and never according to
/// the size that the sender claims.
struct Incomplete {
    key: MessageKey,
    /// The shards of each group, with their indexes. A group keeps only as many as it needs.
    groups: BTreeMap<u16, Vec<(u8, Vec<u8>)>>,
    shards_held: usize,
    /// No shard has arrived since the last call of [`Reassembler::drop_stalled`].
    stalled: bool,
}

impl Incomplete {
    fn assemble(self) -> Option<Vec<u8>> {
        let mut message = Vec::with_capacity(self.shards_held * SHARD_BYTES_MAX);
        for (group, arrived) in self.groups {
            let data_shards = self.key.data_shards(group);
            let mut shards = vec![None; data_shards + parity_shards(data_shards)];
            arrived.into_iter().for_each(|(index, shard)| shards[usize::from(index)] = Some(shard));
            if shards[..data_shards].contains(&None) {
                codec(data_shards).reconstruct_data(&mut shards).ok()?;
            }
            shards[..data_shards].iter().flatten().for_each(|shard| message.extend(shard));
        }
        message.truncate(self.key.message_bytes);
        Some(message)
    }
}

#[derive(Default)]
pub(crate) struct Reassembler {
    /// The oldest is first. A message's shards arrive in one burst, so the oldest message is the
    /// least likely to be completed, and is the one dropped when a limit is reached.
    incomplete: VecDeque<Incomplete>,
    shards_held: usize,
    /// The messages that were delivered, or dropped for want of memory. The newest is first.
    finished: VecDeque<MessageKey>,
}

impl Reassembler {
    /// Takes in an authenticated frame, and returns the message if this frame completes one.
    pub fn accept(&mut self, from: HostId, frame: &[u8]) -> Result<Option<Vec<u8>>, Dropped> {
        if let [WHOLE_MESSAGE, message @ ..] = frame {
            return Ok(Some(message.to_vec()));
        }
        let (header, shard) =
            ShardHeader::ref_from_prefix(frame).map_err(|_| Dropped::Malformed)?;
        let message_bytes = header.message_bytes.get() as usize;
        let key = MessageKey { from, message_id: header.message_id.get(), message_bytes };
        let needed = key.data_shards(header.group.get());
        if message_bytes > MESSAGE_BYTES_MAX {
            return Err(Dropped::Oversized);
        }
        let in_range = needed > 0 && usize::from(header.index) < needed + parity_shards(needed);
        if header.kind != SHARD || shard.len() != shard_bytes(message_bytes) || !in_range {
            return Err(Dropped::Malformed);
        }
        if self.finished.contains(&key) {
            return Ok(None);
        }
        let at = self.find_or_start(key);
        let message = &mut self.incomplete[at];
        message.stalled = false;
        let arrived = message.groups.entry(header.group.get()).or_default();
        if arrived.len() < needed && arrived.iter().all(|(index, _)| *index != header.index) {
            arrived.push((header.index, shard.to_vec()));
            message.shards_held += 1;
            self.shards_held += 1;
        }
        if message.shards_held < shard_count(message_bytes) {
            return Ok(None);
        }
        self.finish(at).and_then(Incomplete::assemble).map(Some).ok_or(Dropped::Malformed)
    }

    /// Drops each message that has received no shard since the previous call.
    pub fn drop_stalled(&mut self) {
        self.incomplete.retain_mut(|message| !std::mem::replace(&mut message.stalled, true));
        self.shards_held = self.incomplete.iter().map(|message| message.shards_held).sum();
    }

    /// Makes room for one more shard, and returns the position of its message in `incomplete`.
    fn find_or_start(&mut self, key: MessageKey) -> usize {
        // The rest of a dropped message could never complete it, and would push out the others in turn.
        while self.shards_held >= SHARDS_HELD_MAX {
            self.finish(0);
        }
        if let Some(at) = self.incomplete.iter().rposition(|message| message.key == key) {
            return at;
        }
        let from_same_sender =
            || (0..self.incomplete.len()).filter(|&at| self.incomplete[at].key.from == key.from);
        if from_same_sender().count() >= INCOMPLETE_MESSAGES_PER_SENDER_MAX {
            self.remove(from_same_sender().next().unwrap_or(0));
        } else if self.incomplete.len() >= INCOMPLETE_MESSAGES_MAX {
            self.remove(0);
        }
        let groups = BTreeMap::new();
        self.incomplete.push_back(Incomplete { key, groups, shards_held: 0, stalled: false });
        self.incomplete.len() - 1
    }

    /// Removes a message, and ignores its later shards.
    fn finish(&mut self, at: usize) -> Option<Incomplete> {
        self.finished.truncate(DELIVERED_MESSAGES_MAX - 1);
        self.remove(at).inspect(|message| self.finished.push_front(message.key))
    }

    fn remove(&mut self, at: usize) -> Option<Incomplete> {
        self.incomplete.remove(at).inspect(|message| self.shards_held -= message.shards_held)
    }
}
