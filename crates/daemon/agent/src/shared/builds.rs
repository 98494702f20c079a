//! A service's enrolled builds, and the detection on all of them of what was detected on one.
//!
//! An edit can give a bug another name. The servers of the other builds then need a signature of their own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_host::{Detection, Reply};
use cordon_ledger::{BugId, BuildId, Digest};
use cordon_native::BugName;
use cordon_sandbox::{Elsewhere, Program};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::guard::trim::trim;
use crate::limits::DETECTION_TIMEOUT;
use crate::shared::Agent;

/// The hash of the program that a server was started from.
pub(crate) type ProgramHash = [u8; 32];

pub(crate) struct Builds {
    /// The server's own build comes first, and then the others from the newest to the oldest.
    pub loaded: Vec<(BuildId, Arc<Program>)>,
    /// The newest of those that has the server's program.
    pub own: Option<BuildId>,
    pub lacks_some: bool,
}

async fn reply_in_time(reply: oneshot::Receiver<Reply>) -> Reply {
    timeout(DETECTION_TIMEOUT, reply).await.ok().and_then(Result::ok).unwrap_or(Reply::Busy)
}

impl Agent {
    /// The enrolled builds of `service`, for a `server` of it or for none.
    pub fn builds(&self, service: &str, server: Option<ProgramHash>) -> Builds {
        let services = self.guard.services();
        let load = |(id, build): (_, &cordon_ledger::Build)| {
            Some((id, self.programs.get(build.module.digest)?))
        };
        let mut loaded = Vec::from_iter(services.enrolled(service).filter_map(load));
        let lacks_some = loaded.len() < services.enrolled(service).count();
        loaded.retain(|it| !it.1.is_retired());
        let is_own =
            |it: &Program| it.native().is_some_and(|it| server == Some(it.bundle().program()));
        loaded.sort_by_key(|it| !is_own(&it.1));
        let own = loaded.first().filter(|it| is_own(&it.1)).map(|it| it.0);
        Builds { own, lacks_some, loaded }
    }

    /// Submits `detection`, and what its input trips on the service's other builds unless a signature covers
    /// that. The reply is `Busy` unless the host has accepted them all. See [`Agent::post_detection`].
    pub async fn submit_on_all_builds(
        self: &Arc<Self>,
        service: &str,
        detection: Detection,
        trimmed: Option<Bytes>,
        took: Duration,
    ) -> Reply {
        let reply = self.post_detection(detection.clone(), trimmed, took);
        match tokio::join!(reply_in_time(reply), self.submit_on_other_builds(service, detection)) {
            (reply, true) => reply,
            (_, false) => Reply::Busy,
        }
    }

    /// Submits a harness's `input`, which was on its way to the log, on the real server that has replaced the
    /// harness. Returns whether the host has saved the transcript, or need not.
    pub async fn detect_in_server(
        self: &Arc<Self>,
        module: Digest,
        input: Bytes,
        has_reads: bool,
    ) -> bool {
        let agent = self.clone();
        let replay = move || {
            let build = agent.guard.services().live().find(|it| it.1.module.digest == module)?.0;
            let program = agent.programs.get(module)?;
            let input = program.evidence_from_harness(&input).ok()?;
            let mut outcome = program.run(&input).ok()?;
            agent.guard.drop_covered(build, &mut outcome);
            outcome.bugs.retain(|bug| has_reads || outcome.reportable.contains(bug));
            Some(Detection { build, bugs: outcome.bugs, input, has_reads })
        };
        let replayed = async { self.detections.turn_for_other_builds().await?.run(replay).await? };
        let Some(found) = replayed.await else { return false };
        found.bugs.is_empty()
            || reply_in_time(self.post_detection(found, None, Duration::ZERO)).await != Reply::Busy
    }

    /// Returns false if this host was too busy, or lacks a build.
    async fn submit_on_other_builds(self: &Arc<Self>, service: &str, detection: Detection) -> bool {
        if self.guard.services().enrolled(service).all(|it| it.0 == detection.build) {
            return true;
        }
        let Some(turn) = self.detections.turn_for_other_builds().await else { return false };
        let (agent, service) = (self.clone(), service.to_owned());
        let replay = move || agent.replay_on_other_builds(&service, &detection);
        let Some((replies, mut is_done)) = turn.run(replay).await else { return false };
        for reply in replies {
            is_done &= reply_in_time(reply).await != Reply::Busy;
        }
        is_done
    }

    /// Posts the further detections. Returns their replies, and whether every build was tried.
    fn replay_on_other_builds(
        &self,
        service: &str,
        first @ Detection { input, .. }: &Detection,
    ) -> (Vec<oneshot::Receiver<Reply>>, bool) {
        let Builds { loaded, lacks_some, .. } = self.builds(service, None);
        let Some((_, origin)) = loaded.iter().find(|it| it.0 == first.build) else {
            return (Vec::new(), false);
        };
        let own = first.bugs.iter().copied().filter_map(BugName::from_id);
        let known = self.guard.decided_names(first.build).into_iter().chain(own);
        let (mut known, mut found, mut is_done) = (Vec::from_iter(known), Vec::new(), !lacks_some);
        let is_wanted = |bug: &&BugId| !self.guard.is_lifted(first.build, **bug);
        for &(build, ref program) in loaded.iter().filter(|it| it.0 != first.build) {
            for &bug in first.bugs.iter().filter(is_wanted) {
                let outcome = origin.follow(bug, input, program);
                is_done &= outcome.is_ok();
                if let Ok((Elsewhere::Named(bug) | Elsewhere::OtherBug(bug), input)) = outcome
                    && let Some(name) = BugName::from_id(bug)
                    && !known.iter().any(|it| it.covers(name))
                    && let began = Instant::now()
                    && program.proves(&input, bug).unwrap_or(false)
                {
                    known.push(name);
                    let (took, (trimmed, takes)) = (began.elapsed(), trim(program, &input).unzip());
                    let detection =
                        Detection { build, bugs: vec![bug], input, has_reads: first.has_reads };
                    found.push(self.post_detection(detection, trimmed, takes.unwrap_or(took)));
                }
            }
        }
        (found, is_done)
    }
}
