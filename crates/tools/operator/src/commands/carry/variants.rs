//! Stops an upgrade that would drop a signature for which a detector has an exploit that still works.
//!
//! Any host may offer such an exploit, and may show it to one operator and not to another. So it never
//! changes a plan, which rests on the members' evidence alone, and an approver does not ask for it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use cordon_ledger::{BuildId, Digest, HostId, LogIndex, Signature};

use super::plan::{Plan, State};
use super::successors::survivor;
use crate::client::captures::{Tried, try_captures};
use crate::client::evidence::load_program;
use crate::client::session::Session;

/// Signatures of one build, by their entries, each with the digests of the members' evidence for it.
pub(super) type Dropped = BTreeMap<LogIndex, (Signature, BTreeSet<Digest>)>;

/// Returns each `dropped` signature whose bug a capture trips on the `staged` build, where the `plan`
/// would not block it, with the host that has the capture. If there is none, it empties `dropped`.
pub(super) fn find_variants(
    session: &mut Session,
    staged: BuildId,
    plan: &Plan,
    dropped: &mut Dropped,
) -> Result<BTreeMap<LogIndex, HostId>> {
    let Some((active, _)) = dropped.values().next() else { return Ok(BTreeMap::new()) };
    let (old, new) = (load_program(session, active.build)?, load_program(session, staged)?);
    let services = session.chain().shared_services();
    let name = &services.build(staged).expect("its module was loaded").module.name;
    let signatures = BTreeMap::from_iter(services.history(name).flat_map(|(build, known)| {
        known.ordered.iter().map(move |(&bug, &entry)| (entry, Signature { build, bug }))
    }));
    // A host keeps a capture under the signature that it detected, which may be an earlier build's.
    let (mut tried, mut heirs) = (Tried::new(), BTreeMap::<_, Vec<_>>::new());
    for (&entry, (signature, digests)) in &*dropped {
        for &origin in services.lineage(entry).iter().filter_map(|it| signatures.get(it)) {
            tried.entry(origin).or_default().extend(digests);
            heirs.entry(origin).or_default().push((entry, signature.bug));
        }
    }
    let is_unblocked = |bug| plan.wanted.get(&bug).is_none_or(|it| it.0 != State::InForce);
    let mut survivors = BTreeMap::new();
    try_captures(session, tried, |origin, host, capture| {
        let survives = |bug| survivor(bug, capture, &old, &new).is_some_and(is_unblocked);
        let found = heirs[&origin].iter().find(|it| survives(it.1));
        found.map(|it| survivors.insert(it.0, host)).is_some()
    });
    if survivors.is_empty() {
        dropped.clear();
    }
    Ok(survivors)
}
