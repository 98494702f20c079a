//! How a host comes from a start to being ready, and to voting.
//!
//! A host cannot tell whether its disk is whole, old or empty. So after every start it finds out
//! from its peers how much of the log it needs, before it allows a request or casts a vote. It is then
//! *ready*. `docs/architecture.md` follows a restart from the agent's start to the guard. Sections 2
//! and 3 of `docs/safety.md` give the argument, and `testing/models` checks it.
//!
//! [`Recovery`] is what the disk held, [`RecoveryQuery`] asks the peers, and [`Startup`] decides from
//! the answers what the host may do.
//!
//! # An ordinary host
//!
//! A host with no seat needs little of what follows. It sends `Ask` to a few members, gets a freshness
//! certificate, and fetches the log up to the height that the certificate attests. It then passes
//! through all the states below at once, and is ready once it has loaded the modules on its disk. It "takes its
//! seat" and "begins a term" too, but has no votes to cast. The states in between matter only to members.
//!
//! # The steps
//!
//! 1. **It reads its disk.** The shell feeds every record to a [`Recovery`], which rebuilds the log
//!    and the member's votes ([`disk`]), and finds what was still on its way to the log
//!    ([`unordered`]). [`crate::Host::new`] checks the log's seals. From then on the host enforces
//!    what it knows, takes detections, gossips, and answers other hosts' recovery queries.
//! 2. **It runs its recovery query** ([`query`]), asking repeatedly ([`query_schedule`]), while gossip
//!    fetches any blocks that the answers reveal. It becomes *sure* of its log in one of two ways:
//!    - An ordinary host sends `Ask`, gets a freshness certificate through one member ([`freshness`]),
//!      and reaches the height and the certificate of confirmation that it names.
//!    - A member sends the message `RecoveryQuery`, and hears from 2f other members, all running at one
//!      moment ([`answers`]), whose logs are no longer than its own. It also looks for a longer log
//!      among ordinary hosts ([`search`]).
//! 3. **It may take its seat,** once it has been sure and has loaded those of the log's modules
//!    that its disk has. It does not wait for the others, or one lost module would stop the committee
//!    that must retire it. Only now does a member get its saved votes and candidates back, and vote.
//!    If its disk has lost a vote on the next block, it waits until the other members have certified it.
//!    It seals no list until it has the unordered signatures that the others named ([`cordon_committee::Recall`]).
//! 4. **It is ready,** once it has reached what a freshness certificate names. A member asks for one when it
//!    is sure, because its recovery query may have been answered by a committee that had handed over.
//!    If its disk is old, other hosts must show the same log too ([`old_disk`]).
//!    The host then submits its saved detections again.
//!
//! Steps 3 and 4 come together for an ordinary host. A member must vote first, or a committee that
//! restarted all at once could never finish a handover. Neither step is taken while the log is below the
//! host's anchor.
//!
//! # The states
//!
//! | Type | States | Can it go back? |
//! |---|---|---|
//! | `Knowledge`, in [`query`]: what the committee at the end of the log has shown | `Unsure`, `Sure`, `Settled` | Yes, at a handover |
//! | `RecoveryProgress`, in [`query`]: the most that the query has shown since the start | `Started`, `HasBeenSure`, `HasNeededLog` | No |
//! | [`Readiness`]: what the host may do, given that progress and its modules | `CatchingUp`, `MayTakeSeat`, `Ready` | No |
//!
//! `Knowledge` goes back because a committee can speak only for its own heights. A host that comes
//! to a seat with a key from before its start may have forgotten votes with that key, so it stays
//! ready but queries the new committee before it votes.

mod answers;
mod disk;
mod freshness;
mod next_block;
mod old_disk;
mod other_log;
mod query;
mod query_schedule;
mod search;
mod stored_blocks;
mod unordered;

use cordon_ledger::{Context, Height, HostId, Installed, Sequence, Time};
use rand::rngs::StdRng;

use crate::interface::freshness::Message;
use crate::interface::{Action, Record};
use crate::membership::Membership;
use crate::outbox::{AfterSync, Outbox};
use crate::storage::Modules;
pub use disk::Recovery;
use freshness::AttestationCollector;
pub(crate) use next_block::NextBlockQuery;
pub(crate) use other_log::OtherLog;
pub(crate) use query::EarlierRuns;
use query::RecoveryQuery;
use stored_blocks::StoredBlocks;

/// What the host may do. It passes through these in order, and never goes back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Readiness {
    CatchingUp,
    /// It has been sure of its log, and has looked on its disk for every module that the log names.
    MayTakeSeat,
    /// It has everything that the fleet had saved before it started.
    Ready,
}

/// This host's own recovery, and a member's help with the recovery of others.
pub(crate) struct Startup {
    pub query: RecoveryQuery,
    pub stored_blocks: StoredBlocks,
    readiness: Readiness,
    /// The last [`Record::Lost`] that this run has saved.
    saved_lost: Option<bool>,
    /// Whether this run has saved a [`Record::Forgotten`] that still holds.
    saved_forgotten: bool,
    /// How many syncs are under way of what this member has recovered.
    recoveries_unsynced: usize,
    collector: AttestationCollector,
}

impl Startup {
    pub fn new(cx: Context, rng: &mut StdRng, past: EarlierRuns, last_block: Height) -> Self {
        Self {
            query: RecoveryQuery::new(cx, rng, past),
            stored_blocks: StoredBlocks::new(last_block),
            readiness: Readiness::CatchingUp,
            saved_lost: None,
            saved_forgotten: false,
            recoveries_unsynced: 0,
            collector: AttestationCollector::default(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.readiness == Readiness::Ready
    }

    pub fn may_take_seat(&self) -> bool {
        self.readiness >= Readiness::MayTakeSeat
    }

    /// Whether the host may begin the current committee's term, which for a member means voting.
    pub fn may_begin_term(&self, cx: Context) -> bool {
        let may_vote = self.query.is_sure() && !self.query.sits_out(cx);
        self.may_take_seat() && (may_vote || !cx.chain.committee().has(cx.me))
    }

    /// Whether the disk has lost something that it does not durably have again.
    pub fn is_lost(&self) -> bool {
        self.query.is_lost() || self.recoveries_unsynced > 0
    }

    pub fn on_recovery_synced(&mut self) {
        self.recoveries_unsynced -= 1;
    }

    /// Whether the host voted, before it started, on a block that the log has yet to reach.
    pub fn has_earlier_vote(&self, cx: Context) -> bool {
        self.query.voted_through() > cx.chain.height() || self.query.has_forgotten_vote(cx)
    }

    /// A seal of this host's on a block for which its disk has no vote shows that the disk lost it.
    /// That is saved before the block, since a later start does not look for seals in its own store.
    pub fn look_for_forgotten_seal(
        &mut self,
        cx: Context,
        installed: &Installed,
        out: &mut Outbox,
    ) {
        if installed.height > self.query.voted_through()
            && installed.signers().any(|signer| signer == cx.me)
        {
            self.query.on_forgotten_seal();
            self.save_loss(cx, out);
        }
    }

    /// Returns the height and the certificate of confirmation that this host must reach, if
    /// `message` is a sound freshness certificate for it.
    pub fn on_freshness(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        membership: &Membership,
        clock: Option<u64>,
        out: &mut Vec<Action>,
    ) -> Option<(Height, Sequence)> {
        match message {
            Message::Ask { nonce } => self.collector.on_ask(cx, from, nonce),
            Message::Call(callers) => {
                // Being ready is not enough: a retired committee may have made this host ready.
                if self.query.is_sure()
                    && cx.chain.committee().has(from)
                    && !membership.is_in_doubt(cx)
                    && let Some(key) = membership.attestation_key(cx)
                {
                    out.push(freshness::attest_height(cx, &key, from, callers, clock));
                }
            }
            Message::HeightAttestation { callers, progress, seal } => {
                self.collector.on_attestation(cx, from, callers, progress, seal)
            }
            Message::FreshnessCertificate(certificate) => {
                return self.query.on_freshness_certificate(cx, from, &certificate);
            }
        }
        None
    }

    /// Draws conclusions from the answers so far, and sends the questions that are due.
    /// `candidates_missing` is given only if the host may lack nothing else.
    pub fn advance(
        &mut self,
        cx: Context,
        membership: &Membership,
        candidates_missing: Option<u64>,
        rng: &mut StdRng,
        out: &mut Outbox,
    ) {
        let next = membership.keys().next_succession(cx);
        self.query.advance(cx, next, candidates_missing, rng, &mut out.actions);
        self.collector.advance(cx, self.query.has_needed_log(), &mut out.actions);
        self.stored_blocks.advance(cx, &mut out.actions);
        self.save_loss(cx, out);
    }

    /// Evidence of a loss must outlast a restart that comes before the host has recovered.
    fn save_loss(&mut self, cx: Context, out: &mut Outbox) {
        let lost = self.query.is_lost();
        let was_lost = self.saved_lost.replace(lost);
        if was_lost != Some(lost) {
            out.actions.push(Action::Save(Record::Lost(lost)));
        }
        let has_forgotten = self.query.has_certain_loss();
        if !std::mem::replace(&mut self.saved_forgotten, has_forgotten) && has_forgotten {
            out.actions.push(Action::Save(Record::Forgotten));
        }
        if was_lost == Some(true) && !lost && cx.chain.committee().has(cx.me) {
            self.recoveries_unsynced += 1;
            out.sync(AfterSync::Recovered);
        }
    }

    /// Moves [`Readiness`] on. The caller has checked that the log has reached the anchor.
    pub fn update_readiness(&mut self, cx: Context, modules: &Modules) {
        if self.is_ready() || !self.query.has_been_sure() || !modules.has_looked_for_all(cx) {
            return;
        }
        self.readiness =
            if self.query.has_needed_log() { Readiness::Ready } else { Readiness::MayTakeSeat };
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        self.query.next_tick(cx).into_iter().chain(self.collector.next_tick()).min()
    }
}
