//! The trial of a harness, which also sets its budget.

use std::path::Path;
use std::time::Duration;

use super::{Lessons, NO_BENIGN, files_in, needs, read_sample, teacher};
use crate::build::config::Config;
use crate::sandbox::{BENIGN_PROCESSOR, Mode, Outcome, Request, Snapshot, Stop, Unknown};
use crate::{Bundle, Error, evidence};

/// A harness's budget is multiplied by [`BUDGET_HEADROOM`] as often as this must be to fit its slowest benign
/// request. The steps are coarse so that two builds nearly always agree.
const QUICK_BENIGN: Duration = Duration::from_millis(25);
const BUDGET_HEADROOM: u32 = 4;

impl Lessons {
    /// Some request must return, because a harness that always exits early would make every one look clean.
    pub(super) fn gather_from_harness(
        bundle: &mut Bundle,
        snapshot: &Snapshot,
        folder: &Path,
        config: &Config,
    ) -> Result<Self, Error> {
        if let Some(call) = snapshot.refused {
            return Err(Error::StartUp(format!(
                "it {}. Leave that out of the harness, or define a stand-in",
                needs(call)
            )));
        }
        let mut lessons = Self::default();
        lessons.learn("start-up", &snapshot.start_up_faults);
        lessons.warnings.extend(check_paths(snapshot, config)?);
        let benign = folder.join("benign");
        let paths = files_in(&benign).map_err(Error::file(&benign))?;
        let (mut samples, mut any_returns, mut slowest) = (Vec::new(), false, QUICK_BENIGN);
        for path in &paths {
            let sample = read_sample(path, bundle.max_request_bytes())?;
            let (bytes, date) = evidence::split(&sample);
            let outcome = loop {
                let outcome = snapshot.request(Request::new(bytes, date, slowest, Mode::Plain))?;
                if !matches!(outcome.stop, Some(Stop::OverBudget)) || slowest >= BENIGN_PROCESSOR {
                    break outcome;
                }
                slowest *= BUDGET_HEADROOM;
            };
            any_returns |= outcome.has_returned();
            let uses_several =
                |it: &Outcome| it.heard.answer.is_some_and(|it| it.unknown == Unknown::Several);
            let followed = Request {
                follows: true,
                ..Request::new(bytes, date, BENIGN_PROCESSOR, Mode::Plain)
            };
            if uses_several(&outcome) && uses_several(&snapshot.request(followed)?) {
                lessons.warn_unchecked(path, "it uses several bytes from outside its objects");
            }
            lessons.learn_from_benign(bundle, path, outcome)?;
            let spaced = Request::new(bytes, date, BENIGN_PROCESSOR, Mode::Spaced);
            lessons.learn(&teacher(path), &snapshot.request(spaced)?.heard.faults);
            samples.push(sample);
        }
        if let Some(path) = paths.first().filter(|_| !any_returns) {
            let unchecked = lessons.warnings.iter().find(|it| it.starts_with(&teacher(path)));
            let problem = format!(
                "no benign request returns from the harness, so the guard would see no fault. {}",
                unchecked.map_or("This one exits or aborts", String::as_str)
            );
            return Err(Error::service(path, problem));
        }
        if let Some(harness) = bundle.manifest.harness.as_mut().filter(|_| config.budget.is_none())
        {
            let factor = (slowest.as_millis() / QUICK_BENIGN.as_millis()) as u32;
            (harness.budget, harness.budget_per_byte) =
                (harness.budget * factor, harness.budget_per_byte * factor);
        }
        bundle.benign = postcard::to_stdvec(&samples).map_err(std::io::Error::other)?.into();
        lessons.warnings.extend(paths.is_empty().then(|| NO_BENIGN.into()));
        Ok(lessons)
    }
}

/// Returns a warning if a harness's start-up looked for a file that it was not given. With `unlisted`, that is an error.
fn check_paths(snapshot: &Snapshot, config: &Config) -> Result<Option<String>, Error> {
    let is_unlisted = |path: &&String| {
        config
            .unlisted
            .iter()
            .flatten()
            .any(|it| Path::new(path).starts_with(Path::new("/").join(it)))
    };
    let paths = snapshot.unknown_paths.iter().filter(|path| !is_unlisted(path));
    let paths = Vec::from_iter(paths.map(|path| path.escape_debug().to_string()));
    if paths.is_empty() {
        return Ok(None);
    }
    let problem = format!(
        "looks for {}, which is not in `files`, and finds nothing. If a server has it, a legitimate request \
         could get a signature. Add it to `files`, or to `unlisted` if the program does as well without it",
        paths.join(" and ")
    );
    match config.unlisted {
        Some(_) => Err(Error::StartUp(format!("it {problem}"))),
        None => Ok(Some(format!("start-up {problem}"))),
    }
}
