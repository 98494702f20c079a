//! What stands in for a replay on a build of the retired WebAssembly engine, which no host can run.
//!
//! Such a build gets no new signature. But one that 0.1.0 confirmed must still reach the log.

use cordon_ledger::{BugId, Context, Digest, Signature};

use crate::locks::lock_mutex;
use crate::shared::Agent;

/// Whether this host takes `input` to trip `bug`. Otherwise it abstains.
pub(super) fn was_replayed(
    agent: &Agent,
    cx: Context,
    (module, bug): (Digest, BugId),
    input: &[u8],
) -> bool {
    let builds = cx.chain.services().enforced().filter(|it| it.1.module.digest == module);
    let mut signatures = builds.map(|(build, _)| Signature { build, bug });
    // A member of 0.1.0 stored only what it had replayed.
    let is_own = |signature| {
        let stored = lock_mutex(&agent.store).evidence(cx.chain.height().next(), signature);
        stored.is_some_and(|it| it.input == input)
    };
    cx.chain.committee().has(cx.me) && signatures.any(|it| cx.is_confirmed(it) || is_own(it))
}
