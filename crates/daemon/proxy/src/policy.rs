//! Asks the agent what a service does with a request that was not replayed.
//!
//! If this call gets no answer in time, the agent counts as down, and `--fail open` passes the
//! request. Clients must not be able to bring that about, and they can make the proxy's thread as
//! slow as they like. So the call has a thread of its own, and all who wait share its answer.
//! They can also fill the agent's API, so the call goes to the agent's policy socket, which has no
//! places to fill.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use socket2::{Domain, SockAddr, Socket, Type};
use tokio::sync::{mpsc, oneshot};

use crate::client::{Client, ServiceName, Verdict};
use crate::limits::SKIPPED_TIMEOUT;

/// The queue needs no limit: a connection asks once at a time, and each call empties it.
pub(crate) struct PolicyAsker(mpsc::UnboundedSender<oneshot::Sender<Verdict>>);

impl PolicyAsker {
    pub fn start(api: PathBuf, service: ServiceName) -> std::io::Result<Self> {
        let (sender, mut waiting) = mpsc::unbounded_channel::<oneshot::Sender<Verdict>>();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let serve = async move {
            let client = Client::new(api.clone());
            while let Some(first) = waiting.recv().await {
                let verdict = match read_policy(&api, &service) {
                    Ok(verdict) => verdict,
                    // The time is up, so the agent hangs.
                    Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                    // The agent is down, or this proxy has been given only the API's socket.
                    Err(_) => client.call_for_policy(&service).await,
                };
                let others = (0..waiting.len()).filter_map(|_| waiting.try_recv().ok());
                for asker in std::iter::once(first).chain(others) {
                    verdict.map(|verdict| asker.send(verdict));
                }
            }
        };
        std::thread::Builder::new().name("policy".into()).spawn(move || runtime.block_on(serve))?;
        Ok(Self(sender))
    }

    /// Asks at once. The receiver gets an error if the agent is down, or leaves the request to `--fail`.
    pub fn ask(&self) -> oneshot::Receiver<Verdict> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).ok();
        receiver
    }
}

/// Reads the service's policy from the socket beside `api`. The proxy sends nothing, and the kernel
/// times only the wait for the agent, so a slow proxy cannot make the agent look late.
fn read_policy(api: &Path, service: &ServiceName) -> io::Result<Option<Verdict>> {
    let mut path = api.canonicalize()?.into_os_string();
    path.push(".policy");
    let mut socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    // The first limits `connect`, which waits once a hung agent's backlog is full.
    socket.set_write_timeout(Some(SKIPPED_TIMEOUT))?;
    socket.set_read_timeout(Some(SKIPPED_TIMEOUT))?;
    socket.connect(&SockAddr::unix(path)?)?;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer)?;
    let policies: BTreeMap<String, String> = serde_json::from_slice(&answer)?;
    Ok(match policies.get(service.as_str()).map(String::as_str) {
        Some("allow") => Some(Verdict::Allow),
        Some("block") => Some(Verdict::Block),
        _ => None,
    })
}
