//! Fetches the groups of a long message that did not arrive.
//!
//! A long message is first sent whole and unasked, which is quickest where the path can take it. Elsewhere a queue
//! drops most of it, and would do the same to every repeat. So once its shards stop coming, the receiver asks for the
//! rest within a [`Fetcher`]'s windows. [`crate::SentMessages`] is the sender's side.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cordon_fetch::Fetcher;
use cordon_ledger::{HostId, Time};
use zerocopy::IntoBytes;

use crate::fragmented_message::{Frame, WANT_SHARDS, WantShards};
use crate::limits::{REPAIR_AFTER, REPAIR_AFTER_IF_BEHIND, REPAIR_FETCH, REPAIR_GIVEN_UP_AFTER};
use crate::reassembler::{Incomplete, MessageKey, Reassembler};

#[derive(Default)]
struct Progress {
    shards: usize,
    /// When that count was first seen.
    at: Time,
    has_asked: bool,
    /// The groups that have been asked for, and are not complete.
    awaited: BTreeSet<u16>,
}

#[derive(Default)]
pub(crate) struct Repairs {
    /// There is one item for each incomplete long message.
    progress: BTreeMap<MessageKey, Progress>,
    /// It exists only while there is such a message. A request is for one group.
    fetcher: Option<Fetcher<(MessageKey, u16)>>,
}

impl Repairs {
    /// See [`crate::Link::repair`].
    pub fn advance(
        &mut self,
        now: Time,
        round_trip: Time,
        is_behind: bool,
        reassembler: &Reassembler,
    ) -> Vec<(HostId, Frame)> {
        let messages = BTreeMap::from_iter(reassembler.long_messages().map(|it| (it.key, it)));
        let ended = self.progress.extract_if(.., |key, _| !messages.contains_key(key));
        let mut requests =
            Vec::from_iter(ended.filter(|it| it.1.has_asked).map(|(key, _)| request(key, 0, 0)));
        if messages.is_empty() {
            self.fetcher = None;
            return requests;
        }
        let fetcher = self.fetcher.get_or_insert_with(|| Fetcher::new(REPAIR_FETCH, round_trip));
        fetcher.cancel(|_, (key, _)| !messages.contains_key(key));
        let mut due = Vec::new();
        for (&key, &message) in &messages {
            let progress = self.progress.entry(key).or_default();
            if progress.shards != message.shards_held {
                (progress.shards, progress.at) = (message.shards_held, now);
                for group in progress.awaited.extract_if(.., |&it| message.lacking(it) == 0) {
                    fetcher.on_answer(now, key.from, |it| *it == (key, group));
                }
            }
            let wait = match (progress.has_asked, is_behind) {
                (true, _) => Time::ZERO,
                (false, true) => REPAIR_AFTER_IF_BEHIND,
                (false, false) => REPAIR_AFTER,
            };
            if (wait..REPAIR_GIVEN_UP_AFTER).contains(&now.saturating_sub(progress.at)) {
                due.push(message);
            }
        }
        fetcher.expire(now);
        // It is cheap to begin a message, so those that have come furthest have first call on the budget.
        due.sort_by_cached_key(|it| (fetcher.has_failed(it.key.from), Reverse(it.shards_held)));
        for message @ &Incomplete { key, .. } in due {
            // The last groups come first. If the rest is only late, its arrival then opens no window.
            for group in (0..message.group_count()).rev() {
                let lacking = message.lacking(group);
                if lacking != 0 && !fetcher.is_asking_for(&(key, group)) {
                    if !fetcher.ask(now, key.from, (key, group)) {
                        break;
                    }
                    let progress = self.progress.entry(key).or_default();
                    progress.has_asked = true;
                    progress.awaited.insert(group);
                    requests.push(request(key, group, lacking));
                }
            }
        }
        requests
    }

    /// The senders of the incomplete long messages that have gained a shard after `since`.
    pub fn senders(&self, since: Option<Time>) -> impl Iterator<Item = HostId> {
        self.progress.iter().filter(move |it| Some(it.1.at) > since).map(|it| it.0.from)
    }
}

fn request(key: MessageKey, group: u16, shards: u64) -> (HostId, Frame) {
    let want = WantShards {
        kind: WANT_SHARDS,
        message_id: key.message_id.into(),
        message_bytes: (key.message_bytes as u32).into(),
        group: group.into(),
        shards: shards.into(),
    };
    (key.from, want.as_bytes().to_vec().into())
}
