//! How a member that has started takes back the unordered signatures that it may have sealed.
//!
//! The copies beside its keys have them, unless the keys were rolled back with the data. It cannot tell
//! whether they were, and the newest certificate that it hears of need not have them: it may have sealed
//! a rival, or a later one that few hosts have. But among any 2f other members, one that is correct sealed
//! that list too. So members answer its recovery query with every unordered signature that they may have
//! sealed. It has *recalled* once all that 2f of them named are durable or ordered.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cordon_ledger::{Context, Height, HostId, Signature};

use crate::Member;

/// What one run of another member has named.
#[derive(Default)]
struct Named {
    /// The first call at whose sending that run is known to have been up.
    since: u64,
    /// The last call whose answer named nothing that this member lacks.
    taken_through: Option<u64>,
    /// The answer that this member is working on. Later ones wait until it is done, or a stream of new
    /// bugs could keep it from ever finishing.
    pending: Option<Pending>,
    /// Whether to ask for the candidates again, because each block ends the member's requests.
    should_fetch: bool,
    /// The last call that it has answered. Only its first answer to a call counts, or a traitor could
    /// make this member go through a long list once for each short message.
    answered: Option<u64>,
}

struct Pending {
    call: u64,
    height: Height,
    signatures: Vec<Signature>,
}

/// The answers to one recovery query, as far as they name unordered signatures.
#[derive(Default)]
pub struct Recall {
    by_member: BTreeMap<HostId, Named>,
    pub is_done: bool,
}

impl Recall {
    /// Notes an answer from a run that was `up` for these calls, and whose log had this height.
    pub fn on_answer(
        &mut self,
        from: HostId,
        up: &RangeInclusive<u64>,
        height: Height,
        signatures: Vec<Signature>,
    ) {
        if self.is_done || up.is_empty() {
            return;
        }
        let since = *up.start();
        let new = || Named { since, ..Named::default() };
        let named = self.by_member.entry(from).or_insert_with(new);
        if named.since != since {
            *named = new();
        }
        let call = *up.end();
        if named.answered.replace(call) != Some(call) {
            named.pending.get_or_insert(Pending { call, height, signatures });
            named.should_fetch = true;
        }
    }

    /// Has `member` fetch what it lacks, and finds out whether that is over.
    pub fn advance(&mut self, cx: Context, member: &mut Member) {
        if self.is_done {
            return;
        }
        for (&host, named) in &mut self.by_member {
            let Some(pending) = named.pending.as_mut().filter(|it| it.height <= cx.chain.height())
            else {
                continue;
            };
            let is_taken = |it: &mut Signature| {
                member.has_durable(*it)
                    || !cx.chain.is_open(*it)
                    || cx.chain.ordered_in(*it) > Some(pending.height)
            };
            while pending.signatures.pop_if(is_taken).is_some() {}
            if pending.signatures.is_empty() {
                (named.taken_through, named.pending) = (Some(pending.call), None);
            } else if std::mem::take(&mut named.should_fetch) {
                member.fetch(cx, host, &pending.signatures);
            }
        }
        let committee = cx.chain.committee();
        let named = committee.hosts().filter_map(|host| self.by_member.get(&host));
        let spans = Vec::from_iter(named.filter_map(|it| Some(it.since..=it.taken_through?)));
        if 1 + most_at_once(&spans) >= committee.quorum() {
            self.finish();
        }
    }

    /// Ends the recall, which a member with a new key does not need.
    pub fn finish(&mut self) {
        *self = Self { by_member: BTreeMap::new(), is_done: true };
    }
}

/// The largest number of `spans` that have one call in common.
pub fn most_at_once(spans: &[RangeInclusive<u64>]) -> usize {
    let up_at = |call| spans.iter().filter(|up| up.contains(call)).count();
    spans.iter().map(|up| up_at(up.start())).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_answers_to_one_call_cause_one_fetch() {
        let (mut recall, from) = (Recall::default(), HostId(1));
        let mut causes_fetch = |call| {
            recall.on_answer(from, &(1..=call), Height(0), Vec::new());
            std::mem::take(&mut recall.by_member.get_mut(&from).unwrap().should_fetch)
        };
        assert_eq!([1, 1, 1, 2, 2].map(&mut causes_fetch), [true, false, false, true, false]);
    }
}
