//! Creates a fleet's keys, roster and configuration. All are derived from the seed, so that
//! machines create the same fleet without exchanging files.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use cordon_agent::setup::{
    HostPublicKeys, Secret, load_shared_roster, module_of, module_path, sign_roster, write_toml,
};
use cordon_agent::{Config, KeyFolder};
use cordon_ledger::{Chain, Digest, Ed25519, Genesis, Roster};
use rand::RngExt;
use rayon::prelude::*;

use super::{layout::Layout, operator};
use crate::api::Api;
use crate::history::HostId;
use crate::inputs::Built;
use crate::scenario::Scenario;

/// Warm sandboxes get a quarter of the process ids that Linux has by default.
const SANDBOX_THREADS_PER_MACHINE: u64 = 8192;

const REPLACE_AFTER: Duration = Duration::from_secs(30);

/// From this size, hashing the roster would be most of a host's start.
const LARGE_FLEET: u32 = 20_000;
/// Hosts take each other's word for a file of the code cache only once it is this old.
const CACHE_SETTLES: Duration = Duration::from_secs(3);

/// Returns the roster and the first committee.
pub fn found(
    scenario: &Scenario,
    layout: &Layout,
    api: &Api,
    services: &[Built],
) -> Result<(Arc<Roster>, Vec<HostId>)> {
    let (fleet, shared) = (super::constants(scenario, None), layout.shared());
    let keys = |host| {
        let first_term = blake3::derive_key("cordon lab first term", &fleet.secret(host));
        (Secret(fleet.secret(host)), first_term)
    };
    let record = |host| {
        let ((identity, first_term), datacenter) = (keys(host), fleet.datacenter(host) as u8);
        let card = HostPublicKeys::new(&identity, first_term);
        card.record(layout.address(host).into(), datacenter, scenario.is_eligible(host))
    };
    let records: Vec<_> = (0..scenario.hosts).into_par_iter().map(record).collect();
    let operator = Secret(scenario.rng("operator", 0).random());
    let roster = sign_roster(genesis(scenario, layout, &operator, services)?, &records, &operator)?;
    let common = Config {
        fleet: roster.id().to_string(),
        roster: shared.join("roster"),
        modules: vec![shared.join("modules")],
        code_cache: Some(shared.join("code")),
        witnessed_builds_mb: scenario.copies.witnessed_mb,
        // The machine's hosts share its process ids. Few of them keep a sandbox, so each has room for at least one.
        sandbox_threads: Some(
            (SANDBOX_THREADS_PER_MACHINE / layout.local().len() as u64).clamp(1, 256),
        ),
        ..Config::default()
    };
    fs::write(&common.roster, roster.to_bytes())?;
    let load = || load_shared_roster(&common.roster, &common.fleet, &shared.join("code"));
    let is_large = scenario.hosts >= LARGE_FLEET;
    let cached_at = is_large.then(|| load().map(|_| Instant::now())).transpose()?;
    operator::configure(layout, &common, &operator)?;
    layout.local().into_par_iter().try_for_each(|host| {
        let (folder, (identity, first_term)) = (layout.home(host).join("keys"), keys(host));
        // After a power cut the host has its keys already.
        if !folder.exists() {
            KeyFolder::at(&folder).create(&identity, first_term)?;
        }
        let (data, api) = (layout.data(host), api.socket(host));
        let mut config = Config { keys: folder, data, api, host: Some(host), ..common.clone() };
        // Among many builds, what a host fetches for itself is what is being tested.
        if !scenario.copies.names.is_empty() && !scenario.is_eligible(host) {
            config.modules.clear();
        }
        write_toml(&layout.config(host), &config)
    })?;
    // The lab stands in for the machine's first host, whose checked copy all the others use.
    cached_at.inspect(|at| std::thread::sleep(CACHE_SETTLES.saturating_sub(at.elapsed())));
    let roster = Arc::new(if is_large { load()? } else { roster });
    let chain = Chain::new(roster.clone(), Arc::new(Ed25519));
    Ok((roster, chain.committee().hosts().map(|host| host.0).collect()))
}

/// Builds the genesis, and copies the modules to where the hosts will look for them.
fn genesis(
    scenario: &Scenario,
    layout: &Layout,
    operator: &Secret,
    services: &[Built],
) -> Result<Genesis> {
    let modules = layout.shared().join("modules");
    fs::create_dir_all(&modules)?;
    let enrol = |built: &Built| {
        fs::copy(&built.path, module_path(&modules, Digest(built.digest)))?;
        module_of(built)
    };
    Ok(Genesis {
        operators: vec![operator.operator()],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: true,
        committee: scenario.committee.try_into()?,
        seed: Digest(scenario.rng("committee", 0).random()),
        round_trip: scenario.wan_rtt,
        rotate_every: scenario.rotate_every,
        replace_after: REPLACE_AFTER,
        retention: scenario.retention,
        datacenters: (0..scenario.datacenters).map(|number| format!("dc{number}")).collect(),
        services: services.iter().map(enrol).collect::<Result<_>>()?,
    })
}
