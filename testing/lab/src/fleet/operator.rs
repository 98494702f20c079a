//! The lab as the fleet's operator.

use std::path::Path;

use anyhow::Result;
use cordon_agent::setup::{Secret, write_toml};
use cordon_operator::{Config, Session};

use super::layout::Layout;

/// Writes `operator.toml` for the fleet that `hosts` describes.
pub fn configure(layout: &Layout, hosts: &cordon_agent::Config, secret: &Secret) -> Result<()> {
    let cordon_agent::Config { fleet, roster, modules, .. } = hosts.clone();
    let (key, cache) = (layout.shared().join("operator.key"), layout.shared().join("operator"));
    if !key.exists() {
        secret.save(&key)?;
    }
    let config = Config { fleet, roster, key, cache, modules, ..Config::default() };
    write_toml(&layout.operator(), &config)
}

/// Returns once the draw is certified. The handover follows.
pub fn rotate(config: &Path) -> Result<()> {
    cordon_operator::rotate(&mut Session::connect(config)?).map(drop)
}

/// What is wrong with the log's certificates and evidence.
pub fn audit(config: &Path) -> Result<Vec<String>> {
    Ok(cordon_operator::audit(config, None)?.problems)
}
