//! Turns what the supervisor saw of a replay into its verdict. Only this file can call a replay finished.

use cordon_native::{Abstention, Fault, SiteKey, Verdict};

use super::snapshot::Outcome;
use super::watch::Stop;
use crate::Bundle;

/// Shows that a replay took all its input and came to rest, and that nothing in it was made up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finished(());

/// How far a replay got, and so what the absence of a fault from it means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// The input trips only the faults that the replay found.
    Finished(Finished),
    /// The replay stopped at a fault that could not go ahead. Other bugs may lie behind that.
    AtFault,
    /// The faults that the replay found are real, but it shows the absence of none.
    Unfinished(Abstention),
}

impl Default for End {
    fn default() -> Self {
        Self::Unfinished(Abstention::Inconclusive)
    }
}

impl End {
    pub fn unfinished(self) -> Option<Abstention> {
        if let Self::Unfinished(why) = self { Some(why) } else { None }
    }

    /// The end of two replays that stand for one input, which is that of the one that shows less.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Unfinished(_), _) | (_, Self::Finished(_)) => self,
            _ => other,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Judged {
    pub verdict: Verdict,
    pub end: End,
}

impl Judged {
    pub fn abstained(why: Abstention) -> Self {
        Self::new(Vec::new(), End::Unfinished(why))
    }

    pub(super) fn new(faults: Vec<Fault>, end: End) -> Self {
        let verdict = match end {
            _ if faults.iter().any(|fault| !fault.far) => Verdict::Faulted(faults),
            // Far accesses alone are as good as clean to most callers, so the replay must have finished.
            End::Finished(_) if !faults.is_empty() => Verdict::Faulted(faults),
            End::Finished(_) => Verdict::Clean,
            End::AtFault => return Self::abstained(Abstention::Inconclusive),
            End::Unfinished(why) => Verdict::Abstained(why),
        };
        Self { verdict, end }
    }
}

/// Returns whether the build has the site and the object that `fault` names.
pub fn is_known(bundle: &Bundle, fault: &Fault) -> bool {
    let has = |key| bundle.sites().get(key).is_some();
    has(fault.name.site) && (fault.name.object == SiteKey::NONE || has(fault.name.object))
}

pub fn judge(bundle: &Bundle, outcome: &Outcome) -> Judged {
    let Outcome { stop, heard, .. } = outcome;
    if heard.garbled || !heard.faults.iter().all(|fault| is_known(bundle, fault)) {
        return Judged::abstained(Abstention::Inconclusive);
    }
    let faults = heard.faults.iter().copied().filter(|it| !bundle.tolerates(it));
    let (doubtful, faults): (Vec<_>, Vec<_>) =
        faults.partition(|it| outcome.doubtful.contains(&it.name));
    let is_faithful = !outcome.called_for_help
        && !outcome.needs_missing_file
        && heard.refused.is_none()
        && outcome.outlook.handshakes.are_faithful()
        && doubtful.is_empty();
    let end = match stop {
        None if is_faithful => End::Finished(Finished(())),
        Some(Stop::Faulted) if doubtful.is_empty() => End::AtFault,
        Some(Stop::OverBudget) => End::Unfinished(Abstention::OverBudget),
        Some(Stop::Failed(_)) => End::Unfinished(Abstention::Unavailable),
        None | Some(Stop::Faulted | Stop::Ended | Stop::Hung) => {
            End::Unfinished(Abstention::Inconclusive)
        }
    };
    Judged::new(faults, end)
}
