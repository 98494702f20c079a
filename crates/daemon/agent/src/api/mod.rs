//! The HTTP API on the agent's Unix socket, which detectors and operators' tools call.
//!
//! This file accepts connections and routes each request to its handler.
//! `docs/openapi.yaml` describes every call.

mod body;
mod caller;
mod checks;
mod crowding;
mod query;
mod responses;
pub mod scrape;
pub mod threads;
mod views;

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cordon_host::Reply;
use cordon_ledger::LogIndex;
use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, getrlimit};
use serde_json::json;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::api::body::read_body;
use crate::api::caller::Caller;
use crate::api::checks::Check;
use crate::api::query::parameter;
use crate::api::responses::{
    Response, catching_up, checked, cut_short, detected, metrics, refuse, reply, wrong_method,
};
use crate::api::threads::ApiThreads;
use crate::guard::detection::DetectionOutcome;
use crate::guard::verdict::Reason;
use crate::limits::{
    ACCEPT_RETRY, API_CONNECTIONS_MAX, DESCRIPTORS_RESERVED, KEEP_ALIVE_THIRDS,
    SINGLE_REQUEST_TIMEOUT,
};
use crate::shared::Agent;

/// Accepts connections until the process ends, and gives each to the least busy API thread.
pub(crate) async fn serve(agent: Arc<Agent>, listener: UnixListener) {
    // Each connection that is kept alive holds a clone of `kept_alive`, which counts them.
    let (mut connections, kept_alive) = (JoinSet::new(), Arc::new(()));
    let mut threads = ApiThreads::new(agent.config.api_threads);
    loop {
        while connections.try_join_next().is_some() {}
        while connections.len() >= connections_max() {
            agent.api_is_full.store(true, Relaxed);
            connections.join_next().await;
        }
        agent.api_is_full.store(false, Relaxed);
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                let keep_alive_max = connections_max() * KEEP_ALIVE_THIRDS / 3;
                let keep_alive =
                    (Arc::strong_count(&kept_alive) <= keep_alive_max).then(|| kept_alive.clone());
                let (agent, thread) = (agent.clone(), threads.least_busy());
                let handle = Handle::clone(&thread);
                let serving = async move {
                    if let Ok(stream) = UnixStream::from_std(stream) {
                        serve_connection(agent, stream, keep_alive.is_some()).await;
                    }
                    drop((keep_alive, thread));
                };
                connections.spawn_on(serving, &handle);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                // Descriptors can run out before the limit on connections does, and clients then wait just the same.
                agent.api_is_full.store(true, Relaxed);
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

/// How many connections the API may have open, so that its clients cannot take the descriptors that
/// the agent needs to save a key or a checkpoint. The limit is read each time, because `prlimit`
/// can change it while the agent runs.
fn connections_max() -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    let spare = descriptors.saturating_sub(DESCRIPTORS_RESERVED).max(descriptors / 4);
    spare.clamp(1, API_CONNECTIONS_MAX)
}

async fn serve_connection(agent: Arc<Agent>, stream: UnixStream, keep_alive: bool) {
    let (caller, has_asked) = (Caller(&stream), AtomicBool::new(false));
    let service = hyper::service::service_fn(|request| async {
        has_asked.store(true, Relaxed);
        Ok::<_, Infallible>(route(&agent, caller, keep_alive, request).await)
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.half_close(true).keep_alive(keep_alive);
    let serving = http.serve_connection(TokioIo::new(caller), service);
    if keep_alive {
        serving.await.ok();
        return;
    }
    // A client whose own thread is starved opens many connections long before it writes to them.
    let is_silent = || !has_asked.load(Relaxed) && !caller.has_unread_bytes();
    let outstays = async {
        tokio::time::sleep(SINGLE_REQUEST_TIMEOUT).await;
        crowding::keeps_others_out(&agent, keep_alive).await
    };
    tokio::select! {
        biased;
        _ = serving => {}
        () = outstays => {}
        () = crowding::stalls(&agent, keep_alive, is_silent) => {}
    }
}

async fn route(
    agent: &Arc<Agent>,
    caller: Caller<'_>,
    keep_alive: bool,
    request: Request<Incoming>,
) -> Response {
    let (head, body) = request.into_parts();
    let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
    let query = head.uri.query().unwrap_or("");
    // A compressed exploit would be replayed as it is, and look harmless.
    let is_coded = |header, plain: &str| {
        head.headers
            .get_all(header)
            .iter()
            .any(|it| !it.as_bytes().eq_ignore_ascii_case(plain.as_bytes()))
    };
    if is_coded("content-encoding", "identity") || is_coded("transfer-encoding", "chunked") {
        return refuse(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "compressed",
            "send the body as it is, with no compression",
        );
    }
    match (&head.method, path.as_slice()) {
        (&Method::POST, ["v1", "services", service, "check"]) => {
            Check { agent, caller, keep_alive, service, query }.answer(body).await
        }
        (&Method::GET, ["v1", "services", service, "unchecked"]) => {
            checked(service, agent.skip(service, Reason::NotReplayed).verdict, false)
        }
        (&Method::POST, ["v1", "services", service, "detections"]) => {
            // No body is kept for an unknown service, which `detect` then refuses.
            let bytes_max = agent.request_bytes_max(service).unwrap_or(0);
            let read =
                read_body(agent, body, bytes_max, &agent.detections.reading, pending()).await;
            let Ok(read) = read else { return cut_short() };
            let Some(body) = read.map(|(body, _)| body) else {
                agent.metrics.on_detection(agent.label(service), DetectionOutcome::BUSY.name());
                return detected(service, DetectionOutcome::BUSY);
            };
            let give_way = crowding::keeps_others_out(agent, keep_alive);
            let outcome = agent.detect(service, &body, give_way).await;
            if matches!(outcome, DetectionOutcome::HostReply(Reply::Revoked)) {
                agent.guard.wait_for_lifts(agent.started).await;
            }
            detected(service, outcome)
        }
        (&Method::GET, ["v1", "log"]) => {
            let query = query.to_owned();
            view(agent, caller, move |agent| log(agent, &query)).await
        }
        (&Method::GET, ["v1", "confirmed"]) => {
            view(agent, caller, |agent| reply(StatusCode::OK, &views::confirmed(agent))).await
        }
        (&Method::GET, ["v1", "status"]) => {
            view(agent, caller, |agent| reply(StatusCode::OK, &views::status(agent))).await
        }
        (&Method::GET, ["v1", "guarded"]) => reply(StatusCode::OK, &views::guarded(agent)),
        (&Method::POST, ["v1", "reload"]) => reload(agent, caller).await,
        (&Method::GET, ["metrics"]) => {
            view(agent, caller, |agent| metrics(views::metrics(agent).into())).await
        }
        (_, ["v1", "services", _, "check" | "detections"] | ["v1", "reload"]) => {
            wrong_method("POST")
        }
        (
            _,
            ["v1", "log" | "confirmed" | "status" | "guarded"]
            | ["metrics"]
            | ["v1", "services", _, "unchecked"],
        ) => wrong_method("GET"),
        _ => refuse(
            StatusCode::NOT_FOUND,
            "not_found",
            "use POST /v1/services/NAME/check or /detections, or GET /v1/log, /v1/confirmed, \
             /v1/status or /metrics",
        ),
    }
}

/// Answers a call that needs the protocol's lock. A stuck engine keeps that lock, so a worker waits
/// for it, and this thread goes on serving checks. A caller that gives up frees its connection.
async fn view(
    agent: &Arc<Agent>,
    caller: Caller<'_>,
    show: impl FnOnce(&Agent) -> Response + Send + 'static,
) -> Response {
    let shared = agent.clone();
    let shown = async {
        let shown = agent.views.turn().await.run(move || show(&shared)).await;
        agent.guard.wait_for_lifts(agent.started).await;
        shown
    };
    tokio::select! {
        biased;
        () = caller.has_gone() => cut_short(),
        shown = shown => shown.unwrap_or_else(catching_up),
    }
}

/// Reads the override file on a worker, since its disk may hang. This has a lane of its own, because
/// an override must work while the engine is stuck.
async fn reload(agent: &Arc<Agent>, caller: Caller<'_>) -> Response {
    let turn = tokio::select! {
        biased;
        turn = agent.reloads.turn() => turn,
        () = caller.has_gone() => return cut_short(),
    };
    let agent = agent.clone();
    let read = move || match agent.read_overrides() {
        Ok(overrides) => reply(StatusCode::OK, &overrides),
        Err(why) => refuse(StatusCode::CONFLICT, "bad_override", &format!("{why:#}")),
    };
    turn.run(read).await.unwrap_or_else(catching_up)
}

fn log(agent: &Agent, query: &str) -> Response {
    let Ok(from) = parameter(query, "from").unwrap_or("1").parse() else {
        let advice = "use /v1/log?from=INDEX; the first entry is 1";
        return refuse(StatusCode::BAD_REQUEST, "bad_request", advice);
    };
    if !agent.standing().has_log() {
        return catching_up();
    }
    match views::log(agent, LogIndex(from)) {
        Ok(page) => reply(StatusCode::OK, &page),
        Err(views::Missing::Pruned { first, archivists }) => {
            let advice = "this host keeps only the newest entries; ask a member or an archivist, or use `cordon log`";
            let body = json!({"status": "pruned", "first": first, "archivists": archivists, "error": advice});
            reply(StatusCode::GONE, &body)
        }
        Err(views::Missing::Damaged) => {
            let advice = "the store is damaged; restart the agent to repair it";
            refuse(StatusCode::INTERNAL_SERVER_ERROR, "damaged", advice)
        }
    }
}
