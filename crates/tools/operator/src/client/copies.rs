//! Fetches the members' copies of captured exploits, for a caller that replays them on another build.
//!
//! Any input that trips a bug proves its signature, so an audit takes the first that it gets. But two
//! such inputs may do different things on another build, and a liar can choose its own. So these come
//! only from sitting members, and from enough of them that at least one is correct.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use cordon_host::Message;
use cordon_ledger::{HostId, Signature};
use serde::{Deserialize, Serialize};

use crate::client::session::Session;
use crate::limits;

/// The distinct inputs that members hold for one signature, each with those members.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Copies(pub BTreeMap<Bytes, BTreeSet<HostId>>);

impl Copies {
    pub fn holders(&self) -> usize {
        self.0.values().map(BTreeSet::len).sum()
    }

    fn has_from(&self, member: HostId) -> bool {
        self.0.values().any(|holders| holders.contains(&member))
    }
}

/// Asks every member for each signature's input, until 2f+1 have sent one that `trips` its bug. After
/// a few requests f+1 are enough. The result has fewer only if no more would come.
pub(crate) fn fetch_copies(
    session: &mut Session,
    signatures: impl IntoIterator<Item = Signature>,
    trips: impl Fn(Signature, &[u8]) -> bool,
) -> BTreeMap<Signature, Copies> {
    let committee = session.chain().committee().clone();
    let mut queue = VecDeque::from_iter(signatures.into_iter().map(|it| (it, 0)));
    let mut all = BTreeMap::from_iter(queue.iter().map(|&(it, _)| (it, Copies::default())));
    let (mut progressed_at, mut at_once) = (Instant::now(), limits::COPIES_AT_ONCE);
    while !queue.is_empty() && progressed_at.elapsed() < limits::RETRY_TIMEOUT {
        let window = Vec::from_iter(queue.drain(..at_once.min(queue.len())));
        for (signature, _) in &window {
            let silent = committee.hosts().filter(|&member| !all[signature].has_from(member));
            session.send(silent, Message::WantEvidence(*signature));
        }
        let until = Instant::now() + 2 * session.reply_timeout();
        while window.iter().any(|(it, _)| all[it].holders() < committee.quorum())
            && let Some((from, message)) = session.receive(until)
        {
            if let Some(answer) = message.into_copies()
                && let Some((signature, first)) =
                    answer.signature(session.chain()).zip(answer.first())
                && let Some(copies) = all.get_mut(&signature)
                && committee.has(from)
                && !copies.has_from(from)
                && answer
                    .iter()
                    .all(|(it, _)| copies.0.contains_key(&it.input) || trips(signature, &it.input))
            {
                // A member that has rival copies counts only for the first.
                answer.iter().for_each(|it| _ = copies.0.entry(it.0.input.clone()).or_default());
                copies.0.entry(first.input.clone()).or_default().insert(from);
                progressed_at = Instant::now();
            }
        }
        let waiting = queue.len();
        queue.extend(window.into_iter().map(|(it, asks)| (it, asks + 1)).filter(|(it, asks)| {
            let is_early = *asks < limits::THOROUGH_PASSES;
            all[it].holders() < if is_early { committee.quorum() } else { committee.weak_quorum() }
        }));
        // Silence may mean that the link is congested.
        at_once = if queue.len() > waiting { 1 } else { limits::COPIES_AT_ONCE };
    }
    all
}
