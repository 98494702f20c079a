//! Gives a host the blocks that its own store has beyond a gap.
//!
//! A start reads the log only as far as the first damaged block. The blocks after it may be the last
//! copies, so whenever the log has grown, the host asks its store for what comes next. It checks the
//! answer as it would a peer's.

use cordon_ledger::{Context, Height};

use crate::interface::{Action, Query};

pub(crate) struct StoredBlocks {
    /// The greatest height for which the start found a block.
    last: Height,
    /// The height of the log when the store was last asked.
    asked_at: Option<Height>,
}

impl StoredBlocks {
    pub fn new(last: Height) -> Self {
        Self { last, asked_at: None }
    }

    pub fn advance(&mut self, cx: Context, out: &mut Vec<Action>) {
        let height = cx.chain.height();
        if height < self.last && self.asked_at.replace(height) != Some(height) {
            let query = Query::Blocks { first: height.next(), last: self.last };
            out.push(Action::Serve { to: cx.me, query });
        }
    }

    /// The last answer may have been dropped, because a peer's page was being checked.
    pub fn ask_again(&mut self) {
        self.asked_at = None;
    }
}
