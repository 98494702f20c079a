//! `cordon retire`, for a service or some of its builds.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use cordon_ledger::{BuildId, Command, HostId};

use crate::client::session::Session;
use crate::commands::builds::{NativeBuild, newest};
use crate::limits;
use crate::monitoring::servers::FleetCensus;

/// The command that retires the `named` builds of a service, or with none named, all but its newest.
pub(crate) fn retire_builds(session: &Session, service: &str, named: &[u32]) -> Result<Command> {
    let newest = newest(session, service)?;
    let mut builds =
        BTreeSet::from_iter(session.chain().services().enrolled(service).map(|it| it.0));
    if let Some(unknown) = named.iter().find(|&&it| !builds.contains(&BuildId(it))) {
        bail!("{service} has no build {unknown}; `cordon status` lists its builds");
    }
    ensure!(builds.len() > 1, "{service} has only one build");
    builds.retain(|&it| named.contains(&it.0) || (named.is_empty() && it != newest));
    Ok(Command::RetireBuilds(builds))
}

/// Fails if `command` retires what a server runs, or leaves a build as the newest that lacks a signature.
pub(super) fn check(session: &mut Session, command: &Command) -> Result<()> {
    let services = session.chain().shared_services();
    let Some(service) = session.history().service_of(command).map(str::to_owned) else {
        return Ok(());
    };
    match command {
        Command::Retire { .. } => ensure_unused(session, &service, |_| true),
        Command::RetireBuilds(builds) => {
            let next = services.enrolled(&service).map(|it| it.0).find(|it| !builds.contains(it));
            if let Some(next) = next
                && next != newest(session, &service)?
            {
                ensure!(
                    NativeBuild::enrolled(session, next)?.is_whole(session)?,
                    "build {} would become the newest, and lacks some signatures or revocations; first run \
                     `cordon upgrade` with its folder, or add --force",
                    next.0
                );
            }
            ensure_unused(session, &service, |build| build.is_some_and(|it| builds.contains(&it)))
        }
        _ => Ok(()),
    }
}

/// Fails if a host says that a server of `service` runs a build that `is_retired`.
fn ensure_unused(
    session: &mut Session,
    service: &str,
    is_retired: impl Fn(Option<BuildId>) -> bool,
) -> Result<()> {
    let mut hosts = session.hosts();
    let census = FleetCensus::take(session, &hosts, limits::THOROUGH_PASSES);
    let names = |hosts: &[HostId]| session.history().some_names(hosts);
    let builds = census.servers(session, service).unwrap_or_default().builds.into_iter();
    let users =
        BTreeSet::from_iter(builds.filter(|it| is_retired(it.build)).flat_map(|it| it.hosts));
    ensure!(
        users.is_empty(),
        "servers still run what this would retire, on {}; replace or stop them, or add --force",
        names(&Vec::from_iter(users))
    );
    hosts.retain(|&host| census.version(host).is_none());
    if !hosts.is_empty() {
        eprintln!("warning: these hosts did not say what their servers run: {}", names(&hosts));
    }
    Ok(())
}
