//! Gives again what operators said in an end of this fleet's own log that was given up, and that an export still has.
//!
//! An import takes this log's word over an export's. But a word that both logs have is older than any that only the
//! export has, so those are first given again.

use std::collections::BTreeMap;

use anyhow::Result;
use cordon_ledger::{BugId, Command, LogIndex, Signature};

use super::decisions::observers_in;
use super::observing::translate;
use super::standing::{self, Standing};
use crate::audit::export::OpenExport;
use crate::client::evidence::may_prove;
use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::exploits;
use crate::commands::submit::submit_command;

/// What a command speaks of. A bug goes by its service and its first name.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Service(String),
    Revocation(String, BugId),
    Observation(String, BugId),
    /// This comes last, so that a signature that is handed in again does not count as new.
    NewSignatures(String),
}

/// The last command on each topic, with its entry.
fn last_commands(log: &History) -> BTreeMap<Topic, (LogIndex, Command)> {
    let bug = |entry, topic: fn(String, BugId) -> Topic| {
        let signature = log.signature_at(entry)?;
        Some(topic(
            log.service_name(signature.build)?.into(),
            log.chain.services().first_name(signature),
        ))
    };
    let topic = |command: &Command| match command {
        Command::Observe { service, .. } => Some(Topic::Service(service.clone())),
        Command::ObserveNew { service, .. } => Some(Topic::NewSignatures(service.clone())),
        Command::Revoke(entry) | Command::Allow(entry) => bug(*entry, Topic::Revocation),
        Command::ObserveEntry { entry, .. } => bug(*entry, Topic::Observation),
        _ => None,
    };
    log.commands().filter_map(|(at, it)| Some((topic(it)?, (at, it.clone())))).collect()
}

/// Returns the export's entries that could not be given again. It does nothing for another fleet's export.
/// If this is interrupted, running it again carries on where it stopped.
pub(crate) fn give_again(session: &mut Session, export: &OpenExport) -> Result<Vec<LogIndex>> {
    let mut missed = Vec::new();
    let (log, theirs) = (session.history(), &export.history);
    if log.chain.fleet().id() != theirs.chain.fleet().id() {
        return Ok(missed);
    }
    let shared =
        log.blocks.iter().zip(&theirs.blocks).take_while(|it| it.0.block.batch == it.1.block.batch);
    let Some(first_lost) = theirs.blocks.get(shared.count()) else { return Ok(missed) };
    let (last_shared, ours) = (first_lost.previous.0, last_commands(log));
    for (topic, (at, lost)) in last_commands(theirs) {
        let Some((our_entry, own)) = ours.get(&topic).filter(|_| at > last_shared) else {
            continue;
        };
        // An `allow` that was given again may still lack the signature that followed it.
        if *our_entry <= last_shared
            || matches!((own, &lost), (Command::Allow(_), Command::Allow(_)))
        {
            give(session, export, lost, &mut missed)?;
        }
    }
    Ok(missed)
}

fn give(
    session: &mut Session,
    export: &OpenExport,
    lost: Command,
    missed: &mut Vec<LogIndex>,
) -> Result<()> {
    let (theirs, now) = (&export.history, session.chain().shared_services());
    let then = theirs.chain.services();
    let here =
        |session: &Session, it| translate(&it, theirs.chain.fleet(), session.chain().fleet()).0;
    let Some((wish, entry)) = Standing::of(&lost) else {
        let command = match lost {
            Command::Observe { ref service, .. } if now.get(service).is_some() => lost,
            Command::ObserveNew { service, observers } if now.get(&service).is_some() => {
                Command::ObserveNew { service, observers: here(session, observers) }
            }
            _ => return Ok(()),
        };
        return submit_command(session, command).map(drop);
    };
    let Some(named) = theirs.signature_at(entry) else { return Ok(()) };
    let Some(service) = theirs.service_name(named.build).and_then(|it| now.get(it)) else {
        return Ok(());
    };
    let bug = Signature { build: service.active, bug: then.first_name(named) };
    let give_one = |session: &mut Session, wish: Standing| {
        let ruling = session.chain().services().standing(bug);
        ruling.map_or(Ok(()), |it| wish.give_one(session, it.entry).map(drop))
    };
    if let Standing::Observed(_) = wish {
        let observers = here(session, observers_in(then, named));
        return give_one(session, Standing::Observed(observers));
    }
    give_one(session, wish)?;

    // A bug that this log has allowed needs its evidence, to be signed or revoked again.
    let ruling =
        then.standing(named).filter(|_| session.chain().services().standing(bug).is_none());
    let Some(ruling) = ruling else { return Ok(()) };
    let proved = ruling.signature;
    let module = then.build(proved.build).map(|it| &it.module);
    let Some((build, _)) = now.live().find(|it| Some(&it.1.module) == module) else {
        missed.push(ruling.entry);
        return Ok(());
    };
    let (program, signature) = (export.program(proved.build)?, Signature { build, ..proved });
    let mut inputs = export.copies(vec![proved]).into_values().flat_map(|it| it.0.into_keys());
    match inputs.find(|it| may_prove(&program, it, proved.bug)) {
        Some(input) if ruling.is_revoked => {
            standing::revoke(session, signature, None, &input).map(drop)
        }
        Some(input) => exploits::submit(session, [(signature, input)].into(), &program),
        None => {
            missed.push(ruling.entry);
            Ok(())
        }
    }
}
