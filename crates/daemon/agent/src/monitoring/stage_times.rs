//! When each recent signature passed each stage on this host. These times are kept in memory only.

use std::collections::{BTreeMap, VecDeque};

use cordon_host::{LoggedBlock, Stage};
use cordon_ledger::{Command, Context, Installed, LogIndex, Signature};

use crate::clock::wall_clock_us;
use crate::limits::STAGE_TIMES_SIGNATURES_MAX;

/// When each stage was first reached, in microseconds since 1970.
pub(crate) type Stages = BTreeMap<Stage, u64>;

#[derive(Default)]
pub(crate) struct StageTimes {
    /// Each signature's stages, and the index of its entry once it is ordered.
    stages: BTreeMap<Signature, (Stages, Option<LogIndex>)>,
    oldest_first: VecDeque<Signature>,
    /// When the guard began to enforce each signature that is confirmed and not yet in the log.
    enforced_at_us: BTreeMap<Signature, u64>,
}

impl StageTimes {
    /// Records that `signature` has reached `stage` now, unless it had done so before.
    pub fn mark(&mut self, signature: Signature, stage: Stage) {
        if !self.stages.contains_key(&signature) {
            self.oldest_first.push_back(signature);
        }
        self.stages.entry(signature).or_default().0.entry(stage).or_insert_with(wall_clock_us);
        if self.oldest_first.len() > STAGE_TIMES_SIGNATURES_MAX {
            self.oldest_first.pop_front().map(|oldest| self.stages.remove(&oldest));
        }
    }

    pub fn on_enforced(&mut self, signatures: impl Iterator<Item = Signature>) {
        let now_us = wall_clock_us();
        self.enforced_at_us.extend(signatures.map(|signature| (signature, now_us)));
    }

    pub fn enforced_at_us(&self, signature: Signature) -> Option<u64> {
        self.enforced_at_us.get(&signature).copied()
    }

    /// Makes the store's record of a new block. From now on that record, and not this table, holds
    /// the time at which each of its signatures was first enforced.
    pub fn on_logged(&mut self, cx: Context, installed: &Installed) -> LoggedBlock {
        let mut logged = LoggedBlock::new(installed, wall_clock_us());
        let first = installed.previous.0.0 + 1;
        for (index, signature) in (first..).zip(installed.block.batch.signatures()) {
            let since = self.enforced_at_us.remove(&signature).unwrap_or(logged.logged_at_us);
            logged.enforced_before_us.push(logged.logged_at_us.saturating_sub(since));
            if let Some((_, at)) = self.stages.get_mut(&signature) {
                at.get_or_insert(LogIndex(index));
            }
        }
        // A revoked signature may be confirmed again, and its stages then have new times.
        if let Some(&Command::Revoke(revoked)) = installed.block.batch.command() {
            self.stages.retain(|_, (_, at)| *at != Some(revoked));
            self.oldest_first.retain(|signature| self.stages.contains_key(signature));
        }
        // A confirmed signature whose build has since been replaced will never be ordered, so
        // forget it.
        if installed.height == cx.chain.height() {
            self.enforced_at_us.retain(|&signature, _| cx.enforces(signature));
        }
        logged
    }

    /// The stages of `signature`, unless they belong to another entry than the one at `index`.
    pub fn of(&self, signature: Signature, index: LogIndex) -> Option<Stages> {
        let (stages, at) = self.stages.get(&signature)?;
        at.is_none_or(|at| at == index).then(|| stages.clone())
    }
}
