//! `cordon keygen`: makes secret keys, and prints their *card*, a TOML file of the public keys.

use std::fs;
use std::path::Path;

use anyhow::Result;
use cordon_agent::setup::{Secret, read_toml};
use cordon_agent::{KeyFolder, formats};
use cordon_ledger::{LinkKey, Operator, PublicKey};
use serde::{Deserialize, Serialize};

/// Makes an operator's key at `path`, unless that file exists. Returns the key's card.
pub(crate) fn make_operator_key(path: &Path) -> Result<String> {
    if !path.exists() {
        Secret::random().save(path)?;
        fs::File::open(path)?.sync_all()?;
        crate::file::sync_parent(path)?;
    }
    let secret = Secret::load(path)?;
    let (key, link) = (secret.signing().public().0, secret.link().public());
    Ok(toml::to_string(&OperatorCard { key, link })?)
}

/// Makes a host's keys in `folder`, or with `renew` adds an identity. Returns their card.
pub(crate) fn make_host_keys(folder: &Path, renew: bool) -> Result<String> {
    formats::check_folder(folder, formats::KEYS)?;
    let (keys, secret) = (KeyFolder::at(folder), Secret::random());
    let card = if renew { keys.renew(&secret)? } else { keys.create(&secret, rand::random())? };
    keys.sync()?;
    Ok(toml::to_string(&card)?)
}

/// What `cordon keygen operator` prints.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorCard {
    #[serde(with = "hex")]
    key: [u8; 32],
    #[serde(with = "hex")]
    link: LinkKey,
}

/// Reads an operator's card. A viewer's signing key is left out, so that a viewer cannot seal
/// commands.
pub(crate) fn read_operator_card(path: &Path, viewer: bool) -> Result<Operator> {
    let OperatorCard { key, link } = read_toml(path, "`cordon keygen operator` prints a card")?;
    Ok(Operator { key: (!viewer).then_some(PublicKey(key)), link })
}
