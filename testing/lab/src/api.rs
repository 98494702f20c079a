//! The lab's client for a host's API. It uses only the calls that any other client can make.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::net::UnixStream;
use tokio::sync::Semaphore;

use crate::history::{self, Counters, HostId, Reply, Signature};

/// A call that takes longer than this counts as unanswered.
const PATIENCE: Duration = Duration::from_secs(10);

/// The most calls in flight. Each call opens its own connection, because 10,000 idle ones would use
/// up the lab's file descriptors. This many fit under the usual limit of 1,024.
const CONNECTIONS_MAX: usize = 768;

pub struct Api {
    sockets: PathBuf,
    connections: Semaphore,
}

#[derive(Clone, Copy)]
pub enum Endpoint {
    Detections,
    /// A check as a real client makes it, so the guard may report the request.
    Check,
    /// A check that reports nothing.
    Probe,
}

#[derive(Debug, Deserialize)]
pub struct Status {
    pub ready: bool,
    pub height: u64,
    pub head: String,
    /// How many signatures the host enforces that are not in its log yet.
    pub unordered: usize,
    pub epoch: u64,
    pub committee: Vec<HostId>,
    pub nominees: Vec<HostId>,
    pub leaders: Option<Vec<HostId>>,
    pub ready_at_us: Option<i64>,
    #[serde(default)]
    pub warming: bool,
    /// The running servers that have reached this agent.
    #[serde(default)]
    pub servers: Vec<Server>,
}

#[derive(Debug, Deserialize)]
pub struct Server {
    pub service: String,
    pub detector: bool,
    pub signatures: usize,
    pub reported_at_us: Option<i64>,
    pub recorded_at_us: Option<i64>,
    pub armed_at_us: Option<i64>,
}

impl Status {
    /// Whether the host has been ready at any time since it started. A host that is cut off stops
    /// calling itself ready, but still shows its log.
    pub fn has_caught_up(&self) -> bool {
        self.ready_at_us.is_some()
    }
}

#[derive(Debug, Deserialize)]
pub struct Entry {
    #[serde(flatten)]
    pub entry: history::Entry,
    pub enforced_at_us: Option<i64>,
    pub logged_at_us: Option<i64>,
    pub timeline: Option<BTreeMap<String, Option<i64>>>,
}

/// A signature that a host enforces on a certificate of confirmation, and has not logged.
#[derive(Debug, Deserialize)]
pub struct Unordered {
    #[serde(flatten)]
    pub signature: Signature,
    pub signers: Vec<HostId>,
    /// The signers' epoch. A host that is far behind may be in an earlier one.
    pub epoch: u64,
    pub enforced_at_us: Option<i64>,
}

impl Api {
    pub fn new(sockets: PathBuf) -> Self {
        Self { sockets, connections: Semaphore::new(CONNECTIONS_MAX) }
    }

    pub fn socket(&self, host: HostId) -> PathBuf {
        self.sockets.join(format!("{host}.sock"))
    }

    pub async fn status(&self, host: HostId) -> Option<Status> {
        self.get_json(host, "/v1/status").await
    }

    /// The status of a host that has caught up, and its unordered signatures. Every signature that
    /// the host enforced when the call began is among those, or in its log up to the status's
    /// height.
    pub async fn status_and_unordered(&self, host: HostId) -> Option<(Status, Vec<Unordered>)> {
        #[derive(Deserialize)]
        struct Confirmed {
            signatures: Vec<Unordered>,
        }
        let status = self.status(host).await.filter(Status::has_caught_up)?;
        if status.unordered == 0 {
            return Some((status, Vec::new()));
        }
        let Confirmed { signatures } = self.get_json(host, "/v1/confirmed").await?;
        // Ask again, because a block may have ordered some signatures since the first status.
        Some((self.status(host).await.filter(Status::has_caught_up)?, signatures))
    }

    /// How many signatures of `service` the host enforces.
    pub async fn enforced(&self, host: HostId, service: &str) -> Option<usize> {
        #[derive(Deserialize)]
        struct List {
            #[serde(alias = "bugs")]
            signatures: Vec<Signature>,
        }
        let mut all = BTreeSet::new();
        // In this order, one that is logged meanwhile is not missed.
        for path in ["/v1/confirmed", "/v1/guarded"] {
            all.extend(self.get_json::<List>(host, path).await?.signatures);
        }
        Some(all.iter().filter(|it| it.service == service).count())
    }

    pub async fn log(&self, host: HostId, from: u64) -> Option<Vec<Entry>> {
        #[derive(Deserialize)]
        struct Page {
            entries: Vec<Entry>,
        }
        Some(self.get_json::<Page>(host, &format!("/v1/log?from={from}")).await?.entries)
    }

    /// The host's counters, by name and labels.
    pub async fn counters(&self, host: HostId) -> Option<Counters> {
        let text = self.get(host, "/metrics").await?;
        let samples = std::str::from_utf8(&text).ok()?.lines().filter_map(|line| {
            let (name, value) = line.rsplit_once(' ')?;
            let counter = !name.starts_with('#') && name.contains("_total");
            Some((name.to_string(), value.parse().ok().filter(|_| counter)?))
        });
        Some(samples.collect())
    }

    pub async fn post(&self, host: HostId, service: &str, to: Endpoint, body: Bytes) -> Reply {
        let path = match to {
            Endpoint::Detections => format!("/v1/services/{service}/detections"),
            Endpoint::Check => format!("/v1/services/{service}/check"),
            Endpoint::Probe => format!("/v1/services/{service}/check?report=false"),
        };
        match self.call(host, Method::POST, &path, body).await {
            Ok(Some(response)) => classify(&response),
            Ok(None) => Reply::Refused,
            Err(error) => Reply::Silence { error: format!("{error:#}") },
        }
    }

    async fn get_json<T: DeserializeOwned>(&self, host: HostId, path: &str) -> Option<T> {
        serde_json::from_slice(&self.get(host, path).await?).ok()
    }

    async fn get(&self, host: HostId, path: &str) -> Option<Bytes> {
        let response = self.call(host, Method::GET, path, Bytes::new()).await.ok()??;
        response.status().is_success().then(|| response.into_body())
    }

    /// Makes one call. Returns `None` if nothing listens on the socket.
    async fn call(
        &self,
        host: HostId,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Option<Response<Bytes>>> {
        let _permit = self.connections.acquire().await?;
        let Ok(stream) = UnixStream::connect(self.socket(host)).await else { return Ok(None) };
        let request = Request::builder().method(method).uri(path).header(header::HOST, "cordon");
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let exchange = async move {
            let (head, body) =
                sender.send_request(request.body(Full::new(body))?).await?.into_parts();
            Ok(Some(Response::from_parts(head, body.collect().await?.to_bytes())))
        };
        let both = tokio::time::timeout(PATIENCE, async { tokio::join!(exchange, connection).0 });
        both.await.map_err(|_| anyhow!("nothing within {PATIENCE:?}"))?
    }
}

/// Classifies a response. Any pair of status code and body that is not documented becomes
/// [`Reply::Other`].
fn classify(response: &Response<Bytes>) -> Reply {
    #[derive(Default, Deserialize)]
    struct Body {
        status: Option<String>,
        verdict: Option<String>,
        entry: Option<u64>,
        held: Option<bool>,
        unchecked: Option<bool>,
        reason: Option<String>,
    }
    let body: Body = serde_json::from_slice(response.body()).unwrap_or_default();
    let word = body.verdict.or(body.status).unwrap_or_default();
    match (response.status(), word.as_str(), body.entry) {
        (StatusCode::OK, "allow", _) => Reply::Allow,
        (StatusCode::OK, "unchecked", _) if body.reason.as_deref() == Some("busy") => {
            Reply::NotReplayed
        }
        (StatusCode::OK, "unchecked", _) => {
            Reply::Unchecked { reason: body.reason.unwrap_or_default() }
        }
        (StatusCode::OK, "block", entry) => {
            let held = body.held.is_some() && body.unchecked.is_none();
            Reply::Block { entry, held }
        }
        (StatusCode::OK, "covered", entry) => Reply::Covered { entry },
        (StatusCode::ACCEPTED, "reported", _) => Reply::Reported,
        (StatusCode::UNPROCESSABLE_ENTITY, ..) => Reply::NotAnExploit,
        (StatusCode::SERVICE_UNAVAILABLE, "catching_up", _) => Reply::CatchingUp,
        (StatusCode::TOO_MANY_REQUESTS, "busy", _) => {
            let header = response.headers().get(header::RETRY_AFTER);
            Reply::Busy { retry_after_s: header.and_then(|h| h.to_str().ok()?.parse().ok()) }
        }
        (status, ..) => Reply::Other {
            status: status.as_u16(),
            body: String::from_utf8_lossy(response.body()).chars().take(200).collect(),
        },
    }
}
