//! Keeps a host from leaving with what may be the last true copy of evidence for the retired engine.
//!
//! No member can replay such evidence, so one that says it lacks nothing may have copied a liar's.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cordon_host::{Copies, Testimony};
use cordon_ledger::HostId;
use cordon_sandbox::Program;

use crate::client::evidence::{fetch_copies_from, has_true_copy, read_module};
use crate::client::session::Session;
use crate::limits;

pub(super) fn ensure_none_at(session: &mut Session, leaver: HostId) -> Result<()> {
    let (chain, members) = (session.chain().clone(), session.members());
    let (mut last_build, mut is_up) = (None, BTreeMap::new());
    for signature in chain.services().ever_ordered() {
        let Some(entry) = chain.services().ordered_at(signature) else { continue };
        let certifiers = chain.certifiers(entry);
        let mut holders = [certifiers, &chain.evidence_replicas(signature)].concat();
        if !holders.contains(&leaver) {
            continue;
        }
        // Every build after a native one is native too.
        if last_build.replace(signature.build) != Some(signature.build)
            && Program::is_native(&read_module(session, signature.build)?)
        {
            break;
        }
        if chain.services().lineage(entry).last() > Some(&entry)
            || !chain.services().heirs(entry).contains(&entry)
        {
            continue;
        }
        holders.extend(&members);
        holders.retain(|&host| chain.fleet().has(host));
        let unknown = Vec::from_iter(holders.iter().copied().filter(|it| !is_up.contains_key(it)));
        let answers = session.query_presence(&unknown, limits::THOROUGH_PASSES);
        is_up.extend(unknown.iter().map(|it| (*it, answers.contains_key(it))));
        holders.retain(|host| is_up[host]);
        if !holders.contains(&leaver) {
            break;
        }
        let mut all = fetch_copies_from(session, &holders, signature);
        let vouched = |(host, copies): (&HostId, &Copies)| match copies {
            Copies::One(it) => Some((*host, it.input.clone())),
            Copies::Rivals(_) => (*host == leaver).then(|| (leaver, Bytes::new())),
        };
        let copies = all.iter().filter_map(vouched).collect();
        all.remove(&leaver);
        ensure!(
            has_true_copy(&chain, Testimony::new(signature, false), &all)
                || !may_be_last(
                    leaver,
                    &copies,
                    (certifiers, &members),
                    chain.committee().weak_quorum()
                ),
            "the command was not given: {} may have the last true evidence of entry {entry}, which only \
             0.1.0 could replay. Run `cordon upgrade` for its service. If that bug is fixed, add --force",
            session.history().name(leaver)
        );
    }
    Ok(())
}

/// The certifiers replayed their copies, which may differ. Of `needed` hosts of one committee, one is correct.
fn may_be_last(
    leaver: HostId,
    copies: &BTreeMap<HostId, Bytes>,
    (certifiers, members): (&[HostId], &[HostId]),
    needed: usize,
) -> bool {
    let Some(own) = copies.get(&leaver) else { return false };
    let of_other = |host: &HostId| copies.get(host).filter(|_| *host != leaver);
    certifiers.iter().filter_map(of_other).count() < needed
        && members.iter().filter_map(of_other).filter(|&it| it == own).count() < needed
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts 0 to 3 ordered the signature, 4 to 7 are the members, and 0 wants to leave. Each letter is a copy.
    #[test]
    fn a_host_may_leave_only_if_a_correct_host_surely_has_a_copy_as_good() {
        let stays = |copies: &'static str| {
            let all = (0..).map(HostId).zip(copies.as_bytes().chunks(1).map(Bytes::from_static));
            let hosts = Vec::from_iter((0..8).map(HostId));
            may_be_last(HostId(0), &all.filter(|it| it.1 != "-").collect(), hosts.split_at(4), 2)
        };
        assert_eq!(["a---xxxx", "ax--xxxx", "ax--axxx"].map(stays), [true; 3]);
        assert_eq!(["abx-xxxx", "ax--aaxx", "-x--xxxx"].map(stays), [false; 3]);
    }
}
