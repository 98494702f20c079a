//! Gets a command sealed by enough operators, and into the log.
//!
//! A command is made for the log as it is after the last command, and for the present state of what
//! it acts on. It is valid nowhere else, and only until its first approval expires.
//!
//! If the fleet needs several seals, the command is saved in a file, and
//! other operators add their seals with `cordon approve`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use cordon_host::Message;
use cordon_ledger::{BuildId, Command, Digest, Entry, LogIndex, Rejection, SignedCommand, Subject};
use serde::{Deserialize, Serialize};

use crate::client::catch_up::Reached;
use crate::client::history::History;
use crate::client::serving::ModuleServer;
use crate::client::session::Session;
use crate::client::versions::ensure_hosts_read;
use crate::commands::approvers::{Approvers, names};
use crate::commands::outcome::{CommandId, Expired};
use crate::commands::planning::ensure_plan_holds;
use crate::file::Format;
use crate::limits;
use crate::output::quoted;

/// A command that is collecting seals, as it is saved for the next operator.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingCommand {
    fleet: Digest,
    pub signed: SignedCommand,
    /// The module that an enrolment names. It is empty for any other command.
    pub module: Bytes,
    /// The operators who must approve it, if it needs randomness. Otherwise there are none.
    pub approvers: Vec<u8>,
}

impl Format for PendingCommand {
    const FORMAT: cordon_ledger::Format = cordon_ledger::Format("command", 4);
}

impl PendingCommand {
    /// Identifies all that an approval covers, apart from its expiry.
    pub fn id(&self) -> String {
        let SignedCommand { serial, basis, command, .. } = &self.signed;
        hex::encode(
            &Digest::of("cordon draft", &(self.fleet, serial, basis, command, &self.approvers)).0
                [..ID_BYTES],
        )
    }

    /// Loads a command to show or approve it. If the file's name has an id, it must be this
    /// command's, so that a name which an operator has once read always means the same command.
    pub fn open(path: &Path, session: &Session) -> Result<Self> {
        let pending = Self::load(path)?;
        let named = path.file_stem().and_then(|stem| stem.to_str()?.rsplit('-').next());
        let is_id = |text: &&str| hex::decode(text).is_ok_and(|id| id.len() == ID_BYTES);
        ensure!(
            named.filter(is_id).is_none_or(|id| id == pending.id()),
            "{} holds another command than its name says; do not approve it",
            path.display()
        );
        ensure!(
            pending.fleet == session.chain().fleet().id(),
            "that command is for another fleet; use that fleet's --config"
        );
        pending.ensure_not_in_log(session)?;
        ensure!(
            session.chain().has_genuine_approvals(&pending.signed, &pending.approvers),
            "{} has an approval that is forged, or whose key has been replaced; do not approve it",
            path.display()
        );
        // A drafter who had not approved could see the outcome first, and then draft another.
        let (given, needed) =
            (pending.signed.approvers(), session.chain().fleet().operators().needed());
        let is_well_formed = if pending.signed.command.needs_randomness() {
            pending.approvers.len() == usize::from(needed)
                && pending.approvers.is_sorted_by(|a, b| a < b)
                && !given.is_empty()
                && given.iter().all(|it| pending.approvers.contains(it))
        } else {
            pending.approvers.is_empty()
        };
        ensure!(
            is_well_formed,
            "{} has the wrong approvers; make the command again",
            path.display()
        );
        Ok(pending)
    }

    /// Fails if the command has taken effect, with whichever approvals.
    pub fn ensure_not_in_log(&self, session: &Session) -> Result<()> {
        match CommandId::of(&self.signed).entry(session) {
            Some(index) => bail!(InEffectAlready(index)),
            None => Ok(()),
        }
    }

    /// Fails unless more approvals are all that the command lacks.
    pub fn check(&self, session: &Session) -> Result<()> {
        ensure!(
            !session.chain().services().is_obsolete(&self.signed.command),
            "that draft stages or activates a build, as only 0.1.0 did; run `cordon upgrade` again"
        );
        match session.chain().admits(&Entry::Command(Box::new(self.signed.clone()))) {
            Ok(()) | Err(Rejection::TooFewOperators) => Ok(()),
            Err(why) => bail!("refused: {why}"),
        }
    }
}

const ID_BYTES: usize = 16;

#[derive(Debug, thiserror::Error)]
#[error("that command has taken effect already, as entry {0}")]
struct InEffectAlready(LogIndex);

#[derive(Debug, thiserror::Error)]
#[error(
    "not in force yet: the command has {have} of the {need} seals that it needs. \
     Have {who} run `cordon approve {}{options}`{sequel}", path.display()
)]
pub(crate) struct AwaitsApproval {
    have: usize,
    need: u8,
    who: String,
    path: PathBuf,
    options: String,
    sequel: String,
}

impl AwaitsApproval {
    /// If `error` is this, has it say that the draft is only a step of `cordon SUBCOMMAND`, and which exports it rests on.
    pub fn as_step(
        mut error: anyhow::Error,
        subcommand: &str,
        exports: &[PathBuf],
    ) -> anyhow::Error {
        if let Some(draft) = error.downcast_mut::<Self>() {
            draft.options.extend(exports.iter().map(|it| format!(" --imported {}", quoted(it))));
            draft.sequel = format!(". Then run `cordon {subcommand}` again, until it succeeds");
        }
        error
    }

    /// If `error` is this, has it say that the draft is only a part of what was asked, and what the `rest` is.
    pub fn as_part(mut error: anyhow::Error, rest: &str) -> anyhow::Error {
        if let Some(draft) = error.downcast_mut::<Self>() {
            draft.sequel = format!(". That is only the first step. Then run this again for {rest}");
        }
        error
    }
}

/// Returns the command's entry, once a certificate proves that it is saved.
pub fn submit_command(session: &mut Session, command: Command) -> Result<LogIndex> {
    submit_with_module(session, command, Bytes::new())
}

/// Like [`submit_command`], for an enrolment: members fetch `module` from this session. If another
/// operator's command comes first, this one is made again, unless that changed what it acts on or the plan
/// that it is a step of.
pub(crate) fn submit_with_module(
    session: &mut Session,
    command: Command,
    module: Bytes,
) -> Result<LogIndex> {
    submit(session, command, module, &Approvers::default(), |_| Ok(()))
}

/// Like [`submit_command`], for a command that may need randomness.
pub(crate) fn submit_with_approvers(
    session: &mut Session,
    command: Command,
    approvers: &Approvers,
) -> Result<LogIndex> {
    submit(session, command, Bytes::new(), approvers, |_| Ok(()))
}

/// `check` must pass first, and again after any other command.
pub(super) fn submit(
    session: &mut Session,
    command: Command,
    module: Bytes,
    approvers: &Approvers,
    mut check: impl FnMut(&mut Session) -> Result<()>,
) -> Result<LogIndex> {
    let acts_on = |session: &Session| acts_on(session.history(), &command);
    let (fleet, subject) = (session.chain().fleet().id(), acts_on(session));
    for _ in 0..limits::COMMAND_ATTEMPTS_MAX {
        let serial = session.chain().serial();
        if acts_on(session) == subject {
            check(session)?;
        }
        ensure!(
            acts_on(session) == subject,
            "what this command acts on has just been changed; see `cordon log`"
        );
        ensure_plan_holds(session, &command)?;
        if session.chain().serial() != serial {
            continue;
        }
        let signed = session.chain().draft(command.clone());
        let approvers = approvers.of(session, &command)?;
        let pending = PendingCommand { fleet, signed, module: module.clone(), approvers };
        let path = PathBuf::from(format!("{}-{}.command", command.kind(), pending.id()));
        if let Some(index) = seal_and_submit(session, pending, &path)? {
            return Ok(index);
        }
    }
    bail!("other operators' commands kept coming first; run this again")
}

/// What must stay as it is for `command` to mean the same: its subject, and its service's builds from the newest.
fn acts_on(log: &History, command: &Command) -> (Subject, Vec<BuildId>) {
    let builds = log.chain.services().enrolled(log.service_of(command).unwrap_or_default());
    (log.chain.subject(command), builds.map(|it| it.0).collect())
}

/// Adds this operator's seal to another operator's command, and submits it if that is enough.
pub(crate) fn approve(
    session: &mut Session,
    pending: PendingCommand,
    path: &Path,
) -> Result<LogIndex> {
    // The command may end this operator's keys.
    let signer = session.signer()?;
    let index = seal_and_submit(session, pending, path)?
        .ok_or_else(|| anyhow!("another command came first; make this one again"))?;
    let logged = session.history().entry(index).and_then(|it| it.1.command());
    ensure!(logged.is_some_and(|it| it.approvers().contains(&signer)), InEffectAlready(index));
    Ok(index)
}

/// Returns the command's entry, or `None` if another command took its serial number. A command that
/// still has too few seals is saved at `path`, and the error is [`AwaitsApproval`].
fn seal_and_submit(
    session: &mut Session,
    mut pending: PendingCommand,
    path: &Path,
) -> Result<Option<LogIndex>> {
    ensure_hosts_read(session, &pending.signed.command)?;
    let chosen = session.config().command_lifetime.unwrap_or_default();
    let at_least = |default| chosen.clamp(default, limits::COMMAND_LIFETIME_MAX);
    ensure!(
        pending.approvers.is_empty() || pending.approvers.contains(&session.signer()?),
        "only {} can approve that command; have it made again, with your name after --with",
        names(session.chain().fleet().operators(), &pending.approvers)
    );
    session.approve(&mut pending.signed, &pending.approvers, at_least(limits::DRAFT_LIFETIME))?;
    pending.check(session)?;
    ensure!(session.date()? < pending.signed.expires(), "that command has expired; make it again");
    let have = pending.signed.approvals.len();
    let need = session.chain().fleet().operators().needed();
    if have < need.into() {
        pending.save(path)?;
        let mut awaited = pending.approvers.clone();
        awaited.retain(|it| !pending.signed.approvers().contains(it));
        let who = match &awaited[..] {
            [] => "another operator".to_owned(),
            awaited => names(session.chain().fleet().operators(), awaited),
        };
        let (options, sequel) = Default::default();
        bail!(AwaitsApproval { have, need, who, path: path.to_owned(), options, sequel });
    }
    // No host ever sees the long-lived approval that was made above.
    let lifetime =
        if pending.module.is_empty() { limits::COMMAND_TIMEOUT } else { limits::ENROL_TIMEOUT };
    session.approve(&mut pending.signed, &pending.approvers, at_least(lifetime))?;
    submit_sealed(session, &pending, at_least(lifetime))
}

/// Sends a command to the members until the log has its serial number, or it has expired. Returns
/// its entry if the command took effect.
fn submit_sealed(
    session: &mut Session,
    PendingCommand { signed, module, .. }: &PendingCommand,
    lifetime: Duration,
) -> Result<Option<LogIndex>> {
    let (entry, id) = (Entry::Command(Box::new(signed.clone())), CommandId::of(signed));
    let (deadline, mut resend) = (Instant::now() + lifetime + limits::EXPIRY_SLACK, Instant::now());
    let mut server = ModuleServer::new(module.clone());
    while session.chain().serial() < signed.serial {
        if Instant::now() >= deadline {
            let is_current = session.catch_up() == Reached::Quorum;
            let expired = Expired { id, attested: is_current.then(|| session.chain().height()) };
            ensure!(session.chain().serial() >= signed.serial, expired.unknown());
            break;
        }
        server.show_progress();
        if resend <= Instant::now() {
            session.chain().admits(&entry).map_err(|why| anyhow!("refused: {why}"))?;
            session.send(session.members(), Message::Submit(entry.clone()));
            resend = Instant::now() + session.reply_timeout();
        }
        session.poll_log_with(|session, from, message| server.on_message(session, from, &message));
    }
    session.save_peers();
    let entry = id.entry(session);
    session.own_entries.extend(entry);
    Ok(entry)
}

/// Has a new committee drawn, and returns once the draw is saved. The handover follows later, when
/// the nominees have accepted.
pub fn rotate(session: &mut Session) -> Result<LogIndex> {
    rotate_with(session, &Approvers::default())
}

pub(crate) fn rotate_with(session: &mut Session, approvers: &Approvers) -> Result<LogIndex> {
    submit_with_approvers(session, Command::Rotate { entropy: Digest(rand::random()) }, approvers)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ToyLog, toy};

    #[test]
    fn a_retirement_acts_on_the_order_of_its_service_s_builds() {
        let newest = |version| Command::AddBuild {
            module: toy(version),
            moved: Vec::new(),
            is_newest: true,
        };
        let (mut log, older) = (ToyLog::new(), Command::RetireBuilds([BuildId(0)].into()));
        log.give(newest(1));
        let before = acts_on(log.history(), &older);
        log.give(Command::Observe { service: "toy".into(), only: true });
        assert_eq!(acts_on(log.history(), &older), before, "the control");
        log.give(newest(0));
        assert_ne!(acts_on(log.history(), &older), before);
    }
}
