//! The replays of a bundle that has a harness.

use cordon_native::{Abstention, Fault, Verdict};

use super::{
    BENIGN_PROCESSOR, Mode, Outcome, Request, Sandbox, Snapshot, Stop, is_known, lesson, verdict,
};
use crate::{Bundle, Error, evidence};

/// What a harness did with one request.
pub struct Called {
    pub verdict: Verdict,
    pub tolerated: Vec<Fault>,
    /// Whether it might have done something else on another date.
    pub depends_on_date: bool,
    /// Whether the same is true of its start-up.
    pub start_up_depends_on_date: bool,
    /// Why it stopped, unless it returned, ended the program, or tripped a fault that cannot go ahead.
    pub unfinished: Option<Abstention>,
    /// Set by a caller whose further replay of the request was unfinished.
    pub may_hide_more: bool,
    /// A hash of the numbers that decided what it did, if it ran to its end.
    pub trace: Option<u64>,
    /// How many bytes it then had read outside its objects. Without a guess, the count stops at 1.
    pub unknown_bytes: u16,
}

impl Sandbox {
    /// Replays a request in a fresh fork.
    pub fn call(&self, mut request: Request) -> Result<Called, Error> {
        request
            .wanted
            .take_if(|name| self.bundle().tolerated().iter().any(|it| it.0.name.site == name.site));
        self.0.with_snapshot(|snapshot| {
            Ok(Called::new(self.bundle(), snapshot, &snapshot.request(request)?))
        })
    }

    /// Like [`Sandbox::call`], but many times quicker for a clean request. A fork that has run earlier
    /// inputs may call it clean, so this is not for evidence.
    pub fn screen(&self, request: Request) -> Result<Called, Error> {
        self.0.with_snapshot(|snapshot| {
            let outcome = match snapshot.screen(request) {
                Ok(read_clock) => Outcome::returned(read_clock),
                Err(stop @ Some(Stop::OverBudget)) => Outcome { stop, ..Outcome::default() },
                Err(_) => snapshot.request(request)?,
            };
            Ok(Called::new(self.bundle(), snapshot, &outcome))
        })
    }

    /// Like [`Sandbox::call`], in a program that has started on this date. This costs a start-up.
    pub fn call_after_start_up(
        &self,
        date: u64,
        requests: &[Request],
    ) -> Result<Vec<Called>, Error> {
        let snapshot = Snapshot::start(self.bundle(), &self.0.cache, &[], false, Some(date))?;
        let names = self.0.state().names.clone();
        snapshot.arm(&names)?;
        let call = |request: &Request| {
            Ok(Called::new(self.bundle(), &snapshot, &snapshot.request(*request)?))
        };
        requests.iter().map(call).collect()
    }

    /// Whether a name that was given to [`Sandbox::arm`] covers this fault.
    pub fn is_armed_for(&self, fault: &Fault) -> bool {
        self.0.state().names.iter().any(|name| name.covers(fault.name))
    }

    /// Returns whether start-up and the benign requests trip every fault that the bundle tolerates.
    pub fn earns_its_tolerance(&self) -> Result<bool, Error> {
        let bundle = self.bundle();
        let names: Vec<_> = bundle.tolerated().iter().map(|it| it.0.name).collect();
        let snapshot = Snapshot::start(bundle, &self.0.cache, &names, true, None)?;
        let mut tripped = snapshot.start_up_faults.clone();
        for (bytes, date) in
            bundle.benign().into_iter().filter(|_| !names.is_empty()).map(evidence::split)
        {
            for mode in [Mode::Plain, Mode::Spaced] {
                let request = Request::new(bytes, date, BENIGN_PROCESSOR, mode);
                tripped.extend(snapshot.request(request)?.heard.faults);
            }
        }
        let lessons: Vec<_> = tripped.iter().map(lesson).collect();
        Ok(bundle.tolerated().iter().all(|claimed| lessons.iter().any(|it| it.excuses(&claimed.0))))
    }
}

impl Called {
    fn new(bundle: &Bundle, snapshot: &Snapshot, outcome: &Outcome) -> Self {
        let is_tolerated = |fault: &&Fault| is_known(bundle, fault) && bundle.tolerates(fault);
        let verdict = verdict(bundle, outcome);
        Self {
            unfinished: match (&verdict, &outcome.stop) {
                (Verdict::Abstained(why), _) => Some(*why),
                (_, None | Some(Stop::Faulted)) => None,
                (_, Some(Stop::OverBudget)) => Some(Abstention::OverBudget),
                (_, Some(_)) => Some(Abstention::Inconclusive),
            },
            verdict,
            tolerated: outcome.heard.faults.iter().filter(is_tolerated).copied().collect(),
            may_hide_more: false,
            trace: outcome.heard.answer.map(|answer| answer.trace),
            unknown_bytes: outcome.heard.answer.map_or(0, |answer| answer.unknown_bytes),
            depends_on_date: outcome.clock_moved,
            start_up_depends_on_date: snapshot.uptime_ns > 0,
        }
    }
}
