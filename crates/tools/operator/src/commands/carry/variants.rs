//! Stops an upgrade that would drop a signature for which a detector has an exploit that still works.
//!
//! Any host may offer such an exploit, and may show it to one operator and not to another. So it never
//! changes a plan, which rests on the members' evidence alone, and an approver does not ask for it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use cordon_ledger::{BuildId, Digest, LogIndex, Signature};

use super::successors::survives;
use crate::client::captures::{Tried, try_captures};
use crate::client::evidence::load_program;
use crate::client::session::Session;

/// Signatures of one build, by their entries, each with the digests of the members' evidence for it.
pub(super) type Dropped = BTreeMap<LogIndex, (Signature, BTreeSet<Digest>)>;

/// Fails if a capture shows that the `staged` build has a `dropped` signature's bug. Otherwise it empties `dropped`.
pub(super) fn check_variants(
    session: &mut Session,
    staged: BuildId,
    dropped: &mut Dropped,
) -> Result<()> {
    let Some((active, _)) = dropped.values().next() else { return Ok(()) };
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
    let mut survivors = BTreeMap::new();
    try_captures(session, tried, |origin, host, capture| {
        let found = heirs[&origin].iter().find(|it| survives(it.1, capture, &old, &new));
        found.map(|it| survivors.insert(it.0, host)).is_some()
    });
    if survivors.is_empty() {
        dropped.clear();
        return Ok(());
    }
    let lines = String::from_iter(survivors.iter().map(|(entry, host)| {
        format!(
            "  entry {entry}: its evidence no longer works, but an exploit from host {host} does\n"
        )
    }));
    bail!(
        "the old build stays active, because of these entries:\n{lines}\
         Fix the new build, or run `cordon upgrade` with --force, which drops those signatures"
    )
}
