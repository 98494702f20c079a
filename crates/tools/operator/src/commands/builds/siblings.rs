//! Finds the other entries of a bug that was detected while several builds were enrolled.
//!
//! It may have got a signature under another name on each. No upgrade has linked those, so each is revoked by itself.

use std::collections::BTreeSet;

use anyhow::Result;
use cordon_ledger::{LogIndex, Signature};
use cordon_sandbox::Elsewhere;

use crate::client::evidence::{load_program, sweep_for_candidates};
use crate::client::session::Session;

/// The entries by which other builds still block the evidence of the `revoked` entry. Any one host may have
/// chosen that evidence, so this is only advice.
pub(crate) fn still_blocking(
    session: &mut Session,
    revoked: LogIndex,
) -> Result<BTreeSet<LogIndex>> {
    let (services, mut entries) = (session.chain().shared_services(), BTreeSet::new());
    let Some(signature) = services.signature_at(revoked) else { return Ok(entries) };
    let others =
        services.sharing(signature.build).map(|it| it.0).filter(|&it| it != signature.build);
    let others = Vec::from_iter(others.filter(|&it| services.live_build(it).is_some()));
    let mut evidence = None;
    if !others.is_empty() {
        sweep_for_candidates(session, [(signature, revoked)], |candidate| {
            evidence = Some(candidate.input);
            true
        });
    }
    let Some(evidence) = evidence else { return Ok(entries) };
    let own = load_program(session, signature.build)?;
    if own.is_retired() {
        // The upgrade gave the bug a later entry, whose evidence can be replayed.
        let later = services.lineage(revoked).pop_last().filter(|&it| it > revoked);
        return later.map_or(Ok(entries), |it| still_blocking(session, it));
    }
    for build in others {
        let (outcome, _) = own.follow(signature.bug, &evidence, &load_program(session, build)?)?;
        if let Elsewhere::Named(bug) | Elsewhere::OtherBug(bug) = outcome {
            let ruling = services.ruling(Signature { build, bug }).filter(|it| !it.is_revoked);
            entries.extend(ruling.map(|it| it.entry));
        }
    }
    Ok(entries)
}
