//! Gets a command sealed by enough operators, and into the log.
//!
//! Each command has a serial number that must exceed that of the last command in the log, so no
//! command can be replayed. If the fleet needs several seals, the command is saved in a file, and
//! other operators add their seals with `cordon approve`.

use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use cordon_host::{CHUNK_BYTES, Message, transfer};
use cordon_ledger::{Command, Digest, Entry, HostId, LogIndex, SignedCommand, chunk_hashes};
use serde::{Deserialize, Serialize};

use crate::client::session::Session;
use crate::file::Format;
use crate::limits;

/// A command that is collecting seals, as it is saved for the next operator.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingCommand {
    fleet: Digest,
    pub signed: SignedCommand,
    /// The module that an enrolment names. It is empty for any other command.
    module: Bytes,
}

impl Format for PendingCommand {
    const NAME: &str = "cordon command 1";
}

#[derive(Debug, thiserror::Error)]
#[error(
    "not in force yet: the command has {have} of the {need} seals that it needs. \
     Have another operator run `cordon approve {}`", path.display()
)]
pub(crate) struct AwaitsApproval {
    have: usize,
    need: u8,
    path: PathBuf,
}

/// Returns the command's entry, once a certificate proves that it is saved.
pub fn submit_command(session: &mut Session, command: Command) -> Result<LogIndex> {
    submit_with_module(session, command, Bytes::new())
}

/// Like [`submit_command`], for an enrolment: members fetch `module` from this session. If another
/// operator's command takes the serial number first, this starts again with a higher one.
pub(crate) fn submit_with_module(
    session: &mut Session,
    command: Command,
    module: Bytes,
) -> Result<LogIndex> {
    loop {
        // The serial number comes from the clock, so that two operators seldom choose the same one.
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let serial = now_ms.max(session.chain().serial().saturating_add(1));
        let signed = SignedCommand { serial, command: command.clone(), seals: Vec::new() };
        let path = PathBuf::from(format!("{}-{serial}.command", command.kind()));
        let fleet = session.chain().fleet().id();
        if let Some(index) = seal_and_submit(
            session,
            PendingCommand { fleet, signed, module: module.clone() },
            &path,
        )? {
            return Ok(index);
        }
    }
}

/// Adds this operator's seal to another operator's command, and submits it if that is enough.
pub(crate) fn approve(
    session: &mut Session,
    pending: PendingCommand,
    path: &Path,
) -> Result<LogIndex> {
    ensure!(
        pending.fleet == session.chain().fleet().id(),
        "that command is for another fleet; use that fleet's --config"
    );
    seal_and_submit(session, pending, path)?
        .ok_or_else(|| anyhow!("a later command is already in the log; make this one again"))
}

/// Returns the command's entry, or `None` if another command took its serial number. A command that
/// still has too few seals is saved at `path`, and the error is [`AwaitsApproval`].
fn seal_and_submit(
    session: &mut Session,
    mut pending: PendingCommand,
    path: &Path,
) -> Result<Option<LogIndex>> {
    let signed = &mut pending.signed;
    session.add_seal(signed)?;
    let (have, need) = (signed.seals.len(), session.chain().fleet().operators().needed());
    let entry = Entry::Command(Box::new(signed.clone()));
    if have < need.into()
        && session.chain().admits(&entry) == Err(cordon_ledger::Rejection::TooFewOperators)
    {
        pending.save(path)?;
        bail!(AwaitsApproval { have, need, path: path.to_owned() });
    }
    submit_sealed(session, &entry, signed.serial, &pending.module)
}

/// Sends a command to the members until the log has its serial number or a higher one. Returns its
/// entry if the command took effect.
fn submit_sealed(
    session: &mut Session,
    entry: &Entry,
    serial: u64,
    module: &Bytes,
) -> Result<Option<LogIndex>> {
    let timeout = if module.is_empty() { limits::COMMAND_TIMEOUT } else { limits::ENROL_TIMEOUT };
    let (deadline, mut resend) = (Instant::now() + timeout, Instant::now());
    while session.chain().serial() < serial {
        ensure!(
            Instant::now() < deadline,
            "the committee has not saved the command, though it still may; `cordon status` says \
             whether it is paused, and `cordon override` works on a host without it"
        );
        if resend <= Instant::now() {
            session.chain().admits(entry).map_err(|why| anyhow!("refused: {why}"))?;
            session.send(session.members(), Message::Submit(entry.clone()));
            resend = Instant::now() + session.reply_timeout();
        }
        session
            .poll_log_with(|session, from, message| serve_module(session, from, &message, module));
    }
    session.save_peers();
    let index = session.history().applied.get(&serial).copied();
    Ok(index.filter(|&at| session.history().entry(at).is_some_and(|(_, found)| found == entry)))
}

/// Answers a member's request for a chunk of the module that is being enrolled, or for their hashes.
fn serve_module(session: &mut Session, to: HostId, message: &Message, module: &Bytes) {
    if let Message::Transfer(transfer::Message::WantModuleHashes(digest)) = *message {
        session.send([to], transfer::Message::ModuleHashes(digest, chunk_hashes(module)).into());
    }
    if let Message::WantModule { digest, offset } = *message
        && (offset as usize) < module.len()
    {
        let start = offset as usize;
        let bytes = module.slice(start..module.len().min(start + CHUNK_BYTES));
        session.send([to], Message::Module { digest, offset, bytes });
    }
}

/// Has a new committee drawn, and returns once the draw is saved. The handover follows later, when
/// the nominees have accepted.
pub fn rotate(session: &mut Session) -> Result<LogIndex> {
    submit_command(session, Command::Rotate { entropy: Digest(rand::random()) })
}
