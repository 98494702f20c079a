//! A client of the host's API, which keeps its connections open.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tokio::net::UnixStream;
use tokio::sync::Semaphore;

/// Far fewer than the agent takes, so that its other clients still get in.
const CONNECTIONS_MAX: usize = 32;
const CHECK_PATIENCE: Duration = Duration::from_secs(2);
const CALL_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Allow,
    Block,
    /// The agent is down, slow or catching up, or does not know the service.
    Unavailable,
}

#[derive(clap::Args)]
pub(crate) struct Client {
    /// The agent's socket
    #[arg(long, value_name = "SOCKET", default_value = "/run/cordon/api.sock")]
    api: PathBuf,
    #[arg(skip)]
    pool: Pool,
}

struct Pool {
    idle: Mutex<Vec<SendRequest<Full<Bytes>>>>,
    places: Semaphore,
    /// So that an outage is logged once, and not for each request.
    failing: AtomicBool,
}

impl Default for Pool {
    fn default() -> Self {
        Self {
            idle: Mutex::default(),
            places: Semaphore::new(CONNECTIONS_MAX),
            failing: false.into(),
        }
    }
}

impl Client {
    pub async fn check(&self, service: &str, request: Bytes) -> Verdict {
        let path = format!("/v1/services/{service}/check");
        let answer = self.post(&path, request, CHECK_PATIENCE).await;
        let verdict = answer.and_then(|(_, reply)| match reply["verdict"].as_str() {
            Some("allow") => Ok(Verdict::Allow),
            Some("block") => Ok(Verdict::Block),
            _ => bail!("the agent says {reply}"),
        });
        self.note(verdict).unwrap_or(Verdict::Unavailable)
    }

    /// The agent's last word on this input. `None` if it should be sent again.
    pub async fn detect(&self, service: &str, input: Bytes) -> Option<String> {
        let path = format!("/v1/services/{service}/detections");
        let answer = self.post(&path, input, CALL_PATIENCE).await;
        self.note(answer.and_then(|(status, reply)| match status.as_u16() {
            200 | 202 | 413 | 422 => Ok(reply["status"].as_str().unwrap_or_default().to_owned()),
            _ => bail!("the agent says {reply}"),
        }))
    }

    fn note<T>(&self, outcome: Result<T>) -> Option<T> {
        match (&outcome, self.pool.failing.swap(outcome.is_err(), Relaxed)) {
            (Err(why), false) => tracing::warn!("{why:#}"),
            (Ok(_), true) => tracing::info!("the agent answers again"),
            _ => {}
        }
        outcome.ok()
    }

    async fn post(
        &self,
        path: &str,
        body: Bytes,
        patience: Duration,
    ) -> Result<(StatusCode, Value)> {
        let call = async {
            let request =
                Request::post(path).header(header::HOST, "cordon").body(Full::new(body))?;
            let _place = self.pool.places.acquire().await?;
            let mut connection = self.connection().await?;
            let (head, body) = connection.send_request(request).await?.into_parts();
            let reply = serde_json::from_slice(&body.collect().await?.to_bytes())?;
            self.pool.idle.lock().expect("a panic aborts").push(connection);
            anyhow::Ok((head.status, reply))
        };
        let answer =
            tokio::time::timeout(patience, call).await.unwrap_or_else(|late| Err(late.into()));
        answer
            .with_context(|| format!("no answer at {}; is the agent running?", self.api.display()))
    }

    async fn connection(&self) -> Result<SendRequest<Full<Bytes>>> {
        let take = || self.pool.idle.lock().expect("a panic aborts").pop();
        while let Some(mut idle) = take() {
            if idle.ready().await.is_ok() {
                return Ok(idle);
            }
        }
        let (sender, driver) =
            handshake(TokioIo::new(UnixStream::connect(&self.api).await?)).await?;
        tokio::spawn(driver);
        Ok(sender)
    }
}

/// Has the agent read its local override again, and returns what is now in force.
pub fn reload(api: &Path) -> Result<Value> {
    let client = Client { api: api.to_owned(), pool: Pool::default() };
    let (status, reply) = crate::block_on(client.post("/v1/reload", Bytes::new(), CALL_PATIENCE))?;
    ensure!(status.is_success(), "the agent says {reply}");
    Ok(reply)
}
