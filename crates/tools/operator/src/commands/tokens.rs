//! `cordon token`: makes, lists and finds the tokens with which hosts join. `join/token.rs` has the
//! format of a token's text.

use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use cordon_agent::peers;
use cordon_ledger::{Command, Fleet, PublicKey, Time, Token};
use serde::Serialize;

use crate::client::session::Session;
use crate::commands::approvers::Approvers;
use crate::founding::settings::check_spelling;
use crate::join::token::{JoinToken, Trust};
use crate::limits;

#[derive(clap::Args)]
pub struct TokenOptions {
    /// The datacenter of the hosts that join with the token. It may be new to the fleet
    #[arg(long, value_name = "NAME")]
    datacenter: String,
    /// How many hosts may join with the token
    #[arg(long, value_name = "N", default_value_t = 1)]
    uses: u32,
    /// How long the token lasts, such as 30m or 7d
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// Let these hosts be drawn for the committee. Whoever holds the token can then add possible
    /// members
    #[arg(long)]
    eligible: bool,
    #[command(flatten)]
    pub(crate) approvers: Approvers,
}

/// Makes a token, and the command that must be in the log before the token works.
pub(crate) fn draft_token(session: &Session, terms: &TokenOptions) -> Result<(JoinToken, Command)> {
    let TokenOptions { uses, expires, eligible, .. } = *terms;
    let datacenter = terms.datacenter.clone();
    if session.chain().fleet().datacenter_named(&datacenter).is_none() {
        let fleet = session.chain().fleet();
        let promised = fleet.tokens().iter().map(|it| it.0.datacenter.as_str());
        check_spelling(&datacenter, fleet.datacenter_names().chain(promised))?;
    }
    ensure!(
        !expires.is_zero() && expires <= limits::TOKEN_LIFETIME_MAX,
        "--expires must be above 0, and 100 years at most"
    );
    let token = JoinToken {
        secret: rand::random(),
        trust: Trust::Fleet(session.chain().fleet().id(), session.chain().anchor()),
        addresses: peers::sample(session.chain(), limits::TOKEN_ADDRESSES).into_values().collect(),
        seeds: session.config().seeds.clone(),
        seen: session.chain().last().0,
    };
    let (key, expires) = (token.key().public(), session.date()?.saturating_add(expires));
    Ok((token, Command::Token(Token { key, datacenter, uses, expires, eligible })))
}

/// A token's id, which is the start of its public key.
pub(crate) fn token_id(key: PublicKey) -> String {
    hex::encode(&key.0[..6])
}

/// The key of the live token that `text` names, by its id or in full.
pub(crate) fn find_token(fleet: &Fleet, text: &str) -> Result<PublicKey> {
    let id =
        JoinToken::from_text(text).map_or(text.to_owned(), |token| token_id(token.key().public()));
    let key = fleet.tokens().iter().map(|(token, _)| token.key).find(|&key| token_id(key) == id);
    key.context("there is no such live token; `cordon token list` shows those that there are")
}

/// Describes what a token allows, for a person to read.
pub(crate) fn describe_token(token: &Token) -> String {
    let Token { key, datacenter, uses, expires, eligible } = token;
    let seat = if *eligible { "eligible" } else { "not eligible" };
    format!("{} for {uses} in {datacenter}, {seat}, until {}", token_id(*key), date(*expires))
}

/// Later dates are shown as this one, because RFC 3339 has only four digits for the year.
const YEAR_9999: Time = Time::from_secs(253_370_764_800);

pub(crate) fn date(since_1970: Time) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since_1970.min(YEAR_9999))
        .to_string()
}

#[derive(Serialize)]
pub(crate) struct TokenRow {
    id: String,
    datacenter: String,
    uses_left: u32,
    expires: String,
    eligible: bool,
}

pub(crate) fn list_tokens(fleet: &Fleet) -> Vec<TokenRow> {
    let line = |(token, used): (&Token, u32)| TokenRow {
        id: token_id(token.key),
        datacenter: token.datacenter.clone(),
        uses_left: token.uses - used,
        expires: date(token.expires),
        eligible: token.eligible,
    };
    fleet.tokens().iter().map(line).collect()
}

impl fmt::Display for TokenRow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { id, datacenter, uses_left, expires, eligible } = self;
        let seat = if *eligible { "  eligible" } else { "" };
        writeln!(f, "{id}  {datacenter}  {uses_left} left  until {expires}{seat}")
    }
}
