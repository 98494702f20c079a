//! A host that keeps the whole log copies the blocks that its disk lacks.
//!
//! It checks every certificate, on a second chain that starts from the roster. That is not enough,
//! because the keys of old committees may have leaked. So it saves the blocks only when they reach a
//! checkpoint, and have there the hash that the host's own log records.
//!
//! Only a seat waits for this copy, so the host asks for one page at a time and pauses in between.

use cordon_fetch::Fetcher;
use cordon_ledger::{Block, Chain, Context, Height, HostId, Time};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::interface::{Action, LoggedBlock, Record, transfer};
use crate::limits::{BACKFILL_FETCH, BACKFILL_PAUSE, FULL_PAGE_BYTES, SHORTFALL_BYTES_MAX};

pub(crate) struct Backfill {
    genesis_chain: Chain,
    /// The disk has every block above this height.
    missing_through: Height,
    /// How far the copy has come, while one is under way.
    copy: Option<LogCopy>,
    fetcher: Fetcher<Height>,
    /// Who sent the last page, if that peer is to be asked for the next.
    source: Option<HostId>,
    /// How far the source's recent pages have fallen short of full ones.
    shortfall: usize,
    /// The disk has synced every block up to this height.
    synced_through: Height,
    /// What `synced_through` will be once the syncs under way are done.
    syncing_through: Height,
    /// How many of the syncs under way began before blocks went missing, and so show nothing.
    stale_syncs: usize,
    syncs: usize,
    due: Time,
}

struct LogCopy {
    /// The copy as far as it is known to be this host's own log.
    matched: Chain,
    /// The blocks after that, and the chain that they lead to.
    unmatched: Vec<LoggedBlock>,
    chain: Chain,
}

impl Backfill {
    pub fn new(genesis_chain: Chain, missing_through: Height) -> Self {
        Self {
            fetcher: Fetcher::new(BACKFILL_FETCH, genesis_chain.fleet().genesis().round_trip),
            genesis_chain,
            missing_through,
            copy: None,
            source: None,
            shortfall: 0,
            synced_through: Height(0),
            syncing_through: Height(0),
            stale_syncs: 0,
            syncs: 0,
            due: Time::ZERO,
        }
    }

    pub fn missing_through(&self) -> Height {
        self.missing_through
    }

    pub fn synced_through(&self) -> Height {
        self.synced_through
    }

    /// The host has skipped the blocks up to `height`.
    pub fn on_skipped(&mut self, height: Height) {
        self.missing_through = self.missing_through.max(height);
        (self.synced_through, self.syncing_through) = (Height(0), Height(0));
        self.stale_syncs = self.syncs;
    }

    /// The host may drop the blocks up to `height`, including those that it has copied.
    pub fn on_pruned(&mut self, height: Height) {
        self.on_skipped(height);
        self.copy = None;
    }

    /// If this host keeps blocks that other hosts may prune, and has not asked for their sync,
    /// returns the height that a sync now would cover. The caller must ask for that sync.
    pub fn take_unsynced(&mut self, cx: Context) -> Option<Height> {
        let through = cx.chain.anchor().pruned_through;
        let is_due = through > self.syncing_through
            && self.missing_through == Height(0)
            && cx.chain.keeps_whole_log(cx.me);
        is_due.then(|| {
            (self.syncing_through, self.syncs) = (through, self.syncs + 1);
            through
        })
    }

    /// The oldest sync that [`Backfill::take_unsynced`] asked for is done.
    pub fn on_synced(&mut self, through: Height) {
        self.syncs -= 1;
        match self.stale_syncs.checked_sub(1) {
            Some(left) => self.stale_syncs = left,
            None => self.synced_through = through,
        }
    }

    /// Whether the disk has the whole log, and has synced whatever had to be copied.
    pub fn is_durable(&self, cx: Context) -> bool {
        self.missing_through == Height(0)
            && (self.synced_through > Height(0) || cx.chain.anchor().pruned_through == Height(0))
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        let keeps =
            cx.chain.keeps_whole_log(cx.me) || cx.chain.anchor().pruned_through == Height(0);
        (self.missing_through > Height(0) && keeps).then_some(self.due)
    }

    pub fn on_tick(
        &mut self,
        cx: Context,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        if self.next_tick(cx).is_none_or(|due| cx.now < due) {
            return;
        }
        self.fetcher.expire(cx.now);
        let is_first = self.copy.is_none();
        let copy = self.copy.get_or_insert_with(|| LogCopy::new(self.genesis_chain.clone()));
        // Members are sure to have the log, but are few and have other work. So they are asked only
        // after a source has failed, as are the hosts that may happen not to have pruned it.
        let mut peers: Vec<HostId> = match rng.random_range(0..8) {
            0..3 if !is_first => cx.chain.committee().hosts().collect(),
            3 if !is_first => copy.chain.committee().hosts().collect(),
            4 if !is_first => neighbours.into(),
            _ => {
                let near = neighbours.iter().filter(|&&host| cx.chain.keeps_whole_log(host));
                near.chain(cx.chain.archivists()).copied().collect()
            }
        };
        peers.retain(|&host| host != cx.me);
        peers.shuffle(rng);
        if self.source.is_none() {
            self.shortfall = 0;
        }
        let first = copy.chain.height().next();
        let source = self.source.take().or_else(|| self.fetcher.choose(cx.now, peers));
        let asked = source.filter(|&source| self.fetcher.ask(cx.now, source, first));
        out.push(Action::send(asked, transfer::Message::WantHistory(first)));
        self.due = self.fetcher.next_expiry().unwrap_or(cx.now + BACKFILL_FETCH.timeout_cost);
    }

    pub fn on_page(
        &mut self,
        cx: Context,
        from: HostId,
        first: Height,
        mut blocks: &[Block],
        out: &mut Vec<Action>,
    ) {
        let Some(copy) = self.copy.as_mut().filter(|it| it.chain.height().next() == first) else {
            return;
        };
        if blocks.is_empty() || self.fetcher.on_answer(cx.now, from, |it| *it == first).is_none() {
            return;
        }
        self.fetcher.cancel(|_, _| true);
        self.due = cx.now + BACKFILL_PAUSE;
        let bytes = blocks.iter().map(Block::bytes).sum();
        self.shortfall = (self.shortfall + FULL_PAGE_BYTES).saturating_sub(bytes);
        while !blocks.is_empty() && copy.matched.height() < self.missing_through {
            let Some(taken) = copy.add(cx, blocks, self.missing_through, out) else {
                // Either this page or an earlier one was false. The request counts as failed.
                *copy = LogCopy::new(copy.matched.clone());
                return self.fetcher.demote(cx.now, from);
            };
            blocks = &blocks[taken..];
        }
        self.source = (self.shortfall <= SHORTFALL_BYTES_MAX).then_some(from);
        if self.source.is_none() {
            self.fetcher.demote(cx.now, from);
        }
        if copy.matched.height() >= self.missing_through {
            (self.copy, self.source, self.missing_through) = (None, None, Height(0));
        }
    }
}

impl LogCopy {
    fn new(matched: Chain) -> Self {
        Self { chain: matched.clone(), matched, unmatched: Vec::new() }
    }

    /// Takes some of `blocks`, and returns how many, or `None` if the copy has gone wrong.
    /// At a checkpoint this saves the blocks since the last one, up to `missing_through`.
    fn add(
        &mut self,
        cx: Context,
        blocks: &[Block],
        missing_through: Height,
        out: &mut Vec<Action>,
    ) -> Option<usize> {
        let (height, hash) = cx.chain.checkpoint_block_after(self.matched.height())?;
        let until_checkpoint = blocks.len().min((height.0 - self.chain.height().0) as usize);
        let run = self.chain.certify(&blocks[..until_checkpoint]).ok()?;
        let taken = run.len();
        self.unmatched
            .extend(run.into_iter().map(|it| LoggedBlock::new(&self.chain.install(it), 0)));
        if self.chain.height() < height {
            return Some(taken);
        }
        if self.chain.last().1 != hash {
            return None;
        }
        self.matched = self.chain.clone();
        // The last block that is missing may be covered, and then the rest of its run is needed too.
        let mut lacks_cover = false;
        for logged in self.unmatched.drain(..) {
            if logged.height <= missing_through || lacks_cover {
                lacks_cover = logged.block.is_covered();
                out.push(Action::Save(Record::Block(logged)));
            }
        }
        Some(taken)
    }
}
