//! Finds the services whose decisions an import cannot carry, because they are not enrolled.

use cordon_fixtures::fresh;
use cordon_ledger::{Observers, Services, Signature};

use super::decisions::decisions;
use super::observing::translate;
use crate::client::history::History;

/// The services that `log` does not have enrolled, and whose next enrolment would lack something that `theirs` has.
pub(crate) fn services(log: &History, theirs: &History) -> Vec<String> {
    let founded = theirs.chain.fleet().genesis().services.iter();
    let modules = founded.chain(theirs.commands().filter_map(|it| it.1.module()));
    let mut names = Vec::from_iter(modules.map(|it| it.name.clone()));
    names.sort();
    names.dedup();
    // The signatures of drills protect nothing.
    names.retain(|name| {
        name != fresh::NAME
            && log.chain.services().get(name).is_none()
            && differs(log, theirs, name)
    });
    names
}

/// Whether the service, or any bug of `theirs`, last stood otherwise in `log`.
fn differs(log: &History, theirs: &History, name: &str) -> bool {
    let bugs =
        Vec::from_iter(decisions(theirs, name, true).iter().map(|it| it.ruling.signature.bug));
    let standings = |of: &History| {
        let never_enrolled = Services::default();
        let state = of.last_state_of(name).unwrap_or(&never_enrolled);
        let (service, here) =
            (state.get(name), |it: &Observers| translate(it, of.chain.fleet(), log.chain.fleet()));
        let standing = |&bug| {
            let signature = Signature { build: service?.active, bug };
            let is_revoked = state.standing(signature)?.is_revoked;
            Some((is_revoked, state.observers(signature).filter(|_| !is_revoked).map(here)))
        };
        let new = service.and_then(|it| state.observations(it.active)?.new.as_ref());
        (
            service.is_some_and(|it| it.observe_only),
            new.map(|it| here(&it.1)),
            Vec::from_iter(bugs.iter().map(standing)),
        )
    };
    standings(log) != standings(theirs)
}
