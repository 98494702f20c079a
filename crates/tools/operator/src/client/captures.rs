//! Fetches the exploits that detectors have kept, for bugs whose evidence no longer works on a new build.
//!
//! Whoever submits a bug first chooses its evidence, and a liar may leave out what a later build needs.
//! So every host is asked what it has detected. Nothing vouches for an answer, so the caller replays it.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::Message;
use cordon_ledger::{Digest, HostId, Signature};
use rand::seq::SliceRandom;

use crate::client::originals::fetch;
use crate::client::session::Session;
use crate::limits;

/// The digests of the inputs that have been tried for each signature.
pub(crate) type Tried = BTreeMap<Signature, BTreeSet<Digest>>;

/// Passes further captures for each signature of `tried` to `settles`, with their senders, until that returns `true`.
pub(crate) fn try_captures(
    session: &mut Session,
    tried: Tried,
    mut settles: impl FnMut(Signature, HostId, &[u8]) -> bool,
) {
    let (hosts, mut withholders) =
        (Vec::from_iter(session.chain().fleet().hosts()), BTreeSet::new());
    for batch in Vec::from_iter(tried).chunks_mut(Message::CAPTURES_MAX) {
        let (asked, signatures) = (rand::random(), batch.iter().map(|it| it.0).collect());
        let read = |_, message| match message {
            Message::Captures { nonce, digests } if nonce == asked => {
                (digests.len() == batch.len()).then_some(digests)
            }
            _ => None,
        };
        let question = Message::FindCaptures { nonce: asked, signatures };
        let answers = session.survey(&hosts, &question, limits::THOROUGH_PASSES, read);
        for (position, (signature, tried)) in batch.iter_mut().enumerate() {
            let offers = answers.iter().filter_map(|(&host, it)| Some((host, it[position]?)));
            try_offers(offers.collect(), tried, &mut withholders, |host, digest| {
                fetch(session, host, digest).map(|capture| settles(*signature, host, &capture))
            });
        }
    }
}

/// Tries a random few of the offers, since each of thousands of hosts may have another variant. `attempt`
/// says whether a capture settles the matter. A host that does not send one is not waited for again.
fn try_offers(
    mut offers: Vec<(HostId, Digest)>,
    tried: &mut BTreeSet<Digest>,
    withholders: &mut BTreeSet<HostId>,
    mut attempt: impl FnMut(HostId, Digest) -> Option<bool>,
) {
    offers.shuffle(&mut rand::rng());
    for _ in 0..limits::ORIGINALS_MAX {
        offers.retain(|(host, digest)| !withholders.contains(host) && !tried.contains(digest));
        let Some((host, digest)) = offers.pop() else { return };
        match attempt(host, digest) {
            Some(true) => return,
            Some(false) => tried.insert(digest),
            None => withholders.insert(host),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fifteen_liars_cannot_hide_a_detector_s_capture() {
        // Host 0 is correct. Odd hosts name its capture and withhold it, and the others send useless ones.
        let digest = |host: u32| Digest([if host % 2 == 1 { 0 } else { host as u8 }; 32]);
        let offers = (0..16).map(|host| (HostId(host), digest(host))).collect();
        let mut is_found = false;
        try_offers(offers, &mut BTreeSet::new(), &mut BTreeSet::new(), |host, _| {
            is_found |= host.0 == 0;
            (host.0 % 2 == 0).then_some(host.0 == 0)
        });
        assert!(is_found);
    }
}
