//! Finds the signatures in force whose evidence no host has. Neither an audit nor an upgrade can
//! succeed without it.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::{Message, Presence, restoration};
use cordon_ledger::{HostId, LogIndex, Signature};

use crate::client::evidence::sweep_for_candidates;
use crate::client::session::Session;
use crate::limits;

/// Returns the entries of a few such signatures. `answers` are what the hosts have said of themselves.
pub(crate) fn find_lost_evidence(
    session: &mut Session,
    answers: &BTreeMap<HostId, Presence>,
) -> Vec<LogIndex> {
    let (chain, asked) = (session.chain().clone(), rand::random());
    let needed = chain.committee().weak_quorum();
    let lacks = |host: &HostId| answers.get(host).is_some_and(|it| it.candidates_missing > 0);
    let lacking = Vec::from_iter(chain.committee().hosts().filter(lacks));
    if lacking.len() < needed {
        return Vec::new();
    }
    let question = restoration::Message::WantMissing { nonce: asked }.into();
    let lists = session.survey(&lacking, &question, limits::THOROUGH_PASSES, |_, it| match it {
        Message::Restoration(restoration::Message::Missing { nonce, signatures }) => {
            (nonce == asked).then(|| BTreeSet::from_iter(signatures))
        }
        _ => None,
    });
    let mut counts = BTreeMap::<Signature, usize>::new();
    lists.into_values().flatten().for_each(|it| *counts.entry(it).or_default() += 1);
    counts.retain(|_, count| *count >= needed);
    // A new committee lacks evidence too, until it has copied it. So this looks for it everywhere.
    let entry = |it| chain.services().ordered_at(it);
    let outgoing = counts.keys().filter_map(|&it| Some((it, session.history().outgoing_for(it)?)));
    let outgoing = BTreeMap::from_iter(outgoing);
    let wanted = counts.into_keys().filter_map(|it| Some((it, entry(it)?)));
    let lost = sweep_for_candidates(session, wanted, |it| {
        it.backs_the_log_after(&chain, outgoing.get(&it.signature).map(Vec::as_slice))
    });
    Vec::from_iter(BTreeSet::from_iter(lost.into_iter().filter_map(|it| entry(it.0))))
}
