//! `cordon outcome`: waits until it is known whether a command that has expired took effect.
//!
//! Members take up no command after its expiry, but they must finish a vote that has begun. An expired
//! command is therefore in the next block or in none, and any block settles the matter.

use std::fmt;
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cordon_ledger::{Digest, Height, LogIndex, SignedCommand};

use crate::client::catch_up::Reached;
use crate::client::session::Session;
use crate::unknown::Unknown;

/// Names a command, whichever approvals it has. Its text is `SERIAL-HASH`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CommandId {
    serial: u64,
    hash: [u8; 8],
}

impl CommandId {
    pub(crate) fn of(signed: &SignedCommand) -> Self {
        let digest = Digest::of("cordon command id", &(signed.basis, &signed.command));
        Self { serial: signed.serial, hash: std::array::from_fn(|at| digest.0[at]) }
    }

    /// The entry at which the command took effect, if it has.
    pub(crate) fn entry(self, session: &Session) -> Option<LogIndex> {
        let index = *session.history().applied.get(&self.serial)?;
        let signed = session.history().entry(index)?.1.command()?;
        (Self::of(signed) == self).then_some(index)
    }
}

/// A command that has expired. Its text is that of its id, and then any height, as in `-12h`. The letter shows that
/// no digit was lost in copying, since too low a height could call the command failed too soon.
#[derive(Clone, Copy)]
pub struct Expired {
    pub(crate) id: CommandId,
    /// The log's height, if 2f+1 members attested to it after the expiry.
    pub(crate) attested: Option<Height>,
}

impl Expired {
    /// The error for a command that was sent, and that has expired without an answer.
    pub(crate) fn unknown(self) -> Unknown {
        Unknown(format!(
            "the command has expired, but if the committee was voting on it, it may still be in \
             the next block. `cordon outcome {self}` waits until that is known. `cordon status` says \
             whether the committee is paused, and `cordon override` works on a host without it. If \
             the committee is only slow, raise `command_lifetime` in operator.toml"
        ))
    }
}

impl fmt::Display for CommandId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.serial, hex::encode(self.hash))
    }
}

impl fmt::Display for Expired {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.id)?;
        self.attested.map_or(Ok(()), |height| write!(f, "-{}h", height.0))
    }
}

impl FromStr for Expired {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = || {
            let (serial, rest) = text.split_once('-')?;
            let (hash, attested) = match rest.split_once('-') {
                Some((hash, it)) => (hash, Some(Height(it.strip_suffix('h')?.parse().ok()?))),
                None => (rest, None),
            };
            let (serial, hash) = (serial.parse().ok()?, hex::FromHex::from_hex(hash).ok()?);
            Some(Self { id: CommandId { serial, hash }, attested })
        };
        id().ok_or("copy the id from the error of the command whose outcome is unknown")
    }
}

/// Returns the command's entry, or fails if it will never have one. After `timeout` the error is
/// [`Unknown`]. An id is printed only once its command has expired, and this relies on that.
pub(crate) fn await_outcome(
    config: &Path,
    Expired { id, mut attested }: Expired,
    timeout: Duration,
) -> Result<(Session, LogIndex)> {
    // Status 1 means that the command has failed, so no other error may have that status.
    let unknown = |error: anyhow::Error| Unknown(format!("{error:#}"));
    let mut session = Session::open(config).map_err(unknown)?;
    let (began, mut is_current) = (Instant::now(), false);
    loop {
        if is_current {
            session.poll_log();
        } else if session.catch_up() == Reached::Quorum {
            is_current = true;
            attested.get_or_insert(session.chain().height());
        }
        session.check_key().map_err(unknown)?;
        if let Some(index) = id.entry(&session) {
            return Ok((session, index));
        }
        let has_next_block = attested.is_some_and(|height| height < session.chain().height());
        ensure!(
            session.chain().serial() < id.serial && !has_next_block,
            "that command did not take effect, and never will"
        );
        if began.elapsed() >= timeout {
            let why = match is_current {
                false => "the current log could not be read; see `cordon status`".into(),
                true => format!(
                    "the command is not in the log, and no block has been added during this wait. Any other \
                     command or signature settles it, as `cordon outcome {}` will then show. It is also \
                     safe to give the same one again",
                    Expired { id, attested }
                ),
            };
            bail!(Unknown(why));
        }
    }
}
