//! Notices a bug that may only look fixed, because a new build has its function under another name.
//!
//! A real server's evidence has only what the old build's fault needed. A new build may turn it away for want of a step
//! or a word that the attack had. The signature still stops that attack, unless the build has lost the bug's name too.

use std::collections::BTreeSet;

use anyhow::Result;
use cordon_ledger::{BugId, Signature};
use cordon_native::{BugName, Site};
use cordon_sandbox::{Elsewhere, Program};

use crate::client::copies::Copies;
use crate::client::evidence::load_program;
use crate::client::session::Session;

/// The `copies` of the evidence for `signature` trip nothing on `new`. This goes by the service's newest build, so that
/// only one upgrade is in doubt, and none after the bug was fixed.
pub(super) fn may_be_renamed(
    session: &mut Session,
    (old, signature): (&Program, Signature),
    copies: &Copies,
    new: &Program,
) -> Result<bool> {
    let services = session.chain().shared_services();
    let service = services.build(signature.build).and_then(|it| services.get(&it.module.name));
    let newest = service.filter(|_| old.takes_transcripts()).map(|it| it.active);
    let Some(Ok(newest)) = newest.map(|it| load_program(session, it)) else { return Ok(false) };
    let names = services.names_of(signature);
    let lost = Vec::from_iter(names.into_iter().filter(|&it| has_new_function(it, &newest, new)));
    for input in copies.0.keys().filter(|_| !lost.is_empty()) {
        if matches!(old.follow(signature.bug, input, &newest)?.0, Elsewhere::Named(it) if lost.contains(&it))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The functions and globals in which a real server's build still has the site or the object of one of `bugs`.
pub(super) fn places_kept(
    new: &Program,
    bugs: impl IntoIterator<Item = BugId>,
) -> BTreeSet<String> {
    let keys = bugs.into_iter().filter_map(BugName::from_id).flat_map(|it| [it.site, it.object]);
    let server = new.native().filter(|_| new.takes_transcripts());
    let name = |site: Site| match site.variable {
        Some(global) if site.function.is_empty() => format!("{global} in {}", site.file),
        _ => format!("{} in {}", site.function, site.file),
    };
    keys.filter_map(|key| server?.bundle().sites().get(key)).map(name).collect()
}

/// Whether `new` lacks the object and the function that `bug` has on `old`, and has a function that `old` lacks.
fn has_new_function(bug: BugId, old: &Program, new: &Program) -> bool {
    let Some((before, after)) = old.native().zip(new.native()) else { return false };
    let sites = [before, after].map(|it| it.bundle().sites());
    let Some(site) = BugName::from_id(bug).and_then(|it| sites[0].get(it.site)) else {
        return false;
    };
    let [before, after] =
        sites.map(|it| BTreeSet::from_iter(it.iter().map(|(_, it)| (it.file, it.function))));
    !new.has_object_of(bug)
        && !after.contains(&(site.file, site.function))
        && after.difference(&before).any(|it| !it.1.is_empty())
}
