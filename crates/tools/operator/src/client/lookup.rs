//! Finds the signature that a user names on the command line, by its entry or by its bug.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use cordon_ledger::{LogIndex, Moved, Signature, SignatureState};

use crate::client::session::Session;
use crate::client::unordered::{Unordered, list_unordered};
use crate::limits;

const SHORT_NAME_DIGITS: usize = 12;

/// What a name refers to. An entry that was named by its index need not be a signature, or exist.
pub(crate) enum FoundSignature {
    Entry(LogIndex),
    Unordered(Unordered),
}

impl FoundSignature {
    pub fn entry(self) -> Result<LogIndex> {
        let Self::Entry(index) = self else {
            bail!(
                "that signature is confirmed, but the log is not moving, so nothing has been \
                 revoked; `cordon override` works on a host without the log"
            )
        };
        Ok(index)
    }
}

/// `name` is an entry's index, or a bug as `cordon status` or `cordon log` shows it. Bugs of two
/// services can have the same name, so it may also be `SERVICE/BUG`.
pub(crate) fn find_signature(session: &mut Session, name: &str) -> Result<FoundSignature> {
    try_find_signature(session, name)?.with_context(|| not_found(name))
}

pub(crate) fn not_found(name: &str) -> String {
    format!("`{name}` is neither an entry's index nor a bug that `cordon status` shows")
}

/// Whether `name`, which is `BUG` or `SERVICE/BUG`, fits `signature`.
pub(crate) fn is_name_of(session: &Session, name: &str, signature: Signature) -> bool {
    let (wanted, bug) = name.rsplit_once('/').map_or((None, name), |(of, bug)| (Some(of), bug));
    signature.short_name() == bug
        && wanted.is_none_or(|it| session.history().service_name(signature.build) == Some(it))
}

pub(crate) fn try_find_signature(
    session: &mut Session,
    name: &str,
) -> Result<Option<FoundSignature>> {
    if resolve(session, name)?.is_none() {
        // The signature may have moved from the certificate to a new block, just after the log was
        // fetched and before the certificate was.
        session.catch_up_or_fail(limits::READ_TIMEOUT)?;
    }
    resolve(session, name)
}

/// Looks `name` up in what the session has now. It fails if the name fits several services.
///
/// A bug can have the same name on several builds of one service. The name then means the signature
/// on the newest build.
fn resolve(session: &Session, name: &str) -> Result<Option<FoundSignature>> {
    let bug = name.rsplit('/').next().unwrap_or(name);
    let services = session.chain().services();
    let service = |it: Signature| session.history().service_name(it.build);
    let is_named = |&it: &Signature| is_name_of(session, name, it);
    let logged: Vec<_> = services.ever_ordered().filter(is_named).collect();
    // A name that only an upgrade or a bar has given is in no signature's entry.
    let ruled = services.iter().flat_map(|(_, it)| {
        let build = it.active;
        services.each_ruling(build).map(move |(bug, it)| (Signature { build, bug }, it.entry))
    });
    let is_logged = |it: Signature| logged.iter().any(|&own| service(own) == service(it));
    let is_link = |it: Signature| Moved { from: it.bug, to: it.bug }.linked_entry().is_some();
    let ruled = ruled.filter(|it| is_named(&it.0) && !is_logged(it.0) && !is_link(it.0));
    let ruled = BTreeMap::from_iter(ruled);
    let mut unordered = list_unordered(session);
    unordered.retain(|it| is_named(&it.signature));
    let all = logged.iter().chain(ruled.keys()).copied();
    let all = all.chain(unordered.iter().map(|it| it.signature));
    let owners: BTreeSet<_> = all.filter_map(service).collect();
    let choices = Vec::from_iter(owners.iter().map(|owner| format!("{owner}/{bug}")));
    ensure!(
        choices.len() < 2,
        "several services have a bug of that name; give {}",
        choices.join(" or ")
    );
    let in_log = logged.into_iter().filter_map(|it| Some((services.current_entry(it)?, it.build)));
    let in_log = in_log.chain(ruled.into_iter().map(|(it, entry)| (entry, it.build)));
    let oldest_first = (BTreeMap::from_iter(in_log).into_iter())
        .map(|(index, build)| (build, FoundSignature::Entry(index)))
        .chain(unordered.into_iter().map(|it| (it.signature.build, FoundSignature::Unordered(it))));
    let is_active = |build| services.iter().any(|(_, service)| service.active == build);
    // Of several equal keys, `max_by_key` returns the last, which is the newest.
    let found = oldest_first.max_by_key(|&(build, _)| is_active(build)).map(|(_, found)| found);
    // A bug's name can be all digits, and no log has as many entries as that would mean.
    let index = name.parse().ok().filter(|_| name.len() != SHORT_NAME_DIGITS);
    Ok(found.or(index.map(LogIndex).map(FoundSignature::Entry)))
}

/// Returns the entry of the signature that `name` names. If the signature is not in the log yet,
/// this waits until it is, since a command refers to a signature by its entry.
pub(crate) fn await_entry(session: &mut Session, name: &str) -> Result<LogIndex> {
    await_ordering(session, name)?.entry()
}

/// The same, but it returns a signature that is still unordered after the wait.
pub(crate) fn await_ordering(session: &mut Session, name: &str) -> Result<FoundSignature> {
    let unordered = match find_signature(session, name)? {
        FoundSignature::Unordered(unordered) => unordered,
        entry => return Ok(entry),
    };
    let deadline = Instant::now() + limits::ORDERING_TIMEOUT;
    while session.chain().is_open(unordered.signature) {
        if Instant::now() >= deadline {
            return Ok(FoundSignature::Unordered(unordered));
        }
        session.poll_log();
    }
    match session.chain().signature_state(unordered.signature) {
        SignatureState::Ordered(index) => Ok(FoundSignature::Entry(index)),
        _ => {
            bail!("another operator has just revoked it or upgraded its service; see `cordon log`")
        }
    }
}
