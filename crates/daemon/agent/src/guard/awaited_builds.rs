//! Lets a check wait for a build that the host is still loading.
//!
//! A bug of an upgrade's build can be confirmed before every host has that build, and nothing else can tell its
//! exploits from other requests.

use std::collections::BTreeMap;

use cordon_ledger::Digest;
use tokio::time::{Instant, timeout_at};

use crate::guard::Guard;
use crate::limits::BUILD_AWAITED_FOR;
use crate::locks::lock_mutex;

/// For each service, the module that its checks have last waited for, and until when they do.
pub(super) type Deadlines = BTreeMap<String, (Digest, Instant)>;

impl Guard {
    /// Returns whether the build for the service's checks is loaded, or has been in time.
    pub async fn await_build(&self, service: &str, is_loaded: impl Fn(Digest) -> bool) -> bool {
        let mut changes = self.changes();
        while let Some(active) = self.active_build(service) {
            if is_loaded(active.module) {
                return true;
            }
            if timeout_at(self.deadline(service, active.module), changes.changed()).await.is_err() {
                break;
            }
        }
        false
    }

    fn deadline(&self, service: &str, module: Digest) -> Instant {
        let (mut all, new) =
            (lock_mutex(&self.awaited), (module, Instant::now() + BUILD_AWAITED_FOR));
        let awaited = all.entry(service.into()).or_insert(new);
        if awaited.0 != module {
            *awaited = new;
        }
        awaited.1
    }
}
