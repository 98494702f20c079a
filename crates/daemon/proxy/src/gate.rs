//! Decides whether a request may pass: by the guard's verdict, or by `--fail` if there is none.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::client::{Client, ServiceName, Unchecked, Verdict};
use crate::connections::Connections;
use crate::framing::{Framing, Request};
use crate::limits;
use crate::listener::{self, Accepted};
use crate::lock;
use crate::metrics::Metrics;
use crate::refusal::Refusal;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum FailMode {
    /// Pass the request on unchecked
    Open,
    /// Refuse the request
    Closed,
}

#[derive(clap::Args)]
pub(crate) struct Gate {
    /// The enrolled service that the server runs
    pub service: ServiceName,
    /// What to do with a request that cannot be checked
    #[arg(long)]
    fail: FailMode,
    /// Where to serve metrics for Prometheus
    #[arg(long = "metrics", value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    #[command(flatten)]
    pub agent: Client,
    #[arg(skip)]
    metrics: Arc<Metrics>,
    /// When the current second began, and how many log lines it has had.
    #[arg(skip = Mutex::new((Instant::now(), 0)))]
    logged: Mutex<(Instant, u32)>,
}

impl Gate {
    pub fn serve_metrics(&self, connections: &Arc<Connections>) -> Result<()> {
        if let Some(address) = self.metrics_address {
            let (service, connections) = (self.service.clone(), connections.clone());
            tokio::spawn(self.metrics.clone().serve(
                listener::bind(address)?,
                service,
                connections,
            ));
        }
        Ok(())
    }

    pub async fn check(
        &self,
        client: SocketAddr,
        kind: Framing,
        request: &Request<'_>,
    ) -> Result<(), Refusal> {
        // A server may ignore the coding, so a body that claims to be compressed is checked too.
        let verdict = match self.agent.check(&self.service, kind.into(), request.checked()).await {
            Verdict::Allow if request.is_compressed() => Verdict::Unchecked(Unchecked::Compressed),
            verdict => verdict,
        };
        self.decide(client, verdict).await
    }

    /// Applies the service's policy to a request that the guard did not see. A client can bring
    /// each of these reasons about, so `--fail` alone decides only if the agent is really down.
    async fn with_policy(&self, verdict: Verdict) -> Verdict {
        use Unchecked::{Compressed, NoHistory, Tunnel};
        let Verdict::Unchecked(reason @ (Compressed | NoHistory | Tunnel)) = verdict else {
            return verdict;
        };
        match self.agent.verdict_without_replay(&self.service).await {
            Some(Verdict::Block) => Verdict::Block,
            // A tunnel would stay open after the service had got its first signature.
            Some(Verdict::Allow) if reason != Tunnel => Verdict::Allow,
            _ => verdict,
        }
    }

    /// Logs and counts a verdict, and returns `Ok` if the request may pass.
    pub async fn decide(&self, client: SocketAddr, verdict: Verdict) -> Result<(), Refusal> {
        let service = self.service.as_str();
        match self.with_policy(verdict).await {
            Verdict::Allow => {
                self.metrics.on_allowed();
                Ok(())
            }
            Verdict::Block => {
                if self.may_log() {
                    tracing::info!(service, %client, "blocked");
                }
                Err(Refusal::Blocked)
            }
            verdict @ (Verdict::Unchecked(reason) | Verdict::Excused(reason)) => {
                let passed = self.fail == FailMode::Open || verdict == Verdict::Excused(reason);
                self.metrics.on_unchecked(reason, passed);
                if self.may_log() {
                    tracing::warn!(service, %client, reason = <&str>::from(reason), passed, "unchecked");
                }
                if passed { Ok(()) } else { Err(Refusal::Unchecked) }
            }
        }
    }

    /// Ends a connection. An HTTP client is first sent a response for the refusal, and any other is
    /// only disconnected.
    pub async fn close(&self, client: Accepted, framing: Framing, refusal: Option<Refusal>) {
        let refusal = refusal.inspect(|&refusal| self.metrics.on_refused(refusal));
        let final_response = refusal.filter(|_| framing.is_http()).map(Refusal::http_response);
        client.slot.wait_for_client();
        client.socket.close(final_response.unwrap_or_default().as_bytes()).await;
    }

    fn may_log(&self) -> bool {
        let (since, lines) = &mut *lock(&self.logged);
        if since.elapsed() >= Duration::from_secs(1) {
            (*since, *lines) = (Instant::now(), 0);
        }
        *lines += 1;
        *lines <= limits::LOG_LINES_PER_SECOND_MAX
    }
}
