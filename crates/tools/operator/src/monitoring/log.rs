//! `cordon log`, and the description of each entry and command.

use std::fmt;

use cordon_ledger::{
    Applicant, Command, Entry, HostId, LogIndex, Observers, Signature, SignatureState,
};
use cordon_native::BugName;
use serde::Serialize;

use crate::client::session::Session;
use crate::commands::observers::describe;
use crate::commands::operators::describe_operator;
use crate::commands::tokens::{describe_token, token_id};
use crate::monitoring::times::{block_times, format_time};

/// One entry of the log, as it is printed.
#[derive(Clone, Serialize)]
pub(crate) struct EntryRow {
    pub index: LogIndex,
    /// When the entry was installed, by the hosts' clocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    hash: String,
    pub kind: &'static str,
    summary: String,
    pub signers: Vec<HostId>,
    /// For a command, the operators who sealed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    operators: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    service: Option<String>,
    /// For a signature, whether it is in force, observed, staged, revoked or retired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<&'static str>,
}

#[derive(Serialize)]
pub(crate) struct Log {
    pub entries: Vec<EntryRow>,
}

pub(crate) fn list_entries(session: &mut Session, from: LogIndex) -> Log {
    let from = from.max(LogIndex(1));
    let times = block_times(session, session.history().height_of(from));
    let timed = |index| {
        let time = times.get(&session.history().height_of(index)).and_then(|&us| format_time(us));
        Some(EntryRow { time, ..entry_row(session, index)? })
    };
    Log { entries: (from.0..=session.chain().last().0.0).map(LogIndex).filter_map(timed).collect() }
}

/// The row for one entry, without its time, which would take a survey.
pub(crate) fn entry_row(session: &Session, index: LogIndex) -> Option<EntryRow> {
    let (block, entry) = session.history().entry(index)?;
    let (_, hash, _) = block.entries().find(|entry| entry.0 == index)?;
    let service =
        entry.signature().map(|signature| service_name(session, signature.build).to_owned());
    let state = entry.signature().map(|signature| signature_state(session, signature, index));
    let name = |host| session.history().name(host);
    let operators =
        entry.command().map(|command| session.chain().fleet().operators().signers(command));
    let summary = match entry {
        Entry::Signature(signature) => {
            format!("{}, bug {}", service_name(session, signature.build), signature.short_name())
        }
        Entry::Accept(accept) => {
            format!("{} sits in epoch {}", name(accept.host), accept.epoch)
        }
        Entry::Replace { host, .. } => format!("{} loses its seat", name(*host)),
        Entry::Expire { token, .. } => format!("token {}", token_id(*token)),
        Entry::Join(join) => {
            let Applicant { name, address, token, host, .. } = &join.applicant;
            let (verb, token) = (if host.is_some() { "moves to" } else { "at" }, token_id(*token));
            format!("{name} {verb} {address}, with token {token}")
        }
        Entry::Lapse { .. } => "a command expired in the middle of the vote".to_owned(),
        Entry::Redraw { .. } => "the term's seats are filled afresh".to_owned(),
        Entry::Draw { .. } => "the term is over".to_owned(),
        Entry::Checkpoint(checkpoint) => format!("the state after block {}", checkpoint.height),
        Entry::Command(signed) => describe_command(session, &signed.command),
    };
    let effect = if session.history().void.contains(&index) { "NO EFFECT: " } else { "" };
    let summary = format!("{effect}{summary}");
    let (hash, kind, signers) = (hash.to_string(), entry.kind(), block.signers_of(entry));
    Some(EntryRow { index, time: None, hash, kind, summary, signers, operators, service, state })
}

fn service_name(session: &Session, build: cordon_ledger::BuildId) -> &str {
    session.history().service_name(build).unwrap_or("unknown")
}

fn signature_state(session: &Session, signature: Signature, index: LogIndex) -> &'static str {
    let service = session.chain().services().get(service_name(session, signature.build));
    let groups = session.chain().services().observing_groups(signature, BugName::id_covers);
    let is_observed = groups.is_some_and(|it| it.into_iter().eq([&Observers::everyone()]));
    match (session.chain().signature_state(signature), service) {
        (SignatureState::NoSuchBuild, _) | (_, None) => "retired",
        (SignatureState::Ordered(at), Some(service)) if at == index => match service {
            _ if service.staged == Some(signature.build) => "staged",
            _ if service.observe_only || is_observed => "observed",
            _ => "in_force",
        },
        _ => "revoked",
    }
}

/// Describes a command in one line. `draft.rs` adds the rest, for the operators who approve it.
pub(crate) fn describe_command(session: &Session, command: &Command) -> String {
    let host = |record: &cordon_ledger::HostRecord| {
        let seat = if record.eligible() { "eligible" } else { "not eligible" };
        format!("{} ({}, {seat})", record.address(), hex::encode(&record.identity().0[..8]))
    };
    match command {
        Command::Enrol(module)
        | Command::Reenrol { module, .. }
        | Command::AddBuild { module, .. } => {
            format!("{}, build {}", module.name, module.digest)
        }
        Command::Activate { build, .. } => {
            format!("the staged build of {}", service_name(session, *build))
        }
        Command::Successors { build, successors, .. } => {
            format!(
                "{} for the staged build of {}",
                successors.len(),
                service_name(session, *build)
            )
        }
        Command::RetireBuilds(builds) => {
            let build = |it: &cordon_ledger::BuildId| {
                format!("build {} of {}", it.0, service_name(session, *it))
            };
            Vec::from_iter(builds.iter().map(build)).join(", ")
        }
        Command::Bar(it) => format!("{}, bug {}", service_name(session, it.build), it.short_name()),
        Command::Retire { service } => service.clone(),
        Command::Observe { service, only } => {
            format!("{service} {}", if *only { "on" } else { "off" })
        }
        Command::ObserveEntry { entry, observers } => {
            format!("entry {entry}, {}", describe(session, observers))
        }
        Command::ObserveNew { service, observers } => {
            format!("{service}, {}", describe(session, observers))
        }
        Command::ObserveBug { signature, observers } => {
            let (service, bug) = (service_name(session, signature.build), signature.short_name());
            format!("{service}, bug {bug}, {}", describe(session, observers))
        }
        Command::Revoke(index) | Command::Allow(index) => format!("entry {index}"),
        Command::AllowRedraws => "the members may fill a term's seats afresh".to_owned(),
        Command::Rotate { .. } => "a new committee".to_owned(),
        Command::Join { first, hosts } => {
            let hosts = (first.0..=u32::MAX).zip(hosts);
            let hosts =
                hosts.map(|(id, (name, record))| format!("{name}, host {id}, at {}", host(record)));
            hosts.collect::<Vec<_>>().join(", ")
        }
        Command::Update { host: id, record } => {
            format!("{} at {}", session.history().name(*id), host(record))
        }
        Command::Leave(id) | Command::Expel(id) => session.history().name(*id),
        Command::Token(token) => describe_token(token),
        Command::Withdraw(key) => format!("token {}", token_id(*key)),
        Command::Operator { name, keys: None } => format!("{name} is removed"),
        Command::Operator { name, keys: Some(keys) } => {
            format!("{name}: {}", describe_operator(*keys))
        }
        Command::Threshold(needed) => format!("a command needs {needed} operators"),
    }
}

impl fmt::Display for EntryRow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:>6}  {:9}  {}", self.index, self.kind, self.summary)?;
        self.state.map_or(Ok(()), |state| write!(f, ": {}", state.replace('_', " ")))?;
        self.operators.iter().try_for_each(|names| write!(f, " (by {})", names.join(", ")))?;
        writeln!(f)
    }
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.entries
            .iter()
            .try_for_each(|row| write!(f, "{:20}{row}", row.time.as_deref().unwrap_or("")))
    }
}

#[cfg(test)]
mod tests {
    use cordon_agent::setup::Secret;
    use cordon_ledger::{Epoch, Join, Time, Token};

    use super::*;
    use crate::client::history::History;
    use crate::testing::{OPERATOR, certified_batch, roster, session_with, toy};

    #[test]
    fn entries_that_had_no_effect_are_marked() {
        let (mut history, key) =
            (History::new(roster(toy(0))), Secret::random().signing().public());
        let mut append = |mut entries: Vec<Entry>, command| {
            let mut signed = history.chain.draft(command);
            signed.approve(history.chain.fleet().id(), 0, &OPERATOR.signing(), Time::MAX);
            entries.push(Entry::Command(Box::new(signed)));
            history.extend(&[certified_batch(&history.chain, entries)]).unwrap();
        };
        let token =
            Token { key, datacenter: "here".into(), uses: 1, expires: Time::MAX, eligible: false };
        append(Vec::new(), Command::Token(token));
        let applicant = Applicant {
            token: key,
            host: None,
            name: "late".into(),
            identity: key,
            link: [0; 32],
            first_term: key,
            address: ([127, 0, 0, 99], 1).into(),
            seen: LogIndex(0),
            supersedes: None,
        };
        let join = Entry::Join(Box::new(Join { applicant, seals: Default::default() }));
        append(vec![Entry::Expire { epoch: Epoch(0), token: key }, join], Command::Withdraw(key));
        let session = session_with(&history);
        let is_marked =
            |at| entry_row(&session, LogIndex(at)).unwrap().summary.contains("NO EFFECT");
        assert_eq!([1, 2, 3, 4].map(is_marked), [false, false, true, true]);
    }
}
