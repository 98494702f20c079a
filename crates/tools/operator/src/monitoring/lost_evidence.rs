//! Finds the signatures in force whose evidence no host surely has. Neither an audit nor an upgrade can
//! succeed without it.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::{Message, Presence, Testimony, restoration};
use cordon_ledger::{BuildId, HostId, LogIndex, Signature};
use cordon_sandbox::Program;

use crate::client::by_host::ByHost;
use crate::client::evidence::{
    fetch_every_copy, has_true_copy, sweep_for_candidates, try_module_file,
};
use crate::client::session::Session;
use crate::{file, limits};

/// Returns the entries of a few such signatures, and whether each is of the retired engine.
/// `answers` are what the hosts have said of themselves.
pub(crate) fn find_lost_evidence(
    session: &mut Session,
    answers: &ByHost<Presence>,
) -> BTreeMap<LogIndex, bool> {
    let (chain, asked) = (session.chain().clone(), rand::random());
    let needed = chain.committee().weak_quorum();
    let lacks = |host: &HostId| answers.get(host).is_some_and(|it| it.candidates_missing > 0);
    let lacking = Vec::from_iter(chain.committee().hosts().filter(lacks));
    if lacking.len() < needed {
        return BTreeMap::new();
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
    let builds = BTreeSet::from_iter(counts.keys().map(|it| it.build));
    let retired = Vec::from_iter(builds.into_iter().filter(|&it| is_retired(session, it)));
    let mut doubtful =
        Vec::from_iter(counts.extract_if(.., |it, _| retired.contains(&it.build)).map(|it| it.0));
    doubtful.retain(|&it| {
        !has_true_copy(&chain, Testimony::new(it, true), &fetch_every_copy(session, it))
    });
    let entry = |it| chain.services().ordered_at(it);
    let outgoing = counts.keys().filter_map(|&it| Some((it, session.history().outgoing_for(it)?)));
    let outgoing = BTreeMap::from_iter(outgoing);
    let wanted = counts.into_keys().filter_map(|it| Some((it, entry(it)?)));
    let lost = sweep_for_candidates(session, wanted, |it| {
        it.backs_the_log_after(&chain, outgoing.get(&it.signature).map(Vec::as_slice))
    });
    let all = lost.into_iter().map(|it| it.0).chain(doubtful);
    all.filter_map(|it| Some((entry(it)?, retired.contains(&it.build)))).collect()
}

/// No host can replay the evidence of such a build, so a copy with sound reports may be a liar's.
fn is_retired(session: &mut Session, build: BuildId) -> bool {
    let module = try_module_file(session, build).and_then(|path| file::read(&path));
    module.is_ok_and(|it| !Program::is_native(&it))
}
