//! The policy socket, which tells a proxy that the agent is up, and what to do with a request that
//! was not replayed.
//!
//! A proxy takes an agent that does not tell it so to be down. Its clients can fill the API, so the
//! answer must not depend on a place there. This socket has no places to fill: the agent reads nothing,
//! writes the policy of every service, and closes the connection, all without waiting.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::net::UnixListener;

use crate::guard::verdict::{Reason, Verdict};
use crate::limits::ACCEPT_RETRY;
use crate::shared::Agent;

/// Where the policy socket is, given the API's.
pub(crate) fn path(api: &Path) -> PathBuf {
    let mut path = api.as_os_str().to_owned();
    path.push(".policy");
    path.into()
}

/// This must run on the thread that accepts the API's connections, so that an agent whose API hangs
/// counts as down.
pub(crate) async fn serve(agent: Arc<Agent>, listener: UnixListener) {
    loop {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            // The socket does not block. Its buffer holds the answer for thousands of services.
            Ok(mut stream) => drop(stream.write_all(&policies(&agent))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

/// A JSON object with `allow` or `block` for each service. One that is left to `--fail` is absent.
fn policies(agent: &Agent) -> Vec<u8> {
    let policy = |name| match agent.skip(name, Reason::NotReplayed).verdict {
        Verdict::Allow => Some((name, "allow")),
        Verdict::Unchecked { block: true, .. } => Some((name, "block")),
        _ => None,
    };
    let services = agent.guard.services();
    let policies: BTreeMap<_, _> = services.iter().filter_map(|(name, _)| policy(name)).collect();
    serde_json::to_vec(&policies).expect("these are strings")
}
