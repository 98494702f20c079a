//! Puts messages together from their shards, within a fixed amount of memory.

use std::collections::{BTreeMap, VecDeque};

use cordon_ledger::HostId;
use zerocopy::FromBytes;

use crate::datagram::Dropped;
use crate::fragmented_message::{
    SHARD, ShardHeader, WHOLE_MESSAGE, codec, data_shards, is_long, shard_bytes, shard_count,
};
use crate::limits::{
    DELIVERED_MESSAGES_MAX, GROUP_DATA_SHARDS_MAX, INCOMPLETE_MESSAGES_MAX,
    INCOMPLETE_MESSAGES_PER_SENDER_MAX, MESSAGE_BYTES_MAX, SHARD_BYTES_MAX, SHARDS_HELD_MAX,
    parity_shards,
};

/// Shards belong to the same message if all three fields agree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MessageKey {
    pub from: HostId,
    pub message_id: u32,
    pub message_bytes: usize,
}

/// A message that still lacks shards. Memory is allocated as shards arrive, and never according to
/// the size that the sender claims.
pub(crate) struct Incomplete {
    pub key: MessageKey,
    /// The shards of each group, with their indexes. A group keeps only as many as it needs.
    groups: BTreeMap<u16, Vec<(u8, Vec<u8>)>>,
    pub shards_held: usize,
    /// How many shards of all messages had arrived when this one began.
    began: u64,
    /// No shard has arrived since the last call of [`Reassembler::drop_stalled`].
    stalled: bool,
}

impl Incomplete {
    pub fn group_count(&self) -> u16 {
        shard_count(self.key.message_bytes).div_ceil(GROUP_DATA_SHARDS_MAX) as u16
    }

    /// A bit for each shard of `group` that has not arrived, or 0 if enough of them have.
    pub fn lacking(&self, group: u16) -> u64 {
        let needed = data_shards(self.key.message_bytes, group);
        let arrived = self.groups.get(&group).map_or(&[][..], Vec::as_slice);
        if arrived.len() == needed {
            return 0;
        }
        let all = (1 << (needed + parity_shards(needed))) - 1;
        arrived.iter().fold(all, |lacking, (index, _)| lacking & !(1 << index))
    }

    fn assemble(self) -> Option<Vec<u8>> {
        let mut message = Vec::with_capacity(self.shards_held * SHARD_BYTES_MAX);
        for (group, arrived) in self.groups {
            let data_shards = data_shards(self.key.message_bytes, group);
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
    /// The oldest is first.
    incomplete: VecDeque<Incomplete>,
    shards_held: usize,
    /// How many shards have arrived, which serves as a clock.
    arrivals: u64,
    /// The short and the long messages that were delivered, or dropped for want of memory. The newest is first.
    finished: [VecDeque<MessageKey>; 2],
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
        let needed = data_shards(message_bytes, header.group.get());
        if message_bytes > MESSAGE_BYTES_MAX {
            return Err(Dropped::Oversized);
        }
        let in_range = needed > 0 && usize::from(header.index) < needed + parity_shards(needed);
        if header.kind != SHARD || shard.len() != shard_bytes(message_bytes) || !in_range {
            return Err(Dropped::Malformed);
        }
        if self.finished[usize::from(is_long(message_bytes))].contains(&key) {
            return Ok(None);
        }
        let Some(at) = self.find_or_start(key) else { return Ok(None) };
        self.arrivals += 1;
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

    pub fn long_messages(&self) -> impl Iterator<Item = &Incomplete> {
        self.incomplete.iter().filter(|message| is_long(message.key.message_bytes))
    }

    /// Drops each message that has received no shard since the previous call.
    pub fn drop_stalled(&mut self) {
        self.incomplete.retain_mut(|message| !std::mem::replace(&mut message.stalled, true));
        self.shards_held = self.incomplete.iter().map(|message| message.shards_held).sum();
    }

    /// Makes room for one more shard, and returns the position of its message in `incomplete`, unless that had to go.
    fn find_or_start(&mut self, key: MessageKey) -> Option<usize> {
        // The rest of a dropped message could never complete it, and would push out the others in turn.
        while self.shards_held >= SHARDS_HELD_MAX {
            self.finish(self.slowest(|_| true)).filter(|dropped| dropped.key != key)?;
        }
        if let Some(at) = self.incomplete.iter().rposition(|message| message.key == key) {
            return Some(at);
        }
        let from_same_sender = self.incomplete.iter().filter(|it| it.key.from == key.from);
        if from_same_sender.count() >= INCOMPLETE_MESSAGES_PER_SENDER_MAX {
            self.remove(self.slowest(|from| from == key.from));
        } else if self.incomplete.len() >= INCOMPLETE_MESSAGES_MAX {
            self.remove(self.slowest(|_| true));
        }
        let (groups, began) = (BTreeMap::new(), self.arrivals);
        self.incomplete.push_back(Incomplete {
            key,
            groups,
            shards_held: 0,
            began,
            stalled: false,
        });
        Some(self.incomplete.len() - 1)
    }

    /// The position of the message that has had the least share of all shards since it began. To push a message
    /// out, liars must therefore fill every other place with one that arrives as fast.
    fn slowest(&self, is_from: impl Fn(HostId) -> bool) -> usize {
        let weigh = |it: &Incomplete, other: &Incomplete| {
            it.shards_held as u64 * (self.arrivals - other.began)
        };
        let eligible = self.incomplete.iter().enumerate().filter(|(_, it)| is_from(it.key.from));
        eligible.min_by(|(_, a), (_, b)| weigh(a, b).cmp(&weigh(b, a))).map_or(0, |it| it.0)
    }

    /// Removes a message, and ignores its later shards.
    fn finish(&mut self, at: usize) -> Option<Incomplete> {
        let message = self.remove(at)?;
        let finished = &mut self.finished[usize::from(is_long(message.key.message_bytes))];
        finished.truncate(DELIVERED_MESSAGES_MAX - 1);
        finished.push_front(message.key);
        Some(message)
    }

    fn remove(&mut self, at: usize) -> Option<Incomplete> {
        self.incomplete.remove(at).inspect(|message| self.shards_held -= message.shards_held)
    }
}
