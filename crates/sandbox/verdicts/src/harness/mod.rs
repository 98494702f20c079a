//! A build of a libFuzzer harness, in the terms that the guard and the protocol use.
//!
//! Its evidence is the request itself, perhaps with a date: see `cordon_replay::evidence`.

mod guesses;

use std::ops::Deref;
use std::sync::OnceLock;

use cordon_native::{Abstention, BugName, Class, Fault as NativeFault, Tolerated, Verdict};
use cordon_replay::{Called, End, FIXED_DATE, Judged, Mode, Request, Unknown, evidence};

use crate::program::{fits, present};
use crate::server::{Role, Server, describe, faults, outcome};
use crate::{BugId, Error, Fault, Outcome, REQUEST_BYTES_MAX};

pub(crate) struct Harness {
    pub server: Server,
    pub settings: cordon_replay::Harness,
    benign_uses_unknowns: OnceLock<bool>,
}

/// A harness is packed, loaded and described as a server is.
impl Deref for Harness {
    type Target = Server;

    fn deref(&self) -> &Server {
        &self.server
    }
}

impl Harness {
    pub fn new(server: Server, settings: cordon_replay::Harness) -> Self {
        Self { server, settings, benign_uses_unknowns: OnceLock::new() }
    }

    /// Confirms that start-up and the benign requests trip every fault that the build tolerates.
    pub fn check_tolerance(&self) -> Result<(), Error> {
        match self.sandbox().earns_its_tolerance()? {
            true => Ok(()),
            false => Err(Error::Tolerance(self.name().into())),
        }
    }

    pub fn tolerated_request(&self) -> Result<Option<(BugId, &[u8])>, Error> {
        let bundle = self.sandbox().bundle();
        for sample in bundle.benign().into_iter().filter(|_| !bundle.tolerated().is_empty()) {
            if let Some(fault) = self.replay(sample, Role::Member)?.tolerated.first() {
                return Ok(Some((fault.name.id(), sample)));
            }
        }
        Ok(None)
    }

    pub fn check_size(&self, input: &[u8]) -> Result<(), Error> {
        fits(evidence::split(input).0.len(), self.max_request_bytes())
    }

    pub fn run(&self, input: &[u8]) -> Result<Outcome, Error> {
        self.check_size(input)?;
        Ok(self.outcome(&self.replay(input, Role::Member)?))
    }

    pub fn proves(&self, input: &[u8], bug: BugId) -> Result<bool, Error> {
        self.finds(input, bug, Role::Witness)
    }

    pub fn finds(&self, input: &[u8], bug: BugId, role: Role) -> Result<bool, Error> {
        self.check_size(input)?;
        let Some(name) = BugName::from_id(bug) else { return Ok(false) };
        let called = self.seek(input, role, Some(name))?;
        let end = if called.may_hide_more {
            called.end.and(End::Unfinished(Abstention::OverBudget))
        } else {
            called.end
        };
        let is_claimed = |fault: &NativeFault| fault.name == name;
        self.weigh_claim(is_claimed, &called.verdict, end, || self.past_writes(input, role, name))
    }

    pub fn backs(&self, input: &[u8], bug: BugId) -> Result<bool, Error> {
        self.finds(input, bug, Role::Member)
    }

    /// Seeks a fault in some evidence, with every faulting write going ahead.
    fn past_writes(&self, input: &[u8], role: Role, name: BugName) -> Result<Judged, Error> {
        let (bytes, date) = evidence::split(input);
        let request = Request {
            mode: Mode::PastWrites,
            wanted: Some(name),
            ..self.request(bytes, date, role)
        };
        self.call_with_guesses(request).map(|Called { verdict, end, .. }| Judged { verdict, end })
    }

    pub fn detect_request(&self, request: &[u8]) -> Result<Outcome, Error> {
        fits(request.len(), self.max_request_bytes())?;
        let (mut outcome, verdict) = self.as_evidence(request, present())?;
        outcome.drop_redundant_bugs(faults(&verdict, false).map(|fault| fault.name));
        Ok(outcome)
    }

    /// A file may hold a request, or evidence with a header.
    pub fn detect(&self, input: &[u8]) -> Result<Outcome, Error> {
        match self.detect_request(input) {
            Ok(outcome) if !outcome.bugs.is_empty() => Ok(outcome),
            Ok(_) | Err(Error::TooLarge { .. }) if evidence::has_header(input) => self.run(input),
            other => other,
        }
    }

    /// What other hosts would find in a request that came at `date`. It is dated only if it needs to be.
    fn as_evidence(&self, request: &[u8], date: u64) -> Result<(Outcome, Verdict), Error> {
        let called = self.replay(&evidence::dated(request, FIXED_DATE), Role::Witness)?;
        let fixed = Outcome { date: evidence::escaping_date(request), ..self.outcome(&called) };
        if !called.depends_on_date
            || !(fixed.bugs.is_empty() || evidence::has_room_for_date(request))
        {
            return Ok((fixed, called.verdict));
        }
        let again = self.replay(&evidence::dated(request, date), Role::Witness)?;
        let dated = Outcome { date: Some(date), ..self.outcome(&again) };
        Ok(if fixed.covers(&dated) { (fixed, called.verdict) } else { (dated, again.verdict) })
    }

    pub fn screen(&self, bytes: &[u8]) -> Result<Outcome, Error> {
        let date = present();
        fits(bytes.len(), REQUEST_BYTES_MAX)?;
        let request =
            Request { mode: Mode::NamedSpaced, ..self.request(bytes, date, Role::Witness) };
        let mut called = self.sandbox().screen(request)?;
        // Such a program sees years pass between its start-up and the request, which can hide a fault.
        let leaps = called.depends_on_date && called.start_up_depends_on_date;
        if leaps && called.verdict == Verdict::Clean {
            called = self.sandbox().screen(Request { date: FIXED_DATE, ..request })?;
        }
        let mut seen = self.outcome(&called);
        if seen.bugs.is_empty() {
            seen.depends_on_guess = match called.unknown {
                Unknown::Unused => false,
                Unknown::Several if called.follows_unknowns => true,
                _ => !self.sandbox().is_clean_for_every_guess(request)?,
            };
            return Ok(seen);
        }
        // The guard neither reports nor guesses about a request whose faults all have signatures.
        let is_decided = faults(&called.verdict, false).all(|it| self.sandbox().is_armed_for(it));
        if !is_decided && called.unknown != Unknown::Unused {
            let processor = request.processor / guesses::GUESSES.len() as u32;
            seen.guesses.extend(self.guessed_bugs(Request { processor, ..request })?);
            seen.guesses.retain(|bug| !seen.bugs.contains(bug));
        }
        if !is_decided {
            self.keep_proven(&mut seen.reportable, request, &called)?;
        }
        if is_decided && called.depends_on_date {
            let undated = self.sandbox().screen(Request { date: FIXED_DATE, ..request })?;
            called.depends_on_date = undated.verdict != called.verdict;
        }
        let may_lack_file = called.start_up_missed_files && guesses::crash_of(&called).is_some();
        let is_evidence = called.ran_plainly && called.doubted.is_empty() && !may_lack_file;
        // Such a request may be legitimate, so a signature blocks it only for a fault that could have earned one.
        let all_doubted =
            faults(&called.verdict, false).all(|it| called.doubted.contains(&it.name));
        let may_be_clean = called.depends_on_date || all_doubted;
        if !may_be_clean && (is_decided || is_evidence || seen.reportable.is_empty()) {
            return Ok(Outcome { date: evidence::escaping_date(bytes), ..seen });
        }
        // Other hosts would take this one for a liar, if it reported a fault that they do not find.
        let (mut agreed, _) = self.as_evidence(bytes, date)?;
        if all_doubted && self.needs_proof_to_block(&called)? {
            self.keep_proven(&mut agreed.bugs, request, &called)?;
            agreed.faults.retain(|it| agreed.bugs.contains(&it.bug));
        }
        seen.reportable.retain(|bug| agreed.bugs.contains(bug));
        if may_be_clean {
            // A fault that only the leap, or the bytes beside an object, bring about may not occur on a server.
            let may_differ = leaps || !called.doubted.is_empty();
            let doubtful =
                seen.faults.iter().filter(|it| may_differ && !agreed.faults.contains(it));
            seen.doubtful = doubtful.copied().collect();
            seen.has_guessed_fault = all_doubted && !seen.doubtful.is_empty();
            (seen.bugs, seen.faults) = (agreed.bugs, agreed.faults);
            // The replay that gives the faults also says whether any may lie behind them.
            seen.end = if seen.is_unfinished() { seen.end } else { agreed.end };
        }
        Ok(Outcome { date: agreed.date, ..seen })
    }

    pub fn explain(&self, input: &[u8]) -> Result<Vec<Fault>, Error> {
        let Called { verdict, tolerated, .. } = self.replay(input, Role::Member)?;
        let tolerated = tolerated.iter().map(|it| Fault { tolerated: true, ..self.for_people(it) });
        Ok(tolerated.chain(faults(&verdict, false).map(|fault| self.for_people(fault))).collect())
    }

    pub fn fault(&self, input: &[u8], bug: BugId) -> Option<Fault> {
        let name = BugName::from_id(bug)?;
        let called = self.seek(input, Role::Member, Some(name)).ok()?;
        self.fault_in(&called.verdict, bug).or_else(|| {
            let further =
                (called.end == End::AtFault).then(|| self.past_writes(input, Role::Member, name));
            self.fault_in(&further?.ok()?.verdict, bug)
        })
    }

    pub fn why_unfinished(&self, input: &[u8]) -> Result<String, Error> {
        let why = self.replay(input, Role::Witness)?.end.unfinished();
        Ok(describe(why.unwrap_or(Abstention::OverBudget)).into())
    }

    fn request<'a>(&self, bytes: &'a [u8], date: u64, role: Role) -> Request<'a> {
        let processor = role.budget(self.settings.budget_for(bytes.len()));
        Request::new(bytes, date, processor, Mode::Plain)
    }

    fn outcome(&self, called: &Called) -> Outcome {
        let judged = Judged { verdict: called.verdict.clone(), end: called.end };
        let mut outcome = outcome(&judged, self.settings.short_read_bytes);
        // A read through a wild pointer can only be the last fault.
        let last = faults(&called.verdict, false).last();
        if last.is_some_and(|it| it.name.class == Class::Wild && !it.write)
            && self.settings.short_read_bytes.is_none()
        {
            outcome.reportable.pop();
        }
        outcome
    }

    fn replay(&self, input: &[u8], role: Role) -> Result<Called, Error> {
        self.seek(input, role, None)
    }

    /// Replays some evidence. If that shows no fault, or not the one `wanted`, it tries again with the heap spaced out.
    fn seek(&self, input: &[u8], role: Role, wanted: Option<BugName>) -> Result<Called, Error> {
        let (bytes, date) = evidence::split(input);
        let has_one = |called: &Called| {
            faults(&called.verdict, false).any(|it| wanted.is_none_or(|name| name == it.name))
        };
        let request = Request { wanted, ..self.request(bytes, date, role) };
        let plain = self.call_with_guesses(request)?;
        if has_one(&plain) || plain.end.unfinished() == Some(Abstention::OverBudget) {
            return Ok(plain);
        }
        let spaced = self.call_with_guesses(Request { mode: Mode::Spaced, ..request })?;
        Ok(if has_one(&spaced) {
            spaced
        } else {
            Called { may_hide_more: spaced.end.unfinished().is_some(), ..plain }
        })
    }

    /// A liar may choose the date, so a fault that needs the date counts only if a
    /// program that started then has it too, and the benign requests do not trip it then.
    fn call(&self, request: Request) -> Result<Called, Error> {
        let date = request.date;
        let mut called = self.sandbox().call(request)?;
        if request.guess.is_some() && called.start_up_has_unknown {
            called = self.sandbox().call_after_start_up(&[request])?.pop().unwrap_or(called);
        }
        if date == FIXED_DATE
            || !called.depends_on_date
            || !matches!(called.verdict, Verdict::Faulted(_))
        {
            return Ok(called);
        }
        let undated = self.sandbox().call(Request { date: FIXED_DATE, ..request })?.verdict;
        let needs_date =
            |fault: &NativeFault| !faults(&undated, false).any(|it| it.name.covers(fault.name));
        if !faults(&called.verdict, false).any(needs_date) {
            return Ok(called);
        }
        let samples = self.sandbox().bundle().benign().into_iter().map(|it| evidence::split(it).0);
        let benign = samples
            .map(|it| Request { mode: Mode::PastWrites, ..self.request(it, date, Role::Member) });
        let requests: Vec<_> = benign.chain([request]).collect();
        let mut calls = match called.start_up_depends_on_date {
            true => self.sandbox().call_after_start_up(&requests)?,
            false => {
                requests.iter().map(|it| self.sandbox().call(*it)).collect::<Result<_, _>>()?
            }
        };
        called = calls.pop().unwrap_or(called);

        excuse(&mut called, |fault| {
            let mut harmless = calls.iter().flat_map(|call| faults(&call.verdict, false));
            harmless.any(|it| Tolerated(*it).excuses(fault)) && needs_date(fault)
        });
        Ok(called)
    }
}

/// Treats some of a request's faults as tolerated.
fn excuse(called: &mut Called, is_excused: impl Fn(&NativeFault) -> bool) {
    if let Verdict::Faulted(found) = &mut called.verdict {
        called.tolerated.extend(found.extract_if(.., |fault| is_excused(fault)));
        if found.is_empty() {
            called.verdict = called.end.unfinished().map_or(Verdict::Clean, Verdict::Abstained);
        }
    }
}
