//! Packs consecutive blocks into a page for a host that is behind, using as few certificates
//! as possible.
//!
//! Checking seals is most of the cost of catching up. The signers of a cumulative certificate have
//! replayed every earlier signature of the log, so their seals serve for the earlier blocks too,
//! and those blocks travel without certificates of their own. Such blocks and the block that
//! *covers* them form a run. A run holds only signatures, so it never spans a handover, a command
//! or a checkpoint.

use crate::limits::PAGE_BYTES_MAX;
use crate::{Block, CertificateKind};

/// Takes as many of `blocks` as fit, or one that is larger than a page, and leaves out each certificate that a later one covers. The
/// page never ends in the middle of a run. It is empty if `blocks` ends before its first run does.
pub fn fill_page(blocks: impl IntoIterator<Item = Block>) -> Vec<Block> {
    let mut page: Vec<Block> = Vec::new();
    // `bytes` is the page's size, and `checkable` is how many of its blocks a receiver could check.
    // `replaceable` is the first block whose certificate a cumulative certificate would replace.
    let (mut bytes, mut checkable, mut replaceable) = (0, 0, 0);
    for mut block in blocks {
        let (is_first, is_in_a_run) = (page.is_empty(), checkable < page.len());
        if !block.batch.has_only_signatures() {
            if is_in_a_run {
                break;
            }
            replaceable = page.len() + 1;
        } else if is_in_a_run && block.kind == CertificateKind::Ordinary {
            block = Block::covered(block.batch);
        }
        let replaced = match block.kind {
            CertificateKind::Cumulative => page.get_mut(replaceable..).unwrap_or_default(),
            _ => &mut [],
        };
        let freed: usize = replaced.iter().map(|it| it.bytes() - it.batch.bytes()).sum();
        bytes = bytes + block.bytes() - freed;
        if bytes > PAGE_BYTES_MAX && !is_first {
            // A few ordinary certificates after a long run are left to the next page, which will
            // probably cover them.
            let tail = page.get(replaceable..).unwrap_or_default();
            let is_short = tail.iter().map(Block::bytes).sum::<usize>() < PAGE_BYTES_MAX / 4;
            if is_short && tail.first().is_some_and(|it| it.kind == CertificateKind::Cumulative) {
                checkable = replaceable + 1;
            }
            break;
        }
        replaced.iter_mut().for_each(|it| *it = Block::covered(it.batch.clone()));
        if block.kind == CertificateKind::Cumulative {
            replaceable = page.len();
        }
        if block.kind != CertificateKind::Covered {
            checkable = page.len() + 1;
        }
        page.push(block);
    }
    page.truncate(checkable);
    page
}
