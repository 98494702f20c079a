//! Decides what the disk keeps, copies and drops. The `cordon-store` crate does the writing.
//!
//! - At each checkpoint a host keeps a snapshot, and may then drop old blocks ([`pruning`]).
//! - A host that can be seated, or is an archivist, drops none and copies those that it lacks
//!   ([`backfill`]).
//! - A host whose peers have dropped the blocks that it needs starts from a checkpoint ([`transfer`]).
//! - A host that is below its anchor keeps nothing until it has passed it ([`unmatched`]).
//! - Members and evidence replicas copy the candidates behind the log's signatures ([`evidence`]).
//! - One that no host can replay is taken on the word of several keepers ([`hearsay`]).
//! - If every copy of one is lost, a later detection makes another ([`restoration`]).
//! - Every host fetches the module of each build that the log names ([`modules`]).

mod backfill;
mod evidence;
mod hearsay;
mod modules;
mod pruning;
mod restoration;

pub(crate) use restoration::may_witness;
mod transfer;
mod unmatched;

use cordon_ledger::{Anchor, Chain, Context, Excerpt, Height, HostId, Installed, Time};
use rand::rngs::StdRng;

use crate::interface::transfer::Message;
use crate::interface::{self, Action, Candidates, KeptCheckpoint, Prune, Query};
use crate::limits::PER_ANSWER_MAX;
use crate::outbox::{AfterSync, Outbox};
use backfill::Backfill;
use evidence::EvidenceCopier;
pub(crate) use evidence::is_evidence_replica;
pub(crate) use modules::Modules;
use pruning::Pruning;
use restoration::Restoration;
use transfer::Transfer;
pub(crate) use transfer::Transferred;
use unmatched::Unmatched;

pub(crate) struct Storage {
    pub modules: Modules,
    pub evidence: EvidenceCopier,
    pub restoration: Restoration,
    transfer: Transfer,
    backfill: Backfill,
    /// Present from a checkpoint that allows pruning until the archivists have answered or failed to.
    pruning: Option<Pruning>,
    unmatched: Option<Unmatched>,
}

impl Storage {
    /// The disk has the candidates in `held`, and every block above `missing_through`.
    pub fn new(
        cx: Context,
        genesis_chain: Chain,
        anchor: Anchor,
        missing_through: Height,
        held: Candidates<()>,
        out: &mut Vec<Action>,
    ) -> Self {
        let mut modules = Modules::default();
        modules.follow_log(cx, |_| false, out);
        Self {
            modules,
            evidence: EvidenceCopier::new(cx, held),
            restoration: Restoration::default(),
            transfer: Transfer::new(cx, anchor),
            backfill: Backfill::new(genesis_chain, missing_through),
            pruning: None,
            unmatched: None,
        }
    }

    /// Whether `chain` has yet to be shown to lead through the latest checkpoint that this host knew of
    /// when it started. A log that every host keeps must also be whole on the disk.
    pub fn is_below_anchor(&self, chain: &Chain) -> bool {
        chain.height() < self.transfer.anchor().height
            || self.unmatched.is_some()
            || (chain.anchor().pruned_through == Height(0) && !self.has_whole_log())
    }

    /// Whether the committee in which `chain` ends may confirm signatures. One that retired before the
    /// anchor's may not, because its keys may have leaked since.
    pub fn trusts_committee(&self, chain: &Chain) -> bool {
        self.transfer.anchor().trusts_committee(chain)
    }

    /// A block is about to be added to `chain`.
    pub fn before_install(&mut self, now: Time, chain: &Chain, out: &mut Vec<Action>) {
        if chain.height() < self.transfer.anchor().height {
            self.unmatched.get_or_insert_with(|| Unmatched::new(now, chain.clone()));
        } else if let Some(matched) = self.unmatched.take() {
            out.extend(matched.blocks.into_iter().map(Action::Install));
        }
    }

    /// Hands a new block to the shell, or holds it back if it is below the anchor.
    pub fn on_installed(&mut self, now: Time, installed: Installed, out: &mut Vec<Action>) {
        match &mut self.unmatched {
            Some(unmatched) => unmatched.add(now, installed),
            None => out.push(Action::Install(installed)),
        }
    }

    /// `chain` without the blocks that are held back.
    pub fn installed<'a>(&'a self, chain: &'a Chain) -> &'a Chain {
        self.unmatched.as_ref().map_or(chain, |it| &it.base)
    }

    /// Whether a block may be added to `chain`. Otherwise a committee that retired long ago, and
    /// whose keys have leaked, could lead a host that is below its anchor along another history.
    pub fn allows_next_block(&self, chain: &Chain) -> bool {
        let Anchor { height, committee, pruned_through, .. } = self.transfer.anchor();
        chain.height() >= pruned_through
            && (chain.height() != height || chain.committee().digest() == committee)
    }

    pub fn has_whole_log(&self) -> bool {
        self.backfill.missing_through() == Height(0)
    }

    /// Whether the disk has the whole log, and has synced the blocks that had to be copied.
    pub fn has_durable_log(&self, cx: Context) -> bool {
        self.backfill.is_durable(cx)
    }

    /// Whether the block at `height` is too old to be served to other hosts.
    pub fn is_pruned(&self, cx: Context, height: Height) -> bool {
        let through = cx.chain.anchor().pruned_through.max(self.backfill.missing_through());
        height.max(Height(1)) <= through
    }

    pub fn is_copying_blocks(&self, cx: Context) -> bool {
        self.backfill.next_tick(cx).is_some()
    }

    /// Keeps `state`, whose checkpoint is in the block `excerpt`, and prepares to prune.
    pub fn on_checkpoint(
        &mut self,
        cx: Context,
        state: Chain,
        excerpt: Excerpt,
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        // The anchor must never go back, as it would while a wiped host reads the log again.
        if state.height() < self.transfer.anchor().height {
            return;
        }
        let through = cx.chain.anchor().pruned_through;
        // An earlier pruning keeps its turn, or frequent checkpoints would put it off for ever.
        if through > Height(0) && self.pruning.is_none() && may_prune(cx) {
            self.pruning = Some(Pruning::new(cx, Prune { state: state.clone(), through }, rng));
        }
        let checkpoint = KeptCheckpoint { state, excerpt, skipped: false };
        out.push(Action::KeepCheckpoint(Box::new(checkpoint)));
    }

    /// The log has skipped to the state whose checkpoint is in the block `excerpt`.
    pub fn on_skipped(&mut self, cx: Context, excerpt: Excerpt, out: &mut Vec<Action>) {
        let checkpoint = KeptCheckpoint { state: cx.chain.clone(), excerpt, skipped: true };
        out.push(Action::KeepCheckpoint(Box::new(checkpoint)));
        self.unmatched = None;
        self.backfill.on_skipped(cx.chain.height());
        self.evidence.want_own(cx);
        self.follow_services(cx, out);
    }

    /// The log may have enrolled or retired builds.
    pub fn follow_services(&mut self, cx: Context, out: &mut Vec<Action>) {
        self.modules.follow_log(cx, |digest| self.evidence.needs_module(cx, digest), out);
    }

    /// A sync has made this host's blocks durable, up to `height`.
    pub fn on_archived(&mut self, height: Height) {
        self.backfill.on_synced(height);
    }

    /// Returns what to read from the disk, if `message` is a request that must be answered from it.
    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Action>,
    ) -> Option<Query> {
        match message {
            Message::WantOffer(height) if height < cx.chain.anchor().height => {
                return Some(Query::Offer);
            }
            Message::WantHandovers(epoch) => return Some(Query::Handovers(epoch)),
            Message::WantChunk(height, number) => return Some(Query::Chunk(height, number)),
            Message::WantCertificates(heights) if heights.len() <= PER_ANSWER_MAX => {
                return Some(Query::Certificates(heights));
            }
            Message::WantHistory(first) => {
                return Some(Query::History { first, last: cx.chain.height() });
            }
            Message::WantModuleHashes(digest) => return Some(Query::ModuleHashes(digest)),
            Message::ModuleHashes(digest, hashes) => {
                self.modules.on_hashes(cx.now, from, digest, hashes)
            }
            // The other messages are answers, and a host asks an operator only for a module.
            _ if from.as_operator().is_some() => {}
            Message::History(first, blocks) => self.backfill.on_page(cx, from, first, &blocks, out),
            other => self.transfer.on_message(saved(cx, &self.unmatched), from, other, out),
        }
        None
    }

    pub fn on_restoration(
        &mut self,
        cx: Context,
        from: HostId,
        message: interface::restoration::Message,
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        use interface::restoration::Message::{Check, Missing, Offer, Report, WantMissing, Wanted};
        match message {
            WantMissing { nonce } if from.as_operator().is_some() => {
                let signatures = self.evidence.most_wanted(cx);
                out.push(Action::send([from], Missing { nonce, signatures }));
            }
            Offer(signature) if self.evidence.seems_lost(cx, signature) => {
                out.push(Action::send([from], Wanted(signature)))
            }
            Wanted(signature) => self.restoration.on_wanted(cx, from, signature, rng, out),
            Report { signature, seal } => {
                self.restoration.on_report(cx, from, (signature, seal), out)
            }
            WantMissing { .. } | Missing { .. } | Offer(_) | Check { .. } => {}
        }
    }

    pub fn archived_through(&self) -> Height {
        self.backfill.synced_through()
    }

    /// `from` says that it has archived the log through `extent`.
    pub fn on_extent(&mut self, cx: Context, from: HostId, extent: Height, out: &mut Vec<Action>) {
        let Some(pruning) = self.pruning.take_if(|it| it.on_extent(cx, from, extent)) else {
            return;
        };
        if may_prune(cx) {
            let prune = pruning.into_prune();
            self.backfill.on_pruned(prune.through);
            out.push(Action::Prune(prune));
        }
    }

    /// Does all that can be done now. Returns the state to skip to, if a state transfer has finished.
    pub fn advance(
        &mut self,
        cx: Context,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Outbox,
    ) -> Option<Transferred> {
        if let Some(through) = self.backfill.take_unsynced(cx) {
            out.sync(AfterSync::Archived(through));
        }
        self.transfer.set_doubted_at(self.unmatched.as_ref().map(Unmatched::doubted_at));
        self.transfer.advance(saved(cx, &self.unmatched), neighbours, rng, &mut out.actions)
    }

    pub fn on_tick(
        &mut self,
        cx: Context,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        self.modules.release_spares(cx, |digest| self.evidence.needs_module(cx, digest), out);
        self.modules.on_tick(cx, neighbours, rng, out);
        self.evidence.on_tick(cx, &mut self.modules, out);
        self.restoration.on_tick(cx, rng, out);
        self.backfill.on_tick(cx, neighbours, rng, out);
        self.pruning = self.pruning.take().and_then(|pruning| pruning.on_tick(cx, out));
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        let ticks = [
            self.modules.next_tick(),
            self.evidence.next_tick(),
            self.restoration.next_tick(),
            self.transfer.next_tick(saved(cx, &self.unmatched)),
            self.backfill.next_tick(cx),
            self.pruning.as_ref().map(|pruning| pruning.due),
        ];
        ticks.into_iter().flatten().min()
    }
}

/// A new host whose log has yet to reach its own enrolment does not know whether it is eligible.
fn may_prune(cx: Context) -> bool {
    cx.chain.fleet().has(cx.me) && !cx.chain.keeps_whole_log(cx.me)
}

/// `cx` without the blocks that are held back, on which a state transfer must not rely.
fn saved<'a>(cx: Context<'a>, unmatched: &'a Option<Unmatched>) -> Context<'a> {
    Context { chain: unmatched.as_ref().map_or(cx.chain, |it| &it.base), ..cx }
}
