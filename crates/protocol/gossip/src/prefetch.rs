//! Keeps several pages in flight during a long catch-up.
//!
//! 10,000 blocks with their own certificates are 240 pages, and fetching those one at a time from
//! 80 ms away would take 19 s. The sender of the last page is therefore also asked for a window of
//! later pages. Where each page will end is only a guess, so the requests overlap a little. If a
//! gap is left between two pages, the puller fills it like any other.

use cordon_ledger::{Block, Context, Height, HostId, PAGE_BYTES_MAX, Time};

use crate::config::{CREDIT_MAX, CREDIT_PER_BLOCK, STRIDE_BYTES, WINDOW_MAX};

/// A page that cannot be checked yet, because the blocks before it are missing.
struct EarlyPage {
    from: HostId,
    first: Height,
    blocks: Vec<Block>,
}

/// The window of pages that have been requested ahead of the log, and the pages that have arrived
/// early.
#[derive(Default)]
pub(crate) struct Prefetcher {
    /// How many pages to keep in flight.
    window: u64,
    /// The number of blocks from the start of one requested page to the start of the next.
    stride: usize,
    /// The first height that no peer has been asked for.
    frontier: Height,
    early: Vec<EarlyPage>,
    /// No other peer is asked for the next page before this time.
    credit_until: Time,
}

impl Prefetcher {
    /// Widens the window, after `page` has extended the log and its sender has more. Returns the
    /// first height of each page to ask for. Only the first page earns its sender `grace`, which
    /// bounds the delay that a slow liar can cause.
    pub fn on_page(&mut self, cx: Context, page: &[Block], grace: Time) -> Vec<Height> {
        let earned = self.credit_until.max(cx.now) + CREDIT_PER_BLOCK * page.len() as u32;
        let granted = if self.window == 0 { cx.now + grace } else { self.credit_until };
        self.credit_until = earned.min(cx.now + CREDIT_MAX).max(granted);
        self.window = (self.window + 1).min(WINDOW_MAX);
        let bytes: usize = page.iter().map(Block::bytes).sum();
        self.stride = STRIDE_BYTES * page.len() / bytes.max(1);
        self.pages_from(cx, self.frontier)
    }

    /// The first height of each page in the window, from `first` on. Those pages then count as
    /// requested.
    pub fn pages_from(&mut self, cx: Context, first: Height) -> Vec<Height> {
        let (next, stride) = (cx.chain.height().next(), self.stride.max(1));
        let end = next.0 + self.window * stride as u64;
        let firsts: Vec<_> = (first.max(next).0..end).step_by(stride).map(Height).collect();
        let covered = firsts.last().map_or(Height(0), |last| Height(last.0 + stride as u64));
        self.frontier = self.frontier.max(covered);
        firsts
    }

    /// Closes the window if the log has grown past it by other means, such as a push.
    pub fn on_other(&mut self, cx: Context) {
        if cx.chain.height().next() >= self.frontier {
            *self = Self { early: std::mem::take(&mut self.early), ..Self::default() };
        }
    }

    /// The time until which the next page is left to the peers that have already been asked for it.
    pub fn expected_until(&self) -> Time {
        self.credit_until
    }

    /// Keeps a page that has arrived early, if it begins within the window and there is room.
    /// Otherwise the page is dropped, and is pulled again later.
    pub fn keep(&mut self, from: HostId, first: Height, blocks: Vec<Block>) {
        if first < self.frontier {
            self.keep_next(from, first, blocks);
        }
    }

    /// As [`Prefetcher::keep`], but the page need not be within the window.
    pub fn keep_next(&mut self, from: HostId, first: Height, blocks: Vec<Block>) {
        // An empty block is false, and would take memory without counting as bytes.
        let bytes: usize = blocks.iter().map(Block::bytes).sum();
        let is_page = bytes <= PAGE_BYTES_MAX && blocks.iter().all(|it| it.batch.is_well_formed());
        if !is_page {
            return;
        }
        let page = EarlyPage { from, first, blocks };
        if (self.early.len() as u64) < WINDOW_MAX {
            return self.early.push(page);
        }
        // The shortest page gives way. The log can step over a short false page without checking
        // it, but one as long as the true pages comes next in the end, and exposes its sender.
        let shortest = self.early.iter_mut().min_by_key(|it| it.blocks.len());
        if let Some(shortest) = shortest.filter(|it| it.blocks.len() < page.blocks.len()) {
            *shortest = page;
        }
    }

    pub fn forget(&mut self, forger: HostId) {
        self.early.retain(|page| page.from != forger);
    }

    /// Removes an early page that now comes next. Returns its sender, and those of its blocks that
    /// the log lacks.
    pub fn take(&mut self, cx: Context) -> Option<(HostId, Vec<Block>)> {
        let next = cx.chain.height().next();
        self.early.retain(|page| page.first.0 + page.blocks.len() as u64 > next.0);
        let at = self.early.iter().position(|page| page.first <= next)?;
        let EarlyPage { from, first, mut blocks } = self.early.remove(at);
        Some((from, blocks.split_off((next.0 - first.0) as usize)))
    }
}
