//! The HTTP API on the agent's Unix socket, which detectors, proxies and guarded services call.
//!
//! This file accepts connections and routes each request to its handler.
//! `docs/openapi.yaml` describes every call.

mod body;
mod responses;
pub mod scrape;
pub mod threads;
mod views;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use cordon_ledger::LogIndex;
use cordon_sandbox::REQUEST_BYTES_MAX;
use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, getrlimit};
use serde_json::json;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::api::body::read_body;
use crate::api::responses::{
    Response, catching_up, checked, cut_short, detected, metrics, refuse, reply, wrong_method,
};
use crate::api::threads::ApiThreads;
use crate::guard::body::Body;
use crate::guard::sessions::{SessionId, SessionOffset};
use crate::guard::verdict::{Reason, Verdict};
use crate::limits::{
    ACCEPT_RETRY, API_CONNECTIONS_MAX, DESCRIPTORS_RESERVED, KEEP_ALIVE_THIRDS,
    SINGLE_REQUEST_TIMEOUT,
};
use crate::shared::Agent;
use crate::shared::checks::CheckOutcome;

/// Accepts connections until the process ends, and gives each to the least busy API thread.
pub(crate) async fn serve(agent: Arc<Agent>, listener: UnixListener) {
    // Each connection that is kept alive holds a clone of `kept_alive`, which counts them.
    let (mut connections, kept_alive) = (JoinSet::new(), Arc::new(()));
    let mut threads = ApiThreads::new(agent.config.api_threads);
    loop {
        while connections.try_join_next().is_some() {}
        while connections.len() >= connections_max() {
            connections.join_next().await;
        }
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
    let service = hyper::service::service_fn(|request| async {
        Ok::<_, Infallible>(route(&agent, request).await)
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.auto_date_header(false).half_close(true).keep_alive(keep_alive);
    let serving = http.serve_connection(TokioIo::new(stream), service);
    if keep_alive {
        serving.await.ok();
    } else {
        tokio::time::timeout(SINGLE_REQUEST_TIMEOUT, serving).await.ok();
    }
}

async fn route(agent: &Arc<Agent>, request: Request<Incoming>) -> Response {
    let (head, body) = request.into_parts();
    let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
    match (&head.method, path.as_slice()) {
        (&Method::POST, ["v1", "services", service, "check"]) => {
            check(agent, service, head.uri.query().unwrap_or(""), None, body).await
        }
        (&Method::POST, ["v1", "services", service, "sessions", id]) => {
            check_message(agent, service, id, head.uri.query().unwrap_or(""), body).await
        }
        (&Method::DELETE, ["v1", "services", service, "sessions", id]) => {
            agent.sessions.forget(SessionId::new(service, id));
            reply(StatusCode::OK, &json!({"status": "ended"}))
        }
        (&Method::POST, ["v1", "services", service, "detections"]) => {
            // No body is kept for an unknown service, which `detect` then refuses.
            let bytes_max = agent.request_bytes_max(service).unwrap_or(0);
            let Ok((body, _)) = read_body(body, 0, bytes_max).await else { return cut_short() };
            detected(service, agent.detect(service, &body).await)
        }
        (&Method::GET, ["v1", "log"]) => log(agent, head.uri.query().unwrap_or("")),
        (&Method::GET, ["v1", "confirmed"]) => reply(StatusCode::OK, &views::confirmed(agent)),
        (&Method::GET, ["v1", "status"]) => reply(StatusCode::OK, &views::status(agent)),
        (&Method::POST, ["v1", "reload"]) => match agent.read_overrides() {
            Ok(overrides) => reply(StatusCode::OK, &overrides),
            Err(why) => refuse(StatusCode::CONFLICT, "bad_override", &format!("{why:#}")),
        },
        (&Method::GET, ["metrics"]) => metrics(views::metrics(agent).into()),
        (_, ["v1", "services", _, "check" | "detections"] | ["v1", "reload"]) => {
            wrong_method("POST")
        }
        (_, ["v1", "services", _, "sessions", _]) => wrong_method("POST, DELETE"),
        (_, ["v1", "log" | "confirmed" | "status"] | ["metrics"]) => wrong_method("GET"),
        _ => refuse(
            StatusCode::NOT_FOUND,
            "not_found",
            "use POST /v1/services/NAME/check or /detections, or GET /v1/log, /v1/confirmed, \
             /v1/status or /metrics",
        ),
    }
}

/// Checks the next message of the session `id`.
async fn check_message(
    agent: &Arc<Agent>,
    service: &str,
    id: &str,
    query: &str,
    body: Incoming,
) -> Response {
    let Some(Ok(offset)) = parameter(query, "offset").map(str::parse) else {
        let advice = "use ?offset=N, where N bytes came before this message on its connection";
        return refuse(StatusCode::BAD_REQUEST, "bad_request", advice);
    };
    // A harness that was not written for sessions would treat an unfinished request as a truncated
    // one, and might fault on it.
    if agent.program(service).is_some_and(|program| !program.has_sessions()) {
        let advice = "use /check, or enrol the service with `session = true`";
        return refuse(StatusCode::BAD_REQUEST, "no_sessions", advice);
    }
    let position = SessionOffset { id: SessionId::new(service, id), offset };
    check(agent, service, query, Some(position), body).await
}

/// Checks a request, or a message of a session if `position` is given.
async fn check(
    agent: &Arc<Agent>,
    service: &str,
    query: &str,
    position: Option<SessionOffset>,
    body: Incoming,
) -> Response {
    let before = position.map_or(0, |position| position.offset);
    let Ok((body, large)) = read_body(body, before, REQUEST_BYTES_MAX).await else {
        return cut_short();
    };
    let Ok(report) = parameter(query, "report").map_or(Ok(true), str::parse) else {
        let advice = "use ?report=false to check without reporting, or leave it out";
        return refuse(StatusCode::BAD_REQUEST, "bad_request", advice);
    };
    let run_guard = move |agent: &Arc<Agent>, service: &str, body: &Body| match position {
        Some(position) => agent.check_message(service, position, body, report),
        None => agent.check(service, body),
    };
    let began = Instant::now();
    let CheckOutcome { verdict, undecided } = match large {
        None => run_guard(agent, service, &body),
        // Replaying megabytes can take seconds, so a large request runs on a worker thread, where
        // it does not delay the other requests of this API thread.
        Some(permit) => {
            let (agent, service, body) = (agent.clone(), service.to_owned(), body.clone());
            let replay = move || {
                let _permit = permit;
                run_guard(&agent, &service, &body)
            };
            let Ok(checked) = tokio::task::spawn_blocking(replay).await else {
                // The replay panicked. This answer makes the client ask again.
                return catching_up();
            };
            checked
        }
    };
    let (verdict, held) = match (verdict, undecided.filter(|_| report)) {
        (_, Some(replay)) => match agent.hold(service, &replay).await {
            Some(verdict) => (verdict, true),
            None => (replay.unchecked(Reason::Undecided), false),
        },
        // A caller that only looks is not told `block` for a fault that has no signature.
        (Verdict::Unchecked { reason: reason @ Reason::FaultingRead, .. }, _) if !report => {
            (Verdict::Unchecked { block: false, reason }, false)
        }
        (verdict, None) => (verdict, false),
    };
    agent.metrics.on_check(agent.label(service), verdict.name(), began.elapsed());
    if report && position.is_none() {
        agent.sample(service, body);
    }
    checked(service, verdict, held)
}

fn log(agent: &Agent, query: &str) -> Response {
    let Ok(from) = parameter(query, "from").unwrap_or("1").parse() else {
        let advice = "use /v1/log?from=INDEX; the first entry is 1";
        return refuse(StatusCode::BAD_REQUEST, "bad_request", advice);
    };
    if !agent.may_allow() {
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

/// The value of the parameter `name` in a query string.
fn parameter<'a>(query: &'a str, name: &str) -> Option<&'a str> {
    query.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}
