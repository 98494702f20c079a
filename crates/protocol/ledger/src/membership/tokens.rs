//! Join tokens, and the requests that hosts make with them.
//!
//! A token is a key pair. Operators put the public half in the log, and whoever holds the secret
//! half can seal a request to join. The log has no clock, so a token does not expire by itself:
//! 2f+1 members, each by its own clock, put [`crate::Entry::Expire`] in the log.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::limits::{LIVE_TOKENS_MAX, TOKEN_USES_MAX};
use crate::{
    Applicant, Digest, Join, PublicKey, Rejection, SealClaim, SecretKey, Statement, Token,
    check_name,
};

impl Join {
    pub fn new(
        applicant: Applicant,
        fleet: Digest,
        token: &SecretKey,
        identity: &SecretKey,
    ) -> Self {
        let seals = [token, identity].map(|key| key.seal(fleet, &Statement::Join(&applicant)));
        Self { applicant, seals }
    }

    /// The seals that must be valid for the request to be genuine.
    pub fn claims(&self, fleet: Digest) -> [SealClaim; 2] {
        let digest = Statement::Join(&self.applicant).digest(fleet);
        let Applicant { token, identity, .. } = self.applicant;
        [(token, self.seals[0]), (identity, self.seals[1])].map(|(key, seal)| SealClaim {
            key,
            digest,
            seal,
        })
    }

    fn fingerprint(&self) -> u64 {
        Digest::of("cordon applicant", &self.applicant).word(0)
    }
}

/// The tokens that can still be used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tokens(BTreeMap<PublicKey, Issued>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Issued {
    token: Token,
    /// The randomness of the command that issued it.
    randomness: Digest,
    /// The fingerprints of the requests that the token has granted. Anyone can copy a request from
    /// the log, so no request may be granted twice.
    used_by: BTreeSet<u64>,
}

impl Tokens {
    pub fn get(&self, key: PublicKey) -> Option<&Token> {
        self.0.get(&key).map(|issued| &issued.token)
    }

    /// Each token, with how often it has been used.
    pub fn iter(&self) -> impl Iterator<Item = (&Token, u32)> {
        self.0.values().map(|issued| (&issued.token, issued.used_by.len() as u32))
    }

    pub(crate) fn check_new(&self, token: &Token) -> Result<(), Rejection> {
        check_name(&token.datacenter)?;
        let uses: u64 = self.iter().map(|(live, _)| u64::from(live.uses)).sum();
        let problem = if token.uses == 0 || self.0.contains_key(&token.key) {
            "a token needs a new key, and one use or more"
        } else if self.0.len() >= LIVE_TOKENS_MAX || uses + u64::from(token.uses) > TOKEN_USES_MAX {
            "a fleet has at most 1,024 live tokens, with 1,048,576 uses in all; withdraw some"
        } else {
            return Ok(());
        };
        Err(Rejection::Inadmissible(problem))
    }

    pub(crate) fn add(&mut self, token: Token, randomness: Digest) {
        self.0.insert(token.key, Issued { token, randomness, used_by: BTreeSet::new() });
    }

    pub(crate) fn remove(&mut self, key: PublicKey) {
        self.0.remove(&key);
    }

    pub(crate) fn usable_for(&self, join: &Join) -> Result<&Token, Rejection> {
        let issued = self.0.get(&join.applicant.token).ok_or(Rejection::NoSuchToken)?;
        if issued.used_by.contains(&join.fingerprint()) {
            return Err(Rejection::Inadmissible("that request was granted before"));
        }
        Ok(&issued.token)
    }

    /// Counts one use. Returns the token, and the number by which draws will rank the host.
    ///
    /// That number depends only on the token and on how often it has been used. If draws ranked
    /// hosts by id, the holder of a token could wait for an id that a coming draw favours. Without
    /// the approvers' randomness, the token's drafter could try keys until it had such a number.
    pub(crate) fn spend(&mut self, join: &Join) -> Option<(Token, u64)> {
        let Issued { token, randomness, used_by } = self.0.get_mut(&join.applicant.token)?;
        used_by.insert(join.fingerprint());
        let (token, used) = (token.clone(), used_by.len() as u32);
        let draw_number = Digest::of("cordon joiner", &(*randomness, token.key, used)).word(0);
        if used >= token.uses {
            self.remove(token.key);
        }
        Some((token, draw_number))
    }
}
