//! Keeps long messages for a while after they were sent, so that their receivers can fetch what was lost.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cordon_ledger::{HostId, Time};

use crate::fragmented_message::{Frame, WantShards, data_shards, is_long, shard_bytes};
use crate::limits::{FETCHING_FOR, RESENT_COPIES_MAX, SENT_FRAMES_MAX, SENT_KEPT_FOR};

struct Receiver {
    /// How many more frames it may be sent again.
    allowance: usize,
    /// Until then it counts as fetching the message.
    fetches_until: Time,
}

struct Sent {
    /// The message's id and size.
    name: (u32, usize),
    frames: Arc<[Frame]>,
    receivers: BTreeMap<HostId, Receiver>,
    used_at: Time,
}

impl Sent {
    fn carries(&self, message: &[u8]) -> bool {
        let size = message.len();
        let shards = self.frames.iter().filter_map(Frame::shard);
        let data =
            shards.filter(|it| usize::from(it.0.index) < data_shards(size, it.0.group.get()));
        self.name.1 == size
            && data.zip(message.chunks(shard_bytes(size))).all(|(it, part)| it.1.starts_with(part))
    }
}

/// The message that was used longest ago is first, and is the one to go when there are too many.
#[derive(Default)]
pub struct SentMessages(VecDeque<Sent>);

impl SentMessages {
    /// Notes that all of a message's `frames` have been sent to `to`. Only a long message is kept.
    pub fn keep(&mut self, now: Time, to: HostId, frames: &Arc<[Frame]>) {
        let Some((header, _)) = frames.first().and_then(Frame::shard) else { return };
        let name = (header.message_id.get(), header.message_bytes.get() as usize);
        if !is_long(name.1) {
            return;
        }
        let new =
            || Sent { name, frames: frames.clone(), receivers: BTreeMap::new(), used_at: now };
        let mut sent = self.take(|it| Arc::ptr_eq(&it.frames, frames)).unwrap_or_else(new);
        let allowance = RESENT_COPIES_MAX * frames.len();
        sent.receivers.insert(to, Receiver { allowance, fetches_until: Time::ZERO });
        self.0.push_back(Sent { used_at: now, ..sent });
        let mut kept: usize = self.0.iter().map(|it| it.frames.len()).sum();
        while let Some(oldest) = self.0.pop_front_if(|_| kept > SENT_FRAMES_MAX) {
            kept -= oldest.frames.len();
        }
    }

    /// The frames to send again. A peer gets only parts of what it was sent, and a few copies of that at most.
    pub fn answer(&mut self, now: Time, from: HostId, want: WantShards) -> Vec<Frame> {
        let name = (want.message_id.get(), want.message_bytes.get() as usize);
        let is_it = |it: &Sent| it.name == name && it.receivers.contains_key(&from);
        let Some(mut sent) = self.take(is_it) else { return Vec::new() };
        let allowance = sent.receivers.remove(&from).map_or(0, |it| it.allowance);
        let place =
            |frame: &Frame| frame.shard().map_or((0, 0), |it| (it.0.group.get(), it.0.index));
        let first = sent.frames.partition_point(|it| place(it).0 < want.group.get());
        let group = sent.frames[first..].iter().take_while(|it| place(it).0 == want.group.get());
        let wanted = group.filter(|it| want.shards.get() >> place(it).1 & 1 == 1);
        let frames = Vec::from_iter(wanted.take(allowance).cloned());
        if !frames.is_empty() {
            let (allowance, fetches_until) = (allowance - frames.len(), now + FETCHING_FOR);
            sent.receivers.insert(from, Receiver { allowance, fetches_until });
        }
        if !sent.receivers.is_empty() {
            self.0.push_back(Sent { used_at: now, ..sent });
        }
        frames
    }

    /// Whether `to` is fetching an earlier copy of `message`. Another copy would only crowd that one out.
    pub fn is_being_fetched(&self, now: Time, to: HostId, message: &[u8]) -> bool {
        let is_fetched =
            |sent: &Sent| sent.receivers.get(&to).is_some_and(|it| now < it.fetches_until);
        is_long(message.len())
            && self.0.iter().any(|sent| is_fetched(sent) && sent.carries(message))
    }

    /// Another program now speaks under the id `to`, and knows nothing of what the last was fetching.
    pub fn on_new_program(&mut self, to: HostId) {
        let receivers = self.0.iter_mut().filter_map(|sent| sent.receivers.get_mut(&to));
        receivers.for_each(|receiver| receiver.fetches_until = Time::ZERO);
    }

    /// Forgets the messages that nobody has asked for lately.
    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|sent| now < sent.used_at + SENT_KEPT_FOR);
    }

    fn take(&mut self, is_it: impl Fn(&Sent) -> bool) -> Option<Sent> {
        self.0.remove(self.0.iter().rposition(is_it)?)
    }
}
