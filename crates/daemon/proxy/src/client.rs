//! A client of the agent's API, with a pool of open connections.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use strum::{EnumIter, IntoStaticStr};
use tokio::net::UnixStream;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;

use crate::limits;
use crate::lock;
use crate::policy::PolicyAsker;
use crate::spool::Contents;

/// A name that is safe to put in a URL, so that it cannot steer a call to another part of the API.
#[derive(Clone)]
pub(crate) struct ServiceName(String);

impl ServiceName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for ServiceName {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        cordon_sandbox::Config::check_name(name).map(|()| Self(name.to_owned()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Allow,
    Block,
    Unchecked(Unchecked),
    /// The request could not be checked, but the guard blocks nothing of this service.
    Excused(Unchecked),
}

/// Why a request could not be checked. The name of a variant is its label in the log and the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Unchecked {
    /// The agent is down, or did not answer in time.
    NoAnswer,
    CatchingUp,
    UnknownService,
    /// The guard reached no verdict: it cannot vouch for the request.
    NoVerdict,
    /// Only the body is checked, and it is compressed.
    Compressed,
    /// The connection has switched from HTTP to another protocol.
    Tunnel,
    /// The agent needs what a session sent earlier, and the proxy had no room to keep that.
    NoHistory,
    /// The proxy checks sessions, and the service was not enrolled with `session = true`.
    NoSessions,
    /// The service says that its harness takes another kind of request.
    WrongKind,
}

/// The fields of the agent's replies that decide what a client does.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Reply {
    verdict: String,
    status: String,
    observe_only: bool,
}

impl Reply {
    fn verdict(&self) -> Verdict {
        let reason = match (self.verdict.as_str(), self.status.as_str()) {
            ("block", _) => return Verdict::Block,
            ("allow", _) => return Verdict::Allow,
            (_, "catching_up") => Unchecked::CatchingUp,
            (_, "unknown_service") => Unchecked::UnknownService,
            (_, "unknown_session") => Unchecked::NoHistory,
            (_, "no_sessions") => Unchecked::NoSessions,
            (_, "wrong_kind") => Unchecked::WrongKind,
            // This includes the verdict `unchecked`, which `--fail` may still refuse.
            _ => Unchecked::NoVerdict,
        };
        if self.observe_only { Verdict::Excused(reason) } else { Verdict::Unchecked(reason) }
    }
}

#[derive(clap::Args)]
pub(crate) struct Client {
    /// The agent's socket
    #[arg(long, value_name = "SOCKET", default_value = "/run/cordon/api.sock")]
    api: PathBuf,
    #[arg(skip)]
    pool: Pool,
    /// It serves the one service that this process guards.
    #[arg(skip)]
    policy: OnceLock<PolicyAsker>,
}

/// A connection to the agent. Dropping it closes the socket at once, which tells the agent that
/// nobody waits for the answer.
struct Connection {
    sender: SendRequest<Contents>,
    driver: AbortHandle,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

struct Pool {
    /// Open connections that no call is using.
    idle: Mutex<Vec<Connection>>,
    /// Bounds all calls in flight. Further calls wait, until their timeout.
    slots: Semaphore,
    /// Bounds the large checks among them.
    large: Semaphore,
    /// Whether the last call failed, so that an outage is logged once and not for each request.
    failing: AtomicBool,
}

impl Default for Pool {
    fn default() -> Self {
        Self {
            idle: Mutex::default(),
            slots: Semaphore::new(limits::AGENT_CONNECTIONS_MAX),
            large: Semaphore::new(limits::LARGE_CHECKS_MAX),
            failing: false.into(),
        }
    }
}

impl Client {
    pub fn new(api: PathBuf) -> Self {
        Self { api, pool: Pool::default(), policy: OnceLock::new() }
    }

    pub async fn check(&self, service: &ServiceName, kind: &str, request: Contents) -> Verdict {
        self.verdict(
            service,
            &format!("/v1/services/{}/check?request={kind}", service.0),
            0,
            request,
        )
        .await
    }

    /// Checks the next message of the session `id`, in which `offset` bytes came before it.
    pub async fn check_message(
        &self,
        service: &ServiceName,
        id: u128,
        offset: u64,
        message: Contents,
    ) -> Verdict {
        let path = format!("/v1/services/{}/sessions/{id:x}?offset={offset}", service.0);
        self.verdict(service, &path, offset, message).await
    }

    /// Asks what the guard says of a request that it cannot replay. That is `Allow` if the service
    /// has no signature or only observes, and `Block` if it has `block_unchecked`.
    /// The call begins at once, and not when the future is first polled.
    pub fn verdict_without_replay(
        &self,
        service: &ServiceName,
    ) -> impl Future<Output = Option<Verdict>> + use<> {
        let start = || PolicyAsker::start(self.api.clone(), service.clone());
        let asker = self.policy.get_or_init(|| start().expect("cannot start a thread"));
        asker.ask().map(Result::ok)
    }

    /// Asks the API for the service's policy, for a proxy that cannot reach the policy socket.
    pub async fn call_for_policy(&self, service: &ServiceName) -> Option<Verdict> {
        let path = format!("/v1/services/{}/unchecked", service.0);
        let deadline = Instant::now() + limits::SKIPPED_TIMEOUT;
        for _ in 0..limits::POLICY_CALLS_MAX {
            let (body, left) =
                (Contents::default(), deadline.saturating_duration_since(Instant::now()));
            match self.call::<Reply>(Method::GET, &path, body, &[], left).await {
                Ok((_, reply)) => return Some(reply.verdict()),
                // An agent whose API is full closes the connection if this thread is slow to write.
                Err(error) if error.is::<hyper::Error>() => {}
                Err(_) => break,
            }
        }
        None
    }

    /// Has the agent forget a session. This only frees its memory sooner, so a failure is ignored.
    pub async fn end_session(&self, service: &ServiceName, id: u128) {
        let path = format!("/v1/services/{}/sessions/{id:x}", service.0);
        self.call::<Reply>(
            Method::DELETE,
            &path,
            Contents::default(),
            &[&self.pool.slots],
            limits::CHECK_TIMEOUT,
        )
        .await
        .ok();
    }

    /// Makes a check. `before` counts the session's earlier bytes, which the agent may have to
    /// replay too.
    async fn verdict(
        &self,
        service: &ServiceName,
        path: &str,
        before: u64,
        input: Contents,
    ) -> Verdict {
        let (places, wait_max) = match before + input.bytes_left() > limits::SMALL_CHECK_BYTES_MAX {
            true => (&[&self.pool.large, &self.pool.slots][..], limits::LARGE_CHECK_TIMEOUT),
            false => (&[&self.pool.slots][..], limits::CHECK_TIMEOUT),
        };
        // A client can make a check late, so the service's policy then decides. The agent is asked
        // for it in the check's last moments, so that a hung agent costs no more than `wait_max`.
        let mut policy = None;
        let ask = async {
            tokio::time::sleep(wait_max - limits::SKIPPED_TIMEOUT).await;
            policy = Some(self.verdict_without_replay(service));
            std::future::pending().await
        };
        let answer = tokio::select! {
            biased;
            never = ask => never,
            answer = self.call::<Reply>(Method::POST, path, input, places, wait_max) => answer,
        };
        // The agent says `bad_request` if the proxy stalled while it sent the input.
        if let Some((_, reply)) = self.log_outage(answer)
            && reply.status != "bad_request"
        {
            return reply.verdict();
        }
        let policy = policy.unwrap_or_else(|| self.verdict_without_replay(service)).await;
        let decides = |policy: &Verdict| matches!(policy, Verdict::Allow | Verdict::Block);
        policy.filter(decides).unwrap_or(Verdict::Unchecked(Unchecked::NoAnswer))
    }

    /// Submits a detection, and returns the agent's final status for it. `None` means that the
    /// agent is busy or down, and that the input should be sent again. There is no timeout, because
    /// an input whose replay outlasted it would be sent again for ever.
    pub async fn detect(&self, service: &ServiceName, input: Bytes) -> Option<String> {
        let path = format!("/v1/services/{}/detections", service.0);
        let answer =
            self.call::<Reply>(Method::POST, &path, input.into(), &[], Duration::MAX).await;
        self.log_outage(answer.and_then(|(status, reply)| match status.as_u16() {
            200 | 202 | 413 | 422 => Ok(reply.status),
            _ => bail!("the agent says {status}: {}", reply.status),
        }))
    }

    /// Logs the start and the end of a run of failed calls.
    fn log_outage<T>(&self, outcome: Result<T>) -> Option<T> {
        match (&outcome, self.pool.failing.swap(outcome.is_err(), Relaxed)) {
            (Err(why), false) => tracing::warn!("{why:#}"),
            (Ok(_), true) => tracing::info!("the agent answers again"),
            _ => {}
        }
        outcome.ok()
    }

    /// Makes one call, within `wait_max` in all. It first waits for a permit from each of `places`.
    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Contents,
        places: &[&Semaphore],
        wait_max: Duration,
    ) -> Result<(StatusCode, T)> {
        let call = async {
            let request = Request::builder().method(method).uri(path);
            let request = request.header(header::HOST, "cordon").body(body)?;
            let mut permits = Vec::new();
            for place in places {
                permits.push(place.acquire().await?);
            }
            let mut connection = self.connection().await?;
            let (head, body) = connection.sender.send_request(request).await?.into_parts();
            let reply = serde_json::from_slice(&body.collect().await?.to_bytes())?;
            lock(&self.pool.idle).push(connection);
            anyhow::Ok((head.status, reply))
        };
        let answer =
            tokio::time::timeout(wait_max, call).await.unwrap_or_else(|late| Err(late.into()));
        answer
            .with_context(|| format!("no answer at {}; is the agent running?", self.api.display()))
    }

    async fn connection(&self) -> Result<Connection> {
        let take = || lock(&self.pool.idle).pop();
        while let Some(mut idle) = take() {
            if idle.sender.ready().await.is_ok() {
                return Ok(idle);
            }
        }
        let (sender, driver) =
            handshake(TokioIo::new(UnixStream::connect(&self.api).await?)).await?;
        Ok(Connection { sender, driver: tokio::spawn(driver).abort_handle() })
    }
}

/// Has the agent read its local override again, and returns what is now in force.
pub fn reload(api: &Path) -> Result<Value> {
    call_once(api, Method::POST, "/v1/reload")
}

/// Asks the agent what an override can name.
pub fn guarded<T: DeserializeOwned>(api: &Path) -> Result<T> {
    call_once(api, Method::GET, "/v1/guarded")
}

fn call_once<T: DeserializeOwned>(api: &Path, method: Method, path: &str) -> Result<T> {
    let client = Client::new(api.to_owned());
    let call = client.call::<Value>(method, path, Contents::default(), &[], limits::CALL_TIMEOUT);
    let (status, reply) = crate::block_on(call)?;
    ensure!(status.is_success(), "the agent says {reply}");
    Ok(serde_json::from_value(reply)?)
}
