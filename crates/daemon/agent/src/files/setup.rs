//! The files that set up a host or an operator: secrets, public keys, the roster, modules and TOML.
//!
//! The operator's commands and the lab use these too.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use cordon_ledger::{
    Digest, Genesis, HostRecord, LinkKey, Module, Operator, Operators, PublicKey, Roster,
    RosterError, SecretKey, Statement,
};
use cordon_link::LinkSecret;
use cordon_sandbox::{Built, TrustedCopy};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A host's or an operator's one secret, from which its signing key and its link key derive.
#[derive(Clone)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub fn random() -> Self {
        Self(rand::random())
    }

    pub fn load(path: &Path) -> Result<Self> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        ensure!(
            !is_a_key(&name) || path.exists(),
            "give the path of the key's file, and not the key"
        );
        let text = std::fs::read_to_string(path).with_context(|| {
            format!(
                "cannot read the key {}; `cordon keygen` makes a first one, and \
                 recovery.md says how to replace one that is lost",
                path.display()
            )
        })?;
        // The decoder's own error would quote part of the file. Windows adds the byte order mark.
        let secret = hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim()).ok();
        Ok(Self(
            secret.with_context(|| {
                format!("{} is not a key: expected 64 hex digits", path.display())
            })?,
        ))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        self.create_file(path).map(drop).map_err(|error| {
            let exists = error.kind() == io::ErrorKind::AlreadyExists;
            let why = if exists { "; a key is never overwritten" } else { "" };
            anyhow!(error).context(format!("cannot write the key {}{why}", path.display()))
        })
    }

    /// Writes the secret in hex to a new file that only its owner can read. Nothing is synced.
    pub(super) fn create_file(&self, path: &Path) -> io::Result<File> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        let written = file.write_all(format!("{}\n", hex::encode(self.0)).as_bytes());
        // What a full disk leaves of it would be taken for a damaged key, and never replaced.
        written.inspect_err(|_| drop(std::fs::remove_file(path)))?;
        Ok(file)
    }

    pub fn signing(&self) -> SecretKey {
        SecretKey::from_seed(blake3::derive_key("cordon signing key", &self.0))
    }

    pub fn link(&self) -> LinkSecret {
        LinkSecret::from_seed(blake3::derive_key("cordon link key", &self.0))
    }

    pub fn operator(&self) -> Operator {
        Operator { key: Some(self.signing().public()), link: self.link().public() }
    }
}

/// A host's public keys, which it gives to an operator in order to be enrolled. The commands call
/// the file that holds them a *card*.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostPublicKeys {
    #[serde(with = "hex")]
    pub identity: [u8; 32],
    #[serde(with = "hex")]
    pub link: LinkKey,
    /// The key with which the host seals if it is on the first committee.
    #[serde(with = "hex")]
    pub first_term: [u8; 32],
}

impl HostPublicKeys {
    pub fn new(identity: &Secret, first_term: [u8; 32]) -> Self {
        let first_term = SecretKey::from_seed(first_term).public().0;
        Self { identity: identity.signing().public().0, link: identity.link().public(), first_term }
    }

    pub fn record(&self, address: SocketAddr, datacenter: u8, eligible: bool) -> HostRecord {
        HostRecord::new(
            PublicKey(self.identity),
            self.link,
            PublicKey(self.first_term),
            address,
            datacenter,
            eligible,
        )
    }
}

/// Drafts a roster and seals it as one of the genesis's operators.
pub fn sign_roster(genesis: Genesis, hosts: &[HostRecord], operator: &Secret) -> Result<Roster> {
    let mut roster = Roster::draft(genesis, hosts)?;
    add_seal(&mut roster, operator)?;
    Ok(roster)
}

/// Adds an operator's seal to a roster.
pub fn add_seal(roster: &mut Roster, operator: &Secret) -> Result<()> {
    let seal = operator.signing().seal(roster.id(), &Statement::Roster);
    let number = operator_number(roster, operator)?;
    ensure!(
        Operators::of(roster.genesis()).get(number).is_some_and(|it| it.key.is_some()),
        "this key is a viewer's, and cannot seal the roster; use an operator's"
    );
    roster.add_seal(number, seal);
    Ok(())
}

fn operator_number(roster: &Roster, operator: &Secret) -> Result<u8> {
    let number = Operators::of(roster.genesis()).find(operator.link().public());
    number.context("this key is not one of the roster's operators; use one that is")
}

/// Reads the roster file, and checks its seals and that its hash in hex is `fleet`.
pub fn load_roster(path: &Path, fleet: &str) -> Result<Roster> {
    let bytes = std::fs::read(path).with_context(|| unreadable(path))?;
    checked_roster(path, Roster::read(bytes.into()), fleet)
}

/// Like [`load_roster`], but uses a copy and a summary in the code cache, which the agents of a machine share.
pub fn load_shared_roster(path: &Path, fleet: &str, code_cache: &Path) -> Result<Roster> {
    let copy = TrustedCopy::of(path, code_cache).with_context(|| unreadable(path))?;
    let summarize = |file: &mut dyn std::io::Read| {
        let mut bytes = Vec::new();
        // A part of the file is no roster, and gives no summary.
        _ = file.read_to_end(&mut bytes);
        Ok(Roster::read(bytes.into()).map_or(Vec::new(), |it| it.summary().into()))
    };
    // The notes beside a copy are named by its original's digest alone, so the two need different folders.
    let summary =
        TrustedCopy::of_part(path, &code_cache.join("summaries"), "summary", summarize).ok();
    let summary = summary.filter(|it| it.digest() == copy.digest());
    let summary = summary.map(Bytes::from_owner).unwrap_or_default();
    checked_roster(path, Roster::read_with_summary(Bytes::from_owner(copy), summary), fleet)
}

fn unreadable(roster: &Path) -> String {
    format!("cannot use the roster {}; copy it from the operator", roster.display())
}

fn checked_roster(path: &Path, read: Result<Roster, RosterError>, fleet: &str) -> Result<Roster> {
    let advice = || format!("cannot use the roster {}", path.display());
    let roster = read.with_context(advice)?;
    roster.check_seals().with_context(advice)?;
    let id = roster.id();
    ensure!(
        id.to_string() == fleet,
        "{}: it is fleet {id}, and `fleet` in the configuration names another",
        advice()
    );
    Ok(roster)
}

/// The record by which the log identifies a built module.
pub fn module_of(built: &Built) -> Result<Module> {
    let bytes = std::fs::metadata(&built.path)?.len().try_into()?;
    Ok(Module { name: built.name.clone(), digest: Digest(built.digest), bytes })
}

/// The path of the module `digest` in a folder of modules.
pub fn module_path(folder: &Path, digest: Digest) -> PathBuf {
    folder.join(format!("{digest}.module"))
}

pub fn is_native_module(path: &Path) -> bool {
    let mut heading = [0; cordon_replay::BUNDLE_FORMAT.len()];
    path.extension().is_some_and(|it| it == "module")
        && path.is_file()
        && File::open(path).and_then(|mut it| it.read_exact(&mut heading)).is_ok()
        && heading == cordon_replay::BUNDLE_FORMAT
}

/// Reads a TOML file. If the file cannot be read, the error includes `advice` on where to get it.
pub fn read_toml<T: DeserializeOwned>(path: &Path, advice: &str) -> Result<T> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read {}; {advice}", path.display()))?;
    parse_toml(&text).with_context(|| format!("fix {}", path.display()))
}

/// Parses TOML. An error gives the line number and never quotes the line, because the user may have
/// named a key file by mistake or pasted a secret into the wrong place.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    ensure!(!is_a_key(text), "it holds a secret key, and a TOML file such as a card belongs here");
    toml::from_str(text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let line = 1 + before.matches('\n').count();
        anyhow!("line {line}: {}", hide_long_words(error.message()))
    })
}

fn is_a_key(text: &str) -> bool {
    <[u8; 32] as hex::FromHex>::from_hex(text.trim()).is_ok()
}

/// Hides any word long enough to be a secret. The parser's messages quote unknown keys, and values
/// of the wrong type.
fn hide_long_words(message: &str) -> String {
    const SECRET_CHARS_MIN: usize = 32;
    let is_separator = |c: char| c.is_whitespace() || "\"`".contains(c);
    let hide = |piece: &str| match piece.trim_end_matches(is_separator).len() {
        length @ SECRET_CHARS_MIN.. => format!("[hidden]{}", &piece[length..]),
        _ => piece.to_owned(),
    };
    message.split_inclusive(is_separator).map(hide).collect()
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    std::fs::write(path, toml::to_string(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::config::Config;

    #[test]
    fn no_mistake_in_a_toml_file_shows_a_secret() {
        let secret = hex::encode(Secret::random().0);
        for form in [
            "SECRET\n",
            "fleet = 'x'\nSECRET\n",
            "SECRET = 1",
            "SECRET = 1\nSECRET = 2",
            "[SECRET]",
            "host = 'SECRET'",
            "host = SECRET",
            "listen = 'SECRET'",
            "keys = 'SECRET",
        ] {
            let error = parse_toml::<Config>(&form.replace("SECRET", &secret)).unwrap_err();
            let message = format!("{error:#}");
            assert!((0..56).all(|at| !message.contains(&secret[at..at + 8])), "{message}");
        }
    }

    #[test]
    fn a_mistake_is_still_named_and_placed() {
        let error = parse_toml::<Config>("fleet = 'x'\n\ndetekt = 1.0").unwrap_err().to_string();
        assert!(error.starts_with("line 3: unknown field `detekt`"), "{error}");
    }
}

#[cfg(test)]
mod roster_tests {
    use std::fs;
    use std::sync::Arc;

    use cordon_ledger::{Chain, Ed25519, HostId, HostRecord};

    use super::*;
    use crate::guard::tests::{OPERATOR, genesis_chain};

    #[test]
    fn a_summary_gives_the_same_fleet_and_never_outlasts_its_roster() {
        let (folder, chain) = (tempfile::tempdir().unwrap(), genesis_chain());
        let (path, roster) = (folder.path().join("roster"), chain.fleet().roster());
        let load = || load_shared_roster(&path, &roster.id().to_string(), folder.path());
        let mut bytes = roster.to_bytes();
        fs::write(&path, &bytes).unwrap();
        let held = [load().unwrap(), load().unwrap()];
        let loaded = Chain::new(Arc::new(held[1].clone()), Arc::new(Ed25519));
        assert!(loaded.committee().hosts().eq(chain.committee().hosts()));
        let saved =
            fs::read(folder.path().join(format!("summaries/{}.summary", blake3::hash(&bytes))));
        assert!(saved.unwrap().starts_with(roster.summary()));
        *bytes.iter_mut().nth_back(50).unwrap() ^= 1;
        fs::write(&path, &bytes).unwrap();
        assert!(format!("{:#}", load().unwrap_err()).contains("changed after it was signed"));
    }

    /// An engine that read these files would also wait for a disk that hangs.
    #[test]
    fn a_very_large_roster_is_never_read_from_the_disk_again() {
        let (folder, small) = (tempfile::tempdir().unwrap(), genesis_chain());
        let first = small.fleet().roster().hosts()[0];
        let hosts = (0..=(16 << 20) / size_of::<HostRecord>())
            .map(|id| first.moved_to(((0x0a00_0001 + id as u32).to_be_bytes(), 1).into()));
        let hosts = Vec::from_iter(hosts);
        let roster = sign_roster(small.fleet().genesis().clone(), &hosts, &OPERATOR).unwrap();
        let (original, bytes) = (folder.path().join("roster"), roster.to_bytes());
        fs::write(&original, &bytes).unwrap();

        let loaded =
            load_shared_roster(&original, &roster.id().to_string(), folder.path()).unwrap();
        let chain = Chain::new(Arc::new(loaded), Arc::new(Ed25519));
        fs::write(folder.path().join(format!("{}.copy", blake3::hash(&bytes))), b"").unwrap();
        fs::write(&original, b"").unwrap();
        assert_eq!(chain.fleet().get(HostId(100_000)), Some(hosts[100_000]), "core-7");
        assert!(chain.fleet().roster().to_bytes() == bytes);
    }
}
