//! Finds the calls that lead to a fault, for people to read. No verdict rests on them.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cordon_native::link::{CRASH_FRAMES_MAX, Frame};
use cordon_native::{BugName, SiteKey, Transcript};

use super::{Conditions, Ending, Sandbox};
use crate::SiteTable;

/// The calls of the runtime come before those of the server.
const CALLS_MAX: usize = 2 * CRASH_FRAMES_MAX + 12;
const STACKS_MAX: usize = 64;

/// Each call is the path of a program or library, and an address in it.
type Calls = Vec<(String, u64)>;

/// What a replay has said of its calls. It lists them before each fault.
#[derive(Default)]
pub struct Stacks {
    latest: Calls,
    of_faults: Vec<(BugName, Calls)>,
}

impl Stacks {
    pub fn add_call(&mut self, path: String, address: u64) {
        self.latest.extend((self.latest.len() < CALLS_MAX).then_some((path, address)));
    }

    pub fn add_fault(&mut self, name: BugName) {
        let calls = std::mem::take(&mut self.latest);
        let is_new = !calls.is_empty() && self.of_faults.iter().all(|it| it.0 != name);
        self.of_faults
            .extend((is_new && self.of_faults.len() < STACKS_MAX).then_some((name, calls)));
    }
}

impl Sandbox {
    /// The calls at the first fault that `name` covers, from the innermost on. This starts another copy of the server.
    pub fn stack_of(
        &self,
        transcript: &Transcript,
        cpu: Duration,
        name: BugName,
    ) -> Option<Vec<Frame>> {
        let shared = &self.of_program(transcript)?.0;
        let snapshot = shared.start(&[name], false, Some(Conditions::Tracing)).ok()?;
        let passes = Arc::new(move |it: &cordon_native::Fault| !name.covers(it.name));
        let outcome = snapshot.replay_with(transcript, Ending::Usual, cpu, Some(passes), &[], None);
        let stacks = outcome.ok()?.heard.stacks.of_faults;
        let (fault, calls) = stacks.into_iter().find(|it| name.covers(it.0))?;
        let entries = &self.bundle().manifest.launch.entries;
        let frame = |(path, address): (String, u64)| {
            // A replay may name any path, and the loader keeps a relative one as it was given.
            let end = Path::new(path.trim_start_matches("./"));
            let mut files = entries.iter().filter(|it| it.size.is_some()).map(|it| &it.path);
            let path = files.find(|it| Path::new(it).ends_with(end))?;
            let file = std::fs::File::open(snapshot.root().join(&path[1..])).ok();
            Some(Frame::in_file(file, path.as_ref(), address))
        };
        let frames = Vec::from_iter(calls.into_iter().map_while(frame));
        let own = &frames[runtimes_frames(&frames, self.bundle().sites(), fault.site)..];
        // A function calls its checked copy, which has its name. In a recursion, the address would recur too.
        let is_original = |nth: usize| {
            let (it, inner) = (&own[nth], nth.checked_sub(1).map(|at| &own[at].function));
            it.function.is_some()
                && inner == Some(&it.function)
                && own.iter().filter(|other| *other == it).count() == 1
        };
        let kept = (0..own.len()).filter(|nth| !is_original(*nth));
        Some(kept.take(CRASH_FRAMES_MAX).map(|nth| own[nth].clone()).collect())
    }
}

/// How many frames the check itself has added. The runtime is C with no sites, and the site's own function may have been inlined.
fn runtimes_frames(frames: &[Frame], sites: &SiteTable, site: SiteKey) -> usize {
    let functions = BTreeSet::from_iter(sites.iter().map(|it| it.1.function));
    let binary = sites.binary_of(site).map(|it| it.name);
    let may_be_own = |it: &Frame| {
        binary.as_ref().map_or(it.file != "replay.so", |name| *name == it.file)
            && it
                .function
                .as_deref()
                .is_none_or(|it| it.starts_with("_Z") || functions.contains(it))
    };
    frames.iter().position(may_be_own).unwrap_or(0)
}
