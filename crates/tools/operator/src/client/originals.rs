//! Fetches the whole exploits from which a signature's evidence was trimmed.
//!
//! Only the hosts that captured an exploit have it whole, and the log does not say which those are. So every
//! host is asked. Any of them may lie, and an answer counts only once its input has tripped the bug.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use cordon_host::Message;
use cordon_ledger::{Digest, HostId};
use rand::seq::IndexedRandom;

use crate::client::session::Session;
use crate::limits;

#[derive(Default)]
pub(crate) struct Originals {
    pub inputs: Vec<Bytes>,
    /// Whether there is at least one input, and none was left untried.
    pub is_complete: bool,
}

/// Returns the captures behind `evidence` that pass `trips`.
pub(crate) fn fetch_originals(
    session: &mut Session,
    evidence: &[u8],
    trips: impl Fn(&[u8]) -> bool,
) -> Originals {
    let (asked, hosts) =
        (Digest::of_bytes(evidence), Vec::from_iter(session.chain().fleet().hosts()));
    let read = |_, message| match message {
        Message::HasOriginal { evidence, original } if evidence == asked => Some(original),
        _ => None,
    };
    let mut holders = BTreeMap::<Digest, Vec<HostId>>::new();
    for (host, digest) in
        session.survey(&hosts, &Message::FindOriginal(asked), limits::THOROUGH_PASSES, read)
    {
        holders.entry(digest).or_default().push(host);
    }
    let tried = holders.iter().take(limits::ORIGINALS_MAX);
    let fetched = tried.filter_map(|(&digest, hosts)| fetch(session, digest, hosts));
    let inputs = Vec::from_iter(fetched.filter(|input| trips(input)));
    Originals { is_complete: !inputs.is_empty() && holders.len() <= limits::ORIGINALS_MAX, inputs }
}

/// Asks one holder at a time, since an answer may be megabytes long.
fn fetch(session: &mut Session, digest: Digest, holders: &[HostId]) -> Option<Bytes> {
    for _ in 0..limits::THOROUGH_PASSES {
        session.send(holders.choose(&mut rand::rng()).copied(), Message::WantOriginal(digest));
        let until = Instant::now() + session.reply_timeout() + limits::ORIGINAL_TRANSFER_TIME;
        while let Some((_, message)) = session.receive(until) {
            if let Message::Original(input) = message
                && Digest::of_bytes(&input) == digest
            {
                return Some(input);
            }
        }
    }
    None
}
