//! Looks behind a faulting write that servers let go ahead.
//!
//! A replay ends at its first faulting write, because what follows may be the write's own doing. But once operators
//! have lifted that write's signature, servers go on, and so must a replay, or the write would hide every later bug.

use std::io;
use std::sync::Arc;

use cordon_native::{BugName, Class, Fault};

use super::snapshot::Outcome;
use super::watch::{Passes, Stop};
use crate::Bundle;

/// A write that reaches no farther than this outside its object changes no other.
const SHORT_WRITE_BYTES: u64 = 8;

/// Says whether the log lets servers go on after a fault with this name.
pub type Lifts = Arc<dyn Fn(BugName) -> bool + Send + Sync>;

/// Whether the program can go on after the fault.
fn is_survivable(fault: &Fault) -> bool {
    matches!(fault.name.class, Class::Bounds | Class::Freed | Class::Stale | Class::Overlap)
}

/// Whether the fault is a write that may have changed another object. Which one depends on the layout of memory.
pub fn may_damage(fault: &Fault) -> bool {
    fault.write && fault.extent > SHORT_WRITE_BYTES
}

/// Plays an input. If a lifted write ends it, this plays it again past such writes, and returns that replay if it
/// finds another bug.
pub fn play_past(
    bundle: &Arc<Bundle>,
    lifts: Option<&Lifts>,
    play: impl Fn(Option<Passes>) -> io::Result<Outcome>,
) -> io::Result<Outcome> {
    let plain = play(None)?;
    let last = plain.heard.faults.last().filter(|_| matches!(plain.stop, Some(Stop::Faulted)));
    let stops_at_lifted =
        |lifts: &&Lifts| last.is_some_and(|it| is_survivable(it) && lifts(it.name));
    let Some(is_lifted) = lifts.filter(stops_at_lifted) else { return Ok(plain) };

    let (build, lifts) = (bundle.clone(), is_lifted.clone());
    let passes = move |it: &Fault| it.far || it.is_read() || build.tolerates(it) || lifts(it.name);
    let further = play(Some(Arc::new(passes)))?;
    let faults = further.heard.faults.iter().filter(|it| !bundle.tolerates(it));
    let (lifted, others): (Vec<&Fault>, Vec<_>) = faults.partition(|it| is_lifted(it.name));
    // A crash after such damage is a guess.
    let is_undamaged = !lifted.into_iter().any(may_damage);
    let has_bug = others.iter().any(|it| !it.far && (is_undamaged || is_survivable(it)));
    let guesses = others.iter().filter(|it| !is_undamaged && !is_survivable(it)).map(|it| it.name);
    let doubtful = guesses.chain(further.doubtful.iter().copied()).collect();
    Ok(if has_bug { Outcome { doubtful, ..further } } else { plain })
}
