//! Cuts an accepted input down to the `max_request_bytes`, or the budget, of a build other than the one that it came for.

use bytes::Bytes;
use cordon_ledger::BugId;
use cordon_replay::evidence::split;
use cordon_sandbox::{Outcome, Program};

use crate::guard::trim::shrink_to;
use crate::limits::{FITTING_CUTS_MAX, FITTING_PARTS_MAX};

pub(super) struct Cut {
    pub evidence: Bytes,
    /// The new bugs to submit for it.
    pub bugs: Vec<BugId>,
    /// Whether it has some of the whole input's new bugs, but not all.
    pub is_partial: bool,
}

/// Returns evidence that fits `program`, if it finds any, and `None` if a replay could not be run. Faulting reads count
/// only if the input was reported for some, which `has_reads` says, if the whole input makes them too, and if
/// `reported` keeps them.
pub(super) fn cut_to_fit(
    program: &Program,
    input: &Bytes,
    has_reads: bool,
    is_new: impl Fn(&BugId) -> bool,
    reported: impl Fn(&Bytes, Vec<BugId>) -> Option<Vec<BugId>>,
) -> Option<Option<Cut>> {
    let (request, size) = (input.slice_ref(split(input).0), program.max_request_bytes());
    let header = &input[..input.len() - request.len()];
    // The guard's replay is not bound by the limit, so it can tell what the whole input does on this build.
    let mut wanted = Vec::new();
    if !program.takes_transcripts() {
        let whole = program.screen(&request).ok()?;
        wanted = if has_reads { whole.bugs } else { whole.reportable };
        wanted.retain(&is_new);
    }
    let mut cuts = 0..FITTING_CUTS_MAX;
    let keeping = |bugs: &[BugId]| {
        shrink_to(request.clone(), size, size.div_ceil(16).max(1), |shorter| {
            cuts.next()?;
            trips_all(program, shorter, bugs)
        })
    };
    let (together, apart) = (wanted.chunks(usize::MAX), wanted.chunks(1));
    let shrunk = together.chain(apart.filter(|_| wanted.len() > 1)).map(keeping);
    for shorter in shrunk.filter(|it| it.len() <= size).chain(parts(&request, size)) {
        let evidence = Bytes::from([header, &shorter].concat());
        let Outcome { bugs: mut reads, reportable: mut bugs, .. } = program.run(&evidence).ok()?;
        reads.retain(|it| wanted.contains(it) && !bugs.contains(it));
        bugs.retain(&is_new);
        bugs.extend(reported(&evidence, reads)?);
        if !bugs.is_empty() {
            let kept = wanted.iter().filter(|it| bugs.contains(it)).count();
            return Some(Some(Cut {
                evidence,
                bugs,
                is_partial: (1..wanted.len()).contains(&kept),
            }));
        }
    }
    Some(None)
}

/// The shortest evidence that a bounded search finds for all these `bugs`, if that is shorter than `input`.
pub(super) fn shortest(program: &Program, input: &Bytes, bugs: &[BugId]) -> Option<Bytes> {
    if program.takes_transcripts() {
        return None;
    }
    let (request, mut cuts) = (input.slice_ref(split(input).0), 0..FITTING_CUTS_MAX);
    let header = &input[..input.len() - request.len()];
    let shorter = shrink_to(request.clone(), 1, 1, |shorter| {
        cuts.next()?;
        trips_all(program, shorter, bugs)
    });
    (shorter.len() < request.len()).then(|| [header, &shorter].concat().into())
}

fn trips_all(program: &Program, request: &[u8], bugs: &[BugId]) -> Option<bool> {
    let tripped = program.screen(request).ok()?.bugs;
    Some(bugs.iter().all(|it| tripped.contains(it)))
}

/// Both ends together, each end, and then some parts in between. These serve a build that ignores the whole
/// request because of its length, or takes too long over it.
fn parts(request: &Bytes, size: usize) -> impl Iterator<Item = Bytes> {
    let excess = request.len() - size;
    let ends = [&request[..size / 2], &request[size / 2 + excess..]].concat();
    let between = (0..excess).step_by(size.div_ceil(2).max(1)).skip(1).take(FITTING_PARTS_MAX);
    let starts = [0, excess].into_iter().chain(between);
    [ends.into()].into_iter().chain(starts.map(move |at| request.slice(at..at + size)))
}
