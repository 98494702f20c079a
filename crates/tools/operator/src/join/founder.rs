//! Checks the enrolment of a founder that runs `cordon join` again with the founding token.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cordon_agent::{Config, KeyFolder, OwnRecord, peers};
use cordon_ledger::Roster;
use cordon_link::Bootstrap;
use rand::seq::IteratorRandom;

use super::token::JoinToken;
use super::{Options, catch_up_timeout};
use crate::client::peer::Received;
use crate::limits;
use crate::unknown::Unknown;

/// Fails if a founder has been removed or moved.
pub(super) fn check_founder(
    options: &Options,
    token: &JoinToken,
    config: &Config,
    roster: &Roster,
) -> Result<()> {
    let (address, listen) = (options.address, options.listen.unwrap_or(options.address));
    let follow = |timeout| OwnRecord::follow(config, listen, timeout, |it| is_settled(it, address));
    judge(
        address,
        config.data.exists().then(|| follow(Duration::ZERO)).transpose()?,
        || is_fleet_running(options, token, config, roster),
        || follow(catch_up_timeout(options.deadline(token))),
    )
}

fn is_settled(record: &OwnRecord, address: SocketAddr) -> bool {
    record.is_at(address) || record.address != Some(address)
}

/// `known` is what the host's log says so far. A founder that was down when it was removed never gets that entry, so
/// its log must also be current. If the fleet is not running, that cannot be known, and there is no need to wait.
fn judge(
    address: SocketAddr,
    known: Option<OwnRecord>,
    is_fleet_running: impl FnOnce() -> Result<bool>,
    catch_up: impl FnOnce() -> Result<OwnRecord>,
) -> Result<()> {
    let record = match known.filter(|it| is_settled(it, address)) {
        Some(record) => record,
        None if is_fleet_running()? => catch_up()?,
        None => bail!(Unknown(
            "no running host answers, so this host may have been removed since it joined. Its files \
             are in place: if the fleet has not been started yet, start the agent".into()
        )),
    };
    ensure!(
        record.address == Some(address),
        "this host has been removed or moved since the founding; use a token from `cordon token create`"
    );
    ensure!(
        record.is_at(address),
        Unknown(format!(
            "the fleet is running, but this host cannot get its current log. If `cordon host list` lacks it, it has \
         been removed. Otherwise see that UDP reaches {address} and that the committee is not paused, and run this again"
        ))
    );
    Ok(())
}

/// Whether any host says that its log is current. A liar that says so only makes the check stricter.
fn is_fleet_running(
    options: &Options,
    token: &JoinToken,
    config: &Config,
    roster: &Roster,
) -> Result<bool> {
    let keys = KeyFolder::at(&config.keys);
    let mut peer = options.peer(token, (&keys, &keys.identity()?), 0)?;
    let records = roster.hosts();
    let founders = records.iter().map(|host| host.address());
    let mut seeds = founders.sample(&mut rand::rng(), limits::FOUNDER_CHECK_HOSTS);
    seeds.extend(peers::resolve(&token.seeds).into_iter().chain(keys.peers().addresses()));
    peer.bootstrap = Bootstrap::new(roster.id(), seeds);
    for _ in 0..limits::THOROUGH_PASSES {
        peer.discover(limits::FOUNDER_CHECK_HOSTS);
        let until = Instant::now() + limits::JOIN_CHUNK_TIMEOUT;
        while let Some(received) = peer.receive(None, until) {
            if matches!(received, Received::Answer(_, answer) if answer.state.is_some()) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const ADDRESS: &str = "127.0.0.1:7400";

    fn record(address: Option<&str>, why: Option<&str>) -> OwnRecord {
        let status = json!({"height": 1, "address": address, "record_changed_at": 0, "not_ready_because": why});
        serde_json::from_value(status).unwrap()
    }

    #[test]
    fn a_founder_of_a_running_fleet_needs_a_current_log() {
        let stale = || record(Some(ADDRESS), Some("catching_up"));
        for has_log in [true, false] {
            let joins = |is_running, later| {
                let known = has_log.then(stale);
                judge(ADDRESS.parse().unwrap(), known, || Ok(is_running), || Ok(later)).is_ok()
            };
            assert!(joins(true, record(Some(ADDRESS), None)), "the control: it catches up");
            assert!(!joins(false, stale()), "operator-40: no answer counts as success");
            assert!(!joins(true, stale()), "operator-40: it was removed while it was down");
            assert!(!joins(true, record(None, Some("removed"))));
        }
    }
}
