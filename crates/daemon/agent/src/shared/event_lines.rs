//! Writes the lines that wait in the event log.

use std::sync::Arc;

use cordon_sandbox::Fault;

use crate::limits::EVENT_LINE_DELAY;
use crate::locks::lock_mutex;
use crate::monitoring::event_log::{EventKind, PendingLine};
use crate::shared::Agent;

/// Writes each batch of waiting lines shortly after its first event, until the process ends.
pub(crate) async fn keep_writing(agent: Arc<Agent>) {
    loop {
        agent.event_log.arrived.notified().await;
        tokio::time::sleep(EVENT_LINE_DELAY).await;
        let shared = agent.clone();
        agent.workers.run(move || write_waiting(&shared)).await;
    }
}

/// Writes every waiting line now.
pub(crate) fn write_waiting(agent: &Agent) {
    for ((kind, signature), PendingLine { at_us, count }) in agent.event_log.take_waiting() {
        let (host, module) = {
            let protocol = lock_mutex(&agent.protocol);
            let (me, chain) = (protocol.host().id(), protocol.host().chain());
            let Some(build) = chain.services().build(signature.build) else { continue };
            (chain.fleet().name(me).unwrap_or(me.default_name()), build.module.clone())
        };
        let fault = agent.programs.get(module.digest).and_then(|it| it.locate(signature.bug));
        let (event, message) = match kind {
            EventKind::Detection => ("detection", "detected an exploit"),
            EventKind::Confirmation => ("confirmation", "the committee confirmed a signature"),
            EventKind::BlockedRequest => ("block", "blocked a request"),
            EventKind::Revocation => ("revocation", "an operator revoked a signature"),
            EventKind::FaultingRead => (
                "faulting_read",
                "a read left a request unchecked; report it as a detection, or add it to benign/",
            ),
        };
        tracing::info!(
            event,
            service = module.name,
            bug = signature.short_name(),
            fault = fault.as_ref().map(|fault| fault.kind),
            function = fault.as_ref().map(|fault| &fault.function),
            source = fault.as_ref().map(Fault::source),
            host,
            count,
            at_us,
            "{message}"
        );
    }
}
