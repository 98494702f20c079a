//! A build of a real server, in the terms that the guard and the protocol use.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use cordon_native::{Abstention, BugName, Class, SiteKey, Transcript, Verdict};
use cordon_replay::{Bundle, End, Judged, Sandbox, may_damage};

use crate::outcome::{Tripped, distinct};
use crate::program::fits;
use crate::trusted_copy::{TrustedCopy, with_note};
use crate::{BugId, Error, Fault, Outcome, REQUEST_BYTES_MAX};

/// A member allows this many times as long, so that it finishes what f+1 witnesses have finished.
const MEMBER_BUDGET_FACTOR: f64 = 2.5;
/// Whose budget a replay has. A detector has a witness's, so that it reports only what they can check.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    Witness,
    Member,
}

impl Role {
    pub fn budget(self, of_witness: Duration) -> Duration {
        match self {
            Role::Witness => of_witness,
            Role::Member => of_witness.min(Duration::from_secs(3600)).mul_f64(MEMBER_BUDGET_FACTOR),
        }
    }
}

pub(crate) struct Server {
    digest: blake3::Hash,
    cached_files: Vec<PathBuf>,
    sandbox: Sandbox,
    code_cache: PathBuf,
    /// See [`Server::strictly`].
    strict: OnceLock<Sandbox>,
}

impl Server {
    pub fn load(module: &Path, code_cache: &Path) -> Result<Server, Error> {
        let bad = |cause| Error::BadBundle { path: module.into(), cause };
        let head = |file: &mut dyn Read| {
            let head = Bundle::read_head(file).map_err(Error::file(module))?;
            Ok(Bundle::head(head.into()).map_err(bad)?.into())
        };
        let whole = fs::File::open(module).map_err(Error::file(module))?;
        let copy = TrustedCopy::of_part(module, code_cache, "head", head)?;
        let (digest, cached_files) = (copy.digest(), with_note(copy.path().into()));
        let bundle = Bundle::open_on_disk(Bytes::from_owner(copy), whole)
            .inspect_err(|_| cached_files.iter().for_each(|path| _ = fs::remove_file(path)))
            .map_err(bad)?;
        let sandbox = Sandbox::new(Arc::new(bundle), code_cache);
        Ok(Server {
            digest,
            cached_files,
            sandbox,
            code_cache: code_cache.into(),
            strict: OnceLock::new(),
        })
    }

    pub fn sandbox(&self) -> &Sandbox {
        &self.sandbox
    }

    /// A second sandbox, which tolerates nothing and notices every jump. It is slow, and only an upgrade starts it.
    pub fn strictly(&self) -> Result<&Sandbox, Error> {
        if let Some(sandbox) = self.strict.get() {
            return Ok(sandbox);
        }
        let (bundle, names) = self.bundle().strict()?;
        let sandbox = Sandbox::new(Arc::new(bundle), &self.code_cache);
        sandbox.arm(&names);
        Ok(self.strict.get_or_init(|| sandbox))
    }

    fn bundle(&self) -> &Bundle {
        self.sandbox.bundle()
    }

    pub fn digest(&self) -> [u8; 32] {
        self.digest.into()
    }

    pub fn name(&self) -> &str {
        self.bundle().name()
    }

    pub fn max_request_bytes(&self) -> usize {
        self.bundle().max_request_bytes()
    }

    pub fn cached_files(&self) -> Vec<PathBuf> {
        self.cached_files.clone()
    }

    /// A bundle leaves out its benign samples, which may be recordings of real clients. So a member can
    /// only check that the server starts.
    pub fn check_tolerance(&self) -> Result<(), Error> {
        Ok(self.sandbox.start()?)
    }

    pub fn run(&self, evidence: &[u8]) -> Result<Outcome, Error> {
        Ok(servers_outcome(&self.replay_evidence(evidence, Role::Member)?))
    }

    pub fn detect_request(&self, request: &[u8]) -> Result<Outcome, Error> {
        fits(request.len(), self.max_request_bytes())?;
        self.replay_raw(request, Sandbox::replay_raw)
    }

    pub fn detect_file(&self, path: &Path, contents: &[u8]) -> Result<Outcome, Error> {
        if path.extension().is_none_or(|extension| extension != "transcript") {
            return self.detect_request(contents);
        }
        let transcript = Transcript::decode(Bytes::copy_from_slice(contents))
            .map_err(|problem| Error::Transcript { path: path.into(), problem })?;
        self.detect(&transcript)
    }

    pub fn screen(&self, request: &[u8]) -> Result<Outcome, Error> {
        fits(request.len(), REQUEST_BYTES_MAX)?;
        let mut outcome = self.replay_raw(request, Sandbox::screen_raw)?;
        outcome.is_partial = self.bundle().has_more_than_a_replay();
        // Servers clear unwritten bytes, and refuse no request for them.
        let blocks =
            |bug: &BugId| BugName::from_id(*bug).is_none_or(|it| it.class != Class::Unwritten);
        outcome.bugs.retain(blocks);
        outcome.reportable.retain(blocks);
        outcome.faults.retain(|it| blocks(&it.bug));
        Ok(outcome)
    }

    fn replay_raw(
        &self,
        request: &[u8],
        replay: fn(&Sandbox, &Bytes, Duration) -> (Transcript, Judged),
    ) -> Result<Outcome, Error> {
        let budget = self.budget(request.len(), Role::Witness);
        let (transcript, judged) = replay(&self.sandbox, &Bytes::copy_from_slice(request), budget);
        Ok(Outcome {
            transcript: Some(transcript.encode()),
            ..servers_outcome(&available(judged)?)
        })
    }

    fn detect(&self, transcript: &Transcript) -> Result<Outcome, Error> {
        let evidence = transcript.encode();
        let judged = self.replay(transcript, evidence.len(), Role::Witness)?;
        Ok(Outcome { transcript: Some(evidence), ..servers_outcome(&judged) })
    }

    pub fn proves(&self, evidence: &[u8], bug: BugId) -> Result<bool, Error> {
        self.finds(evidence, bug, Role::Witness)
    }

    /// Whether the evidence trips a fault with exactly this name. A name that only covered the fault
    /// could have any site or object as its other half.
    ///
    /// A short read does not count. Servers let it through and it shows them only zeros, so a signature for it would
    /// do nothing but drop the legitimate requests that make it.
    pub fn finds(&self, evidence: &[u8], bug: BugId, role: Role) -> Result<bool, Error> {
        self.trips(evidence, role, |fault| fault.name.id() == bug && !fault.is_short_read())
    }

    pub fn backs(&self, evidence: &[u8], bug: BugId) -> Result<bool, Error> {
        self.trips(evidence, Role::Member, |fault| fault.name.id() == bug)
    }

    fn trips(
        &self,
        evidence: &[u8],
        role: Role,
        is_claimed: impl Fn(&cordon_native::Fault) -> bool,
    ) -> Result<bool, Error> {
        // Evidence that is not a transcript trips nothing on any host.
        let Ok(transcript) = Transcript::decode(Bytes::copy_from_slice(evidence)) else {
            return Ok(false);
        };
        let budget = self.budget(evidence.len(), role);
        let judged = self.sandbox.judge_claim(&transcript, budget, &is_claimed);
        let Judged { verdict, end } = available(judged)?;
        self.weigh_claim(is_claimed, &verdict, end, || {
            Ok(self.sandbox.judge_past_writes(&transcript, budget))
        })
    }

    /// Says whether a replay shows the bug that `is_claimed`, or shows that the claim is false. `past_writes` repeats the replay with
    /// every faulting write going ahead.
    ///
    /// A host's own replay has passed the writes that its log lifts. It may yet learn of another lift, so a bug behind
    /// any other write gets neither a vote nor blame. A program with no log only checks what hosts have signed.
    pub fn weigh_claim(
        &self,
        is_claimed: impl Fn(&cordon_native::Fault) -> bool,
        verdict: &Verdict,
        end: End,
        past_writes: impl FnOnce() -> Result<Judged, Error>,
    ) -> Result<bool, Error> {
        let has_bug = |verdict: &Verdict| faults(verdict, false).any(&is_claimed);
        match end {
            _ if has_bug(verdict) => Ok(true),
            End::Finished(_) => Ok(false),
            End::Unfinished(why) => Err(Error::Abstained(describe(why))),
            End::AtFault => {
                let further = available(past_writes()?)?;
                match has_bug(&further.verdict) {
                    true if self.sandbox.follows_lifts() => Err(Error::BehindWrite),
                    is_found => Ok(is_found),
                }
            }
        }
    }

    /// The faults that a request may trip if its faulting writes go ahead, unless they cannot be listed.
    pub fn suspects(&self, request: &[u8]) -> Result<Option<BTreeSet<BugName>>, Error> {
        let budget = self.budget(request.len(), Role::Witness);
        let Judged { verdict, end } =
            available(self.sandbox.survey_raw(&Bytes::copy_from_slice(request), budget))?;
        let names = faults(&verdict, false).chain(faults(&verdict, true)).map(|it| it.name);
        let is_whole = end.unfinished().is_none() && !ends_by_damage(&verdict, end);
        Ok(is_whole.then(|| names.collect()))
    }

    pub fn explain(&self, evidence: &[u8]) -> Result<Vec<Fault>, Error> {
        let verdict = self.replay_evidence(evidence, Role::Member)?.verdict;
        Ok(faults(&verdict, false).map(|fault| self.for_people(fault)).collect())
    }

    pub fn fault(&self, evidence: &[u8], bug: BugId) -> Option<Fault> {
        let Judged { verdict, end } = self.replay_evidence(evidence, Role::Member).ok()?;
        self.fault_in(&verdict, bug).or_else(|| {
            let transcript = Transcript::decode(Bytes::copy_from_slice(evidence)).ok();
            let transcript = transcript.filter(|_| end == End::AtFault)?;
            let budget = self.budget(evidence.len(), Role::Member);
            self.fault_in(&self.sandbox.judge_past_writes(&transcript, budget).verdict, bug)
        })
    }

    pub fn stack(&self, evidence: &[u8], bug: BugId) -> Option<Vec<String>> {
        let transcript = Transcript::decode(Bytes::copy_from_slice(evidence)).ok()?;
        let budget = self.budget(evidence.len(), Role::Member);
        let frames = self.sandbox.stack_of(&transcript, budget, BugName::from_id(bug)?)?;
        Some(frames.iter().map(ToString::to_string).collect())
    }

    /// The first of a verdict's faults that a signature for `bug` blocks.
    pub fn fault_in(&self, verdict: &Verdict, bug: BugId) -> Option<Fault> {
        let name = BugName::from_id(bug)?;
        let mut faults = faults(verdict, false).chain(faults(verdict, true));
        Some(Fault { bug, ..self.for_people(faults.find(|fault| name.covers(fault.name))?) })
    }

    pub fn why_unfinished(&self, evidence: &[u8]) -> Result<String, Error> {
        let why = self.replay_evidence(evidence, Role::Witness)?.end.unfinished();
        Ok(describe(why.unwrap_or(Abstention::OverBudget)).into())
    }

    /// Evidence that is not a transcript cannot be replayed, so it shows nothing.
    fn replay_evidence(&self, evidence: &[u8], role: Role) -> Result<Judged, Error> {
        match Transcript::decode(Bytes::copy_from_slice(evidence)) {
            Ok(transcript) => self.replay(&transcript, evidence.len(), role),
            Err(_) => Ok(Judged::abstained(Abstention::Inconclusive)),
        }
    }

    fn replay(&self, transcript: &Transcript, bytes: usize, role: Role) -> Result<Judged, Error> {
        available(self.sandbox.judge(transcript, self.budget(bytes, role)))
    }

    fn budget(&self, bytes: usize, role: Role) -> Duration {
        role.budget(self.bundle().witness_budget(bytes))
    }

    pub fn for_people(&self, fault: &cordon_native::Fault) -> Fault {
        let (name, sites) = (fault.name, self.bundle().sites());
        let (site, object) = (sites.get(name.site), sites.get(name.object));
        let (site, object) = (site.as_ref(), object.as_ref());
        let variable = object.filter(|object| object.variable.is_some());
        let kind = match (name.class, variable) {
            (Class::Bounds, Some(it)) if it.function.is_empty() => "global-buffer-overflow",
            // AddressSanitizer has a harness's request on the heap.
            (Class::Bounds, Some(it)) if it.variable.as_deref() == Some("the request") => {
                "heap-buffer-overflow"
            }
            (Class::Bounds, Some(_)) => "stack-buffer-overflow",
            // The object is in code that this build lacks, such as another program's.
            (Class::Bounds, None) if object.is_none() && name.object != SiteKey::NONE => {
                "buffer-overflow"
            }
            (Class::Bounds, None) => "heap-buffer-overflow",
            (Class::Freed, _) => "heap-use-after-free",
            (Class::BadFree, _) => "bad-free",
            (Class::Overlap, _) => "memcpy-param-overlap",
            (Class::Stale, _) => "stack-use-after-scope",
            (Class::Wild, _) => "SEGV",
            (Class::Division, _) => "FPE",
            (Class::Abort, _) => "ABRT",
            (Class::Unwritten, _) => "use-of-uninitialized-value",
            (Class::StackOverflow, _) => "stack-overflow",
        };
        let block = || object.map(|origin| format!("a block from {origin}"));
        let binary = sites.binary_of(name.site);
        Fault {
            package: binary.as_ref().and_then(|it| it.package.clone()),
            binary: binary.map(|it| it.name),
            stack: Vec::new(),
            bug: name.id(),
            kind,
            write: fault.write,
            extent: fault.extent,
            function: site.map(|site| site.function.to_string()).unwrap_or_default(),
            file: site.map(|site| site.file.to_string()).unwrap_or_default(),
            line: site.map_or(0, |site| site.line),
            object: variable.map(ToString::to_string).or_else(block),
            tolerated: false,
        }
    }
}

/// A failure of this machine is an error, unless the replay had found a fault by then.
fn available(judged: Judged) -> Result<Judged, Error> {
    match judged.verdict {
        Verdict::Abstained(why @ Abstention::Unavailable) => Err(Error::engine(describe(why))),
        _ => Ok(judged),
    }
}

/// Whether a replay that went past writes ended at a crash that a server with another layout of memory may not have.
pub(crate) fn ends_by_damage(verdict: &Verdict, end: End) -> bool {
    let earlier = faults(verdict, false).count().saturating_sub(1);
    end == End::AtFault && faults(verdict, false).take(earlier).any(may_damage)
}

/// Returns the accesses that landed in another object if `far` is set, and otherwise the other faults.
pub(crate) fn faults(
    verdict: &Verdict,
    far: bool,
) -> impl Iterator<Item = &cordon_native::Fault> + Clone {
    let faults = match verdict {
        Verdict::Faulted(faults) => &faults[..],
        Verdict::Clean | Verdict::Abstained(_) => &[],
    };
    faults.iter().filter(move |fault| fault.far == far)
}

fn servers_outcome(judged: &Judged) -> Outcome {
    let names = |is_short| {
        let faults = faults(&judged.verdict, false).filter(|it| it.is_short_read() == is_short);
        BTreeSet::from_iter(faults.map(|it| it.name.id()))
    };
    Outcome { short_reads: Vec::from_iter(&names(true) - &names(false)), ..outcome(judged, None) }
}

/// A faulting read is reportable only if `short_read_bytes` is set, and it is not within that of its object.
pub(crate) fn outcome(Judged { verdict, end }: &Judged, short_read_bytes: Option<u64>) -> Outcome {
    let is_reportable = |fault: &&cordon_native::Fault| {
        let is_long = |max| fault.name.class != Class::Bounds || fault.extent > max;
        !fault.is_read() || short_read_bytes.is_some_and(is_long)
    };
    let (far, faults) = (faults(verdict, true), faults(verdict, false));
    Outcome {
        far: far.map(|fault| fault.name).collect(),
        bugs: distinct(faults.clone().map(|fault| fault.name.id())),
        faults: distinct(faults.clone().map(|fault| Tripped::new(fault.name))),
        reportable: faults.filter(is_reportable).map(|fault| fault.name.id()).collect(),
        end: *end,
        ..Outcome::default()
    }
}

pub(crate) fn describe(why: Abstention) -> &'static str {
    match why {
        Abstention::OverBudget => "the server used up the replay's processor time or memory",
        Abstention::Inconclusive => "the server ended or hung without a fault",
        Abstention::Unavailable => "the server could not be started and confined, or was killed",
    }
}
