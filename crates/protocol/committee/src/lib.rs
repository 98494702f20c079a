//! A committee member's work: confirming signatures, agreeing on blocks and replacing failed members.
//!
//! The committee has 3f+1 members, of whom up to f may be traitors. A host that has a seat runs one
//! [`Member`] for the term. The member does no I/O and reads no clock: the host passes it each event,
//! calls [`Member::advance`], and carries out its [`Output`]s.
//!
//! Everything starts in the member's *pool*, which holds only entries that the member has checked for
//! itself. A signature enters the pool on a *voucher*, which shows that 2f+1 members have checked its
//! f+1 reports and replayed an input. The member then runs three protocols side by side.
//!
//! 1. **Confirmation** protects the fleet. Members seal lists of the signatures in their
//!    pools, and 2f+1 seals on one list make a certificate that every host enforces at once. Two
//!    true signatures never conflict, so this needs no leader, no lock and no timeout.
//! 2. **Agreement** puts those signatures, and all other entries, into one log, a block at a time. It
//!    is Tendermint, a successor of PBFT in which a view change is just the next round. Unlike in
//!    those protocols, the first three rounds have no leader, because members usually propose the same batch.
//! 3. **Reconfiguration** changes the committee. Members exchange heartbeats, and vote to replace a
//!    member that is dead or lying, or to draw a new committee when the term is over.
//!
//! | Part | Module | What it holds |
//! |---|---|---|
//! | Shared | `member` | One term in one seat, which joins the parts together |
//! | | `pool` | The checked entries, and the fetching of proofs for those that others propose |
//! | | `message`, `wal`, `output` | What a member sends, writes to its disk, and asks of its host |
//! | | `pacing` | How soon the next certificate or block may begin |
//! | | `config` | Every timing and limit, with its reason |
//! | Confirmation | `confirm`, `lists` | The protocol, and the lists that members have proposed |
//! | | `vouching` | The wait for 2f+1 replays, before a member commits to a signature |
//! | | `crossing` | How a confirmed signature survives a handover |
//! | | `custody` | The unordered signatures that a host keeps across a restart, a lost disk or a handover |
//! | Agreement | `agreement` | The agreement on one block, built from the modules below |
//! | | `rules`, `malachite` | Tendermint's votes and locks, on which alone the log's safety rests |
//! | | `choice`, `leaders` | What to propose, and who leads once leaderless rounds have failed |
//! | | `suspects` | Which seats hide their prevotes from some members, and are left out of that choice |
//! | | `precedence` | Which signatures to propose when they do not all fit |
//! | | `pacemaker` | When to give up on a step or a round |
//! | | `batches`, `own_votes` | The batches that votes name, and this member's own votes |
//! | Reconfiguration | `peers` | Which members are alive or have lied, and what they vote for |
//! | | `reconfiguration_votes` | Which changes this member votes for |
//!
//! `docs/safety.md` argues that all this is safe. The comments cite these papers:
//!
//! - **Tendermint:** Buchman, Kwon and Milosevic, "The latest gossip on BFT consensus" (2018). Line
//!   numbers refer to its Algorithm 1.
//! - **PBFT:** Castro and Liskov, "Practical Byzantine Fault Tolerance" (1999).
//! - **FastPay:** Baudet, Danezis and Sonnino, "FastPay: High-Performance Byzantine Fault Tolerant
//!   Settlement" (2020).

mod agreement;
mod batches;
mod choice;
mod config;
mod confirm;
mod crossing;
mod custody;
mod leaders;
mod lists;
mod malachite;
mod member;
mod message;
mod output;
mod own_votes;
mod pacemaker;
mod pacing;
mod peers;
mod pool;
mod precedence;
mod reconfiguration_votes;
mod rules;
mod suspects;
mod vouching;
mod wal;

pub use config::{DISK_STUCK_AFTER, Limits, SMALL_INPUT_BYTES_MAX, timeout};
pub use custody::{Custody, Recall, most_at_once};
pub use leaders::{Ticket, leaders};
pub use member::{Member, TermSetup};
pub use message::{Ballot, Equivocation, Holds, Message, Polka, Proof, Vote};
pub use output::Output;
pub use reconfiguration_votes::Remedy;
pub use wal::{UnsealedVote, WalRecord};
