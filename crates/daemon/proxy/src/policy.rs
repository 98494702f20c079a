//! Asks the agent what a service does with a request that was not replayed.
//!
//! If this call gets no answer in time, the agent counts as down, and `--fail open` passes the
//! request. Clients must not be able to bring that about, and they can make the proxy's thread as
//! slow as they like. So the call has a thread of its own, and all who wait share its answer.

use std::path::PathBuf;

use tokio::sync::{mpsc, oneshot};

use crate::client::{Client, ServiceName, Verdict};

/// The queue needs no limit: a connection asks once at a time, and each call empties it.
pub(crate) struct PolicyAsker(mpsc::UnboundedSender<oneshot::Sender<Verdict>>);

impl PolicyAsker {
    pub fn start(api: PathBuf, service: ServiceName) -> std::io::Result<Self> {
        let (sender, mut waiting) = mpsc::unbounded_channel::<oneshot::Sender<Verdict>>();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let serve = async move {
            let client = Client::new(api);
            while let Some(first) = waiting.recv().await {
                let verdict = client.call_for_policy(&service).await;
                let others = (0..waiting.len()).filter_map(|_| waiting.try_recv().ok());
                for asker in std::iter::once(first).chain(others) {
                    verdict.map(|verdict| asker.send(verdict));
                }
            }
        };
        std::thread::Builder::new().name("policy".into()).spawn(move || runtime.block_on(serve))?;
        Ok(Self(sender))
    }

    /// Asks at once. The receiver gets an error if the agent is down.
    pub fn ask(&self) -> oneshot::Receiver<Verdict> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).ok();
        receiver
    }
}
