//! `cordon join`: turns a token into an enrolled host whose agent is ready to start.
//!
//! It makes keys, applies to the fleet, downloads the roster, and checks its enrolment in the log.
//! Each step can be repeated, and `agent.toml` is written after them. So the next run finishes an
//! interrupted one, and a run on a host that has joined only checks its enrolment, or moves it to a
//! new address. A run that finds keys but no `agent.toml` does both, so it may fail after it has
//! written that file.

mod application;
mod clones;
mod founder;
pub mod moves;
pub mod token;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cordon_agent::setup::{Secret, module_path};
use cordon_agent::{Config, KeyFolder, OwnRecord, in_family_of, peers};
use cordon_ledger::{
    Applicant, Digest, HostId, Join, LogIndex, PublicKey, Roster, check_address, check_host_name,
};
use cordon_link::Bootstrap;

use crate::client::peer::{Peer, Socket};
use crate::join::application::{Application, JoinGrant, Refusal};
use crate::join::clones::ensure_no_twin;
use crate::join::founder::check_founder;
use crate::join::token::{JoinToken, Trust, founding_id};
use crate::unknown::Unknown;
use crate::{file, limits};

const FOUNDED_OTHERWISE: &str = "this host was founded with another name or address; to move it, \
                                 use a token from `cordon token create`";

#[derive(clap::Args)]
pub struct Options {
    /// From `cordon token create` or `cordon init`. With `-`, it is read from standard input,
    /// where other users of this machine cannot see it
    token: String,
    /// The host's folder, for its keys, configuration and data
    #[arg(long, value_name = "HOME")]
    dir: PathBuf,
    /// The host's name, which no other host may have
    #[arg(long)]
    name: String,
    /// The UDP address at which other hosts reach this host
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// The address to listen on, if the machine itself does not have --address
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The API's socket [default: HOME/api.sock]
    #[arg(long, value_name = "SOCKET")]
    api: Option<PathBuf>,
    /// A host to ask, if those in the token are gone. May be repeated
    #[arg(long = "seed", value_name = "NAME:PORT")]
    seeds: Vec<String>,
    /// How long to try [default: 2m, or 30m for a fleet that is being founded]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

/// The fields of an [`Applicant`] that only a host which has joined before fills in.
#[derive(Clone, Copy)]
struct Move {
    host: HostId,
    seen: LogIndex,
    supersedes: Option<LogIndex>,
}

/// Returns the text to print.
pub(crate) fn run(mut options: Options) -> Result<String> {
    if options.token == "-" {
        options.token =
            read_token(std::io::stdin()).context("cannot read the token from standard input")?;
    }
    let mut token = JoinToken::from_text(&options.token)?;
    token.seeds.append(&mut options.seeds);
    options.listen = options.listen.map(|listen| in_family_of(options.address, listen));
    let (name, address) = (&options.name, options.address);
    check_host_name(name).context("fix --name")?;
    check_address(address, token.addresses.first().copied()).context("fix --address")?;

    let home = std::path::absolute(&options.dir)?;
    let lock = fs::create_dir_all(&home).and_then(|()| File::open(&home));
    let lock = lock.with_context(|| format!("cannot make {}", home.display()))?;
    lock.lock()?;
    let path = home.join("agent.toml");
    let host = if path.exists() {
        rejoin(&options, &token, &path)?
    } else {
        // Keys may have outlasted an earlier configuration. Their host may have moved since, or
        // have abandoned a move, so it is not enough that the log has those keys.
        let had_keys = home.join("keys").exists();
        let (host, is_just_founded) = join(&options, &token, &home)?;
        if had_keys && !is_just_founded { rejoin(&options, &token, &path)? } else { host }
    };
    Ok(format!(
        "{name} has joined, at {address}, with id {host}. To start it: cordon agent --config {}\n",
        options.dir.join("agent.toml").display()
    ))
}

/// Windows saves text with a byte order mark, and often in UTF-16. The decoder follows such a mark.
fn read_token(source: impl Read) -> std::io::Result<String> {
    let mut bytes = Vec::new();
    source.take(limits::TOKEN_BYTES_MAX).read_to_end(&mut bytes)?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

/// Returns the host's id, and whether `cordon init` has just granted it. No later change to the host is then possible yet.
fn join(options: &Options, token: &JoinToken, home: &Path) -> Result<(HostId, bool)> {
    let mut config = Config {
        roster: home.join("roster"),
        keys: home.join("keys"),
        data: home.join("data"),
        api: std::path::absolute(options.api.clone().unwrap_or(home.join("api.sock")))?,
        listen: options.listen,
        joined_at: Some(options.address),
        seeds: token.seeds.clone(),
        modules: vec![home.join("modules")],
        ..Config::default()
    };
    config.check_formats()?;
    let (keys, deadline) = (make_keys(&config.keys)?, options.deadline(token));
    if let Some((fleet, host)) = founded_already(options, token.trust, &config, &keys)? {
        (config.fleet, config.host) = (fleet.to_string(), Some(host.0));
        return save(&config, &home.join("agent.toml")).map(|()| (host, false));
    }
    let identity = &keys.identity()?;
    let mut application =
        Application::new(options.request(token, (&keys, identity), None)?, &token.seeds, deadline);
    let is_founding = matches!(token.trust, Trust::FoundingOperator(..));
    loop {
        // This binds the agent's own port, since hosts will send there once this host is enrolled.
        let mut peer = options.peer(
            token,
            (&keys, identity),
            options.listen.unwrap_or(options.address).port(),
        )?;
        let grant = application.submit(&mut peer, is_founding)?;
        (config.fleet, config.host) = (grant.fleet.to_string(), Some(grant.host.0));
        peer.identify(grant.host);
        let is_done = download(&mut peer, token.trust, &grant, &config, &keys)? && {
            drop(peer);
            is_founding || cordon_agent::catch_up(&config, catch_up_timeout(deadline))?
        };
        if is_done {
            return save(&config, &home.join("agent.toml")).map(|()| (grant.host, is_founding));
        }
        ensure!(
            Instant::now() < deadline,
            Unknown(format!(
                "hosts say that this one is enrolled, but it could not fetch the log; see that UDP \
             reaches {}, and run this again",
                options.address
            ))
        );
        application.distrust(&grant);
    }
}

/// The fleet's hash and the host's id, if this is a founder that has its roster. That is the last
/// file which it fetches, so it needs nothing more of `cordon init`, which may have ended.
fn founded_already(
    options: &Options,
    trust: Trust,
    config: &Config,
    keys: &KeyFolder,
) -> Result<Option<(Digest, HostId)>> {
    let roster = fs::read(&config.roster).ok().and_then(|bytes| Roster::read(bytes.into()).ok());
    let is_founding = matches!(trust, Trust::FoundingOperator(..));
    let Some(roster) = roster.filter(|it| is_founding && is_trusted(trust, it)) else {
        return Ok(None);
    };
    let Some(host) = roster.find(keys.identity()?.signing().public()) else { return Ok(None) };
    ensure!(
        roster.hosts()[host.0 as usize].address() == options.address
            && roster.name(host).is_some_and(|name| name == options.name),
        FOUNDED_OTHERWISE
    );
    Ok(Some((roster.id(), host)))
}

/// Handles a host that has joined before. Its agent may be running, so this binds another port.
fn rejoin(options: &Options, token: &JoinToken, path: &Path) -> Result<HostId> {
    let mut config = Config::load(path)?;
    let (keys, roster) = (
        KeyFolder::at(&config.keys),
        cordon_agent::setup::load_roster(&config.roster, &config.fleet)?,
    );
    ensure!(
        is_trusted(token.trust, &roster),
        "{} is a host of another fleet; use another --dir, or empty it",
        options.dir.display()
    );
    let identity = keys.identity()?.signing().public();
    let host = config.host.map(HostId).or_else(|| roster.find(identity)).or_else(|| keys.host());
    let host = host.with_context(|| format!("set `host` in {}", path.display()))?;
    // The owner may have set `listen` in the file since. That holds until the host moves.
    let kept = config.listen.filter(|_| config.joined_at == Some(options.address));
    let addresses = (options.listen.or(kept), Some(options.address));
    let is_unchanged = (config.listen, config.joined_at) == addresses;
    if let Trust::FoundingOperator(..) = token.trust {
        ensure!(
            is_unchanged && roster.name(host).is_some_and(|name| name == options.name),
            FOUNDED_OTHERWISE
        );
        ensure!(
            !moves::has_other(&config.keys, options.address)?,
            "an earlier run asked for another address; to cancel that, use a token from `cordon token create`"
        );
        check_founder(options, token, &config, &roster)?;
        return Ok(host);
    }
    // During a renewal the log may have any of these, and hosts refuse the others.
    let mut identities = keys.identities()?.into_iter().peekable();
    while let Some(identity) = identities.next() {
        match move_host(options, token, &config, (host, &identity)) {
            Err(error) if error.is::<Refusal>() && identities.peek().is_some() => {}
            Err(error) => return Err(error),
            Ok(()) => break,
        }
    }
    if !is_unchanged {
        (config.listen, config.joined_at) = addresses;
        save(&config, path)?;
    }
    Ok(host)
}

/// Returns once the host's own log is current, and gives it the address that was asked for. No
/// earlier request can move the host after that.
fn move_host(
    options: &Options,
    token: &JoinToken,
    config: &Config,
    (host, identity): (HostId, &Secret),
) -> Result<()> {
    let (keys, deadline) = (KeyFolder::at(&config.keys), options.deadline(token));
    let (mut peer, listen) =
        (options.peer(token, (&keys, identity), 0)?, options.listen.unwrap_or(options.address));
    let known = OwnRecord::follow(config, listen, Duration::ZERO, |_| true)?;
    for old in BTreeSet::from_iter([known.address, config.joined_at].into_iter().flatten()) {
        if old != options.address {
            ensure_no_twin(&mut peer, config, host, old)?;
        }
    }
    let seen = known.height.max(token.seen);
    let supersedes = moves::begin(&config.keys, options.address, seen)?;
    let request =
        options.request(token, (&keys, identity), Some(Move { host, seen, supersedes }))?;
    let mut application = Application::new(request, &token.seeds, deadline);
    let has_moved = |record: &OwnRecord| {
        record.is_at(options.address) && supersedes.is_none_or(|it| it < record.record_changed_at)
    };
    loop {
        let grant = application.submit(&mut peer, false).map_err(|error| match supersedes {
            Some(_) => error.context("an earlier run asked for another address, and it takes a live token to cancel that"),
            None => error,
        })?;
        if has_moved(&OwnRecord::follow(config, listen, catch_up_timeout(deadline), has_moved)?) {
            return moves::finish(&config.keys);
        }
        ensure!(
            Instant::now() < deadline,
            Unknown(format!(
                "hosts say that this one is at {}, but its own log does not show that, or is not known \
             to be current. If its agent cannot be reached there, stop it, and run this again",
                options.address
            ))
        );
        application.distrust(&grant);
    }
}

fn catch_up_timeout(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now()).min(limits::JOIN_CATCH_UP_TIMEOUT)
}

impl Options {
    fn deadline(&self, token: &JoinToken) -> Instant {
        let default = match token.trust {
            Trust::FoundingOperator(..) => limits::FOUNDING_JOIN_TIMEOUT,
            Trust::Fleet(..) => limits::JOIN_TIMEOUT,
        };
        Instant::now() + self.timeout.unwrap_or(default).min(limits::JOIN_TIMEOUT_MAX)
    }

    fn request(
        &self,
        token: &JoinToken,
        (keys, identity): (&KeyFolder, &Secret),
        moving: Option<Move>,
    ) -> Result<Join> {
        let card = keys.public_keys()?;
        let applicant = Applicant {
            token: token.key().public(),
            host: moving.map(|it| it.host),
            name: self.name.clone(),
            identity: identity.signing().public(),
            link: identity.link().public(),
            first_term: PublicKey(card.first_term),
            address: self.address,
            seen: moving.map_or(Applicant::NEW_HOST, |it| it.seen),
            supersedes: moving.and_then(|it| it.supersedes),
        };
        Ok(Join::new(applicant, token.trust.scope(), &token.key(), &identity.signing()))
    }

    /// Binds a socket, which also checks that this machine has the address.
    fn peer(
        &self,
        token: &JoinToken,
        (keys, identity): (&KeyFolder, &Secret),
        port: u16,
    ) -> Result<Peer> {
        let local = SocketAddr::new(self.listen.unwrap_or(self.address).ip(), port);
        let socket = Socket::bind(local).with_context(|| {
            format!(
                "cannot listen on {local}; --address must be this machine's, with a free UDP port \
                 (behind NAT, give --listen too)"
            )
        })?;
        let mut seeds = peers::resolve(&token.seeds);
        seeds.extend(token.addresses.iter().copied().chain(keys.peers().addresses()));
        Ok(Peer::new(socket, identity.link(), Bootstrap::new(token.trust.scope(), seeds)))
    }
}

/// Makes the host's keys, unless they exist. They are synced before any other host hears of them.
fn make_keys(folder: &Path) -> Result<KeyFolder> {
    if !folder.exists() {
        let next = folder.with_extension("next");
        fs::remove_dir_all(&next).ok();
        KeyFolder::at(&next).create(&Secret::random(), rand::random())?;
        KeyFolder::at(&next).sync()?;
        fs::rename(next, folder)?;
        File::open(folder.join(".."))?.sync_all()?;
    }
    Ok(KeyFolder::at(folder))
}

/// Whether `roster` is validly sealed, and belongs to the fleet that the token names.
fn is_trusted(trust: Trust, roster: &Roster) -> bool {
    roster.check_seals().is_ok()
        && match trust {
            Trust::Fleet(fleet, _) => roster.id() == fleet,
            Trust::FoundingOperator(key, id) => {
                matches!(roster.genesis().operators[..], [first, ..] if first.key == Some(key))
                    && founding_id(roster.genesis()) == id
            }
        }
}

/// Saves the roster, and whatever else the agent needs to start. Returns `false` if none of the
/// grant's sources delivered those files.
fn download(
    peer: &mut Peer,
    trust: Trust,
    grant: &JoinGrant,
    config: &Config,
    keys: &KeyFolder,
) -> Result<bool> {
    for source in &grant.sources {
        let mut fetch = |digest, bytes| {
            peer.fetch(None, source.provisional_id, (digest, bytes), limits::JOIN_CHUNK_TIMEOUT)
        };
        let roster = fetch(grant.fleet, limits::ROSTER_BYTES_MAX)
            .and_then(|bytes| Roster::read(bytes.into()).ok());
        let Some(roster) = roster.filter(|it| it.id() == grant.fleet && is_trusted(trust, it))
        else {
            continue;
        };
        if let Trust::Fleet(_, anchor) = trust {
            let mut saved = keys.peers();
            saved.set(peer.bootstrap.peers().iter().map(|peer| (peer.id, peer.address)));
            saved.save().context("cannot save the list of peers")?;
            keys.trust(anchor).context("cannot save the token's checkpoint")?;
        } else {
            if roster.find(keys.identity()?.signing().public()) != Some(grant.host) {
                bail!("the roster of the new fleet lacks this host; found the fleet again");
            }
            // An agent fetches modules from other hosts, but in a new fleet no host has them yet.
            for module in &roster.genesis().services {
                let bytes = fetch(module.digest, module.bytes as usize);
                let Some(bytes) = bytes.filter(|it| Digest::of_bytes(it) == module.digest) else {
                    return Ok(false);
                };
                file::replace_durably(&module_path(&config.modules[0], module.digest), &bytes)?;
            }
        }
        return file::replace_durably(&config.roster, &roster.to_bytes()).map(|()| true);
    }
    Ok(false)
}

fn save(config: &Config, path: &Path) -> Result<()> {
    file::write(path, toml::to_string(config)?.as_bytes(), 0o644, true)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_token_that_was_saved_on_windows_is_read() {
        let marked = "\u{feff}cordon1.abc\r\n";
        let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [marked.as_bytes(), &utf16] {
            assert_eq!(super::read_token(bytes).unwrap(), "cordon1.abc\r\n");
        }
    }
}
