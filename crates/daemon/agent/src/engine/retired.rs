//! What stands in for a replay on a build of the retired WebAssembly engine, which no host can run.
//!
//! Such a build gets no new signature. But one that 0.1.0 confirmed must still reach the log.

use cordon_ledger::{BugId, Context, Digest, Signature};

use crate::shared::Agent;

/// Returns the test of whether this host takes an input to trip `bug`. Otherwise it abstains. The test reads the disk.
pub(super) fn was_replayed(
    cx: Context,
    module: Digest,
    bug: BugId,
) -> impl Fn(&Agent, &[u8]) -> bool + use<> {
    let builds = cx.chain.services().enforced().filter(|it| it.1.module.digest == module);
    let signatures = Vec::from_iter(builds.map(|(build, _)| Signature { build, bug }));
    let is_confirmed = signatures.iter().any(|&it| cx.is_confirmed(it));
    let (is_member, height) = (cx.chain.committee().has(cx.me), cx.chain.height().next());
    move |agent, input| {
        // A member of 0.1.0 stored only what it had replayed.
        let is_own = |&signature| {
            agent.stored().evidence(height, signature).is_some_and(|it| it.input == input)
        };
        is_member && (is_confirmed || signatures.iter().any(is_own))
    }
}
