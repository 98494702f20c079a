//! `cordon observe`, for a whole service, one signature, or each new one.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use cordon_ledger::{Chain, Command, Fleet, LogIndex, Observers, Signature};
use cordon_native::BugName;

use crate::client::lookup::await_entry;
use crate::client::session::Session;
use crate::commands::builds::standing::Standing;
use crate::commands::hosts::find_host;
use crate::commands::observers::describe;
use crate::commands::planning::replan;
use crate::commands::submit::{AwaitsApproval, submit_command};

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("places").multiple(true).requires("signatures"))]
pub struct Observe {
    service: String,
    #[arg(value_parser = ["on", "off"])]
    switch: String,
    /// Only this signature, while the rest are enforced
    #[arg(long, value_name = "INDEX|BUG", group = "signatures")]
    entry: Option<String>,
    /// Only the signatures that are confirmed from now on
    #[arg(long, group = "signatures")]
    new: bool,
    /// Only in this datacenter. It may be repeated
    #[arg(long, value_name = "NAME", group = "places")]
    datacenter: Vec<String>,
    /// Only on this host. It may be repeated
    #[arg(long, value_name = "HOST", group = "places")]
    host: Vec<String>,
    /// Everywhere except in those datacenters and on those hosts
    #[arg(long, requires = "places")]
    except: bool,
}

impl Observe {
    /// Calls `saved` with each new entry.
    pub(crate) fn submit(
        self,
        session: &mut Session,
        mut saved: impl FnMut(&Session, LogIndex) -> Result<()>,
    ) -> Result<()> {
        let (observers, service) = (self.observers(session.chain().fleet())?, self.service);
        ensure!(
            session.chain().services().get(&service).is_some(),
            "no service named `{service}` is enrolled; for one signature, give \
             `cordon observe SERVICE {} --entry INDEX`",
            self.switch
        );
        let command = match self.entry {
            Some(name) => {
                let entry = await_entry(session, &name)?;
                let signature = session.history().signature_at(entry);
                ensure!(
                    signature.and_then(|it| session.history().service_name(it.build))
                        == Some(&service),
                    "entry {entry} is not a signature in force of {service}; `cordon log` lists them"
                );
                return Standing::Observed(observers).give(session, entry, saved);
            }
            None if self.new => {
                return replan(session, |session| {
                    while let Some(pin) = pin_earlier(session.chain(), &service, &observers) {
                        let entry = submit_command(session, pin)
                            .map_err(|it| AwaitsApproval::as_part(it, "the new signatures"))?;
                        saved(session, entry)?;
                    }
                    let (service, observers) = (service.clone(), observers.clone());
                    let entry =
                        submit_command(session, Command::ObserveNew { service, observers })?;
                    saved(session, entry)
                });
            }
            None => Command::Observe { service, only: !observers.is_nobody() },
        };
        submit_command(session, command).and_then(|entry| saved(session, entry))
    }

    fn observers(&self, fleet: &Fleet) -> Result<Observers> {
        let is_on = self.switch == "on";
        if self.datacenter.is_empty() && self.host.is_empty() {
            return Ok(if is_on { Observers::everyone() } else { Observers::default() });
        }
        ensure!(is_on, "`off` is for all hosts; to change which ones observe, give `on` again");
        let datacenter = |name: &String| {
            fleet.datacenter_named(name).with_context(|| format!("no datacenter is named {name}"))
        };
        let host = |name: &String| {
            let host = find_host(fleet, name)?;
            fleet.get(host).map(|_| host).with_context(|| format!("host {name} is not enrolled"))
        };
        Ok(Observers {
            except: self.except,
            datacenters: self.datacenter.iter().map(datacenter).collect::<Result<_>>()?,
            hosts: self.host.iter().map(host).collect::<Result<_>>()?,
        })
    }
}

/// The log gives the `wanted` observers of new signatures to all since the first such command. So if that would lift
/// one of those on some host, this returns the command that first has it keep its present observers.
pub(super) fn pin_earlier(chain: &Chain, service: &str, wanted: &Observers) -> Option<Command> {
    let (services, fleet) = (chain.services(), chain.fleet());
    let build = services.get(service)?.active;
    let (_, present) = services.observations(build)?.new.as_ref()?;
    adds_hosts(fleet, present, wanted).then_some(())?;
    let (_, ruling) = services.each_ruling(build).find(|&(bug, ruling)| {
        let signature = Signature { build, bug };
        let is_new = services.named_observers(signature).is_none();
        !ruling.is_revoked && is_new && services.observers(signature).is_some()
    })?;
    Some(Command::ObserveEntry { entry: ruling.entry, observers: present.clone() })
}

/// Whether `wanted` has a host that `present` lacks.
pub(super) fn adds_hosts(fleet: &Fleet, present: &Observers, wanted: &Observers) -> bool {
    let mut places = fleet.hosts().filter_map(|host| Some((host, fleet.datacenter_of(host)?)));
    places.any(|it| wanted.include(it.0, it.1) && !present.include(it.0, it.1))
}

/// A line for each signature that some host does not enforce.
pub(crate) fn gaps(session: &Session) -> Vec<String> {
    let (services, mut gaps) = (session.chain().services(), Vec::new());
    for (name, service) in services.iter() {
        let build = service.active;
        let Some(observations) = services.observations(build) else { continue };
        let mut add = |what: &str, groups: BTreeSet<&Observers>| {
            let limits = groups.into_iter().filter(|it| **it != Observers::everyone());
            let places =
                limits.map(|it| describe(session, it)).reduce(|a, b| format!("{a}, if also {b}"));
            let places = places.unwrap_or_else(|| describe(session, &Observers::everyone()));
            gaps.push(format!("{name}: {what} only observed {places}"))
        };
        observations.new.iter().for_each(|it| add("new signatures are", [&it.1].into()));
        for (bug, ruling) in services.rulings(build).into_iter().filter(|it| !it.1.is_revoked) {
            if let Some(groups) =
                services.observing_groups(Signature { build, bug }, BugName::id_covers)
            {
                add(&format!("entry {} is", ruling.entry), groups);
            }
        }
    }
    gaps
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{BuildId, HostId};
    use cordon_native::{Class, SiteKey};

    use super::*;
    use crate::testing::{ToyLog, on};

    #[test]
    fn observing_new_signatures_on_more_hosts_lifts_no_earlier_one() {
        let (mut log, everyone) = (ToyLog::new(), Observers::everyone());
        let one = Observers { hosts: [HostId(5)].into(), ..Observers::default() };
        let observe_new = |log: &mut ToyLog, observers: &Observers| {
            while let Some(pin) = pin_earlier(&log.history().chain, "toy", observers) {
                log.give(pin);
            }
            log.give(Command::ObserveNew { service: "toy".into(), observers: observers.clone() });
        };
        observe_new(&mut log, &one);
        log.order(on(0, 1));
        observe_new(&mut log, &everyone);
        log.order(on(0, 2));
        assert_eq!(
            [1, 2].map(|bug| log.services().observers(on(0, bug))),
            [Some(&one), Some(&everyone)]
        );
        observe_new(&mut log, &one);
        assert_eq!(log.services().observers(on(0, 2)), Some(&one), "fewer hosts still apply to it");
    }

    #[test]
    fn a_covered_variant_is_a_gap_only_where_its_cover_is_one() {
        let variant = |site| {
            let [site, object] = [site, 9].map(|it| SiteKey::new(it).unwrap());
            Signature {
                build: BuildId(0),
                bug: BugName { class: Class::Bounds, site, object }.id(),
            }
        };
        let mut log = ToyLog::new();
        let entry = log.order(variant(1));
        log.give(Command::ObserveNew { service: "toy".into(), observers: Observers::everyone() });
        log.order(variant(2));
        assert_eq!(gaps(&log.session()), ["toy: new signatures are only observed on every host"]);

        let observers = Observers { hosts: [HostId(5)].into(), ..Observers::default() };
        let place = describe(&log.session(), &observers);
        log.give(Command::ObserveEntry { entry, observers });
        assert!(gaps(&log.session()).contains(&format!("toy: entry 3 is only observed {place}")));
    }
}
