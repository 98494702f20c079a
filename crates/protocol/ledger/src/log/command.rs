//! The commands that operators can give to a running fleet. A command takes effect as an entry of
//! the log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{
    BuildId, Digest, HostId, HostRecord, Lifted, LogIndex, Module, Moved, Observers, Operator,
    PublicKey, Seal, Signature, Time, Token, VrfProof,
};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Command {
    /// Adds a service. In a log of 0.1.0 it may instead have *staged* a new build of one.
    Enrol(Module),
    /// Only in a log of 0.1.0. It replaced the active build by the staged one, unless a signature of the
    /// active one had changed after `carried_through`. Its `successors` follow those that the build had.
    Activate { build: BuildId, carried_through: LogIndex, successors: Vec<Successor> },
    /// Removes a service, with all its builds.
    Retire { service: String },
    /// Turns observe-only mode on or off. In that mode guards count the requests that they would
    /// block, and allow them.
    Observe { service: String, only: bool },
    /// Lifts the signature at this index, and bars it from being confirmed again.
    Revoke(LogIndex),
    /// Lets the revoked signature at this index be confirmed again.
    Allow(LogIndex),
    /// Draws a committee now, from a new seed. See [`SignedCommand::randomness`].
    Rotate { entropy: Digest },
    /// Enrols these named hosts. They get consecutive ids from `first`, which must be the next
    /// unused id.
    Join { first: HostId, hosts: Vec<(String, HostRecord)> },
    /// Changes a host's keys, address or eligibility. Its datacenter cannot change.
    Update { host: HostId, record: HostRecord },
    /// Removes a host from the fleet. A member stays until its seat has been filled, however often
    /// this is given.
    Leave(HostId),
    /// Issues a token with which hosts can enrol themselves.
    Token(Token),
    /// Ends the token with this key.
    Withdraw(PublicKey),
    /// Adds an operator, replaces its keys, or with `None` removes it.
    Operator { name: String, keys: Option<Operator> },
    /// Sets how many operators must seal each later command.
    Threshold(u8),
    /// Removes a host at once, even a member. Until its seat is filled, it counts among the f.
    Expel(HostId),
    /// Only in a log of 0.1.0. They replaced all but the first `kept` successors of a staged build.
    Successors { build: BuildId, kept: u64, successors: Vec<Successor> },
    /// Enrols a native build beside the service's others, unless it is one of them. They all share their
    /// signatures. A move has no effect unless the log knows its old name, and not its new one.
    AddBuild { module: Module, moved: Vec<Moved>, is_newest: bool },
    /// Removes some of a service's builds, and leaves their signatures in force.
    RetireBuilds(BTreeSet<BuildId>),
    /// Revokes a native bug that has no entry, for an import. [`Command::Allow`] undoes it, by this entry.
    Bar(Signature),
    /// Says which hosts only observe the signature at `entry`, in place of any that did.
    ObserveEntry { entry: LogIndex, observers: Observers },
    /// The same, for each later signature of the service.
    ObserveNew { service: String, observers: Observers },
    /// The same, for a bug that need not have an entry yet. An import gives it before it hands the bug in.
    ObserveBug { signature: Signature, observers: Observers },
    /// Adds a service that was retired, with what its operators had lifted.
    Reenrol { module: Module, lifted: Lifted },
    /// Lets the log have [`crate::Entry::Redraw`], in a fleet that was founded without.
    AllowRedraws,
}

/// Says that the signature at `entry` was carried over from the one at `from`, of an earlier build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Successor {
    pub entry: LogIndex,
    pub from: LogIndex,
}

impl Command {
    /// The `kind` that the API shows for an entry with this command.
    pub fn kind(&self) -> &'static str {
        self.into()
    }

    /// Whether the command ranks hosts for seats, so that no single operator may choose its outcome.
    pub fn needs_randomness(&self) -> bool {
        matches!(self, Self::Rotate { .. } | Self::Token(Token { eligible: true, .. }))
    }

    /// The module that this command enrols, which a member must have before it votes.
    pub fn module(&self) -> Option<&Module> {
        match self {
            Self::Enrol(module) | Self::Reenrol { module, .. } | Self::AddBuild { module, .. } => {
                Some(module)
            }
            _ => None,
        }
    }

    /// The host that this command removes, now or once its seat is filled.
    pub fn leaver(&self) -> Option<HostId> {
        match *self {
            Self::Leave(host) | Self::Expel(host) => Some(host),
            _ => None,
        }
    }
}

/// A command with the approvals of the operators who gave it. [`crate::Chain::draft`] makes one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignedCommand {
    /// One more than the serial number of the last command that took effect. So no command takes
    /// effect twice, and each command cancels all others that were made at the same time.
    pub serial: u64,
    /// The hash of the state that the command was made for. It is valid in no other.
    pub basis: Digest,
    pub command: Command,
    /// In ascending order of the operators' numbers.
    pub approvals: Vec<Approval>,
}

/// One operator's consent to a command.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Approval {
    /// The operator's number.
    pub operator: u8,
    /// When the consent ends, as the time since 1970. Each approval has its own time, because the
    /// first must wait for other people, and the last only for the committee.
    pub expires: Time,
    /// The members whose clocks the operator found to differ, each with the end of the consent by its
    /// own clock. Traitors that claim fast clocks thus prolong no vote of a member that told the time.
    pub member_expiries: Vec<(HostId, Time)>,
    /// This operator's part of the command's randomness, if the command needs any.
    pub randomness: Option<VrfProof>,
    pub seal: Seal,
}

impl Approval {
    fn expires_for(&self, member: HostId) -> Time {
        self.member_expiries.iter().find(|it| it.0 == member).map_or(self.expires, |it| it.1)
    }
}

impl SignedCommand {
    /// When the first of the approvals expires.
    pub fn expires(&self) -> Time {
        self.approvals.iter().map(|approval| approval.expires).min().unwrap_or_default()
    }

    /// When the first of the approvals expires by the clock of `member`.
    pub fn expires_for(&self, member: HostId) -> Time {
        self.approvals.iter().map(|it| it.expires_for(member)).min().unwrap_or_default()
    }

    /// The numbers of the operators who have approved.
    pub fn approvers(&self) -> Vec<u8> {
        self.approvals.iter().map(|it| it.operator).collect()
    }

    /// The hash of all the approvers' parts. The drafter cannot predict another operator's part, and
    /// the last approver has no choice of its own.
    pub fn randomness(&self) -> Digest {
        let parts = self.approvals.iter().filter_map(|it| Some(it.randomness?.output()));
        Digest::of("cordon randomness", &Vec::from_iter(parts))
    }
}

/// What a command acts on, as it is before the command. See [`crate::Chain::subject`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Subject {
    None,
    Signature(Signature),
    Record(HostRecord),
    Identity(PublicKey),
    Operator(Operator),
}
