//! What goes in and out of a host. These are plain data types, which every part may use.
//!
//! - With the shell: [`io`], and the larger things that it carries, in [`page`] and [`checkpoint`].
//! - With peers: [`message`], and the messages of three exchanges, in [`freshness`], [`transfer`] and [`restoration`].
//! - With the disk: [`record`], the index of the evidence among the records, in [`candidates`], and
//!   the note that shows whether votes are missing from them, in [`last_vote`].
//! - With peers, the disk and operators alike: [`copies`] of evidence that cannot be replayed.
//! - With operators: [`status`] and [`servers`].

mod candidates;
mod checkpoint;
mod copies;
pub mod freshness;
mod io;
mod lag;
mod last_vote;
mod lease;
mod lifts;
mod message;
mod page;
mod record;
pub mod restoration;
mod servers;
mod status;
pub mod transfer;

pub use candidates::Candidates;
pub use checkpoint::{KeptCheckpoint, Prune};
pub use copies::{Copies, Rivals, Testimony};
pub(crate) use copies::{CopyId, Kept};
pub use io::{Action, Input, Job, Need, Query, Reply, RequestId, WantedStream};
pub use lag::{LagMeter, QueueMeter};
pub use last_vote::LastVote;
pub use lease::{Lease, NotReady, Standing};
pub use lifts::{Lift, Lifts};
pub use message::{
    Activity, Beacon, Message, Presence, Stage, Tally, TallyCursor, TallyPage, TermAge, Timeline,
};
pub use page::{CheckedPage, Page};
pub(crate) use record::SavedDetection;
pub use record::{Detection, Finding, LoggedBlock, Record};
pub use servers::{Census, CensusRow, Containment, Harm, HarmKind, Stop, StopDetail};
pub use status::{Role, Sandboxes, Status, Waiting};
