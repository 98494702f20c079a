//! `cordon retire`, for a service or some of its builds.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use cordon_ledger::{BuildId, Command, HostId};
use cordon_native::BugName;

use crate::client::evidence::load_program;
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
        Command::Retire { .. } => {
            warn_of_loans(session, &service, |_| true);
            ensure_unused(session, &service, |_| true).map(drop)
        }
        Command::RetireBuilds(builds) => {
            warn_of_loans(session, &service, |it| builds.contains(&it));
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
            let running = ensure_unused(session, &service, |build| {
                build.is_some_and(|it| builds.contains(&it))
            })?;
            running.into_iter().try_for_each(|it| ensure_told_apart(session, it, builds))
        }
        _ => Ok(()),
    }
}

/// Other services enforce the signature of a library's bug only while this one has a build with that library.
fn warn_of_loans(session: &mut Session, service: &str, is_retired: impl Fn(BuildId) -> bool) {
    let services = session.chain().shared_services();
    let Some(own) = services.get(service).filter(|_| services.iter().nth(1).is_some()) else {
        return;
    };
    let rulings = services.rulings(own.active);
    let in_force = rulings.iter().filter(|it| !it.1.is_revoked);
    let in_force =
        Vec::from_iter(in_force.filter_map(|it| Some((BugName::from_id(*it.0)?, it.1.entry))));
    let [mut lost, mut kept] = [const { BTreeSet::new() }; 2];
    for (build, _) in services.enrolled(service).filter(|_| !in_force.is_empty()) {
        let program = load_program(session, build).ok().filter(|it| it.takes_transcripts());
        let Some(bundle) = program.as_ref().and_then(|it| Some(it.native()?.bundle())) else {
            continue;
        };
        let loan = |&(name, entry): &(BugName, _)| {
            Some((entry, bundle.library_at_fault(name)?, bundle.sites().binary_of(name.site)?.name))
        };
        if is_retired(build) { &mut lost } else { &mut kept }
            .extend(in_force.iter().filter_map(loan));
    }
    for (entry, _, library) in lost.difference(&kept) {
        eprintln!(
            "warning: entry {entry} will no longer protect any other service that has this {library}, \
             until an attack on that service is detected"
        );
    }
}

/// Fails if the servers that count as the `running` build may have been started with the files of a `retired` one.
fn ensure_told_apart(
    session: &mut Session,
    running: BuildId,
    retired: &BTreeSet<BuildId>,
) -> Result<()> {
    let kept = load_program(session, running)?;
    for &build in retired {
        let other = load_program(session, build)?;
        let Some((kept, other)) = kept.native().zip(other.native()) else { continue };
        let (kept, other) = (kept.bundle(), other.bundle());
        ensure!(
            kept.identity().find(&[((), other.identity())]).is_none()
                || kept.hash_of_files()? == other.hash_of_files()?,
            "builds {} and {} differ only in their files or arguments, so a server may run either; once every \
             server has been restarted, add --force",
            build.0,
            running.0
        );
    }
    Ok(())
}

/// Returns the builds that servers of `service` run, by their hosts' word. It fails if one of those `is_retired`.
fn ensure_unused(
    session: &mut Session,
    service: &str,
    is_retired: impl Fn(Option<BuildId>) -> bool,
) -> Result<Vec<BuildId>> {
    let mut hosts = session.hosts();
    let census = FleetCensus::take(session, &hosts, limits::THOROUGH_PASSES);
    let names = |hosts: &[HostId]| session.history().some_names(hosts);
    let builds = census.servers(session, service).unwrap_or_default().builds;
    let running = builds.iter().filter_map(|it| it.build).collect();
    let users = BTreeSet::from_iter(
        builds.into_iter().filter(|it| is_retired(it.build)).flat_map(|it| it.hosts),
    );
    ensure!(
        users.is_empty(),
        "servers still run what this would retire, on {}; replace or stop them, or add --force",
        names(&Vec::from_iter(users))
    );
    hosts.retain(|&host| census.version(host).is_none());
    if !hosts.is_empty() {
        eprintln!("warning: these hosts did not say what their servers run: {}", names(&hosts));
    }
    Ok(running)
}
