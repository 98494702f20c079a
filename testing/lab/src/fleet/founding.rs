//! Creates a fleet's keys, roster and configuration. All are derived from the seed, so that
//! machines create the same fleet without exchanging files.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cordon_agent::setup::{
    HostPublicKeys, Secret, module_of, module_path, sign_roster, write_toml,
};
use cordon_agent::{Config, KeyFolder};
use cordon_ledger::{Chain, Digest, Ed25519, Genesis};
use rand::RngExt;
use rayon::prelude::*;

use super::{layout::Layout, operator};
use crate::api::Api;
use crate::history::HostId;
use crate::inputs::Built;
use crate::scenario::Scenario;

const REPLACE_AFTER: Duration = Duration::from_secs(30);

/// Returns the fleet's id and its first committee.
pub fn found(
    scenario: &Scenario,
    layout: &Layout,
    api: &Api,
    services: &[Built],
) -> Result<(String, Vec<HostId>)> {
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
        ..Config::default()
    };
    fs::write(&common.roster, roster.to_bytes())?;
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
    let chain = Chain::new(Arc::new(roster), Arc::new(Ed25519));
    Ok((common.fleet, chain.committee().hosts().map(|host| host.0).collect()))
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
