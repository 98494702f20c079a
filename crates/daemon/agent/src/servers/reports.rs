//! Turns a server's report into a detection: replays the transcript, minimises it, and submits that.
//!
//! The server's word proves nothing. The signature is named by this host's own replay, and the whole
//! transcript, which has other clients' requests in it, is dropped here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_host::{Detection, NotReady, Reply};
use cordon_ledger::BuildId;
use cordon_native::identity::Identity;
use cordon_native::link::ToSidecar;
use cordon_native::{Abstention, BugName, Fault, Transcript, Verdict};
use cordon_replay::{Clients, Sandbox, last_client, minimise};
use cordon_sandbox::Program;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::guard::detection::DetectionOutcome;
use crate::limits::REPORTABLE_BYTES_MAX;
use crate::servers::limits::{
    MINIMISE_FOR, SERVER_FRAME_TIMEOUT, SERVER_REPLAY_BUDGET, SERVER_REPORT_ATTEMPTS,
    SERVER_REPORT_RETRY, SERVER_REPORT_RETRY_MAX,
};
use crate::servers::repeats::Repeats;
use crate::servers::{Group, counts, tables};
use crate::shared::Agent;
use crate::shared::builds::Builds;

/// Why a report did not become a detection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refusal {
    /// The host cannot replay or submit at the moment.
    Busy,
    Unreproduced(&'static str),
}

const FLAKY: Refusal = Refusal::Unreproduced("replays of the recorded input do not all have it");
const WITHHELD: Refusal = Refusal::Unreproduced(
    "the recorded input has it, but no search could show that its evidence holds no other client's data",
);

/// Deals with one report in its group's turn, and tells the sidecar whether a signature may follow.
///
/// `ask` is given the channel on which the transcript is expected. It closes if the sidecar goes away.
pub(super) async fn take(
    agent: Arc<Agent>,
    group: Arc<Group>,
    repeats: Arc<Repeats>,
    report @ (_, fault): (Identity, Fault),
    mut ask: oneshot::Sender<oneshot::Sender<Bytes>>,
    to_sidecar: mpsc::Sender<ToSidecar>,
) {
    let turn = tokio::select! {
        turn = group.reports.turn(&agent) => turn,
        () = ask.closed() => return,
    };
    let answer = |submitted| _ = to_sidecar.try_send(ToSidecar::Answer { submitted });
    if !is_reportable(&fault)
        || repeats.is_submitting(fault.name)
        || is_decided(&agent, &group, report)
    {
        return answer(true);
    }
    // Every name has a group of its own, so a transcript for each invented one would fill the memory.
    while agent.guard.active_build(&group.service).is_none() {
        if agent.current_builds(&group.service).is_some() || ask.is_closed() {
            counts::show_unreproduced(&agent, &group, report, "the service is not enrolled");
            return answer(false);
        }
        sleep(SERVER_REPORT_RETRY).await;
    }
    agent.announce_search(&group.service, report.0, fault.name);
    let (sender, transcript) = oneshot::channel();
    ask.send(sender).ok();
    to_sidecar.try_send(ToSidecar::WantTranscript).ok();
    let Ok(Ok(transcript)) = timeout(SERVER_FRAME_TIMEOUT, transcript).await else {
        return answer(false);
    };

    let began = Instant::now();
    let found = replay(&agent, &group.service, report, &transcript, Clients::Last).await.ok();
    let searched =
        |submitted| _ = to_sidecar.try_send(ToSidecar::Searched { name: fault.name, submitted });
    let (input, room) = match &found {
        Some((detection, _)) => {
            repeats.begin_submitting(fault.name);
            drop(transcript);
            (detection.input.clone(), &group.room_for_confirmations)
        }
        None => {
            group.reports.charge(&agent, began);
            if !repeats.begin_search(fault.name, Instant::now()) {
                to_sidecar.try_send(ToSidecar::Searching).ok();
                return searched(false);
            }
            (transcript, &group.room_for_searches)
        }
    };
    // A confirmation can take seconds, as a search can, and the group's next report must wait for neither.
    let _room = room.turn().await;
    to_sidecar.try_send(ToSidecar::Searching).ok();
    drop(turn);
    let is_accepted = match found {
        Some(found) => submit(&agent, &group.service, found).await.is_ok(),
        None => false,
    };
    let submitted = is_accepted || search(&agent, &group, report, &input).await;
    repeats.end(fault.name, submitted, began, Instant::now());
    searched(submitted);
}

fn is_decided(agent: &Agent, group: &Group, (program, fault): (Identity, Fault)) -> bool {
    let table = tables::current(agent, &group.service, Some(program));
    table.enforced().chain(table.lifted()).any(|name| name.covers(fault.name))
}

/// Looks for whatever else the fault needs, which can take seconds. Returns whether a signature may follow.
async fn search(
    agent: &Arc<Agent>,
    group: &Group,
    report: (Identity, Fault),
    transcript: &Bytes,
) -> bool {
    let mut pauses = pauses().take(SERVER_REPORT_ATTEMPTS);
    let why = loop {
        let turn = group.searches.turn(agent).await;
        if is_decided(agent, group, report) {
            return true;
        }
        let (began, judged_by) = (Instant::now(), builds_to_judge_by(agent, group, report.0));
        let found = replay(agent, &group.service, report, transcript, Clients::Any).await;
        if found.is_err() {
            group.searches.charge(agent, began);
        }
        drop(turn);
        let refusal = match found {
            Ok(found) => submit(agent, &group.service, found).await.err(),
            Err(refusal) => Some(refusal),
        };
        let Some(refusal) = refusal else { return true };
        // The server may run a build that this host has yet to hear of. Its slot keeps the report meanwhile.
        while builds_to_judge_by(agent, group, report.0).is_none() {
            sleep(SERVER_REPORT_RETRY).await;
        }
        let is_final = judged_by == builds_to_judge_by(agent, group, report.0);
        match (refusal, pauses.next()) {
            (Refusal::Unreproduced(why), _) if is_final => break why,
            (_, Some(pause)) => sleep(pause).await,
            (_, None) => break "this host could not replay or submit it in time",
        }
    };
    counts::show_unreproduced(agent, group, report, why);
    false
}

/// The pauses between attempts. They double, so that a host that is busy gets little more to do.
fn pauses() -> impl Iterator<Item = Duration> {
    let next = |&pause: &Duration| Some(SERVER_REPORT_RETRY_MAX.min(2 * pause));
    std::iter::successors(Some(SERVER_REPORT_RETRY), next)
}

/// The enrolled builds, unless the server's own may be one that this host's log lacks.
fn builds_to_judge_by(agent: &Agent, group: &Group, server: Identity) -> Option<Vec<BuildId>> {
    let may_judge = agent.current_builds(&group.service).is_some()
        || agent.builds(&group.service, Some(server)).own.is_some()
        || is_removed(agent);
    may_judge.then(|| agent.guard.services().enrolled(&group.service).map(|it| it.0).collect())
}

fn is_removed(agent: &Agent) -> bool {
    agent.standing().not_ready == Some(NotReady::Removed)
}

async fn replay(
    agent: &Arc<Agent>,
    service: &str,
    report: (Identity, Fault),
    input: &Bytes,
    clients: Clients,
) -> Result<(Detection, Duration), Refusal> {
    let (shared, name, input) = (agent.clone(), service.to_owned(), input.clone());
    let turn = match clients {
        Clients::Last => agent.servers.replays.turn().await,
        Clients::Any => agent.servers.searches.turn().await,
    };
    let prepared = turn.run(move || prepare(&shared, &name, report, input, clients)).await;
    prepared.unwrap_or(Err(Refusal::Busy))
}

/// Offers the detection until the host takes it, or has it covered by a log that is current. It fails only if the
/// host never can, since it was removed or the build was retired.
async fn submit(
    agent: &Arc<Agent>,
    service: &str,
    (detection, took): (Detection, Duration),
) -> Result<(), Refusal> {
    for pause in pauses() {
        let reply = agent.submit(detection.clone(), None, took).await;
        agent.metrics.on_detection(service, DetectionOutcome::HostReply(reply).name());
        match reply {
            Reply::Reported | Reply::Kept => return Ok(()),
            Reply::Covered(_) | Reply::Revoked if agent.current_builds(service).is_some() => {
                return Ok(());
            }
            _ if is_removed(agent) => break,
            _ if agent.guard.services().live_build(detection.build).is_none() => break,
            _ => sleep(pause).await,
        }
    }
    Err(Refusal::Busy)
}

/// Replays on the server's own build. If that lacks the fault's site, the server has executed another
/// version, and so, like one whose program is not enrolled, may be of any build that has. Builds with one
/// executable may differ only in files, which a server does not name, so each of those is tried.
fn prepare(
    agent: &Agent,
    service: &str,
    (program, reported): (Identity, Fault),
    input: Bytes,
    clients: Clients,
) -> Result<(Detection, Duration), Refusal> {
    let is_current = agent.current_builds(service).is_some();
    let Builds { mut loaded, own, lacks_some, .. } = agent.builds(service, Some(program));
    // A renamed read cannot be followed back to the server's build, so it waits while that may yet arrive.
    let must_match = !reported.write && (lacks_some || !is_current);
    let is_match = |it: &Detection| BugName::id_covers(it.bugs[0], reported.name.id());
    let lacks_site = |program: &Program| !program.has_site_of(reported.name.id());
    loaded.sort_by_key(|it| lacks_site(&it.1));
    if own.is_some() && own == loaded.first().map(|it| it.0) {
        loaded
            .retain(|it| it.1.native().is_some_and(|it| it.bundle().program() == program.program));
    }
    let mut refusal = None;
    for (nth, (build, program)) in loaded.iter().enumerate() {
        if nth == 0 || !lacks_site(program) {
            match prepare_at_any_port(agent, *build, program, reported, &input, clients) {
                Err(why) => refusal.get_or_insert(why),
                Ok((found, _)) if must_match && !is_match(&found) => refusal.insert(Refusal::Busy),
                outcome => return outcome,
            };
        }
    }
    Err(refusal.filter(|_| !lacks_some).unwrap_or(Refusal::Busy))
}

fn prepare_at_any_port(
    agent: &Agent,
    build: BuildId,
    program: &Program,
    reported: Fault,
    input: &Bytes,
    clients: Clients,
) -> Result<(Detection, Duration), Refusal> {
    let prepare = |input| prepare_on(agent, build, program, reported, input, clients);
    let elsewhere = || {
        let recording =
            Transcript::decode(input.clone()).ok().filter(|_| clients == Clients::Last)?;
        let moved = program.native()?.at_other_ports(&last_client(&recording));
        moved.iter().find_map(|it| prepare(it.encode().into()).ok())
    };
    prepare(input.clone()).or_else(|why| elsewhere().ok_or(why))
}

/// Returns the detection, and how long its input takes to replay.
fn prepare_on(
    agent: &Agent,
    build: BuildId,
    program: &Program,
    reported: Fault,
    input: Bytes,
    clients: Clients,
) -> Result<(Detection, Duration), Refusal> {
    let sandbox = program.native().ok_or(Refusal::Unreproduced("the build is not a server's"))?;
    let transcript = Transcript::decode(input)
        .map_err(|_| Refusal::Unreproduced("the server could not record its input"))?;

    let shorten = |name| {
        Some((name, minimise(sandbox, &transcript, name, clients, Instant::now() + MINIMISE_FOR)?))
    };
    let is_revoked = |name: BugName| agent.guard.is_revoked(build, name.id());
    let other_name =
        |transcript: &Transcript| other_name(sandbox, transcript, reported, is_revoked);
    let (name, shortest) = match shorten(reported.name) {
        Some(found) => found,
        // A search for the server's own name could outlast the hold, and another that covers it is as good.
        None if clients == Clients::Last => {
            let other = other_name(&last_client(&transcript))?;
            Some(other).filter(|it| *it != reported.name).and_then(shorten).ok_or(FLAKY)?
        }
        None => shorten(other_name(&transcript)?).ok_or(WITHHELD)?,
    };
    let (input, began) = (Bytes::from(shortest.encode()), Instant::now());
    if input.len() > REPORTABLE_BYTES_MAX {
        return Err(Refusal::Unreproduced("the input that it needs is too large to submit"));
    }
    let too_slow = |_| Refusal::Unreproduced("its replay does not fit a witness's budget");
    if !program.proves(&input, name.id()).map_err(too_slow)? {
        return Err(FLAKY);
    }
    let took = began.elapsed();
    Ok((Detection { build, bugs: vec![name.id()], input, has_reads: false }, took))
}

fn is_reportable(fault: &Fault) -> bool {
    !fault.far && !fault.is_short_read()
}

/// The replay's name for the reported fault, if the server's name was not reproduced.
///
/// The two may differ in the site or the object. A server that is not a detector has only some of its
/// checks armed, and does not know where its older objects came from. So it may miss the write that
/// ends a replay, and report a later one.
fn other_name(
    sandbox: &Sandbox,
    transcript: &Transcript,
    reported: Fault,
    is_revoked: impl Fn(BugName) -> bool,
) -> Result<BugName, Refusal> {
    let why = match sandbox.replay(transcript, SERVER_REPLAY_BUDGET) {
        Verdict::Faulted(faults) => {
            let faults = || faults.iter().filter(|it| is_reportable(it));
            // The server's build may have been retired since. A server of this one would report such a fault too.
            let may_be_renamed = sandbox.bundle().sites().get(reported.name.site).is_none();
            let is_alike =
                |it: &&Fault| (it.write, it.name.class) == (reported.write, reported.name.class);
            let renamed = || {
                faults()
                    .filter(|it| may_be_renamed && is_alike(it))
                    .min_by_key(|it| is_revoked(it.name))
            };
            match faults().find(|it| it.name.covers(reported.name)).or_else(renamed) {
                Some(fault) => return Ok(fault.name),
                None => "a fresh copy has another fault on the recorded input",
            }
        }
        Verdict::Clean => "a fresh copy takes the recorded input without a fault",
        Verdict::Abstained(Abstention::OverBudget) => "the replay ran out of time or memory",
        Verdict::Abstained(Abstention::Inconclusive) => "the replay ended or hung without a fault",
        Verdict::Abstained(Abstention::Unavailable) => return Err(Refusal::Busy),
    };
    Err(Refusal::Unreproduced(why))
}
