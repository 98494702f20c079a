//! A join token, and the line of text in which it travels to a new host.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use cordon_ledger::{
    Anchor, Digest, Format, Genesis, LogIndex, PublicKey, SecretKey, decode, encode,
};
use serde::{Deserialize, Serialize};

/// The start of every token's text.
pub const TOKEN_PREFIX: &str = "cordon1.";

/// A token has no heading. Its prefix gives this number.
pub const TOKEN_FORMAT: Format = Format("token", 1);

const CHECKSUM_BYTES: usize = 4;

/// Everything that a host needs to join. A token must be kept secret, and must also reach the host
/// unchanged, since it says which fleet to trust.
#[derive(Serialize, Deserialize)]
pub(crate) struct JoinToken {
    pub secret: [u8; 32],
    pub trust: Trust,
    pub addresses: Vec<SocketAddr>,
    /// `seeds` from `operator.toml`.
    pub seeds: Vec<String>,
    /// The last entry of the log that the operator had checked.
    pub seen: LogIndex,
}

/// What the new host takes on trust.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Trust {
    /// The roster's hash, and the latest checkpoint in the log that the operator has checked.
    Fleet(Digest, Anchor),
    /// The fleet is yet to be founded, by the operator with this key. The digest is its
    /// [`founding_id`].
    FoundingOperator(PublicKey, Digest),
}

/// Tells apart the fleets that one operator founds, before they have rosters. It hides the seed,
/// since a founder who knew that could time its request so as to get an id that has a seat.
///
/// It covers every operator but the first, whom the token names. Any of them can seal a roster, so
/// whoever knew the seed could otherwise add their own key.
pub(crate) fn founding_id(genesis: &Genesis) -> Digest {
    let of_seed = Digest::of("cordon founding", &genesis.seed);
    let others = genesis.operators.iter().skip(1);
    others.fold(of_seed, |id, other| Digest::of("cordon founding operator", &(id, other)))
}

impl Trust {
    /// The digest that requests and queries are bound to. It is the fleet's hash, if there is a
    /// fleet yet.
    pub fn scope(self) -> Digest {
        match self {
            Self::Fleet(fleet, _) => fleet,
            Self::FoundingOperator(key, _) => Digest::of("cordon founder", &key),
        }
    }
}

impl JoinToken {
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(self.secret)
    }

    pub fn to_text(&self) -> String {
        let body = encode(self);
        let bytes = [&Digest::of_bytes(&body).0[..CHECKSUM_BYTES], &body].concat();
        format!("{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Parses a token. The error never quotes `text`, which may be a secret.
    pub fn from_text(text: &str) -> Result<Self> {
        let number = || text.trim().strip_prefix("cordon")?.split_once('.')?.0.parse().ok();
        number().map(|it| TOKEN_FORMAT.check(it)).transpose().context("cannot use that token")?;
        let token = || {
            let bytes = URL_SAFE_NO_PAD.decode(text.trim().strip_prefix(TOKEN_PREFIX)?).ok()?;
            let (checksum, body) = bytes.split_at_checked(CHECKSUM_BYTES)?;
            Digest::of_bytes(body).0.starts_with(checksum).then(|| decode(body))?
        };
        token()
            .context("that is not a whole token; copy the line that `cordon token create` printed")
    }
}
