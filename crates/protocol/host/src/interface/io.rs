//! The boundary between a host and its shell: the inputs that a host takes, and the actions that it
//! asks for.

use std::sync::Arc;

use bytes::Bytes;
use cordon_intake::JobId;
use cordon_ledger::{
    BugId, BuildId, Committee, Digest, Epoch, Handover, Height, HostId, Installed, Join, LogIndex,
    Module, PublicKey, SecretKey, Signature, Time,
};

use super::checkpoint::{KeptCheckpoint, Prune};
use super::lifts::Lift;
use super::message::{Message, Presence, Stage};
use super::page::{CheckedPage, Page};
use super::record::{Detection, Finding, Record};
use super::status::Sandboxes;

/// The shell's name for a detection that awaits its [`Reply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u64);

/// Says which part of the host asked for a replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Job {
    Intake(JobId),
    Evidence,
    /// A host never issues this. It is for code that wraps a host.
    Other(u64),
}

/// Why a host holds a service's builds, from the least pressing reason to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It only stores them, for a seat that it has or could be given, or in case the warm witnesses are silent.
    Reserve,
    /// It is among the service's warm witnesses.
    Witness,
    /// Its own servers or callers use the service.
    Own,
}

#[derive(Debug)]
pub struct WantedStream {
    pub module: Module,
    pub holder: HostId,
    /// The hashes of the module's chunks, and the chunks that have come so far. All have been checked.
    pub hashes: Vec<Digest>,
    pub first_chunks: Vec<Bytes>,
}

/// Something that has happened, which the shell tells the host.
#[derive(Debug)]
pub enum Input {
    Tick,
    /// The link has authenticated `from`.
    Message {
        from: HostId,
        message: Message,
    },
    /// A detector handed in an input, and the shell's replay of it tripped these bugs.
    Detected {
        request_id: RequestId,
        detection: Detection,
        /// What to submit in place of the captured input, which is then kept as a [`Record::Original`].
        trimmed: Option<Bytes>,
        /// How long the replay of what is submitted took, from which the host estimates how long other hosts will need.
        took: Time,
    },
    /// Answers [`Action::Replay`]. `bugs` is `None` if the sandbox could not be run.
    Replayed {
        job: Job,
        bugs: Option<Vec<BugId>>,
    },
    /// Answers [`Action::Follow`]. It is `None` if the replay could not be run.
    Followed(Option<Finding>),
    /// Answers an [`Action::Replay`] for [`Job::Evidence`], if no host can run that module any more.
    Unreplayable,
    /// Answers [`Action::CheckPage`].
    PageChecked(CheckedPage),
    /// Answers the oldest unanswered [`Action::Sync`].
    Synced,
    /// Answers [`Action::NoteLift`].
    LiftSynced(Lift),
    /// Answers [`Action::Serve`]. `message` is `None` if the shell does not have the answer.
    Served {
        to: HostId,
        message: Option<Message>,
        /// The processor time that the shell spent on it, which is charged to the peer.
        took: Time,
    },
    /// Answers [`Action::FindSigners`]. `signers` is empty if the block has been pruned.
    Signers {
        signature: Signature,
        signers: Vec<HostId>,
        /// The members that handed over to the signers' committee, if the store has that handover.
        outgoing: Option<Vec<HostId>>,
    },
    /// Whether a key that the host had at its start is safe from a power cut. It is taken to be unless
    /// the shell says otherwise, which it must do before the host is ready.
    TermKeySaved {
        epoch: Epoch,
        saved: bool,
    },
    /// Answers [`Action::MakeTermKey`].
    TermKey {
        epoch: Epoch,
        key: SecretKey,
    },
    /// Answers [`Action::LoadModule`].
    Module {
        digest: Digest,
        loaded: bool,
    },
    /// Answers [`Action::Stream`], as often as the stream makes progress. The shell has this many chunks of the module,
    /// from the first on. `extent` is `None` if the stream has failed.
    Streamed {
        digest: Digest,
        holder: HostId,
        extent: Option<u32>,
    },
    /// The file of a loaded module has been found to be damaged.
    Damaged(Digest),
    /// Answers [`Action::LoadHead`], if the chunks had all of the head. It also comes before an [`Input::Module`]
    /// for a module of which the disk has only the head.
    Head(Digest),
    /// A server or a caller on this host uses this service, so the host must hold its builds from now on.
    Used(String),
    /// Nothing on this host has used this service for a long time.
    Unused(String),
    /// Whether the shell's guard has a local override, which operators should see.
    Overridden(bool),
    /// Writes of the store have begun to fail or to hang, or work again.
    DiskFailing(bool),
    /// Whether a write to the key folder has lately failed.
    KeysFailing(bool),
    /// Every sandbox is taken to work until this says otherwise.
    Sandboxes(Sandboxes),
    /// How long inputs have lately waited for the shell, for want of processor time. It is zero until this says otherwise.
    Lag(Time),
    /// The time since 1970, by the wall clock. Tokens and commands expire by it, and nothing else depends on it.
    /// The host counts on from here, so this is needed only at a start and when that clock is set.
    Date(Time),
    /// The log names another of this host's identity keys now, and the host is to seal with this.
    Identity(SecretKey),
    /// A host that is not enrolled yet has sent this request, for the members.
    Join(Box<Join>),
}

/// Something that the host asks its shell to do.
#[derive(Debug)]
pub enum Action {
    Send {
        to: Vec<HostId>,
        message: Message,
    },
    /// These peers will be needed in a hurry: derive their keys when there is time.
    Warm(Vec<HostId>),
    /// Enforce these signatures, which are confirmed and not yet in the log.
    Enforce(Vec<Signature>),
    /// The log has grown by this block. Give the guard the chain's new signatures (the daemon does so
    /// in `Engine::step`), and save the block as a [`Record::Block`].
    Install(Installed),
    Replay {
        job: Job,
        module: Digest,
        input: Bytes,
        /// If this is given, the answer need not name any other bug.
        claim: Option<BugId>,
    },
    /// Find the bugs that an input trips on another `build` of its service, and that need a signature there.
    /// A faulting read may be harmless, so it counts only if the `origin` was reported for such a read.
    Follow {
        origin: Detection,
        build: BuildId,
        module: Digest,
        /// The names that the host is submitting for this input already.
        submitted: Vec<BugId>,
    },
    /// Call [`Page::check`], at a low priority if that is possible. A host has one page checked at
    /// a time.
    CheckPage(Box<Page>),
    /// Append this record to the store. It need not be durable until the next sync.
    Save(Record),
    /// Give this checkpoint to the store.
    KeepCheckpoint(Box<KeptCheckpoint>),
    /// Let the store drop old blocks.
    Prune(Box<Prune>),
    /// Make all that was saved so far durable. A failed sync is never answered as done.
    Sync,
    /// Read the answer to `query` for a peer. If the shell does not have it, the peer gets no
    /// answer. A host also reads its own blocks in this way, by naming itself as the peer.
    Serve {
        to: HostId,
        query: Query,
    },
    /// Read who sealed the block at `height`, which ordered `signature`, and who handed over to them.
    FindSigners {
        signature: Signature,
        height: Height,
    },
    /// Make a random key for this epoch's term, durably, beside the host's identity.
    MakeTermKey(Epoch),
    EraseTermKey(PublicKey),
    /// Note beside the host's identity that its log was once this long.
    HighWater(Height),
    /// Write this beside the host's identity, and sync it. See [`crate::Lifts`] for what must wait until then.
    NoteLift(Lift),
    /// Load this module from `fetched`, and keep those bytes. Without `fetched`, load the copy that
    /// the host already has. With `vet`, also check the module's tolerated faults against its
    /// benign requests, and fail unless the module is synced to the disk.
    LoadModule {
        module: Module,
        fetched: Option<Bytes>,
        vet: bool,
    },
    /// These are the first chunks of a module that is being fetched, and have been checked against its digest. If they
    /// have all that arming a server takes, which is the module's *head*, keep that until the module is loaded.
    LoadHead {
        module: Module,
        chunks: Vec<Bytes>,
    },
    /// Ask a holder to stream a module to the disk, where [`Action::LoadModule`] will find it. Nothing need come of this.
    Stream(WantedStream),
    /// Unload this module, at once. No load of it is under way.
    UnloadModule(Digest),
    Reply(RequestId, Reply),
    /// Note the time at which a signature reached this stage, for the timeline of an outbreak.
    Reached(Signature, Stage),
}

impl Action {
    pub(crate) fn send(to: impl IntoIterator<Item = HostId>, message: impl Into<Message>) -> Self {
        Self::Send { to: to.into_iter().collect(), message: message.into() }
    }
}

/// What a peer has asked for, which the shell must read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// A page of blocks from `first`, up to `last` at most.
    Blocks {
        first: Height,
        last: Height,
    },
    /// The candidate with which the block at this height ordered the signature.
    Evidence(Height, Signature),
    /// The digest of the capture from which the input with this digest was trimmed.
    FindOriginal(Digest),
    /// The capture with this digest.
    Original(Digest),
    Module {
        digest: Digest,
        offset: u32,
    },
    /// The hash of each chunk of this module.
    ModuleHashes(Digest),
    Timeline(LogIndex),
    Activity,
    Tallies(super::message::TallyCursor),
    /// The version and the servers, in an answer with this nonce. A presence goes in the same answer.
    Census(u64, Option<Box<Presence>>),
    Harms(u64),
    Stops {
        started_us: u64,
        first: u64,
    },
    Times(Height),
    /// The manifest of the snapshot.
    Offer,
    /// A chunk of the snapshot, if its state is of this height.
    Chunk(Height, u32),
    /// The handovers from this epoch's on.
    Handovers(Epoch),
    /// The handovers from the epoch `first` to `committee`. Those that the log lacks are in `unlogged`.
    Committee {
        first: Epoch,
        unlogged: Vec<Handover>,
        committee: Arc<Committee>,
    },
    /// These blocks, each with the committee that certified it.
    Certificates(Vec<Height>),
    /// The same as `Blocks`, for a host that is copying the whole log.
    History {
        first: Height,
        last: Height,
    },
}

/// What a detector is told about its detection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The input's bugs are confirmed, so they reach the log even if this host is lost.
    Reported,
    /// The bugs are not confirmed yet, so the detector should try again. The input is safe from a power cut,
    /// and the host will submit it until the log has its bugs, but the host may have the only copy.
    Kept,
    /// A signature already blocks the input. The index is that of its entry, once the log has it.
    Covered(Option<LogIndex>),
    /// No signature will be made, because an operator has revoked those of the input's bugs.
    Revoked,
    /// The host has not accepted the detection, and the detector should try again.
    Busy,
}
