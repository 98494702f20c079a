//! The signatures that are confirmed, and so enforced, but that are not in the log yet.
//!
//! That state usually lasts a third of a second. Such a signature has no index, so users name it by
//! its bug.

use std::collections::BTreeMap;

use anyhow::Result;
use cordon_ledger::{BackedCandidate, Candidate, HostId, Signature};
use serde::Serialize;

use crate::client::catch_up::Reached;
use crate::client::evidence::{fetch_candidates, load_programs, may_prove};
use crate::client::session::Session;

#[derive(Clone, Debug, Serialize, derive_more::Display)]
#[display("{service}, bug {bug}: in force, and not in the log yet")]
pub struct Unordered {
    #[serde(skip)]
    pub(crate) signature: Signature,
    pub service: String,
    /// The bug's short name, which `cordon log` shows and `cordon revoke` and `cordon explain`
    /// accept.
    pub bug: String,
    pub signers: Vec<HostId>,
}

pub(crate) fn list_unordered(session: &Session) -> Vec<Unordered> {
    let view = |(signature, signers): (Signature, &[HostId])| {
        let service = session.history().service_name(signature.build)?.to_owned();
        Some(Unordered { signature, service, bug: signature.short_name(), signers: signers.into() })
    };
    let is_revoked = |it| session.chain().services().ruling(it).is_some_and(|it| it.is_revoked);
    let in_force = session.confirmed.iter(session.chain()).filter(|it| !is_revoked(it.0));
    in_force.filter_map(view).collect()
}

/// Whether the committee answers, and none of its members has the candidate. The log then cannot order the signature.
pub(crate) fn is_stranded(session: &mut Session, unordered: &Unordered) -> Result<bool> {
    let is_lost = unordered_candidates(session, std::slice::from_ref(unordered))?.is_empty();
    Ok(is_lost
        && session.catch_up() == Reached::Quorum
        && session.chain().is_open(unordered.signature))
}

/// Fetches the candidate behind each of `all`. Only candidates that have f+1 reports and trip their
/// bug are returned.
pub(crate) fn unordered_candidates(
    session: &mut Session,
    all: &[Unordered],
) -> Result<BTreeMap<Signature, Candidate>> {
    let programs = load_programs(session, all.iter().map(|it| it.signature.build))?;
    let (chain, mut candidates) = (session.chain().clone(), BTreeMap::new());
    fetch_candidates(
        session,
        all.iter().map(|it| (it.signature, chain.last().0.next())),
        |candidate| {
            let (signature, input) = (candidate.signature, candidate.input.clone());
            may_prove(&programs[&signature.build], &input, signature.bug)
                && BackedCandidate::verify(candidate.clone(), &chain).is_ok()
                && candidates.insert(signature, candidate).is_none()
        },
    );
    Ok(candidates)
}
