//! A client of the agent's API.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::handshake;
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::net::UnixStream;

use crate::limits;

/// A name that is safe to put in a URL, so that it cannot steer a call to another part of the API.
#[derive(Clone)]
pub(crate) struct ServiceName(String);

impl FromStr for ServiceName {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        cordon_sandbox::Config::check_name(name).map(|()| Self(name.to_owned()))
    }
}

#[derive(Deserialize)]
struct Reply {
    status: String,
}

#[derive(clap::Args)]
pub(crate) struct Client {
    /// The agent's socket
    #[arg(long, value_name = "SOCKET", default_value = "/run/cordon/api.sock")]
    api: PathBuf,
    /// Whether the last call failed, so that an outage is logged once and not for each call.
    #[arg(skip)]
    failing: AtomicBool,
}

impl Client {
    /// Submits a detection, and returns the agent's final status for it. `None` means that the
    /// agent is busy or down, and that the input should be sent again. There is no timeout, because
    /// an input whose replay outlasted it would be sent again for ever.
    pub async fn detect(&self, service: &ServiceName, input: Bytes) -> Option<String> {
        let path = format!("/v1/services/{}/detections", service.0);
        let answer = self.call::<Reply>(Method::POST, &path, input).await;
        self.log_outage(answer.and_then(|(status, reply)| match status.as_u16() {
            200 | 202 | 413 | 422 => Ok(reply.status),
            _ => bail!("the agent says {status}: {}", reply.status),
        }))
    }

    /// Logs the start and the end of a run of failed calls.
    fn log_outage<T>(&self, outcome: Result<T>) -> Option<T> {
        match (&outcome, self.failing.swap(outcome.is_err(), Relaxed)) {
            (Err(why), false) => tracing::warn!("{why:#}"),
            (Ok(_), true) => tracing::info!("the agent answers again"),
            _ => {}
        }
        outcome.ok()
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<(StatusCode, T)> {
        let call = async {
            let request = Request::builder().method(method).uri(path);
            let request = request.header(header::HOST, "cordon").body(Full::new(body))?;
            let (mut sender, driver) =
                handshake(TokioIo::new(UnixStream::connect(&self.api).await?)).await?;
            tokio::spawn(driver);
            let (head, body) = sender.send_request(request).await?.into_parts();
            anyhow::Ok((head.status, serde_json::from_slice(&body.collect().await?.to_bytes())?))
        };
        call.await.with_context(|| no_answer(&self.api))
    }
}

fn no_answer(api: &Path) -> String {
    format!("no answer at {}; is the agent running?", api.display())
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
    let client = Client { api: api.to_owned(), failing: false.into() };
    let (status, reply) = crate::block_on(async {
        let call = client.call::<Value>(method, path, Bytes::new());
        tokio::time::timeout(limits::CALL_TIMEOUT, call).await.with_context(|| no_answer(api))?
    })?;
    ensure!(status.is_success(), "the agent says {reply}");
    Ok(serde_json::from_value(reply)?)
}
