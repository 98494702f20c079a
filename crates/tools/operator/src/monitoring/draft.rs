//! `cordon approve --show`. Operators approve a command on the strength of this text, so it shows
//! every field, and what the command would change.

use cordon_ledger::{Command, HostRecord, Lifted, Moved, Subject};

use crate::client::session::Session;
use crate::commands::approvers::names;
use crate::commands::observers::describe;
use crate::commands::operators::describe_operator;
use crate::commands::submit::PendingCommand;
use crate::commands::tokens::date;
use crate::monitoring::log::describe_command;

type Fields = Vec<(&'static str, String)>;

pub(crate) fn describe_draft(session: &Session, pending: &PendingCommand) -> String {
    let (signed, command) = (&pending.signed, &pending.signed.command);
    let mut fields = command_fields(session, command);
    let approvers = names(session.chain().fleet().operators(), &pending.approvers);
    fields.extend((!approvers.is_empty()).then_some(("approvers", approvers)));
    fields.extend([
        ("approved by", session.chain().fleet().operators().signers(signed).join(", ")),
        ("expires", date(signed.expires())),
        ("serial", signed.serial.to_string()),
        ("id", pending.id()),
    ]);
    // The drafter chose some of the names, and could hide or reorder text with special characters.
    let printable = |line: String| line.replace(|it| !matches!(it, ' '..='~'), "?") + "\n";
    let summary = format!("{} {}", command.kind(), describe_command(session, command));
    let lines = fields.iter().map(|(name, value)| format!("  {name:12} {value}"));
    [summary].into_iter().chain(lines).map(printable).collect()
}

/// What the command's line in `cordon log` leaves out.
fn command_fields(session: &Session, command: &Command) -> Fields {
    let chain = session.chain();
    match (command, chain.subject(command)) {
        (Command::Enrol(module), _) => vec![("bytes", module.bytes.to_string())],
        (Command::Reenrol { module, lifted }, _) => {
            let Lifted { revoked, observe_only, observed, new } = lifted;
            let mut fields = vec![
                ("bytes", module.bytes.to_string()),
                ("observe only", observe_only.to_string()),
                ("observes", format!("new signatures {}", describe(session, new))),
            ];
            fields.extend(observed.iter().map(|(bug, it)| {
                ("observes", format!("bug {} {}", hex::encode(bug), describe(session, it)))
            }));
            fields.extend(revoked.iter().map(|it| ("revokes", format!("bug {}", hex::encode(it)))));
            fields
        }
        (Command::AddBuild { module, moved, is_newest }, _) => {
            let one = |it: &Moved| match it.linked_entry() {
                Some(entry) => ("links", format!("entry {entry} to bug {}", hex::encode(it.from))),
                None => {
                    ("moves", format!("bug {} to {}", hex::encode(it.from), hex::encode(it.to)))
                }
            };
            let fields = [("bytes", module.bytes.to_string()), ("newest", is_newest.to_string())];
            fields.into_iter().chain(moved.iter().map(one)).collect()
        }
        (Command::Bar(signature) | Command::ObserveBug { signature, .. }, _) => {
            vec![("bug", hex::encode(signature.bug))]
        }
        (_, Subject::Signature(signature)) => {
            let service = session.history().service_name(signature.build).unwrap_or_default();
            let is_active =
                chain.services().get(service).is_some_and(|it| it.active == signature.build);
            let build = if is_active {
                "active"
            } else if chain.services().is_shared(signature.build) {
                "shared"
            } else {
                "retired"
            };
            vec![("signature", format!("{service}, bug {}, {build} build", signature.short_name()))]
        }
        (Command::Rotate { entropy }, _) => vec![("entropy", entropy.to_string())],
        (Command::Join { hosts, .. }, _) => {
            let host = |(name, record): &(String, HostRecord)| {
                [vec![("host", name.clone())], record_fields(session, record)].concat()
            };
            hosts.iter().flat_map(host).collect()
        }
        (Command::Update { record, .. }, Subject::Record(old)) => {
            let both = record_fields(session, &old).into_iter().zip(record_fields(session, record));
            let change = |((name, old), (_, new)): ((_, String), (_, String))| {
                (
                    name,
                    if old == new {
                        format!("stays {old}")
                    } else {
                        format!("CHANGES from {old} to {new}")
                    },
                )
            };
            both.map(change).collect()
        }
        (Command::Token(token), _) => vec![("key", hex::encode(token.key.0))],
        (_, Subject::Operator(old)) => vec![("replaces", describe_operator(old))],
        _ => Vec::new(),
    }
}

fn record_fields(session: &Session, record: &HostRecord) -> Fields {
    let datacenter = session.chain().fleet().datacenter_names().nth(record.datacenter().into());
    vec![
        ("identity", hex::encode(record.identity().0)),
        ("link", hex::encode(record.link())),
        ("first_term", hex::encode(record.first_term().0)),
        ("address", record.address().to_string()),
        ("datacenter", datacenter.unwrap_or("unknown").to_owned()),
        ("eligible", record.eligible().to_string()),
    ]
}
