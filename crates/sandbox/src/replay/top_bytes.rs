//! Compares the two replays of a request that reads a pointer's top bytes from memory. See
//! `runtime/checks/top_bytes.h`.
//!
//! Neither is quite a server's. The first reads bytes that no server has. The second reads zeros, but
//! loses a pointer that the program takes apart and puts together again by arithmetic.

use super::instance::Run;
use super::termination::{Cause, Termination};
use super::violation::{Progress, Violation};

/// Returns `first` with only the violations that `zeroed` has too. It is unfinished unless they agree.
pub fn agreed(mut first: Run, zeroed: &Run) -> Run {
    let key = |it: &Violation| (it.place, it.label, it.responsible, it.accessor);
    let mut agree = first.violations.len() == zeroed.violations.len();
    let mut left = std::mem::take(&mut first.violations).into_iter();
    for other in &zeroed.violations {
        // This fault may be the use of a lost pointer, and then nothing after it can be trusted.
        let Some(own) = left.find(|own| key(own) == key(other)) else {
            agree = false;
            break;
        };
        // The lesser extent may be tolerated, though the server's is not.
        agree &= own.extent >= other.extent;
        let (extent, progress) = (own.extent.min(other.extent), both(own.first, other.first));
        first.violations.push(Violation { extent, first: progress, ..own });
    }
    first.end = both(first.end, zeroed.end);
    first.checks_left = first.checks_left.min(zeroed.checks_left);
    if first.finished && !(agree && zeroed.finished) {
        first.finished = false;
        first.termination = Some(Termination::without_a_place(Cause::TopBytes));
    }
    first
}

/// Returns the first replay's progress, but counts what either replay has had to guess.
fn both(own: Progress, other: Progress) -> Progress {
    Progress {
        trace: own.trace,
        failed_checks: own.failed_checks.max(other.failed_checks),
        unknown_bytes: own.unknown_bytes.max(other.unknown_bytes),
        has_read_freed: own.has_read_freed || other.has_read_freed,
        has_reread: own.has_reread || other.has_reread,
    }
}
